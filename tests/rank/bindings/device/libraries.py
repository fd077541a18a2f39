"""How a solver uses each library of arrays. JAX is always tried, and the others where they are installed."""

import os
from contextlib import nullcontext
from importlib import import_module
from importlib.util import find_spec

import numpy as np

os.environ.setdefault("JAX_ENABLE_X64", "1")
os.environ.setdefault("XLA_PYTHON_CLIENT_PREALLOCATE", "false")


class Jax:
    needs, is_mutable = ("jax.numpy",), False

    def __init__(self):
        self.xp = import_module(self.needs[0])

    def array(self, values):
        return self.xp.array(values)

    def host(self, array):
        return np.array(array)

    def offered(self, array):
        """What the field's function returns."""
        return array

    def stream(self):
        """A new one, which doesn't wait for the default stream."""
        return nullcontext()


class CuPy(Jax):
    needs, is_mutable = ("cupy",), True

    def host(self, array):
        return array.get()

    def stream(self):
        return self.xp.cuda.Stream(non_blocking=True)


class Numba(CuPy):
    needs = "cupy", "numba_cuda"

    def offered(self, array):
        return import_module("numba.cuda").as_cuda_array(array, sync=False)


class Torch(Jax):
    needs, is_mutable = ("torch",), True

    def array(self, values):
        return self.xp.tensor(values, device="cuda" if self.xp.cuda.is_available() else "cpu")

    def host(self, array):
        return array.cpu().numpy().copy()

    def stream(self):
        return self.xp.cuda.stream(self.xp.cuda.Stream()) if self.xp.cuda.is_available() else nullcontext()


class OnlyDLPack:
    def __init__(self, array):
        self._array = array

    def __dlpack__(self, **options):
        return self._array.__dlpack__(**options)

    def __dlpack_device__(self):
        return self._array.__dlpack_device__()


class DLPack(Torch):
    offered = OnlyDLPack


class HostDLPack(Jax):
    needs, is_mutable, offered = ("numpy",), True, OnlyDLPack


LIBRARIES = {
    it.__name__.lower(): it
    for it in (Jax, CuPy, Numba, Torch, DLPack, HostDLPack)
    if all(find_spec(name.partition(".")[0]) for name in it.needs)
}


def treat_as_devices(set_attribute=setattr):
    """Arrays on the CPU are read in place. With this, JAX's and PyTorch's go the way of those on a GPU."""
    from livesteer.rank.bindings.device import libraries

    for library in (libraries.Jax, libraries.Torch):
        set_attribute(library, "is_on_host", lambda *_: False)

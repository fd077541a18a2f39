"""What differs between libraries of arrays. Places count cells in C order, whatever an array's strides."""

from __future__ import annotations

import re
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache
from importlib import import_module
from typing import Any

import numpy as np

from livesteer.rank.bindings.binding import Unusable
from livesteer.rank.bindings.storage import Noting

_DLPACK_CPU = 1
Address = tuple[int, tuple[int, ...]]  # of the first cell, and the strides


class Library:
    """The base is NumPy, for a field that has a setter."""

    module = "numpy"
    is_mutable = False  # If so, `put` writes in place.
    is_frozen = False  # If so, not even the solver can write in place.
    lowest: tuple[int, ...] = ()  # The first release that has all that is used here.

    def __init__(self) -> None:
        self.xp: Any = import_module(self.module)
        package = self.module.partition(".")[0]
        release = import_module(package).__version__ if self.lowest else ""
        if tuple(map(int, re.findall(r"\d+", release))) < self.lowest:
            lowest = ".".join(map(str, self.lowest))
            raise Unusable(f"is an array of {package} {release}, and Livesteer needs {package} {lowest} or later")

    def dtype(self, array: Any) -> str:
        return array.dtype.name

    def is_on_host(self, array: Any) -> bool:
        """Whether `download` costs nothing, so that kernels may as well read it in place."""
        return True

    def address(self, array: Any) -> Address:
        return array.ctypes.data, array.strides

    def wait(self, array: Any) -> None:
        """Until all work on the array is done. No array knows which streams use it, so that is its device's work."""

    def using(self, array: Any) -> AbstractContextManager[Any]:
        """Around the calls below."""
        return nullcontext()

    def upload(self, values: np.ndarray, beside: Any) -> Any:
        return values

    def number(self, value: float, beside: Any) -> Any:
        """As an operand."""
        return value

    def download(self, array: Any) -> np.ndarray:
        return np.asarray(array)

    def widen(self, array: Any) -> Any:
        return array.astype(self.xp.float64, copy=False)

    def gather(self, array: Any, places: Any) -> Any:
        """Both are on the device, and so is the result."""
        return array.take(places)

    def take(self, array: Any, places: np.ndarray) -> np.ndarray:
        return self.download(self.gather(array, self.upload(places, array)))

    def put(self, array: Any, places: np.ndarray, values: np.ndarray) -> Any:
        """Returns the array that has the values."""
        array = array if self.is_mutable else array.copy()
        array.put(self.upload(places, array), self.upload(values, array))
        return array

    def run(self, program: Any, operands: list[Any]) -> Any:
        return program.evaluate(operands, self.xp)

    def compiled(self, function: Callable[..., Any]) -> Callable[..., Any]:
        """Its first two arguments are constants."""
        return function

    def padded(self, rows: np.ndarray, least: int) -> np.ndarray:
        """The same rows, perhaps followed by repeats."""
        return rows


class CuPy(Library):
    module = "cupy"
    is_mutable = True

    def is_on_host(self, array: Any) -> bool:
        return False

    def address(self, array: Any) -> Address:
        return array.data.ptr, array.strides

    def wait(self, array: Any) -> None:
        array.device.synchronize()

    def using(self, array: Any) -> AbstractContextManager[Any]:
        return self.xp.cuda.Device(array.device.id)

    def upload(self, values: np.ndarray, beside: Any) -> Any:
        there = self.xp.empty(values.shape, values.dtype)
        there.set(values)
        return there

    def download(self, array: Any) -> np.ndarray:
        return array.get()


class Torch(Library):
    module = "torch"
    lowest = (2, 6)
    is_mutable = True

    def dtype(self, array: Any) -> str:
        return str(array.dtype).removeprefix("torch.")

    def is_on_host(self, array: Any) -> bool:
        return array.is_cpu

    def address(self, array: Any) -> Address:
        return array.data_ptr(), array.stride()

    def wait(self, array: Any) -> None:
        if not array.is_cpu:
            self.xp.accelerator.synchronize(array.device)

    def using(self, array: Any) -> AbstractContextManager[Any]:
        return self.xp.inference_mode()

    def upload(self, values: np.ndarray, beside: Any) -> Any:
        return self.xp.from_numpy(np.require(values, requirements=["C", "W"])).to(beside.device)

    def number(self, value: float, beside: Any) -> Any:
        return beside.new_full((), value, dtype=self.xp.bool if isinstance(value, bool) else self.xp.float64)

    def download(self, array: Any) -> np.ndarray:
        """`Tensor.numpy` would share the solver's tensor too, but would forbid it ever to be resized again."""
        return np.from_dlpack(array.detach().resolve_neg().cpu())

    def widen(self, array: Any) -> Any:
        return array.double()

    def put(self, array: Any, places: np.ndarray, values: np.ndarray) -> Any:
        """`put_` is forbidden to a solver that asks for deterministic algorithms, and indexing lacks unsigned types."""
        index = tuple([self.upload(it, array) for it in np.unravel_index(places, array.shape)])
        signed = values.dtype.name.removeprefix("u")
        array.view(getattr(self.xp, signed))[index] = self.upload(values.view(signed), array)
        return array


class Jax(Library):
    """It compiles a function for each size of its arguments, so sizes are rounded up to a few.

    An array on several devices is read and written one shard at a time. So it keeps its sharding, of any kind.
    """

    module = "jax.numpy"
    is_frozen = True
    lowest = (0, 8)
    _PLACES_MIN = 1 << 10

    def __init__(self) -> None:
        super().__init__()
        jax = self._jax = import_module("jax")
        self._no_mesh = jax.sharding.Mesh(np.empty((), object), ())
        self._take = jax.jit(self.gather)
        self._put = jax.jit(lambda array, places, values: array.ravel().at[places].set(values).reshape(array.shape))
        self._compile = cache(lambda function: jax.jit(function, static_argnums=(0, 1)))

    def is_on_host(self, array: Any) -> bool:
        return [it.platform for it in array.devices()] == ["cpu"]

    def wait(self, array: Any) -> None:
        array.block_until_ready()

    @contextmanager
    def using(self, array: Any) -> Iterator[None]:
        """A mesh that the solver has set would forbid work on one of its devices alone."""
        with self._jax.enable_x64(True), self._jax.set_mesh(self._no_mesh):
            yield

    def gather(self, array: Any, places: Any) -> Any:
        return array.ravel()[places]

    def take(self, array: Any, places: np.ndarray) -> np.ndarray:
        values = np.empty(len(places), array.dtype)
        for shard, chosen, own in self._by_shard(array, places):
            if len(own):
                values[chosen] = np.asarray(self._take(shard, self.padded(own, self._PLACES_MIN)))[: len(own)]
        return values

    def put(self, array: Any, places: np.ndarray, values: np.ndarray) -> Any:
        shards = []
        for shard, chosen, own in self._by_shard(array, places):
            new = shard
            if len(own):
                new = self._put(shard, *[self.padded(it, self._PLACES_MIN) for it in (own, values[chosen])])
            # A result is in the device's memory, even if the shard was offloaded to the host's.
            shards.append(new if new.sharding == shard.sharding else self._jax.device_put(new, shard.sharding))
        if isinstance(array.sharding, self._jax.sharding.SingleDeviceSharding):
            return shards[0]
        return self._jax.make_array_from_single_device_arrays(array.shape, array.sharding, shards)

    def _by_shard(self, array: Any, places: np.ndarray) -> Iterator[tuple[Any, Any, np.ndarray]]:
        """For each device: its part of the array, which of the places that has, and where they are in it."""
        if isinstance(array.sharding, self._jax.sharding.SingleDeviceSharding):
            yield array, slice(None), places
            return
        index = np.transpose(np.unravel_index(places, array.shape))
        for shard in array.addressable_shards:
            own = index - [it.start or 0 for it in shard.index]
            chosen = ((own >= 0) & (own < shard.data.shape)).all(1)
            yield shard.data, chosen, np.ravel_multi_index(tuple(own[chosen].T), shard.data.shape)

    def compiled(self, function: Callable[..., Any]) -> Callable[..., Any]:
        return self._compile(function)

    def padded(self, rows: np.ndarray, least: int) -> np.ndarray:
        while least < len(rows):
            least *= 4
        return np.concatenate([rows, rows[-1:].repeat(least - len(rows), 0)])


@cache
def _loaded(kind: Callable[[], Library]) -> Library:
    return kind()


def is_foreign(array: Any) -> bool:
    """Whether it is an array, but not NumPy's. Its class is asked, since some raise if asked themselves."""
    offers = hasattr(type(array), "__dlpack__") or hasattr(array, "__cuda_array_interface__")
    return offers and not isinstance(array, np.ndarray)


def adopt(array: Any) -> tuple[Library, Any]:
    """The library that can work on an array, and the array as that knows it. Nothing is copied."""
    for kind, module, name in ((CuPy, "cupy", "ndarray"), (Torch, "torch", "Tensor"), (Jax, "jax", "Array")):
        if isinstance(array, getattr(sys.modules.get(module), name, ())):
            return _loaded(kind), array
    if type(array) in (np.ndarray, Noting):
        return _loaded(Library), np.asarray(array)
    if not is_foreign(array):
        raise Unusable(f"must be a plain array or a list of them, not {type(array).__name__}")
    has_cuda_interface = hasattr(array, "__cuda_array_interface__")
    if not has_cuda_interface and array.__dlpack_device__()[0] == _DLPACK_CPU:
        array = np.from_dlpack(array)
        return _loaded(_Borrowed if array.flags.writeable else Library), array
    try:
        cupy = _loaded(CuPy)
    except ImportError:
        raise Unusable(f"is a {type(array).__name__} on a device, which is read through CuPy; install that") from None
    return cupy, cupy.xp.asarray(array) if has_cuda_interface else cupy.xp.from_dlpack(array)


class _Borrowed(Library):
    """Another library's memory on the host."""

    is_mutable = True

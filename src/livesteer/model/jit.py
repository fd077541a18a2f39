"""Declaring compiled kernels. This loads Numba, so only a process that answers views, or has it anyway, imports it."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from hashlib import blake2b
from pathlib import Path
from typing import Any, cast

import numpy as np
from numba import njit, types
from numba.core import event

from livesteer.model import cover, grid, region

_TYPES = {
    "bool": types.boolean,
    "int": types.int64,
    "float": types.float64,
    "bytes": types.Bytes(types.uint8, 1, "C", readonly=True),
    "Ints": types.int64[::1],
    "Floats": types.float64[::1],
    "IntTable": types.int64[:, ::1],
    "FloatTable": types.float64[:, ::1],
    "Box": types.UniTuple(types.float64, 6),
    "Cells": types.UniTuple(types.int64, 6),
    "Key": types.UniTuple(types.int64, 4),
}
Box = tuple[float, ...]
Cells = tuple[int, ...]
Key = tuple[int, ...]
Ints = np.ndarray
Floats = np.ndarray
IntTable = np.ndarray
FloatTable = np.ndarray


def _fingerprint() -> str:
    """Numba notices changes only in a function's own file, and kernels take in code and constants from others."""
    here = Path(__file__)
    paths = [here]
    sources = [path.read_bytes() for path in paths]
    constants = [item for module in (cover, grid, region) for item in vars(module).items() if type(item[1]) is int]
    return blake2b(b"".join(sources) + repr(constants).encode(), digest_size=4).hexdigest()


CHECKED: dict[str, Any] = {}
_FINGERPRINT = _fingerprint()
_jit: Any = partial(cast(Any, njit), error_model="numpy", no_cfunc_wrapper=True)


class NotCompiled(Exception):
    """A kernel is not in Numba's cache."""


class _Refusal(event.Listener):
    def on_start(self, event: Any) -> None:
        raise NotCompiled

    def on_end(self, event: Any) -> None:
        pass


def only_from_cache() -> AbstractContextManager[Any]:
    """Within this, importing a kernel that would have to be compiled raises NotCompiled."""
    return event.install_listener("numba:compile", _Refusal())


def kernel(function: Callable[..., Any]) -> Any:
    """Compile now, for the annotated types alone, so that no query ever waits for the compiler.

    The result trusts its arrays to be of those types and in C order, since looking costs a cold agent as much as a
    small query does. Tests call the `CHECKED` ones instead.
    """
    signature = tuple(_TYPES[hint] for name, hint in function.__annotations__.items() if name != "return")
    function.__qualname__ += f"_{_FINGERPRINT}"  # names its files in the cache
    checked = CHECKED[function.__name__] = _jit(signature, cache=True)(function)
    return checked.get_overload(signature)


# These are called only from kernels. The last two allocate nothing, so they can do without costly reference counts.
allocating: Any = partial(_jit, no_cpython_wrapper=True)
subroutine: Any = partial(allocating, _nrt=False)
helper: Any = partial(subroutine, forceinline=True)

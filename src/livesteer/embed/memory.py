"""The solver's memory, as NumPy arrays."""

from __future__ import annotations

import ctypes
import math
import sys
from bisect import bisect_right, insort
from collections.abc import Sequence
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.errors import UsageError

TYPES = ("float64", "float32", "int64", "int32", "int8", "uint8", "bool")  # in the order of livesteer_type

_view = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int)(
    ("PyMemoryView_FromMemory", ctypes.pythonapi)
)
_WRITABLE = 0x200
_NUMPY = (sys.modules.get("numpy._core._multiarray_umath") or sys.modules["numpy.core._multiarray_umath"])._ARRAY_API


def dtype_of(code: int) -> np.dtype:
    if not 0 <= code < len(TYPES):
        raise UsageError(f"{code} is not a livesteer_type")
    return np.dtype(TYPES[code])


def present(address: int, what: str) -> int:
    if not address:
        raise UsageError(f"{what} is a null pointer")
    return address


def array_at(address: int, dtype: Any, shape: tuple[int, ...], what: str) -> np.ndarray:
    """No copy is made. An empty array may be at any address."""
    if not (size := math.prod(shape) * np.dtype(dtype).itemsize):
        return np.empty(shape, dtype)
    return np.ndarray(shape, dtype, _view(present(address, what), size, _WRITABLE))


class Allocations:
    """What `livesteer_allocate` has given out. The library knows such memory only by views of its own arrays."""

    def __init__(self) -> None:
        self._starts: list[int] = []
        self._arrays: dict[int, np.ndarray] = {}

    def add(self, array: np.ndarray) -> int:
        start = array.ctypes.data
        insort(self._starts, start)
        self._arrays[start] = array
        return start

    def remove(self, start: int) -> np.ndarray:
        if start not in self._arrays:
            raise UsageError("only a pointer that livesteer_allocate gave can be released, and only once")
        self._starts.remove(start)
        return self._arrays.pop(start)

    def holding(self, address: int) -> tuple[np.ndarray, int] | None:
        """The array that an address is in, and how many bytes into it."""
        if at := bisect_right(self._starts, address):
            start = self._starts[at - 1]
            if address - start < self._arrays[start].nbytes:
                return self._arrays[start], address - start
        return None

    def views(
        self, starts: np.ndarray, dtype: np.dtype, shapes: np.ndarray, strides: np.ndarray | None = None
    ) -> list[np.ndarray]:
        """Many arrays, each with a row of `shapes`, and of `strides` unless in C order. A regrid may make thousands."""
        if self._starts or not len(starts):
            steps = [None] * len(shapes) if strides is None else strides.tolist()
            places = zip(starts.tolist(), shapes.tolist(), steps, strict=True)
            return [self.view(start, dtype, shape, step, "it") for start, shape, step in places]
        present(int(starts.all()), "a patch of it")
        return _native.views(_NUMPY, np.ndarray, dtype, np.ascontiguousarray(starts), shapes, strides)

    def view(
        self, address: int, dtype: np.dtype, shape: Sequence[int], strides: Sequence[int] | None, what: str
    ) -> np.ndarray:
        """An array of the solver's, whether it was allocated here or not."""
        if held := self.holding(address):
            try:
                return np.ndarray(shape, dtype, *held, strides)
            except (TypeError, ValueError) as error:
                raise UsageError(f"{what} reaches outside what was allocated") from error
        if strides is None or min(shape) < 1:
            return array_at(address, dtype, tuple(shape), what)
        reaches = [(count - 1) * stride for count, stride in zip(shape, strides, strict=True)]
        before, size = -sum(it for it in reaches if it < 0), sum(map(abs, reaches)) + dtype.itemsize
        return np.ndarray(shape, dtype, _view(present(address, what) - before, size, _WRITABLE), before, strides)

"""A box of floats on one rank, which a kernel reads or changes in one call, however many patches it crosses."""

from __future__ import annotations

from math import isnan
from typing import Any, NamedTuple

import numpy as np

from livesteer import _native

READ, SET, ADD, _SAVE, _RESTORE, _COMPARE = range(6)


class Swept(NamedTuple):
    """It is read and written as a `PatchCells` is, with its cells end to end."""

    rows: np.ndarray
    cuts: bytes
    ghosts: Any
    dtype: np.dtype

    def sweep(self, storage: Any, action: int, value: float = 0.0) -> tuple[float, float]:
        """READ gives the least and the greatest value."""
        return _native.sweep(storage, *self[:3], action, value)

    def read(self, storage: Any) -> np.ndarray:
        _native.sweep(storage, *self[:3], _SAVE, self.dtype.itemsize, kept := bytearray())
        return np.frombuffer(kept, self.dtype)

    def write(self, storage: Any, cells: np.ndarray) -> None:
        _native.sweep(storage, *self[:3], _RESTORE, 0.0, cells)

    def differs(self, storage: Any, cells: np.ndarray) -> bool:
        """Whether any bit has changed since `read` gave these `cells`. It makes no second copy."""
        return isnan(_native.sweep(storage, *self[:3], _COMPARE, 0.0, cells)[0])

    def is_copied(self, storage: Any) -> bool:
        return True

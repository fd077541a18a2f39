"""Compares a solver's bounds with its cells, since one that is too tight keeps queries from the patch that shows it."""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from livesteer.rank.sweep import CALL_BYTES, interior, stretch

_BYTES_PER_S, _BYTES_AT_ONCE = 1e6, 16 * CALL_BYTES
_ROUNDING = 1e-6  # as in native/reductions.c


class Audit:
    """Of the low or the high bounds of one field. It goes round the patches, a few stretches at a time."""

    def __init__(self, high: int, ghosts: int) -> None:
        self.due_at = 0.0
        self._high, self._ghosts = high, ghosts
        self._place = self._number = 0  # of the next patch among the rows, and of its next stretch

    def find_fault(self, now: float, storage: Any, rows: np.ndarray, bounds: np.ndarray) -> str:
        """Says which bound is not true, if it comes upon one."""
        spent, left = 0, len(rows)
        while spent < _BYTES_AT_ONCE and left:
            row = int(rows[self._place % len(rows)])
            patch = interior(storage[row], self._ghosts, False)
            if not (row < len(bounds) and (index := stretch(patch, self._number))):
                self._place, self._number, left = self._place + 1, 0, left - 1
                continue
            self._number, spent = self._number + 1, spent + max(patch[index].nbytes, CALL_BYTES)
            cell, bound = float((np.fmax if self._high else np.fmin).reduce(patch[index], None)), float(bounds[row])
            if math.isfinite(bound) and not (finite := np.isfinite(patch[index])).all():
                return f"has a cell of {patch[index][~finite][0]} in row {row}, beyond its bound of {bound}"
            if (cell - bound if self._high else bound - cell) > _ROUNDING * abs(bound):
                return f"has a cell of {cell} in row {row}, beyond its bound of {bound}"
        self.due_at = now + spent / _BYTES_PER_S
        return ""

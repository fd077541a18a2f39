"""Compares a solver's bounds with its cells, since one that is too tight keeps queries from the patch that shows it.

All of a field's bounds are compared before the first reply uses any, which finds a solver that works them out wrongly.
After that the audit goes round the patches at a fixed rate for each core.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from livesteer.model.expressions import resolve
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import quietly, read_field
from livesteer.rank.sweep import CALL_BYTES, STRETCH_BYTES, interior, stretch

_PERIOD_S = 0.5
_PERIODS_MAX = 4  # Beginning an audit costs as much as half a period's reading, so a long lap takes several at once.
_AUDITS_A_LAP = 4  # At the least, for that to be done.
_BYTES_A_PERIOD = 2 * STRETCH_BYTES
_BLOCK_BYTES = STRETCH_BYTES // 4  # A block of small patches stays in the core's cache, with a function's temporaries.
_ROUNDING = 1e-6  # as in native/reductions.c


class Audit:
    """Of the low or the high bounds of one field, stored or derived."""

    def __init__(self, spec: ObjectSpec, field: str, high: int) -> None:
        self.due_at = 0.0
        self._spec = spec
        self._field = field
        self._high = high
        self._inputs = resolve(spec, field).stored
        self._place = 0  # That of the next patch among the rows.
        self._number = 0  # That of its next stretch.
        self._ahead_bytes = 0.0  # That the last audit read beyond its allowance.
        self._periods = 1  # From one audit to the next.

    def find_fault(
        self, now: float, array_of: Callable[[str], Any], rows: np.ndarray, bounds: np.ndarray, sharers: float = 1.0
    ) -> str:
        """Says which bound is not true, if it comes upon one. Raises whatever reading the field does."""
        period_s = self._periods * _PERIOD_S * sharers
        allowed = self._periods * _BYTES_A_PERIOD - self._ahead_bytes if self.due_at else math.inf
        self.due_at = (now // period_s + 1) * period_s  # A step waits for its slowest rank, so they audit together.
        storages = {name: array_of(name) for name in self._inputs}
        rows = rows[rows < len(bounds)]
        end = self._place + len(rows)
        while allowed > 0 and self._place < end:
            some, cells = self._next_cells(storages, rows)
            if len(some) and (fault := self._compare(cells.reshape(len(some), -1), some, bounds[some])):
                return fault
            allowed -= len(some) and max(cells.nbytes, CALL_BYTES) * len(storages)
        self._ahead_bytes = min(max(-allowed, 0.0), _BYTES_A_PERIOD / 2)
        lap_bytes = sum([getattr(it, "nbytes", 0) for it in storages.values()])
        self._periods = _PERIODS_MAX if lap_bytes >= _AUDITS_A_LAP * _PERIODS_MAX * _BYTES_A_PERIOD else 1
        return ""

    def _next_cells(self, storages: dict[str, Any], rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Some rows and their cells: several small patches of a stack, or else one stretch of one patch."""
        ghosts = self._spec.ghosts
        at = self._place % len(rows)
        first = interior(storages[self._inputs[0]][rows[at]], ghosts, False)
        if first.nbytes <= STRETCH_BYTES:
            stacked = all([isinstance(it, np.ndarray) for it in storages.values()])
            some = rows[at : at + (_BLOCK_BYTES // first.nbytes + 1 if stacked else 1)]
            self._place += len(some)
            picked = {name: it[some] if stacked else it[rows[at]][None] for name, it in storages.items()}
            return some, self._values({name: interior(it, ghosts) for name, it in picked.items()}, stacked)
        if not (index := stretch(first, self._number)):
            self._place += 1
            self._number = 0
            return rows[:0], first
        self._number += 1
        picked = {name: interior(it[rows[at]], ghosts, False)[index] for name, it in storages.items()}
        return rows[at : at + 1], self._values(picked, False)

    def _values(self, cells: dict[str, np.ndarray], are_copies: bool) -> np.ndarray:
        """A derived field's function gets copies, since it may work in its arguments."""
        if self._field in cells:
            return cells[self._field]
        copy: Any = np.ascontiguousarray if are_copies and len(cells) == len(self._inputs) else np.array
        return read_field(self._spec, self._field, lambda name: copy(cells[name], np.float64))

    def _is_within(self, cells: np.ndarray, bounds: np.ndarray) -> bool:
        """True only if nothing is amiss. It takes half the work of finding what is."""
        if self._high:
            return bool((cells.max(1) <= bounds).all()) and cells.min() > -math.inf
        return bool((cells.min(1) >= bounds).all()) and cells.max() < math.inf

    def _compare(self, cells: np.ndarray, rows: np.ndarray, bounds: np.ndarray) -> str:
        if quietly(self._is_within, cells, bounds):
            return ""
        with np.errstate(all="ignore"):
            extremes = (np.fmax if self._high else np.fmin).reduce(cells, 1).astype(np.float64)
            beyond = (extremes - bounds if self._high else bounds - extremes) > _ROUNDING * abs(bounds)
        finite = np.isfinite(cells)
        for at in np.flatnonzero(beyond | (np.isfinite(bounds) & ~finite.all(1)))[:1]:
            cell = extremes[at] if finite[at].all() else cells[at][~finite[at]][0]
            return f"has a cell of {cell} in row {rows[at]}, beyond its bound of {bounds[at]}"
        return ""

"""Compares a solver's bounds with its cells, since one that is too tight keeps queries from the patch that shows it.

All of a field's bounds are compared before the first reply uses any, which finds a solver that works them out wrongly.
After that the audit goes round the patches at a fixed rate for each core.
"""

from __future__ import annotations

import math

import numpy as np

from livesteer._native import audit
from livesteer.budget import clock
from livesteer.budget.chime import Chime
from livesteer.model.expressions import resolve
from livesteer.model.parts import MeshPart
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import ObjectSpec
from livesteer.views import formats

_PERIOD_S = 0.5
_PERIODS_MAX = 4  # Beginning an audit is expensive with cold caches, so a long lap takes several at once.
_AUDITS_A_LAP = 3  # At the least, for that to be done.
_VALUES_A_PERIOD = 1 << 16
_ALL_CELLS = 1 << 62


class Audit:
    """Of the low or the high bounds of one field, stored or derived. It reads with the kernel that queries use."""

    def __init__(self, spec: ObjectSpec, field: str, high: int) -> None:
        self.due_at = 0.0
        self._chime = Chime(clock.now_s())
        self._spec = spec
        everywhere = (-math.inf,) * 3 + (math.inf,) * 3
        self._question = formats.question((0,) * 6, everywhere, field.encode(), sign=1 if high else -1)
        self._cells_a_period = _VALUES_A_PERIOD // (len(resolve(spec, field).stored) or 1)
        self._pieces: MeshPieces | None = None  # The last, whose table may serve again.
        self._tile = 0  # The next to be read.
        self._lap_cells = 0  # That have been read since the first tile.
        self._periods = 1  # From one audit to the next.

    def find_fault(self, now: float, held: MeshPart | MeshPieces, bounds: np.ndarray, sharers: float = 1.0) -> str:
        """Says which bound is not true, if it comes upon one. Raises whatever reading the field does.

        A query gives the pieces that it is reading, whose table and summaries then serve both.
        """
        if isinstance(held, MeshPart):
            self._pieces = pieces = MeshPieces(self._spec, [held], 0, 0.0, self._pieces)
            try:
                return self.find_fault(now, pieces, bounds, sharers)
            finally:
                pieces.parts = []
        allowed = self._periods * self._cells_a_period if self.due_at else _ALL_CELLS
        self.due_at = self._chime.next_at(now, self._periods * _PERIOD_S * sharers)
        began_midway = self._tile > 0
        cells, untrue = self._read(held, bounds, allowed)
        if began_midway and cells < allowed and not untrue:
            _, untrue = self._read(held, bounds, allowed - cells)
        if not untrue:
            return ""
        row, cell = untrue
        which = "that is not finite" if math.isnan(cell) else f"of {cell}"
        return f"has a cell {which} in row {row}, beyond its bound of {bounds[row]}"

    def _read(self, pieces: MeshPieces, bounds: np.ndarray, cells_max: int) -> tuple[int, tuple[int, float] | None]:
        """Up to the end of the lap at most."""
        self._tile, cells, untrue = audit(pieces, self._question, bounds, self._tile, cells_max)
        self._lap_cells += cells
        if not self._tile:
            is_long = self._lap_cells >= _AUDITS_A_LAP * _PERIODS_MAX * self._cells_a_period
            self._periods = _PERIODS_MAX if is_long else 1
            self._lap_cells = 0
        return cells, untrue

"""Folds a grid's tracks straight from the solver's arrays, where each field is one contiguous stack of patches.

A step then reads little but the cells and the tiles, and keeps all else in the first cache. Where each sample's cell
lies is worked out once for each layout. journal/tracks.md has the gain.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.errors import UsageError
from livesteer.model.expressions import Formula, program_of
from livesteer.model.programs import FLOAT64, Program
from livesteer.model.spec import ObjectSpec
from livesteer.model.staggering import stagger_of, staggered_axes

_UNREADABLE = ("float16", "float128")
_WORK_MAX = 4.0  # A costlier expression is better worked out once for each cell, which many samples may share.


def suits(spec: ObjectSpec, formulas: list[Formula]) -> bool:
    stored = {name for it in formulas for name in it.stored}
    return (
        len({(stagger_of(spec, it), spec.ghosts_of(it)) for it in stored}) == 1
        and all([spec.fields[it].dtype not in _UNREADABLE for it in stored])
        and all([kind == FLOAT64 for it in formulas if it.program for kind in Program.unpack(it.program).kinds])
        and not any([it.calls or it.weight - len(it.stored) > _WORK_MAX for it in formulas])
    )


class OnePass:
    def __init__(self, spec: ObjectSpec, formulas: list[Formula], question: bytes) -> None:
        self.stacks: tuple[np.ndarray, ...] = ()  # The solver's, so they must be let go within the step.
        self._fields = tuple(sorted({name for it in formulas for name in it.stored}))
        self._names = tuple([it.encode() for it in self._fields])
        self._programs = tuple([it.program or program_of(spec, it.stored[0]) for it in formulas])
        self._question = question
        self._is_staggered = bool(staggered_axes(spec))

        # For one layout.
        self._table: Any = None
        self._found = b"", 0
        self._cells = bytearray()  # of each slot
        self._routes: Any = None
        self._lines = b""

    def find(self, mesh: Any, pieces: Any) -> tuple[bytes, int] | None:
        """As `_native.sample`, but it reads no values. None if this step's arrays don't suit it."""
        if pieces.table is not self._table:
            self._found = _native.sample(pieces, self._question, self._names[:1], self._cells, True)
            self._table, self._routes = pieces.table, None
        if self._found[1]:
            stacks = tuple(mesh.arrays(self._fields).values())
            for it in stacks:
                if isinstance(it, UsageError):
                    raise it
                if type(it) is not np.ndarray or it.shape != stacks[0].shape or not it.flags.c_contiguous:
                    return None
            if stacks[0].size >> 32:
                return None
            if self._is_staggered:  # `arrays` takes any shape that has fitted some field.
                pieces.check(self._fields[0])
            self.stacks = stacks
        return self._found

    def fold(
        self, natives: tuple[Any, ...], which: slice, routes: bytes, are_new: bool, times: tuple[float, float]
    ) -> None:
        if routes is not self._routes:
            self._routes, self._lines = routes, _native.route_cells(routes, self._cells)
        _native.fold_stacks(
            natives[which], self._programs[which], self._names, self.stacks, self._lines, are_new, *times
        )

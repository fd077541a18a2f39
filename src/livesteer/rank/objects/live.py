"""A mesh as the boundary lane reads it, straight from the solver's arrays.

Most questions touch few ranks. So the pieces last from step to step, and look at the solver's arrays only when a kernel
has found a patch that it must read. Between boundaries they refer to none of those arrays.
"""

from __future__ import annotations

from functools import partial
from typing import Any

import numpy as np

from livesteer.model.parts import Layout, MeshPart, Storage
from livesteer.model.pieces import MeshPieces
from livesteer.model.stacks import deriving_alone, recipes
from livesteer.rank.bindings.device.asking import Foreseen, for_kernels, summarise
from livesteer.rank.objects.objects import Mesh


class LiveMesh(MeshPieces):
    table: Any = None
    foreseen: Foreseen | None = None  # while kernels only say which cells they will want from a device

    def __init__(self, mesh: Mesh, rank: int) -> None:
        self._mesh = mesh
        self._rank = rank
        self._layout: Layout | None = None
        self._lay_out(mesh.spec, [], [], 0, 0.0, None)
        self.derived = recipes(self.spec, deriving_alone)

    def at(self, step: int, time: float) -> LiveMesh:
        """Call it before each boundary's questions."""
        self.step, self.time = step, time
        self.memo = {}
        if self._mesh.has_remote:
            self.summarise = partial(summarise, self._mesh)
        if (layout := self._mesh.layout) is not self._layout:
            count = len(layout.level)
            self.layouts, self.owners = ([layout], [self._rank]) if count else ([], [])
            self.table, self._layout = self._make_table(count), layout
        return self

    @property
    def parts(self) -> list[Any]:  # type: ignore[override]
        part: MeshPart = self._mesh.part()
        return [part] * len(self.layouts)

    def storages(self, field: str) -> list[Storage]:
        values = self._mesh.array(field)
        return [for_kernels(values, self.foreseen) if self._mesh.has_remote else values]

    def bounds(self, field: str, side: int) -> list[np.ndarray | None]:
        return [self._mesh.audited_bounds(field, side, self)]

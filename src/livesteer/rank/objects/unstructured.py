"""A mesh of triangles and quadrilaterals, as a simulation declares it."""

from __future__ import annotations

from time import thread_time
from typing import Any

import numpy as np

from livesteer._native import without_traps
from livesteer.model import crs
from livesteer.model.blueprint import topology_of
from livesteer.model.errors import UsageError
from livesteer.model.parts import CellsPart
from livesteer.model.spec import ObjectSpec
from livesteer.model.topology import Topology, Verdict
from livesteer.rank.objects.fielded import Fielded
from livesteer.rank.objects.steerable import Frames


def _check_seam(spec: ObjectSpec, topology: Topology, origin: int) -> None:
    """On a globe, a cell that goes over half way round was meant to go the other way."""
    left, bottom, right, top = topology.bounds
    if right - left <= 180 or max(top, -bottom) > 91 or not len(topology.connectivity):
        return
    widths = np.ptp(topology.coordset[:, 0].take(topology.connectivity.T), axis=0)
    if widths.max() > 180 and crs.globe_of(spec):  # in this order, since that may load PROJ
        corners = topology.coordset[topology.connectivity[widths.argmax()]].tolist()
        raise ValueError(
            f"cell {widths.argmax() + origin}, with corners {corners}, crosses the seam of the map. Give it vertices "
            "of its own on one side, such as 181 for -179, and widen the domain"
        )


class Unstructured(Fielded):
    def __init__(self, spec: ObjectSpec, rank: int, publisher: Frames) -> None:
        super().__init__(spec, rank, publisher)
        self.is_shared = False  # True if the run has other ranks.
        self._on_vertices = {name: field.association == "vertex" for name, field in self.stored.items()}
        self.has_vertex_fields = any(self._on_vertices.values())
        self.topology = topology_of(spec.domain, [], [])
        self._set_table(self.topology, has_rows=False)

    def set_topology(
        self,
        coordset: Any,
        connectivity: Any,
        *,
        sizes: Any = None,
        ghost: Any = None,
        vertex_ghost: Any = None,
        origin: int = 0,
    ) -> None:
        """Say which cells this rank holds now. Call it again whenever they are refined, move or change ranks.

        `coordset` has a row of x and y for each vertex. `connectivity` has a row for each cell, with its 3 or 4
        vertices in order round it, numbered from `origin`. For mixed shapes it is flat, and `sizes` gives each cell's
        count. `ghost` and `vertex_ghost` flag the copies of cells and of vertices that other ranks own.
        """
        started, name = thread_time(), self.spec.name
        try:
            if self.is_shared and np.size(connectivity):
                if ghost is None:
                    raise ValueError(
                        "give ghost, which flags the cells that other ranks own, even if it is false for all"
                    )
                if vertex_ghost is None and self.has_vertex_fields:
                    raise ValueError("give vertex_ghost, which flags the vertices that other ranks own")
            flags = [False if it is None else it for it in (ghost, vertex_ghost)]
            topology = without_traps(topology_of, (self.spec.domain, coordset, connectivity, sizes, *flags, origin))
            _check_seam(self.spec, topology, origin)
        except (ValueError, TypeError) as error:
            raise UsageError(f"cannot describe the cells of {name} on rank {self._rank}: {error}") from error
        topology.judge(Verdict.AWAITED)
        self.topology = topology
        self._set_table(topology, not self.is_empty)
        self._publisher.binding_s += thread_time() - started

    @property
    def is_audit_due(self) -> bool:
        return self.topology.verdict is Verdict.AWAITED

    def note_audit(self, verdict: Verdict, fault: str) -> None:
        """`fault` is empty except on the one rank that is to report it."""
        if verdict is not self.topology.verdict:
            self.topology.judge(verdict)
            self._publisher.show_table_again(self)
        name = self.spec.name
        self._publisher.report(f"{name}'s cells", fault and f"in {name}, {fault}")

    def part(self) -> CellsPart:
        return super().part()  # type: ignore[return-value]

    def columns(self) -> list[np.ndarray]:
        return self.topology.columns

    def row_keys(self) -> list[np.ndarray]:
        return [self.topology.connectivity]

    def rows_of(self, field: str) -> int:
        return len(self.topology.owned[self._on_vertices[field]])

    def owned_rows(self) -> np.ndarray:
        """Those that it owns in every field."""
        flags = [self.topology.owned[it] for it in set(self._on_vertices.values()) or {False}]
        count = min(map(len, flags))
        return (flags[0][:count] & flags[-1][:count]).nonzero()[0]

    def owned_flags(self, rows: int) -> np.ndarray:
        fitting = [it for it in self.topology.owned if len(it) == rows]
        return fitting[0] if len(fitting) == 1 else super().owned_flags(rows)

    def _part(self, arrays: Any, bounds: Any) -> CellsPart:
        return CellsPart(self._rank, self.topology, arrays)

    def _check_fit(self, field: str, array: Any) -> None:
        if getattr(array, "shape", None) != (rows := self.rows_of(field),):
            association, items = ("vertex", "vertices") if self._on_vertices[field] else ("element", "cells")
            raise self.misfit(
                field,
                f"has association={association!r}, so it must be an array with one number for each of the {rows} "
                f"{items}, not of shape {getattr(array, 'shape', (len(array), ...))}",
            )

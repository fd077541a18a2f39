"""A node's share of a gather of an unstructured mesh. Each cell carries its own corners, so chunks need no ids."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import numpy as np

from livesteer.agent.bulk.chunks import NodeChunks
from livesteer.model.cells import CellsPieces, is_on_vertices
from livesteer.model.expressions import Source, stored_inputs
from livesteer.model.parts import CellsPart
from livesteer.model.region import Region


class CellChunks(NodeChunks):
    def __init__(self, pieces: CellsPieces, fields: dict[str, Source], items: list[np.ndarray], bytes_max: int) -> None:
        spec, inputs = pieces.spec, stored_inputs(pieces.spec, fields.values())
        self._take, self._rows = pieces.take, items
        self._parts = [
            CellsPart(it.rank, it.topology, {name: it.fields[name] for name in inputs}) for it in pieces.parts
        ]
        self._starts = np.cumsum([0, *map(len, items)])
        columns: list[tuple[int, ...]] = [(4,) if is_on_vertices(spec, it) else () for it in fields.values()]
        super().__init__(spec, fields, [(len(rows), ()) for rows in items], bytes_max, columns)

    @staticmethod
    def items_in(pieces: CellsPieces, region: Any) -> list[np.ndarray]:
        if region is None:
            return [it.topology.owned[False].nonzero()[0] for it in pieces.parts]
        chosen = [it.topology.select(Region.from_wire(region), False) for it in pieces.parts]
        return [rows[it.topology.owned[False][rows]] for it, rows in zip(pieces.parts, chosen, strict=True)]

    def _find(self, items: slice) -> tuple[CellsPart, np.ndarray, np.ndarray]:
        """The part that has them all, their rows, and their four corners. A triangle repeats its last."""
        number = int(self._starts.searchsorted(items.start, "right")) - 1
        part, first = self._parts[number], self._starts[number]
        rows = self._rows[number][items.start - first : items.stop - first]
        return part, rows, part.topology.connectivity.take(rows, 0).take([0, 1, 2, -1], 1)

    def _describe(self, table: np.ndarray, items: slice) -> None:
        part, rows, corners = self._find(items)
        table["x"], table["y"] = np.moveaxis(part.topology.coordset.take(corners, 0), -1, 0)
        table["position"], table["rank"], table["row"] = part.topology.centres(rows), part.rank, rows

    def _copies(self, field: str, items: slice) -> Iterable[np.ndarray]:
        part, rows, corners = self._find(items)
        if self.dtypes[field].shape:
            return [self._take(part, self._sources[field], corners.ravel(), True).reshape(-1, 4)]
        return [self._take(part, self._sources[field], rows, False)]

"""A node's share of a gather, cut into numbered chunks. A chunk holds items of one shape, and always the same ones."""

from __future__ import annotations

import math
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from livesteer.model.parts import MeshPart
from livesteer.model.pieces import MeshPieces, PointsPieces
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import Stack
from livesteer.model.table import PART, ROW, SIZE
from livesteer.views.common import edges_of, load_kernels, select
from livesteer.wire import bulk

_RUN_BYTES_MIN = 16 << 10  # shorter runs of rows are quicker to copy together than to send one by one


def stored_inputs(spec: ObjectSpec, field: str) -> list[str]:
    declared = spec.fields[field]
    if declared.derive is None:
        return [field]
    return sorted({name for source in declared.inputs for name in stored_inputs(spec, source)})


class NodeChunks:
    """Made on the loop. `read` may be called from any thread, and what it returns is good only if the frame lasts."""

    def __init__(self, spec: ObjectSpec, field: str, groups: list[tuple[int, tuple[int, ...]]], bytes_max: int) -> None:
        """`groups` gives the count and shape of each stretch of items that may share a chunk."""
        self.spec, self.field = spec, field
        self.dtype, self.table_dtype = bulk.value_dtype(spec, field), bulk.table_dtype(spec)
        self.shapes: list[tuple[int, ...]] = []
        for count, shape in groups:
            most = max(1, bytes_max // (math.prod(shape) * self.dtype.itemsize + self.table_dtype.itemsize))
            whole, rest = divmod(count, most)
            self.shapes += [(most, *shape)] * whole + [(rest, *shape)] * bool(rest)
        self._items = [0, *accumulate(shape[0] for shape in self.shapes)]
        self._cells = [0, *accumulate(map(math.prod, self.shapes))]

    def portion(self, node: str, ranks: bytes) -> bulk.Portion:
        kinds = {shape[1:] for shape in self.shapes}
        largest, shape = max(map(math.prod, self.shapes), default=0), kinds.pop() if len(kinds) == 1 else None
        return bulk.Portion(node, ranks, self._items[-1], self._cells[-1], len(self.shapes), largest, shape)

    def read(self, number: int) -> tuple[bulk.Head, list[memoryview]]:
        head = bulk.Head(number, self._items[number], self._cells[number], self.shapes[number])
        table = np.empty(head.shape[0], self.table_dtype)
        values = self._fill(table, slice(head.item, self._items[number + 1]))
        return head, [bulk.raw(table), *(bulk.raw(np.ascontiguousarray(it, self.dtype)) for it in values)]

    def _fill(self, table: np.ndarray, items: slice) -> list[np.ndarray]:
        raise NotImplementedError


class MeshChunks(NodeChunks):
    def __init__(self, pieces: MeshPieces, args: dict[str, Any], bytes_max: int) -> None:
        spec, inputs = pieces.spec, stored_inputs(pieces.spec, args["field"])
        chosen, groups = _choose(pieces, args), []
        if len(chosen):
            for name in inputs:
                pieces.addresses(name)  # raises if the arrays don't fit the layout
            patches = pieces.table.patches
            kinds = patches[[*range(SIZE, SIZE + spec.dim), PART, ROW]].take(chosen, 1)
            order = np.lexsort([kinds[-1], *kinds[:-1]])
            chosen, kinds = chosen[order], kinds[:-1].take(order, 1)
            edges = [0, *(np.flatnonzero((kinds[:, 1:] != kinds[:, :-1]).any(0)) + 1).tolist(), len(chosen)]
            groups = [(end - first, tuple(kinds[-2::-1, first].tolist())) for first, end in pairwise(edges)]
            self._part, self._patch = kinds[-1], chosen - np.take(pieces.table.starts, kinds[-1])
            self._parts = [
                MeshPart(part.rank, part.layout, {name: part.fields[name] for name in inputs}) for part in pieces.parts
            ]
        super().__init__(spec, args["field"], groups, bytes_max)

    def _fill(self, table: np.ndarray, items: slice) -> list[np.ndarray]:
        part, patches = self._parts[self._part[items.start]], self._patch[items]
        layout, storage = part.layout, part.fields.get(self.field)
        table["level"], table["rank"] = layout.level[patches], part.rank
        table["lo"], table["hi"] = layout.lo[patches], layout.hi[patches]
        if isinstance(storage, np.ndarray) and not self.spec.ghosts and storage.flags.c_contiguous:
            rows = layout.row[patches]
            edges = [0, *(np.flatnonzero(np.diff(rows) != 1) + 1).tolist(), len(rows)]
            if len(rows) * storage[0].nbytes >= _RUN_BYTES_MIN * (len(edges) - 1):
                return [storage[rows[first] : rows[end - 1] + 1] for first, end in pairwise(edges)]
        return [Stack(self.spec, part, patches, None)[self.field]]


class PointsChunks(NodeChunks):
    def __init__(self, pieces: PointsPieces, args: dict[str, Any], bytes_max: int) -> None:
        self._pieces, self._ranks = pieces, pieces.ranks
        self._rows = pieces.select(None if args["region"] is None else Region.from_wire(args["region"]))
        shape = pieces.take(args["field"], self._rows[:1]).shape[1:]
        super().__init__(pieces.spec, args["field"], [(len(self._rows), shape)], bytes_max)

    def _fill(self, table: np.ndarray, items: slice) -> list[np.ndarray]:
        pieces, rows = self._pieces, self._rows[items]
        table["id"], table["position"], table["rank"] = pieces.ids[rows], pieces.positions[rows], self._ranks[rows]
        return [pieces.take(self.field, rows)]


def _choose(pieces: MeshPieces, args: dict[str, Any]) -> np.ndarray:
    """The patches that the layout view would list."""
    from livesteer.views.kernels.selection import PATCH

    edges = edges_of(args)
    jobs, _ = select(pieces, args, edges)
    if not len(jobs):
        return np.empty(0, np.int64)
    keys, _ = load_kernels().list_patches(pieces.table.patches, pieces.ranks, jobs, pieces.grid.axes, edges)
    return jobs[: keys.shape[1], PATCH]  # the kernel moves the selected ones to the front

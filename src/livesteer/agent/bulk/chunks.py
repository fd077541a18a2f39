"""A node's share of a gather, cut into numbered chunks. A chunk holds items of one shape, and always the same ones."""

from __future__ import annotations

import math
from collections.abc import Iterator
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import MeshPieces, PointsPieces
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import Stack, interior, read_field
from livesteer.views.gather import stored_inputs
from livesteer.views.layouts import selected
from livesteer.wire import bulk

_RUN_BYTES_MIN = 16 << 10  # shorter runs of rows are quicker to copy together than to send one by one


def items_in(pieces: MeshPieces | PointsPieces, region: Any) -> np.ndarray:
    """The patches or rows to gather. It reads only tables, so any thread may call it."""
    if isinstance(pieces, MeshPieces):
        return _gathered(pieces, region)
    return pieces.select(None if region is None else Region.from_wire(region))


class NodeChunks:
    """Made on the loop. `read` may be called from any thread, and what it returns is good only if the frame lasts."""

    def __init__(
        self, spec: ObjectSpec, dtypes: dict[str, np.dtype], groups: list[tuple[int, tuple[int, ...]]], bytes_max: int
    ) -> None:
        """`groups` gives the count and shape of each stretch of items that may share a chunk."""
        self.spec, self._dtypes, self._table_dtype = spec, dtypes, bulk.table_dtype(spec)
        self.shapes: list[tuple[int, ...]] = []
        cell_bytes = sum(dtype.itemsize for dtype in dtypes.values())
        for count, shape in groups:
            most = max(1, bytes_max // (math.prod(shape) * cell_bytes + self._table_dtype.itemsize))
            whole, rest = divmod(count, most)
            self.shapes += [(most, *shape)] * whole + [(rest, *shape)] * bool(rest)
        self._items = [0, *accumulate(shape[0] for shape in self.shapes)]
        self._cells = [0, *accumulate(map(math.prod, self.shapes))]
        self.nbytes = self._cells[-1] * cell_bytes

    def portion(self, node: str, ranks: bytes) -> bulk.Portion:
        kinds, columns = {shape[1:] for shape in self.shapes}, [dtype.shape for dtype in self._dtypes.values()]
        largest, shape = max(map(math.prod, self.shapes), default=0), kinds.pop() if len(kinds) == 1 else None
        return bulk.Portion(node, ranks, self._items[-1], self._cells[-1], len(self.shapes), largest, shape, columns)

    def read(self, number: int) -> tuple[bulk.Head, list[memoryview], Iterator[memoryview]]:
        """The chunk's bytes: those that are at hand, and then any that are too many to make all at once."""
        head = bulk.Head(number, self._items[number], self._cells[number], self.shapes[number])
        table, items = np.empty(head.shape[0], self._table_dtype), slice(head.item, self._items[number + 1])
        self._describe(table, items)
        buffers = [bulk.raw(table)]
        if self.size_of(head) > bulk.CHUNK_BYTES and (slabs := self._slabs(items)) is not None:
            return head, buffers, slabs
        for field, dtype in self._dtypes.items():
            buffers += [bulk.raw(np.ascontiguousarray(it, dtype.base)) for it in self._values(field, items)]
        return head, buffers, iter(())

    def size_of(self, head: bulk.Head) -> int:
        """The bytes of a chunk's values."""
        return math.prod(head.shape) * sum(dtype.itemsize for dtype in self._dtypes.values())

    def _slabs(self, items: slice) -> Iterator[memoryview] | None:
        """Of a single large item, if its values would have to be copied."""
        return None

    def _describe(self, table: np.ndarray, items: slice) -> None:
        raise NotImplementedError

    def _values(self, field: str, items: slice) -> list[np.ndarray]:
        raise NotImplementedError


class MeshChunks(NodeChunks):
    def __init__(self, pieces: MeshPieces, fields: list[str], items: np.ndarray, bytes_max: int) -> None:
        spec, inputs = pieces.spec, stored_inputs(pieces.spec, fields)
        (part, patch), groups = items.T, []
        if len(patch):
            for name in inputs:
                pieces.check(name)
            columns = np.concatenate([np.column_stack([it.hi - it.lo, it.row]) for it in pieces.layouts])
            starts = np.cumsum([0, *(len(it.row) for it in pieces.layouts)])
            *sizes, row = columns[starts[part] + patch].T
            order = np.lexsort([row, *sizes, part])
            kinds = np.stack([*sizes, part]).take(order, 1)
            edges = [0, *(np.flatnonzero((kinds[:, 1:] != kinds[:, :-1]).any(0)) + 1).tolist(), len(patch)]
            groups = [(end - first, tuple(kinds[-2::-1, first].tolist())) for first, end in pairwise(edges)]
            self._part, self._patch = kinds[-1], patch[order]
            self._parts = [
                MeshPart(part.rank, part.layout, {name: part.fields[name] for name in inputs}) for part in pieces.parts
            ]
        super().__init__(spec, bulk.cell_dtypes(spec, fields), groups, bytes_max)

    def _describe(self, table: np.ndarray, items: slice) -> None:
        part, patches = self._parts[self._part[items.start]], self._patch[items]
        table["level"], table["rank"] = part.layout.level[patches], part.rank
        table["lo"], table["hi"] = part.layout.lo[patches], part.layout.hi[patches]

    def _values(self, field: str, items: slice) -> list[np.ndarray]:
        part, patches = self._parts[self._part[items.start]], self._patch[items]
        layout, storage = part.layout, part.fields.get(field)
        if isinstance(storage, np.ndarray) and self._is_bare(storage):
            rows = layout.row[patches]
            edges = [0, *(np.flatnonzero(np.diff(rows) != 1) + 1).tolist(), len(rows)]
            if len(rows) * storage[0].nbytes >= _RUN_BYTES_MIN * (len(edges) - 1):
                return [storage[rows[first] : rows[end - 1] + 1] for first, end in pairwise(edges)]
        return [Stack(self.spec, part, patches, None)[field]]

    def _is_bare(self, storage: Any) -> bool:
        return isinstance(storage, np.ndarray) and not self.spec.ghosts and storage.flags.c_contiguous

    def _slabs(self, items: slice) -> Iterator[memoryview] | None:
        part, patch = self._parts[self._part[items.start]], self._patch[items.start]
        if all(self._is_bare(part.fields.get(field)) for field in self._dtypes):
            return None
        inputs = {name: interior(self.spec, part.layout, storage, patch) for name, storage in part.fields.items()}
        return (
            bulk.raw(np.ascontiguousarray(read_field(self.spec, field, partial(_cut, inputs, slab)), dtype.base))
            for field, dtype in self._dtypes.items()
            for slab in _cuts(next(iter(inputs.values())).shape, bulk.CHUNK_BYTES // 8)
        )


def _cut(arrays: dict[str, np.ndarray], slab: tuple[Any, ...], name: str) -> np.ndarray:
    return arrays[name][slab]


def _cuts(shape: tuple[int, ...], cells_max: int) -> Iterator[tuple[Any, ...]]:
    """Indices that take an array in order, so many cells at a time at most."""
    rows = cells_max // math.prod(shape[1:])
    for first in range(0, shape[0], rows or 1):
        yield from [(slice(first, first + rows),)] if rows else [(first, *it) for it in _cuts(shape[1:], cells_max)]


def _gathered(pieces: MeshPieces, region: Any) -> np.ndarray:
    """As `selected`, with the patches that cover a coarser cell's centre in the region, lest that seem to count."""
    spec, found = pieces.spec, [selected(pieces, region)]
    if not spec.nested or not pieces.layouts or region == list(spec.domain):
        return found[0]
    for level in range(max(int(layout.level.max()) for layout in pieces.layouts)):
        shadows, origins = [], []
        for number, (rank, layout) in enumerate(zip(pieces.owners, pieces.layouts, strict=True)):
            finer = np.flatnonzero(layout.level > level)
            ratio = (pieces.grid.scales[level] // pieces.grid.scales[layout.level[finer]])[:, None]
            lo, hi = (-((ratio // 2 - corner[finer]) // ratio) for corner in (layout.lo, layout.hi))
            if count := int((kept := (lo < hi).all(1)).sum()):
                shadows.append(MeshPart(rank, Layout(np.full(count, level), lo[kept], hi[kept], np.arange(count)), {}))
                origins.append((number, finer[kept]))
        if shadows:
            part, patch = selected(MeshPieces(spec, shadows, pieces.step, pieces.time, None), region).T
            for at, (number, patches) in enumerate(origins):
                found.append(np.column_stack([np.full((part == at).sum(), number), patches[patch[part == at]]]))
    return np.unique(np.concatenate(found), axis=0)


class PointsChunks(NodeChunks):
    def __init__(self, pieces: PointsPieces, fields: list[str], items: np.ndarray, bytes_max: int) -> None:
        self._pieces, self._ranks, self._rows = pieces, pieces.ranks, items
        spec, firsts = pieces.spec, np.unique(self._ranks, return_index=True)[1]
        columns = [pieces.take(field, firsts).shape[1:] for field in fields]  # maps every rank's arrays, on the loop
        super().__init__(spec, bulk.cell_dtypes(spec, fields, columns), [(len(self._rows), ())], bytes_max)

    def _describe(self, table: np.ndarray, items: slice) -> None:
        pieces, rows = self._pieces, self._rows[items]
        table["id"], table["position"], table["rank"] = pieces.ids[rows], pieces.positions[rows], self._ranks[rows]

    def _values(self, field: str, items: slice) -> list[np.ndarray]:
        return [self._pieces.take(field, self._rows[items])]

"""A node's share of a gather, cut into numbered chunks. A chunk holds items of one shape, and always the same ones."""

from __future__ import annotations

import math
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from livesteer.agent.bulk.boxes import coarsened, split
from livesteer.model.expressions import Source, check_unrounded, may_round, resolve, stored_inputs
from livesteer.model.kinds import code_at
from livesteer.model.parts import Layout, MeshPart
from livesteer.model.pieces import MeshPieces, PointsPieces
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import Stack, interior, read_field
from livesteer.model.staggering import extras, stagger_of
from livesteer.views.layouts import selected
from livesteer.wire import bulk

SLAB_BYTES = 512 << 10
_RUN_BYTES_MIN = 16 << 10  # shorter runs of rows are quicker to copy together than to send one by one


def items_in(pieces: Any, region: Any, stagger: int = 0, max_level: int | None = None) -> Any:
    if max_level is not None:
        return _up_to_level(pieces, region, stagger, max_level)
    if stagger:
        return _gathered(pieces, region, stagger)
    return code_at(pieces.spec.traits.chunks).items_in(pieces, region)


class NodeChunks:
    """Made on the loop. Any thread may read chunks, and what it gets is good only if the frame lasts."""

    def __init__(
        self,
        spec: ObjectSpec,
        fields: dict[str, Source],
        groups: list[tuple[int, tuple[int, ...]]],
        bytes_max: int,
        columns: list[tuple[int, ...]] | None = None,
    ) -> None:
        """`groups` gives the count and shape of each stretch of items that may share a chunk."""
        self._sources = fields
        dtypes = bulk.cell_dtypes({name: resolve(spec, it).field for name, it in fields.items()}, columns)
        self.spec, self.dtypes, self._table_dtype = spec, dtypes, bulk.table_dtype(spec)
        self.shapes: list[tuple[int, ...]] = []
        cell_bytes = sum(dtype.itemsize for dtype in dtypes.values())
        for count, shape in groups:
            most = max(1, bytes_max // (math.prod(shape) * cell_bytes + self._table_dtype.itemsize))
            whole, rest = divmod(count, most)
            self.shapes += [(most, *shape)] * whole + [(rest, *shape)] * bool(rest)
        self._items = [0, *accumulate(shape[0] for shape in self.shapes)]
        self._cells = [0, *accumulate(map(math.prod, self.shapes))]
        self.cells = self._cells[-1]
        self.nbytes = self.cells * cell_bytes

    @staticmethod
    def items_in(pieces: Any, region: Any) -> Any:
        """What to gather, as the constructor takes it. It reads only tables, so any thread may call it."""
        raise NotImplementedError

    def portion(self, node: str, ranks: bytes) -> bulk.Portion:
        kinds, columns = {shape[1:] for shape in self.shapes}, [dtype.shape for dtype in self.dtypes.values()]
        largest, shape = max(map(math.prod, self.shapes), default=0), kinds.pop() if len(kinds) == 1 else None
        return bulk.Portion(node, ranks, self._items[-1], self.cells, len(self.shapes), largest, shape, columns)

    def table(self, number: int) -> tuple[bulk.Head, memoryview]:
        head = bulk.Head(number, self._items[number], self._cells[number], self.shapes[number])
        table = np.empty(head.shape[0], self._table_dtype)
        self._describe(table, slice(*self._items[number : number + 2]))
        return head, bulk.raw(table)

    def values(self, field: str, number: int) -> Iterator[list[memoryview]]:
        """A chunk's bytes, in lots. Those that must be copied come a slab at a time, so that no step pays for all."""
        first, end = self._items[number : number + 2]
        if runs := self._runs(field, slice(first, end)):
            yield runs
            return
        dtype = self.dtypes[field]
        count = max(1, SLAB_BYTES // (math.prod(self.shapes[number][1:]) * dtype.itemsize or 1))
        for start in range(first, end, count):
            for slab in self._copies(field, slice(start, min(start + count, end))):
                if may_round(self.spec, field):
                    check_unrounded(slab)
                yield [bulk.raw(np.require(slab, dtype.base, ["C", "W"]))]  # Only what is read-only may be lent.

    def size_of(self, head: bulk.Head) -> int:
        """The bytes of a chunk's values."""
        return math.prod(head.shape) * sum(dtype.itemsize for dtype in self.dtypes.values())

    def _runs(self, field: str, items: slice) -> list[memoryview]:
        """The values where they lie, or nothing if they must be copied."""
        return []

    def _describe(self, table: np.ndarray, items: slice) -> None:
        raise NotImplementedError

    def _copies(self, field: str, items: slice) -> Iterable[np.ndarray]:
        raise NotImplementedError


class MeshChunks(NodeChunks):
    @staticmethod
    def items_in(pieces: MeshPieces, region: Any) -> np.ndarray:
        return _gathered(pieces, region)

    def __init__(
        self,
        pieces: MeshPieces,
        fields: dict[str, Source],
        items: np.ndarray,
        bytes_max: int,
        max_level: int | None = None,
        box_bytes_max: int = 0,
    ) -> None:
        """The last two are as in a Pin."""
        spec, inputs = pieces.spec, stored_inputs(pieces.spec, fields.values())
        (part, patch), groups = items.T, []
        if len(patch):
            for name in inputs:
                pieces.check(name)
            more = np.asarray(extras(stagger_of(spec, inputs[0]), spec.dim))
            at = np.cumsum([0, *(len(it.row) for it in pieces.layouts)])[part] + patch
            columns = zip(*[(it.level, it.lo, it.hi, it.row) for it in pieces.layouts], strict=True)
            level, lo, hi, row = [np.concatenate(it).take(at, 0) for it in columns]
            boxes = coarsened(pieces.grid, level, lo, hi, max_level)
            if box_bytes_max:
                dtypes = bulk.cell_dtypes({name: resolve(spec, it).field for name, it in fields.items()})
                boxes = split(boxes, more, box_bytes_max // sum([it.itemsize for it in dtypes.values()]))
            # A chunk's boxes are all read from one rank's patches by the same slices.
            slices = () if boxes.is_whole.all() else (*boxes.first.T, *boxes.stride.T, boxes.is_whole)
            kinds = np.stack([*(boxes.hi - boxes.lo).T + more[:, None], *slices, part[boxes.patch]])
            order = np.lexsort([row[boxes.patch], *kinds])
            kinds = kinds.take(order, 1)
            edges = [0, *(np.flatnonzero((kinds[:, 1:] != kinds[:, :-1]).any(0)) + 1).tolist(), len(order)]
            groups = [(end - first, tuple(kinds[spec.dim - 1 :: -1, first].tolist())) for first, end in pairwise(edges)]
            self._boxes, self._more, self._part = boxes.take(order), more, kinds[-1]
            self._patch = patch[self._boxes.patch]
            self._parts = [
                MeshPart(part.rank, part.layout, {name: part.fields[name] for name in inputs}) for part in pieces.parts
            ]
        super().__init__(spec, fields, groups, bytes_max)

    def _describe(self, table: np.ndarray, items: slice) -> None:
        boxes = self._boxes
        table["level"], table["rank"] = boxes.level[items], self._parts[self._part[items.start]].rank
        table["lo"], table["hi"] = boxes.lo[items], boxes.hi[items]

    def _runs(self, field: str, items: slice) -> list[memoryview]:
        part = self._parts[self._part[items.start]]
        storage = part.fields.get(source) if isinstance(source := self._sources[field], str) else None
        if (
            not isinstance(storage, np.ndarray)
            or not (storage.flags.c_contiguous and self._boxes.is_whole[items.start])
            or any(self.spec.ghosts_of(str(source)))
        ):
            return []
        rows = part.layout.row[self._patch[items]]
        breaks, row_bytes = (rows[1:] != rows[:-1] + 1).nonzero()[0], storage[0].nbytes
        if storage.dtype != self.dtypes[field] or len(rows) * row_bytes < _RUN_BYTES_MIN * (len(breaks) + 1):
            return []
        firsts, lasts = [rows.item(0), *rows[breaks + 1].tolist()], [*rows[breaks].tolist(), rows.item(-1)]
        data = bulk.raw(storage)
        return [data[first * row_bytes : (last + 1) * row_bytes] for first, last in zip(firsts, lasts, strict=True)]

    def _copies(self, field: str, items: slice) -> Iterable[np.ndarray]:
        part, patches = self._parts[self._part[items.start]], self._patch[items]
        _, _, lo, hi, first, stride, is_whole = [it[items.start] for it in self._boxes]
        is_small = len(patches) > 1 or 8 * (hi - lo).prod() <= SLAB_BYTES
        if is_small and is_whole:
            return [Stack(self.spec, part, patches, None)[self._sources[field]]]
        box = tuple(map(slice, first, first + (hi - lo + self._more) * stride, stride))[::-1]
        if is_small:
            return [read_field(self.spec, self._sources[field], partial(_boxes_of, self.spec, part, patches, box))]
        inputs = {name: interior(self.spec, part.layout, it, patches[0], name)[box] for name, it in part.fields.items()}
        slabs = _cuts(next(iter(inputs.values())).shape, SLAB_BYTES // 8)
        return (read_field(self.spec, self._sources[field], partial(_cut, inputs, slab)) for slab in slabs)


def _boxes_of(spec: ObjectSpec, part: MeshPart, patches: np.ndarray, box: tuple[slice, ...], name: str) -> np.ndarray:
    """The same box of some patches. No other cell is read."""
    if isinstance(storage := part.fields[name], np.ndarray):
        without_ghosts = storage[:, *[slice(it, None) for it in spec.ghosts_of(name)[::-1]]]
        return without_ghosts[part.layout.row[patches], *box]
    return np.stack([interior(spec, part.layout, storage, it, name)[box] for it in patches])


def _cut(arrays: dict[str, np.ndarray], slab: tuple[Any, ...], name: str) -> np.ndarray:
    return arrays[name][slab]


def _cuts(shape: tuple[int, ...], cells_max: int) -> Iterator[tuple[Any, ...]]:
    """Indices that take an array in order, so many cells at a time at most."""
    rows = cells_max // math.prod(shape[1:])
    for first in range(0, shape[0], rows or 1):
        yield from [(slice(first, first + rows),)] if rows else [(first, *it) for it in _cuts(shape[1:], cells_max)]


def _gathered(pieces: MeshPieces, region: Any, stagger: int = 0) -> np.ndarray:
    """As `selected`, with the patches that hide any part of a coarser cell in the region, lest that seem to show."""
    spec, found = pieces.spec, [selected(pieces, region, stagger)]
    if not spec.nested or not pieces.layouts or region == list(spec.domain):
        return found[0]
    for level in range(max(int(layout.level.max()) for layout in pieces.layouts)):
        shadows, origins = [], []
        for number, (rank, layout) in enumerate(zip(pieces.owners, pieces.layouts, strict=True)):
            finer = np.flatnonzero(layout.level > level)
            ratio = pieces.grid.scales[level] // pieces.grid.scales[layout.level[finer]]
            lo, hi = layout.lo[finer] // ratio, -(-layout.hi[finer] // ratio)
            if count := len(finer):
                shadows.append(MeshPart(rank, Layout(np.full(count, level), lo, hi, np.arange(count)), {}))
                origins.append((number, finer))
        if shadows:
            part, patch = selected(MeshPieces(spec, shadows, pieces.step, pieces.time, None), region, stagger).T
            for at, (number, patches) in enumerate(origins):
                found.append(np.column_stack([np.full((part == at).sum(), number), patches[patch[part == at]]]))
    return np.unique(np.concatenate(found), axis=0)


def _up_to_level(pieces: MeshPieces, region: Any, stagger: int, max_level: int) -> np.ndarray:
    """What a gather would take of a mesh with no finer level. A nested one has coarse cells under its finer patches."""
    parts, origins = [], []
    for number, (rank, layout) in enumerate(zip(pieces.owners, pieces.layouts, strict=True)):
        boxes = coarsened(pieces.grid, layout.level, layout.lo, layout.hi, max_level)
        if pieces.spec.nested:
            boxes = boxes.take(layout.level[boxes.patch] <= max_level)
        if count := len(boxes.patch):
            parts.append(MeshPart(rank, Layout(boxes.level, boxes.lo, boxes.hi, np.arange(count)), {}))
            origins.append(np.column_stack([np.full(count, number), boxes.patch]))
    if not parts:
        return np.empty((0, 2), np.int64)
    part, patch = _gathered(MeshPieces(pieces.spec, parts, pieces.step, pieces.time, None), region, stagger).T
    return np.concatenate(origins)[np.cumsum([0, *map(len, origins)])[part] + patch]


class PointsChunks(NodeChunks):
    @staticmethod
    def items_in(pieces: PointsPieces, region: Any) -> np.ndarray:
        return pieces.select(None if region is None else Region.from_wire(region))

    def __init__(self, pieces: PointsPieces, fields: dict[str, Source], items: np.ndarray, bytes_max: int) -> None:
        self._pieces, self._ranks, self._rows = pieces, pieces.ranks, items
        spec, firsts = pieces.spec, np.unique(self._ranks, return_index=True)[1]
        # This maps every rank's arrays, on the loop.
        columns = [pieces.take(source, firsts).shape[1:] for source in fields.values()]
        super().__init__(spec, fields, [(len(self._rows), ())], bytes_max, columns)

    def _describe(self, table: np.ndarray, items: slice) -> None:
        pieces, rows = self._pieces, self._rows[items]
        table["id"], table["position"], table["rank"] = pieces.ids[rows], pieces.positions[rows], self._ranks[rows]

    def _copies(self, field: str, items: slice) -> Iterable[np.ndarray]:
        return [self._pieces.take(self._sources[field], self._rows[items])]

"""Windows: a field sampled on a regular grid.

Zoomed in, many samples fall in one cell, and a node sends that cell once. For each level, the distinct cells under
the samples form a smaller grid, called a layer. A node sends one block for each layer: a rectangle of the layer, a
bit for each of its cells that says whether the node holds it, and the values of those that it holds. So the work
above an agent grows with the number of nodes, not of patches, however ownership is scattered.

The picture is made by painting the coarsest layer, stretching it to the next, and so on. That also lets the finest
of nested levels win. A client that asks for a packed reply does this itself, and spares the gateway.
"""

from __future__ import annotations

from itertools import groupby
from operator import itemgetter
from typing import Any, ClassVar

import numpy as np
from msgspec import Raw
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid, grid_of
from livesteer.model.params import check
from livesteer.model.pieces import MeshPieces
from livesteer.model.region import Region
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.stacks import derive
from livesteer.model.view import Plan, View
from livesteer.views.common import FIELD, QUERY_S, REGION, SAMPLE_S, extent, likely_nodes, load_kernels, sample
from livesteer.wire import codec

_AXES = {"z": (0, 1, 2), "y": (0, 2, 1), "x": (1, 2, 0)}  # along a row, along a column, through the plane
_BLOCKS_MAX = 24  # a station passes on this many as they are, and joins more

# A block is [level, the layer's rows, its columns, top, left, height, width, bits, values].
_layer = itemgetter(0, 1, 2)
_decode_in_place = codec.decoder(list[tuple[int, int, int, int, int, int, int, bytes, memoryview]]).decode


class Window(View):
    """Samples on a regular grid over a region's bounds, lowest row first. In 3-D, of a plane through it."""

    params: ClassVar = {
        "field": FIELD,
        "region": REGION,
        "shape": Param((200, 320), type="shape", doc="Rows and columns."),
        "axis": Param("z", choices=tuple(_AXES), type="str", doc="In 3-D, the axis that the plane cuts."),
        "offset": Param(type="float", nullable=True, doc="In 3-D, where it cuts; the region's middle by default."),
        "packed": Param(False, type="bool", doc="Reply with the nodes' blocks, for a client that can unpack them."),
    }
    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid = check(spec, self.params, args), grid_of(spec)
        box, polygon = extent(grid, args["region"])
        u, v, w = axes = _AXES[args["axis"]]
        rows, columns = args["shape"]
        offset, depth = _plane(spec, grid, args, (box[w] + box[w + 3]) / 2)
        frame = [box[u], box[v], box[u + 3], box[v + 3]]
        i0, i1, left, right = _inside(grid, u, frame[0], frame[2], columns)
        j0, j1, bottom, top = _inside(grid, v, frame[1], frame[3], rows)
        samples = 0 if depth is None else (i1 - i0) * (j1 - j0)
        planned = {"field": args["field"], "shape": args["shape"], "frame": frame, "axes": axes}
        planned |= {"depth": depth if samples else None, "inside": [j0, j1, i0, i1]}
        if args["packed"]:
            planned["packed"] = True
        if polygon is not None:
            planned |= {"polygon": args["region"], "offset": offset}
        if depth is None or not samples:
            return Plan(planned, 0, 0, QUERY_S, 1024 + 9 * rows * columns)
        cells = [0] * 6
        cells[u], cells[v], cells[w] = left, bottom, depth
        cells[u + 3], cells[v + 3], cells[w + 3] = right + 1, top + 1, depth + 1
        tiles, distinct = grid.cover(cells), min(samples, (right - left + 1) * (top - bottom + 1))
        cost_s = 3 * QUERY_S + SAMPLE_S * distinct / likely_nodes(tiles, nodes)
        return Plan(planned, tiles, None if spec.nested else samples, cost_s, 1024 + 9 * rows * columns)

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if not pieces.count or args["depth"] is None:
            return None, 0
        grid = pieces.grid
        geometry = (*args["frame"], *args["shape"], *args["inside"], *args["axes"], args["depth"])
        blocks, samples = sample(
            pieces, args["field"], load_kernels().cut, (grid.axes, grid.scales, pieces.spec.nested, *geometry), _derive
        )
        return Raw(blocks) if samples else None, samples

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        blocks = _blocks(partials)
        if len(blocks) <= _BLOCKS_MAX:
            return blocks
        return [_join(list(same)) for _, same in groupby(sorted(blocks, key=_layer), _layer)]

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> dict[str, Any]:
        if "packed" in args:  # The client may know only an earlier mesh of this name.
            args = args | {"grid": [spec.domain, spec.cells, spec.levels, spec.ratio]}
        result = {
            "value": None,
            "extent": args["frame"],
            "unit": spec.fields[args["field"]].unit,
            "packed": [args, _blocks(partials)],
        }
        return result if "packed" in args else unpack(spec, result)


def unpack(spec: ObjectSpec, packed: dict[str, Any]) -> dict[str, Any]:
    """The usual result of a window, from a packed one."""
    result = dict(packed)
    args, blocks = result.pop("packed")
    if "grid" in args:
        domain, cells, levels, ratio = args["grid"]
        spec = replace(spec, domain=tuple(domain), cells=tuple(cells), levels=levels, ratio=ratio)
    grid, blocks = grid_of(spec), sorted(blocks, key=_layer)
    result["value"], gaps = _picture(grid, blocks, args, values=True)
    missing = ~_picture(grid, blocks, args, values=False)[0] if gaps else None
    if "polygon" in args:
        outside = _outside(args)
        result["value"][outside] = np.nan
        missing = outside if missing is None else missing | outside
    if missing is not None and missing.any():
        result["mask"] = missing
    return result


def _blocks(partials: list[Any]) -> list[Any]:
    """A partial answer that has not crossed a link is still encoded."""
    return [block for partial in partials for block in (codec.decode(partial) if type(partial) is Raw else partial)]


def _derive(field: Field, inputs: list[tuple[Any, int]]) -> tuple[bytes, int]:
    blocks = [
        [*alike[0][:-1], derive(field, [np.frombuffer(block[-1]).copy() for block in alike]).data]
        for alike in zip(*[_decode_in_place(data) for data, _ in inputs], strict=True)
    ]
    return codec.encode(blocks), inputs[0][1]


def _plane(spec: ObjectSpec, grid: Grid, args: dict[str, Any], middle: float) -> tuple[float, int | None]:
    """Where the plane cuts its axis, and the finest cell there if it is in the domain."""
    if grid.dim == 2:
        if args["axis"] != "z" or args["offset"] is not None:
            raise BadRequest(f"{spec.name} is 2-D, so a window takes no axis or offset")
        return middle, 0
    w, offset = _AXES[args["axis"]][2], middle if args["offset"] is None else args["offset"]
    depth = grid.index(w, offset)
    if 0 <= depth < grid.counts[w]:
        return offset, depth
    if args["offset"] is not None:
        raise BadRequest(f"offset {offset} is outside the domain: {args['axis']} is {grid.low[w]} to {grid.high[w]}")
    return offset, None


def _positions(low: float, high: float, count: int) -> np.ndarray:
    return low + np.arange(0.5, count) * ((high - low) / count)


def _inside(grid: Grid, axis: int, low: float, high: float, count: int) -> tuple[int, int, int, int]:
    """Along one axis: the range of samples inside the domain, and the finest cells of its first and last."""
    step = (high - low) / count
    first, last = grid.index(axis, low + 0.5 * step), grid.index(axis, low + (count - 0.5) * step)
    if first >= 0 and last < grid.counts[axis]:
        return 0, count, first, last
    cells = grid.indices(axis, _positions(low, high, count))
    start, end = cells.searchsorted((0, grid.counts[axis])).tolist()
    return (start, end, cells.item(start), cells.item(end - 1)) if start < end else (0, 0, 0, 0)


def _outside(args: dict[str, Any]) -> np.ndarray:
    (u0, v0, u1, v1), (rows, columns), (u, v, _) = args["frame"], args["shape"], args["axes"]
    at: list[Any] = [args["offset"]] * 3
    at[u], at[v] = _positions(u0, u1, columns), _positions(v0, v1, rows)[:, None]
    return ~Region.parse(args["polygon"]).contains(*at)


def _paint(canvas: np.ndarray, block: list[Any], top0: int = 0, left0: int = 0) -> None:
    """Put a block's values on a canvas of floats, or mark its cells on a canvas of bools."""
    _, _, _, top, left, height, width, bits, data = block
    area = canvas[top - top0 : top - top0 + height, left - left0 : left - left0 + width]
    marking = canvas.dtype == bool
    if len(data) == 8 * area.size:
        area[...] = True if marking else np.frombuffer(data).reshape(height, width)
        return
    held = np.unpackbits(np.frombuffer(bits, np.uint8), count=area.size, bitorder="little").view(bool)
    if marking:
        area |= held.reshape(height, width)
    else:
        area[held.reshape(height, width)] = np.frombuffer(data)


def _join(blocks: list[list[Any]]) -> list[Any]:
    """One block for several of the same layer."""
    if len(blocks) == 1:
        return blocks[0]
    top, left = min(block[3] for block in blocks), min(block[4] for block in blocks)
    shape = max(block[3] + block[5] for block in blocks) - top, max(block[4] + block[6] for block in blocks) - left
    canvas, held = np.empty(shape), np.zeros(shape, bool)
    for block in blocks:
        _paint(canvas, block, top, left)
        _paint(held, block, top, left)
    return [
        *_layer(blocks[0]),
        top,
        left,
        *shape,
        np.packbits(held, bitorder="little").tobytes(),
        canvas[held].tobytes(),
    ]


class _Axis:
    """Which row or column of each layer a sample falls in. Layers as large as the window need none of this."""

    def __init__(self, grid: Grid, axis: int, frame: list[float], count: int, first: int, end: int) -> None:
        self._grid, self._axis, self._frame, self._count, self._span = grid, axis, frame, count, slice(first, end)
        self._cells: np.ndarray | None = None
        self._slots: dict[int, np.ndarray] = {}

    def slots(self, level: int) -> np.ndarray:
        if level not in self._slots:
            if self._cells is None:
                low, high = self._frame
                self._cells = self._grid.indices(self._axis, _positions(low, high, self._count)[self._span])
            cells = self._cells // self._grid.scales[level]
            slots = self._slots[level] = np.zeros(len(cells), np.intp)
            np.add.accumulate(cells[1:] != cells[:-1], dtype=np.intp, out=slots[1:])
        return self._slots[level]

    def stretch(self, canvas: np.ndarray, dimension: int, level: int, finer: int | None, size: int) -> np.ndarray:
        """From one layer to a finer one of the given size, or to the samples."""
        if canvas.shape[dimension] == size:
            return canvas
        sources = self.slots(level)
        if finer is not None and size < len(sources):
            by_sample, sources = sources, np.empty(size, np.intp)
            sources[self.slots(finer)] = by_sample
        return canvas.take(sources, dimension, mode="clip")


def _picture(grid: Grid, blocks: list[list[Any]], args: dict[str, Any], values: bool) -> tuple[np.ndarray, bool]:
    """The samples' values, or whether each was found. Also whether any may be missing."""
    shape, (j0, j1, i0, i1), blank = tuple(args["shape"]), args["inside"], np.nan if values else False
    if not blocks:
        return np.full(shape, blank), True
    across = _Axis(grid, args["axes"][0], args["frame"][::2], shape[1], i0, i1)
    up = _Axis(grid, args["axes"][1], args["frame"][1::2], shape[0], j0, j1)
    level, canvas = blocks[0][0], np.full(blocks[0][1:3], blank)
    for block in blocks:
        if block[0] != level:
            canvas = up.stretch(across.stretch(canvas, 1, level, block[0], block[2]), 0, level, block[0], block[1])
            level = block[0]
        _paint(canvas, block)
    gaps = values and bool(np.isnan(canvas.min()))
    canvas = up.stretch(across.stretch(canvas, 1, level, None, i1 - i0), 0, level, None, j1 - j0)
    if canvas.shape == shape:
        return canvas, gaps
    padded = np.full(shape, blank)
    padded[j0:j1, i0:i1] = canvas
    return padded, True

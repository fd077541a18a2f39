"""Windows: a field sampled on a regular grid.

Nodes send each distinct cell under the samples once, in blocks that native/samples.c describes. A client that asks for
a packed reply gets those blocks as they came and paints the picture itself, which spares the gateway.
"""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid, grid_of, make_grid
from livesteer.model.outlines import is_nested
from livesteer.model.params import check
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan, Result
from livesteer.views import formats
from livesteer.views.common import (
    FIELD,
    NOWHERE,
    QUERY_S,
    REGION,
    SAMPLE_S,
    SMALL_REPLY_BYTES,
    PartsView,
    extent,
    likely_nodes,
    nesting,
)
from livesteer.views.sampling import doubts, masked, picture

_AXES = {"z": (0, 1, 2), "y": (0, 2, 1), "x": (1, 2, 0)}  # along a row, along a column, through the plane


class Window(PartsView):
    """Samples on a regular grid over a region's bounds, lowest row first. In 3-D, of a plane through it."""

    params: ClassVar = {
        "field": FIELD,
        "region": REGION,
        "shape": Param((200, 320), type="shape", doc="Rows and columns."),
        "axis": Param("z", choices=tuple(_AXES), type="str", doc="In 3-D, the axis that the plane cuts."),
        "offset": Param(type="float", nullable=True, doc="In 3-D, where it cuts; the region's middle by default."),
        "packed": Param(False, type="bool", doc="Reply with the nodes' blocks, for a client that can unpack them."),
        "dtype": Param("exact", choices=("exact", "float32"), type="str", doc="float32 halves the reply's size."),
    }
    kernel, needs_tiling = formats.WINDOW, True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid = check(spec, self.params, args), grid_of(spec)
        box, polygon = extent(grid, args["region"])
        u, v, w = axes = _AXES[args["axis"]]
        (rows, columns), field, short = args["shape"], args["field"], args["dtype"] == "float32"
        offset, depth = _plane(spec, grid, args, (box[w] + box[w + 3]) / 2)
        i0, i1, left, right = _inside(grid, u, box[u], box[u + 3], columns)
        j0, j1, bottom, top = _inside(grid, v, box[v], box[v + 3], rows)
        samples, reach = 0 if depth is None else (i1 - i0) * (j1 - j0), list(NOWHERE)
        if depth is not None and samples:
            reach[u], reach[v], reach[w] = left, bottom, depth
            reach[u + 3], reach[v + 3], reach[w + 3] = right + 1, top + 1, depth + 1
        kind = formats.Kind.float32.value if short else formats.kind_of(spec.fields[field])
        question = formats.question(
            reach, box, field=field, kind=kind, flags=nesting(spec), samples=(columns, rows), axes=(u, v)
        )
        planned = {"question": question, "field": field, "shape": args["shape"], "kind": kind, "short": short}
        planned |= {"frame": [box[u], box[v], box[u + 3], box[v + 3]], "packed": args["packed"]}
        if polygon is not None:
            planned |= {"polygon": args["region"], "offset": offset, "axes": axes}
        tiles, distinct = grid.cover(reach) if samples else 0, min(samples, (right - left + 1) * (top - bottom + 1))
        cost_s = 2 * QUERY_S + SAMPLE_S * distinct / likely_nodes(tiles, nodes)
        blocks = distinct * formats.DTYPES[kind].itemsize * 17 // 16
        size = SMALL_REPLY_BYTES + (blocks if args["packed"] else (5 if short else 9) * rows * columns)
        return Plan(planned, tiles, None if samples and is_nested(spec) else samples, cost_s, size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        grid = spec.domain, spec.cells, spec.levels, spec.ratio  # the client may know only an earlier mesh of this name
        result = {"value": None, "extent": args["frame"], "unit": spec.fields[args["field"]].unit}
        result["packed"], result["blocks"] = (args, grid, doubts(spec, silent)), partials
        return result if args["packed"] else unpack(spec, result)


def unpack(spec: ObjectSpec, packed: dict[str, Any]) -> dict[str, Any]:
    """The usual result of a window, from a packed one."""
    result = dict(packed)
    args, (domain, cells, levels, ratio), doubted = result.pop("packed")
    grid = make_grid(tuple(domain), tuple(cells), levels, ratio if isinstance(ratio, int) else tuple(ratio))
    values, missing = picture(grid, args["question"], result.pop("blocks"), doubted, tuple(args["shape"]), args["kind"])
    if "polygon" in args and (outside := _outside(args)).any():
        missing = outside if missing is None else missing | outside
    result |= masked(values, missing)
    if args["kind"] == formats.Kind.float32 and not args["short"]:
        result["value"] = values.astype(np.float64)
    return result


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
    return ~Region.from_wire(args["polygon"]).contains(*at)

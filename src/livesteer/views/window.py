"""Windows: a field sampled on a regular grid.

Nodes send each distinct cell under the samples once, in blocks that native/samples.c describes.
"""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.expressions import float32_mark, resolve
from livesteer.model.grid import Grid
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan, Result
from livesteer.views import formats, rounding
from livesteer.views.basis import basis_of
from livesteer.views.common import (
    FIELD,
    PACKED,
    QUERY_S,
    REGION,
    SAMPLE_S,
    SMALL_REPLY_BYTES,
    PartsView,
    extent,
    likely_nodes,
)
from livesteer.views.sampling import doubts, masked, picture

_INPUT_SAMPLES_MAX = 1 << 25  # An expression's inputs are all in memory at once.
_ALL = slice(None)
AXES = {"z": (0, 1, 2), "y": (0, 2, 1), "x": (1, 2, 0)}  # along a row, along a column, through the plane


class Window(PartsView):
    """Samples on a regular grid over a region's bounds, lowest row first. In 3-D, of a plane through it."""

    params: ClassVar = {
        "field": FIELD,
        "region": REGION,
        "shape": Param((200, 320), type="shape", doc="Rows and columns."),
        "axis": Param("z", choices=tuple(AXES), type="str", doc="In 3-D, the axis that the plane cuts."),
        "offset": Param(type="float", nullable=True, doc="In 3-D, where it cuts; the region's middle by default."),
        "packed": PACKED,
        "dtype": Param("exact", choices=("exact", "float32"), type="str", doc="float32 halves the reply's size."),
        "tolerance": rounding.TOLERANCE,
    }
    kernel, needs_tiling = formats.WINDOW, True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args = basis_of(spec).check(self, args)
        if args["shape"][0] * args["shape"][1] * len(resolve(spec, args["field"]).stored) > _INPUT_SAMPLES_MAX:
            raise BadRequest(f"a window may read {_INPUT_SAMPLES_MAX} stored values; ask for fewer samples or fields")
        return self.lay_out(spec, args, nodes)

    def lay_out(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        """The plan for checked arguments. With `by_level`, blocks give their cells' level on any mesh.

        `halved` has at least the field's staggered axes, and lets the question serve other fields too.
        """
        basis = basis_of(spec)
        field = basis.fields[args["field"]]
        grid, flags = field.grid, field.flags | (formats.NESTED if args.get("by_level") else basis.nested)
        if halved := args.get("halved"):
            grid, flags = basis.grid.halved(halved), flags | halved << formats.HALVED_AT
        box, polygon = extent(grid, args["region"])
        u, v, w = AXES[args["axis"]]
        (rows, columns), name, kind = args["shape"], field.name, field.kind
        offset, depth = _plane(spec, grid, args, (box[w] + box[w + 3]) / 2)
        across, left, right = _inside(grid, u, box[u], box[u + 3], columns)
        up, bottom, top = _inside(grid, v, box[v], box[v + 3], rows)
        samples, reach, tiles = 0, [0, 0, 0, 0, 0, 0], 0
        if depth is not None and (samples := across * up):
            reach[u::3], reach[v::3], reach[w::3] = (left, right + 1), (bottom, top + 1), (depth, depth + 1)
            tiles = grid.cover(reach)
        kind, exponent = form_of(args, kind)
        exponent = None if flags & formats.WITH_BLANKS else exponent  # Rounding would make them plain NaNs.
        args["kind"] = kind, exponent, args["dtype"]
        args["question"] = formats.question(reach, box, name, kind, flags, (columns, rows, u, v), exponent=exponent)
        args["frame"], args["cut"] = (
            [box[u], box[v], box[u + 3], box[v + 3]],
            polygon and (args["region"], offset, (u, v, w)),
        )
        args["plane"] = {"offset": float(offset)} if grid.dim == 3 else {}
        cells = (right - left + 1) * (top - bottom + 1)
        distinct = cells if cells < samples else samples
        cost_s = 2 * QUERY_S + SAMPLE_S * distinct / likely_nodes(tiles, nodes)
        if args["packed"]:
            size = distinct * (4 if kind == formats.FLOAT32 else 8) * 17 // 16
        else:
            size = (9 if args["dtype"] == "exact" or kind != formats.FLOAT32 else 5) * rows * columns
        return Plan(args, tiles, None if samples and basis.nested else samples, cost_s, SMALL_REPLY_BYTES + size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        basis = basis_of(spec)
        packed = basis.geometry, args["question"], doubts(basis, silent), args["shape"], *args["kind"], args["cut"]
        unit = basis.fields[args["field"]].unit
        result = {"value": None, "extent": args["frame"], "unit": unit, "packed": packed, "blocks": partials}
        result |= args["plane"] | float32_mark(spec, args["field"])
        return result if args["packed"] else self.unpack(result)

    def unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        result = dict(packed)
        geometry, question, doubted, shape, kind, exponent, dtype, cut = result.pop("packed")
        blocks = result.pop("blocks")
        if exponent is not None:
            blocks = rounding.unround(blocks, kind, exponent)
        values, missing = picture(geometry, question, blocks, doubted, shape, kind)
        if cut and (outside := outside_of(result["extent"], shape, *cut)).any():
            missing = outside if missing is None else missing | outside
        result |= masked(values, missing)
        result["value"] = as_asked(values, dtype)
        return result


def form_of(args: dict[str, Any], kind: int) -> tuple[int, int | None]:
    """How a window's samples travel, given their field's kind: as which kind, and rounded to which power of two."""
    if args["tolerance"] is not None:
        return kind, rounding.exponent_of(args["tolerance"], kind)
    return formats.FLOAT32 if args["dtype"] == "float32" else kind, None


def as_asked(values: np.ndarray, dtype: str) -> np.ndarray:
    if values.dtype == np.float32:
        return values.astype(np.float64) if dtype == "exact" else values
    return values if dtype == "exact" else rounding.narrowed(values)


def _plane(spec: ObjectSpec, grid: Grid, args: dict[str, Any], middle: float) -> tuple[float, int | None]:
    """Where the plane cuts its axis, and the finest cell there if it is in the domain."""
    if grid.dim == 2:
        if args["axis"] != "z" or args["offset"] is not None:
            raise BadRequest(f"{spec.name} is 2-D, so a window takes no axis or offset")
        return middle, 0
    w, offset = AXES[args["axis"]][2], middle if args["offset"] is None else args["offset"]
    depth = grid.index(w, offset)
    if 0 <= depth < grid.counts[w]:
        return offset, depth
    if args["offset"] is not None:
        raise BadRequest(f"offset {offset} is outside the domain: {args['axis']} is {grid.low[w]} to {grid.high[w]}")
    return offset, None


def positions(low: float, high: float, count: int) -> np.ndarray:
    return low + np.arange(0.5, count) * ((high - low) / count)


def _inside(grid: Grid, axis: int, low: float, high: float, count: int) -> tuple[int, int, int]:
    """Along one axis: how many samples are inside the domain, and the finest cells of the first and the last."""
    step = (high - low) / count
    first, last = grid.index(axis, low + 0.5 * step), grid.index(axis, low + (count - 0.5) * step)
    if first >= 0 and last < grid.counts[axis]:
        return count, first, last
    cells = grid.indices(axis, positions(low, high, count))
    start, end = cells.searchsorted((0, grid.counts[axis])).tolist()
    return (end - start, cells.item(start), cells.item(end - 1)) if start < end else (0, 0, 0)


def outside_of(
    frame: list[float], shape: list[int], polygon: Any, offset: float, axes: Any, chosen: Any = (_ALL, _ALL)
) -> np.ndarray:
    (u0, v0, u1, v1), (rows, columns), (u, v, _) = frame, shape, axes
    at: list[Any] = [offset] * 3
    at[u], at[v] = positions(u0, u1, columns)[chosen[1]], positions(v0, v1, rows)[chosen[0], None]
    return ~Region.from_wire(polygon).contains(*at)

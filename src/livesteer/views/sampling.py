"""Probes and lines, and what lines share with windows. Each sample is the finest cell that holds a point."""

from __future__ import annotations

import math
from itertools import accumulate, pairwise
from typing import Any, ClassVar

import numpy as np

from livesteer import _native
from livesteer.model import cover
from livesteer.model.coordinates import coordinates
from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid, grid_of
from livesteer.model.outlines import is_nested
from livesteer.model.params import check
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan, Result
from livesteer.views import formats
from livesteer.views.common import FIELD, QUERY_S, SAMPLE_S, SMALL_REPLY_BYTES, PartsView, nesting

LINE_SAMPLES_MAX = 1 << 16
VIA_MAX = 4096

_POINT = Param(type="point", required=True)


def doubts(spec: ObjectSpec, silent: int) -> bytes:
    """The cover in which a sample may lack its finest cell."""
    return cover.to_bytes(silent) if silent and is_nested(spec) else b""


def picture(
    grid: Grid, question: bytes, partials: list[Any], doubted: bytes, shape: tuple[int, ...], kind: int
) -> tuple[np.ndarray, np.ndarray | None]:
    """The samples' values, and which are missing if any are."""
    values, levels = np.empty(shape, formats.DTYPES[kind]), np.empty(shape, np.uint8)
    return values, levels == 0 if _native.paint(grid.native, question, partials, doubted, values, levels) else None


def masked(values: np.ndarray, missing: np.ndarray | None) -> dict[str, Any]:
    if missing is None:
        return {"value": values}
    np.putmask(values, missing, np.nan if values.dtype.kind == "f" else 0)
    return {"value": values, "mask": missing}


class Probe(PartsView):
    """The value at a point."""

    params: ClassVar = {"field": FIELD, "at": _POINT}
    kernel, needs_tiling = formats.PROBE, True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid, cell = check(spec, self.params, args), grid_of(spec), [0, 0, 0]
        for axis, position in enumerate(args["at"]):
            cell[axis] = grid.index(axis, position)
            if not 0 <= cell[axis] < grid.counts[axis]:
                raise BadRequest(f"the point {args['at']} is outside the domain of {spec.name}, {list(spec.domain)}")
        (x, y, z), field = cell, args["field"]
        reach = args["reach"] = (x, y, z, x + 1, y + 1, z + 1)
        args["question"] = formats.question(reach, field=field, kind=formats.kind_of(spec.fields[field]))
        return Plan(args, grid.cover(reach), None if is_nested(spec) else 1, QUERY_S, SMALL_REPLY_BYTES)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        field, grid, level = spec.fields[args["field"]], grid_of(spec), -1
        for part in formats.parts(partials, formats.SAMPLES):
            owner, own_level = formats.PROBED.unpack_from(part)
            if own_level > level:
                level, rank, data = own_level, owner, part[formats.PROBED.size :]
        if level < 0 or (level < spec.levels - 1 and is_nested(spec) and silent & grid.cover(args["reach"])):
            return {"value": math.nan, "mask": True, "level": None, "rank": None, "position": None, "unit": field.unit}
        value = data.cast(formats.CODES[formats.kind_of(field)])[0]
        scale = grid.by_level[level][0]
        position = grid.centre(level, [index // scale for index in args["reach"][:3]])
        value = int(value) if formats.is_whole(field) else value
        return {"value": value, "level": level, "rank": rank, "position": position, "unit": field.unit}


class Line(PartsView):
    """Evenly spaced samples from one point to another, both included."""

    params: ClassVar = {
        "field": FIELD,
        "start": _POINT,
        "end": _POINT,
        "samples": Param(256, low=2, high=LINE_SAMPLES_MAX, type="int"),
        "via": Param(type="array", nullable=True, doc="Points that the line passes through on its way, in order."),
    }
    kernel, needs_tiling = formats.LINE, True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid = check(spec, self.params, args), grid_of(spec)
        args["via"], field, samples = _checked_via(spec, args["via"]), args["field"], args["samples"]
        segments, args["length"] = _segments([args["start"], *args["via"], args["end"]], samples)
        kind = formats.kind_of(spec.fields[field])
        args["question"] = formats.question(
            grid.cells, field=field, kind=kind, flags=nesting(spec), samples=(samples, 1), segments=segments
        )
        inside, tiles = _native.trace(grid.native, args["question"])
        cost_s = QUERY_S * (1 + len(args["via"])) + 8 * SAMPLE_S * inside
        size = SMALL_REPLY_BYTES + 17 * samples + 32 * len(args["via"])
        return Plan(args, int.from_bytes(tiles, "little"), None if is_nested(spec) else inside, cost_s, size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        field, samples, length = spec.fields[args["field"]], args["samples"], args["length"]
        kind = formats.kind_of(field)
        values, missing = picture(grid_of(spec), args["question"], partials, doubts(spec, silent), (samples,), kind)
        distance = np.arange(samples, dtype=np.float64) * (length / (samples - 1))
        distance[-1] = length
        result = masked(values, missing)
        if kind == formats.Kind.float32:
            result["value"] = values.astype(np.float64)
        result |= {"start": args["start"], "end": args["end"], "length": length, "distance": distance}
        return result | ({"via": args["via"]} if args["via"] else {}) | {"unit": field.unit}


def _checked_via(spec: ObjectSpec, via: np.ndarray | None) -> list[list[float]]:
    if via is None or not via.size:
        return []
    if via.size % spec.dim or via.shape[1:] not in ((), (spec.dim,)):  # a shell gives x1,y1,x2,y2
        raise BadRequest(f"via must be a list of points with {spec.dim} numbers each, not of shape {via.shape}")
    if via.size > VIA_MAX * spec.dim:
        raise BadRequest(f"via may have {VIA_MAX} points at most; simplify the line")
    return [coordinates(point, "via", (spec.dim,)) for point in via.reshape(-1, spec.dim).tolist()]


def _segments(vertices: list[list[float]], samples: int) -> tuple[bytes, float]:
    """A polyline's straight stretches with the samples of each, and its length."""
    flat, last = (0.0,) * (3 - len(vertices[0])), samples - 1
    reached = [0.0, *accumulate(map(math.dist, vertices, vertices[1:]))]
    length = reached[-1]
    if len(vertices) == 2 or not length:
        return formats.SEGMENT.pack(0, samples, *vertices[0], *flat, *vertices[-1], *flat, 0.0, 1.0), length
    segments = []
    for (start, end), (before, after) in zip(pairwise(vertices), pairwise(it / length for it in reached), strict=True):
        first, stop = math.ceil(before * last), math.ceil(after * last) if after < 1 else samples
        if before < after and first < stop:
            segments.append(formats.SEGMENT.pack(first, stop, *start, *flat, *end, *flat, before, after))
    return b"".join(segments), length

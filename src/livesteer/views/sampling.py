"""Probes and lines, and what lines share with windows. Each sample is the finest cell that holds a point."""

from __future__ import annotations

import math
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import Any, ClassVar

import numpy as np

from livesteer import _native
from livesteer.model import cover, outlines
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import check_unrounded, is_blank, resolve
from livesteer.model.grid import Grid, grid_from
from livesteer.model.monitors import NAME_CHARS_MAX
from livesteer.model.params import point_in
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan, Result
from livesteer.views import formats
from livesteer.views.basis import Basis, basis_of
from livesteer.views.common import FIELD, PACKED, QUERY_S, SAMPLE_S, SMALL_REPLY_BYTES, PartsView

LINE_SAMPLES_MAX = 1 << 16
VIA_MAX = 4096
POINTS_MAX = 2048  # of one probe

_POINT_S = 2e-7
_LISTS = (list, tuple, np.ndarray)
_POINT = Param(type="point", required=True)


def doubts(basis: Basis, silent: int) -> bytes:
    """The cover in which a sample may lack its finest cell."""
    return cover.to_bytes(silent) if silent and basis.nested else b""


def picture(
    geometry: Any, question: bytes, partials: list[Any], doubted: bytes, shape: Any, kind: int
) -> tuple[np.ndarray, np.ndarray | None]:
    """The samples' values, and which are missing if any are.

    `geometry` is that of the mesh which was asked, since a client may know only an earlier one of its name.
    """
    grid = grid_from(bytes(geometry))
    values, found = np.empty(shape, formats.DTYPES[kind]), np.empty(shape, np.uint8)
    if (missing := _native.paint(grid.native, question, partials, doubted, values, found)) is None:
        raise BadRequest("patches of the mesh overlap, so samples have two values; only levels may, with nested=True")
    if (flags := formats.flags_of(question)) & formats.WITH_BLANKS:
        found[is_blank(values)] = 0
        missing = not found.all()
        if flags & formats.MAY_ROUND and kind != formats.FLOAT32:
            check_unrounded(values[found != 0])
    return values, found == 0 if missing else None


def masked(values: np.ndarray, missing: np.ndarray | None) -> dict[str, Any]:
    if missing is None:
        return {"value": values}
    np.putmask(values, missing, np.nan if values.dtype.kind == "f" else 0)
    return {"value": values, "mask": missing}


def several_points(spec: ObjectSpec, at: Any, most: int = POINTS_MAX) -> list[list[float]] | None:
    """The checked points, if `at` is a list of them, or has them by name."""
    if type(at) is dict:
        if wrong := [it for it in at if not (type(it) is str and it.isprintable() and 0 < len(it) <= NAME_CHARS_MAX)]:
            raise BadRequest(f"a point's name is a text of 1 to {NAME_CHARS_MAX} characters, not {brief(wrong[0])}")
        at = list(at.values())
    elif not (at.ndim > 1 if type(at) is np.ndarray else type(at) in _LISTS and at and type(at[0]) in _LISTS):
        if spec.is_row and type(at) in _LISTS and np.ravel(np.array(at, object))[1:].tolist() not in ([], [0]):
            raise BadRequest(f"{spec.name} is 1-D, so a point is one number; give several as [[x0], [x1]]")
        return None
    if not 0 < len(at) <= most:
        raise BadRequest(f"at may have 1 to {most} points, not {len(at)}")
    return [point_in(spec, point, "each point of at") for point in at]


def names_of(at: Any) -> dict[str, list[str]]:
    """For a probe's result, if its points have names."""
    return {"names": list(at)} if type(at) is dict else {}


def cell_at(spec: ObjectSpec, grid: Grid, at: list[float]) -> tuple[int, int, int]:
    x, y, z = grid.index(0, at[0]), grid.index(1, at[1]), grid.index(2, at[2]) if grid.dim == 3 else 0
    _, _, _, width, height, depth = grid.cells
    if not (0 <= x < width and 0 <= y < height and 0 <= z < depth):
        raise BadRequest(f"the point {at} is outside the domain of {spec.name}, {list(spec.domain)}")
    return x, y, z


class Probe(PartsView):
    """The value at a point, or the values at a list of points, which a mapping from names may stand for."""

    params: ClassVar = {"field": FIELD, "at": _POINT}
    kernel, needs_tiling = formats.PROBE, True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        if points := several_points(spec, args.get("at")):
            return self._plan_several(basis_of(spec), args, points)
        basis = basis_of(spec)
        args = basis.check(self, args)
        field = basis.fields[args["field"]]
        x, y, z = cell_at(spec, grid := field.grid, args["at"])
        reach = args["reach"] = (x, y, z, x + 1, y + 1, z + 1)
        args["question"] = formats.question(reach, formats.NO_BOX, field.name, field.kind, field.flags)
        return Plan(args, grid.cover(reach), None if basis.nested else 1, QUERY_S, SMALL_REPLY_BYTES)

    def _plan_several(self, basis: Basis, args: dict[str, Any], points: list[list[float]]) -> Plan:
        """To the kernel they are a line, each of whose segments is one sample."""
        names = names_of(args["at"])
        args, count, flat = basis.check(self, args | {"at": points[0]}), len(points), (0.0,) * (3 - basis.dim)
        field = basis.fields[args["field"]]
        cells = np.array([cell_at(basis.spec, field.grid, it) for it in points])
        segments = [formats.SEGMENT.pack(at, at + 1, *it, *flat, *it, *flat, 0.0, 1.0) for at, it in enumerate(points)]
        reach, lists = [*cells.min(0), *cells.max(0) + 1], formats.lists(segments=b"".join(segments))
        question = formats.question(
            reach, formats.NO_BOX, field.name, field.kind, basis.nested | field.flags, (count, 1, 0, 1), lists
        )
        tiles = int.from_bytes(_native.trace(basis.grid.native, question)[1], "little")
        args |= {"question": question, "samples": count, "names": names}
        size = SMALL_REPLY_BYTES + 64 * count
        return Plan(args, tiles, None if basis.nested else count, QUERY_S + _POINT_S * count, size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        if "samples" in args:
            basis = basis_of(spec)
            field, doubted = basis.fields[args["field"]], doubts(basis, silent)
            samples = picture(basis.geometry, args["question"], partials, doubted, args["samples"], field.kind)
            return masked(*samples) | {"unit": field.unit} | args["names"]
        basis, level, twice = basis_of(spec), -1, False
        field, formula = basis.fields[args["field"]], resolve(spec, args["field"])
        grid, kind, unit = field.grid, field.kind, field.unit
        for part in formats.parts(partials, formats.SAMPLES):
            if (found := formats.PROBED[kind].unpack_from(part))[1] > level:
                (rank, level, value), twice = found, False
            elif found[1] == level:
                twice = True
        if twice:
            outlines.refuse_overlap(spec)
        if level < 0 or (silent and basis.nested and level < spec.levels - 1 and silent & grid.cover(args["reach"])):
            return {"value": math.nan, "mask": True, "level": None, "rank": None, "position": None, "unit": unit}
        position = basis.grid.centre(level, args["reach"], formula.halved, formula.placed)
        result = {"value": value, "level": level, "rank": rank, "position": position, "unit": unit}
        if formula.masks and is_blank(np.array(value)):
            return result | {"mask": True}
        if field.flags & formats.MAY_ROUND:
            check_unrounded(np.array(value))
        is_whole = formats.is_whole(spec.fields.get(args["field"], formula.field)) and not math.isnan(value)
        return result | {"value": int(value)} if is_whole else result


class Line(PartsView):
    """Evenly spaced samples from one point to another, both included."""

    params: ClassVar = {
        "field": FIELD,
        "start": _POINT,
        "end": _POINT,
        "samples": Param(256, low=2, high=LINE_SAMPLES_MAX, type="int"),
        "via": Param(type="array", nullable=True, doc="Points that the line passes through on its way, in order."),
        "packed": PACKED,
    }
    kernel, needs_tiling = formats.LINE, True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        basis = basis_of(spec)
        args = basis.check(self, args)
        via = args["via"] = checked_via(spec, args["via"])
        segments, args["length"] = _segments([args["start"], *via, args["end"]], args["samples"])
        return self.along(basis, args, segments)

    def along(self, basis: Basis, args: dict[str, Any], segments: formats.Lists) -> Plan:
        samples, field = args["samples"], basis.fields[args["field"]]
        grid, bends = field.grid, segments[0][1] - 1
        question = args["question"] = formats.question(
            grid.cells, formats.NO_BOX, field.name, field.kind, basis.nested | field.flags, (samples, 1, 0, 1), segments
        )
        inside, tiles = _native.trace(grid.native, question)
        cost_s, size = (
            QUERY_S * (1 + bends) + 8 * SAMPLE_S * inside,
            SMALL_REPLY_BYTES + 17 * samples + 128 * bends,
        )
        return Plan(args, int.from_bytes(tiles, "little"), None if basis.nested else inside, cost_s, size)

    def conclude(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], silent: int, whole: bool) -> Result:
        basis = basis_of(spec)
        field = basis.fields[args["field"]]
        kind, unit = field.kind, field.unit
        packed = basis.geometry, args["question"], doubts(basis, silent), args["samples"], kind
        result = {"value": None, "start": args["start"], "end": args["end"], "length": args["length"], "unit": unit}
        result["packed"], result["blocks"] = packed, partials
        if args["via"]:
            result["via"] = args["via"]
        return result if args["packed"] else self.unpack(result)

    def unpack(self, packed: dict[str, Any]) -> dict[str, Any]:
        result, length = dict(packed), packed["length"]
        geometry, question, doubted, samples, kind = result.pop("packed")
        values, missing = picture(geometry, question, result.pop("blocks"), doubted, samples, kind)
        distance = result["distance"] = _counting(samples) * (length / (samples - 1))
        distance[-1] = length
        result |= masked(values, missing)
        if kind == formats.FLOAT32:
            result["value"] = values.astype(np.float64)
        return result


@lru_cache(8)
def _counting(count: int) -> np.ndarray:
    return np.arange(count, dtype=np.float64)


def checked_via(spec: ObjectSpec, via: np.ndarray | None) -> list[list[float]]:
    if via is None or not via.size:
        return []
    axes = via.shape[-1] if via.shape[1:] == (spec.dim,) else spec.axes
    if via.size % axes or via.shape[1:] not in ((), (axes,)):  # a shell gives x1,y1,x2,y2
        raise BadRequest(f"via must be a list of points with {axes} numbers each, not of shape {via.shape}")
    if via.size > VIA_MAX * axes:
        raise BadRequest(f"via may have {VIA_MAX} points at most; simplify the line")
    return [point_in(spec, point, "via") for point in via.reshape(-1, axes).tolist()]


def spaced_along(vertices: Any, samples: int) -> tuple[np.ndarray, np.ndarray]:
    """How far along a line each of its samples is, and where."""
    reached = np.append(0, np.linalg.norm(np.diff(vertices, axis=0), axis=1).cumsum())
    distance = np.linspace(0, reached[-1], samples)
    return distance, np.column_stack([np.interp(distance, reached, axis) for axis in np.transpose(vertices)])


def _segments(vertices: list[list[float]], samples: int) -> tuple[formats.Lists, float]:
    """A polyline's straight stretches with the samples of each, and its length."""
    start, end = vertices[0], vertices[-1]
    flat, last = (0.0,) * (3 - len(start)), samples - 1
    reached = [*accumulate(map(math.dist, vertices, vertices[1:]))] if len(vertices) > 2 else [math.dist(start, end)]
    length = reached[-1]
    if len(reached) == 1 or not length:
        return ((0, 1, 0, 0), formats.SEGMENT.pack(0, samples, *start, *flat, *end, *flat, 0.0, 1.0), b""), length
    segments, shares = [], [0.0, *[it / length for it in reached]]
    for (start, end), (before, after) in zip(pairwise(vertices), pairwise(shares), strict=True):
        first, stop = math.ceil(before * last), math.ceil(after * last) if after < 1 else samples
        if before < after and first < stop:
            segments.append(formats.SEGMENT.pack(first, stop, *start, *flat, *end, *flat, before, after))
    return formats.lists(segments=b"".join(segments)), length

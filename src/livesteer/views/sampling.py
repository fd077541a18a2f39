"""Probes and lines. Each sample is the finest cell that holds a point."""

from __future__ import annotations

import math
from bisect import bisect_left
from typing import Any, ClassVar

import numpy as np

from livesteer.model import cover
from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid, grid_of
from livesteer.model.params import check
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.stacks import derive
from livesteer.model.view import Plan, View
from livesteer.views.common import FIELD, QUERY_S, SAMPLE_S, load_kernels, sample

LINE_SAMPLES_MAX = 1 << 16

_POINT = Param(type="point", required=True)
_SAMPLE = np.dtype([("index", "<i4"), ("level", "<i4"), ("value", "<f8")])


def _derive_probe(field: Field, inputs: list[tuple[int, int, float]]) -> Any:
    level, part, _ = inputs[0]
    return level, part, level < 0 or derive(field, [np.array(found[2:]) for found in inputs]).item()


def _derive_line(field: Field, inputs: list[bytes]) -> bytes:
    records = np.frombuffer(inputs[0], _SAMPLE).copy()
    if len(records):
        records["value"] = derive(field, [np.frombuffer(found, _SAMPLE)["value"].copy() for found in inputs])
    return records.tobytes()


class Probe(View):
    """The value at a point."""

    params: ClassVar = {"field": FIELD, "at": _POINT}
    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid, cell = check(spec, self.params, args), grid_of(spec), [0, 0, 0]
        for axis, position in enumerate(args["at"]):
            cell[axis] = grid.index(axis, position)
            if not 0 <= cell[axis] < grid.counts[axis]:
                raise BadRequest(f"the point {args['at']} is outside the domain of {spec.name}, {list(spec.domain)}")
        x, y, z = cell
        tiles = grid.cover((x, y, z, x + 1, y + 1, z + 1))
        return Plan({"field": args["field"], "cell": cell}, tiles, None if spec.nested else 1, QUERY_S, 512)

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if not pieces.count:
            return None, 0
        level, part, value = sample(pieces, args["field"], load_kernels().probe, args["cell"], _derive_probe)
        return (None, 0) if level < 0 else ([level, pieces.owners[part], value], 1)

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return max(partials)

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> dict[str, Any]:
        unit = spec.fields[args["field"]].unit
        if not partials:
            return {"value": math.nan, "mask": True, "level": None, "rank": None, "position": None, "unit": unit}
        level, rank, value = max(partials)
        grid = grid_of(spec)
        scale = grid.scales.item(level)
        position = grid.centre(level, [index // scale for index in args["cell"]])
        return {"value": value, "level": level, "rank": rank, "position": position, "unit": unit}


class _Path:
    """A line's samples. Along each axis their cells only rise or only fall, so a few tell where all the rest are."""

    def __init__(self, grid: Grid, start: list[float], end: list[float], samples: int) -> None:
        self._grid, self._start, self._end, self._last = grid, start, end, samples - 1

    def cell(self, axis: int, number: int) -> int:
        start, end = self._start[axis], self._end[axis]
        return self._grid.index(axis, start + (end - start) * (number / self._last) if number < self._last else end)

    def inside(self) -> tuple[int, int]:
        """The range of samples that are in the domain."""
        grid, first, end = self._grid, 0, self._last + 1
        for axis, count in enumerate(grid.counts):
            low, high = sorted((self._start[axis], self._end[axis]))
            if low < grid.low[axis] or high > grid.high[axis]:
                rising = self._start[axis] == low

                def ahead(number: int, axis: int = axis, count: int = count, rising: bool = rising) -> int:
                    return self.cell(axis, number) if rising else count - 1 - self.cell(axis, number)

                first, end = [bisect_left(range(end), cell, first, key=ahead) for cell in (0, count)]
        return first, end

    def cover(self, first: int, end: int, boxes: int) -> int:
        """The tiles of a chain of boxes. More boxes hug the line more closely."""
        boxes, tiles = min(boxes, cover.SIDE // 2), 0
        x0, y0 = self.cell(0, first), self.cell(1, first)
        for box in range(1, boxes + 1):
            number = first + (end - 1 - first) * box // boxes
            x1, y1 = self.cell(0, number), self.cell(1, number)
            tiles |= self._grid.cover((min(x0, x1), min(y0, y1), 0, max(x0, x1) + 1, max(y0, y1) + 1, 1))
            x0, y0 = x1, y1
        return tiles


class Line(View):
    """Evenly spaced samples from one point to another, both included."""

    params: ClassVar = {
        "field": FIELD,
        "start": _POINT,
        "end": _POINT,
        "samples": Param(256, low=2, high=LINE_SAMPLES_MAX, type="int"),
    }
    in_ranks = True

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid = check(spec, self.params, args), grid_of(spec)
        path = _Path(grid, args["start"], args["end"], args["samples"])
        first, end = path.inside()
        tiles = path.cover(first, end, math.isqrt(nodes)) if first < end else 0
        cost_s, size = QUERY_S + 8 * SAMPLE_S * (end - first), 512 + 9 * args["samples"]
        return Plan(args, tiles, None if spec.nested else end - first, cost_s, size)

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if not pieces.count:
            return None, 0
        start, end, flat = args["start"], args["end"], (0.0,) * (3 - len(args["end"]))
        geometry = (pieces.grid.axes, args["samples"], *start, *flat, *end, *flat)
        records = sample(pieces, args["field"], load_kernels().trace, geometry, _derive_line)
        return records or None, len(records) // 16

    def merge(self, partials: list[Any], args: dict[str, Any]) -> Any:
        return b"".join(partials)

    def finish(self, spec: ObjectSpec, partials: list[Any], args: dict[str, Any], whole: bool) -> dict[str, Any]:
        found, count = np.frombuffer(b"".join(partials), _SAMPLE), args["samples"]
        if spec.nested:
            found = found[np.argsort(-found["level"])]
            found = found[np.unique(found["index"], return_index=True)[1]]
        value = np.full(count, np.nan)
        value[found["index"]] = found["value"]
        result = {"value": value, "start": args["start"], "end": args["end"], "unit": spec.fields[args["field"]].unit}
        if len(found) < count:
            result["mask"] = np.ones(count, bool)
            result["mask"][found["index"]] = False
        return result

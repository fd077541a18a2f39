"""Probes and lines. Each sample is the finest cell that holds a point."""

from __future__ import annotations

import math
from typing import Any, ClassVar

import numpy as np

from livesteer.model import cover
from livesteer.model.errors import BadRequest
from livesteer.model.grid import grid_of
from livesteer.model.params import check
from livesteer.model.pieces import MeshPieces
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.stacks import read_field
from livesteer.model.table import LEVEL, PART
from livesteer.model.view import Plan, View
from livesteer.views.common import FIELD, QUERY_S, SAMPLE_S, load_kernels

LINE_SAMPLES_MAX = 1 << 16

_POINT = Param(type="point", required=True)
_SAMPLE = np.dtype([("index", "<i4"), ("level", "<i4"), ("value", "<f8")])


def _read(pieces: MeshPieces, field: str, cells: np.ndarray) -> np.ndarray:
    read, patches = load_kernels().read_cells, pieces.table.patches
    return read_field(pieces.spec, field, lambda name: read(patches, pieces.addresses(name), cells))


class Probe(View):
    """The value at a point."""

    params: ClassVar = {"field": FIELD, "at": _POINT}

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid, cell = check(spec, self.params, args), grid_of(spec), [0, 0, 0]
        for axis, position in enumerate(args["at"]):
            cell[axis] = grid.index(axis, position)
            if not 0 <= cell[axis] < grid.counts[axis]:
                raise BadRequest(f"the point {args['at']} is outside the domain of {spec.name}, {list(spec.domain)}")
        x, y, z = cell
        tiles = grid.cover((x, y, z, x + 1, y + 1, z + 1))
        return Plan({"field": args["field"], "cell": cell}, tiles, None if spec.nested else 1, QUERY_S)

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if not pieces.count:
            return None, 0
        patches = pieces.table.patches
        cells = load_kernels().locate(patches, pieces.table.groups, *args["cell"])
        if not len(cells):
            return None, 0
        patch = cells.item(0)
        rank = pieces.parts[patches.item(PART, patch)].rank
        return [patches.item(LEVEL, patch), rank, _read(pieces, args["field"], cells).item()], 1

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


class Line(View):
    """Evenly spaced samples from one point to another, both included."""

    params: ClassVar = {
        "field": FIELD,
        "start": _POINT,
        "end": _POINT,
        "samples": Param(256, low=2, high=LINE_SAMPLES_MAX, type="int"),
    }

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        args, grid = check(spec, self.params, args), grid_of(spec)
        shares = np.arange(args["samples"]) / (args["samples"] - 1)
        cells = []
        for axis, (start, end) in enumerate(zip(args["start"], args["end"], strict=True)):
            positions = start + (end - start) * shares
            positions[-1] = end
            cells.append(grid.indices(axis, positions))
        if not all(0 <= i[0] < count and 0 <= i[-1] < count for i, count in zip(cells, grid.counts, strict=True)):
            inside = np.logical_and.reduce([(i >= 0) & (i < n) for i, n in zip(cells, grid.counts, strict=True)])
            cells = [indices[inside] for indices in cells]
        tiles = cover.of_tiles(cells[0] * cover.SIDE // grid.counts[0], cells[1] * cover.SIDE // grid.counts[1])
        return Plan(args, tiles, None if spec.nested else len(cells[0]), QUERY_S + 5 * SAMPLE_S * len(cells[0]))

    def answer(self, pieces: MeshPieces, args: dict[str, Any]) -> tuple[Any, int]:
        if not pieces.count:
            return None, 0
        table, start, end = pieces.table, (*args["start"], 0.0)[:3], (*args["end"], 0.0)[:3]
        cells, found = load_kernels().trace(
            table.patches, table.groups, pieces.grid.axes, args["samples"], *start, *end
        )
        if not len(cells):
            return None, 0
        found.view(np.float64)[:, 1] = _read(pieces, args["field"], cells)
        return found.tobytes(), len(cells)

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

"""The flow through a line, summed over the very cells that the line crosses.

The edges of the finest cells cut a straight stretch into pieces, each of which lies in one cell. Its crossings of one
axis's edges are evenly spaced, so the kernel for lines can sample the cell that is entered at each.
"""

from __future__ import annotations

import math
from itertools import pairwise
from typing import Any, ClassVar

import numpy as np

from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan
from livesteer.views import formats
from livesteer.views.basis import basis_of
from livesteer.views.sampling import LINE_SAMPLES_MAX, Line, checked_via
from livesteer.views.several import Several

_NUDGE = 1e-7  # of a cell, by which a sample lies beyond its crossing, so that one at a corner is past both edges


class Flux(Several):
    """The integral of a vector across a line. It is positive towards the right, looking from `start` to `end`."""

    params: ClassVar = {
        "x": Param(type="field", required=True, expression=True, doc='The x component, such as "depth * u".'),
        "y": Param(type="field", required=True, expression=True, doc='The y component, such as "depth * v".'),
        **{name: Line.params[name] for name in ("start", "end", "via")},
    }

    def plan(self, spec: ObjectSpec, args: dict[str, Any], nodes: int) -> Plan:
        basis = basis_of(spec)
        if basis.dim != 2:
            raise BadRequest(f"{spec.name} is 3-D, and a flux through a line needs a 2-D mesh")
        args = basis.check(self, args)
        vertices = [args["start"], *checked_via(spec, args["via"]), args["end"]]
        stretches, samples = [], 0
        for start, end in pairwise(vertices):
            if start != end:
                stretches.append(_Stretch(basis.grid, start, end, LINE_SAMPLES_MAX - 1 - samples))
                samples += len(stretches[-1].steps)
        if not stretches:
            raise BadRequest("the line has no length")
        # The kernel puts a line's last sample at its very end, so there is one more, which no segment has.
        segments, first = [], 0
        for count, start, end in [run for it in stretches for run in it.runs]:
            shares = first / samples, (first + max(count - 1, 1)) / samples
            segments.append(formats.SEGMENT.pack(first, first + count, *start, 0, *end, 0, *shares))
            first += count
        steps = np.concatenate([it.steps for it in stretches])
        if globe := crs.globe_of(spec):
            steps *= _metres(globe, np.concatenate([it.heights for it in stretches]))
        line = args | {"via": [], "samples": samples + 1, "length": 1.0, "packed": False}
        lists = formats.lists(segments=b"".join(segments))
        plans = [Line().along(basis, line | {"field": args[axis]}, lists) for axis in "xy"]
        args |= {"steps": steps, "fields": [args["x"], args["y"]]}
        return self.together(args, f"{Line.__module__}:Line", plans)

    def combine(self, spec: ObjectSpec, results: list[dict[str, Any]], args: dict[str, Any]) -> dict[str, Any]:
        (x, y), (dx, dy) = results, args["steps"].T
        length = np.hypot(dx, dy)
        crossed = ~x["mask"][:-1] & (length > 0)
        with np.errstate(all="ignore"):
            flows = (np.where(dy, x["value"][:-1] * dy, 0) - np.where(dx, y["value"][:-1] * dx, 0))[crossed]
            total, forward = float(np.nansum(flows)), float(flows[flows > 0].sum())
        result = {"value": total, "forward": forward, "length": float(length[crossed].sum())}
        across, unit = "m" if crs.globe_of(spec) else spec.unit, x["unit"]
        unit = f"({unit}) * {across}" if unit and across and unit == y["unit"] else ""
        return result | {"nonfinite": int(np.count_nonzero(~np.isfinite(flows))), "unit": unit}


class _Stretch:
    """Each of `runs` is a count of samples, and the places of the first and the last.

    `steps` has the extent in x and y of each sample's piece, and `heights` the y of its middle.
    """

    def __init__(self, grid: Grid, start: list[float], end: list[float], samples_max: int) -> None:
        way, spacing = np.subtract(end, start), grid.spacing[-1][:2]
        nudge = _NUDGE / max(np.abs(way / spacing).max(), 1)
        outset = (start + nudge * way).tolist()
        self.runs: list[tuple[Any, ...]] = [(1, outset, outset)]
        shares = [np.zeros(1)]  # of the way, at which each piece begins
        for axis in range(2):
            low, high = sorted((it[axis] - grid.low[axis]) / spacing[axis] for it in (start, end))
            first, last = max(math.floor(low) + 1, 0), min(math.ceil(high) - 1, grid.counts[axis])
            samples_max -= max(last + 1 - first, 0)
            if samples_max < 1:
                raise BadRequest(f"the line crosses over {LINE_SAMPLES_MAX - 1} of the finest cells; split it")
            if first <= last:
                edges = grid.low[axis] + np.arange(first, last + 1) * spacing[axis]
                shares.append((edges - start[axis]) / way[axis])
                places = start + (shares[-1][[0, -1], None] + nudge) * way
                places[:, axis] = edges[[0, -1]] + math.copysign(spacing[axis] / 2, way[axis])
                self.runs.append((len(edges), *places.tolist()))
        begins = np.concatenate(shares).clip(0, 1)
        order, widths = begins.argsort(kind="stable"), np.empty_like(begins)
        widths[order] = np.diff(begins[order], append=1)
        self.steps = widths[:, None] * way
        self.heights = start[1] + (begins + widths / 2) * way[1]


def _metres(globe: crs.Globe, heights: np.ndarray) -> np.ndarray:
    """In one unit of longitude, and of latitude, at these latitudes."""
    squared, latitude = globe.eccentricity**2, heights * globe.radians
    bulge = 1 - squared * np.sin(latitude) ** 2
    scales = np.column_stack([np.cos(latitude) / bulge**0.5, (1 - squared) / bulge**1.5])
    return globe.radius_m * globe.radians * scales

"""The flow through a line, summed over the very cells that the line crosses.

The edges of the finest cells cut a straight stretch into pieces, each of which lies in one cell. Its crossings of one
axis's edges are evenly spaced, so the kernel for lines can sample the cell that is entered at each. Along a
stretched axis they are not, and each is a segment of its own. Staggered fields cut the cells in halves.
"""

from __future__ import annotations

from typing import Any, ClassVar

import numpy as np

from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import resolve
from livesteer.model.grid import Grid
from livesteer.model.spec import ObjectSpec, Param
from livesteer.model.view import Plan
from livesteer.views import formats
from livesteer.views.basis import basis_of
from livesteer.views.sampling import LINE_SAMPLES_MAX, VIA_MAX, Line, checked_via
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
        if spec.axes != 2:
            raise BadRequest(f"{spec.name} is {spec.axes}-D, and a flux through a line needs a 2-D mesh")
        args = basis.check(self, args)
        vertices = np.array([args["start"], *checked_via(spec, args["via"]), args["end"]])
        pieces = _Pieces(basis.grid.halved(resolve(spec, args["x"]).halved | resolve(spec, args["y"]).halved), vertices)
        steps, samples = pieces.steps, len(pieces.steps)
        if globe := crs.globe_of(spec):
            steps *= _metres(globe, pieces.heights)
        # The kernel puts a line's last sample at its very end, so there is one more, which no segment has.
        segments, first = [], 0
        for count, start, end in pieces.runs:
            shares = first / samples, (first + max(count - 1, 1)) / samples
            segments.append(formats.SEGMENT.pack(first, first + count, *start, 0, *end, 0, *shares))
            first += count
        line = args | {"via": [], "samples": samples + 1, "length": 1.0, "packed": False}
        lists = formats.lists(segments=b"".join(segments))
        plans = [Line().along(basis, line | {"field": args[axis]}, lists) for axis in "xy"]
        args |= {"steps": steps, "fields": [args["x"], args["y"]]}
        return self.together(args, f"{Line.__module__}:Line", plans)

    def combine(self, spec: ObjectSpec, results: list[dict[str, Any]], args: dict[str, Any]) -> dict[str, Any]:
        (x, y), (dx, dy) = results, args["steps"].T
        length = np.hypot(dx, dy)
        has_x, has_y = ~x["mask"][:-1] & (dy != 0), ~y["mask"][:-1] & (dx != 0)
        crossed = has_x | has_y
        with np.errstate(all="ignore"):
            flows = (np.where(has_x, x["value"][:-1] * dy, 0) - np.where(has_y, y["value"][:-1] * dx, 0))[crossed]
            total, forward = float(np.nansum(flows)), float(flows[flows > 0].sum())
        result = {"value": total, "forward": forward, "length": float(length[crossed].sum())}
        across, unit = "m" if crs.globe_of(spec) else spec.unit, x["unit"]
        unit = f"({unit}) * {across}" if unit and across and unit == y["unit"] else ""
        return result | {"nonfinite": int(np.count_nonzero(~np.isfinite(flows))), "unit": unit}


class _Pieces:
    """Each of `runs` is a count of samples, and the places of the first and the last.

    `steps` has the extent in x and y of each sample's piece, and `heights` the y of its middle.
    """

    def __init__(self, grid: Grid, vertices: np.ndarray) -> None:
        ways = np.diff(vertices, axis=0)
        if not (moves := ways.any(1)).any():
            raise BadRequest("the line has no length")
        self._grid = grid
        starts = self._starts = vertices[:-1][moves]
        ways = self._ways = ways[moves]
        self._nudges = _NUDGE / np.abs(ways / [grid.thinnest(0), grid.thinnest(1)]).max(1, initial=1)
        self.runs = [(1, it, it) for it in (starts + self._nudges[:, None] * ways).tolist()]
        beginnings = (np.arange(len(ways)), np.zeros(len(ways))), self._cross(0), self._cross(1)
        stretch = np.concatenate([it[0] for it in beginnings])
        begins = np.concatenate([it[1] for it in beginnings])
        order, ends = np.lexsort((begins, stretch)), np.ones_like(begins)
        ends[order[:-1]] = np.where(np.diff(stretch[order]), 1, begins[order[1:]])
        self.steps = (ends - begins)[:, None] * ways[stretch]
        self.heights = starts[stretch, 1] + (begins + ends) / 2 * ways[stretch, 1]

    def _cross(self, axis: int) -> tuple[np.ndarray, np.ndarray]:
        """Add the runs for one axis's edges. Gives the stretch of each crossing, and the share of the way along it."""
        low, spacing = self._grid.low[axis], self._grid.thinnest(axis)
        starts, ways = self._starts, self._ways
        least, most = np.sort([starts[:, axis] - low, starts[:, axis] + ways[:, axis] - low], 0) / spacing
        first, last = np.maximum(np.floor(least) + 1, 0), np.minimum(np.ceil(most) - 1, self._grid.counts[axis])
        if (uneven := self._grid.finest_edges.get(axis)) is not None:
            least, most = np.sort([starts[:, axis], starts[:, axis] + ways[:, axis]], 0)
            first, last = uneven.searchsorted(least, "right"), uneven.searchsorted(most) - 1
        counts = (last + 1 - first).clip(0, LINE_SAMPLES_MAX).astype(int)
        if uneven is not None and counts.sum() > VIA_MAX:
            raise BadRequest(f"the line crosses over {VIA_MAX} cells along a stretched axis; split it")
        if counts.sum() + sum([run[0] for run in self.runs]) >= LINE_SAMPLES_MAX:
            raise BadRequest(f"the line crosses over {LINE_SAMPLES_MAX - 1} of the finest cells; split it")
        stretch, after = np.repeat(np.arange(len(ways)), counts), counts.cumsum()
        numbers = first[stretch] + np.arange(len(stretch)) - (after - counts)[stretch]
        edges = low + numbers * spacing if uneven is None else uneven[numbers]
        shares = (edges - starts[stretch, axis]) / ways[stretch, axis]
        places = starts[stretch] + (shares + self._nudges[stretch])[:, None] * ways[stretch]
        places[:, axis] = edges + np.copysign(spacing / 2, ways[stretch, axis])
        counts, after = counts[counts > 0], after[counts > 0]
        if uneven is not None:
            counts, after = np.ones_like(stretch), np.arange(len(stretch)) + 1
        self.runs += zip(counts.tolist(), places[after - counts].tolist(), places[after - 1].tolist(), strict=True)
        return stretch, shares.clip(0, 1)


def _metres(globe: crs.Globe, heights: np.ndarray) -> np.ndarray:
    """In one unit of longitude, and of latitude, at these latitudes."""
    squared, latitude = globe.eccentricity**2, heights * globe.radians
    bulge = 1 - squared * np.sin(latitude) ** 2
    scales = np.column_stack([np.cos(latitude) / bulge**0.5, (1 - squared) / bulge**1.5])
    return globe.radius_m * globe.radians * scales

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

_ROUNDING = 2.0**-47  # of a coordinate's size: four times what the kernel allows, so that an edge stays an edge
_DRIFT = 1e-10  # of a stretch, by which the kernel's evenly spaced samples may be off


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
        crs.check_off_seam("the line", vertices[:, 0].min(), vertices[:, 0].max(), spec, is_line=True)
        pieces = _Pieces(basis.grid.halved(resolve(spec, args["x"]).halved | resolve(spec, args["y"]).halved), vertices)
        steps, samples = pieces.steps, len(pieces.steps)
        cells = np.column_stack([basis.grid.indices(axis, pieces.middles[:, axis]) for axis in (0, 1)])
        if not ((cells >= 0) & (cells < basis.grid.counts)).all(1).any():
            raise BadRequest(f"the line is outside the domain of {spec.name}, {list(spec.domain)}")
        if globe := crs.globe_of(spec):
            steps *= _metres(globe, pieces.middles[:, 1])
        # The kernel puts a line's last sample at its very end, so there is one more, which no segment has.
        segments, first = [], 0
        for count, start, end in pieces.runs:
            shares = first / samples, (first + max(count - 1, 1)) / samples
            segments.append(formats.SEGMENT.pack(first, first + count, *start, 0, *end, 0, *shares))
            first += count
        line = args | {"via": [], "samples": samples + 1, "length": 1.0, "packed": False}
        plans = []
        for axis, crosses in zip("xy", steps.any(0)[::-1], strict=True):  # A component along the line adds nothing.
            lists = formats.lists(segments=b"".join(segments if crosses else segments[:1]))
            plans.append(Line().along(basis, line | {"field": args[axis]}, lists))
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
        units = {_flow_unit(spec, text, it["unit"]) for text, it in zip(args["fields"], results, strict=True)}
        unit = units.pop() if len(units) == 1 else ""
        return result | {"nonfinite": int(np.count_nonzero(~np.isfinite(flows))), "unit": unit}


def _flow_unit(spec: ObjectSpec, text: str, declared: str) -> str:
    """A component's unit times a length. Of expressions, only a product of fields has a unit that is known."""
    across = "m" if crs.globe_of(spec) else spec.unit
    factors = [spec.fields.get(name.strip()) for name in text.split("*")]
    units = [declared] if declared else [it.unit if it else "" for it in factors]
    if not (across and all(units)):
        return ""
    if sorted(units) == [across, f"{across}/s"]:
        return f"{across}3/s"
    return " * ".join([*(f"({it})" for it in units), across])


class _Pieces:
    """Each of `runs` is a count of samples, and the places of the first and the last.

    `steps` has the extent in x and y of each sample's piece, and `middles` its place.
    """

    def __init__(self, grid: Grid, vertices: np.ndarray) -> None:
        ways = np.diff(vertices, axis=0)
        if not (moves := ways.any(1)).any():
            raise BadRequest("the line has no length")
        self._grid = grid
        starts = self._starts = vertices[:-1][moves]
        ways = self._ways = ways[moves]
        self._nudges = _nudges(grid, starts, ways)
        self.runs = [(1, it, it) for it in (starts + self._nudges).tolist()]
        beginnings = (np.arange(len(ways)), np.zeros(len(ways))), self._cross(0), self._cross(1)
        stretch = np.concatenate([it[0] for it in beginnings])
        begins = np.concatenate([it[1] for it in beginnings])
        order, ends = np.lexsort((begins, stretch)), np.ones_like(begins)
        ends[order[:-1]] = np.where(np.diff(stretch[order]), 1, begins[order[1:]])
        self.steps = (ends - begins)[:, None] * ways[stretch]
        self.middles = starts[stretch] + (begins + ends)[:, None] / 2 * ways[stretch]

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
        turns, begins = np.arange(len(stretch)) - (after - counts)[stretch], starts[stretch, axis]
        if uneven is None:  # Counting from the first crossing keeps them evenly spaced, however far the origin is.
            ahead = low + first[stretch] * spacing - begins + turns * spacing
        else:
            ahead = uneven[first[stretch] + turns] - begins
        shares = ahead / ways[stretch, axis]
        places = starts[stretch] + shares[:, None] * ways[stretch] + self._nudges[stretch]
        places[:, axis] = begins + ahead + np.copysign(spacing / 2, ways[stretch, axis])
        counts, after = counts[counts > 0], after[counts > 0]
        if uneven is not None:
            counts, after = np.ones_like(stretch), np.arange(len(stretch)) + 1
        self.runs += zip(counts.tolist(), places[after - counts].tolist(), places[after - 1].tolist(), strict=True)
        return stretch, shares.clip(0, 1)


def _nudges(grid: Grid, starts: np.ndarray, ways: np.ndarray) -> np.ndarray:
    """How far each stretch's samples lie beyond their crossings, so that one at a corner is past both edges.

    Each axis has its own, since a shallow line would otherwise stay within rounding of the edge that it has crossed.
    """
    rounding = _ROUNDING * (np.abs(starts) + np.abs(grid.low)) + _DRIFT * np.abs(ways)
    sizes = np.minimum(rounding, [grid.thinnest(0) / 4, grid.thinnest(1) / 4])
    return np.where(np.abs(ways) > sizes, np.copysign(sizes, ways), 0)


def _metres(globe: crs.Globe, heights: np.ndarray) -> np.ndarray:
    """In one unit of longitude, and of latitude, at these latitudes."""
    squared, latitude = globe.eccentricity**2, heights * globe.radians
    bulge = 1 - squared * np.sin(latitude) ** 2
    scales = np.column_stack([np.cos(latitude) / bulge**0.5, (1 - squared) / bulge**1.5])
    return globe.radius_m * globe.radians * scales

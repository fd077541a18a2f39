"""Works out from a DataArray's coordinates which stretch of each of a mesh's axes it covers."""

from __future__ import annotations

import math
from collections.abc import Iterator
from fractions import Fraction
from typing import Any, NamedTuple

import numpy as np

from livesteer.client.axes import PLAIN, Axis, transform_of
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.grid import grid_of
from livesteer.model.spec import ObjectSpec

_SLACK = 0.01  # of a cell, since files often hold coordinates in 32 bits
_NEAR = 0.0013  # of a cell, besides rounding; not a round number, so that no grid's edges lie just at this limit
_PARTS_MAX = 24  # of a mesh's cell, of which an array's cell may be a whole number


class Span(NamedTuple):
    order: np.ndarray  # the array's rows or columns that lie from `low` to `high`, in turn
    low: float
    high: float


class _Centres(NamedTuple):
    order: np.ndarray
    rising: np.ndarray
    size: float  # of a cell, or 0 if there is only one
    rounding: float

    def slack(self, size: float) -> float:
        return min(_SLACK * size + self.rounding, size / 4)

    def lie_on(self, edge: float, size: float) -> bool:
        """Whether they are centres in a row of the grid with this edge and size."""
        cells = np.round((self.rising[0] - edge) / size - 0.5) + np.arange(len(self.rising))
        return bool(np.abs(edge + (cells + 0.5) * size - self.rising).max() <= self.slack(size))


def of(spec: ObjectSpec, array: Any, axes: list[Axis], box: list[float], chosen: bool) -> dict[int, Span]:
    """By axis, for those with coordinates. `box` is the region if one was `chosen`, and otherwise the domain."""
    centres = {axis: _centres(it) for axis, it in enumerate(axes) if it.centres is not None}
    found = {}
    for axis, it in centres.items():
        low, high, name = box[axis], box[axis + spec.dim], axes[axis].centres.name
        size = it.size or axes[axis].width
        if not size and (chosen or (spec.cells and grid_of(spec).counts[axis] == 1)) and it.lie_on(low, high - low):
            size = high - low
        size = size or _lone_size(spec, array, centres, axis, name)
        span, slack = Span(it.order, float(it.rising[0] - size / 2), float(it.rising[-1] + size / 2)), it.slack(size)
        if turn := axes[axis].turn:
            goes_round = span.high - span.low >= turn - slack
            # An array that doesn't go round may end in a column that is centred on the seam, as one from 0 to 40 does.
            overhang = 0.0 if chosen or goes_round else min(crs.grain_of(spec) / 2.01, size / 2 + slack)
            span = _wrapped(span, low, high, turn, max(slack, overhang))
        rounding = _rounding_shown(axes[axis], it)
        is_cut = span.low > spec.domain[axis] + slack or span.high < spec.domain[axis + spec.dim] - slack
        _check_rounding(spec, axis, name, size, rounding, is_cut and not chosen)
        snapped = [
            end if abs(at - end) <= slack else _on_grid(spec, axis, at, size, rounding)
            for at, end in ((span.low, low), (span.high, high))
        ]
        found[axis] = Span(span.order, *snapped)
    return found


def _rounding_shown(axis: Axis, centres: _Centres) -> float:
    """0 if the coordinates are exact: evenly spaced to the last bit, and just what they are printed as."""
    ends = axis.centres.values[centres.order[[0, 1 % len(centres.order), -1]]]
    exact = len(set(np.diff(centres.rising))) <= 1 and all(float(str(it)) == float(it) for it in ends)
    return 0.0 if exact else centres.rounding


def _check_rounding(spec: ObjectSpec, axis: int, name: Any, size: float, rounding: float, is_cut: bool) -> None:
    """Rounding must not choose a cell's element, nor decide whether a cell is written if the array ends among them."""
    cell = min(size, grid_of(spec).thinnest(axis)) if is_cut and spec.cells else size
    if rounding > _SLACK * cell:
        raise BadRequest(
            f"the {name} of values is rounded to {rounding:.2g}, which is {rounding / cell:.0%} of a cell, so its "
            f"place is in doubt; give it in 64 bits, as in values.assign_coords({name}=first + size * arange(n))"
        )


def _on_grid(spec: ObjectSpec, axis: int, edge: float, size: float, rounding: float) -> float:
    """An array's edge, without the rounding that would decide where a cell goes whose centre is between two elements.

    It moves to a centre or an edge of the mesh's cells, if it all but lies there, so that adjacent parts meet. Failing
    that, it moves to a fraction of a cell from which the inner edges can fall on centres.
    """
    if not spec.cells or axis in grid_of(spec).marks:
        return edge
    grid = grid_of(spec)
    spacings = grid.spacing[:, axis].tolist()
    cell = min(size, spacings[-1])
    slack = min(_NEAR * cell + rounding, _SLACK * cell)
    for parts_max in (1, _PARTS_MAX):
        near = []
        for level, spacing in enumerate(spacings):
            parts = 2 * Fraction(size / spacing).limit_denominator(parts_max).denominator
            at = float(grid.centres(level, axis, np.round(parts * (edge - grid.low[axis]) / spacing) / parts - 0.5))
            if abs(at - edge) <= slack < spacing / parts / 2:
                near.append(at)
        if near:
            return min(near)  # levels may round a centre differently, and all must go to the part that starts there
    return edge


def _centres(axis: Axis) -> _Centres:
    coordinate = axis.centres
    if coordinate.dtype.kind not in "iuf" or not coordinate.size:
        raise BadRequest(f"the {coordinate.name} of values must be one or more numbers, not {coordinate.dtype}")
    values = coordinate.values.astype(np.float64)
    rounding = float(np.spacing(np.abs(coordinate.values).max()))
    for at in _readings(values, axis.turn) if np.isfinite(values).all() else ():
        order = np.argsort(at)
        found = _Centres(order, at[order], float(np.ptp(at)) / max(len(at) - 1, 1), rounding)
        if len(at) == 1 or (found.size and found.lie_on(found.rising[0] - found.size / 2, found.size)):
            return found
    raise BadRequest(f"the {coordinate.name} of values is not evenly spaced; interpolate it to an even grid")


def _readings(values: np.ndarray, turn: float) -> Iterator[np.ndarray]:
    """Longitudes may jump at their seam, as 358, 359, 0, 1 do."""
    yield values
    if turn:
        rising = np.sort(values)
        yield np.where(values > rising[np.diff(rising).argmax()], values - turn, values)


def _lone_size(spec: ObjectSpec, array: Any, centres: dict[int, _Centres], axis: int, name: Any) -> float:
    """One centre doesn't say how wide its cell is. The array must lie on a grid that does: its own or the mesh's."""

    def fits(edges: Any, sizes: Any) -> bool:
        return all(it.lie_on(edges[at], sizes[at]) for at, it in centres.items() if at < len(sizes))

    if len(own := transform_of(array)) == 6 and axis < 2 and own[1] and own[5]:
        edges, sizes = own[::3], [abs(own[1]), abs(own[5])]
        if fits(edges, sizes):
            return sizes[axis]
    if spec.cells:
        grid = grid_of(spec)
        levels = [level for level, sizes in enumerate(grid.spacing) if fits(grid.low, sizes)]
        if levels and levels[0] + 1 not in levels:  # with an odd ratio, levels share centres
            return float(grid.spacing[levels[0], axis])
    raise BadRequest(
        f"the {name} of values is the one number {centres[axis].rising[0]:.15g}, which doesn't say how wide that cell "
        f"is; give the region that it is the middle of, {PLAIN}"
    )


def _wrapped(span: Span, low: float, high: float, turn: float, slack: float) -> Span:
    """In the longitudes from `low` to `high`. An overlap within `slack` counts for nothing."""
    shifts = crs.shifts(span.low, span.high, low + slack, high - slack, turn)
    if not shifts or (span.low <= low + slack and span.high >= high - slack):
        return span
    if len(shifts) == 1:
        return Span(span.order, span.low + shifts[0], span.high + shifts[0])
    size = (span.high - span.low) / len(span.order)
    around = round(turn / size)
    if not 0 < around <= len(span.order) or abs(around * size - turn) > size / 4:
        raise BadRequest(
            f"values covers the longitudes from {span.low:.9g} to {span.high:.9g}, which lie at both ends of those "
            f"from {low:.9g} to {high:.9g}; scatter each part by itself"
        )
    size = turn / around
    first, end = math.floor((low - span.low) / size + _SLACK), math.ceil((high - span.low) / size - _SLACK)
    return Span(span.order[np.arange(first, end) % around], span.low + first * size, span.low + end * size)

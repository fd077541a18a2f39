"""How much of a scattered array a polygon holds, and how much the cells that stand for it get.

Both are integrals along lines of constant y, which any rank can work out from the command alone. So whether an edge is
reported depends on no placement.
"""

from __future__ import annotations

import numpy as np

from livesteer.commands.resampling import elements_at
from livesteer.model.grid import Grid
from livesteer.model.parts import Layout
from livesteer.model.region import EDGE_SIGN, EDGE_SLOPE, EDGE_X0, EDGE_Y0, EDGE_Y1, Region
from livesteer.model.shortfall import NOTABLE, Shortfall

_SLAB_ELEMENTS = 1 << 20  # This bounds the temporary arrays.
_PAIRS_AT_ONCE, _LINES_MIN = 1 << 15, 128  # A table of lines and edges is about so large, to stay in the cache.


class InPolygon:
    """An array of ([z,] y, x) between the two corners of `box`, in a polygon, within the two corners of `walls`."""

    def __init__(self, values: np.ndarray, box: np.ndarray, polygon: Region, walls: np.ndarray) -> None:
        self._values = values.reshape(-1, *values.shape[-2:])
        self._box, self._edges, self._walls = box, polygon.edges, walls
        self._marks = [np.linspace(box[0, it], box[1, it], values.shape[-1 - it] + 1) for it in (0, 1)]
        self._bounds = np.reshape(polygon.bounds, (2, 2)).clip(*walls[:, :2])

    def magnitude(self) -> float:
        """The integral of its absolute values."""
        y0, x0, slope = self._edges[self._edges[:, EDGE_SLOPE] != 0][:, [EDGE_Y0, EDGE_X0, EDGE_SLOPE]].T
        at_walls = y0 + (self._walls[:, :1] - x0) / slope
        return float(self._within(at_walls.ravel())[2][1].sum())

    def rough_magnitude(self) -> float:
        """It is a little off if the polygon crosses a wall. Logs hold fates that were decided by it."""
        return float(self._within(self._bounds[:, 1])[2][1].sum())

    def straddled(self, grid: Grid, layout: Layout) -> Shortfall | None:
        """These patches' cells on the edge, at each level whose cells would change the integral by a notable share."""
        found = None
        for level in np.unique(layout.level).tolist():
            first, end = grid.span(self._bounds.ravel().tolist(), level)[:, :2]
            first, end = np.maximum(first - 1, 0), np.minimum(end + 1, [grid.values(level, it) for it in (0, 1)])
            near = (layout.level == level) & ((layout.lo[:, :2] < end) & (layout.hi[:, :2] >= first)).all(1)
            if near.any() and (edge := self._edge(grid, level, first, end)):
                (xs, ys), integrals = edge
                for lo, hi in zip(layout.lo[near], layout.hi[near], strict=True):
                    rows = slice(*ys.searchsorted([lo[1], hi[1]]))
                    own = integrals[:, rows][:, (lo[0] <= xs[rows]) & (xs[rows] < hi[0])]
                    layers = int(np.prod(hi[2:] - lo[2:]))
                    height = np.diff(grid.edges(level, 2, np.array([lo[2], hi[2]]))).item() if grid.dim == 3 else 1
                    asked, changed = (own.sum(1) * height).tolist()
                    found += Shortfall(straddling=own.shape[1] * layers, asked=asked, changed=changed)
        return found if found and found.straddling and self._holds_a_centre(grid) else None

    def _holds_a_centre(self, grid: Grid) -> bool:
        """Of any level. If not, the write has missed."""
        for level in range(len(grid.scales)):
            spans = grid.span(self._bounds.ravel().tolist(), level).T
            xs, ys = [grid.centres(level, axis, np.arange(*spans[axis])) for axis in (0, 1)]
            if np.diff(xs.searchsorted(self._stretches(ys)[1]), axis=0).any():
                return True
        return False

    def _edge(self, grid: Grid, level: int, first: np.ndarray, end: np.ndarray) -> tuple[np.ndarray, np.ndarray] | None:
        """The cells that the edge runs through, by rows, and each one's share of what its row is asked and gets."""
        edges = [grid.edges(level, it, np.arange(first[it], end[it] + 1)) for it in (0, 1)]
        centres = [grid.centres(level, it, np.arange(first[it], end[it])) for it in (0, 1)]
        ys, ends, asked = self._within(edges[1])
        rows = (edges[1].searchsorted(ys) - 1).clip(0, len(centres[1]) - 1)

        heights, widths = self._strips(edges[1], edges[1][[0, -1]])
        strip_rows = (edges[1].searchsorted(heights) - 1).clip(0)
        strips, chosen = self._stretches(centres[1][strip_rows])
        got = self._along(heights[strips], edges[0][centres[0].searchsorted(chosen)]) * widths[strips]
        if abs(got[1].sum() - asked[1].sum()) <= NOTABLE * asked[1].sum():
            return None

        totals = [np.bincount(at, it[0], len(centres[1])) for at, it in ((rows, asked), (strip_rows[strips], got))]
        columns = (edges[0].searchsorted(ends) - 1).clip(0, len(centres[0]) - 1)
        rows, columns = np.unique([np.tile(rows, 2), columns.ravel()], axis=1)
        last = np.array(grid.counts[:2]) // grid.scales[level, :2] - 1  # A face on the far wall is the last cell's.
        cells = np.minimum(np.transpose([columns, rows]) + first, last).T
        return cells, np.array(totals)[:, rows] / np.bincount(rows)[rows]

    def _within(self, cuts: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The y, the two ends and the two integrals of each stretch of the polygon, in strips that cross no cut."""
        corners = self._edges[:, [EDGE_Y0, EDGE_Y1]].ravel()
        y0, y1, x0, slope = self._edges[:, [EDGE_Y0, EDGE_Y1, EDGE_X0, EDGE_SLOPE]].T
        # Strips also end where an edge enters another column of the array, so that their middles stand for them.
        edges, columns = ranges(*self._marks[0].searchsorted(np.sort([x0, x0 + (y1 - y0) * slope], 0)))
        crossings = y0[edges] + (self._marks[0][columns] - x0[edges]) / slope[edges]
        heights, widths = self._strips(np.concatenate([cuts, corners, crossings]), self._bounds[:, 1])
        strips, ends = self._stretches(heights)
        ends = ends.clip(*self._walls[:, 0])
        return heights[strips], ends, self._along(heights[strips], ends) * widths[strips]

    def _strips(self, cuts: np.ndarray, limits: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The middles and widths of strips along x, each within one row of the array."""
        cuts = np.unique(np.append(cuts, self._marks[1]).clip(*limits))
        return (cuts[:-1] + cuts[1:]) / 2, np.diff(cuts)

    def _stretches(self, heights: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Those of some lines, lowest first, that are in the polygon: each one's line, and its two ends as (2, n).

        A jagged outline has millions. Neighbouring lines meet nearly the same edges, so a few are sorted as one table.
        """
        first, end = heights.searchsorted(self._edges[:, [EDGE_Y0, EDGE_Y1]].T)
        lines, ends = [np.empty(0, np.intp)], [np.empty((2, 0))]
        for start in range(0, len(heights), step := max(_PAIRS_AT_ONCE // (len(first) + 1), _LINES_MIN)):
            some = np.arange(start, min(start + step, len(heights)))[:, None]
            near = np.flatnonzero(np.maximum(first, start) < np.minimum(end, start + step))
            y0, x0, slope, sign = self._edges[near][:, [EDGE_Y0, EDGE_X0, EDGE_SLOPE, EDGE_SIGN]].T
            meets = (first[near] <= some) & (some < end[near])
            xs = np.where(meets, x0 + (np.where(meets, heights[some], y0) - y0) * slope, np.inf)
            order = (xs.argsort(kind="stable") + (some - start) * len(near)).ravel()
            inside = np.flatnonzero(np.where(meets, sign, 0).take(order).cumsum())
            lines.append(start + inside // max(len(near), 1))
            ends.append(xs.take(order[np.array([inside, inside + 1])]))
        return np.concatenate(lines), np.concatenate(ends, 1)

    def _along(self, heights: np.ndarray, ends: np.ndarray) -> np.ndarray:
        """The integrals of the values, and of their sizes, along stretches of lines. The lowest lines come first."""
        (left, bottom), (right, top), (layers, count, size) = *self._box[:, :2], self._values.shape
        rows, columns = elements_at(heights, bottom, top, count), elements_at(ends, left, right, size)
        beyond, found = (ends - left) / (right - left) * size - columns - 1, np.zeros((2, len(rows)))
        for start in range(0, count, step := max(_SLAB_ELEMENTS // (layers * size), 1)):
            own, slab = slice(*rows.searchsorted([start, start + step])), self._values[:, start : start + step] * 1.0
            at = rows[own] - start, columns[:, own]
            for integrals, flat in zip(found, (slab.mean(0, float), np.abs(slab).mean(0, float)), strict=True):
                integrals[own] = np.diff(flat.cumsum(1)[at] + flat[at] * beyond[:, own], axis=0)[0]
        return found * (right - left) / size


def ranges(first: np.ndarray, end: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For the members of some ranges, end to end: which range each is in, and the member."""
    counts = end - first
    return np.arange(len(counts)).repeat(counts), np.arange(counts.sum()) - (counts.cumsum() - end).repeat(counts)

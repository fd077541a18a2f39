"""Where a region's outline runs among cells: which cells it crosses, and where the region slips between their centres.

A *gap* is a place where a region passes between two neighbouring centres and holds neither, as a thin dike does. Every
corner of a polygon may do that too, so it counts only if the part of the region that it cuts off is long. A small
polygon that holds no centre, among others that do, is also a gap. Nothing here depends on which rank has a cell.
"""

from __future__ import annotations

from collections.abc import Iterator

import numpy as np

from livesteer.commands.polygons import ranges
from livesteer.model.grid import Grid
from livesteer.model.region import Region

SHRUNK = 1 - 1e-6  # A cell is shrunk so, lest an outline that runs along its edge be taken to cross it.
# A gap cuts off more of the outline than a third, within these numbers of cells. So no corner of over 15° makes one.
_CUT_CELLS_MIN, _CUT_CELLS_MAX = 2, 8
_PAIRS_AT_ONCE = 1 << 14


class Outline:
    """The sides of a flat region. They are numbered ring by ring, and polygon by polygon."""

    def __init__(self, region: Region) -> None:
        self.region, polygons = region, region.polygons
        rings = [ring for polygon in polygons for ring in polygon]
        self.starts, self.ends = np.concatenate(rings), np.concatenate([np.roll(it, -1, 0) for it in rings])
        self.ring = np.arange(len(rings)).repeat([len(it) for it in rings])
        self.polygon = np.arange(len(polygons)).repeat([len(it) for it in polygons])[self.ring]
        self.bounds = np.array([(it[0].min(0), it[0].max(0)) for it in polygons])  # of each polygon
        self.lengths = np.hypot(*(self.ends - self.starts).T)
        self._lows, self._highs = np.minimum(self.starts, self.ends), np.maximum(self.starts, self.ends)

    def crossing(self, middles: np.ndarray, halves: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each of some boxes that a side runs through, with that side."""
        found = self._crossing(middles, halves, np.arange(len(middles)), 0, len(self.starts))
        boxes, sides = np.concatenate([np.empty((2, 0), np.intp), *found], 1)
        return boxes, sides

    def _crossing(
        self, middles: np.ndarray, halves: np.ndarray, boxes: np.ndarray, first: int, end: int
    ) -> Iterator[np.ndarray]:
        low, high, count = self._lows[first:end].min(0), self._highs[first:end].max(0), end - first
        meets = (middles + halves > low) & (middles - halves < high)
        kept = np.flatnonzero(meets[:, 0] & meets[:, 1])
        middles, halves, boxes = middles[kept], halves[kept], boxes[kept]
        if count > 1 and count * len(boxes) > _PAIRS_AT_ONCE:
            yield from self._crossing(middles, halves, boxes, first, first + count // 2)
            yield from self._crossing(middles, halves, boxes, first + count // 2, end)
            return
        starts, along = self.starts[first:end, None], (self.ends - self.starts)[first:end, None]
        meets = (middles + halves > self._lows[first:end, None]) & (middles - halves < self._highs[first:end, None])
        reach = np.abs(along[..., 0]) * halves[:, 1] + np.abs(along[..., 1]) * halves[:, 0]
        sides, own = (meets[..., 0] & meets[..., 1] & (np.abs(cross(along, middles - starts)) < reach)).nonzero()
        yield np.array([boxes[own], first + sides])

    def crosses(self, corners: np.ndarray, sides: np.ndarray) -> np.ndarray:
        """Whether each of some sides runs through a convex cell, which is given by its corners in order."""
        middles = corners.mean(1, keepdims=True)
        corners, start, end = (
            (corners - middles) * SHRUNK,
            *[it[sides, None] - middles for it in (self.starts, self.ends)],
        )
        across, edges = cross(end - start, corners - start), np.roll(corners, -1, 1) - corners
        inwards = np.sign(cross(edges, -corners))
        is_beyond = (cross(edges, start - corners) * inwards < 0) & (cross(edges, end - corners) * inwards < 0)
        return (across.min(1) < 0) & (across.max(1) > 0) & ~is_beyond.any(1)

    @np.errstate(all="ignore")
    def gaps(self, links: np.ndarray, sides: np.ndarray, a: np.ndarray, b: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """For each gap, one of the given rows and a position in it.

        Each row has the number of a link between two neighbouring centres, a side that may cross it, and those centres.
        """
        start, end, link = self.starts[sides], self.ends[sides], b - a
        before, after = cross(link, start - a), cross(link, end - a)
        on_side, on_link = before / (before - after), cross(end - start, start - a) / cross(end - start, link)
        rows = np.flatnonzero(((before > 0) != (after > 0)) & (on_link >= 0) & (on_link <= 1))
        rows = rows[~self.region.contains(*a[rows].T) & ~self.region.contains(*b[rows].T)]
        rows = rows[np.lexsort([on_link[rows], self.polygon[sides[rows]], links[rows]])]
        one, other = rows[:-1], rows[1:]
        middles = a[one] + link[one] * (on_link[one] + on_link[other])[:, None] / 2
        is_gap = (links[one] == links[other]) & (self.polygon[sides[one]] == self.polygon[sides[other]])
        at, rings = self.lengths.cumsum()[sides] - (1 - on_side) * self.lengths[sides], self.ring[sides]
        around, apart = np.bincount(self.ring, self.lengths)[rings[one]], np.abs(at[one] - at[other])
        longest = (around / 3).clip(*np.outer([_CUT_CELLS_MIN, _CUT_CELLS_MAX], np.hypot(*link[one].T)))
        is_gap &= (np.minimum(apart, around - apart) > longest) | (rings[one] != rings[other])
        is_gap &= self.region.contains(*middles.T)
        return one[is_gap], middles[is_gap]

    def grid_gaps(self, centres: list[np.ndarray]) -> np.ndarray:
        """A position in each gap among cells with these centres along x and y."""
        found = []
        for axis in (0, 1) if min(map(len, centres)) else ():
            own, lines = centres[axis], centres[1 - axis]
            sides, line = ranges(
                lines.searchsorted(self._lows[:, 1 - axis]), lines.searchsorted(self._highs[:, 1 - axis], "right")
            )
            start, along = self.starts[sides], (self.ends - self.starts)[sides]
            with np.errstate(all="ignore"):
                after = own.searchsorted(
                    start[:, axis] + (lines[line] - start[:, 1 - axis]) / along[:, 1 - axis] * along[:, axis]
                )
            sides, line, after = [it[(after > 0) & (after < len(own))] for it in (sides, line, after)]
            a, b = [np.column_stack([own[it], lines[line]])[:, [axis, 1 - axis]] for it in (after - 1, after)]
            found.append(self.gaps(line * len(own) + after, sides, a, b)[1])
        if found and len(self.bounds) > 1:
            spans = [it.searchsorted(self.bounds[..., axis]) for axis, it in enumerate(centres)]
            xs, ys = [
                it[(span[:, :1] + np.arange(_CUT_CELLS_MIN)).clip(max=len(it) - 1)]
                for it, span in zip(centres, spans, strict=True)
            ]
            is_small = (np.diff(spans)[..., 0] <= _CUT_CELLS_MIN).all(0)
            found.append(self.bounds[is_small & ~self.region.contains(xs[:, None], ys[..., None]).any((1, 2))].mean(1))
        return np.concatenate([np.empty((0, 2)), *found])


def cross(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    return a[..., 0] * b[..., 1] - a[..., 1] * b[..., 0]


def gaps_of_level(grid: Grid, level: int, region: Region, within: np.ndarray | None = None) -> np.ndarray:
    """The level's cells that lie in gaps, as boxes with a first cell and an end: (gaps, 2, dim).

    Only those `within` such a box are sure to be right.
    """
    span, box = grid.span(region.bounds, level), np.reshape(grid.box(region.bounds), (2, 3))
    counts = np.array([grid.values(level, it) for it in range(grid.dim)])
    if region.is_box:  # All of a long box is a gap, if it lies between two rows of centres.
        sizes = span[1] - span[0]
        if sizes.all() or sizes[: len(region.bounds) // 2].max() < _CUT_CELLS_MIN:
            return np.empty((0, 2, grid.dim), np.int64)
        for axis in np.flatnonzero(sizes == 0).tolist():
            is_before = box[:, axis].mean() < grid.edges(level, axis, span[0, axis]) or span[0, axis] == counts[axis]
            span[:, axis] += (-1, 0) if is_before and span[0, axis] else (0, 1)
        return span[None]
    near = span if within is None else span.clip(*within)
    first, end = np.maximum(near[0] - _CUT_CELLS_MAX, 0), np.minimum(near[1] + _CUT_CELLS_MAX, counts)
    places = Outline(region).grid_gaps([grid.centres(level, it, np.arange(first[it], end[it])) for it in (0, 1)])
    edges = [grid.edges(level, it, np.arange(first[it], end[it] + 1)) for it in (0, 1)]
    cells = np.transpose([edges[it].searchsorted(places[:, it], "right") - 1 for it in (0, 1)]) + first[:2]
    cells = np.unique(cells[((cells >= first[:2]) & (cells < end[:2])).all(1)], axis=0)
    found = span[None].repeat(len(cells), 0)
    found[:, 0, :2], found[:, 1, :2] = cells, cells + 1
    return found

"""Where a region's outline runs among cells: which cells it crosses, and where the region slips between their centres.

A *gap* is a place where a region passes between two neighbouring centres and holds neither, as a thin dike does. Every
corner of a polygon may do that too, so it counts only if the part that it cuts off is long and narrow, or may lead on
to another polygon. A small polygon that holds no centre, among others that do, is also a gap. Nothing here depends on
which rank has a cell.
"""

from __future__ import annotations

from collections.abc import Iterator
from copy import copy
from functools import cached_property

import numpy as np

from livesteer.commands.cells import CUT_WORDS, PatchCells, cuts, overlapping
from livesteer.commands.polygons import ranges
from livesteer.model.grid import Grid, grid_of
from livesteer.model.parts import Layout
from livesteer.model.region import Line, Region
from livesteer.model.spec import ObjectSpec

_SHRUNK = 1 - 1e-6  # A cell is shrunk so, lest an outline that runs along its edge be taken to cross it.
_GROWN = 1 + 1e-9  # For a line it is grown instead, so that rounding loses no edge or corner that the line touches.
# The outline that a gap cuts off is longer than so many cells, and than so many times the region's width at the gap.
# So a corner of 20° or more never makes one.
_CUT_CELLS, _CUT_WIDTHS = 3, 6
_MARGIN_CELLS = 8  # beyond a region's or a rank's own, among which gaps are sought
_SMALL_CELLS = 2  # A shape that is only so many cells across is one place, and has no length to leave a hole in.
_PAIRS_AT_ONCE = 1 << 14
_AROUND = 0.625  # A side is near a patch if it comes within this share of the patch's size of its middle.


class Outline:
    """The sides of a flat region. They are numbered ring by ring, and polygon by polygon. A line's rings are open."""

    def __init__(self, region: Region) -> None:
        self.region, polygons = region, region.polygons
        rings = [ring for polygon in polygons for ring in polygon]
        if isinstance(region, Line):
            rings, following = [it[:-1] for it in rings], [it[1:] for it in rings]
        else:
            following = [np.roll(it, -1, 0) for it in rings]
        self.starts, self.ends = np.concatenate(rings), np.concatenate(following)
        self.ring = np.arange(len(rings)).repeat([len(it) for it in rings])
        self.polygon = np.arange(len(polygons)).repeat([len(it) for it in polygons])[self.ring]
        self.bounds = np.array([(it[0].min(0), it[0].max(0)) for it in polygons])  # of each polygon
        self.lengths = np.hypot(*(self.ends - self.starts).T)
        self.lows, self.highs = np.minimum(self.starts, self.ends), np.maximum(self.starts, self.ends)

    @cached_property
    @np.errstate(all="ignore")
    def is_plump(self) -> bool:
        """If so, it has no gap on any mesh. It goes once round its middle, and its sides' lines keep away from that.

        The way round between two places is then at most π/2 (furthest corner / nearest line)² times the straight way.
        """
        starts, ends = self.starts - (middle := self.bounds[0].mean(0)), self.ends - middle
        areas = cross(starts, ends)
        turn = np.arctan2(areas, (starts * ends).sum(1)).sum()
        nearest, furthest = np.nanmin(areas * np.sign(turn) / self.lengths), np.hypot(*starts.T).max()
        return not self.ring[-1] and abs(turn) < 3 * np.pi and furthest < nearest * np.sqrt(2 * _CUT_WIDTHS / np.pi)

    def crossing(self, middles: np.ndarray, halves: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each of some boxes that a side runs through, with that side."""
        ends = np.vstack([(middles - halves).T, -(middles + halves).T])
        found = self._near(ends, np.arange(len(middles)), 0, len(self.starts))
        boxes, sides = np.concatenate(list(found), 1)
        along = (self.ends - self.starts)[sides]
        reach = np.abs(along[:, 0]) * halves[boxes, 1] + np.abs(along[:, 1]) * halves[boxes, 0]
        is_crossed = np.abs(cross(along, middles[boxes] - self.starts[sides])) < reach
        return boxes[is_crossed], sides[is_crossed]

    def _near(self, ends: np.ndarray, boxes: np.ndarray, first: int, end: int) -> Iterator[np.ndarray]:
        """Pairs of a box and one of these sides whose bounds overlap. `ends` has their lows, and minus their highs."""
        limits, count = np.vstack([self.highs[first:end].T, -self.lows[first:end].T]), end - first
        kept = np.flatnonzero((ends < limits.max(1, keepdims=True)).all(0))
        ends, boxes = ends.take(kept, 1), boxes[kept]
        if count > 1 and count * len(boxes) > _PAIRS_AT_ONCE:
            yield from self._near(ends, boxes, first, first + count // 2)
            yield from self._near(ends, boxes, first + count // 2, end)
        else:
            sides, own = np.nonzero((ends[:, None] < limits[..., None]).all(0))
            yield np.array([boxes[own], first + sides])

    def crosses(self, corners: np.ndarray, sides: np.ndarray) -> np.ndarray:
        """Whether each of some sides runs through a convex cell, which is given by its corners in order."""
        middles = corners.mean(1, keepdims=True)
        corners, start, end = (
            (corners - middles) * _SHRUNK,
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
        rows = rows[np.lexsort([on_link[rows], self.polygon[sides[rows]], links[rows]])]
        one, other = rows[:-1], rows[1:]
        middles = a[one] + link[one] * (on_link[one] + on_link[other])[:, None] / 2
        is_gap = (links[one] == links[other]) & (self.polygon[sides[one]] == self.polygon[sides[other]])
        at, rings = self.lengths.cumsum()[sides] - (1 - on_side) * self.lengths[sides], self.ring[sides]
        around, apart = np.bincount(self.ring, self.lengths)[rings[one]], np.abs(at[one] - at[other])
        size, width, cut = np.hypot(*link[one].T), on_link[other] - on_link[one], np.minimum(apart, around - apart)
        leads_on = (cut > size * np.maximum(_CUT_CELLS, _CUT_WIDTHS * width)) | (rings[one] != rings[other])
        if len(self.bounds) > 1:  # A levee may be drawn as many short pieces, whose ends are not free.
            tips = np.flatnonzero(is_gap & ~leads_on)
            own, near = self.crossing(middles[tips], np.outer((cut + size * width)[tips] / 2, (1, 1)))
            leads_on[tips[own[self.polygon[near] != self.polygon[sides[one[tips[own]]]]]]] = True
        is_gap &= leads_on
        if is_gap.any():
            holds = self.region.contains(*np.array([middles[is_gap], a[one[is_gap]], b[one[is_gap]]]).T)
            is_gap[is_gap] = (holds == (True, False, False)).all(1)
        return one[is_gap], middles[is_gap]

    def grid_gaps(self, centres: list[np.ndarray]) -> np.ndarray:
        """A position in each gap among cells with these centres along x and y."""
        found = [np.empty((0, 2))]
        if not min(map(len, centres)):
            return found[0]
        for axis in (0, 1):
            own, lines = centres[axis], centres[1 - axis]
            sides, line = ranges(
                lines.searchsorted(self.lows[:, 1 - axis]), lines.searchsorted(self.highs[:, 1 - axis], "right")
            )
            start, along = self.starts[sides], (self.ends - self.starts)[sides]
            with np.errstate(all="ignore"):
                after = own.searchsorted(
                    start[:, axis] + (lines[line] - start[:, 1 - axis]) / along[:, 1 - axis] * along[:, axis]
                )
            links = line * (len(own) + 1) + after
            _, numbers, counts = np.unique(links, return_inverse=True, return_counts=True)
            kept = (counts[numbers] > 1) & (after > 0) & (after < len(own))
            if not kept.any():
                continue
            sides, line, after = sides[kept], line[kept], after[kept]
            a, b = [np.column_stack([own[it], lines[line]])[:, [axis, 1 - axis]] for it in (after - 1, after)]
            found.append(self.gaps(links[kept], sides, a, b)[1])
        if len(self.bounds) > 1:
            spans = [it.searchsorted(self.bounds[..., axis]) for axis, it in enumerate(centres)]
            xs, ys = [
                it[(span[:, :1] + np.arange(_SMALL_CELLS)).clip(max=len(it) - 1)]
                for it, span in zip(centres, spans, strict=True)
            ]
            is_small = (np.diff(spans)[..., 0] <= _SMALL_CELLS).all(0)
            found.append(self.bounds[is_small & ~self.region.contains(xs[:, None], ys[..., None]).any((1, 2))].mean(1))
        return np.concatenate(found)


class Crossed:
    """The cells of one level that a region's outline runs through, or that a line touches, among some blocks'."""

    @np.errstate(all="ignore")
    def __init__(self, outline: Outline, grid: Grid, blocks: list[PatchCells]) -> None:
        spans, shrunk = np.concatenate([it.spans() for it in blocks]), []
        # Only the columns, rows and layers that exist are numbered. A deep mesh has far more between its patches.
        self._indices = [np.unique(ranges(*np.unique(spans[:, axis], axis=0).T)[1]) for axis in range(grid.dim)]
        self._edges = [
            [grid.edges(blocks[0].level, at, it + end) for end in (0, 1)] for at, it in enumerate(self._indices)
        ]
        for axis, (lows, highs) in enumerate(self._edges):
            margins = (highs - lows) * (1 - _SHRUNK) / 2
            if isinstance(outline.region, Line):
                margins = (highs - lows) * (1 - _GROWN) - grid.slack[axis]
            shrunk.append((lows + margins, highs - margins))
        ((lefts, rights), (bottoms, tops), *layers), bounds = shrunk, outline.region.bounds

        # Each side is followed row by row, through each patch that it comes near.
        across, up = [self._indices[axis].searchsorted(spans[:, axis].T) for axis in (0, 1)]
        low, high = np.array([[lefts[across[0]], bottoms[up[0]]], [rights[across[1] - 1], tops[up[1] - 1]]])
        patches, sides = outline.crossing((low + high).T / 2, (high - low).T * _AROUND)
        within = tops.searchsorted(outline.lows[sides, 1], "right"), bottoms.searchsorted(outline.highs[sides, 1])
        pairs, rows = ranges(*np.clip(within, *up[:, patches]))
        (x, y), (dx, dy) = outline.starts[sides[pairs]].T, (outline.ends - outline.starts)[sides[pairs]].T
        enters, leaves = np.sort(x + dx * ((np.array([bottoms[rows], tops[rows]]) - y) / dy).clip(0, 1), 0)
        within = rights.searchsorted(enters, "right"), lefts.searchsorted(leaves)
        own, columns = ranges(*np.clip(within, *across[:, patches[pairs]]))
        self._width = len(lefts)
        self._numbers = np.append(np.unique(rows[own] * self._width + columns), len(tops) * self._width)
        # Which layers the region holds only in part, if it has a floor and a ceiling.
        self._layers = (layers[0][0] < bounds[2]) | (layers[0][1] > bounds[5]) if len(bounds) == 6 else None

    def boxes(self) -> np.ndarray:
        """The low corners of the cells, seen from above, and then the high ones."""
        places = np.divmod(self._numbers[:-1], self._width)[::-1]
        return np.array([[it[at] for it in self._edges[axis]] for axis, at in enumerate(places)]).transpose(1, 2, 0)

    def among(self, flags: np.ndarray) -> Crossed:
        """There is a flag for each of its `boxes`."""
        fewer = copy(self)
        fewer._numbers = self._numbers[np.append(flags, True)]
        return fewer

    def of(self, block: PatchCells, with_layers: bool) -> np.ndarray:
        """Flags that broadcast to the block's cells."""
        x, y, *z = map(np.searchsorted, self._indices, block.indices())
        numbers = y * self._width + x
        found = self._numbers[self._numbers.searchsorted(numbers)] == numbers
        return found | self._layers[z[0]] if with_layers and self._layers is not None else found


def patches_near(
    spec: ObjectSpec, layout: Layout, outline: Outline, reach: np.ndarray, first_level: int = 0
) -> Iterator[tuple[int, np.ndarray]]:
    """Each level that has patches within `reach` of an outline, along x and y, and their numbers."""
    grid = grid_of(spec)
    wider = np.outer((-1, 1), reach + np.array([grid.thickest(0), grid.thickest(1)]))
    bounds = (np.reshape(outline.region.bounds, (2, 2)) + wider).ravel().tolist()
    near = np.frombuffer(cuts(spec, layout, bounds, 0), np.int64)[::CUT_WORDS]
    for level in range(first_level, layout.level[near].max(initial=-1) + 1):
        own = near[layout.level[near] == level]
        corners = np.array([layout.lo[own], layout.hi[own]])
        low, high = np.stack([grid.edges(level, axis, corners[..., axis]) for axis in (0, 1)], -1)
        if len(own := own[np.unique(outline.crossing((low + high) / 2, (high - low) / 2 + reach)[0])]):
            yield level, own


def touched(spec: ObjectSpec, layout: Layout, line: Region, stacked: bool, stagger: int) -> list[PatchCells]:
    """The cells of each level that a line touches, if only at an edge or a corner, or that an outline crosses."""
    grid, outline, found = grid_of(spec).staggered(stagger), Outline(line), []
    spare = np.array([grid.thinnest(0), grid.thinnest(1)]) / 4
    box = Region(tuple((np.reshape(line.bounds, (2, 2)) + np.outer((-1, 1), spare)).ravel().tolist()))
    reach = np.array([grid.thickest(0), grid.thickest(1)]) if stagger else spare  # A face's box juts out of its patch.
    for _, own in patches_near(spec, layout, outline, reach):
        patches = Layout(layout.level[own], layout.lo[own], layout.hi[own], layout.row[own])
        if blocks := overlapping(spec, patches, box, True, stagger):
            crossed = Crossed(outline, grid, blocks)
            for block in blocks:
                block.keep(crossed.of(block, False))
            found += blocks
    return [it for it in found if it.rows] if stacked else [it for block in found for it in block.apart()]


def cross(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    return a[..., 0] * b[..., 1] - a[..., 1] * b[..., 0]


def gaps_of_level(grid: Grid, level: int, outline: Outline, within: np.ndarray | None = None) -> np.ndarray:
    """The level's cells that lie in gaps, as boxes with a first cell and an end: (gaps, 2, dim).

    Only those `within` such a box are sure to be right.
    """
    if not (region := outline.region).is_box and outline.is_plump:
        return np.empty((0, 2, grid.dim), np.int64)
    span, box = grid.span(region.bounds, level), np.reshape(grid.box(region.bounds), (2, 3))
    counts = np.array([grid.values(level, it) for it in range(grid.dim)])
    if region.is_box:  # All of a long box is a gap, if it lies between two rows of centres.
        sizes = span[1] - span[0]
        if sizes.all() or sizes[: len(region.bounds) // 2].max() < _SMALL_CELLS:
            return np.empty((0, 2, grid.dim), np.int64)
        for axis in np.flatnonzero(sizes == 0).tolist():
            is_before = box[:, axis].mean() < grid.edges(level, axis, span[0, axis]) or span[0, axis] == counts[axis]
            span[:, axis] += (-1, 0) if is_before and span[0, axis] else (0, 1)
        return span[None]
    near = span if within is None else span.clip(*within)
    first, end = np.maximum(near[0] - _MARGIN_CELLS, 0), np.minimum(near[1] + _MARGIN_CELLS, counts)
    places = outline.grid_gaps([grid.centres(level, it, np.arange(first[it], end[it])) for it in (0, 1)])
    edges = [grid.edges(level, it, np.arange(first[it], end[it] + 1)) for it in (0, 1)]
    cells = np.transpose([edges[it].searchsorted(places[:, it], "right") - 1 for it in (0, 1)]) + first[:2]
    cells = np.unique(cells[((cells >= first[:2]) & (cells < end[:2])).all(1)], axis=0)
    found = span[None].repeat(len(cells), 0)
    found[:, 0, :2], found[:, 1, :2] = cells, cells + 1
    return found

"""What each cell takes from an array that is stretched over a box.

A cell's result depends only on its own edges, so it is the same, to the last bit, however the mesh is cut up.
"""

from __future__ import annotations

import math
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from livesteer import _native
from livesteer.commands.cells import PatchCells
from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid
from livesteer.model.region import Region
from livesteer.model.shortfall import Shortfall

MEAN, SURFACE, MAX, MIN, SAMPLE = METHODS = ("mean", "surface", "max", "min", "sample")
CELLS = "cells"  # No resampling: the array has one element for each value of the mesh in the box.
MEANS = (MEAN, SURFACE)  # They write the same values, and only the first promises to keep the integral.
EXTREMES = {MAX: np.fmax, MIN: np.fmin}
_WITHIN = "within"  # This method is the mean, with zeros beyond the array's ends.
_SLAB_ELEMENTS = 1 << 20  # This bounds the temporary arrays of a patch that lies under a large array.
_SLIVER = 1e-6  # An overlap of less than this share of a cell and of an element is rounding.
NOTABLE = 0.01  # An edge is reported if it misplaces this share of the array's integral.


def elements_at(at: np.ndarray, low: float, high: float, size: int, forgives_rounding: bool = True) -> np.ndarray:
    """Along one axis of an array that is stretched from `low` to `high`, the element at each position."""
    share = (at - low) / (high - low)
    if forgives_rounding:
        share += 8 * np.spacing(max(abs(low), abs(high))) / (high - low)
    return np.clip(share * size, 0, size - 1).astype(np.int64)


def magnitude(values: np.ndarray, box: np.ndarray, corners: np.ndarray) -> float:
    """The integral, between two corners, of the absolute values of an array that is stretched between two others."""
    lengths = []
    for axis, size in enumerate(values.shape[::-1]):
        edges = np.linspace(box[0, axis], box[1, axis], size + 1)
        edges[[0, -1]] = -np.inf, np.inf
        lengths.append(np.diff(edges.clip(*corners[:, axis])))
    rows, total = max(_SLAB_ELEMENTS * len(values) // values.size, 1), 0.0
    for at in range(0, len(values), rows):
        slab = np.abs(values[at : at + rows], dtype=np.float64)
        for along in (*lengths[:-1], lengths[-1][at : at + rows]):
            slab = np.einsum("...i,i", slab, along)
        total += float(slab)
    return total


class _Overlaps(NamedTuple):
    """A row of cells along one axis, cut into stretches that each lie in one cell and one element."""

    elements: np.ndarray  # of each stretch
    weights: np.ndarray  # each stretch's share of its cell
    within: np.ndarray  # the same, but 0 for the stretches beyond the array's ends
    starts: np.ndarray  # each cell's first stretch, and then their number
    coverage: np.ndarray  # the share of each cell that the array covers
    covered: bool  # It covers them all, wholly.

    def cut(self, first: int, end: int) -> _Overlaps:
        """Only some of the cells."""
        starts = self.starts[first : end + 1]
        own = slice(starts[0], starts[-1])
        return _Overlaps(
            self.elements[own],
            self.weights[own],
            self.within[own],
            starts - starts[0],
            self.coverage[first:end],
            self.covered,
        )


class Stretched:
    """An array of ([z,] y, x) over a box of six numbers. Beyond its ends it goes on with its outermost elements.

    `radians` is the size of the unit of y, if y is a latitude, and otherwise 0.
    With a `part`, which is a box too, it counts as ending there when its integral is checked.
    """

    def __init__(
        self, grid: Grid, values: np.ndarray, box: list[float], radians: float = 0.0, part: list[float] | None = None
    ) -> None:
        self._grid = grid
        self._values = values
        self._box = box
        self._part = part
        self._radians = radians
        self._known: dict[tuple[int, int, int, int], _Overlaps] = {}
        self._misplacing: dict[int, bool] = {}  # by level

    def sample(self, block: PatchCells, forgives_rounding: bool) -> np.ndarray:
        """The element under each cell's centre. Log formats 1 and 2 did not forgive rounding on an element's edge."""
        box, index = self._box, []
        for axis, centres in enumerate(block.centres()):
            size = self._values.shape[-1 - axis]
            index.append(elements_at(centres, box[axis], box[axis + 3], size, forgives_rounding))
        return self._values[tuple(index[::-1])]

    def one_each(self, block: PatchCells) -> np.ndarray:
        """The elements that are numbered as the cells are, from the first in the box."""
        spans = np.array(block.spans()) - self._span[0][:, None]
        return np.stack([self._values[tuple([slice(*it) for it in own[::-1]])] for own in spans.tolist()])

    def check_one_each(self) -> None:
        if self._values.shape != (shape := tuple((self._span[1] - self._span[0]).tolist()[::-1])):
            raise BadRequest(f"values has shape {self._values.shape}, and the mesh now has {shape} values there")

    @cached_property
    def _span(self) -> np.ndarray:
        return self._grid.span(self._box)

    @np.errstate(all="ignore")
    def reduce(self, block: PatchCells, method: str) -> np.ndarray:
        """The mean, maximum or minimum of the elements that each cell overlaps."""
        return np.stack([self._reduce_patch(axes, method) for axes in self._overlaps(block)])

    def coverage(self, block: PatchCells) -> np.ndarray:
        """The share of each cell that the array covers."""
        return np.stack([math.prod(np.ix_(*[it.coverage for it in axes])) for axes in self._overlaps(block)])

    def lies_in(self, box: Region) -> bool:
        """Whether the box takes all of the array that is over the domain, and so selects no part of it."""
        return bool((self._clipped(self._grid.box(box.bounds)) == self._clipped(self._box)).all())

    @np.errstate(all="ignore")
    def straddled(self, block: PatchCells, box: Region) -> Shortfall | None:
        """Reports the cells on the array's edge that get another integral than the array has in them.

        No rank sees the whole edge, so they are reported if cells of their size would misplace a notable share along
        all of it. That depends on no placement, and finer cells elsewhere only follow the edge more closely.
        """
        found, grid = None, self._grid
        for at, axes in enumerate(self._overlaps(block)):
            if all([it.covered for it in axes]) or not self._misplaces(block.level):
                continue
            selected = box.contains(*[it[at] for it in block.centres()])
            asked, got = self._reduce_patch(axes, _WITHIN), self._reduce_patch(axes, MEAN) * selected
            off = (asked != got) & (math.prod(np.ix_(*[it.coverage for it in axes])) < 1)
            if count := int(np.count_nonzero(off)):
                spans = [np.arange(first, end + 1) for first, end in block.spans()[at]]
                sides = [np.diff(grid.edges(block.level, axis, it)) for axis, it in enumerate(spans)]
                areas = math.prod(np.ix_(*sides[::-1]))
                totals = float((asked * areas)[off].sum()), float((got * areas)[off].sum())
                found += Shortfall(straddling=count, asked=totals[0], changed=totals[1])
        return found

    @cached_property
    def _element(self) -> list[float]:
        """The sides of one element, x first."""
        return [(self._box[axis + 3] - self._box[axis]) / size for axis, size in enumerate(self._values.shape[::-1])]

    def _clipped(self, box: list[float]) -> np.ndarray:
        """The two corners of its part that is within the domain."""
        return np.reshape(box, (2, 3))[:, : self._grid.dim].clip(self._grid.low, self._grid.high)

    def _misplaces(self, level: int) -> bool:
        """Whether moving the array's sides to the nearest edges of this level's cells drops or adds a notable share."""
        if level not in self._misplacing:
            grid = self._grid
            own = self._clipped(self._part or self._box)
            moved = np.empty_like(own)
            for (side, axis), at in np.ndenumerate(own):
                moved[side, axis] = grid.edges(level, axis, grid.first_from(level, axis, at))
            common = np.array([np.maximum(own[0], moved[0]), np.minimum(own[1], moved[1])])
            box = np.reshape(self._box, (2, 3))
            asked, written, kept = [magnitude(self._values, box, it) for it in (own, moved, common)]
            self._misplacing[level] = asked + written - 2 * kept > NOTABLE * asked
        return self._misplacing[level]

    def _overlaps(self, block: PatchCells) -> list[list[_Overlaps]]:
        """For each patch, along each of the array's axes."""
        found = []
        for spans in block.spans():
            keys = [(block.level, axis, first, end) for axis, (first, end) in enumerate(spans)][::-1]
            for key in keys:
                if key not in self._known:
                    self._known[key] = self._along(*key)
            found.append([self._known[key] for key in keys])
        return found

    def _along(self, level: int, axis: int, first: int, end: int) -> _Overlaps:
        size, element, low = self._values.shape[-1 - axis], self._element[axis], self._box[axis]
        grid, origin = self._grid, self._grid.low[axis]
        spacing = grid.thinnest(axis) if axis in grid.marks else grid.by_level[level][1][axis]
        edges = (grid.edges(level, axis, np.arange(first, end + 1)) - low) / element  # in elements, as all that follows
        rounding = 8 * np.spacing(max(abs(low), abs(self._box[axis + 3]), abs(origin)))
        slack = min(_SLIVER * min(element, spacing) + rounding, spacing / 8) / element
        edges = np.where(np.abs(edges - edges.round()) <= slack, edges.round(), edges)
        cuts = np.union1d(edges, np.arange(max(math.ceil(edges[0]), 0), min(math.floor(edges[-1]), size) + 1))
        ends = np.array([0, size])
        if self._part:
            ends = ((np.array(self._part[axis::3]) - low) / element).clip(0, size)
            nearest = cuts[np.abs(cuts - ends[:, None]).argmin(1)]
            ends = np.where(np.abs(nearest - ends) <= slack, nearest, ends)
            cuts = np.union1d(cuts, ends.clip(edges[0], edges[-1]))
        starts, lengths = np.searchsorted(cuts, edges), np.diff(cuts)
        if axis == 1 and self._radians:
            lengths *= np.cos((low + (cuts[:-1] + lengths / 2) * element) * self._radians).clip(1e-12)
        inside, totals = (cuts[:-1] >= ends[0]) & (cuts[1:] <= ends[1]), np.add.reduceat(lengths, starts[:-1])
        weights = lengths / np.repeat(totals, np.diff(starts))
        coverage = np.add.reduceat(lengths * inside, starts[:-1]) / totals
        return _Overlaps(
            cuts[:-1].clip(0, size - 1).astype(np.int64),
            weights,
            weights * inside,
            starts,
            coverage,
            bool(coverage.min() == 1),
        )

    def _reduce_patch(self, axes: list[_Overlaps], method: str) -> np.ndarray:
        cells = len(axes[0].coverage)
        if cells > 1 and math.prod([len(it.elements) for it in axes]) > _SLAB_ELEMENTS:
            halves = axes[0].cut(0, cells // 2), axes[0].cut(cells // 2, cells)
            return np.concatenate([self._reduce_patch([half, *axes[1:]], method) for half in halves])
        data = self._values[tuple([slice(it.elements[0], it.elements[-1] + 1) for it in axes])]
        for at, overlaps in enumerate(axes):
            data = _reduce_axis(data, at, overlaps, method)
        return data


def _reduce_axis(data: np.ndarray, at: int, overlaps: _Overlaps, method: str) -> Any:
    """From the elements along one axis to a value for each cell."""
    starts = overlaps.starts[:-1]
    if method in MEANS and len(starts) < len(overlaps.elements):
        means = np.empty((*data.shape[:at], len(starts), *data.shape[at + 1 :]))
        ends = [
            (it if it.ndim == 3 else it[None]).swapaxes(0, at - data.ndim) for it in (np.asarray(data, float), means)
        ]
        _native.means(ends[0], ends[1], overlaps.elements, overlaps.weights, overlaps.starts)
        return means
    data = data.take(overlaps.elements - overlaps.elements[0], at)
    if method in EXTREMES:
        return EXTREMES[method].reduceat(data, starts, at)
    if method == _WITHIN:
        return np.add.reduceat(data * overlaps.within.reshape(-1, *(1,) * (data.ndim - 1 - at)), starts, at)
    return data

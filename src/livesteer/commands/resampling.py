"""What each cell takes from an array that is stretched over a box.

A cell's result depends only on its own edges, so it is the same, to the last bit, however the mesh is cut up.
"""

from __future__ import annotations

import math
from functools import cached_property, reduce
from typing import NamedTuple

import numpy as np

from livesteer import _native
from livesteer.commands.cells import PatchCells
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import WHOLE_END
from livesteer.model.grid import Grid
from livesteer.model.region import Region
from livesteer.model.shortfall import NOTABLE, Shortfall

MEAN, SURFACE, MAX, MIN, SAMPLE = METHODS = ("mean", "surface", "max", "min", "sample")
CELLS = "cells"  # No resampling: the array has one element for each value of the mesh in the box.
MEANS = (MEAN, SURFACE)  # They write the same values, and only the first promises to keep the integral.
EXTREMES = {MAX: np.fmax, MIN: np.fmin}
_WITHIN = "within"  # This method is the mean, with zeros beyond the array's ends.
_KERNELS = {MEAN: 0, SURFACE: 0, MAX: 1, MIN: 2, _WITHIN: 3}  # as native/resampling.c numbers them
_SLAB_ELEMENTS = 1 << 20  # This bounds the temporary arrays.
_SLIVER = 1e-6  # An overlap of less than this share of a cell and of an element is rounding.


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
    if not all([it.any() for it in lengths]):
        return 0.0
    used = [slice(it[0], it[-1] + 1) for it in map(np.flatnonzero, lengths)]
    values, lengths = values[tuple(used[::-1])], [it[own] for it, own in zip(lengths, used, strict=True)]
    rows, total = max(_SLAB_ELEMENTS * len(values) // values.size, 1), 0.0
    for at in range(0, len(values), rows):
        slab = np.abs(values[at : at + rows], dtype=np.float64)
        for along in (*lengths[:-1], lengths[-1][at : at + rows]):
            slab = np.einsum("...i,i", slab, along)
        total += float(slab)
    return total


class _Overlaps(NamedTuple):
    """Some of a level's cells along one axis, cut into stretches that each lie in one cell and one element.

    The cells between two runs of them count as one.
    """

    cells: np.ndarray  # their numbers, and then that of the next
    elements: np.ndarray  # of each stretch
    weights: np.ndarray  # each stretch's share of its cell
    within: np.ndarray  # the same, but 0 for the stretches beyond the array's ends
    starts: np.ndarray  # each cell's first stretch, and then their number
    coverage: np.ndarray  # the share of each cell that the array covers


_FLAT = np.zeros(1, np.int64), np.ones(1), np.arange(2)  # The kernel takes a 2-D mesh as one layer.


class Stretched:
    """An array of ([z,] y, x) over a box of six numbers. Beyond its ends it goes on with its outermost elements.

    `radians` is the size of the unit of y, if y is a latitude, and otherwise 0.
    With a `part`, which is a box too, it counts as ending there when its integral is checked.
    Call `lay_over` before `reduce`, `coverage`, `on_edge` or `straddled`.
    """

    def __init__(
        self, grid: Grid, values: np.ndarray, box: list[float], radians: float = 0.0, part: list[float] | None = None
    ) -> None:
        self._grid = grid
        self._values = values
        self._box = box
        self._part = part
        self._radians = radians
        self._overlaps: dict[int, list[_Overlaps]] = {}  # by level and axis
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

    def lay_over(self, blocks: list[PatchCells]) -> list[PatchCells]:
        """Work out once how the elements overlap the rows and columns that these blocks have. Gives them back."""
        for level in {it.level for it in blocks}:
            by_axis = zip(*[it.indices() for it in blocks if it.level == level], strict=True)
            cells = [np.unique(np.concatenate(it, axis=None)) for it in by_axis]
            self._overlaps[level] = [self._along(level, axis, np.union1d(it, it + 1)) for axis, it in enumerate(cells)]
        return blocks

    def reduce(self, block: PatchCells, method: str) -> np.ndarray:
        """The mean, maximum or minimum of the elements that each cell overlaps."""
        places, firsts = self._places(block), np.zeros((len(block.rows), 3), np.int64)
        for axis, it in enumerate(places):
            firsts[:, 2 - axis] = it.reshape(len(firsts), -1)[:, 0]
        axes = self._overlaps[block.level][::-1]
        tables = [(it.elements, it.within if method == _WITHIN else it.weights, it.starts) for it in axes]
        values, decoded = self._coded if method in EXTREMES else (self._readable, None)
        found = np.empty(np.broadcast_shapes(*[it.shape for it in places]))
        if len(axes) == 2:
            _native.resample_patches(values[None], found[:, None], [_FLAT, *tables], firsts, _KERNELS[method])
        else:
            _native.resample_patches(values, found, tables, firsts, _KERNELS[method])
        return found if decoded is None else decoded[found.astype(np.intp)]

    @cached_property
    def _readable(self) -> np.ndarray:
        """The array, in a type that the kernel reads."""
        dtype = self._values.dtype
        if dtype.kind == "b":
            return self._values.view(np.uint8)
        return self._values if dtype.isnative and dtype.char not in "eg" else self._values.astype(np.float64)

    @cached_property
    def _coded(self) -> tuple[np.ndarray, np.ndarray | None]:
        """The kernel works in float64. So whole numbers beyond 2^53 go by their places in a sorted list."""
        values = self._readable
        if values.dtype.kind == "f" or values.itemsize < 8 or max(-int(values.min()), int(values.max())) < WHOLE_END:
            return values, None
        listed, places = np.unique(values, return_inverse=True)
        return places.reshape(values.shape), listed

    def coverage(self, block: PatchCells) -> np.ndarray:
        """The share of each cell that the array covers."""
        by_axis = zip(self._overlaps[block.level], self._places(block), strict=True)
        return reduce(np.multiply, [it.coverage[at] for it, at in by_axis])

    def _places(self, block: PatchCells) -> list[np.ndarray]:
        """Those of its `indices` among the level's overlaps."""
        return [it.cells.searchsorted(at) for it, at in zip(self._overlaps[block.level], block.indices(), strict=True)]

    @property
    def covers_domain(self) -> bool:
        return bool((self._clipped(self._part or self._box) == (self._grid.low, self._grid.high)).all())

    def lies_in(self, box: Region) -> bool:
        """Whether the box takes all of the array that is over the domain, and so selects no part of it."""
        return bool((self._clipped(self._grid.box(box.bounds)) == self._clipped(self._box)).all())

    @property
    def follows_cells(self) -> bool:
        """Whether its sides are the domain's, or lie exactly between cells of every level."""
        own = self._clipped(self._part or self._box)
        return self.covers_domain or (not self._grid.stagger and bool((self._moved(0) == own).all()))

    @np.errstate(all="ignore")
    def on_edge(self, block: PatchCells, box: Region) -> tuple[np.ndarray, np.ndarray, np.ndarray] | None:
        """The array's integral in each cell, the one that the cell gets, and whether the edge makes those differ."""
        if (coverage := self.coverage(block)).min() == 1:
            return None
        asked, got = self.reduce(block, _WITHIN), self.reduce(block, MEAN) * box.contains(*block.centres())
        volumes = block.volumes()
        return asked * volumes, got * volumes, (asked != got) & (coverage < 1)

    def straddled(self, block: PatchCells, box: Region) -> Shortfall | None:
        """Reports the cells on the array's edge that get another integral than the array has in them.

        No rank sees the whole edge, so they are reported if cells of their size would misplace a notable share along
        all of it. That depends on no placement, and finer cells elsewhere only follow the edge more closely.
        """
        if not self._misplaces(block.level) or not (edge := self.on_edge(block, box)) or not edge[2].any():
            return None
        asked, got, off = edge
        return Shortfall(straddling=int(off.sum()), asked=float(asked[off].sum()), changed=float(got[off].sum()))

    @cached_property
    def _element(self) -> list[float]:
        """The sides of one element, x first."""
        return [(self._box[axis + 3] - self._box[axis]) / size for axis, size in enumerate(self._values.shape[::-1])]

    def _clipped(self, box: list[float]) -> np.ndarray:
        """The two corners of its part that is within the domain."""
        return np.reshape(box, (2, 3))[:, : self._grid.dim].clip(self._grid.low, self._grid.high)

    def _moved(self, level: int) -> np.ndarray:
        """Its two corners, at the nearest edges of a level's cells."""
        grid, moved = self._grid, self._clipped(self._part or self._box) * 1.0
        for (side, axis), at in np.ndenumerate(moved):
            moved[side, axis] = grid.edges(level, axis, grid.first_from(level, axis, at))
        return moved

    @np.errstate(all="ignore")
    def _misplaces(self, level: int) -> bool:
        """Whether moving the array's sides to the nearest edges of this level's cells drops or adds a notable share."""
        if level not in self._misplacing:
            own, moved = self._clipped(self._part or self._box), self._moved(level)
            common = np.array([np.maximum(own[0], moved[0]), np.minimum(own[1], moved[1])])
            misplaced = self._beyond(own, common) + self._beyond(moved, common)
            self._misplacing[level] = misplaced > 0 and misplaced > NOTABLE * self.magnitude
        return self._misplacing[level]

    @cached_property
    def magnitude(self) -> float:
        """The integral of its absolute values."""
        return magnitude(self._values, np.reshape(self._box, (2, 3)), self._clipped(self._part or self._box))

    def _beyond(self, outer: np.ndarray, inner: np.ndarray) -> float:
        """The magnitude between two boxes. It is taken a strip at a time, so that little of the array is read."""
        box, rest, total = np.reshape(self._box, (2, 3)), outer.copy(), 0.0
        for (side, axis), at in np.ndenumerate(inner):
            strip = rest.copy()
            strip[1 - side, axis] = rest[side, axis] = np.clip(at, *rest[:, axis])
            total += magnitude(self._values, box, strip)
        return total

    def _along(self, level: int, axis: int, cells: np.ndarray) -> _Overlaps:
        size, element, low = self._values.shape[-1 - axis], self._element[axis], self._box[axis]
        grid, origin = self._grid, self._grid.low[axis]
        spacing = grid.thinnest(axis) if axis in grid.marks else grid.by_level[level][1][axis]
        edges = (grid.edges(level, axis, cells) - low) / element  # in elements, as all that follows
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
        elements = cuts[:-1].clip(0, size - 1).astype(np.int64)
        return _Overlaps(cells, elements, weights, weights * inside, starts, coverage)

"""A mesh's geometry: how positions map to cells.

A position is turned into a cell of the finest level once, and into coarser cells by integer division. So patches
that tile the domain also tile any set of samples, whatever the rounding. A position that is a cell's edge to within
rounding, as 2.3 is among cells of 0.1, belongs to the cell that starts there.

Along a stretched axis, finer levels divide each cell of level 0 evenly.
"""

from __future__ import annotations

import math
from bisect import bisect_left
from collections.abc import Sequence
from copy import copy
from functools import cached_property, lru_cache
from typing import Any

import numpy as np
from msgspec import msgpack

from livesteer import _native
from livesteer.model.cover import SIDE, rectangle
from livesteer.model.spec import Coordinates, ObjectSpec, Ratio

_Geometry = tuple[tuple[float, ...], tuple[int, ...], int, Ratio, Coordinates, Coordinates]

# `cell_at` in native/kernels.h must do the same arithmetic with these, to the last bit.
_ROUNDING = 2.0**-49  # of a position's size and the origin's, which covers a few operations on each
_SLACK_MAX = 0.125  # of a cell, for meshes that are nearly as fine as floats are


class Grid:
    """A 2-D mesh is treated as one cell thick. A stretched axis has `marks`, and its spacing is NaN."""

    stagger = 0  # see `staggered`
    _origin: Grid | None = None  # the grid that this one was copied from, whose `native` it shares

    def __init__(
        self,
        domain: tuple[float, ...],
        cells: tuple[int, ...],
        levels: int,
        ratio: Ratio,
        coordset: Coordinates = (),
        centres: Coordinates = (),
    ) -> None:
        self.dim = dim = len(cells)
        self.low, self.high = tuple(map(float, domain[:dim])), tuple(map(float, domain[dim:]))
        ratios = ratio if isinstance(ratio, Sequence) else (ratio,) * (levels - 1)
        # These three are (levels, dim): a level's cells to one of level 0, finest cells to one of its, and their size.
        self.refinement = np.cumprod([np.broadcast_to(it, dim) for it in (1, *ratios)], 0)
        self.scales = self.refinement[-1] // self.refinement
        self.spacing = (extent := np.subtract(self.high, self.low)) / (self.refinement * cells)
        self.counts = tuple([int(count) * finer for count, finer in zip(cells, self.scales[0].tolist(), strict=True)])
        self.density = tuple((self.counts / extent).tolist())
        rounding = (np.abs(self.low) + np.abs(self.high)) * _ROUNDING
        self.slack = np.minimum(rounding, _SLACK_MAX * self.spacing[-1]).tolist()
        self.marks: dict[int, list[np.ndarray]] = {}  # by axis and level: each cell's low edge and centre, then the end
        for axis, edges in enumerate(coordset):
            if edges:
                self.marks[axis] = _marks(edges, centres[axis], self.scales[:, axis].tolist())
                self.spacing[:, axis] = np.nan
        self.finest_edges = {axis: it[-1][::2].copy() for axis, it in self.marks.items()}
        self._halved = {0: self}
        self.by_level = list(zip(self.scales.tolist(), self.spacing.tolist(), strict=True))  # for use without NumPy
        self._count()
        self.area = math.prod(self.counts)
        self.areas_fit = self.area < 1 << 62

    def _count(self) -> None:
        self.cells = (0, 0, 0, *self.counts, *(1,) * (3 - self.dim))  # the whole domain, as a box of finest cells
        self.axes = list(zip(range(self.dim), self.low, self.high, self.density, self.counts, strict=True))

    def __getstate__(self) -> dict[str, Any]:
        """`native` can't be pickled, and is made again when it is needed."""
        return {name: it for name, it in vars(self).items() if name != "native"}

    @cached_property
    def native(self) -> object:
        """As kernels take it."""
        if self._origin:
            return self._origin.native
        zeros, ones = (0,) * (3 - self.dim), (1,) * (3 - self.dim)
        levels = []
        for level, (scale, spacing) in enumerate(self.by_level):
            marks = [self.marks[axis][level].tobytes() if axis in self.marks else b"" for axis in range(3)]
            levels.append(((*scale, *ones), (*spacing, *ones), *marks))
        sizes = (*self.low, *zeros), (*self.high, *ones), (*self.density, *ones), (*self.slack, *zeros)
        return _native.grid(self.dim, *sizes, self.cells[3:], tuple(levels))

    def halved(self, axes: int) -> Grid:
        """For finding samples' cells, where each is cut in two at its centre. Kernels halve `native` themselves."""
        if (grid := self._halved.get(axes)) is None:
            grid = copy(self)
            grid._origin = self
            grid.counts = tuple([it << (axes >> axis & 1) for axis, it in enumerate(self.counts)])
            grid.density = tuple([it * (1 + (axes >> axis & 1)) for axis, it in enumerate(self.density)])
            grid.finest_edges = self.finest_edges | {at: it[-1] for at, it in self.marks.items() if axes >> at & 1}
            grid.spacing = self.spacing * np.divide(self.counts, grid.counts)
            grid._count()
            self._halved[axes] = grid
        return grid

    def staggered(self, stagger: int) -> Grid:
        """One whose `centres` and `edges` are those of a staggered field's values, and of the boxes that they fill."""
        if stagger == self.stagger:
            return self
        grid = copy(self)
        grid._origin, grid.stagger = self, stagger
        return grid

    @property
    def is_regular(self) -> bool:
        """Whether all of a level's values fill boxes of one size."""
        return not (self.marks or self.stagger)

    def index(self, axis: int, position: float) -> int:
        """The finest cell at a position: -1 below the domain, and the count above it."""
        _, low, high, density, count = self.axes[axis]
        if position > high:
            return count
        if axis in self.finest_edges:
            return min(int(self.finest_edges[axis].searchsorted(position + self.slack[axis], "right")), count) - 1
        cells = (position - low) * density
        cells += min((cells + abs(low) * density) * _ROUNDING, _SLACK_MAX)
        return min(int(cells), count - 1) if cells >= 0 else -1

    def indices(self, axis: int, positions: np.ndarray) -> np.ndarray:
        """`index` for many positions."""
        _, low, high, density, count = self.axes[axis]
        if axis in self.finest_edges:
            cells = self.finest_edges[axis].searchsorted(positions + self.slack[axis], "right") - 1.0
        else:
            cells = (positions - low) * density
            cells += np.minimum((cells + abs(low) * density) * _ROUNDING, _SLACK_MAX)
        found = np.minimum(np.floor(cells.clip(-1, count)).astype(np.int64), count - 1)
        found[positions > high] = count
        return found

    def box(self, bounds: Sequence[float]) -> list[float]:
        """A region's bounds as six numbers. A flat region is given the whole height."""
        if len(bounds) == 6:
            return list(bounds)
        x0, y0, x1, y1 = bounds
        return [x0, y0, 0.0, x1, y1, 1.0] if self.dim == 2 else [x0, y0, self.low[2], x1, y1, self.high[2]]

    def reach(self, box: Sequence[float], widened: int = 0) -> list[int] | None:
        """Finest cells around a six-number box, with one to spare for rounding. None if it misses the domain.

        Along the `widened` axes it has half of a coarsest cell more on each side.
        """
        cells = [0, 0, 0, 1, 1, 1]
        for axis, low, high, density, count in self.axes:
            start, end = box[axis::3]
            if start >= high or end <= low:
                return None
            if axis in self.finest_edges:
                first, last = self.index(axis, start) - 1, self.index(axis, end) + 2
            else:
                first, last = int((start - low) * density) - 1, int((end - low) * density) + 2
            if widened >> axis & 1:
                half = (self.by_level[0][0][axis] + 1) // 2
                first, last = first - half, last + half
            cells[axis::3] = first if first > 0 else 0, last if last < count else count
        return cells

    def cover(self, cells: Sequence[int]) -> int:
        """Of a box of finest cells: its low corner, then its exclusive high corner."""
        (x0, y0, _, x1, y1, _), (_, _, _, width, height, _) = cells, self.cells
        return rectangle(x0 * SIDE // width, y0 * SIDE // height, (x1 - 1) * SIDE // width, (y1 - 1) * SIDE // height)

    def centres(self, level: int, axis: int, cells: Any, true: bool = False) -> Any:
        """Where values are, as regions select them. Unless `true`, those on edges are as `selected_at` has them."""
        if not self.stagger >> axis & 1:
            return self._mark(level, axis, 2 * cells + 1)
        at = self._mark(-1, axis, 2 * cells * self.scales[level, axis])
        return at if true else np.minimum(at + self.slack[axis], math.nextafter(self.high[axis], -math.inf))

    def edges(self, level: int, axis: int, cells: Any) -> Any:
        """Where the boxes of these values begin. The one after the last begins at the domain's end."""
        if not self.stagger >> axis & 1:
            return self._mark(level, axis, 2 * cells)
        return self._mark(level, axis, np.clip(2 * cells - 1, 0, 2 * self.values(level, axis) - 2))

    def values(self, level: int, axis: int) -> int:
        """How many a level has across the domain."""
        return self.counts[axis] // self.by_level[level][0][axis] + (self.stagger >> axis & 1)

    def thinnest(self, axis: int) -> float:
        """The size of the smallest cell."""
        return float(np.diff(self.finest_edges[axis]).min() if axis in self.marks else self.spacing[-1, axis])

    def thickest(self, axis: int) -> float:
        """The size of the largest cell."""
        return float(np.diff(self.marks[axis][0][::2]).max() if axis in self.marks else self.spacing[0, axis])

    def first_from(self, level: int, axis: int, bound: float) -> int:
        """The first value that a region which starts at a bound holds."""
        return bisect_left(range(self.values(level, axis)), bound, key=lambda at: self.centres(level, axis, at))

    def span(self, bounds: Sequence[float], level: int = 0) -> np.ndarray:
        """A level's first value in a box, and the one after its last, as (2, dim)."""
        box, axes = self.box(bounds), range(self.dim)
        return np.array([[self.first_from(level, axis, box[side + axis]) for axis in axes] for side in (0, 3)])

    def _mark(self, level: int, axis: int, halves: Any) -> Any:
        if axis in self.marks:
            return self.marks[axis][level][halves]
        return self.low[axis] + halves / 2 * self.spacing[level, axis]

    def centre(self, level: int, cell: Sequence[int], halved: int = 0, placed: int = 0) -> list[float]:
        """Of the level's cell that holds a finest one, or along the `halved` axes a half of one.

        Along the `placed` axes it is that cell's nearer edge.
        """
        low, (scale, spacing) = self.low, self.by_level[level]
        if placed or self.marks:
            halves = [(cell[axis] << (~halved >> axis & 1)) // scale[axis] for axis in range(self.dim)]
            nearest = [it + it % 2 if placed >> axis & 1 else it | 1 for axis, it in enumerate(halves)]
            return [float(self._mark(level, axis, it)) for axis, it in enumerate(nearest)]
        x, y = (cell[0] >> (halved & 1)) // scale[0], (cell[1] >> (halved >> 1 & 1)) // scale[1]
        centre = [low[0] + (x + 0.5) * spacing[0], low[1] + (y + 0.5) * spacing[1]]
        if self.dim == 3:
            centre.append(low[2] + ((cell[2] >> (halved >> 2)) // scale[2] + 0.5) * spacing[2])
        return centre


def _marks(edges: Sequence[float], centres: Sequence[float], scales: list[int]) -> list[np.ndarray]:
    coarse, found = np.array(edges), []
    finest = np.append(coarse[:-1, None] + np.diff(coarse)[:, None] * (np.arange(scales[0]) / scales[0]), edges[-1])
    for own in [finest[::scale] for scale in scales]:
        found.append(marks := np.empty(2 * len(own) - 1))
        marks[::2], marks[1::2] = own, centres or (own[:-1] + own[1:]) / 2
    return found


make_grid = lru_cache(256)(Grid)


def grid_of(spec: ObjectSpec) -> Grid:
    return make_grid(spec.domain, spec.cells, spec.levels, spec.ratio, spec.coordset, spec.centres)


def geometry_of(spec: ObjectSpec) -> bytes:
    """All that a client needs to make the same grid."""
    domain = list(map(float, spec.domain))
    return msgpack.encode((domain, spec.cells, spec.levels, spec.ratio, spec.coordset, spec.centres))


@lru_cache(256)
def grid_from(geometry: bytes) -> Grid:
    return make_grid(*msgpack.decode(geometry, type=_Geometry))

"""Finds a rank's cells in a box with a few array calls, and with none if the rank holds nothing near it.

The arithmetic for a centre is that of `Grid.centres`, so the cells are exactly those that `Region.contains` selects.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from livesteer.model.grid import Grid
from livesteer.model.parts import Layout

Cut = tuple[slice, ...]  # of a patch's interior, x last


class Centres:
    """The first and last cell centre of each patch of a layout, by axis."""

    def __init__(self, grid: Grid, layout: Layout) -> None:
        self._grid, self._layout = grid, layout
        dim, spacing = grid.dim, grid.spacing.take(layout.level, 0).T
        # Last centres, then first centres negated, so that one comparison tests every side.
        self._table = table = np.empty((2 * dim, len(layout.level)))
        np.subtract(layout.hi.T, 0.5, table[:dim])
        np.add(layout.lo.T, 0.5, table[dim:])
        both = table.reshape(2, dim, -1)
        both *= spacing
        both += grid.axes[0, :dim, None]
        np.negative(both[1], both[1])
        self._outer = np.maximum.reduce(table, 1, initial=-math.inf).tolist()

    def misses(self, bounds: Sequence[float]) -> bool:
        """True only if no cell is in the box."""
        outer, dim, far = self._outer, self._grid.dim, len(bounds) // 2
        return (
            outer[0] < bounds[0]
            or outer[1] < bounds[1]
            or -outer[dim] >= bounds[far]
            or -outer[dim + 1] >= bounds[far + 1]
        )

    def select(self, bounds: Sequence[float]) -> tuple[list[int], list[Cut]]:
        """The rows of the patches with a cell in the box, and the cuts of the first few: the rest are whole."""
        dim, layout = self._grid.dim, self._layout
        far = len(bounds) // 2
        low, high = [*bounds[:far], -math.inf][:dim], [*bounds[far:], math.inf][:dim]
        least = np.array([*low, *[math.nextafter(-edge, math.inf) for edge in high]])
        near = np.logical_and.reduce(self._table >= least[:, None]).nonzero()[0]
        if not len(near):
            return [], []
        # A patch is whole if its last centres are below the high corner, and its first ones are not below the low.
        cut = np.logical_or.reduce(self._table.take(near, 1) > -least[[*range(dim, 2 * dim), *range(dim)], None])
        edge = near[cut]
        rows, cuts = [], []
        spans: dict[int, list[tuple[int, int]]] = {}
        columns = [column.take(edge, 0).tolist() for column in (layout.row, layout.level, layout.lo, layout.hi)]
        for row, level, lo, hi in zip(*columns, strict=True):
            if level not in spans:
                spans[level] = [
                    (self._first(level, axis, low[axis]), self._first(level, axis, high[axis])) for axis in range(dim)
                ]
            slices: Cut = ()
            for (first, end), start, stop in zip(spans[level], lo, hi, strict=True):
                if first == end or first >= stop or end <= start:
                    break
                slices = (slice(first - start if first > start else 0, end - start), *slices)
            else:
                rows.append(row)
                cuts.append(slices)
        return rows + layout.row.take(near[~cut]).tolist(), cuts

    def _first(self, level: int, axis: int, edge: float) -> int:
        """The first cell of a level whose centre is not below `edge`, or the number of cells if there is none."""
        grid = self._grid
        origin, spacing = grid.low[axis], grid.spacing.item(level, axis)
        count = grid.counts[axis] // grid.scales.item(level)
        cell = int(min(max((edge - origin) / spacing + 0.5, 0), count))
        while cell and origin + (cell - 0.5) * spacing >= edge:
            cell -= 1
        while cell < count and origin + (cell + 0.5) * spacing < edge:
            cell += 1
        return cell


centres_of = lru_cache(8)(Centres)

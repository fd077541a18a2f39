"""Finds a rank's cells in many boxes with a few array calls, and with none if the rank holds nothing near them.

The arithmetic for a centre is that of `Grid.centres`, so the cells are exactly those that `Region.contains` selects.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import islice
from typing import Any

import numpy as np
from msgspec import Struct

from livesteer.model.grid import Grid
from livesteer.model.parts import Layout

Cut = tuple[int | slice, ...]  # of stacked interiors: a row, then slices with x last
_Axis = tuple[int, float, float, int]  # its number, origin, spacing and count of cells, at one level
_SIGNS = {dim: np.repeat([[1.0], [-1.0]], dim, 0) for dim in (2, 3)}
_ACROSS = {dim: np.roll(np.arange(2 * dim), dim) for dim in (2, 3)}


class Selection(Struct, frozen=True, gc=False):
    """What one box selects. `pieces` counts the patches with a cell in it, whether they are listed or not."""

    pieces: int
    cuts: list[Cut]
    rows: list[int]  # that it holds all of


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

    def select(self, boxes: Sequence[Sequence[float]], hiding: Sequence[bool]) -> list[Selection]:
        """A box that is `hiding` takes the patches that it holds all of out of the earlier boxes' lists, mostly.

        This needs memory for each box times each patch.
        """
        dim, layout, count = self._grid.dim, self._layout, len(boxes)
        # The least that each row of the table may be if a patch is near, and the most if it is whole.
        edges = np.array(boxes, np.float64).T
        np.nextafter(edges[dim:], -math.inf, edges[dim:])
        least = edges * _SIGNS[dim]
        most = np.negative(least[_ACROSS[dim]])
        near = np.logical_and.reduce(self._table[:, None] >= least[:, :, None]).ravel().nonzero()[0]
        if not len(near):
            return [Selection(0, [], [])] * count
        box, patch = np.divmod(near, len(layout.row))
        whole = np.logical_and.reduce(self._table.take(patch, 1) <= most.take(box, 1))
        hidden = [0] * count
        if any(hiding[1:]):
            covers, last = whole & np.array(hiding).take(box), np.zeros(len(layout.row), np.int64)
            np.maximum.at(last, patch[covers], box[covers])
            # A thin box can pass between a patch's centres, and only its cuts tell.
            thin = np.logical_or.reduce(most[:dim] - least[:dim] < 2 * self._grid.spacing[0, :, None])
            listed = (box >= last.take(patch)) | thin.take(box)
            hidden = np.bincount(box[~listed], minlength=count).tolist()
            box, patch, whole = box[listed], patch[listed], whole[listed]
        edge, rows = patch[~whole], iter(layout.row.take(patch[whole]).tolist())
        columns = [column.take(edge, 0).tolist() for column in (layout.row, layout.level, layout.lo)]
        patches, selections = zip(*columns, strict=True), []
        counts = np.bincount(2 * box + whole, minlength=2 * count).tolist()
        for bounds, unlisted, some, all_of in zip(boxes, hidden, counts[::2], counts[1::2], strict=True):
            cuts = self._cut(bounds, islice(patches, some)) if some else []
            selections.append(Selection(unlisted + len(cuts) + all_of, cuts, list(islice(rows, all_of))))
        return selections

    def _cut(self, bounds: Sequence[float], patches: Iterable[tuple[Any, ...]]) -> list[Cut]:
        """Each patch has a centre on or after the low corner, and one before the high corner."""
        cuts: list[Cut] = []
        levels: dict[int, list[tuple[int, int, int]]] = {}
        for row, level, lo in patches:
            if level not in levels:
                levels[level] = _spans(_axes_of(self._grid, level), bounds)
            cut: list[int | slice] = [row]
            for axis, first, end in levels[level]:
                start = lo[axis]
                cut.append(slice(first - start if first > start else 0, end - start))
            if len(cut) > 1:
                cuts.append(tuple(cut))
        return cuts


@lru_cache(256)
def _axes_of(grid: Grid, level: int) -> list[_Axis]:
    spacing, scale = grid.spacing[level].tolist(), grid.scales.item(level)
    return [(axis, grid.low[axis], spacing[axis], grid.counts[axis] // scale) for axis in reversed(range(grid.dim))]


def _spans(axes: list[_Axis], bounds: Sequence[float]) -> list[tuple[int, int, int]]:
    """Each axis, with a box's first cell and its end. Empty if the box has no cell."""
    spans, dim = [], len(axes)
    for axis, origin, spacing, count in axes:
        first, end = _first(origin, spacing, count, bounds[axis]), _first(origin, spacing, count, bounds[axis + dim])
        if first == end:
            return []
        spans.append((axis, first, end))
    return spans


def _first(origin: float, spacing: float, count: int, edge: float) -> int:
    """The first cell whose centre is not below `edge`, or the number of cells if there is none."""
    guess = (edge - origin) / spacing + 0.5
    cell = 0 if guess < 0 else count if guess > count else int(guess)
    while cell and origin + (cell - 0.5) * spacing >= edge:
        cell -= 1
    while cell < count and origin + (cell + 0.5) * spacing < edge:
        cell += 1
    return cell


centres_of = lru_cache(8)(Centres)

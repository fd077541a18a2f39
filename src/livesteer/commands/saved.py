"""What each cell takes from a gather that is put back on the mesh that it came from.

A cell takes its own saved value. If a regrid has made it since, it takes that of the saved cells which covered all of
it. Any other has no value, and is left alone. On a nested mesh, a saved cell that lay under finer ones may be stale.
So if none covers it now, it takes the finest values that were saved over it, and a face or vertex has no value.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from functools import cache, cached_property, partial

import numpy as np

from livesteer.commands.cells import PatchCells
from livesteer.commands.resampling import MAX, MEANS, MIN
from livesteer.model.errors import BadRequest
from livesteer.model.grid import Grid
from livesteer.model.parts import Layout
from livesteer.model.staggering import extras

Taken = tuple[np.ndarray, np.ndarray]  # some cells' values, and which of those are known


def checked_sizes(grid: Grid, table: np.ndarray, count: int) -> np.ndarray:
    """How many values each row of `patches` has. Raises BadRequest unless they fit the mesh, and add up to `count`."""
    level, lo, hi = table[:, 0], table[:, 1 : 1 + grid.dim], table[:, 1 + grid.dim :]
    is_on_mesh = table.min() >= 0 and level.max() < len(grid.scales) and (lo < hi).all()
    if not is_on_mesh or (hi > grid.counts // grid.scales[level.astype(np.int64)]).any():
        raise BadRequest("patches has a row that is no box of this mesh")
    sizes = (hi + extras(grid.stagger, grid.dim) - lo).prod(1, dtype=np.float64)
    if sizes.sum() != count:
        raise BadRequest(f"patches have {sizes.sum():.0f} cells in all, and there are {count} values")
    return sizes


class SavedPatches:
    """`table` has a row of level, lo and hi for each patch. `values` and `known` have their cells end to end.

    `method` says what a cell takes of finer ones. `radians` is the unit of y, if that is a latitude.
    `finer` has such rows, end to end, for the present patches above level 0 near the region, if those hide others.
    """

    def __init__(
        self,
        grid: Grid,
        layout: Layout,
        table: np.ndarray,
        values: np.ndarray,
        known: np.ndarray | None,
        method: str,
        radians: float,
        finer: np.ndarray | None = None,
    ) -> None:
        self._grid, self._method, self._radians = grid, method, radians
        self._table = table = table.astype(np.int64, copy=False)
        self._own = np.column_stack([layout.level, layout.lo, layout.hi])
        self._level, self._lo, hi = table[:, 0], table[:, 1 : 1 + grid.dim], table[:, 1 + grid.dim :]
        self._starts = np.append(0, checked_sizes(grid, table, values.size).cumsum()).astype(np.int64)
        self._end = hi + extras(grid.stagger, grid.dim)
        self._values = values.reshape(-1)
        self._known = np.broadcast_to(True, values.size) if known is None else known.reshape(-1)
        finer = table if finer is None else finer.reshape(-1, table.shape[1])
        gone = table[:0] if finer is table else table[~np.isin(_as_words(table), _as_words(finer))]
        self._gone, self._finer = [cache(partial(_Shadows, grid, it)) for it in (gone, finer)]  # by level

    def take(self, block: PatchCells) -> Taken:
        found = []
        for patch, spans in zip(block.patches, np.array(block.spans()), strict=True):
            # A face that two patches share goes back to each as that patch had it.
            if (same := self._same(self._own[patch], *spans.T)) is not None:
                found.append(self._cut(same, *spans.T))
            else:
                found.append(self._regridded(block.level, *spans.T))
            if (gone := self._gone(block.level)).width and (was_hidden := gone.within(*spans.T)).any():
                is_uncovered = was_hidden & ~self._finer(block.level).within(*spans.T)
                found[-1] = self._uncovered(found[-1], is_uncovered, block.level, *spans.T)
        return np.stack([it[0] for it in found]), np.stack([it[1] for it in found]) != 0

    def _uncovered(self, own: Taken, chosen: np.ndarray, level: int, first: np.ndarray, end: np.ndarray) -> Taken:
        if self._grid.stagger or not chosen.any():
            return own[0], np.logical_and(own[1], ~chosen)
        finest_first = [it for it in reversed(self._by_level) if it > level]
        _, (values, known), is_filled = next(self._from_finer(level, finest_first, first, end))
        return np.where(chosen, values, own[0]), np.where(chosen, known & is_filled, own[1])

    def _same(self, own: np.ndarray, first: np.ndarray, end: np.ndarray) -> int | None:
        """The saved patch that is this one of the rank's, or a part of it that has all these cells."""
        if (same := self._unchanged.get(own.tobytes())) is not None or own[0] not in self._by_level:
            return same
        near, (lo, hi) = self._near(own.item(0), first, end), np.split(own[1:], 2)
        has_all = (self._lo[near] <= first) & (self._end[near] >= end)
        is_part = (self._lo[near] >= lo) & (self._table[near, -len(hi) :] <= hi)
        return next(iter(near[(has_all & is_part).all(1)].tolist()), None)

    def _near(self, level: int, first: np.ndarray, end: np.ndarray) -> np.ndarray:
        """The saved patches of a level that meet a box."""
        patches, lefts, width = self._by_level[level]
        near = patches[slice(*lefts.searchsorted([first[0] - width + 1, end[0]]))]
        return near[((self._lo[near] < end) & (self._end[near] > first)).all(1)]

    @cached_property
    def _unchanged(self) -> dict[bytes, int]:
        """The numbers of the saved patches that may be this rank's own still, by their rows."""
        weights = 1_000_003 ** np.arange(self._table.shape[1])
        likely = np.flatnonzero(np.isin(self._table @ weights, self._own @ weights))
        return {self._table[it].tobytes(): it for it in likely.tolist()}

    @cached_property
    def _by_level(self) -> dict[int, tuple[np.ndarray, np.ndarray, int]]:
        """Each level's patches in order of their first x, those x, and the greatest width. The coarsest comes first."""
        order, found = np.lexsort([self._lo[:, 0], self._level]), {}
        for own in np.split(order, np.flatnonzero(np.diff(self._level[order])) + 1):
            found[int(self._level[own[0]])] = own, self._lo[own, 0], int((self._end[own, 0] - self._lo[own, 0]).max())
        return found

    def _cut(self, patch: int, first: np.ndarray, end: np.ndarray) -> Taken:
        lo, own = self._lo[patch], slice(*self._starts[patch : patch + 2])
        shape, box = (self._end[patch] - lo)[::-1], _box(first - lo, end - lo)
        return self._values[own].reshape(shape)[box], self._known[own].reshape(shape)[box]

    def _within(self, level: int, first: np.ndarray, end: np.ndarray) -> Iterator[tuple[np.ndarray, np.ndarray, Taken]]:
        """The corners and cells of each part of a box that a saved patch of its level holds."""
        for patch in self._near(level, first, end).tolist():
            low, high = np.maximum(self._lo[patch], first), np.minimum(self._end[patch], end)
            yield low, high, self._cut(patch, low, high)

    def _regridded(self, level: int, first: np.ndarray, end: np.ndarray) -> Taken:
        """From its own level, or else the nearest finer one, or else the nearest coarser one."""
        shape = (end - first)[::-1]
        values, (known, settled) = np.zeros(shape, self._values.dtype), np.zeros((2, *shape), bool)
        levels = [it for it in self._by_level if it == level or not self._grid.stagger]  # A face covers no other.
        sources = [self._from_coarser(level, it, first, end) for it in levels[::-1] if it <= level]
        sources.insert(level in levels, self._from_finer(level, [it for it in levels if it > level], first, end))
        for source in sources:
            for box, (cells, are_known), covered in source if not settled.all() else ():
                new = covered & ~settled[box]
                np.copyto(values[box], cells, "unsafe", new)
                np.copyto(known[box], are_known, "unsafe", new)
                settled[box] |= new
        return values, known

    def _from_coarser(
        self, level: int, source: int, first: np.ndarray, end: np.ndarray
    ) -> Iterator[tuple[tuple[slice, ...], Taken, np.ndarray]]:
        ratio = self._grid.scales[source] // self._grid.scales[level]
        for low, high, (values, known) in self._within(source, first // ratio, -(-end // ratio)):
            start, stop = np.maximum(low * ratio, first), np.minimum(high * ratio, end)
            index = _parents(start, stop, ratio, low)
            yield _box(start - first, stop - first), (values[index], known[index]), np.array(True)

    def _from_finer(
        self, level: int, sources: list[int], first: np.ndarray, end: np.ndarray
    ) -> Iterator[tuple[tuple[slice, ...], Taken, np.ndarray]]:
        """Patches of several levels may tile a cell. Where levels are nested, the first of `sources` counts."""
        grid, shape = self._grid, (end - first)[::-1]
        filled, weight, total = np.zeros((3, *shape))
        least, most, sample = np.zeros((3, *shape), self._values.dtype)
        known, seen = np.ones(shape, bool), np.empty((0, 2, grid.dim), np.int64)
        for source in sources:
            ratio, earlier = grid.scales[level] // grid.scales[source], seen
            for low, high, (values, are_known) in self._within(source, first * ratio, end * ratio):
                own = np.ix_(*map(np.arange, low[::-1], high[::-1]))
                counts = np.ones(values.shape, bool)  # unless a patch of an earlier level has the place
                for start, stop in np.clip(earlier // grid.scales[source], low, high):
                    counts[_box(start - low, stop - low)] = False
                seen = np.append(seen, [[low, high] * grid.scales[source]], 0)
                index = tuple([np.broadcast_to(it, values.shape)[counts] for it in _parents(low, high, ratio, first)])
                cosines = np.cos(grid.centres(source, 1, own[-2]) * self._radians)
                shares, values = np.broadcast_to(cosines / ratio.prod(), counts.shape)[counts], values[counts]
                is_central = math.prod([it % by == by // 2 for it, by in zip(own, ratio[::-1], strict=True)])
                for array, chosen in ((sample, np.asarray(is_central, bool)[counts]), (least, filled[index] == 0)):
                    array[tuple([it[chosen] for it in index])] = values[chosen]
                np.copyto(most, least, where=filled == 0)
                np.minimum.at(least, index, values)
                np.maximum.at(most, index, values)
                np.logical_and.at(known, index, are_known[counts])
                for array, more in ((filled, 1 / ratio.prod()), (weight, shares), (total, shares * values)):
                    np.add.at(array, index, more)
        mean = (total / np.maximum(weight, 1e-300)).clip(least, most) if self._method in MEANS else sample
        yield _box(0 * first, end - first), ({MAX: most, MIN: least}.get(self._method, mean), known), filled > 1 - 1e-9


class _Shadows:
    """A level's cells whose centres lie under the finer of some patches."""

    def __init__(self, grid: Grid, table: np.ndarray, level: int) -> None:
        table = table[table[:, 0] > level]
        ratio, more = grid.refinement[table[:, 0]] // grid.refinement[level], np.array(extras(grid.stagger, grid.dim))
        (lo, hi), shift = np.hsplit(table[:, 1:], 2), np.where(more, ratio - 1, (ratio - 1) // 2)
        lo, hi = (lo + shift) // ratio, (hi + more + shift) // ratio
        order = lo[:, 0].argsort()
        self._lo, self._hi, self._lefts = lo[order], hi[order], lo[order, 0]
        self.width = int((hi - lo)[:, 0].max(initial=0))

    def within(self, first: np.ndarray, end: np.ndarray) -> np.ndarray:
        near = slice(*self._lefts.searchsorted([first[0] - self.width + 1, end[0]]))
        lo, hi = np.maximum(self._lo[near], first) - first, np.minimum(self._hi[near], end) - first
        found = np.zeros((end - first)[::-1], bool)
        for patch in np.flatnonzero((lo < hi).all(1)).tolist():
            found[_box(lo[patch], hi[patch])] = True
        return found


def _as_words(table: np.ndarray) -> np.ndarray:
    """Each row as one value."""
    return np.ascontiguousarray(table).view(f"V{8 * table.shape[1]}").ravel()


def _box(first: np.ndarray, end: np.ndarray) -> tuple[slice, ...]:
    return tuple(map(slice, first[::-1].tolist(), end[::-1].tolist()))


def _parents(first: np.ndarray, end: np.ndarray, ratio: np.ndarray, origin: np.ndarray) -> tuple[np.ndarray, ...]:
    """For each cell of a box, the index of the coarser one that holds it, in an array that begins at `origin`."""
    return np.ix_(*[np.arange(first[it], end[it]) // ratio[it] - origin[it] for it in range(len(first))][::-1])

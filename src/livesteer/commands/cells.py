"""Finds a rank's cells in a region, as blocks that can each be read and written with one index.

A cell is in a region if its centre is, by the arithmetic of `Grid.centres` and `Region.contains`. The work grows with
the cells within the region's bounds, and not with the patches that hold them. With a stagger, a "cell" is a face or a
vertex. Each patch that has one selects it alike, so all its copies are written, with no messages.
"""

from __future__ import annotations

import math
import operator
import struct
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np

from livesteer import _native
from livesteer.model.grid import Grid, grid_of
from livesteer.model.parts import Layout
from livesteer.model.region import Region
from livesteer.model.remote import Remote
from livesteer.model.spec import ObjectSpec

BLOCK_CELLS_MAX = 1 << 14  # unless one patch has more: they stay in a core's cache, and malloc keeps their pages
CUT_WORDS = 8
_NEARLY_HALF = 0.5 - 1e-9  # of a cell, so that one which only touches a box is not taken to overlap it
Cut = tuple[int, ...]  # a level, then the first cell and the end along each axis, from a patch's corner and x first


class PatchCells:
    """The same cells of some patches of one level. `mask` says which the region holds, unless it holds them all."""

    __slots__ = ("_cut", "_grid", "_layout", "_slices", "mask", "patches", "rows", "rows_max")

    def __init__(self, grid: Grid, layout: Layout, cut: Cut, stacked: bool) -> None:
        self._grid, self._layout, self._cut = grid, layout, cut
        self.patches: list[int] = []
        self.rows: list[int] = []
        self.mask: Any = True
        self._slices: tuple[slice, ...] = ()
        self.rows_max = BLOCK_CELLS_MAX // math.prod(map(operator.sub, cut[2::2], cut[1::2])) if stacked else 1

    def within(self, ghosts: tuple[int, ...]) -> PatchCells:
        """Call it before `read` and `write`, with the ghosts of the field that they are for."""
        by_axis = zip(self._cut[1::2], self._cut[2::2], ghosts, strict=True)
        self._slices = tuple([slice(first + it, end + it) for first, end, it in by_axis])[::-1]
        return self

    @property
    def level(self) -> int:
        return self._cut[0]

    def spans(self) -> list[list[list[int]]]:
        """For each patch and each axis, x first: the first cell and the end, counted across the whole level."""
        return (self._layout.lo[self.patches][:, :, None] + np.reshape(self._cut[1:], (-1, 2))).tolist()

    def patch_ends(self) -> np.ndarray:
        return self._layout.hi[self.patches]

    def volumes(self) -> Any:
        """Those of its cells, or their areas in 2-D. It is one number if they are all alike."""
        if self._grid.is_regular:
            return math.prod(self._grid.by_level[self.level][1])
        edges = partial(self._grid.edges, self.level)
        return math.prod([edges(axis, it + 1) - edges(axis, it) for axis, it in enumerate(self.indices())])

    def centres(self) -> list[np.ndarray]:
        """The cells' x, y and perhaps z, each of which broadcasts to (patches, [z,] y, x)."""
        return [self._grid.centres(self.level, axis, it) for axis, it in enumerate(self.indices())]

    def indices(self) -> list[np.ndarray]:
        """The same for their numbers along each axis, counted across the whole level."""
        dim, cut, corners, found = self._grid.dim, self._cut, self._layout.lo[self.patches], []
        for axis in range(dim):
            shape = [len(corners)] + [1] * dim
            shape[-1 - axis] = -1
            found.append((corners[:, axis, None] + np.arange(cut[1 + 2 * axis], cut[2 + 2 * axis])).reshape(shape))
        return found

    def keep(self, mask: np.ndarray) -> None:
        mask = mask if self.mask is True else mask & self.mask
        hit = mask.reshape(len(mask), -1).any(1)
        self.patches, self.rows = (np.compress(hit, it).tolist() for it in (self.patches, self.rows))
        self.mask = mask[hit]

    def apart(self) -> Iterator[PatchCells]:
        """A block for each patch of one that has a mask."""
        for patch, row, mask in zip(self.patches, self.rows, self.mask[:, None], strict=True):
            it = object.__new__(PatchCells)
            it._grid, it._layout, it._cut, it._slices = self._grid, self._layout, self._cut, self._slices
            it.patches, it.rows, it.mask = [patch], [row], mask
            yield it

    def is_copied(self, storage: Any) -> bool:
        """Whether `read` gives a copy, which `write` puts back, and not a view."""
        return len(self.rows) > 1 or isinstance(storage, Remote)

    def read(self, storage: Any) -> np.ndarray:
        if not self.is_copied(storage):
            return storage[self.rows[0]][(None, *self._slices)]
        return storage[(self.rows, *self._slices)]

    def write(self, storage: Any, cells: np.ndarray | float) -> None:
        if self.is_copied(storage):
            storage[(self.rows, *self._slices)] = cells


def cuts(spec: ObjectSpec, layout: Layout, bounds: Sequence[float], stagger: int) -> bytes:
    """Each patch that has a centre in a box, and then its `Cut`, in `CUT_WORDS` int64."""
    grid = grid_of(spec)
    return _native.cut(grid.native, layout.level, layout.lo, layout.hi, grid.box(bounds), stagger)


def blocks(spec: ObjectSpec, layout: Layout, region: Region, stacked: bool, stagger: int) -> list[PatchCells]:
    """Patches share a block only if the field is `stacked` in one array."""
    grid, found = grid_of(spec).staggered(stagger), []
    filling: dict[Cut, PatchCells] = {}
    together = stacked or not region.is_box  # A polygon's mask takes about as long for one small patch as for many.
    for patch, *words in struct.iter_unpack(f"{CUT_WORDS}q", cuts(spec, layout, region.bounds, stagger)):
        block = filling.get(cut := tuple(words[: 1 + 2 * grid.dim]))
        if block is None or len(block.rows) >= block.rows_max:
            found.append(block := PatchCells(grid, layout, cut, together))
            filling[cut] = block
        block.patches.append(patch)
        block.rows.append(layout.row.item(patch))
    if region.is_box:
        return found
    for block in found:
        block.keep(region.contains(*block.centres()))
    return [block for block in found if block.rows] if stacked else [it for block in found for it in block.apart()]


def may_share_memory(storage: Any, rows: np.ndarray) -> bool:
    """False only if no two of these patches have a value at one address."""
    if len(rows) < 2:
        return False
    if isinstance(storage, np.ndarray):
        return np.may_share_memory(storage[0], storage[1])
    patches = [storage[row] for row in rows.tolist()]
    if all([it.flags.owndata for it in patches]):
        return False
    patches.sort(key=lambda it: it.__array_interface__["data"][0])
    return any(map(np.may_share_memory, patches, patches[1:]))


def overlapping(spec: ObjectSpec, layout: Layout, box: Region, stacked: bool, stagger: int) -> list[PatchCells]:
    """The cells that share more than an edge with a box, whether or not it holds their centres."""
    grid, found = grid_of(spec).staggered(stagger), []
    for level in np.unique(layout.level).tolist():
        own = layout.level == level
        patches = Layout(layout.level[own], layout.lo[own], layout.hi[own], layout.row[own])
        bounds = np.reshape(grid.box(box.bounds), (2, 3))[:, : grid.dim]
        wider = bounds + np.outer([-1, 1], grid.spacing[level] * _NEARLY_HALF)
        if not grid.is_regular:
            wider = np.transpose([_touching(grid, level, axis, *ends) for axis, ends in enumerate(bounds.T)])
        found += blocks(spec, patches, Region(tuple(wider.ravel().tolist())), stacked, stagger)
    return found


def _touching(grid: Grid, level: int, axis: int, low: float, high: float) -> tuple[float, float]:
    """The bounds that select the values whose boxes reach between these two."""
    edges, slack = range(1, grid.values(level, axis)), grid.slack[axis]
    first, last = (bisect_left(edges, it, key=partial(grid.edges, level, axis)) for it in (low + slack, high - slack))
    return grid.centres(level, axis, first), math.nextafter(grid.centres(level, axis, last), math.inf)

"""Finds a rank's cells in a region, as blocks that can each be read and written with one index.

A cell is in a region if its centre is, by the arithmetic of `Grid.centres` and `Region.contains`. The work grows with
the cells within the region's bounds, and not with the patches that hold them.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from livesteer.model.grid import Grid, grid_of
from livesteer.model.parts import Layout
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec

BLOCK_CELLS_MAX = 1 << 14  # unless one patch has more: they stay in a core's cache, and malloc keeps their pages
Cut = tuple[int, ...]  # a level, then the first cell and the end along each axis, from a patch's corner and x first


class Block:
    """The same cells of some patches of one level. `mask` says which the region holds, unless it holds them all."""

    __slots__ = ("_cut", "_layout", "_patches", "_spec", "mask", "rows")

    def __init__(self, spec: ObjectSpec, layout: Layout, cut: Cut, patches: list[int]) -> None:
        self._spec, self._layout, self._cut, self._patches = spec, layout, cut, patches
        self.rows: list[int] = list(map(layout.row.item, patches))
        self.mask: Any = True

    def centres(self) -> list[np.ndarray]:
        """The cells' x, y and perhaps z, each of which broadcasts to (patches, [z,] y, x)."""
        grid, cut, corners, centres = grid_of(self._spec), self._cut, self._layout.lo[self._patches], []
        for axis in range(grid.dim):
            cells = corners[:, axis, None] + np.arange(cut[1 + 2 * axis], cut[2 + 2 * axis])
            shape = [len(corners)] + [1] * grid.dim
            shape[-1 - axis] = -1
            centres.append(grid.centres(cut[0], axis, cells).reshape(shape))
        return centres

    def keep_within(self, region: Region) -> None:
        mask = region.contains(*self.centres())
        hit = mask.reshape(len(mask), -1).any(1)
        self._patches, self.rows = (np.compress(hit, it).tolist() for it in (self._patches, self.rows))
        self.mask = mask[hit]

    def read(self, storage: Any) -> np.ndarray:
        """One patch's cells are a view, and several patches' a copy that `write` puts back."""
        if len(self.rows) == 1:
            return storage[self.rows[0]][(None, *self._slices())]
        return storage[(self.rows, *self._slices())]

    def write(self, storage: Any, cells: np.ndarray) -> None:
        if len(self.rows) > 1:
            storage[(self.rows, *self._slices())] = cells

    def _slices(self) -> list[slice]:
        cut, ghosts = self._cut, self._spec.ghosts
        return [slice(cut[at] + ghosts, cut[at + 1] + ghosts) for at in range(len(cut) - 2, 0, -2)]


def blocks(spec: ObjectSpec, layout: Layout, region: Region, stacked: bool) -> list[Block]:
    """Patches share a block only if the field is `stacked` in one array."""
    grid, found = grid_of(spec), []
    for cut, patches in _cuts(grid, layout, grid.box(region.bounds)).items():
        cells = math.prod([end - first for first, end in zip(cut[1::2], cut[2::2], strict=True)])
        most = max(BLOCK_CELLS_MAX // cells, 1) if stacked else 1
        found += [Block(spec, layout, cut, patches[at : at + most]) for at in range(0, len(patches), most)]
    if region.is_box:
        return found
    for block in found:
        block.keep_within(region)
    return [block for block in found if block.rows]


def _cuts(grid: Grid, layout: Layout, box: Sequence[float]) -> dict[Cut, list[int]]:
    """The patches that have a centre in a box, by which of their cells do."""
    edges = np.array(
        [
            [[_first_from(grid, spacing, scale, axis, box[axis + side]) for axis in range(grid.dim)] for side in (0, 3)]
            for spacing, scale in zip(grid.spacing.tolist(), grid.scales.tolist(), strict=True)
        ]
    ).take(layout.level, 0)
    first, end = np.maximum(edges[:, 0], layout.lo), np.minimum(edges[:, 1], layout.hi)
    patches = np.flatnonzero((first < end).all(1))
    corners = layout.lo[patches]
    spans = np.stack([first[patches] - corners, end[patches] - corners], -1).reshape(len(patches), 2 * grid.dim)
    cuts: dict[Cut, list[int]] = {}
    for patch, level, span in zip(patches.tolist(), layout.level[patches].tolist(), spans.tolist(), strict=True):
        cuts.setdefault((level, *span), []).append(patch)
    return cuts


def _first_from(grid: Grid, spacing: list[float], scale: int, axis: int, edge: float) -> int:
    """A level's first cell whose centre is not below `edge`, or its number of cells if there is none."""
    origin, size, count = grid.low[axis], spacing[axis], grid.counts[axis] // scale
    guess = (edge - origin) / size + 0.5
    cell = 0 if guess < 0 else count if guess > count else int(guess)
    while cell and origin + (cell - 0.5) * size >= edge:
        cell -= 1
    while cell < count and origin + (cell + 0.5) * size < edge:
        cell += 1
    return cell

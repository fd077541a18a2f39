"""Builds a node's patch table in one compiled pass.

Every node does this after every regrid, with caches that the solver has emptied. There each distinct NumPy call
costs more than its arithmetic.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.cover import SIDE
from livesteer.model.grid import COUNT
from livesteer.model.jit import FloatTable, Ints, IntTable, helper, kernel
from livesteer.model.table import (
    AREA,
    BAD_NUMBER,
    CELLS_MAX,
    EMPTY,
    GROUP,
    HI,
    LEVEL,
    LO,
    OUTSIDE,
    PART,
    ROW,
    ROWS_NEEDED,
    SCALE,
    SIZE,
)


@helper
def _fill(patches: IntTable, patch: int, columns: Ints, dim: int, scales: Ints, limits: IntTable) -> int:
    """Returns what is wrong with the patch, or 0."""
    count = patches.shape[1]
    level, row = columns[patch], columns[count + patch]
    if not 0 <= level < len(scales) or row < 0:
        return BAD_NUMBER
    patches[LEVEL, patch], patches[ROW, patch], patches[SCALE, patch] = level, row, scales[level]
    patches[LO + 2, patch], patches[HI + 2, patch], patches[SIZE + 2, patch] = 0, 1, 1
    for axis in range(dim):
        lo, hi = columns[2 * count + patch * dim + axis], columns[(2 + dim) * count + patch * dim + axis]
        if lo >= hi:
            return EMPTY
        if lo < 0 or hi > limits[level, axis]:
            return OUTSIDE
        patches[LO + axis, patch], patches[HI + axis, patch] = lo * scales[level], hi * scales[level]
        patches[SIZE + axis, patch] = hi - lo
    return 0


@helper
def _enclose(patches: IntTable, patch: int, groups: IntTable) -> None:
    group, first, area = patch // GROUP, patch % GROUP == 0, 1
    for axis in range(3):
        lo, hi = patches[LO + axis, patch], patches[HI + axis, patch]
        groups[LO + axis, group] = lo if first else min(lo, groups[LO + axis, group])
        groups[HI + axis, group] = hi if first else max(hi, groups[HI + axis, group])
        area *= hi - lo
    groups[AREA, group] = area if first else area + groups[AREA, group]


@helper
def _mark(patches: IntTable, patch: int, width: int, height: int, tiles: Ints) -> None:
    """A row of the cover is one 64-bit word."""
    first, last = patches[LO, patch] * SIDE // width, (patches[HI, patch] * SIDE - 1) // width
    for row in range(patches[LO + 1, patch] * SIDE // height, (patches[HI + 1, patch] * SIDE - 1) // height + 1):
        tiles[row] |= -1 << first & ~(-2 << last)


@kernel
def build(columns: Ints, starts: Ints, dim: int, scales: Ints, axes: FloatTable) -> Any:
    """`columns` is all the levels, then the rows, the low corners and the high corners.

    Returns a fault or 0, the patches, their groups, the cover's rows, and the parts' facts.
    """
    count, limits = starts[-1], np.empty((len(scales), 3), np.int64)
    for level in range(len(scales)):
        for axis in range(3):
            limits[level, axis] = int(axes[COUNT, axis]) // scales[level]
    patches, groups = np.empty((ROW + 1, count), np.int64), np.empty((AREA + 1, (count + GROUP - 1) // GROUP), np.int64)
    tiles, parts = np.zeros(SIDE, np.int64), np.zeros((len(starts) - 1, 5), np.int64)
    for part in range(len(parts)):
        for patch in range(starts[part], starts[part + 1]):
            fault = _fill(patches, patch, columns, dim, scales, limits)
            if fault:
                return fault, patches, groups, tiles, parts
            patches[PART, patch], cells = part, 1
            _enclose(patches, patch, groups)
            _mark(patches, patch, limits[-1, 0], limits[-1, 1], tiles)
            for axis in range(3):
                size = patches[SIZE + axis, patch]
                parts[part, axis] = size if patch == starts[part] or size == parts[part, axis] else 0
                cells *= size
            parts[part, ROWS_NEEDED] = max(parts[part, ROWS_NEEDED], patches[ROW, patch] + 1)
            parts[part, CELLS_MAX] = max(parts[part, CELLS_MAX], cells)
    return 0, patches, groups, tiles, parts

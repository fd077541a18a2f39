"""Kernels that find and read the cells under points and lines."""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from livesteer.model.grid import COUNT, DENSITY, END, ORIGIN
from livesteer.model.jit import FloatTable, Ints, IntTable, helper, kernel, subroutine
from livesteer.model.table import HI, LEVEL, LO, PART, SCALE, STRIDE
from livesteer.views.kernels.access import coarsen, fetch, meets, members, origin, tagged, value_at
from livesteer.views.kernels.output import as_bytes


@helper
def cell_at(axes: FloatTable, axis: int, position: float) -> int:
    """As `Grid.index`."""
    low, high, count = axes[ORIGIN, axis], axes[END, axis], axes[COUNT, axis]
    inside = min((position - low) * axes[DENSITY, axis], count - 1)
    return int(-1.0 if position < low else count if position > high else inside)


@helper
def pace_of(axes: FloatTable, axis: int, first: float, step: float) -> tuple[float, float]:
    """For evenly spaced samples: where the first is, in finest cells, and how many there are to a cell."""
    return (first - axes[ORIGIN, axis]) * axes[DENSITY, axis], 1 / (step * axes[DENSITY, axis])


@helper
def count_below(cells: Ints, pace: tuple[float, float], cell: int) -> int:
    """How many of some rising cells are below `cell`. The pace gives a guess that only rounding can spoil."""
    last = len(cells) - 1
    if cell <= cells[0]:
        return 0
    if cell > cells[last]:
        return last + 1
    guess = (cell - pace[0]) * pace[1]
    found = math.ceil(min(guess, float(last))) if guess > 1 else 1
    while cells[found] < cell:
        found += 1
    while cells[found - 1] >= cell:
        found -= 1
    return found


@helper
def _address(patches: IntTable, where: IntTable, patch: int, x: int, y: int, z: int) -> tuple[int, int]:
    """Of the patch's cell that holds a finest cell. Also its kind of number."""
    (slot, address, kind), scale = origin(patches, where, patch), patches[SCALE, patch]
    address += coarsen(x - patches[LO, patch], scale) * where[slot, STRIDE]
    address += coarsen(y - patches[LO + 1, patch], scale) * where[slot, STRIDE + 1]
    return address + coarsen(z - patches[LO + 2, patch], scale) * where[slot, STRIDE + 2], kind


@kernel
def probe(patches: IntTable, groups: IntTable, where: IntTable, x: int, y: int, z: int) -> Any:
    """The level, part and value of the finest cell that holds a finest-level cell. The level is -1 if none does."""
    reach, found = (x, y, z, x + 1, y + 1, z + 1), -1
    for group in range(groups.shape[1]):
        if meets(groups, group, reach):
            for patch in members(patches, group):
                if meets(patches, patch, reach) and (found < 0 or patches[LEVEL, patch] > patches[LEVEL, found]):
                    found = patch
    if found < 0:
        return -1, 0, 0.0
    address, kind = _address(patches, where, found, x, y, z)
    return patches[LEVEL, found], patches[PART, found], value_at(kind, address)


@helper
def _crossed(boxes: IntTable, column: int, path: IntTable, paces: FloatTable) -> tuple[int, int]:
    """The samples of a line that fall in a box. Along a falling axis, `path` holds complements, which rise."""
    start, stop = 0, path.shape[1]
    for axis in range(3):
        low, high, pace = boxes[LO + axis, column], boxes[HI + axis, column], (paces[axis, 0], paces[axis, 1])
        if pace[1] < 0:
            low, high, pace = -high, -low, (-pace[0], -pace[1])
        start, stop = max(start, count_below(path[axis], pace, low)), min(stop, count_below(path[axis], pace, high))
        if start >= stop:
            break
    return start, stop


@helper
def _walk(axes: FloatTable, start: Any, end: Any, path: IntTable, paces: FloatTable) -> Any:
    """Fill in a line's cells and paces, and return the box around it."""
    last = path.shape[1] - 1
    for axis in range(3):
        first, span, cells = start[axis], end[axis] - start[axis], path[axis]
        paces[axis, 0], paces[axis, 1] = pace_of(axes, axis, first, span / last)
        flip = -1 if paces[axis, 1] < 0 else 0
        for n in range(last):
            cells[n] = cell_at(axes, axis, first + span * (n / last)) ^ flip
        cells[last] = cell_at(axes, axis, end[axis]) ^ flip
    x0, y0, z0 = cell_at(axes, 0, start[0]), cell_at(axes, 1, start[1]), cell_at(axes, 2, start[2])
    x1, y1, z1 = cell_at(axes, 0, end[0]), cell_at(axes, 1, end[1]), cell_at(axes, 2, end[2])
    return min(x0, x1), min(y0, y1), min(z0, z1), max(x0, x1) + 1, max(y0, y1) + 1, max(z0, z1) + 1


@subroutine
def _claim(patches: IntTable, groups: IntTable, where: IntTable, line: Any, records: IntTable) -> int:
    """Give each sample in a patch its number, level and tagged address. Those move to the front, and are counted."""
    path, paces, reach = line
    for group in range(groups.shape[1]):
        low, high = _crossed(groups, group, path, paces) if meets(groups, group, reach) else (0, 0)
        for patch in members(patches, group) if low < high else range(0):
            first, end = _crossed(patches, patch, path, paces)
            if first >= end:
                continue
            slot, base, kind = origin(patches, where, patch)
            scale, level = patches[SCALE, patch], patches[LEVEL, patch]
            x0, y0, z0 = patches[LO, patch], patches[LO + 1, patch], patches[LO + 2, patch]
            dx, dy, dz = where[slot, STRIDE], where[slot, STRIDE + 1], where[slot, STRIDE + 2]
            for n in range(np.uint64(first), np.uint64(end)):
                if records[n, 0] >> 32 < level:
                    x, y, z = max(path[0, n], ~path[0, n]), max(path[1, n], ~path[1, n]), max(path[2, n], ~path[2, n])
                    offset = coarsen(x - x0, scale) * dx + coarsen(y - y0, scale) * dy + coarsen(z - z0, scale) * dz
                    records[n, 0], records[n, 1] = np.int64(n) | level << 32, tagged(base + offset, kind)
    count = 0
    for n in range(len(records)):
        records[count, 0], records[count, 1] = records[n, 0], records[n, 1]
        count += records[n, 0] >= 0
    return count


@kernel
def trace(
    patches: IntTable,
    groups: IntTable,
    where: IntTable,
    axes: FloatTable,
    samples: int,
    x0: float,
    y0: float,
    z0: float,
    x1: float,
    y1: float,
    z1: float,
) -> Any:
    """A line's samples on this node, as records of an int32 number, an int32 level and a float64 value."""
    path, paces, out = np.empty((3, samples), np.int64), np.empty((3, 2), np.float64), np.full(2 * samples, -1)
    reach = _walk(axes, (x0, y0, z0), (x1, y1, z1), path, paces)
    count = _claim(patches, groups, where, (path, paces, reach), out.reshape(samples, 2))
    fetch(np.int64(out.ctypes.data) + 8, count, 16)
    return as_bytes(out[: 2 * count].view(np.uint8))

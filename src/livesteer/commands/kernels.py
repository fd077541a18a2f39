"""A batch of boxes, compiled. Importing this loads Numba, so only a rank that has it anyway does.

They go patch by patch, so a patch is fetched from memory once however many boxes meet it. `writes` has a column for
each: its low corner, its high corner, its value, and whether it adds. A 2-D mesh is one cell thick.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.grid import ORIGIN, SPACING
from livesteer.model.jit import Floats, FloatTable, Ints, IntTable, Key, helper, kernel

_VALUE, _ADDS = 6, 7


@helper
def _axis(axes: Any, level: Any, lo: Any, hi: Any, patch: Any, axis: Any) -> Any:
    """A patch's origin, spacing, first cell and number of cells."""
    start, end = (lo[patch, axis], hi[patch, axis]) if axis < lo.shape[1] else (0, 1)
    return axes[ORIGIN, axis], axes[SPACING + level[patch], axis], start, end - start


@helper
def _centre(along: Any, cell: Any) -> Any:
    return along[0] + (along[2] + cell + 0.5) * along[1]


@helper
def _below(along: Any, edge: Any) -> Any:
    """How many of a patch's centres are below an edge."""
    first, end = 0, along[3]
    while first < end:
        middle = (first + end) >> 1
        first, end = (middle + 1, end) if _centre(along, middle) < edge else (first, middle)
    return first


@helper
def _mark_near(writes: Any, x: Any, y: Any, near: Any) -> Any:
    left, right, bottom, top = _centre(x, 0), _centre(x, x[3] - 1), _centre(y, 0), _centre(y, y[3] - 1)
    count = 0
    for at in range(len(near)):
        meets = (writes[0, at] <= right) & (writes[3, at] > left) & (writes[1, at] <= top) & (writes[4, at] > bottom)
        near[at] = meets
        count += meets
    return count


@helper
def _span(writes: Any, at: Any, axis: Any, along: Any) -> Any:
    return _below(along, writes[axis, at]), _below(along, writes[axis + 3, at])


@kernel
def find_boxes(
    writes: FloatTable, axes: FloatTable, level: Ints, lo: IntTable, hi: IntTable, row: Ints, room: Key
) -> Any:
    """The patches that each write has a cell in; those that any has, with the first write that each still shows; and
    whether they all lie within `room`, the shape of the array without its ghosts."""
    near, pieces = np.empty(writes.shape[1], np.int64), np.zeros(writes.shape[1], np.int64)
    found, count = np.empty((len(row), 2), np.int64), 0
    for patch in range(len(row)):
        if not 0 <= level[patch] < len(axes) - SPACING:
            return pieces, found, False
        x, y = _axis(axes, level, lo, hi, patch, 0), _axis(axes, level, lo, hi, patch, 1)
        if not _mark_near(writes, x, y, near):
            continue
        z, first = _axis(axes, level, lo, hi, patch, 2), -1
        if not 0 <= row[patch] < room[0] or z[3] > room[1] or y[3] > room[2] or x[3] > room[3]:
            return pieces, found, False
        for at in range(len(near)):
            if near[at]:
                xs, ys, zs = _span(writes, at, 0, x), _span(writes, at, 1, y), _span(writes, at, 2, z)
                if xs[0] < xs[1] and ys[0] < ys[1] and zs[0] < zs[1]:
                    pieces[at] += 1
                    whole = (xs[1] - xs[0]) * (ys[1] - ys[0]) * (zs[1] - zs[0]) == x[3] * y[3] * z[3]
                    if first < 0 or (whole and not writes[_ADDS, at]):
                        first = at
        if first >= 0:
            found[count, 0], found[count, 1] = patch, first
            count += 1
    return pieces, found[:count], True


@helper
def _change(cells: Any, block: Any, value: Any, adds: Any, low: Any, high: Any) -> Any:
    """As `values.added`: a NaN stays, and of two equal numbers the second is taken."""
    start, lines, pitch, width = block
    if width == pitch:
        lines, width = 1, lines * width
    for line in range(lines):
        first = np.uint64(start + line * pitch)  # Numba would check a signed index for wrapping
        places = range(first, first + np.uint64(width))
        if not adds:
            for cell in places:
                cells[cell] = value
        elif value > 0:
            for cell in places:
                new = high if cells[cell] + value >= high else cells[cell] + value
                cells[cell] = new if new >= cells[cell] else cells[cell]
        else:
            for cell in places:
                new = low if cells[cell] + value <= low else cells[cell] + value
                cells[cell] = new if new <= cells[cell] else cells[cell]


@kernel
def write_boxes(
    writes: FloatTable,
    axes: FloatTable,
    level: Ints,
    lo: IntTable,
    hi: IntTable,
    row: Ints,
    found: IntTable,
    cells: Floats,
    strides: Key,
    low: float,
    high: float,
) -> None:
    """`cells` is the flat array, from its first that is no ghost. `strides` count cells."""
    near = np.empty(writes.shape[1], np.int64)
    for place in range(len(found)):
        patch = found[place, 0]
        x, y = _axis(axes, level, lo, hi, patch, 0), _axis(axes, level, lo, hi, patch, 1)
        z = _axis(axes, level, lo, hi, patch, 2)
        _mark_near(writes, x, y, near)
        for at in range(found[place, 1], len(near)):
            if near[at]:
                xs, ys, zs = _span(writes, at, 0, x), _span(writes, at, 1, y), _span(writes, at, 2, z)
                for layer in range(zs[0], zs[1]):
                    start = row[patch] * strides[0] + layer * strides[1] + ys[0] * strides[2] + xs[0]
                    block = (start, ys[1] - ys[0], strides[2], xs[1] - xs[0])
                    _change(cells, block, writes[_VALUE, at], writes[_ADDS, at], low, high)

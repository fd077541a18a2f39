"""Kernels that find and read the cells under points, lines and windows."""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.grid import COUNT, DENSITY, END, ORIGIN
from livesteer.model.jit import FloatTable, Ints, IntTable, allocating, helper, kernel
from livesteer.model.table import GROUP, HI, LEVEL, LO, SCALE, STRIDE
from livesteer.views.kernels.access import load, meets, origin, prefetch, trailing_zeros, value_at


@helper
def _index(axes: FloatTable, axis: int, position: float) -> int:
    """As `Grid.index`."""
    if position < axes[ORIGIN, axis]:
        return -1
    if position > axes[END, axis]:
        return int(axes[COUNT, axis])
    return min(int((position - axes[ORIGIN, axis]) * axes[DENSITY, axis]), int(axes[COUNT, axis]) - 1)


@helper
def _lower(cells: Ints, cell: int) -> int:
    """How many of some evenly rising cells are below `cell`."""
    last = len(cells) - 1
    if cell <= cells[0]:
        return 0
    if cell > cells[last]:
        return last + 1
    found = min(int((cell - cells[0]) / (cells[last] - cells[0]) * last), last)
    while cells[found] < cell:
        found += 1
    while cells[found - 1] >= cell:
        found -= 1
    return found


@helper
def _place(patches: IntTable, patch: int, x: int, y: int, z: int, cell: Ints) -> None:
    cell[0] = patch
    cell[1] = (x - patches[LO, patch]) // patches[SCALE, patch]
    cell[2] = (y - patches[LO + 1, patch]) // patches[SCALE, patch]
    cell[3] = (z - patches[LO + 2, patch]) // patches[SCALE, patch]


@kernel
def locate(patches: IntTable, groups: IntTable, x: int, y: int, z: int) -> IntTable:
    """The finest cell that holds a finest-level cell, as at most one row of (patch, i, j, k)."""
    reach, found = (x, y, z, x + 1, y + 1, z + 1), -1
    for group in range(groups.shape[1]):
        if meets(groups, group, reach):
            for patch in range(group * GROUP, min(group * GROUP + GROUP, patches.shape[1])):
                if meets(patches, patch, reach) and (found < 0 or patches[LEVEL, patch] > patches[LEVEL, found]):
                    found = patch
    cells = np.empty((1 if found >= 0 else 0, 4), np.int64)
    if found >= 0:
        _place(patches, found, x, y, z, cells[0])
    return cells


@kernel
def read_cells(patches: IntTable, where: IntTable, cells: IntTable) -> Any:
    values = np.empty(len(cells), np.float64)
    for n in range(len(cells)):
        slot, address, kind = origin(patches, where, cells[n, 0])
        for axis in range(3):
            address += cells[n, 1 + axis] * where[slot, STRIDE + axis]
        values[n] = value_at(kind, address)
    return values


@helper
def _crossed(boxes: IntTable, column: int, path: IntTable, falling: Any, first: int, end: int) -> tuple[int, int]:
    """The samples of a line that fall in a box. Along a falling axis, `path` holds complements, which rise."""
    start, stop = 0, end - first
    for axis in range(3):
        low, high = boxes[LO + axis, column], boxes[HI + axis, column]
        if falling[axis]:
            low, high = -high, -low
        cells = path[axis, first:end]
        start, stop = max(start, _lower(cells, low)), min(stop, _lower(cells, high))
        if start >= stop:
            break
    return first + start, first + stop


@helper
def _around(axes: FloatTable, start: Any, end: Any) -> Any:
    x0, y0, z0 = _index(axes, 0, start[0]), _index(axes, 1, start[1]), _index(axes, 2, start[2])
    x1, y1, z1 = _index(axes, 0, end[0]), _index(axes, 1, end[1]), _index(axes, 2, end[2])
    return min(x0, x1), min(y0, y1), min(z0, z1), max(x0, x1) + 1, max(y0, y1) + 1, max(z0, z1) + 1


@helper
def _meets_any(groups: IntTable, reach: Any) -> bool:
    met = False
    for group in range(groups.shape[1]):
        met |= meets(groups, group, reach)
    return met


@kernel
def trace(
    patches: IntTable,
    groups: IntTable,
    axes: FloatTable,
    samples: int,
    x0: float,
    y0: float,
    z0: float,
    x1: float,
    y1: float,
    z1: float,
) -> Any:
    """A line's samples on this node: rows of (patch, i, j, k), and of (sample | level << 32, room for the value)."""
    start, end, falling = (x0, y0, z0), (x1, y1, z1), (x1 < x0, y1 < y0, z1 < z0)
    reach = _around(axes, start, end)
    if not _meets_any(groups, reach):
        return np.empty((0, 4), np.int64), np.empty((0, 2), np.int64)
    path, owners = np.empty((3, samples), np.int64), np.empty(samples, np.int64)
    first, last = samples, 0
    for n in range(samples):
        share, inside, owners[n] = n / (samples - 1), True, -1
        for axis in range(3):
            cell = _index(axes, axis, start[axis] + (end[axis] - start[axis]) * share if share < 1 else end[axis])
            inside &= 0 <= cell < axes[COUNT, axis]
            path[axis, n] = ~cell if falling[axis] else cell
        if inside:
            first, last = min(first, n), n + 1
    count = 0
    for group in range(groups.shape[1] if first < last else 0):
        low, high = _crossed(groups, group, path, falling, first, last) if meets(groups, group, reach) else (0, 0)
        for patch in range(group * GROUP, min(group * GROUP + GROUP, patches.shape[1]) if low < high else 0):
            a, b = _crossed(patches, patch, path, falling, low, high)
            for n in range(a, b):
                count += owners[n] < 0
                if owners[n] < 0 or patches[LEVEL, patch] > patches[LEVEL, owners[n]]:
                    owners[n] = patch
    cells, found = np.empty((count, 4), np.int64), np.empty((count, 2), np.int64)
    count = 0
    for n in range(first, last):
        if owners[n] >= 0:
            x, y, z = path[0, n], path[1, n], path[2, n]
            _place(patches, owners[n], max(x, ~x), max(y, ~y), max(z, ~z), cells[count])
            found[count, 0] = n | patches[LEVEL, owners[n]] << 32
            count += 1
    return cells, found


_SMALL = 4096  # cells in a layer
_AHEAD = 64  # entries of a script that are fetched before they are read

# Columns of a hit: a patch, the window's columns and rows that fall in it, and its layer.
_PATCH, _LEFT, _RIGHT, _TOP, _BOTTOM, _LAYER = range(6)
# Columns of a block's head: the first seven are sent, and the rest are where its bits and values lie.
_ROWS, _COLUMNS, _ROW0, _COLUMN0, _HEIGHT, _WIDTH, _BITS, _BITS_END, _VALUES, _VALUES_END = range(1, 11)


@allocating
def _sample_cells(axes: FloatTable, axis: int, low: float, high: float, count: int, first: int, end: int) -> Ints:
    cells, step = np.empty(end - first, np.int64), (high - low) / count
    for n in range(first, end):
        cells[n - first] = _index(axes, axis, low + (n + 0.5) * step)
    return cells


@allocating
def _hits(patches: IntTable, groups: IntTable, across: Ints, up: Ints, u: int, v: int, w: int, depth: int) -> IntTable:
    hits, count = np.empty((patches.shape[1], _LAYER + 1), np.int64), 0
    corners = np.empty(6, np.int64)
    corners[u], corners[v], corners[w] = across[0], up[0], depth
    corners[u + 3], corners[v + 3], corners[w + 3] = across[-1] + 1, up[-1] + 1, depth + 1
    reach = (corners[0], corners[1], corners[2], corners[3], corners[4], corners[5])
    for group in range(groups.shape[1]):
        if meets(groups, group, reach):
            for patch in range(group * GROUP, min(group * GROUP + GROUP, patches.shape[1])):
                if meets(patches, patch, reach):
                    left, right = _lower(across, patches[LO + u, patch]), _lower(across, patches[HI + u, patch])
                    top, bottom = _lower(up, patches[LO + v, patch]), _lower(up, patches[HI + v, patch])
                    hits[count, _PATCH], hits[count, _LEFT], hits[count, _RIGHT] = patch, left, right
                    hits[count, _TOP], hits[count, _BOTTOM] = top, bottom
                    count += (left < right) & (top < bottom)
    return hits[:count]


@allocating
def _layers(cells: Ints, scales: Ints) -> Any:
    """For each level: each sample's slot among the distinct cells, and a finest cell inside each of those."""
    slots, inside = np.empty((len(scales), len(cells)), np.int64), np.empty((len(scales), len(cells)), np.int64)
    for level in range(len(scales)):
        slot, edge, scale = -1, 0, scales[level]
        for n in range(len(cells)):
            if cells[n] >= edge:
                slot += 1
                inside[level, slot], edge = cells[n], _cell(cells[n], scale) * scale + scale
            slots[level, n] = slot
    return slots, inside


@helper
def _cell(offset: int, scale: int) -> int:
    return offset // scale if scale & (scale - 1) else offset >> trailing_zeros(scale)


@allocating
def _blocks(patches: IntTable, hits: IntTable, columns: IntTable, rows: IntTable, nested: bool) -> Any:
    """Turn hits from samples into their layers' slots. Returns a head for each level, and where its rows start."""
    levels = len(columns)
    heads, starts = np.zeros((levels, _VALUES_END + 1), np.int64), np.zeros((levels, rows.shape[1] + 1), np.int64)
    for level in range(levels):
        heads[level, 0], heads[level, _ROWS], heads[level, _COLUMNS] = (
            level,
            rows[level, -1] + 1,
            columns[level, -1] + 1,
        )
        heads[level, _ROW0], heads[level, _COLUMN0] = rows.shape[1], columns.shape[1]
    finest = heads[-1, _ROWS] * heads[-1, _COLUMNS]
    for n in range(len(hits)):
        layer = patches[LEVEL, hits[n, _PATCH]]
        # A layer of its own costs a pass when the picture is made, which pays only if it saves most of the bytes.
        if not nested and (finest <= _SMALL or 3 * heads[layer, _ROWS] * heads[layer, _COLUMNS] > finest):
            layer = levels - 1
        left, right = columns[layer, hits[n, _LEFT]], columns[layer, hits[n, _RIGHT] - 1] + 1
        top, bottom = rows[layer, hits[n, _TOP]], rows[layer, hits[n, _BOTTOM] - 1] + 1
        hits[n, _LEFT], hits[n, _RIGHT], hits[n, _TOP], hits[n, _BOTTOM], hits[n, _LAYER] = (
            left,
            right,
            top,
            bottom,
            layer,
        )
        heads[layer, _ROW0], heads[layer, _COLUMN0] = min(heads[layer, _ROW0], top), min(heads[layer, _COLUMN0], left)
        heads[layer, _HEIGHT], heads[layer, _WIDTH] = (
            max(heads[layer, _HEIGHT], bottom),
            max(heads[layer, _WIDTH], right),
        )
        starts[layer, top] += right - left
        starts[layer, bottom] -= right - left
    bits = values = 0
    for layer in range(levels):
        heads[layer, _BITS], heads[layer, _VALUES], width = bits, values, 0
        for row in range(heads[layer, _ROW0], heads[layer, _HEIGHT]):
            width += starts[layer, row]
            starts[layer, row], values = values, values + width
        if heads[layer, _HEIGHT]:
            heads[layer, _HEIGHT] -= heads[layer, _ROW0]
            heads[layer, _WIDTH] -= heads[layer, _COLUMN0]
        bits += (heads[layer, _HEIGHT] * heads[layer, _WIDTH] + 7) >> 3
        heads[layer, _BITS_END], heads[layer, _VALUES_END] = bits, values
    return heads, starts


@allocating
def _from_the_left(hits: IntTable, columns: int) -> Ints:
    order, before = np.empty(len(hits), np.int64), np.zeros(columns + 1, np.int64)
    for n in range(len(hits)):
        before[hits[n, _LEFT] + 1] += 1
    for column in range(columns):
        before[column + 1] += before[column]
    for n in range(len(hits)):
        order[before[hits[n, _LEFT]]] = n
        before[hits[n, _LEFT]] += 1
    return order


@helper
def _set_bits(bits: np.ndarray, start: int, end: int) -> None:
    first, last = start >> 3, (end - 1) >> 3
    head, tail = 255 << (start & 7) & 255, 255 >> (7 - ((end - 1) & 7))
    if first == last:
        bits[first] |= head & tail
        return
    bits[first] |= head
    for byte in range(first + 1, last):
        bits[byte] = 255
    bits[last] |= tail


@kernel
def cut(
    patches: IntTable,
    groups: IntTable,
    axes: FloatTable,
    scales: Ints,
    u0: float,
    v0: float,
    u1: float,
    v1: float,
    height: int,
    width: int,
    j0: int,
    j1: int,
    i0: int,
    i1: int,
    u: int,
    v: int,
    w: int,
    depth: int,
    nested: bool,
) -> Any:
    """A window's geometry: the samples on this node, each level's head, the bits, and a script for `read_cut`.

    For each patch the script has: the patch, its plane, its counts of columns and rows, each column, and each row
    with the place of its values.
    """
    across, up = _sample_cells(axes, u, u0, u1, width, i0, i1), _sample_cells(axes, v, v0, v1, height, j0, j1)
    hits, samples, length = _hits(patches, groups, across, up, u, v, w, depth), 0, 0
    if not len(hits):
        return 0, np.empty((0, 0), np.int64), np.empty(0, np.uint8), np.empty(0, np.int64)
    for n in range(len(hits)):
        samples += (hits[n, _RIGHT] - hits[n, _LEFT]) * (hits[n, _BOTTOM] - hits[n, _TOP])
        length += 4 + hits[n, _RIGHT] - hits[n, _LEFT] + 2 * (hits[n, _BOTTOM] - hits[n, _TOP])
    (columns, column_cells), (rows, row_cells) = _layers(across, scales), _layers(up, scales)
    heads, starts = _blocks(patches, hits, columns, rows, nested)
    bits, script, at = np.zeros(heads[-1, _BITS_END], np.uint8), np.empty(length, np.int64), 0
    for n in _from_the_left(hits, len(across)):
        patch, layer, left, right = hits[n, _PATCH], hits[n, _LAYER], hits[n, _LEFT], hits[n, _RIGHT]
        scale, lo_u, lo_v = patches[SCALE, patch], patches[LO + u, patch], patches[LO + v, patch]
        script[at], script[at + 1] = patch, _cell(depth - patches[LO + w, patch], scale)
        script[at + 2], script[at + 3] = right - left, hits[n, _BOTTOM] - hits[n, _TOP]
        at += 4
        for column in range(left, right):
            script[at] = _cell(column_cells[layer, column] - lo_u, scale)
            at += 1
        for row in range(hits[n, _TOP], hits[n, _BOTTOM]):
            script[at], script[at + 1] = _cell(row_cells[layer, row] - lo_v, scale), starts[layer, row]
            starts[layer, row] += right - left
            bit = 8 * heads[layer, _BITS] + (row - heads[layer, _ROW0]) * heads[layer, _WIDTH] - heads[layer, _COLUMN0]
            _set_bits(bits, bit + left, bit + right)
            at += 2
    return samples, heads, bits, script[:at]


@helper
def _read_row(kind: int, row: int, stride: int, script: Ints, at: int, count: int, values: Any, to: int) -> None:
    columns, out = script[at : at + count], values[to : to + count]
    if kind == 0:
        for n in range(count):
            out[n] = load(row + columns[n] * stride, np.float64)
    else:
        for n in range(count):
            out[n] = value_at(kind, row + columns[n] * stride)


@helper
def _fetch(patches: IntTable, where: IntTable, script: Ints, at: int, u: int, v: int, w: int) -> int:
    """Start loading a patch whose rows are too short for the CPU to foresee. Returns where the next one begins."""
    slot, plane, _ = origin(patches, where, script[at])
    along, between, width, height = where[slot, STRIDE + u], where[slot, STRIDE + v], script[at + 2], script[at + 3]
    first, span = script[at + 4] * along, (script[at + 3 + width] - script[at + 4]) * along
    plane += script[at + 1] * where[slot, STRIDE + w] + first
    at += 4 + width
    for row in range(height if 0 <= span <= 512 and height <= 64 else 0):
        for offset in range(0, span, 64):
            prefetch(plane + script[at + 2 * row] * between + offset)
        prefetch(plane + script[at + 2 * row] * between + span)
    return at + 2 * height


@kernel
def read_cut(patches: IntTable, where: IntTable, heads: IntTable, script: Ints, u: int, v: int, w: int) -> Any:
    values, at, ahead = np.empty(heads[-1, _VALUES_END], np.float64), 0, 0
    while at < len(script):
        while ahead < min(at + _AHEAD, len(script)):
            ahead = _fetch(patches, where, script, ahead, u, v, w)
        slot, plane, kind = origin(patches, where, script[at])
        plane += script[at + 1] * where[slot, STRIDE + w]
        width, height = script[at + 2], script[at + 3]
        along, between, columns = where[slot, STRIDE + u], where[slot, STRIDE + v], at + 4
        at = columns + width
        for _ in range(height):
            _read_row(kind, plane + script[at] * between, along, script, columns, width, values, script[at + 1])
            at += 2
    return values

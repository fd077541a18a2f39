"""The kernel that cuts a node's blocks out of a window. `livesteer.views.window` describes them.

A cell's place among a block's values is the number of bits that are set before its own. So patches can be read in
the order of the table, once all their bits have been set. Each place is first given its cell's address, and
one pass then turns those into values.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.jit import FloatTable, Ints, IntTable, allocating, helper, kernel, subroutine
from livesteer.model.table import HI, LEVEL, LO, SCALE, STRIDE
from livesteer.views.kernels.access import coarsen, count_ones, fetch, meets, members, origin, store, tagged
from livesteer.views.kernels.output import BINARY, LIST, NUMBER, put
from livesteer.views.kernels.samples import cell_at, count_below, pace_of

_SMALL = 4096  # cells in a layer

# Columns of a hit: a patch, the window's columns and rows that fall in it, and its layer.
_PATCH, _LEFT, _RIGHT, _TOP, _BOTTOM, _LAYER = range(6)
# Columns of a block's head. The first seven are sent. Its bits are from _WORD to _WORD_END, and _VALUES is where
# the values of all blocks would start if each were placed as this one is.
_LEVEL, _ROWS, _COLUMNS, _ROW0, _COLUMN0, _HEIGHT, _WIDTH, _WORD, _WORD_END, _VALUES = range(10)
_HEAD_BYTES = 34


@allocating
def _sample_cells(axes: FloatTable, axis: int, low: float, high: float, count: int, first: int, end: int) -> Any:
    cells, step = np.empty(end - first, np.int64), (high - low) / count
    for n in range(end - first):
        cells[n] = cell_at(axes, axis, low + (first + n + 0.5) * step)
    return cells, pace_of(axes, axis, low + (first + 0.5) * step, step)


@helper
def _span(boxes: IntTable, column: int, axis: int, cells: Ints, pace: Any) -> tuple[int, int]:
    return count_below(cells, pace, boxes[LO + axis, column]), count_below(cells, pace, boxes[HI + axis, column])


@allocating
def _hits(patches: IntTable, groups: IntTable, across: Any, up: Any, u: int, v: int, w: int, depth: int) -> Any:
    """The hits, the samples in them, and a bit for each of their levels."""
    hits, corners = np.empty((patches.shape[1], _LAYER + 1), np.int32), np.empty(6, np.int64)
    (xs, x_pace), (ys, y_pace) = across, up
    corners[u], corners[v], corners[w] = xs[0], ys[0], depth
    corners[u + 3], corners[v + 3], corners[w + 3] = xs[-1] + 1, ys[-1] + 1, depth + 1
    reach = (corners[0], corners[1], corners[2], corners[3], corners[4], corners[5])
    count = samples = levels = 0
    for group in range(groups.shape[1]):
        if not meets(groups, group, reach):
            continue
        (left, right), (top, bottom) = _span(groups, group, u, xs, x_pace), _span(groups, group, v, ys, y_pace)
        flat = groups[HI + w, group] - groups[LO + w, group] == 1
        for patch in members(patches, group) if left < right and top < bottom else range(0):
            left, right = _span(patches, patch, u, xs, x_pace)
            if left < right and (flat or patches[LO + w, patch] <= depth < patches[HI + w, patch]):
                top, bottom = _span(patches, patch, v, ys, y_pace)
                hit = hits[count]
                hit[_PATCH], hit[_LEFT], hit[_RIGHT], hit[_TOP], hit[_BOTTOM] = patch, left, right, top, bottom
                samples += (right - left) * (bottom - top)
                levels |= 1 << patches[LEVEL, patch]
                count += top < bottom
    return hits[:count], samples, levels


@allocating
def _layers(cells: Ints, scales: Ints, levels: int) -> Any:
    """For some levels: each sample's slot among the distinct cells, and a finest cell inside each of those."""
    slots, inside = np.empty((len(scales), len(cells)), np.int32), np.empty((len(scales), len(cells)), np.int64)
    for level in range(len(scales)):
        slot, before, scale = -1, -1, scales[level]
        for n in range(len(cells) if levels >> level & 1 else 0):
            cell = coarsen(cells[n], scale)
            slot += cell != before
            slots[level, n], inside[level, slot], before = slot, cells[n], cell
        slots[level, -1] = slot
    return slots, inside


@allocating
def _heads(patches: IntTable, hits: IntTable, columns: IntTable, rows: IntTable, nested: bool) -> IntTable:
    """Turn hits from samples into their layers' slots. Returns a head for each level."""
    heads = np.zeros((len(columns), _VALUES + 1), np.int64)
    for level in range(len(heads)):
        head = heads[level]
        head[_LEVEL], head[_ROWS], head[_COLUMNS] = level, rows[level, -1] + 1, columns[level, -1] + 1
        head[_ROW0], head[_COLUMN0] = rows.shape[1], columns.shape[1]
    finest = heads[-1, _ROWS] * heads[-1, _COLUMNS]
    for n in range(len(hits)):
        hit = hits[n]
        layer = patches[LEVEL, hit[_PATCH]]
        # A layer of its own costs a pass when the picture is made, which pays only if it saves a third of the bytes.
        if not nested and (finest <= _SMALL or 3 * heads[layer, _ROWS] * heads[layer, _COLUMNS] > 2 * finest):
            layer = len(heads) - 1
        left, right = columns[layer, hit[_LEFT]], columns[layer, hit[_RIGHT] - 1] + 1
        top, bottom = rows[layer, hit[_TOP]], rows[layer, hit[_BOTTOM] - 1] + 1
        hit[_LEFT], hit[_RIGHT], hit[_TOP], hit[_BOTTOM], hit[_LAYER] = left, right, top, bottom, layer
        head = heads[layer]
        head[_ROW0], head[_COLUMN0] = min(head[_ROW0], top), min(head[_COLUMN0], left)
        head[_HEIGHT], head[_WIDTH] = max(head[_HEIGHT], bottom), max(head[_WIDTH], right)
    words = 0
    for level in range(len(heads)):
        head = heads[level]
        if head[_HEIGHT]:
            head[_HEIGHT], head[_WIDTH] = head[_HEIGHT] - head[_ROW0], head[_WIDTH] - head[_COLUMN0]
        head[_WORD], head[_WORD_END] = words, words + (head[_HEIGHT] * head[_WIDTH] + 63 >> 6)
        words = head[_WORD_END]
    return heads


@helper
def _first_bit(head: Ints, hit: Ints) -> int:
    return 64 * head[_WORD] + (hit[_TOP] - head[_ROW0]) * head[_WIDTH] + hit[_LEFT] - head[_COLUMN0]


@allocating
def _mark(hits: IntTable, heads: IntTable) -> Any:
    """The bits of all blocks, and how many are set before each word."""
    bits, before = np.zeros(heads[-1, _WORD_END], np.int64), np.empty(heads[-1, _WORD_END] + 1, np.int64)
    for n in range(len(hits)):
        hit = hits[n]
        start, width, count = _first_bit(heads[hit[_LAYER]], hit), heads[hit[_LAYER], _WIDTH], hit[_RIGHT] - hit[_LEFT]
        for _ in range(hit[_BOTTOM] - hit[_TOP]):
            last, ones = start + count - 1, -1 << (start & 63)
            for word in range(start >> 6, last >> 6):
                bits[word] |= ones
                ones = -1
            bits[last >> 6] |= ones & ~(-2 << (last & 63))
            start += width
    before[0] = 0
    for word in range(len(bits)):
        before[word + 1] = before[word] + count_ones(bits[word])
    return bits, before


@allocating
def _encode(heads: IntTable, bits: Ints, before: Ints) -> np.ndarray:
    """The list of blocks, with room left for their values."""
    blocks, size = 0, 3 + 8 * before[-1]
    for head in heads:
        blocks += head[_HEIGHT] > 0
        size += _HEAD_BYTES * (head[_HEIGHT] > 0) + (head[_HEIGHT] * head[_WIDTH] + 7 >> 3)
    out, octets = np.zeros(size, np.uint8), bits.view(np.uint8)  # filling it is the quickest way into the cache
    at = put(out, 0, LIST, blocks)
    for head in heads:
        if head[_HEIGHT]:
            at, length = put(out, at, LIST, _WORD + 2), head[_HEIGHT] * head[_WIDTH] + 7 >> 3
            for column in range(_WORD):
                at = put(out, at, NUMBER, head[column])
            at = put(out, at, BINARY, length)
            source, target = octets[8 * head[_WORD] :], out[at:]
            for n in range(length):
                target[n] = source[n]
            first, end = before[head[_WORD]], before[head[_WORD_END]]
            at = put(out, at + length, BINARY, 8 * (end - first))
            head[_VALUES], at = np.int64(out.ctypes.data) + at - 8 * first, at + 8 * (end - first)
    return out


@subroutine
def _address_cells(
    patches: IntTable, where: IntTable, hits: IntTable, heads: IntTable, marks: Any, cells: Any, offsets: Ints
) -> None:
    """Put each cell's address in its value's place. `cells` is the axes, and the finest cells along each."""
    (bits, before), (u, v, w, xs, ys, depth) = marks, cells
    for n in range(len(hits)):
        patch, layer, left, count = hits[n, _PATCH], hits[n, _LAYER], hits[n, _LEFT], hits[n, _RIGHT] - hits[n, _LEFT]
        (slot, plane, kind), scale = origin(patches, where, patch), patches[SCALE, patch]
        plane = tagged(plane + coarsen(depth - patches[LO + w, patch], scale) * where[slot, STRIDE + w], kind)
        low, stride, along = patches[LO + u, patch], where[slot, STRIDE + u], xs[layer, left:]
        for column in range(count):
            offsets[column] = coarsen(along[column] - low, scale) * stride
        low, stride, bit = patches[LO + v, patch], where[slot, STRIDE + v], _first_bit(heads[layer], hits[n])
        values, step = heads[layer, _VALUES], heads[layer, _WIDTH]
        for y in ys[layer, hits[n, _TOP] : hits[n, _BOTTOM]]:
            source, word = plane + coarsen(y - low, scale) * stride, np.uint64(bit >> 6)
            target = values + 8 * (before[word] + count_ones(bits[word] & ~(-1 << (bit & 63))))
            for column in range(count):
                store(target + 8 * column, source + offsets[column])
            bit += step


@kernel
def cut(
    patches: IntTable,
    groups: IntTable,
    where: IntTable,
    axes: FloatTable,
    scales: Ints,
    nested: bool,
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
) -> Any:
    """The node's encoded blocks, and how many samples they stand for."""
    across, up = _sample_cells(axes, u, u0, u1, width, i0, i1), _sample_cells(axes, v, v0, v1, height, j0, j1)
    hits, samples, levels = _hits(patches, groups, across, up, u, v, w, depth)
    levels |= 1 << len(scales) - 1
    (columns, xs), (rows, ys) = _layers(across[0], scales, levels), _layers(up[0], scales, levels)
    heads = _heads(patches, hits, columns, rows, nested)
    bits, before = _mark(hits, heads)
    out, offsets = _encode(heads, bits, before), np.empty(width, np.int64)
    _address_cells(patches, where, hits, heads, (bits, before), (u, v, w, xs, ys, depth), offsets)
    for head in heads:
        first, end = before[head[_WORD]], before[head[_WORD_END]]
        fetch(head[_VALUES] + 8 * first, end - first, 8)
    return out, samples

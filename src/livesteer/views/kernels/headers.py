"""Kernels that find one field in the headers of all a node's ranks, so that Python does nothing for each rank.

They are given a private copy that a decoder has already passed over, so it is well-formed MessagePack. For each part
it has the address of the rank's arena and that of its generations, then four bytes of length and the encoded
`control.Head.shares`. They take only the usual case, and return nothing for any other. The caller then reads the
headers itself, and says what is wrong.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model.jit import Floats, IntTable, helper, kernel, subroutine
from livesteer.model.table import BASE, KIND, ROW_STRIDE, ROWS_NEEDED, STRIDE
from livesteer.views.kernels.access import load

_COUNTER, _GENERATION = KIND + 1, KIND + 2  # further columns of an address table
_FIELDS, _BOUNDS = range(2)  # of a `control.Share`
_SIMPLE, _NUMBER, _BYTES, _LIST = range(4)


def _forms() -> np.ndarray:
    """For each first byte: the item's type, the bytes of its number, the number if there are none, and a factor."""
    forms = np.zeros((256, 4), np.int8)
    forms[:, 3] = 1
    for first, count, kind in [(0, 128, _NUMBER), (0x80, 16, _LIST), (0x90, 16, _LIST), (0xA0, 32, _BYTES)]:
        forms[first : first + count, 0], forms[first : first + count, 2] = kind, range(count)
    sized = {0xC4: (1, 2, 4), 0xC7: (1, 2, 4), 0xD9: (1, 2, 4), 0xDC: (2, 4), 0xDE: (2, 4)}
    for first, sizes in (sized | {0xCA: (4, 8), 0xCC: (1, 2, 4, 8), 0xD0: (1, 2, 4, 8)}).items():
        kind = _NUMBER if first not in sized else _LIST if first >= 0xDC else _BYTES
        forms[first : first + len(sizes), 0], forms[first : first + len(sizes), 1] = kind, sizes
    forms[0xD4:0xD9, 0], forms[0xD4:0xD9, 2] = _BYTES, (1, 2, 4, 8, 16)
    forms[0xE0:, 0], forms[0xE0:, 2] = _NUMBER, range(-32, 0)
    forms[0x80:0x90, 3] = forms[0xDE:0xE0, 3] = 2  # a map is read as a list of keys and values
    return forms


_FORMS = _forms()


@helper
def _parse(data: bytes, at: int) -> tuple[int, int, int]:
    """An item's type, its value or length, and where its contents start. An extension's include its code."""
    first = data[at]
    size, number = _FORMS[first, 1], np.int64(_FORMS[first, 2])
    for place in range(size):
        number = number << 8 | data[at + 1 + place]
    if 0xD0 <= first < 0xD3:
        number = number << 64 - 8 * size >> 64 - 8 * size
    return _FORMS[first, 0], number * _FORMS[first, 3] + (0xC7 <= first < 0xCA or 0xD4 <= first < 0xD9), at + 1 + size


@subroutine
def _item(data: bytes, at: int) -> tuple[int, int, int]:
    return _parse(data, at)


@subroutine
def _skip(data: bytes, at: int, items: int) -> int:
    while items:
        kind, number, at = _parse(data, at)
        at += number if kind == _BYTES else 0
        items += number - 1 if kind == _LIST else -1
    return at


@subroutine
def _says(data: bytes, at: int, text: bytes) -> bool:
    kind, length, at = _item(data, at)
    same = kind == _BYTES and length == len(text)
    for place in range(length if same else 0):
        same &= data[at + place] == text[place]
    return same


@subroutine
def _look_up(data: bytes, at: int, name: bytes) -> int:
    """Where a map's value is, or -1."""
    _, items, at = _item(data, at)
    for _ in range(items // 2):
        if _says(data, at, name):
            return _skip(data, at, 1)
        at = _skip(data, at, 2)
    return -1


@helper
def _find(data: bytes, at: int, key: bytes, column: int, field: bytes) -> tuple[int, int]:
    """Where a field's entry in a column of a part's share is, or -1. Also where the next part starts."""
    length = data[at] | data[at + 1] << 8 | data[at + 2] << 16 | data[at + 3] << 24
    share = _look_up(data, at + 4, key)
    return share if share < 0 else _look_up(data, _skip(data, _item(data, share)[2], column), field), at + 4 + length


@helper
def _fill(data: bytes, at: int, ghosts: int, dim: int, width: int, facts: Any, row: Any) -> bool:
    """From a stacked array's shape and strides. Returns whether it fits the part's patches."""
    _, axes, at = _item(data, at)
    if axes != dim + 1:
        return False
    _, rows, at = _item(data, at)
    fits, row[STRIDE + 2] = rows >= facts[ROWS_NEEDED], 0
    for axis in range(dim - 1, -1, -1):
        _, size, at = _item(data, at)
        fits &= facts[axis] > 0 and size == facts[axis] + 2 * ghosts
    kind, _, at = _item(data, at)
    for axis in range(dim):
        row[STRIDE + axis], width = width, width * (facts[axis] + 2 * ghosts)
    row[ROW_STRIDE] = width
    if kind == _LIST:
        _, row[ROW_STRIDE], at = _item(data, at)
        for axis in range(dim - 1, -1, -1):
            _, row[STRIDE + axis], at = _item(data, at)
    row[BASE] += ghosts * (row[STRIDE] + row[STRIDE + 1] + row[STRIDE + 2])
    return fits


@kernel
def locate(
    data: bytes, facts: IntTable, ghosts: int, dim: int, key: bytes, field: bytes, code: bytes, kind: int, width: int
) -> IntTable:
    """The address table of a field whose every part is one stacked array, of the dtype that the last three describe."""
    where, start = np.empty((len(facts), _GENERATION + 1), np.int64), 0
    for part in range(len(facts)):
        _, arena, start = _item(data, start)
        _, counters, start = _item(data, start)
        at, start = _find(data, start, key, _FIELDS, field)
        if at < 0 or _item(data, at)[1] != 1:
            return where[:0]
        _, slot, at = _item(data, _item(data, _item(data, at)[2])[2])  # into the list, and into its `control.Ref`
        _, where[part, _GENERATION], at = _item(data, at)
        _, offset, at = _item(data, at)
        where[part, BASE], where[part, KIND], where[part, _COUNTER] = arena + offset, kind, counters + 8 * slot
        if not (
            _says(data, at, code) and _fill(data, _skip(data, at, 1), ghosts, dim, width, facts[part], where[part])
        ):
            return where[:0]
    return where


@kernel
def unchanged(where: IntTable) -> bool:
    """Whether the buffers that `locate` found are still of the generations that their headers named."""
    same = True
    for part in range(len(where)):
        same &= load(where[part, _COUNTER], np.int64) == where[part, _GENERATION]
    return same


@kernel
def gather_bounds(data: bytes, parts: int, key: bytes, field: bytes, side: int, float64: int) -> Floats:
    """As `MeshPieces.bounds`, if they are all plain arrays with the codec's number for float64."""
    bounds, count, start = np.zeros(parts + len(data) // 8, np.float64), parts, 0
    for part in range(parts):
        at, start = _find(data, _skip(data, start, 2), key, _BOUNDS, field)
        kind, length, at = _item(data, _skip(data, _item(data, at)[2], side)) if at >= 0 else (_SIMPLE, 0, 0)
        if kind != _SIMPLE:
            if kind != _BYTES or length < 7 or data[at + 1] != float64 or data[at + 2] != 1:
                return bounds[:0]
            rows, first = (length - 7) // 8, np.int64(np.frombuffer(data, np.uint8).ctypes.data) + at + 7
            for row in range(rows):
                bounds[count + row] = load(first + 8 * row, np.float64)
            bounds[part], count = rows, count + rows
    return bounds[:count]

"""The former rows of an array that the solver has edited while frames name it.

A regrid or a small write changes a few rows of a large static field. The rank saves those rows in a record, and the
solver then writes in place. So an edit costs only its rows, and the next frame costs nothing.

An *edition* names a record, by its slot and generation. Each buffer's latest is in the control block, each record
holds the one before, and a frame has the one that it was made at. A reader of an older frame follows the records
back to that. It checks afterwards that the edition is still the same, as it does generations.
"""

from __future__ import annotations

import struct
from typing import NamedTuple

import numpy as np

from livesteer._native import stream
from livesteer.frames.control import SLOTS

HEAD = struct.Struct("4q")  # the edition before, the count of rows, where row 0 lies, and the bytes of a row


class Record(NamedTuple):
    offset: int
    rows: list[int]
    cells: np.ndarray  # bytes, by row


def edition_of(slot: int, generation: int) -> int:
    return generation * SLOTS + slot + 1


def place_of(edition: int) -> tuple[int, int]:
    generation, slot = divmod(edition - 1, SLOTS)
    return slot, generation


def record_bytes(count: int, row_bytes: int) -> int:
    return HEAD.size + count * (8 + row_bytes)


def write(memory: memoryview, before: int, array: np.ndarray, offset: int, rows: np.ndarray) -> None:
    """Both arrays are in C order, and `rows` is int64. Raises IndexError for a row that is negative or too great."""
    count, row_bytes = len(rows), array.nbytes // len(array)
    HEAD.pack_into(memory, 0, before, count, offset, row_bytes)
    cells_at = HEAD.size + 8 * count
    memory[HEAD.size : cells_at] = rows.tobytes()
    stream(memory[cells_at : cells_at + count * row_bytes], array, rows)


def read(memory: memoryview, count: int, offset: int, row_bytes: int) -> Record:
    rows = np.ndarray(count, np.int64, memory, HEAD.size).tolist()
    return Record(offset, rows, np.ndarray((count, row_bytes), np.uint8, memory, HEAD.size + 8 * count))


def restored(memory: memoryview, records: list[Record]) -> memoryview:
    """A copy of a buffer as it was before these edits, of which the latest comes first."""
    copy = np.frombuffer(memory, np.uint8).copy()
    for offset, rows, cells in records:
        np.ndarray((max(rows) + 1, cells.shape[1]), np.uint8, copy, offset)[rows] = cells
    return copy.data.toreadonly()


def overlaid(patches: list[np.ndarray], offset: int, records: list[Record]) -> list[np.ndarray] | None:
    """The same for the patches of a stack in C order, with no copy. None if an edit was through another view."""
    patches, like = patches.copy(), patches[0]
    for record in records:
        if (record.offset, record.cells.shape[1]) != (offset, like.nbytes) or max(record.rows) >= len(patches):
            return None
        for row, patch in zip(record.rows, record.cells.view(like.dtype).reshape(-1, *like.shape), strict=True):
            patches[row] = patch
    return patches

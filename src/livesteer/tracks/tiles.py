"""A track's grid, or some process's share of it. Shares merge in any order, and give the same bits.

The grid is cut into tiles of one page each, and only those that have been touched take memory. A sample has two
numbers, of which the second is NaN until it has been sampled.

    max, min   the extreme, and its earliest time; or NaN and infinity while there have only been NaNs
    first      the same, for a field that is 1 where the condition holds and NaN elsewhere
    duration   a sum, and what rounding has left out of it

A *part* is some tiles as bytes: their numbers, and then their pages. native/tracks.c has the loops.
"""

from __future__ import annotations

import contextlib
import mmap
from collections.abc import Iterator
from typing import Any

import numpy as np

from livesteer import _native

HOWS = ("max", "min", "first", "duration")
TILE_ROWS, TILE_COLUMNS = 8, 32
BLANK, USED, FRESH = range(3)  # A tile's state. Folding makes it fresh.

_TILE = (2, TILE_ROWS, TILE_COLUMNS)
_TILE_BYTES = 16 * TILE_ROWS * TILE_COLUMNS


def bytes_of(shape: Any) -> int:
    """Of all the tiles of a grid."""
    return int(-(-shape[0] // TILE_ROWS) * -(-shape[1] // TILE_COLUMNS) * _TILE_BYTES)


class Tiles:
    def __init__(self, how: str, shape: Any) -> None:
        self.how = how
        self.rows, self.columns = shape
        self.across = -(-self.columns // TILE_COLUMNS)
        self.states = np.zeros(bytes_of(shape) // _TILE_BYTES, np.uint8)
        self._memory = mmap.mmap(-1, bytes_of(shape), mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # A kernel with no huge pages refuses it.
            self._memory.madvise(mmap.MADV_NOHUGEPAGE)
        self._pages = np.frombuffer(self._memory).reshape(-1, *_TILE)
        self.native = HOWS.index(how), self.rows, self.columns, self._memory, self.states

    def part(self, numbers: np.ndarray | None = None) -> list[Any]:
        """Those tiles, or all that it holds, as buffers to join or write."""
        numbers = np.flatnonzero(self.states) if numbers is None else numbers
        return [numbers, self._pages[numbers]]

    def merge(self, part: Any, band: tuple[int, int] | None = None) -> None:
        """Take in a part, or only its tiles in a range of numbers."""
        count = len(part) // (8 + _TILE_BYTES)
        numbers = np.frombuffer(part, np.int64, count)
        first, end = numbers.searchsorted(band) if band else (0, count)
        pages = memoryview(part)[8 * count :]
        _native.merge_tiles(self.native, numbers[first:end], pages[first * _TILE_BYTES : end * _TILE_BYTES])

    def drop(self, numbers: np.ndarray) -> None:
        """Give their memory back."""
        self.states[numbers] = BLANK
        edges = np.flatnonzero(np.diff(self.states == BLANK, prepend=False, append=False)) * _TILE_BYTES
        for start, end in edges.reshape(-1, 2).tolist() if len(numbers) else ():
            start, end = start + -start % mmap.PAGESIZE, end - end % mmap.PAGESIZE
            if start < end:
                self._memory.madvise(mmap.MADV_DONTNEED, start, end - start)

    @contextlib.contextmanager
    def on_trial(self) -> Iterator[None]:
        """Whatever is folded meanwhile is taken back."""
        states, (numbers, pages) = self.states.copy(), self.part()
        try:
            yield
        finally:
            self.drop(np.flatnonzero((self.states != BLANK) & (states == BLANK)))
            self.states[:], self._pages[numbers] = states, pages

    def bands(self, samples_max: int) -> Iterator[tuple[int, int]]:
        """Ranges of tiles' numbers that make up the grid."""
        count = samples_max // (TILE_ROWS * TILE_COLUMNS)
        return ((first, first + count) for first in range(0, len(self.states), count))

    def picture(self, chosen_rows: slice, columns: slice) -> dict[str, np.ndarray]:
        """The `value`, `mask` and perhaps `when` of some samples."""
        rows = np.arange(self.rows)[chosen_rows]
        numbers = rows[:, None] // TILE_ROWS * self.across + np.arange(self.across)
        planes = self._pages[numbers, np.arange(2)[:, None, None], rows[:, None] % TILE_ROWS]
        planes[:, self.states[numbers] == BLANK] = np.nan
        value, other = planes.reshape(2, len(rows), -1)[:, :, columns]
        mask = np.isnan(other)
        if self.how == "duration":
            return {"value": value + other, "mask": mask}
        when = np.where(other == np.inf, np.nan, other)
        return (
            {"value": when, "mask": mask} if self.how == "first" else {"value": value + 0, "when": when, "mask": mask}
        )

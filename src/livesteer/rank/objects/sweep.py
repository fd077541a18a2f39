"""Goes through whole arrays a stretch at a time, at a fixed number of bytes a second for each core.

`sharers` is how many ranks take turns on this one's core. All of a sweep's times are so many times as long.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator

import numpy as np

STRETCH_BYTES = 1 << 18
_REST_S = 0.5  # after a lap with nothing to check
_TOGETHER_FRAMES, _LATE_S = 8, 0.4
Index = tuple[slice, ...]


class Sweep:
    """`lap` makes a generator that checks one stretch each time it is resumed, and yields how many bytes that cost."""

    def __init__(self, bytes_per_s: float, lap: Callable[[], Iterator[int]]) -> None:
        self.due_at = 0.0  # when all that has been read will have been earned
        self._bytes_per_s, self._new_lap = bytes_per_s, lap
        self._lap: Iterator[int] = iter(())
        self._long = False  # the last lap took more than one frame

    def suits(self, now: float, serial: int, sharers: float) -> bool:
        """A step waits for its slowest rank, so all ranks go on with long laps at the same frames."""
        together = not serial % (_TOGETHER_FRAMES * int(sharers))
        return not self._long or together or now > self.due_at + _LATE_S * sharers

    def advance(self, now: float, sharers: float) -> None:
        """Spend what has been earned, but on no more than the rest of this lap and one whole one."""
        self.due_at, self._long = self.due_at or now, True
        if self._finish_lap(now, sharers):
            self._lap, began_at = self._new_lap(), self.due_at
            if self._finish_lap(now, sharers):
                self.due_at, self._long = now + _REST_S * sharers * (self.due_at == began_at), False

    def _finish_lap(self, now: float, sharers: float) -> bool:
        while self.due_at <= now:
            if (cost := next(self._lap, None)) is None:
                return True
            self.due_at += sharers * cost / self._bytes_per_s
        return False


def interior(array: np.ndarray, ghosts: tuple[int, ...]) -> np.ndarray:
    """A patch, or a stack of them, without its ghosts."""
    return np.asarray(array)[(..., *[slice(it, -it or None) for it in ghosts[::-1]])]


def stretch(array: np.ndarray, number: int, bytes_max: int = STRETCH_BYTES) -> Index | None:
    """One of the pieces that tile an array, each as close together in memory as can be. None after the last."""
    if not array.size:
        return None
    index, room = [slice(None)] * array.ndim, bytes_max // array.itemsize
    for _, axis in sorted(zip(map(abs, array.strides), range(array.ndim), strict=True)):
        length = min(array.shape[axis], room)
        number, at = divmod(number, -(-array.shape[axis] // length))
        index[axis], room = slice(at * length, (at + 1) * length), room // length
    return None if number else tuple(index)

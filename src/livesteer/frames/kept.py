"""Which of its frames a rank must leave whole.

A frame is proved once every rank is known to have finished it. The newest proved frame is what a hung or dead run is
inspected by, so it stays, and so does the newest of all. Frames that name arrays in place don't last, so the same two
are also kept among those that do. While every step is kept, queries may still be on their way to the frame before the
newest, and that stays too, until the next one needs its room.
"""

from __future__ import annotations


class Kept:
    """Each attribute is a tuple of serials."""

    def __init__(self) -> None:
        self.newest = 0
        self.unproved: tuple[int, ...] = ()  # what must stay until the newest is proved
        self.proved: tuple[int, ...] = ()  # and from then on
        self.least: tuple[int, ...] = ()  # and from then on, if there would otherwise be a further copy
        self._lasting: tuple[int, ...] = ()

    def begin(self, serial: int, proved: int) -> None:
        """A frame is about to be written. If it is never finished, all that was needed before still is."""
        if proved >= self.newest:
            self.unproved, self._lasting = self.least, self._lasting[-1:]
        else:
            self._lasting = _newest_two(self._lasting, proved)
            self.unproved = (*self._lasting, *_newest_two(sorted(self.unproved), proved))
        self.unproved = self.proved = (*self.unproved, serial)

    def finish(self, serial: int, regular: bool, lasting: bool) -> None:
        """`lasting` is only for a rank whose other frames don't last."""
        if lasting:
            self._lasting += (serial,)
        self.least = (*self._lasting[-1:], serial)
        self.proved = (*self.least, self.newest) if regular else self.least
        self.newest = serial

    def abandon(self) -> None:
        self.unproved, self.proved = self.unproved[:-1], self.least


def _newest_two(serials: tuple[int, ...] | list[int], proved: int) -> tuple[int, ...]:
    """The newest that is proved, and the newest of all."""
    return tuple(dict.fromkeys([*[it for it in serials if it <= proved][-1:], *serials[-1:]]))

"""Which of its frames a rank must leave whole.

A frame is proved once every rank is known to have finished it. The newest proved frame is what a hung or dead run is
inspected by, so it stays, and so does the newest of all. Where frames name arrays in place, the same two are also kept
among the lasting frames, which copy those. Frames that are not lasting come at every step or so, and queries may still
be on their way to the one before the newest. So that stays too, until the next frame needs its room.
"""

from __future__ import annotations


class Kept:
    """The tuples are of serials."""

    def __init__(self) -> None:
        self.newest = 0
        self.in_place = False  # the solver has asked for such arrays
        self.unproved: tuple[int, ...] = ()  # what must stay until the newest is proved
        self.proved: tuple[int, ...] = ()  # and from then on
        self.least: tuple[int, ...] = ()  # and from then on, if there would otherwise be a further copy
        self.recent: tuple[int, ...] = ()  # what stays as well in buffers so small that their memory doesn't matter
        self._lasting: tuple[int, ...] = ()

    def begin(self, serial: int, proved: int) -> None:
        """A frame is about to be written. If it is never finished, all that was needed before still is."""
        if proved >= self.newest:
            self.unproved, self._lasting = self.least, self._lasting[-1:]
        else:
            self._lasting = _newest_two(self._lasting, proved)
            self.unproved = (*self._lasting, *_newest_two(sorted(self.unproved), proved))
        self.unproved = self.proved = (*self.unproved, serial)

    def finish(self, serial: int, lasting: bool) -> None:
        if lasting and self.in_place:
            self._lasting += (serial,)
        self.least = (*self._lasting[-1:], serial)
        self.proved = self.least if lasting else (*self.least, self.newest)
        self.newest, self.recent = serial, (serial, *self.recent[:2])

    def abandon(self) -> None:
        self.unproved, self.proved = self.unproved[:-1], self.least


def _newest_two(serials: tuple[int, ...] | list[int], proved: int) -> tuple[int, ...]:
    """The newest that is proved, and the newest of all."""
    return tuple(dict.fromkeys([*[it for it in serials if it <= proved][-1:], *serials[-1:]]))

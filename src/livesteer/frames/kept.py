"""Which of its frames a rank must leave whole.

A frame is proved once every rank is known to have finished it. It is safe if, besides, it names no array in place on
any rank, as a lasting frame doesn't. The newest safe frame is what a hung or dead run is inspected by, so it stays. So
do the newest proved one, the newest of all, and any that a ballot may yet find proved or safe. Frames that are not
lasting come at every step or so, and queries may still be on their way to the one before the newest. So that stays too,
until the next frame needs its room.
"""

from __future__ import annotations


class Kept:
    """All the numbers are serials, or 0 for none."""

    def __init__(self) -> None:
        self.newest = 0
        self.lasting = 0  # the newest that was made so, until it or a later one is safe
        self.in_place = False  # the solver has asked for such arrays
        self.unproved: tuple[int, ...] = ()  # what must stay until the newest is proved
        self.proved: tuple[int, ...] = ()  # and from then on
        self.least: tuple[int, ...] = ()  # and from then on, if there would otherwise be a further copy
        self.recent: tuple[int, ...] = ()  # what stays as well in buffers so small that their memory doesn't matter
        self._safe = 0  # if it is older than the newest that is proved
        self._before = 0
        self._offered: tuple[int, ...] = ()

    def begin(self, serial: int, proved: int) -> None:
        """A frame is about to be written. If it is never finished, all that was needed before still is."""
        needed = self.least
        if proved < self.newest:
            needed = _some(*needed, *self._offered, max([it for it in self.unproved if it <= proved], default=0))
        self.unproved = self.proved = (*needed, serial)

    def finish(self, serial: int, lasting: bool) -> None:
        self.lasting, self._before = (serial, 0) if lasting else (self.lasting, self.newest)
        self.newest, self.recent = serial, (serial, *self.recent[:2])
        self._settle()

    def abandon(self) -> None:
        """The other ranks may have made a lasting frame, and let go of the one before."""
        self.unproved, self.lasting, self._before = self.unproved[:-1], 0, 0
        self._settle()

    def offer(self) -> None:
        """A ballot has begun that will be counted only after more frames."""
        self._offered = (self.lasting, self.newest)

    def prove(self, proved: int, safe: int) -> None:
        self._safe, self._offered = safe if safe < proved else 0, ()
        if self.lasting <= safe:
            self.lasting = 0
        self._settle()

    def _settle(self) -> None:
        """It runs twice a step with cold caches, so it makes no call where one frame is all that is needed."""
        alone = self.newest and not (self._safe or self.lasting)
        self.least = (self.newest,) if alone else _some(self._safe, self.lasting, self.newest)
        self.proved = (*self.least, self._before) if self._before else self.least


def _some(*serials: int) -> tuple[int, ...]:
    return tuple(filter(None, dict.fromkeys(serials)))

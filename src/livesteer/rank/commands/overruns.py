"""Ends a batch by the clock, since a handler's cost can leap with a text argument or with the simulation's state."""

from __future__ import annotations

from livesteer.budget import clock
from livesteer.rank.collectives.comm import Counting, least_of

_FIRST, _EVERY = 2, 4  # the handlers or reactions after which the ranks meet to compare their clocks


class Stopwatch:
    """For one batch, which may take `allowed_s`."""

    def __init__(self, comm: Counting, allowed_s: float) -> None:
        self._comm = comm
        self._handlers = 0
        self._blocked_s = comm.blocked_s
        self._until_s = clock.held_s() + allowed_s

    def is_up(self) -> bool:
        """Collective, between handlers. A rank that was ahead has waited, and a further batch would only add a wait."""
        self._handlers += 1
        if self._handlers > _FIRST and self._handlers % _EVERY:
            return False
        left_s = self._until_s - clock.held_s()
        votes = least_of(self._comm, left_s + self._comm.blocked_s - self._blocked_s, -left_s)
        of_busiest_s, of_last_s = votes[0], -votes[1]
        return bool(min(of_busiest_s, of_last_s) < 0)

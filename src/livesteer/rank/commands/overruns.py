"""Ends a batch by the clock, since a handler's cost can leap with a text argument or with the simulation's state."""

from __future__ import annotations

import numpy as np

from livesteer.budget import clock
from livesteer.model.entries import GROUP, Command
from livesteer.rank.collectives.comm import Communicator

_FIRST, _EVERY = 2, 4  # the handlers after which the ranks meet to compare their clocks


def runs_handler(command: Command) -> bool:
    return not command.stock if command.key else command.name == GROUP and any(map(runs_handler, command.parts))


class Stopwatch:
    """For one batch, which may take `allowed_s`."""

    def __init__(self, comm: Communicator, allowed_s: float) -> None:
        self._comm = comm
        self._handlers = 0
        self._until_s = clock.held_s() + allowed_s

    def is_up_after(self, command: Command) -> bool:
        """Collective."""
        if not runs_handler(command):
            return False
        self._handlers += 1
        if self._handlers > _FIRST and self._handlers % _EVERY:
            return False
        self._comm.minimum(left_s := np.array([self._until_s - clock.held_s()]))
        return bool(left_s[0] < 0)

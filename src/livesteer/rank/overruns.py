"""Ends a batch by the clock, since a handler's cost can leap with a text argument or with the simulation's state."""

from __future__ import annotations

import numpy as np

from livesteer.grant.constants import UNTIMED_S
from livesteer.model.entries import GROUP, Command
from livesteer.rank.clock import held_s
from livesteer.rank.comm import Counting

_FIRST, _EVERY = 2, 4  # the handlers after which the ranks meet to compare their clocks


def runs_handler(command: Command) -> bool:
    return not command.stock if command.key else command.name == GROUP and any(map(runs_handler, command.parts))


class Stopwatch:
    """For one batch, which may take `allowed_us` and as much as an untimed command."""

    def __init__(self, comm: Counting, allowed_us: float) -> None:
        self._comm, self._handlers = comm, 0
        self._until_s = self._own_s() + max(allowed_us / 1e6, 0.0) + UNTIMED_S

    def is_up_after(self, command: Command) -> bool:
        """Collective."""
        if not runs_handler(command):
            return False
        self._handlers += 1
        if self._handlers > _FIRST and self._handlers % _EVERY:
            return False
        self._comm.minimum(left_s := np.array([self._until_s - self._own_s()]))
        return bool(left_s[0] < 0)

    def _own_s(self) -> float:
        return held_s() - self._comm.blocked_s

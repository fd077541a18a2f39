"""Ranks' clocks may round apart, so a model time is reached once all of them have reached it."""

from __future__ import annotations

import math
from collections import deque
from typing import Any

import numpy as np

from livesteer.rank.collectives.comm import Communicator

Times = tuple[float | None, float | None]  # the last that was given before this boundary, and this boundary's

# How far short of a moment a rank still waits, as parts of its last step and of its time. MPI works only inside its
# calls, so those that may be waited for must stay. Neither is round, lest clocks that round apart fall on either side.
_OF_A_STEP, _OF_THE_TIME = 1 / math.e, 1e-9 * math.pi
_UNMET_MAX = 1024  # comparisons, after which all ranks wait for one, and so learn whether their clocks have parted


class ModelTimes:
    def __init__(self, comm: Communicator) -> None:
        self._comm = comm
        several = getattr(comm, "independent", False) or getattr(comm, "overlaps", False)
        self._start = getattr(comm, "start_minimum", None) if several else None
        self._join = getattr(comm, "minimum_or_leave", None)
        self._under_way: deque[Any] = deque()
        self._unmet = 0  # comparisons before the next that all ranks wait for; the same on all of them

    def least(self, own: Times) -> Times:
        """Collective. Call it when a moment is added."""
        self._unmet = 0
        self._comm.minimum(votes := _votes(own))
        return _time(votes[0]), _time(votes[1])

    def compare(self, own: Times, moment: float) -> Times:
        """Times by which all ranks judge alike whether `moment`, or any later one, has come. Collective.

        A rank that is well short of it knows that the least time is too, so it gives its own and doesn't wait.
        """
        if not self._start:
            return self.least(own)
        waits, self._unmet = self._unmet <= 0 or not _is_well_short(own, moment), self._unmet - 1
        votes = _votes(own, waits)
        self._under_way += self._join(votes, waits) if self._join else [self._start(votes)]
        if not waits:
            while self._under_way and self._under_way[0].Test():
                self._under_way.popleft()
            return own
        self.finish()
        if votes[4]:
            self._unmet = _safe_to_part(float(votes[1]), -float(votes[2]), -float(votes[3]), moment)
        time = _time(votes[1])  # whether one has been given must stay as on the ranks that don't wait
        return _time(votes[0]), math.nan if time is None and own[1] is not None else time

    def finish(self) -> None:
        while self._under_way:
            self._under_way.popleft().Wait()


def _votes(times: Times, waits: bool = True) -> np.ndarray:
    """For the least of each, the greatest of the second, the longest step, and whether all ranks wait."""
    before, time = [math.nan if it is None else it for it in times]
    return np.array([it if it == it else -math.inf for it in (before, time, -time, before - time, waits)], float)


def _safe_to_part(least: float, most: float, step: float, moment: float) -> int:
    """For how many steps no rank is likely to want to wait while another leaves, as ranks with equal clocks never do.

    The one that left might next wait for the other outside the communicator, and neither would go on.
    """
    if least == most:
        return _UNMET_MAX
    if not 0 <= step < math.inf or (room := moment - most - _margin(step, most)) <= 0:
        return 0
    return int(room / 2 / step) if room < 2 * step * _UNMET_MAX else _UNMET_MAX


def _margin(step: float, time: float) -> float:
    return max(_OF_A_STEP * abs(step), _OF_THE_TIME * abs(time))


def _time(vote: float) -> float | None:
    return None if vote == -math.inf else float(vote)


def _is_well_short(times: Times, moment: float) -> bool:
    if not (known := [it for it in times if it is not None]):
        return False
    margin = _margin(known[-1] - known[0], known[-1])
    return all([it + margin < moment for it in known])

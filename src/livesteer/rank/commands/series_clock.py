"""The model time at which the ranks read their series.

Ranks' clocks may round apart, and a parameter must not. So they meet at every step, and take the least time. That can
cost uneven ranks with no reduction far more than the budget. If their clocks have always had the same bits, each then
goes by its own, which is the least. They still meet where a series turns or ends, and now and then to compare clocks.
Once those have differed, they meet at every step again.

They part only while every series is rising or falling. Each then has its effects at every step, so nothing that one
rank alone knows can make them differ.
"""

from __future__ import annotations

import math
from collections.abc import Callable

import numpy as np

from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.model_times import ModelTimes

_ALIKE_STEPS_MIN = 32
UNMET_STEPS_MAX = 256


class SeriesClock:
    """`next_turn` gives the time until which every series goes on rising or falling from another."""

    def __init__(self, comm: Communicator, next_turn: Callable[[float], float]) -> None:
        self.has_gone_on_alone = False  # True if the last time was this rank's own. It is alike on all ranks.
        self._comm = comm
        self._next_turn = next_turn
        self._times = ModelTimes(comm)
        self._alike_steps = 0.0  # It is -inf once the ranks have differed.
        self._unmet_steps = 0  # So many may yet pass with no meeting.
        self._turn = self._latest = -math.inf
        self._before: float | None = None

    def read(self, time: float | None, flags: list[bool], may_part: bool) -> tuple[float | None, list[float]]:
        """The time to go by, and which `flags` any rank has. Collective, and `may_part` is alike on all ranks."""
        before, self._before = self._before, time
        own = time if time is not None and time == time else -math.inf
        self.has_gone_on_alone = False
        if self._unmet_steps:
            self._unmet_steps -= 1
            judged = self._times.compare((before, time), self._turn)[1]
            if judged is None or not judged >= self._turn:
                self.has_gone_on_alone = True
                if own > -math.inf:
                    self._latest = min(own, math.nextafter(self._turn, -math.inf))
                return self._latest, []
        self._comm.minimum(votes := np.array([own, -own, *[-it for it in flags]]))
        least, most = votes.item(0), -votes.item(1)
        self._alike_steps += 1 if least == most else -math.inf
        self._unmet_steps = 0
        if may_part and math.isfinite(least) and self._alike_steps >= _ALIKE_STEPS_MIN:
            self._turn, self._latest = self._next_turn(least), least
            self._unmet_steps = UNMET_STEPS_MAX * (self._turn > least)
        return None if least == -math.inf else least, votes[2:].tolist()

    def meet_next(self) -> None:
        """Call it when there is a new series."""
        self._unmet_steps = 0

    def finish(self) -> None:
        self._times.finish()

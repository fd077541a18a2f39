"""Which monitors a rank's time has gone to. The sensor measures their total, and this only divides it."""

from __future__ import annotations

from collections import defaultdict

from livesteer.budget import clock

_TICK_S = 1e-9  # Work that is too quick for the clock still has a part.


class Laps:
    """They are taken only while `is_weighing`, which is while some monitor may have to yield."""

    def __init__(self) -> None:
        self.spent_s: defaultdict[int, float] = defaultdict(float)  # by the monitor's index
        self.is_weighing = False
        self._at = 0.0

    def start(self) -> None:
        self._at = clock.now_s()

    def end(self, index: int) -> None:
        """The time since the last lap was that monitor's. Work that several share goes to the oldest."""
        if self.is_weighing:
            before, self._at = self._at, clock.now_s()
            self.spent_s[index] += self._at - before + _TICK_S

"""A count of what has happened lately."""

from __future__ import annotations

import math


class Fading:
    """It falls by a factor of e in `over_s`."""

    def __init__(self, over_s: float) -> None:
        self._over_s, self._count, self._at = over_s, 0.0, -math.inf

    def read(self, now: float) -> float:
        return self._count * math.exp((self._at - now) / self._over_s)

    def add(self, count: float, now: float) -> None:
        self._count, self._at = self.read(now) + count, now

"""A count of what has happened lately."""

from __future__ import annotations

import math


class Fading:
    """The count falls by a factor of e in `over_s`."""

    def __init__(self, over_s: float) -> None:
        self._over_s = over_s
        self._count = 0.0
        self.added_at = -math.inf

    def read(self, now: float) -> float:
        if not self._count:  # Read at `added_at`, an empty count would not be a number.
            return 0.0
        return self._count * math.exp((self.added_at - now) / self._over_s)

    def per_s(self, now: float) -> float:
        return self.read(now) / self._over_s

    def add(self, count: float, now: float) -> None:
        self._count = self.read(now) + count
        self.added_at = now

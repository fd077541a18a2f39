"""Times rare chores by the time of day, so that all machines do them in one step.

A step waits for its slowest node. If each of hundreds chose its own moment, some node's chore would be in every step.
"""

from __future__ import annotations

import time


class Chime:
    """`now` is by the caller's own clock, which never goes back."""

    def __init__(self, now: float) -> None:
        self._ahead_s = time.time() - now

    def next_at(self, after: float, period_s: float) -> float:
        return after + period_s - (after + self._ahead_s) % period_s

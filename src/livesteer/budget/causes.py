"""Finds what steering's time has gone on. That only divides the total, which the sensor measures at each step.

Each part is the greatest of any rank's, and among thousands of ranks some always stall. So each rank votes its parts
twice: as it has timed them, and clipped to what they were in its period before. The difference is a *leap*. Leaps count
only as far as the steps have lost more than the clipped parts explain.

A leap that is real, such as a new load or one slow handler, thus counts at once if it has made the steps longer.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

_KINDS = 10  # So many of the parts are those of `Spent`.


class Parts(NamedTuple):
    """Seconds that steering has taken from a rank."""

    upkeep: float
    commands: float
    frames: float
    copies: float
    answers: float
    orders: float
    agents: float
    views: float
    transfers: float
    reports: float
    # The rest are within those.
    asked: float  # of the answers' time grows with the number of questions,
    unasked: float  # and this does not.
    receipted: float  # The same for the commands' time.
    intake: float
    voting: float  # of upkeep has gone on ballots.

    @property
    def marginal(self) -> float:
        """As in `Reading`. Agents' work on the ranks' answers is taken to divide alike."""
        return self.asked / (self.asked + self.unasked) if self.answers and not self.frames else 1.0

    def divide(self, added_s: float) -> list[float]:
        """By kind."""
        all_s = sum(self[:_KINDS]) or math.inf
        return [added_s * it / all_s for it in self[:_KINDS]]


_PARTS = len(Parts._fields)


class Causes:
    WIDTH = 2 * _PARTS + 1

    def __init__(self) -> None:
        self._before = [0.0] * _PARTS  # This rank's parts were these shares of the last period.
        self._added = 0.0  # Steering added this share of it.

    def cast(self, parts_s: list[float], period_s: float, slowness: float) -> list[float]:
        """Votes, of which the greatest count."""
        clipped_s = list(map(min, parts_s, [it * period_s for it in self._before]))
        self._before = [it / (period_s or math.inf) for it in parts_s]
        return [*parts_s, *clipped_s, slowness * sum(clipped_s[:_KINDS])]

    def count(self, votes: Sequence[float], added_s: float, elapsed_s: float) -> Parts:
        """For a period of which steering has added `added_s`."""
        timed_s, clipped_s = votes[:_PARTS], votes[_PARTS:-1]
        unexplained_s = added_s - min(votes[-1], self._added * elapsed_s)
        leaps_s = sum(timed_s[:_KINDS]) - sum(clipped_s[:_KINDS])
        self._added = added_s / (elapsed_s or math.inf)
        if unexplained_s >= leaps_s or not leaps_s:
            return Parts._make(timed_s)
        shown = max(unexplained_s, 0.0) / leaps_s
        return Parts._make([low + shown * (high - low) for low, high in zip(clipped_s, timed_s, strict=True)])

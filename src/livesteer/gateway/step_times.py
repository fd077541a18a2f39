"""The model times of past steps, for a command whose basis names only a step."""

from __future__ import annotations

import math
from bisect import bisect_right

_STEPS_MAX = 4096


class StepTimes:
    """It lists the steps that a gateway has heard of, and thins out the older ones."""

    def __init__(self) -> None:
        self._heard: list[tuple[int, float]] = []

    def add(self, step: int, time: float) -> None:
        """The steps must rise."""
        self._heard.append((step, time))
        if len(self._heard) > _STEPS_MAX:
            # The oldest of each span stays. A span is a power of two, and at most a 16th of its age.
            spans = {(bits := ((step - it[0]) >> 5).bit_length(), it[0] >> bits): it for it in reversed(self._heard)}
            self._heard = sorted(spans.values())

    def reached_by(self, step: int) -> float | None:
        """The latest model time that the run is known to have reached by this step."""
        place = bisect_right(self._heard, (step, math.inf))
        return self._heard[place - 1][1] if place else None

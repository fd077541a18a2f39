"""Finds out by experiment what a second of agents' work adds to the step.

No clock shows that cost. It lies in shared caches, memory traffic, the network, and ranks that wait for a displaced
neighbour; or a rank's slack hides it. So in a trial, work rests on all nodes for one of a few periods, chosen by
lot, and that period is compared with the others. The lot is independent of the solver and of the machine's moods,
which a plain comparison of busy and quiet steps is not.

All ranks must reach the same numbers on any processor, so only arithmetic that IEEE 754 fixes is used.
"""

from __future__ import annotations

import math
from collections import deque
from random import Random

_PRICE_MIN, _PRICE_MAX = 0.1, 100.0
_TRIALS_MIN, _TRIALS_KEPT, _FORGET_S = 12, 1000, 900.0
_BASELINE_GAIN, _OUTLIER = 1 / 8, 0.5


class Baseline:
    """How long steps would take with no steering. Those that regrid are reckoned apart, or they would be noise."""

    def __init__(self) -> None:
        self._plain_s = self._regrid_s = self._scatter_s = 0.0

    def start(self, step_s: float) -> None:
        self._plain_s = self._regrid_s = step_s

    def surprise_s(self, elapsed_s: float, charged_s: float, steps: float, regrids: float) -> float:
        """By how much a period outlasted its usual steps and what was charged. A checkpoint or a pause is cut short."""
        plain = steps - regrids
        expected_s = plain * self._plain_s + regrids * self._regrid_s
        limit_s = _OUTLIER * expected_s + 4 * self._scatter_s
        error_s = min(max(elapsed_s - charged_s - expected_s, -limit_s), limit_s)
        self._scatter_s += _BASELINE_GAIN * (abs(error_s) - self._scatter_s)
        change_s = _BASELINE_GAIN * error_s / max(plain * plain + regrids * regrids, 1)
        self._plain_s += change_s * plain
        self._regrid_s += 2 * change_s * regrids
        return error_s


class Price:
    """The lot is an instrument: the price is what it does to a period's length, over what it does to the work.

    `value` errs on the step's side by one standard deviation, and with no evidence is the first guess. `bound` errs by
    two, and with no evidence is 1.
    """

    def __init__(self, seed: int) -> None:
        self.value = self.bound = self.deviation = 1.0
        self.resting = False
        self._random = Random(seed).random
        self._planned: list[float] = []  # lots: below 0 for a rest, and 0 in sum over a trial
        self._lots = deque([0.0])  # of the periods that are not settled yet
        self._trials = self._on_time_s = self._on_work_s = self._noise = 0.0

    @property
    def rested(self) -> bool:
        """In the oldest period that is not settled yet."""
        return self._lots[0] < 0

    def draw(self, odds: float, periods: int) -> None:
        """Begin a period. Unless one is under way, start a trial of that many periods, with those odds."""
        if not self._planned and odds and self._random() < odds:
            rest = int(self._random() * periods)
            self._planned = [1 / periods - (place == rest) for place in range(periods)]
        self._lots.append(self._planned.pop() if self._planned else 0.0)
        self.resting = self._lots[-1] < 0

    def learn(self, work_s: float, surprise_s: float, elapsed_s: float, guess: float) -> None:
        """Settle the oldest period. `surprise_s` is what is left over once its work is charged at today's price."""
        lot = self._lots.popleft()
        if not (lot or self._trials):
            self.value = self.deviation = guess
            return
        kept = 1 - min(elapsed_s / _FORGET_S + bool(lot) / _TRIALS_KEPT, 0.5)
        self._trials = kept * self._trials + bool(lot)
        self._on_time_s = kept * self._on_time_s + lot * (surprise_s + self.value * work_s)
        self._on_work_s = kept * self._on_work_s + lot * work_s
        self._noise = kept * self._noise + lot * surprise_s * lot * surprise_s
        likeliest, self.deviation = self._believe(guess)
        self.value = min(max(likeliest + self.deviation, _PRICE_MIN * guess), _PRICE_MAX)
        likeliest, deviation = self._believe(1.0)
        self.bound = max(min(likeliest + 2 * deviation, 1.0), self.value)

    def _believe(self, doubt: float) -> tuple[float, float]:
        """The likeliest price and its deviation, for one who began by thinking that it is 0, give or take `doubt`."""
        if self._on_work_s <= 0 or self._trials < _TRIALS_MIN:
            return 0.0, doubt
        measured, error = self._on_time_s / self._on_work_s, math.sqrt(self._noise) / self._on_work_s
        doubt = max(doubt, measured - 3 * error)  # a first guess can be far too low
        trust = doubt * doubt / (doubt * doubt + error * error)
        return trust * measured, error * math.sqrt(trust)

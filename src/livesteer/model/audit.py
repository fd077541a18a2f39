"""Finds out by experiment what a second of agents' work adds to the step.

No clock shows that cost. It lies in shared caches, memory traffic, the network, and ranks that wait for a displaced
neighbour; or a rank's slack hides it. So while work is being rationed anyway, it rests on all nodes in periods chosen
by lot, and those periods are compared with the others. The lot is independent of the solver and of the machine's moods,
which a plain comparison of busy and quiet steps is not.

All ranks must reach the same numbers on any processor, so only arithmetic that IEEE 754 fixes is used.
"""

from __future__ import annotations

import math
from collections import deque
from random import Random

_REST_ODDS, _REST_ODDS_SURE, _SURE = 1 / 4, 1 / 16, 0.25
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

    `value` errs on the step's side, by one standard deviation. With no evidence that is all of it, and makes 1.
    """

    def __init__(self, seed: int) -> None:
        self.value, self.deviation = 1.0, 1.0
        self.resting = self.rested = False  # in the present period, and in the last one settled
        self._random = Random(seed).random
        self._lots = deque([0.0])  # by unsettled period: below 0 for a rest, 0 for no trial, and 0 on average
        self._trials = self._on_time_s = self._on_work_s = self._noise = 0.0

    def draw(self, trial: bool, urgent: bool) -> None:
        """Begin a period. Unless `urgent`, rests become rare once the price is well known."""
        odds = _REST_ODDS if urgent or self.deviation > _SURE else _REST_ODDS_SURE
        self.resting = trial and self._random() < odds
        self._lots.append(odds - self.resting if trial else 0.0)

    def learn(self, work_s: float, surprise_s: float, elapsed_s: float) -> None:
        """Settle the oldest period. `surprise_s` is what is left over once its work is charged at today's price."""
        lot = self._lots.popleft()
        self.rested = lot < 0
        if not (lot or self._trials):
            return
        kept = 1 - min(elapsed_s / _FORGET_S + bool(lot) / _TRIALS_KEPT, 0.5)
        self._trials = kept * self._trials + bool(lot)
        self._on_time_s = kept * self._on_time_s + lot * (surprise_s + self.value * work_s)
        self._on_work_s = kept * self._on_work_s + lot * work_s
        self._noise = kept * self._noise + lot * surprise_s * lot * surprise_s
        likeliest, self.deviation = 0.0, 1.0
        if self._on_work_s > 0 and self._trials >= _TRIALS_MIN:
            measured, error = self._on_time_s / self._on_work_s, math.sqrt(self._noise) / self._on_work_s
            doubt = max(1.0, measured - 2 * error)  # in the first guess, which can be far too low
            trust = doubt * doubt / (doubt * doubt + error * error)
            likeliest, self.deviation = trust * measured, error * math.sqrt(trust)
        self.value = min(max(likeliest + self.deviation, _PRICE_MIN), _PRICE_MAX)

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
from dataclasses import dataclass, replace
from random import Random

_PRICE_MIN, _PRICE_MAX = 0.1, 100.0
_TRIALS_MIN, _TRIALS_RECENT, _TRIALS_KEPT, _FORGET_S = 3, 16, 500, 900.0
_BASELINE_GAIN, _REVIEW_S = 1 / 8, 5.0
_OUTLIER, _PAUSE, _PAUSE_COUNTS = 0.5, 3.0, 0.02  # in usual periods
_OUTLIER_SCATTERS, _FIRST_SCATTER = 3, 0.1  # the last is a share of a step
_MARGIN, _BOUND_MARGIN, _CLEAR, _CHANGED = 2.0, 3.0, 1.5, 2.0  # in standard errors


class Baseline:
    """How long steps would take with no steering. Those that regrid are reckoned apart, or they would be noise."""

    def __init__(self) -> None:
        self._plain_s = self._regrid_s = self._scatter_s = 0.0

    def start(self, step_s: float) -> None:
        self._plain_s = self._regrid_s = step_s
        self._scatter_s = _FIRST_SCATTER * step_s

    def surprise_s(self, elapsed_s: float, charged_s: float, steps: float, regrids: float) -> float:
        """By how much a period outlasted its usual steps and what was charged.

        A checkpoint or a pause is cut very short. A lesser outlier is not, since steering's cost may come in stalls.
        """
        plain = steps - regrids
        expected_s = plain * self._plain_s + regrids * self._regrid_s
        late_s = elapsed_s - charged_s - expected_s
        share = _PAUSE_COUNTS if late_s > _PAUSE * expected_s else _OUTLIER
        limit_s = share * expected_s + _OUTLIER_SCATTERS * self._scatter_s
        error_s = min(max(late_s, -limit_s), limit_s)
        self._scatter_s += _BASELINE_GAIN * (abs(error_s) - self._scatter_s)
        change_s = _BASELINE_GAIN * error_s / max(plain * plain + regrids * regrids, 1)
        self._plain_s += change_s * plain
        self._regrid_s += 2 * change_s * regrids
        return error_s


@dataclass(slots=True)
class _Evidence:
    """Sums over trials: what the lots did to time and to work, and the squares of what the price left unexplained."""

    trials: float = 0.0
    time_s: float = 0.0
    work_s: float = 0.0
    noise: float = 0.0

    def add(self, kept: float, tried: bool, surprise_s: float, work_s: float, price: float) -> None:
        self.trials = kept * self.trials + tried
        self.time_s = kept * self.time_s + surprise_s + price * work_s
        self.work_s = kept * self.work_s + work_s
        self.noise = kept * self.noise + surprise_s * surprise_s


class Price:
    """The lot is an instrument: the price is what it does to a period's length, over what it does to the work.

    `value` is what to charge, and with no evidence is the first guess. `bound` is very unlikely to be passed, and with
    no evidence is 1.
    """

    def __init__(self, seed: int) -> None:
        self.value = self.bound = self.deviation = self.guess = 1.0
        self.resting = False
        self._random = Random(seed).random
        self._planned: list[float] = []  # lots: below 0 for a rest, and 0 in sum over a trial
        self._lots = deque([(0.0, False)])  # of the periods that are not settled yet, and whether their trial goes on
        self._surprise_s = self._work_s = 0.0  # what the lots have done so far in this trial
        self._all, self._recent = _Evidence(), _Evidence()
        self._age_s = 0.0  # since those were brought up to date

    @property
    def rested(self) -> bool:
        """In the oldest period that is not settled yet."""
        return self._lots[0][0] < 0

    def draw(self, odds: float, periods: int) -> None:
        """Begin a period. Unless one is under way, start a trial of that many periods, with those odds."""
        if not self._planned and odds and self._random() < odds:
            rest = int(self._random() * periods)
            self._planned = [1 / periods - (place == rest) for place in range(periods)]
        lot = self._planned.pop() if self._planned else 0.0
        self._lots.append((lot, bool(self._planned)))
        self.resting = lot < 0

    def learn(self, work_s: float, surprise_s: float, elapsed_s: float, guess: float) -> None:
        """Settle the oldest period. `surprise_s` is what is left over once its work is charged at today's price."""
        lot, goes_on = self._lots.popleft()
        self._surprise_s += lot * surprise_s
        self._work_s += lot * work_s
        self._age_s += elapsed_s
        # Only a whole trial is evidence, since a machine's drift cancels over it.
        if not goes_on and (lot or guess != self.guess or self._age_s > _REVIEW_S):
            tried, kept = lot != 0, 1 - min(self._age_s / _FORGET_S, 0.5)
            self._all.add(kept * (1 - tried / _TRIALS_KEPT), tried, self._surprise_s, self._work_s, self.value)
            self._recent.add(kept * (1 - tried / _TRIALS_RECENT), tried, self._surprise_s, self._work_s, self.value)
            self._surprise_s = self._work_s = self._age_s = 0.0
            self.guess = guess
            self._review()

    def _review(self) -> None:
        known, recent, guess = self._all, self._recent, self.guess
        believed = max(known.time_s / known.work_s, self.value) if known.work_s > 0 else self.value
        rise_s, chance_s = recent.time_s - believed * recent.work_s, math.sqrt(recent.noise)
        # After a rise, older trials would mislead. Recent ones with very little work could name any price by chance.
        if rise_s > _CHANGED * chance_s and chance_s < _CHANGED * max(believed, guess) * recent.work_s:
            known = self._all = replace(recent)
        if known.work_s <= 0 or known.trials <= _TRIALS_MIN:
            self.value, self.deviation, self.bound = guess, guess, max(guess, 1.0)
            return
        measured, error = max(known.time_s / known.work_s, 0.0), math.sqrt(known.noise) / known.work_s
        self.value = min(max(self._choose(measured, error, guess), _PRICE_MIN * guess), _PRICE_MAX)
        self.deviation = min(error, self.value)
        # A hint of a rise puts the price in doubt again, which brings the trials that will settle it.
        self.bound = max(1.0 if rise_s > chance_s else min(measured + _BOUND_MARGIN * error, 1.0), self.value)

    def _choose(self, measured: float, error: float, guess: float) -> float:
        """The guess gives way to a lower price only when that is clear, and to a higher one as soon as that is likely.

        The margin adds in quadrature. It all counts while noise could explain the price, and little once it can't.
        """
        excess = max(measured - guess, 0.0)
        doubt = max(guess, excess - _CLEAR * error)  # a first guess can be far too low
        raised = guess + (excess + min(excess, error)) * doubt * doubt / (doubt * doubt + error * error)
        return min(raised, math.sqrt(measured * measured + _MARGIN * _MARGIN * error * error))

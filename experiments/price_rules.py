"""Ways to turn trials into a price, for `experiments.prices`. Most differ from the real one in one thing."""

from __future__ import annotations

import math

from livesteer.model.audit import Baseline, Price
from livesteer.model.budget import Budget


class Loose(Baseline):
    """A pause counts as half a period, or more."""

    share, scatters = 0.5, 4

    def surprise_s(self, elapsed_s, charged_s, steps, regrids):
        plain = steps - regrids
        expected_s = plain * self._plain_s + regrids * self._regrid_s
        limit_s = self.share * expected_s + self.scatters * self._scatter_s
        error_s = min(max(elapsed_s - charged_s - expected_s, -limit_s), limit_s)
        self._scatter_s += (abs(error_s) - self._scatter_s) / 8
        change_s = error_s / 8 / max(plain * plain + regrids * regrids, 1)
        self._plain_s += change_s * plain
        self._regrid_s += 2 * change_s * regrids
        return error_s


class Tight(Loose):
    """Every outlier is cut as a pause is, and so is a cost that comes in stalls."""

    share, scatters = 0.02, 3


class Rarer(Budget):
    """Trials become rare at twice the doubt."""

    def _odds(self, account):
        doubt = account.spending * account.price.deviation / account.price.value
        return 1.0 if max(doubt, account.risk / 2) > 0.08 * self.budget else 1 / 8


class Unwatched(Price):
    """No trials while nothing is rationed or in doubt, however low the price."""

    def draw(self, odds, periods):
        super().draw(odds * (odds >= 1 / 8), periods)


class Old(Unwatched):
    """A prior about 0, one deviation of caution, and noise summed over periods."""

    def learn(self, work_s, surprise_s, elapsed_s, guess):
        lot, _ = self._lots.popleft()
        kept = 1 - min(elapsed_s / 900 + bool(lot) / 1000, 0.5)
        self._all.add(kept, bool(lot), lot * surprise_s, lot * work_s, self.value)
        likeliest, self.deviation = self._believe(guess)
        self.value = min(max(likeliest + self.deviation, 0.1 * guess), 100)
        likeliest, deviation = self._believe(1.0)
        self.bound = max(min(likeliest + 2 * deviation, 1.0), self.value)

    def _believe(self, doubt):
        known = self._all
        if known.work_s <= 0 or known.trials < 12:
            return 0.0, doubt
        measured, error = known.time_s / known.work_s, math.sqrt(known.noise) / known.work_s
        doubt = max(doubt, measured - 3 * error)
        trust = doubt**2 / (doubt**2 + error**2)
        return trust * measured, error * math.sqrt(trust)


class Weighted(Price):
    """A trial counts in proportion to the work that was usual before it."""

    _usual_s = _weight = 0.0

    def learn(self, work_s, surprise_s, elapsed_s, guess):
        goes_on = self._lots[0][1]
        super().learn(self._weight * work_s, self._weight * surprise_s, elapsed_s, guess)
        self._usual_s += (work_s - self._usual_s) / 16
        if not goes_on:
            self._weight = self._usual_s


class Steadfast(Price):
    """Recent trials never displace older ones."""

    def _review(self):
        self._recent.noise = math.inf
        super()._review()


class Centred(Price):
    """A prior about the guess, and one error of caution."""

    def _choose(self, measured, error, guess):
        doubt = max(guess, measured - guess - 1.5 * error)
        return guess + (measured + error - guess) * doubt**2 / (doubt**2 + error**2)


class Anytime(Price):
    """Below the guess, a bound that is likely to hold at every look: three errors, added."""

    def _choose(self, measured, error, guess):
        return max(super()._choose(measured, error, guess), min(measured + 3 * error, guess))


class Likeliest(Price):
    """No caution above the guess."""

    def _choose(self, measured, error, guess):
        excess = max(measured - guess, 0.0)
        doubt = max(guess, excess - 1.5 * error)
        return min(super()._choose(measured, error, guess), guess + excess * doubt**2 / (doubt**2 + error**2))


class Fixed(Price):
    """No trials. The replay gives it the truth as its guess."""

    def draw(self, odds, periods):
        super().draw(0.0, periods)


RULES = {
    "truth": (Budget, Baseline, Fixed),
    "old": (Rarer, Loose, Old),
    "real": (Budget, Baseline, Price),
    "old, cut": (Rarer, Tight, Old),
    "loose": (Budget, Loose, Price),
    "tight": (Budget, Tight, Price),
    "rarer": (Rarer, Baseline, Price),
} | {
    it.__name__.lower(): (Budget, Baseline, it) for it in (Unwatched, Weighted, Steadfast, Centred, Anytime, Likeliest)
}


def budget_by(rule: str, share: float, seed: int) -> Budget:
    accounts, baseline, price = RULES[rule]
    budget = accounts(share)
    budget._baseline, budget.queries.price, budget.bulk.price = baseline(), price(2 * seed), price(2 * seed + 1)
    return budget

"""Holds quick queries to their share of the budget. It is pure, and every rank holds an equal copy.

Their cost has a *fixed* part, which a boundary pays for one query as for a hundred, and a *marginal* part. A longer
cadence saves the first (cadence.py). If their account is overdrawn all the same, gateways get the rate whose marginal
cost fits, and refuse what that can't pay for. A load whose marginal cost is small is never refused, since that would
save next to nothing.

A debt is repaid from what queries leave of their share, and only a flood is cut deeply for it.
journal/one-account.md has the measurements.
"""

from __future__ import annotations

from livesteer.budget.account import Account
from livesteer.budget.reading import Reading

RESTING_RATE = 4.0  # times the budget: enough for the standard load's bursts
RANGE = 200.0  # A rate stays within this factor of its resting value.
RESPONSE_S = 1.0  # A rate corrects its error in about this long.
FALL_MAX = 4.0  # in one period, so that a rank that was paused in a call holds nobody up for long
_CREDIT_S, _CREDIT_STEPS = 1.0, 16  # Queries may run ahead by the budget of so many seconds, or of so many steps.
# A load that is under so many times what has fitted is steady, and has so many times that credit. Its debt comes of a
# host's slow spell, which no refusal would shorten.
_STEADY, _STEADY_CREDIT = 1.6, 2.0
_SEEN_S = 1.0  # A load's first moments don't show that it fits.
_USED_TO_S = 20.0  # A load that has nearly fitted for about so long counts as one that has.
_SPELL_S = 20.0  # A cost that has been too great for longer is no slow spell, so it has only the usual credit.
# A longer cadence hurts more at longer steps. So beyond this length, a steady load's credit grows faster.
_LONG_STEP_S, _STRETCH_MAX = 0.115, 4.0
# A rate that holds queries back restores this part of the credit, up to the budget of so long, so no debt lasts long.
_IN_HAND, _IN_HAND_S = 0.7, 1.15
_REPAYING_S = 2.5  # That takes about so long, and meanwhile it is between these parts of the rate that fits.
_IF_STEADY, _IN_FLOOD, _OTHERWISE = (0.95, 1.25), (0.5, 1.0), (0.85, 1.25)


def follow(rate: float, resting: float, load: float, elapsed_s: float, short: bool) -> float:
    """The next value of a rate whose work has taken `load` times its aim for `elapsed_s`."""
    gain = min(elapsed_s / RESPONSE_S, 0.5)
    moved = rate / min(1 + gain * (load - 1), FALL_MAX)
    if not short and load > 1:  # the rate is holding nobody back yet, so it has far to fall
        moved = min(moved, rate / min(load * load, 2.0))
    elif not short:
        moved = min(moved, max(resting, rate * (1 - gain / 4)))
    return min(max(moved, resting / RANGE), resting * RANGE)


class QueryPace:
    """`rate` is in the unit of an answer's `cost_s`, and one second of that can cost the step nothing, or ten."""

    def __init__(self, budget: float) -> None:
        self.account = Account()
        self.rate = RESTING_RATE * budget
        self.stretch = 1.0  # A steady load has so many times the credit, for the length of its steps.
        # Means over the last few seconds, for each second: what the ranks were sent, and the two parts of its cost.
        self._admitted = self._marginal = self._fixed = self._recent_s = 0.0
        self._fitted = 0.0  # `_admitted`, when nothing was last owed, or as it has since been for long
        self._too_great_s = 0.0  # how much longer the load has been over its share, or held back, than not

    def settle(self, reading: Reading, spent_s: float, aim: float, floor: float, budget: float, step_s: float) -> None:
        """End a period in which queries took `spent_s`, hiccups apart.

        `aim` is their share of the solver's time, and their marginal cost may always take the share `floor`.
        """
        account, short = self.account, reading.signals.short
        # A regrid makes its period longer, and must not make the queries in it seem a greater share.
        own_s = max(reading.elapsed_s - reading.spent.quick, reading.elapsed_s / RANGE) or 1.0
        credit_s = budget * max(_CREDIT_S, _CREDIT_STEPS * step_s)
        over_s = max(_REPAYING_S, credit_s / budget, 4 * own_s)
        self._follow_costs(reading, spent_s, own_s, over_s)
        load, is_steady = spent_s / own_s / aim, 0 < self._admitted < _STEADY * self._fitted
        is_too_great = short or self._marginal + self._fixed > aim
        self._too_great_s = min(max(self._too_great_s + (own_s if is_too_great else -own_s), 0.0), 2 * _SPELL_S)
        is_spell = is_steady and self._too_great_s < _SPELL_S
        self.stretch = stretch = min(max(step_s / _LONG_STEP_S, 1.0), _STRETCH_MAX) if is_spell else 1.0
        overdraft_s = aim * max(_REPAYING_S, own_s)
        account.settle(spent_s - aim * own_s, stretch * credit_s * (_STEADY_CREDIT if is_spell else 1.0), overdraft_s)
        account.owed_s = max(account.owed_s, min(reading.ahead_s, spent_s))
        if not account.owed_s and reading.spent.quick <= aim * own_s and self._recent_s > _SEEN_S:
            self._fitted = self._admitted
        elif not short and self._marginal + self._fixed < _STEADY * aim:
            self._fitted += (self._admitted - self._fitted) * own_s / (own_s + _USED_TO_S)

        is_limited = short or (account.overdrawn_s > 0 and load > 1)
        least, most = _IF_STEADY if is_steady else _IN_FLOOD if reading.signals.flooded else _OTHERWISE
        usual_s = credit_s if reading.signals.flooded else account.credit_s
        usual_s -= min(_IN_HAND * credit_s, _IN_HAND_S * budget)
        part = min(max(1 + (usual_s - account.owed_s) / over_s / aim, least), most)
        resting = RESTING_RATE * budget
        rate = follow(self.rate, resting, load / part if is_limited else min(load, 1.0), own_s, short)
        if self._admitted > 0 and (reading.admitted_s or reading.spent.answers):
            # The ranks see what gateways admit, whose savings would hide a cut from `follow` for a second or two.
            marginal = max(min(self._marginal, 2 * spent_s / own_s), aim / RANGE)  # A slow spell may be over.
            fitting = self._admitted * max(max(part * (aim - self._fixed), floor) / marginal, 1 / FALL_MAX)
            rate = fitting if is_limited and account.owed_s else max(fitting, rate, resting * (account.balance_s > 0))
        self.rate = min(max(rate, resting / RANGE), 2 * self.rate, resting * RANGE)

    def follow_cadence(self, change: float, marginal: float) -> float:
        """The fixed cost changes by this factor. Returns what a `marginal` part of the cost then becomes."""
        self._fixed *= change
        return marginal / (marginal + change * (1 - marginal))

    def _follow_costs(self, reading: Reading, spent_s: float, own_s: float, over_s: float) -> None:
        """The means begin with a load's first period."""
        before_s = self._recent_s * over_s / (over_s + 2 * own_s) if self._admitted > 0 else 0.0
        self._recent_s = (min(before_s, over_s / 2) if reading.follows_calm else before_s) + own_s
        self._admitted += (reading.admitted_s - self._admitted * own_s) / self._recent_s
        self._marginal += (spent_s * reading.marginal - self._marginal * own_s) / self._recent_s
        self._fixed += (spent_s * (1 - reading.marginal) - self._fixed * own_s) / self._recent_s

"""How many steps apart the ranks steer. It is pure, and every rank holds an equal copy.

Much of what a steered boundary costs is *shared*: it is the same for one request as for a hundred, so no refusal saves
it. When steering runs ahead of its budget, the ranks therefore steer only at every few steps. They then take the
ballot, apply the waiting commands and answer the waiting queries together, and the steps between are *rests*.

The cadence is the shortest at which the shared cost fits beside the rest of the load. But each further step saves less
than the one before, and makes a larger burst of replies, whose last may come stale. So a long cadence must have a
great shared cost to save, and otherwise the gateways hold the load back. journal/cadence.md has the measurements.
"""

from __future__ import annotations

import math

from livesteer.budget.account import Account
from livesteer.budget.queries import QueryPace
from livesteer.budget.reading import Reading, Spent

GAP_S_MAX = 2.5  # A query that has to be asked again is then still answered within 5 s.
_PAIRED_S_MAX = 2.0  # Steps up to this long may still be paired, within a client's default 10 s.
_STEPS_MAX = 200
_LEEWAY = 1.25  # Steps may grow so much before that shortens the cadence.
_BRIEF_S = 0.25  # The replies of so short a gap come fresh, however many steps it has.
# These are shares of the budget.
_AIM = 0.86  # A cadence is chosen to fit under this.
_OVER, _OVER_S = 0.93, 20.0  # It grows once steering has been over this for so many seconds,
CEILING = 0.96  # or has used up its credit beyond this.
_ROOMY = 0.7  # It falls by half or more at once if a single period would then have fitted under this.
_WORTH, _WORTH_MORE = 0.18, 0.45  # The shared cost must be so great for a pair of steps or a brief gap, and for more.
_MORE_S = 10.0  # More also take so many seconds over the budget, so that no load's onset or host's stall brings them.
_KEPT = 0.8  # A step is kept while the shared cost is this part of what it must be.
# Work that would fill any room counts as no more than the gateways and batches.py leave it when the budget is short.
_HOG, _COMMANDS, _BACKGROUND, _MEETINGS = 0.25, 0.55, 0.15, 0.2
_CREDIT_S, _CREDIT_STEPS = 0.5, 8  # The credit is the budget of so many seconds, or of so many steps.
_OWED_ON = 0.75  # A longer cadence has the rest of the credit in which to show that it fits.
_STRETCH_MAX = 2.5  # A steady load has up to so many times as much, so that a host's slow spell passes unnoticed.
_MEAN_S, _MEAN_PERIODS = 1.0, 0.7
_CALM_S_MIN, _CALM_S_MAX = 1.5, 60.0  # A shorter cadence must seem to fit for so long, and longer after a mistake.


def shared_part(spent: Spent, reading: Reading) -> Spent:
    """What a cadence of twice as many steps would halve."""
    fixed = 1 - reading.marginal
    return Spent(
        upkeep=reading.voting * spent.upkeep,
        answers=fixed * spent.answers,
        agents=fixed * spent.agents,
        intake=spent.intake,
    )


class Cadence:
    def __init__(self) -> None:
        self.steps = 1
        self.account = Account()
        # Means over the last few seconds: the shared cost as if every step were steered, and all else that counts.
        self._shared = self._other = 0.0
        self._over_s = self._calm_s = 0.0  # For so long a longer cadence has seemed right, or a shorter one.
        self._wanted_calm_s = _CALM_S_MIN
        self._shortened_s = math.inf  # since it was last made shorter

    def settle(
        self, reading: Reading, spent: Spent, budget: float, step_s: float, least: int, queries: QueryPace
    ) -> float:
        """End a period that has cost `spent`, hiccups apart. Returns the factor by which the shared cost will change.

        Ballots are `least` steps apart in any case.
        """
        own_s = max(reading.elapsed_s - sum(spent), reading.elapsed_s / 2)
        if own_s <= 0 or not reading.steps:
            return 1.0
        apart = max(self.steps, least)
        shared = sum(shared_part(spent, reading)) / own_s / budget
        other = _other_s(spent, reading, budget * own_s) / own_s / budget
        credit_s = min(queries.stretch, _STRETCH_MAX) * budget * max(_CREDIT_S, _CREDIT_STEPS * step_s)
        weight = own_s / (own_s + max(_MEAN_S, _MEAN_PERIODS * own_s))
        if have_grown := own_s > 2 * step_s * reading.steps:  # Means say nothing of steps that are so much longer.
            step_s, weight = own_s / reading.steps, 1.0
        self._shared += weight * (shared * apart - self._shared)
        self._other += weight * (other - self._other)
        if reading.signals.hogged:  # The mean may have that user's work from before gateways said whose it was.
            self._other = min(self._other, other)
        account = self.account
        was_in_debt = account.owed_s > account.credit_s / 2  # Gateways have yet to say whose a first sudden rise is.
        account.settle((shared + other - CEILING) * budget * own_s, credit_s, credit_s)
        brief = int(min(_BRIEF_S / step_s, _STEPS_MAX))
        is_over = _fitting(self._shared, _OVER - self._other, brief) > apart
        self._over_s = self._over_s + own_s if is_over else 0.0

        most = 1 if spent.frames else max(int(min(GAP_S_MAX / step_s, _STEPS_MAX)), 1 + (step_s < _PAIRED_S_MAX))
        steps = self.steps if self.steps <= _LEEWAY * most else most
        # A long cadence has so high a price that it is paid only to stay within the budget.
        short = max(brief, 2)
        # Room that comes of holding queries back, or that would repay their debt, is no reason for a shorter one.
        is_holding = reading.signals.short or queries.account.owed_s > queries.account.credit_s / 2
        is_holding = is_holding and not (reading.signals.hogged or have_grown)
        room = 0.0 if is_holding else (_OVER if steps > short else _AIM) - self._other
        enough = _fitting(self._shared, room, brief, _KEPT)
        at_once = _fitting(shared * apart, _ROOMY - other, brief, _KEPT / 2)
        is_overdrawn = was_in_debt and account.balance_s < 0 and (apart < short or self._over_s > _MORE_S)
        is_calm = enough < steps
        needed = _fitting(self._shared, (_AIM if apart < short else _OVER) - self._other, brief)
        if needed > apart and (is_overdrawn or (self._over_s > _OVER_S and shared + other > _OVER)):
            steps = max(min(needed, most, max(apart + 1, 2 * (apart - 2), brief)), steps)
        elif steps > 2 and 2 * at_once <= steps and self._wanted_calm_s == _CALM_S_MIN and not is_holding:
            steps = at_once  # A slow spell has ended, and the means would be long in showing that.
        elif is_calm and (have_grown or (self._calm_s and self._calm_s + own_s > self._wanted_calm_s)):
            steps = enough
        self._calm_s = self._calm_s + own_s if is_calm and steps == self.steps else 0.0
        self._follow_change(steps, own_s)
        self.steps = steps if steps > least else 1
        return apart / max(steps, least)

    def _follow_change(self, steps: int, own_s: float) -> None:
        self._shortened_s += own_s
        if steps < self.steps:
            self._shortened_s = 0.0
        elif steps > self.steps:
            self.account.owed_s = min(self.account.owed_s, _OWED_ON * self.account.credit_s)
            self._over_s = 0.0
            if self._shortened_s < _OVER_S:
                self._wanted_calm_s, self._shortened_s = min(4 * self._wanted_calm_s, _CALM_S_MAX), math.inf
        elif _CALM_S_MAX < self._shortened_s < math.inf:
            self._wanted_calm_s = _CALM_S_MIN


def _fitting(shared: float, room: float, brief: int, part: float = 1.0) -> int:
    """The cadence at which the shared cost fits the `room`, or else no further step is worth its price."""
    few, more = [math.ceil(min(shared / max(room, part * it), _STEPS_MAX)) for it in (_WORTH, _WORTH_MORE)]
    return max(min(few, max(brief, 2)), more, 1)


def _other_s(spent: Spent, reading: Reading, budget_s: float) -> float:
    """The time beside the shared cost for which the cadence is to make room."""
    asked_s = reading.marginal * spent.quick
    if reading.signals.hogged:  # One user's flood must not make the others wait.
        asked_s = min(asked_s, _HOG * budget_s)
    elif reading.signals.flooded:  # All that a longer cadence saves would be used.
        asked_s = max(asked_s, budget_s)
    return (
        spent.fixed
        - spent.intake
        - reading.voting * spent.upkeep
        + asked_s
        + min(spent.commands, _COMMANDS * budget_s)
        + min(spent.background + spent.copies, _BACKGROUND * budget_s)
        + min(spent.meetings, _MEETINGS * budget_s)
    )

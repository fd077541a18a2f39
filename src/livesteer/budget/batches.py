"""How far apart the ranks apply batches of commands. Commands wait here after their acks, which nothing here delays.

Gateways pace the work of commands. They can't pace the ranks' *meetings*, which are the collectives that a batch adds
and the waits that those make. A meeting costs the same for one command as for twenty, so holding acks back would save
nothing. The ranks let commands gather instead, for longer as their meetings overdraw their account, and bill nobody.

With no `agree`, most of a meeting's loss may show only in a barrier of the solver's, where no clock of ours sees it.
So an overdraft there brings the longest gap at once, and that lasts until the stream of commands has ended.

An acked command must not wait long, though. If meetings cost too much even at the longest gap, they are *expensive*:
they go on the users' bills, and gateways hold back the commands of whoever owes for them.

Acked commands may also prove far slower than any gateway knew. The ranks slow such a backlog themselves.
journal/shared-meetings.md has the measurements.
"""

from __future__ import annotations

import math

from livesteer.budget.account import Account
from livesteer.budget.allowance import Allowance
from livesteer.budget.controller import Controller, recent_s
from livesteer.budget.reading import Reading, Spent

GAP_S_MAX = 5.0
_GAPS_TO_PAY = 2.0  # A debt is paid off over so many gaps, since one meeting says little of the next.
# Shares of the budget. Meetings fill it up to the first, always get the second, and never keep over the third.
_FILLED, _LEAST, _MOST = 0.7, 0.2, 0.5
_SEEN = 0.75  # of an expensive meeting's loss, at least
_BACKLOG_CREDIT_S = 5.0  # Gateways let users run a few seconds ahead, and holding acked commands delays everybody.
_LENGTH_S = 1.0  # A batch may always take the budget of so many seconds.
_SHORT_GAP_S, _BACKLOG_GAP_S_MIN = 0.02, 0.5


class Batches:
    """It is pure, and every rank holds an equal copy."""

    def __init__(self) -> None:
        self.gap_s = 0.0  # from one batch to the next
        self.backlog_gap_s = 0.0  # the same, while the clock ends batches with commands left over
        self._work = Account()
        self._meetings = Account()
        self._spaced_meetings = Account()  # It has only those that come seconds apart.
        self._last_work_s = 0.0  # that commands took in the last period that had any
        self._quiet_s = 0.0  # since that period

    @property
    def are_expensive(self) -> bool:
        return self._spaced_meetings.balance_s < 0

    def settle(self, reading: Reading, controller: Controller, step_s: float) -> None:
        """End a period, after the controller has."""
        budget, rate, spent = controller.allowance.budget, controller.allowance.command_rate, reading.spent
        self._work.settle(spent.commands - rate * reading.elapsed_s, _BACKLOG_CREDIT_S * budget)
        self._last_work_s = spent.commands or self._last_work_s
        # A backlog never waits longer than it takes to pay for its last batches, so an old debt stops no acked command.
        gap_s = min(self._work.overdrawn_s / budget / _GAPS_TO_PAY, self._last_work_s / rate)
        self.backlog_gap_s = max(gap_s, _BACKLOG_GAP_S_MIN) if self._work.overdrawn_s else 0.0

        recent, own_s = controller.recent, max(reading.elapsed_s - spent.meetings, 0.0)
        credit_s = budget * recent_s(step_s)
        met_s = min(spent.meetings, 2 * credit_s)  # More may come of a rank that was stopped in a meeting.
        is_spaced = self.gap_s > GAP_S_MAX / 2 or self.are_expensive
        most = min(max(_FILLED * budget - recent.fixed, _LEAST * budget), _MOST * budget)
        self._spaced_meetings.settle(met_s * is_spaced - most * own_s, 2 * credit_s, 4 * credit_s)
        share = max(_FILLED * budget - sum(recent) + recent.meetings, _LEAST * budget)
        self._meetings.settle(met_s - share * own_s, credit_s, _GAPS_TO_PAY * GAP_S_MAX * budget)
        gap_s = self._meetings.overdrawn_s / share / _GAPS_TO_PAY
        self._quiet_s = 0.0 if spent.commands else self._quiet_s + reading.elapsed_s
        if not reading.in_step and (gap_s or (is_spaced and self._quiet_s < GAP_S_MAX)):
            gap_s = GAP_S_MAX
        # Short steps share a batch's fixed cost, and relays theirs, as soon as either account is in debt.
        is_over = (self._work.owed_s or self._meetings.owed_s) and (spent.commands or spent.meetings)
        self.gap_s = min(max(gap_s, _SHORT_GAP_S if is_over else 0.0), GAP_S_MAX)

    def billed(self, spent: Spent) -> Spent:
        """As the controller is to count it. Expensive meetings are the commands' own work."""
        return spent._replace(commands=spent.commands + spent.meetings, meetings=0.0) if self.are_expensive else spent

    def rate_for_gateways(self, rate: float) -> float:
        """A bill has only the part of an expensive meeting's loss that is seen."""
        return _SEEN * rate if self.are_expensive else rate

    def length_s(self, allowance: Allowance) -> float:
        """A batch ends once its handlers have taken what commands earn in a gap, or else it could never catch up."""
        return max(allowance.command_rate * self.gap_s, allowance.budget * _LENGTH_S)

    @property
    def slow_a_backlog(self) -> bool:
        """Whether commands that a batch has left over must wait long for the next."""
        return self.backlog_gap_s > 0 or self.gap_s > _LENGTH_S

    def steps_apart(self, step_s: float) -> int:
        return max(min(math.ceil(self.gap_s / step_s), int(GAP_S_MAX / step_s)), 1)

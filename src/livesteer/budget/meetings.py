"""How far apart batches of commands are, where ranks that drift lose their lead by meeting for each.

A meeting costs the same for one command as for twenty. Holding commands back at the gateways would let them through one
at a time, each with a meeting of its own. So the ranks let them gather, and nobody is billed for what that pays.
An acked command must not wait long, though. Where that would take too long a gap, meetings are *expensive*: they go on
the users' bills, and gateways hold back the commands of whoever owes for them.

If the solver has a barrier now and then, part of the loss shows only there, where no clock of ours sees it. So gaps go
by the most that may have been lost, and refusals only by what is known.
"""

from __future__ import annotations

from livesteer.budget.controller import RECENT_S
from livesteer.budget.reading import Reading

GAP_S_MAX = 5.0
_CREDIT_S = 4.0  # of the budget may go on meetings before any command waits
_GAPS_TO_PAY = 2.0  # A debt is paid off over so many gaps, since one meeting says little of the next.
_DEBT_S_MAX = 60.0  # of the budget. More may come of a rank that was stopped in a meeting.
# Gaps allow for so many times the loss that is seen. Ranks of which one is always the last are seen to lose nothing.
_UNSEEN_MAX, _UNSEEN_KEPT = 12.0, 0.97
_SHARE_MIN = 0.5  # of the commands' rate


class Meetings:
    """It is pure, and every rank holds an equal copy."""

    def __init__(self) -> None:
        self.gap_s = 0.0  # from one batch to the next
        self.are_expensive = False
        self.unbilled_s = 0.0  # of what the last period's meetings have lost
        self.work_rate = 0.0  # the share of step time that they leave for the commands themselves
        self._debt_s = self._debt_s_max = 0.0  # by the loss that is seen, and by the most that there may have been
        self._met_s = self._met_s_max = 0.0  # Both fade with each period that has a meeting.
        # These fade: the time that has passed, the commands' own work, and what was unbilled.
        self._recent = [0.0] * 3

    def settle(self, reading: Reading, budget: float, command_rate: float) -> None:
        passed_s, *spent_s = self._recent
        work, unbilled = [it / (passed_s or 1.0) for it in spent_s]
        rate = max(command_rate - work, _SHARE_MIN * command_rate)
        self.work_rate = max(command_rate - unbilled, (1 - _SHARE_MIN) * command_rate)

        own_s = max(reading.elapsed_s - reading.spent.commands, 0.0)
        credit_s, earned_s = _CREDIT_S * budget, rate * own_s
        spaced_s = credit_s + _GAPS_TO_PAY * GAP_S_MAX * rate  # the debt that has the longest gap
        self._debt_s = min(max(self._debt_s + reading.met_s - earned_s, 0.0), _DEBT_S_MAX * budget)
        self._debt_s_max = min(max(self._debt_s_max + self._most_lost_s(reading) - earned_s, 0.0), 2 * spaced_s)
        self.gap_s = min((max(self._debt_s, self._debt_s_max, credit_s) - credit_s) / (_GAPS_TO_PAY * rate), GAP_S_MAX)
        self.are_expensive = self._debt_s > spaced_s
        self.unbilled_s = 0.0 if self.are_expensive else reading.met_s

        kept = RECENT_S / (RECENT_S + reading.elapsed_s)
        now = own_s, max(reading.spent.commands - reading.met_s, 0.0), self.unbilled_s
        self._recent = [kept * before + more for before, more in zip(self._recent, now, strict=True)]

    def _most_lost_s(self, reading: Reading) -> float:
        if not reading.met_s_max:
            return 0.0
        self._met_s = _UNSEEN_KEPT * self._met_s + reading.met_s
        self._met_s_max = _UNSEEN_KEPT * self._met_s_max + reading.met_s_max
        return max(reading.met_s_max * min(_UNSEEN_MAX * self._met_s / self._met_s_max, 1.0), reading.met_s)

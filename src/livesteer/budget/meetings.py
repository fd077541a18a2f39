"""How far apart batches of commands are, where ranks that drift lose their lead by meeting for each.

A meeting costs the same for one command as for twenty. Holding commands back at the gateways would let them through one
at a time, each with a meeting of its own. So the ranks let them gather, and nobody is billed for what that pays.
An acked command must not wait long, though. Where that would take too long a gap, meetings are *dear*: they go on the
users' bills, and gateways hold back the commands of whoever owes for them.
"""

from __future__ import annotations

from livesteer.budget.controller import RECENT_S
from livesteer.budget.reading import Reading

GAP_S_MAX = 3.0
_CREDIT_S = 4.0  # of the budget may go on meetings before any command waits
_GAPS_TO_PAY = 2.0  # A debt is paid off over so many gaps, since one meeting says little of the next.
_DEBT_S_MAX = 60.0  # of the budget. More may come of a rank that was stopped in a meeting.
_SHARE_MIN = 0.5  # of the commands' rate


class Meetings:
    """It is pure, and every rank holds an equal copy."""

    def __init__(self) -> None:
        self.gap_s = 0.0  # from one batch to the next
        self.are_dear = False
        self.unbilled_s = 0.0  # of what the last period's meetings have lost
        self.work_rate = 0.0  # the share of step time that they leave for the commands themselves
        self._debt_s = 0.0
        # These fade: the time that has passed, the commands' own work, and what was unbilled.
        self._recent = [0.0] * 3

    def settle(self, reading: Reading, budget: float, command_rate: float) -> None:
        passed_s, *spent_s = self._recent
        work, unbilled = [it / (passed_s or 1.0) for it in spent_s]
        rate = max(command_rate - work, _SHARE_MIN * command_rate)
        self.work_rate = max(command_rate - unbilled, (1 - _SHARE_MIN) * command_rate)

        own_s = max(reading.elapsed_s - reading.spent.commands, 0.0)
        self._debt_s = min(max(self._debt_s + reading.met_s - rate * own_s, 0.0), _DEBT_S_MAX * budget)
        needed_s = max(self._debt_s - _CREDIT_S * budget, 0.0) / (_GAPS_TO_PAY * rate)
        self.gap_s = min(needed_s, GAP_S_MAX)
        self.are_dear = needed_s > GAP_S_MAX
        self.unbilled_s = 0.0 if self.are_dear else reading.met_s

        kept = RECENT_S / (RECENT_S + reading.elapsed_s)
        now = own_s, max(reading.spent.commands - reading.met_s, 0.0), self.unbilled_s
        self._recent = [kept * before + more for before, more in zip(self._recent, now, strict=True)]

"""How much of the budget tracks, records and alarms may take. Nobody waits for them, so they can't be queued.

A gateway admits them by what they are expected to cost. The ranks then measure the truth, and queries yield to it. Only
if steering as a whole is still over the budget, and orders over their part of it, do the ranks leave steps out.
The dearer of the tracks and the records go first, so a large track doesn't blind an alarm.
"""

from __future__ import annotations

from livesteer.budget.reading import Spent

ADMITTED = 0.5  # of the budget
TURN_US = 30.0  # The least that a rank spends on a step at which any order is due, whatever it asks for.
_AIM = 0.9  # of the budget, for all of steering
_FLOOR = 0.25  # of the budget is kept for orders, and about as much for requests, whatever upkeep takes
_CREDIT_S = 4.0  # Orders may run ahead by the whole budget of so many seconds, so a hiccup costs no step.
_CREDIT_STEPS = 20  # or of so many steps
_RISE_IN_DEBT = 1.1  # in a period
_PACE_MIN = 1 / 1024
_CHEAPER_PACE = 4  # times `pace`


def room_us(budget: float, step_s: float, taken_us: float) -> float:
    """What one more may cost at each step."""
    return max(1e6 * ADMITTED * budget * step_s - taken_us, 0.0)


class OrdersPace:
    """It is pure, and every rank holds an equal copy. `pace` is the share of due steps at which all are served."""

    def __init__(self) -> None:
        self.pace = 1.0
        self._debt_s = 0.0
        self._turn = self._cheaper_turn = 0.0

    def settle(self, now: Spent, recent: Spent, budget: float, elapsed_s: float, steps: int, kept: float = 0.0) -> None:
        """End a period. `now` has its shares of step time, and `recent` those of the last few seconds.

        Requests may be sure of the share `kept`, where that is more than their floor.
        """
        others = sum(recent) - recent.orders
        unyielding = min(others, recent.fixed - recent.orders + max(_FLOOR * budget, kept))
        assured = min(max(budget - unyielding, _FLOOR * budget), ADMITTED * budget)
        allowed = max(assured, _AIM * budget - others)
        credit_s = budget * max(_CREDIT_S, _CREDIT_STEPS * elapsed_s / max(steps, 1))
        owed_s = (now.orders - allowed) * elapsed_s / (1 + sum(now))
        self._debt_s = min(max(self._debt_s + min(owed_s, credit_s / 2), 0.0), 1.25 * credit_s)
        fits = self.pace * allowed / now.orders if now.orders else 1.0
        if self._debt_s > credit_s:
            self.pace = max(min(fits, self.pace), _PACE_MIN)
        elif fits > self.pace:
            self.pace = min(fits, (_RISE_IN_DEBT if self._debt_s else 2) * self.pace, 1.0)

    def affords(self, duties: int) -> int:
        """How many of them are served, counting from the cheapest. Call it once for each due step."""
        if self.pace == 1:
            return duties
        every, self._turn = divmod(self._turn + self.pace, 1)
        cheaper, self._cheaper_turn = divmod(self._cheaper_turn + _CHEAPER_PACE * self.pace, 1)
        return duties if every else duties - 1 if cheaper else 0

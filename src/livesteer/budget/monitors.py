"""How much of the budget tracks, records and alarms may take. Nobody waits for them, so they can't be queued.

A gateway admits them by what they are expected to cost. The ranks then measure the truth, and things yield in turn:

1. Requests yield down to their floor, and fresh frames are given up.
2. Records leave steps out.
3. The requests' floor shrinks, for the sake of alarms and tracks.
4. Alarms and tracks are *firm*: they never leave a step out. If they still don't fit, some are stopped for good.

Whatever clients do, firm monitors keep the half of the budget that they were admitted to. Only the solver's own upkeep
can take that from them. journal/firm-orders.md has the reasons.
"""

from __future__ import annotations

from livesteer.budget.reading import Spent

ADMITTED = 0.5  # of the budget
TURN_US = 30.0  # The least that a rank spends on a step at which any order is due, whatever it asks for.
_FLOOR = 0.1  # of the budget is left to monitors, whatever upkeep takes
_REQUESTS_MIN = 0.05  # of the budget is left to requests, whatever monitors take
_UNSEEN_S = 3e-5  # of each step is lost where no clock of ours sees it, which matters at steps of a few ms
_CREDIT_S = 4.0  # Monitors may run ahead by the whole budget of so many seconds, so a hiccup costs no step.
_CREDIT_STEPS = 20  # or of so many steps
_REPAID = 0.5  # of what they are allowed goes to pay back the records' credit
_PACE_MIN = 1 / 1024


def room_us(budget: float, step_s: float, taken_us: float) -> float:
    """What one more may cost at each step."""
    return max(1e6 * ADMITTED * budget * step_s - taken_us, 0.0)


class MonitorsPace:
    """It is pure, and every rank holds an equal copy."""

    def __init__(self) -> None:
        self.pace = 1.0  # the share of their due steps at which records are taken
        self.records_part = 0.0  # of the monitors' time in the period that is to be settled
        self.is_commanded = False  # whether commands, schedules or series have added to its upkeep
        self.firm_fitting = 1.0  # If this is under 1, only that part of the firm monitors' cost may go on.
        self.needs_frames_time = False
        self._debt_s = self._firm_debt_s = self._credit_s = 0.0
        self._spent_s = self._served_s = 0.0  # by records, and the run's time that they were kept for. Both fade.
        self._plain_upkeep_s = 0.0  # of a step, in the last period that had no commands
        self._over_s = 0.0  # for which records have passed the budget in every period, even with no requests
        self._turn = 0.0

    @property
    def affords(self) -> bool:
        """Whether records are taken at the next step at which any is due."""
        return self._turn + self.pace >= 1

    @property
    def is_firm_in_debt(self) -> bool:
        return self._firm_debt_s > 0

    def note_due_step(self, is_taken: bool) -> None:
        self._turn = min(max(self._turn + self.pace - is_taken, 0.0), 1.0)

    def note_departure(self) -> None:
        """A firm order has gone. Those that are left have at least half the credit in which to show that they fit."""
        self.firm_fitting, self._firm_debt_s = 1.0, min(self._firm_debt_s, self._credit_s / 2)

    def settle(
        self, now: Spent, recent: Spent, budget: float, target: float, elapsed_s: float, steps: int, kept: float
    ) -> float:
        """End a period. `now` has its shares of step time, and `recent` those of the last few seconds.

        Steering aims at the share `target`. `kept` is the requests' usual floor. Returns what is left of that.
        """
        floor, margin = _FLOOR * budget, (budget - target) / 2
        ceiling = budget - max(margin, _UNSEEN_S * steps / (elapsed_s or 1.0))
        target = min(target, ceiling - _REQUESTS_MIN * budget)
        own_s = elapsed_s / (1 + sum(now))
        self._credit_s = budget * max(_CREDIT_S, _CREDIT_STEPS * elapsed_s / max(steps, 1))
        records = self.records_part * now.orders
        # These two come at every step, so whatever only one of the readings shows is a hiccup, or is over.
        firm = min(now.orders - records, recent.orders)
        upkeep = min(now.upkeep + now.reports, recent.upkeep + recent.reports)

        if steps and not (self.is_commanded or now.commands):
            self._plain_upkeep_s = upkeep * own_s / steps
        promised = min(ceiling - self._plain_upkeep_s * steps / (own_s or 1.0), ADMITTED * budget)
        for_firm = max(ceiling - upkeep, promised, floor)
        records_floor = min(max(target - upkeep - firm, floor - firm, 0.0), floor)
        self._firm_debt_s = max(self._firm_debt_s + min(firm - for_firm, budget) * elapsed_s, 0.0)
        self.firm_fitting = for_firm / firm if firm > for_firm and self._firm_debt_s > self._credit_s else 1.0

        requests = min(sum(recent) - recent.fixed, kept)
        frames = min(recent.frames, floor)  # Frames are given up only if they take more than this.
        assured = min(target - upkeep - frames, budget - upkeep - requests, ADMITTED * budget)
        unused = target - sum(recent) + recent.orders
        allowed = max(max(assured, unused) - firm, records_floor)
        # An excess of firm monitors ends with their stop, and must not cost records a step.
        is_over = records > allowed and now.fixed > ceiling and not self.is_firm_in_debt
        self._over_s = self._over_s + elapsed_s if is_over else 0.0
        self._pace_records(records, allowed, own_s, self._credit_s / budget)

        orders = min(now.orders, recent.orders)
        self.needs_frames_time = min(orders, recent.frames + recent.reports) > floor and (
            upkeep + recent.frames + orders + requests > ceiling or self.is_firm_in_debt
        )
        spare = ceiling - upkeep - firm - min(records, records_floor)
        return min(max(spare, kept - firm, _REQUESTS_MIN * budget), kept)

    def _pace_records(self, share: float, allowed: float, own_s: float, recent_s: float) -> None:
        """Once they have used their credit, they pay it back. A period may hold none of their steps.

        The credit is for swells, so an excess that outlasts `recent_s` gets no more of it, however slight it is.
        """
        credit_s = self._credit_s
        self._debt_s = min(max(self._debt_s + min((share - allowed) * own_s, credit_s / 2), 0.0), 1.25 * credit_s)
        kept = recent_s / (recent_s + own_s)
        self._spent_s = kept * self._spent_s + share * own_s
        self._served_s = kept * self._served_s + self.pace * own_s
        allowed -= min(_REPAID * allowed, self._debt_s / recent_s)
        fits = allowed * self._served_s / self._spent_s if self._spent_s else 1.0
        if self._debt_s > credit_s or self._over_s > recent_s:
            self.pace = max(min(fits, self.pace, self.pace * allowed / share if share else 1.0), _PACE_MIN)
        elif self.pace < 1:
            self.pace = max(min(fits, 2 * self.pace, 1.0), _PACE_MIN)

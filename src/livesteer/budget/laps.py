"""Which orders a rank's time has gone to. The sensor measures their total, and this only divides it."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence

from livesteer.budget import clock
from livesteer.budget.monitors import MonitorsPace

RECORDS = 0  # stands in place of a monitor's index, for all the work that leaving a step out would save
_TICK_S = 1e-9  # Work that is too quick for the clock still has a part.


class Laps:
    WIDTH = 3  # of its votes

    def __init__(self) -> None:
        self.firm_s: defaultdict[int, float] = defaultdict(float)  # by order, since they last fitted the budget
        self.is_weighing = False  # whether some may be stopped, so that finer laps are worth their time
        self.is_commanded = False  # whether a boundary of this period has had commands, schedules or series to see to
        self._records_s = self._all_firm_s = 0.0  # in this period
        self._at = 0.0

    def start(self) -> None:
        self._at = clock.now_s()

    def end(self, index: int) -> None:
        """The time since the last lap was that monitor's. Work that several share goes to the oldest."""
        before, self._at = self._at, clock.now_s()
        lap_s = self._at - before + _TICK_S
        if index == RECORDS:
            self._records_s += lap_s
        else:
            self._all_firm_s += lap_s
            self.firm_s[index] += lap_s

    def cast(self, is_firm_in_debt: bool) -> list[float]:
        """End a period. Returns votes, to be combined by minimum."""
        votes = [-self._records_s, -self._all_firm_s, -float(self.is_commanded)]
        self.is_commanded = False
        self._records_s = self._all_firm_s = 0.0
        if not (is_firm_in_debt and self.is_weighing):
            self.firm_s.clear()
        self.is_weighing = is_firm_in_debt
        return votes

    @staticmethod
    def count(votes: Sequence[float], pace: MonitorsPace) -> None:
        records_s, firm_s, pace.is_commanded = -votes[0], -votes[1], bool(votes[2])
        pace.records_part = records_s / (records_s + firm_s) if firm_s else 1.0

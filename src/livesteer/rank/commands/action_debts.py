"""Holds scheduled actions to the budget by what they prove to cost, since their schedules were accepted on a guess.

An action can't wait for credit, so one whose kind is too far in debt is rejected at its moment. A kind is one user's
calls of the same commands, so nobody loses an action to another's. The dearest call of each is left out of the
reckoning: it may have compiled something. So are a few *stalls*, in which some rank stood still, unless one follows
another. Nothing else tells a rank that was stopped from a handler that blocks.

All ranks hold the same numbers.
"""

from __future__ import annotations

import logging
from collections import Counter
from collections.abc import Hashable
from operator import sub

import numpy as np
from msgspec import Struct

from livesteer.budget import clock
from livesteer.model.entries import Command
from livesteer.rank.collectives.comm import Counting
from livesteer.rank.commands.overruns import runs_handler
from livesteer.rank.commands.schedules import Pace, sets_parameters

logger = logging.getLogger(__name__)
_SLACK = 3.0  # A kind that costs up to so many times its price may owe as many times what schedules are accepted for.
# Of what actions have left unused, this part lets them owe more, up to so many seconds of the budget.
_SAVED_PART, _SAVED_S_MAX = 0.25, 30.0
# A stall takes so long, and a rank stands still for this part of it. So many are left out until all is paid for.
_STALL_S_MIN, _STALLED_PART, _STALLS_MAX = 0.1, 0.9, 4
_UNCOMPARED_MAX = 16  # stock writes, before the ranks compare their times
_BATCHES = 16  # The lead that a meeting loses is a mean over about so many.


class _Debt(Struct, gc=False):
    user: str
    dearest_s: float = 0.0  # with the stalls that are left out
    owed_s: float = 0.0  # for the other calls
    excess_s: float = 0.0  # by which those have cost more than their prices, with slack
    stalls: int = 0
    has_stalled: bool = False  # in its last call
    warned: bool = False

    @property
    def is_as_priced(self) -> bool:
        return self.excess_s <= 0


def _pay(debts: list[_Debt], left_s: float) -> float:
    """In equal parts for their users. Returns what is left."""
    kinds = Counter([it.user for it in debts])
    parts = float(len(kinds))
    for debt in sorted(debts, key=lambda it: it.owed_s * kinds[it.user]):
        part = 1 / kinds[debt.user]
        debt.owed_s -= (paid_s := min(debt.owed_s, left_s * part / max(parts, part), left_s))
        left_s, parts = left_s - paid_s, parts - part
    return left_s


def _kind_of(schedule: Command) -> Hashable:
    return schedule.user, frozenset([(it.key if it.stock else "", it.name) for it in schedule.of_objects])


class ActionDebts:
    def __init__(self, comm: Counting) -> None:
        self._comm = comm
        self.spent_s = 0.0  # on all actions so far
        self._pace = Pace()
        self._debts: dict[Hashable, _Debt] = {}
        self._batches = 0  # since the ranks last settled their accounts
        self._meeting_s = self._saved_s = 0.0
        self._unpaid_s = 0.0  # of this batch's meeting
        self._began = 0.0, 0.0, 0.0  # by `_clocks`
        self._reductions = 0  # then
        # Actions that have yet to be compared, with their times by `_clocks`, as votes.
        self._ran: list[tuple[Command, float, float, float]] = []

    def begin_batch(self, pace: Pace) -> None:
        if pace is not self._pace:
            self._follow(pace)
        self._batches += 1
        self._unpaid_s = self._meeting_s

    def _follow(self, pace: Pace) -> None:
        """Pay debts off. The calls that are left out come last."""
        before, self._pace = self._pace, pace
        if more := self._batches:
            self._meeting_s += ((pace.met_s - before.met_s) / more - self._meeting_s) * min(more / _BATCHES, 1.0)
        self._batches = 0
        left_s = pace.spare * (pace.clock_s - before.clock_s)
        left_s = _pay(list(self._debts.values()), left_s)
        for kind, debt in list(self._debts.items()):
            debt.dearest_s -= (paid_s := min(debt.dearest_s, left_s))
            left_s -= paid_s
            if not (debt.owed_s or debt.dearest_s):
                del self._debts[kind]
        self._saved_s = min(self._saved_s + _SAVED_PART * left_s, _SAVED_S_MAX * pace.budget)

    def objection(self, schedule: Command) -> str:
        """Why its action can't run now."""
        debt = self._debts.get(_kind_of(schedule)) if self._debts else None
        if not debt:
            return ""
        if debt.owed_s <= self._saved_s + self._pace.ahead_s * (_SLACK if debt.is_as_priced else 1):
            return ""
        reason = (
            f"scheduled actions like this one have taken {debt.owed_s + debt.dearest_s:.2g} s beyond the budget; "
            "space them out, or raise the budget"
        )
        if not debt.warned and self._comm.rank == 0:
            logger.warning("some of the scheduled actions of %r are being rejected: %s", schedule.user, reason)
        debt.warned = True
        return reason

    def begin(self) -> None:
        self._began, self._reductions = self._clocks(), self._comm.reductions

    def end(self, schedule: Command) -> None:
        """Collective, after its action."""
        (action,) = schedule.parts
        has_met = self._comm.reductions > self._reductions  # A parameter's `set` has, if it has caused a reaction.
        if self._pace.budget and (has_met or not sets_parameters(action)):
            took_s, work_s, still_s = map(sub, self._clocks(), self._began)
            self._ran.append((schedule, took_s, -work_s, -still_s))
            if runs_handler(action) or len(self._ran) >= _UNCOMPARED_MAX:
                self.compare()

    def compare(self) -> None:
        """Collective. An action costs the time of the rank that came to it last, or else the work of the busiest."""
        ran, self._ran = self._ran, []
        if not ran:
            return
        self._comm.minimum(votes := np.array([it for _, *times_s in ran for it in times_s]))
        for (schedule, *_), (took_s, work_s, still_s) in zip(ran, votes.reshape(-1, 3).tolist(), strict=True):
            cost_s = max(took_s, -work_s) + self._unpaid_s
            self._unpaid_s = 0.0
            debt = self._debts.setdefault(_kind_of(schedule), _Debt(schedule.user))
            self.spent_s += cost_s
            had_stalled, debt.has_stalled = debt.has_stalled, -still_s > max(_STALL_S_MIN, _STALLED_PART * cost_s)
            if debt.has_stalled and not had_stalled and debt.stalls < _STALLS_MAX:
                debt.stalls += 1
                debt.dearest_s += cost_s
                continue
            debt.owed_s += (counted_s := min(cost_s, debt.dearest_s))
            debt.dearest_s = max(debt.dearest_s, cost_s)
            debt.excess_s += counted_s - _SLACK * schedule.parts[0].cost_us / 1e6

    def _clocks(self) -> tuple[float, float, float]:
        """The second leaves out waits for ranks and for a core, and the third waits for ranks and CPU time."""
        now_s, blocked_s = clock.now_s(), self._comm.blocked_s
        return now_s, clock.held_s() - blocked_s, now_s - blocked_s - clock.cpu_s()

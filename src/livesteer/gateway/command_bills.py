"""Charges users for their commands, by what the ranks measure.

A receipt has the time of one rank. But ranks that share a core add up, all wait in reductions, and one rank's own
output is no command's doing. So the time that the ranks have measured for all of a period's commands is divided between
them in the ratio of their receipts. Until then a command is charged its receipt, scaled as earlier ones were.

Commands are counted in step time, so a second of income is the budget's share of a second. The ranks say what part of
that commands may have. Every gateway sees all receipts, and leaves the others what their commands are taking.

Commands' ledger is so deep that a connection which got ahead of the others would stand still for many seconds while
they caught up. So one that has no room may still spend a part of what has been paid off for it.
"""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import Hashable
from typing import NamedTuple
from weakref import WeakKeyDictionary

from livesteer.budget.allowance import Allowance
from livesteer.budget.fading import Fading
from livesteer.budget.scheduler import EXPENSIVE_S, Income, Job, Scheduler, Tier
from livesteer.gateway.caller import Caller
from livesteer.gateway.command_kinds import Guess, guess
from livesteer.gateway.run_state import RunState
from livesteer.model.cluster import Cluster
from livesteer.model.entries import BACKLOG_MAX, RAN, SCHEDULE, SCHEDULES_MAX, Command
from livesteer.model.errors import Overloaded
from livesteer.model.spec import name_in
from livesteer.wire.receipts import ACTIONS, SERIES, Receipt

# Seconds of the whole budget. At the default, one user may be 125 ms of commands ahead of it, and 500 ms of expensive
# ones.
DEPTH_S, EXPENSIVE_DEPTH_S = 5.0, 10.0
_RECENT_S = 2.0
_RESPENT = 0.75  # of what is paid off for a connection that has no room
# Until a period has been measured, receipts of under this long are scaled as if ranks shared cores.
_SMALL_S, _FIRST_SCALE = 0.001, 3.0
_SCALE_DOUBT_S = 0.001  # The scale counts as if so much more had been measured at 1.
_MISLED = 2.0  # A weight is replaced if it was learned from a charge that proves so many times too high.
_UNTIMED_ACTION_S = 0.01  # A built-in command with effects is priced so until it has been timed.
_DEBT_S_MAX = EXPENSIVE_DEPTH_S  # Schedules alone never hold their user back for so long, and actions that overrun do.
_KINDS_MAX = 1024


class _Ran(NamedTuple):
    step: int
    receipt_s: float
    job: Job | None  # None if another gateway has let it in


class CommandBills:
    """Divides the time that the ranks measured among commands. `_ran` has those that await a measurement."""

    def __init__(self, cluster: Cluster, run_state: RunState) -> None:
        self.scheduler = Scheduler(DEPTH_S, EXPENSIVE_DEPTH_S)
        self._cluster = cluster
        self._run_state = run_state
        self._clock = asyncio.get_running_loop().time
        self._income = Income()
        self._jobs: dict[tuple[bool, int], Job] = {}  # by whether it is a schedule's action, and by index
        self._batches: dict[Hashable, tuple[int, int, int]] = {}  # by kind: a step, its count, and the count before
        self._newest = [(0, 0) for _ in SERIES]  # the attempt and number of each one's last receipt
        self._elsewhere = Fading(_RECENT_S)
        self._ran: deque[_Ran] = deque(maxlen=4 * BACKLOG_MAX)  # and have not been measured
        self._settled = self._heard = Allowance()  # the reports up to which that has been done, and will be next
        self._measured, self._receipted = Fading(_RECENT_S), Fading(_RECENT_S)  # of cheap commands
        self._scale: float | None = None
        self._forgiven = 0  # This attempt has died, and what had applied by then is no longer owed.
        self._owed_s: WeakKeyDictionary[Hashable, float] = WeakKeyDictionary()  # by connection, after its last command

    def earn(self, now: float) -> None:
        run_state = self._run_state
        allowance = run_state.allowance
        if allowance.period != self._heard.period:
            self._hear(allowance, now)
        if run_state.dead and self._forgiven != run_state.attempt:  # It earns nothing, so old debts would last.
            self._forgiven = run_state.attempt
            self.scheduler.forgive_prompt_work(self._jobs.values())
        earned_s = self._income.take_s(allowance, now, run_state.stuck and not run_state.dead, run_state.gap_s)
        self.scheduler.earn(earned_s / (1 + allowance.share) * self._part(now), allowance.budget)

    def guess(self, command: Command) -> Guess:
        return guess(command, self._run_state.specs, self._run_state.everyone.bit_count())

    def job(self, caller: Caller, guess: Guess) -> Job:
        """Schedules come a thousand at a time. So they hold up no other command, and may run as far ahead as expensive
        ones.

        A user who owes for expensive work can still schedule built-in commands, at the pace of the budget.
        """
        job = Job(caller.user, caller, guess.kind, guess.cost_s, warm_up_s=math.inf)
        if guess.kind == SCHEDULE:
            job.least_tier = Tier.PATIENT if self.scheduler.expensive_wait_s(caller.user) else Tier.EXPENSIVE
        elif self._run_state.allowance.expensive_meetings:
            job.least_tier = Tier.EXPENSIVE
        rate = self._budget() * (3 if self._run_state.dead else 1)  # A dead run earns nothing until it is resumed.
        self.scheduler.weigh(job, rate, self._budget())
        return job

    def has_room(self, job: Job) -> bool:
        if self.scheduler.has_room(job):
            return True
        owed_s = self.scheduler.owed_s(job) if job.tier is Tier.PROMPT else 0.0
        return 0 < owed_s < self._owed_s.get(job.connection, 0.0) - job.cost_s / _RESPENT

    def admit(self, job: Job) -> None:
        self.scheduler.admit(job)
        self._owed_s[job.connection] = self.scheduler.owed_s(job)

    def wait_s(self, job: Job) -> float:
        return self.scheduler.wait_s(job) / self._part(self._clock())

    def is_timed(self, guess: Guess) -> bool:
        return self.scheduler.weights.get(guess.kind, guess.cost_s) is not None

    def action_us(self, action: Command) -> int:
        """What a scheduled action is expected to take, by which all ranks decide alike whether it fits the budget.

        It is 0 if the action calls a handler that has neither been timed nor declared its cost.
        """
        guess = self.guess(action)
        if (cost_s := self.scheduler.weights.get(guess.kind, guess.cost_s)) is not None:
            return math.ceil(1e6 * cost_s) or 1
        if action.parts:
            parts_us = [self.action_us(it) for it in action.parts]
            return sum(parts_us) if all(parts_us) else 0
        if action.builtin:
            return math.ceil(1e6 * max(guess.cost_s, _UNTIMED_ACTION_S * guess.opaque))
        declared_s = self._run_state.specs[name_in(action.key)].commands[action.name].cost_s
        return 0 if declared_s is None else math.ceil(1e6 * max(guess.cost_s, declared_s))

    def check_debt(self, user: str, action: Command) -> None:
        """Raises if the action would run the solver's code, and its user's earlier work has overrun the budget."""
        self.earn(self._clock())
        if self.guess(action).opaque and (wait_s := self.scheduler.expensive_wait_s(user) - _DEBT_S_MAX) > 0:
            raise Overloaded(
                f"{user}'s earlier commands or scheduled actions have taken more than the budget, so no more can be "
                f"scheduled for {math.ceil(wait_s)} s or more; cancel waiting actions, or raise the budget",
                wait_s,
            )

    def at_one_step(self, kind: Hashable) -> int:
        """How many of this kind have lately applied together."""
        return max(self._batches.get(kind, (0, 0, 0))[1:])

    def expect(self, index: int, job: Job, action: Guess | None) -> None:
        self._jobs[False, index] = job
        if action:
            self._jobs[True, index] = Job(job.user, None, action.kind, action.cost_s, tier=Tier.EXPENSIVE)
        while len(self._jobs) > BACKLOG_MAX + SCHEDULES_MAX:
            del self._jobs[next(iter(self._jobs))]

    def take(self, receipt: Receipt) -> None:
        """Call it for a receipt that all the ranks that can be heard are in. It may come again."""
        number = self._run_state.attempt, receipt.number
        is_new = number > self._newest[receipt.series]
        self._newest[receipt.series] = max(number, self._newest[receipt.series])
        if not is_new or receipt.fate == "scheduled" or receipt.revises:
            return
        job = self._jobs.pop((receipt.series == ACTIONS, receipt.index), None)
        if not receipt.cost_s:  # It ran in a pause, so it is free, and shows nothing of what its kind costs.
            return self.scheduler.withdraw(job) if job and receipt.series != ACTIONS else None
        self._ran.append(_Ran(receipt.step, receipt.cost_s, job))
        if not job:
            return
        cost_s = receipt.cost_s
        if cost_s < (EXPENSIVE_S if self._scale else _SMALL_S):
            cost_s *= self._scale or _FIRST_SCALE
        if receipt.series == ACTIONS:
            job.expensive_rate = self._budget()
        step, count, before = self._batches.pop(job.kind, (None, 0, 0))
        # One pause of a rank can show in all of a step's receipts, so only the first of a kind teaches its weight.
        self.scheduler.done(job, cost_s, whole=receipt.fate in RAN, learn=step != receipt.step)
        self._batches[job.kind] = (step, count + 1, before) if step == receipt.step else (receipt.step, 1, count)
        if len(self._batches) > _KINDS_MAX:
            del self._batches[next(iter(self._batches))]

    def _budget(self) -> float:
        return self._run_state.allowance.budget or self._cluster.budget

    def _part(self, now: float) -> float:
        """The part of the budget that this gateway's commands may have."""
        rate = self._run_state.allowance.command_rate or self._budget()
        return max(rate - self._elsewhere.per_s(now), rate / len(self._cluster.gateways)) / self._budget()

    def _hear(self, allowance: Allowance, now: float) -> None:
        """Settle the period before this one, whose receipts have all had the time to come."""
        before, heard = self._settled, self._heard
        if allowance.period < heard.period or not heard.period:
            self._ran = deque([it for it in self._ran if not heard.period], self._ran.maxlen)
            self._settled = self._heard = allowance
            return
        self._settled, self._heard = heard, allowance
        ran = [it for it in self._ran if before.commands_step < it.step <= heard.commands_step]
        self._ran = deque([it for it in self._ran if it.step > heard.commands_step], self._ran.maxlen)
        if receipted_s := sum([it.receipt_s for it in ran]):
            self._divide(heard.commands_s - before.commands_s, receipted_s, ran, heard.clock_s - before.clock_s, now)

    def _divide(self, measured_s: float, receipted_s: float, ran: list[_Ran], period_s: float, now: float) -> None:
        for _, receipt_s, job in ran:
            cost_s = receipt_s * measured_s / receipted_s
            if not job:
                self._elsewhere.add(cost_s * _RECENT_S / max(period_s, _RECENT_S), now)  # A calm period is longer.
                continue
            if job.cost_s > _MISLED * cost_s:
                self.scheduler.weights.lower(job.kind, job.guess_s, cost_s)
            self.scheduler.done(job, cost_s, whole=True, learn=False)
        if all([it.receipt_s < EXPENSIVE_S for it in ran]):
            self._measured.add(measured_s, now)
            self._receipted.add(receipted_s, now)
            self._scale = (self._measured.read(now) + _SCALE_DOUBT_S) / (self._receipted.read(now) + _SCALE_DOUBT_S)

"""Charges users for their commands, by what the receipts say that those took.

Commands are counted in step time, so a second of income is the budget's share of a second. The ranks say what part of
that commands may have. Every gateway sees all receipts, and leaves the others what their commands are taking.
"""

from __future__ import annotations

import asyncio
import math
from collections.abc import Hashable

from livesteer.budget.fading import Fading
from livesteer.budget.scheduler import Income, Job, Scheduler, Tier
from livesteer.gateway.caller import Caller
from livesteer.gateway.command_kinds import Guess
from livesteer.gateway.run_state import RunState
from livesteer.model.cluster import Cluster
from livesteer.model.entries import BACKLOG_MAX, SCHEDULE, SCHEDULES_MAX
from livesteer.wire.receipts import ACTIONS, SERIES, Receipt

DEPTH_S = 6.0  # of the whole budget, so at the default a lone connection may send 100 ms of commands at once
_RECENT_S, _SCALE_OVER_S = 2.0, 10.0
_SCALE_MIN, _SCALE_MAX, _SCALE_DOUBT_S = 0.25, 8.0, 0.01
_UNTIMED_ACTION_S = 0.01  # A schedule can't wait until the simulation's own code has been timed.
_RAN = ("applied", "missed", "failed")
_KINDS_MAX = 1024


class CommandBills:
    def __init__(self, cluster: Cluster, run_state: RunState) -> None:
        self.scheduler = Scheduler(DEPTH_S)
        self._cluster = cluster
        self._run_state = run_state
        self._clock = asyncio.get_running_loop().time
        self._income = Income()
        self._jobs: dict[tuple[bool, int], Job] = {}  # by whether it is a schedule's action, and by index
        self._batches: dict[Hashable, tuple[int, int, int]] = {}  # by kind: a step, its count, and the count before
        self._newest = [(0, 0) for _ in SERIES]  # the attempt and number of each one's last receipt
        self._elsewhere = Fading(_RECENT_S)
        # A receipt has one rank's time. Ranks that share a core add up, and all of them wait in reductions.
        # So receipts are scaled to what the ranks have measured for all commands together.
        self._measured, self._receipted = Fading(_SCALE_OVER_S), Fading(_SCALE_OVER_S)
        self._commands_s: float | None = None  # the ranks' total, as last heard
        self._unmeasured_s = 0.0  # of the receipts that have come since then
        self._scale = 1.0

    def earn(self, now: float) -> None:
        run_state = self._run_state
        allowance = run_state.allowance
        if allowance.commands_s != self._commands_s and allowance.period:
            self._rescale(allowance.commands_s, now)
        earned_s = self._income.take_s(allowance, now, run_state.stuck and not run_state.dead)
        self.scheduler.earn(earned_s * self._part(now), allowance.budget)

    def job(self, caller: Caller, guess: Guess) -> Job:
        """Schedules come a thousand at a time, so they are paid for as dear work is, and hold up no other command."""
        job = Job(caller.user, caller, guess.kind, guess.cost_s)
        job.least_tier = Tier.DEAR if guess.kind == SCHEDULE else Tier.PROMPT
        rate = self._budget() * (2 if self._run_state.dead else 1)  # A dead run earns nothing until it is resumed.
        self.scheduler.weigh(job, rate, rate)
        return job

    def wait_s(self, job: Job) -> float:
        return self.scheduler.wait_s(job) / self._part(self._clock())

    def is_timed(self, guess: Guess) -> bool:
        return self.scheduler.weights.get(guess.kind, guess.cost_s) is not None

    def action_us(self, guess: Guess) -> int:
        """What a scheduled action is expected to take, by which all ranks decide alike whether it fits the budget."""
        weight_s = self.scheduler.weights.get(guess.kind, guess.cost_s)
        return math.ceil(1e6 * (max(guess.cost_s, _UNTIMED_ACTION_S * guess.opaque) if weight_s is None else weight_s))

    def at_one_step(self, kind: Hashable) -> int:
        """How many of this kind have lately applied together."""
        return max(self._batches.get(kind, (0, 0, 0))[1:])

    def expect(self, index: int, job: Job, action: Guess | None) -> None:
        self._jobs[False, index] = job
        if action:
            self._jobs[True, index] = Job(job.user, None, action.kind, action.cost_s, tier=Tier.DEAR)
        while len(self._jobs) > BACKLOG_MAX + SCHEDULES_MAX:
            del self._jobs[next(iter(self._jobs))]

    def take(self, receipt: Receipt) -> None:
        """Call it for a receipt that all the ranks that can be heard are in. It may come again."""
        number = self._run_state.attempt, receipt.number
        is_new = number > self._newest[receipt.series]
        self._newest[receipt.series] = max(number, self._newest[receipt.series])
        if not is_new or receipt.fate == "scheduled" or receipt.revises:
            return
        self._unmeasured_s += receipt.cost_s
        cost_s = receipt.cost_s * self._scale
        if not (job := self._jobs.pop((receipt.series == ACTIONS, receipt.index), None)):
            return self._elsewhere.add(cost_s, self._clock())
        job.dear_rate = self._budget()
        step, count, before = self._batches.pop(job.kind, (None, 0, 0))
        # One pause of a rank can show in all of a step's receipts, so only the first of a kind teaches its weight.
        self.scheduler.done(job, cost_s, whole=receipt.fate in _RAN, learn=step != receipt.step)
        self._batches[job.kind] = (step, count + 1, before) if step == receipt.step else (receipt.step, 1, count)
        if len(self._batches) > _KINDS_MAX:
            del self._batches[next(iter(self._batches))]

    def _budget(self) -> float:
        return self._run_state.allowance.budget or self._cluster.budget

    def _part(self, now: float) -> float:
        """The part of the budget that this gateway's commands may have."""
        rate = self._run_state.allowance.command_rate or self._budget()
        return max(rate - self._elsewhere.per_s(now), rate / len(self._cluster.gateways)) / self._budget()

    def _rescale(self, commands_s: float, now: float) -> None:
        if self._commands_s is not None and commands_s > self._commands_s:
            self._measured.add(commands_s - self._commands_s, now)
            self._receipted.add(self._unmeasured_s, now)
            scale = (self._measured.read(now) + _SCALE_DOUBT_S) / (self._receipted.read(now) + _SCALE_DOUBT_S)
            self._scale = min(max(scale, _SCALE_MIN), _SCALE_MAX)
        self._commands_s = commands_s
        self._unmeasured_s = 0.0

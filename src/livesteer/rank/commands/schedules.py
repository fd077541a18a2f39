"""The schedules whose actions have yet to run. All ranks hold the same ones, and must give them the same moments."""

from __future__ import annotations

import math
from bisect import bisect_left, insort
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from livesteer.budget.controller import RECENT_S, TARGET
from livesteer.compat.rules import rules_of
from livesteer.model.beats import slack_of
from livesteer.model.entries import SCHEDULED_BYTES_MAX, SCHEDULES_MAX, Command

_AHEAD_STEPS = 40  # long steps hold few actions, whose costs vary widely


class Moment(NamedTuple):
    """A boundary. Its `time` is None for as long as the simulation has not given it."""

    step: int
    time: float | None
    slack: float = 0.0  # how far the time may fall short of a moment that it stands for
    late: bool = False  # The time was given only to `publish`, where actions ran before format 4.

    @classmethod
    def after(cls, before: Moment, step: int, time: float | None, late: bool = False) -> Moment:
        if time is None or before.time is None:
            return cls(step, time, late=late)
        return cls(step, time, slack_of(time, before.time), late)

    def reaches(self, schedule: Command) -> bool:
        if "at_step" in schedule.args:
            return bool(self.step >= schedule.args["at_step"])
        if self.late and schedule.format:
            return False
        slack = 0.0 if schedule.after_step is None else self.slack  # formats 1 and 2 replay as they ran
        return self.time is not None and bool(self.time + slack >= schedule.args["at_time"])


class Pace(NamedTuple):
    """A replay has no budget."""

    budget: float = 0.0
    step_s: float = 0.0  # from one boundary to the next

    @property
    def ahead_s(self) -> float:
        """How far ahead of the budget the actions that come close together may be."""
        return self.budget * max(RECENT_S, _AHEAD_STEPS * self.step_s)


def sets_parameters(action: Command) -> bool:
    return action.builtin and "field" not in action.args if action.key else all(map(sets_parameters, action.parts))


def unpriced_handlers(schedule: Command) -> set[str]:
    """They go by name alone, since many objects may share one handler."""
    if schedule.parts[0].cost_us or not rules_of(schedule.format).prices_actions:
        return set()
    return {it.name for it in schedule.of_objects if not it.builtin}


def _size_of(schedule: Command) -> int:
    return sum([it.nbytes for it in schedule.uploads])


class Schedules:
    def __init__(self, waiting: dict[int, Command]) -> None:
        self.waiting: dict[int, Command] = {}  # by index
        # Each one's moment and index, in order.
        self._by_step: list[tuple[float, int]] = []
        self._by_time: list[tuple[float, int]] = []
        self._cost_us = 0
        self._bytes = 0  # of their large arrays
        self.for_fields = 0  # how many do more than set parameters
        self.next_time = math.inf
        self.timed = False  # some wait for a model time
        for index, schedule in waiting.items():
            self.add(index, schedule)

    def objection(self, schedule: Command, before: Moment) -> str:
        """Why it can't be kept, if `before` was the last boundary."""
        if before.reaches(schedule):
            time = "" if before.time is None else f", at time {before.time:.15g}"
            return f"that moment has passed: the run had finished step {before.step}{time}"
        if len(self.waiting) >= SCHEDULES_MAX:
            return f"{SCHEDULES_MAX} actions are scheduled already; cancel some, or wait until they have run"
        if (size := _size_of(schedule)) and self._bytes + size > SCHEDULED_BYTES_MAX:
            return (
                f"waiting schedules hold {self._bytes} bytes of large arrays, and with these {size} they would pass "
                f"the limit of {SCHEDULED_BYTES_MAX >> 20} MiB; cancel some, or wait until they have run"
            )
        return ""

    def overload(self, schedule: Command, first: Moment | None, before: Moment, step: int, pace: Pace) -> str:
        """Why the budget could not pay for it with the others, if the run goes on as it has since `first`.

        An action can't wait for credit, so those that come close together may be only a few seconds ahead of it.
        """
        if pace.budget and (reason := self._second_trial(schedule)):
            return reason
        most_s = pace.ahead_s
        cost_s = schedule.parts[0].cost_us / 1e6
        if not (pace.budget and pace.step_s and cost_s) or self._cost_us / 1e6 + cost_s <= most_s:
            return ""
        income, number_s, time_s = pace.budget * TARGET / 2, pace.step_s / max(step - before.step, 1), 0.0
        if first and first.time is not None and before.time is not None and before.time > first.time:
            time_s = number_s * (before.step - first.step) / (before.time - first.time)

        def due_s(it: Command) -> float:
            if "at_step" in it.args:
                return float(number_s * (it.args["at_step"] - step))
            return float(time_s * (it.args["at_time"] - before.time))

        if not (time_s or "at_step" in schedule.args):
            return ""
        # No debt lasts for longer than it takes to pay for them all.
        span_s = due_s(schedule) + np.array([-1, 1]) * (self._cost_us / 1e6 + cost_s) / income
        planned = self._between(self._by_step, *(step + span_s / number_s))
        if time_s:
            planned += self._between(self._by_time, *(before.time + span_s / time_s))
        planned.append(schedule)
        debt_s, largest_s, last_s, involved = 0.0, 0.0, -math.inf, False
        for at_s, it in sorted([(due_s(it), it) for it in planned], key=itemgetter(0)):
            if (debt_s := debt_s - (at_s - last_s) * income) <= 0:
                debt_s, largest_s, involved = 0.0, 0.0, False
            cost_s, involved = it.parts[0].cost_us / 1e6, involved or it is schedule
            debt_s, largest_s, last_s = debt_s + cost_s, max(largest_s, cost_s), at_s
            if involved and debt_s - largest_s > most_s:
                cost_s = schedule.parts[0].cost_us / 1e6
                return (
                    f"the actions around that moment would cost more than the budget: this one is put at "
                    f"{1e3 * cost_s:.1f} ms, which allows one in {cost_s / income:.2g} s; "
                    "space them out, send such a command once so that it is timed, or raise the budget"
                )
        return ""

    def _second_trial(self, schedule: Command) -> str:
        """A handler whose cost is unknown may take any time, so only one of its actions may wait at a time."""
        if names := unpriced_handlers(schedule):
            for index, other in self.waiting.items():
                if shared := names & unpriced_handlers(other):
                    return (
                        f"{min(shared)!r} has not been timed, and command {index} has already scheduled it, so the "
                        "budget can't promise another; send it once so that it is timed, wait until that action has "
                        "run, or declare the handler's cost_s in the solver"
                    )
        return ""

    def may_overload(self, pace: Pace) -> bool:
        """Whether the budget could not pay for them if they came all at once."""
        return self._cost_us / 1e6 > pace.budget * RECENT_S

    def add(self, index: int, schedule: Command) -> None:
        self.waiting[index] = schedule
        queue, moment = self._place(schedule)
        insort(queue, (moment, index))
        self._count(schedule, 1)

    def remove(self, index: int) -> Command | None:
        if schedule := self.waiting.pop(index, None):
            queue, moment = self._place(schedule)
            del queue[bisect_left(queue, (moment, index))]
            self._count(schedule, -1)
        return schedule

    def due(self, now: Moment) -> list[int]:
        """Those for a step and then those for a time, each the earliest first, and equal ones in the log's order."""
        time = -math.inf if now.time is None else now.time + now.slack
        near = self._by_step[: bisect_left(self._by_step, (now.step, math.inf))]
        near += self._by_time[: bisect_left(self._by_time, (time, math.inf))]
        return [index for _, index in near if now.reaches(self.waiting[index])]

    def _place(self, schedule: Command) -> tuple[list[tuple[float, int]], float]:
        args = schedule.args
        return (self._by_step, args["at_step"]) if "at_step" in args else (self._by_time, args["at_time"])

    def _between(self, queue: list[tuple[float, int]], start: float, end: float) -> list[Command]:
        return [
            self.waiting[index]
            for _, index in queue[bisect_left(queue, (start, 0)) : bisect_left(queue, (end, math.inf))]
        ]

    def _count(self, schedule: Command, change: int) -> None:
        (action,) = schedule.parts
        self._cost_us += change * action.cost_us
        self._bytes += change * _size_of(schedule)
        self.for_fields += change * (not sets_parameters(action))
        self.timed = bool(self._by_time)
        self.next_time = self._by_time[0][0] if self.timed else math.inf

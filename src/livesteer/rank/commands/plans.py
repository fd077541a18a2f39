"""The series that parameters follow. All ranks hold the same plans.

Ranks' clocks may round apart. Ranks that meet anyway, in `agree` or after a series' reaction, read each series at the
least of their times. A meeting would cost others the lead that they have, so each of those reads by its own time, in a
replay too. A series then has its effects at every step, so that no clock can make those differ, and the ranks meet
only where one ends.

In `end_step` each rank sets the parameters *early*, by its own time, before the solver's reduction. That then shows
whether all had the same time. If not, they put the values back and meet.
"""

from __future__ import annotations

import math
from bisect import bisect_right
from collections.abc import Container, Mapping

import numpy as np
from msgspec.structs import replace

from livesteer.compat.rules import rules_of
from livesteer.model.entries import PLAN_POINTS_MAX, RAN, Command, Plan, parts_done
from livesteer.model.footprint import forced_by, is_among
from livesteer.model.spec import name_in
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.collectives.model_times import ModelTimes, Times
from livesteer.rank.commands.verdicts import Result
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.steerable import Steerable

POINTS_MAX = 4 * PLAN_POINTS_MAX  # in all, since every rank and checkpoint holds them
RUNNING_MAX = 256


def value_at(plan: Plan, time: float) -> float:
    """As `numpy.interp`, but with the same bits on any machine, and never beyond the two nearest values."""
    times, values = memoryview(plan.times).cast("d"), memoryview(plan.values).cast("d")
    after = bisect_right(times, time)
    if not 0 < after < len(times):
        return values[-1 if after else 0]
    start, end = values[after - 1], values[after]
    value = (end - start) / (times[after] - times[after - 1]) * (time - times[after - 1]) + start
    return min(value, end) if start < end else max(value, end)


def _end_of(plan: Plan) -> float:
    return memoryview(plan.times).cast("d")[-1]


class Plans:
    """A parameter has one at most. A plan whose series has ended keeps no points, and takes no time.

    A series ends once its last value has stood for a step. So a solver that uses the value up goes on getting it.
    """

    __slots__ = ("__dict__", "held")  # native/trials.c uses this in place.

    def __init__(
        self,
        comm: Communicator,
        targets: Mapping[str, Steerable],
        incarnations: Mapping[str, int],
        saved: dict[int, Plan],
    ) -> None:
        self.held = dict(sorted(saved.items()))  # by index
        self.running = {index: it for index, it in self.held.items() if it.times}
        self.are_apart = False  # True if each rank has last read them at its own time.
        self.times = ModelTimes(comm)
        self._by_own_clocks = False  # It stays true at a step at which they meet for one series' end.
        self._comm = comm
        self.unsettled: set[int] = set()  # Some rank's parameter may not have the value that these last gave it here.
        self.are_early = False  # True if this rank has set this step's values, and they have yet to be noted.
        self._targets = targets
        self._incarnations = incarnations

    def objection(self, plan: Plan) -> str:
        others = [it for it in self.running.values() if it.place != plan.place]
        if len(others) >= RUNNING_MAX or sum([len(it.times) for it in (plan, *others)]) > 8 * POINTS_MAX:
            return f"a run follows {RUNNING_MAX} series at most, of {POINTS_MAX} points in all; cancel one first"
        return ""

    def in_the_way(self, command: Command) -> str:
        """Why a command must be rejected, if another user's series is running where it would write."""
        for index, it in self.running.items():
            if it.user not in ("", command.user) and is_among(it.place, command.spares):
                return forced_by(it.user, it.place, index)
        return ""

    def may_cause(self, effects: Container[str]) -> bool:
        return any([it in effects for plan in self.running.values() for it in ("applied", *plan.command.effects)])

    def add(self, index: int, plan: Plan) -> None:
        self._end_those_of(plan.command)
        for at, it in list(self.held.items()):
            if it.command.key != f"{(name := name_in(it.command.key))}#{self._incarnations.get(name, 0)}":
                self.remove(at)  # Its object has been deleted.
        self.held[index] = self.running[index] = plan
        self.unsettled.add(index)

    def remove(self, index: int) -> bool:
        if plan := self.running.pop(index, None):
            self._let_differ(plan, False)
        return self.held.pop(index, None) is not None

    def note_run(self, command: Command, result: Result) -> None:
        """End the plans of the parameters that a command has set."""
        parts = command.parts or (command,)
        if result.fate == "failed":
            parts = parts[: parts_done(result.cause, result.part, result.undone)]
        for part in parts if result.fate in RAN else ():
            if part.builtin:
                self._end_those_of(part)

    def set_early(self, time: float) -> None:
        """It does nothing unless each series is in its midst, and nothing else has changed its parameter."""
        plans = [(self._targets.get(it.place[0]), it) for it in self.running.values()]
        self.are_early = not self.are_apart and all(
            [
                isinstance(target, Parameters) and time < _end_of(it) and not self._is_assigned(it)
                for target, it in plans
            ]
        )
        if self.are_early:
            self._assign([value_at(it, time) for it in self.running.values()])

    def put_back_early(self) -> None:
        if self.are_early:
            self.are_early = False
            self._assign([it.command.args[it.place[1]] for it in self.running.values()])

    def note_early(self, time: float) -> list[Command]:
        """All ranks have set them early at this very time. Returns the sets that have thus been made."""
        self.are_early = self._by_own_clocks = False
        self.unsettled = set()
        return [it for index in list(self.running) if (it := self.move(index, time, False))]

    def read_time(self, own: Times, meets_anyway: bool) -> float | None:
        """The time to go by at this step. Collective. It is None on all ranks if they have met, and one has none."""
        plans = self.running.values()
        may_part = all([rules_of(it.command.format).series_by_own_clocks for it in plans])
        self._by_own_clocks = may_part and not meets_anyway
        if self._by_own_clocks:
            end = min([_end_of(it) for it in plans])
            judged = self.times.compare(own, end)[1]
            if judged is None or not judged >= end:
                self._note_reading(True, set(self.running))
                return math.nan if own[1] is None else own[1]
        return self.meet(own[1])

    def meet(self, time: float | None) -> float | None:
        """The least of the ranks' times. Collective. It also finds which series are `unsettled`."""
        votes = [time if time is not None and time == time else -math.inf]
        for index in (indices := sorted(self.running)):
            (value,) = (plan := self.running[index]).command.args.values()
            votes += [-self._is_assigned(plan), value, -value]
        self._comm.minimum(least := np.array(votes, np.float64))
        rows = zip(indices, least[1:].reshape(-1, 3).tolist(), strict=True)
        self._note_reading(False, {index for index, (assigned, low, high) in rows if assigned or low != -high})
        return None if least[0] == -math.inf else least.item(0)

    def move(self, index: int, time: float, anyway: bool) -> Command | None:
        """The `set` that brings a plan's parameter to this time, if its value changes. NaN keeps the value."""
        plan = self.running[index]
        ((name, before),) = plan.command.args.items()
        value = value_at(plan, time) if time == time else before
        has_stood = value == before and index not in self.unsettled
        is_over = time >= _end_of(plan)
        if is_over and not self.are_apart:  # All ranks have this time, and a reply of this step shows the last value.
            plan.user = ""
        if is_over and (has_stood or not rules_of(plan.command.format).series_hold_last_value):
            plan.times = plan.values = b""
            del self.running[index]
        if value == before and not anyway and (is_over or not self._by_own_clocks):
            return None
        plan.command = replace(plan.command, args={name: value})
        return plan.command

    def _assign(self, values: list[float]) -> None:
        for plan, value in zip(self.running.values(), values, strict=True):
            if isinstance(target := self._targets[plan.place[0]], Parameters):
                target.force(plan.place[1], value)

    def _note_reading(self, are_apart: bool, unsettled: set[int]) -> None:
        self.are_apart, self.unsettled = are_apart, unsettled
        for plan in self.running.values():
            self._let_differ(plan, are_apart)

    def _let_differ(self, plan: Plan, may_differ: bool) -> None:
        key, name = plan.place
        if isinstance(target := self._targets.get(key), Parameters):
            target.let_differ(name, may_differ)

    def _is_assigned(self, plan: Plan) -> bool:
        key, name = plan.place
        target = self._targets.get(key)
        return isinstance(target, Parameters) and target.values.get(name) != plan.command.args[name]

    def _end_those_of(self, command: Command) -> None:
        for index in [at for at, it in self.held.items() if it.place[0] == command.key and it.place[1] in command.args]:
            self.remove(index)

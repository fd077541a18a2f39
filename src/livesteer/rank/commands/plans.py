"""The series that parameters follow. All ranks hold the same plans, and read them by one `SeriesClock`."""

from __future__ import annotations

import math
from bisect import bisect_right
from collections.abc import Container, Mapping
from itertools import compress

import numpy as np
from msgspec.structs import replace

from livesteer.model.entries import PLAN_POINTS_MAX, RAN, WHOLE_FORMAT, Cause, Command, Plan
from livesteer.model.spec import name_in
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.commands.series_clock import SeriesClock
from livesteer.rank.commands.verdicts import Result
from livesteer.rank.objects.parameters import Parameters
from livesteer.rank.objects.steerable import Steerable

POINTS_MAX = 4 * PLAN_POINTS_MAX  # in all, since every rank and checkpoint holds them
RUNNING_MAX = 256
_POINTS_AHEAD = 256  # A turn is looked for among so many.


def value_at(plan: Plan, time: float) -> float:
    """As `numpy.interp`, but with the same bits on any machine, and never beyond the two nearest values."""
    times, values = memoryview(plan.times).cast("d"), memoryview(plan.values).cast("d")
    after = bisect_right(times, time)
    if not 0 < after < len(times):
        return values[-1 if after else 0]
    start, end = values[after - 1], values[after]
    value = (end - start) / (times[after] - times[after - 1]) * (time - times[after - 1]) + start
    return min(value, end) if start < end else max(value, end)


def stretch_at(plan: Plan, time: float) -> tuple[bool, float]:
    """Whether the series is rising or falling just after this time, and a time until which it goes on as it does."""
    times, values = np.frombuffer(plan.times), np.frombuffer(plan.values)
    after = int(times.searchsorted(time, "right"))
    if not 0 < after < len(times):
        return False, math.inf if after else float(times[0])
    ahead = values[after - 1 : after + _POINTS_AHEAD]
    ways = (ahead[1:] > ahead[:-1]).astype(int) - (ahead[1:] < ahead[:-1])
    alike = int(np.argmax(ways != ways[0])) or len(ways)
    return bool(ways[0]), float(times[after - 1 + alike])


class Plans:
    """A parameter has one at most. A plan whose series has ended keeps no points, and takes no time.

    A series ends once its last value has stood for a step. So a solver that uses the value up goes on getting it.
    """

    def __init__(
        self,
        comm: Communicator,
        targets: Mapping[str, Steerable],
        incarnations: Mapping[str, int],
        saved: dict[int, Plan],
    ) -> None:
        self.held = dict(sorted(saved.items()))  # by index
        self.running = {index: it for index, it in self.held.items() if it.times}
        self.clock = SeriesClock(comm, self._next_turn)
        self._unsettled: set[int] = set()  # These are new, or some rank's solver has just assigned their parameters.
        self._targets = targets
        self._incarnations = incarnations

    def objection(self, plan: Plan) -> str:
        others = [it for it in self.running.values() if it.place != plan.place]
        if len(others) >= RUNNING_MAX or sum([len(it.times) for it in (plan, *others)]) > 8 * POINTS_MAX:
            return f"a run follows {RUNNING_MAX} series at most, of {POINTS_MAX} points in all; cancel one first"
        return ""

    def may_cause(self, effects: Container[str]) -> bool:
        return any([it in effects for plan in self.running.values() for it in ("applied", *plan.command.effects)])

    def add(self, index: int, plan: Plan) -> None:
        self._end_those_of(plan.command)
        for at, it in list(self.held.items()):
            if it.command.key != f"{(name := name_in(it.command.key))}#{self._incarnations.get(name, 0)}":
                self.remove(at)  # Its object has been deleted.
        self.held[index] = self.running[index] = plan
        self._unsettled.add(index)
        self.clock.meet_next()

    def remove(self, index: int) -> bool:
        self.running.pop(index, None)
        return self.held.pop(index, None) is not None

    def note_run(self, command: Command, result: Result) -> None:
        """End the plans of the parameters that a command has set."""
        parts = command.parts or (command,)
        if result.fate == "failed":
            parts = () if result.undone else parts[: (result.part or 1) - (result.cause is not Cause.REACTION)]
        for part in parts if result.fate in RAN else ():
            if part.stock:
                self._end_those_of(part)

    def compare(self, time: float | None, may_part: bool) -> tuple[float | None, bool]:
        """The time to go by, and whether the solver has assigned to a parameter that follows a series. Collective."""
        indices = sorted(self.running)
        time, assigned = self.clock.read(time, [self._is_assigned(self.running[it]) for it in indices], may_part)
        self._unsettled = set(compress(indices, assigned))
        return time, bool(self._unsettled)

    def move(self, index: int, time: float, anyway: bool) -> Command | None:
        """The `set` that brings a plan's parameter to this time, if its value changes."""
        plan = self.running[index]
        ((name, before),) = plan.command.args.items()
        value = value_at(plan, time)
        has_stood = value == before and index not in self._unsettled
        if time >= memoryview(plan.times).cast("d")[-1] and (has_stood or plan.command.format < WHOLE_FORMAT):
            plan.times = plan.values = b""
            del self.running[index]
        # Ranks must have the same effects even if their clocks have just parted.
        if value == before and not (anyway or self.clock.has_gone_on_alone):
            return None
        plan.command = replace(plan.command, args={name: value})
        return plan.command

    def _next_turn(self, time: float) -> float:
        turn = math.inf
        for plan in self.running.values():
            changes, until = stretch_at(plan, time)
            if not changes:
                return time
            turn = min(turn, until)
        return turn

    def _is_assigned(self, plan: Plan) -> bool:
        key, name = plan.place
        target = self._targets.get(key)
        return isinstance(target, Parameters) and target.values.get(name) != plan.command.args[name]

    def _end_those_of(self, command: Command) -> None:
        for index in [at for at, it in self.held.items() if it.place[0] == command.key and it.place[1] in command.args]:
            self.remove(index)

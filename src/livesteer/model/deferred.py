"""What conflicts need to know of a command that writes later than where it is logged."""

from __future__ import annotations

import math
from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import replace

from livesteer.model.entries import ALARM, BACKLOG_MAX, FOLLOW, Command, Progress
from livesteer.model.footprint import Write, box_round, eventual_writes
from livesteer.model.monitors import Monitors


class Deferred(Struct, frozen=True, array_like=True, gc=False):
    """A schedule, a `follow` or an alarm, which writes later than where it is logged. This is a stored format."""

    index: int
    kind: str
    user: str
    writes: tuple[Write, ...]
    holds: bool  # as its command has it
    step: float  # It has made its last write once the run has reached either this step or this model time.
    time: float
    name: str  # An alarm has one.

    @classmethod
    def of(cls, index: int, command: Command) -> Deferred:
        args, writes = command.args, eventual_writes(command)
        step, time = args.get("at_step", math.inf), args.get("at_time", end_of_series(args))
        return cls(index, command.name, command.user, tuple(writes), command.holds, step, time, args.get("name", ""))

    def with_one_box_each(self) -> Deferred:
        """For each field, the box round all of its writes."""
        boxes: dict[tuple[str, str | None], list[Any]] = {}
        for it in self.writes:
            boxes.setdefault(it[:2], []).append(it.box)
        return replace(self, writes=tuple([Write(*at, box_round(it) if all(it) else None) for at, it in boxes.items()]))

    def is_over_at(self, step: float, time: float) -> bool:
        return step >= self.step or time >= self.time


class InForce(Struct, frozen=True, array_like=True):
    """What a checkpoint says is still acting, for a restored log that lacks some of its commands. A stored format."""

    step: int
    deferred: list[Deferred]

    @classmethod
    def of(cls, progress: Progress) -> InForce:
        monitors = msgpack.decode(progress.orders, type=Monitors) if progress.orders else Monitors()
        commands = progress.schedules | {it.index: it.command for it in monitors.of(ALARM) if it.command.parts}
        for index, plan in progress.plans.items():
            if plan.times:
                until = memoryview(plan.times).cast("d")[-1]
                commands[index] = Command("", FOLLOW, {"until": until}, plan.user, parts=(plan.command,))
        deferred = [Deferred.of(*it) for it in sorted(commands.items())]
        fits_a_record = sum([len(it.writes) for it in deferred]) <= BACKLOG_MAX
        return cls(progress.step, deferred if fits_a_record else [it.with_one_box_each() for it in deferred])


def end_of_series(args: dict[str, Any]) -> float:
    return float(args["times"][-1] if isinstance(args.get("times"), list) else args.get("until", math.inf))

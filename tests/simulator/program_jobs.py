"""A generated solver as a job of the simulator, and the commands that its users send."""

from __future__ import annotations

import asyncio
import contextlib
from dataclasses import dataclass
from random import Random
from typing import Any, ClassVar

import numpy as np

import livesteer
from livesteer.model.entries import Outcome
from livesteer.model.errors import SteeringError, UsageError
from tests.simulator.one_call import Form
from tests.simulator.programs import FLOATS, Program, Solver, State, first_state
from tests.simulator.toy import PATCHES, Job, Toy
from tests.simulator.users import User


@dataclass
class Launch:
    """What the next job is started with."""

    program: Program
    names_last: bool = True
    form: Form = "three calls"


class Generated(Toy):
    """One rank. `trace` has its share of the state by step, and by whether it has closed there."""

    launch: ClassVar[Launch]

    def __init__(self, job: Job, rank: int) -> None:
        self.names_last, self.form = self.launch.names_last, self.launch.form
        self.trace: dict[tuple[int, bool], State] = {}
        self.indices: dict[int, int] = {}  # by step
        self.shown: dict[tuple[int, int], float] = {}  # the sum of its levels in a pause, by step and index
        super().__init__(job, rank)

    def _main(self) -> None:
        job = self.job
        try:
            self._attach()
            self._solve()
        except UsageError as error:
            job.refusal = str(error)
            if self.steering:
                self._require_no_checkpoint()
        self.phase = "ended"

    def _attach(self) -> None:
        job = self.job
        options: dict[str, Any] = {"resume": job.resume and job.resume.steering}
        options |= job.replaying if job.replays else {"folder": job.world.folder, "node": job.nodes[self.rank]}
        self.steering = livesteer.attach(self.comm, **options)

    def _solve(self) -> None:
        job, shape = self.job, self.shape
        self.phase = "stepping"
        saved = job.resume.states if job.resume else first_state()
        solver = self.launch.program.solver(
            self.steering, self.rank, len(job.nodes), self._exchange, saved, form=self.form
        )
        self._note_pauses(solver)
        while self.step < job.last_step:
            self.step = shape.step_after(self.step)
            if not job.replays:
                self.process.sleep(shape.step_s * self._random.uniform(1 - shape.unevenness, 1))
            solver.advance()
            if last := self._is_last():
                self.phase = "ending"
            solver.boundary(self.step, last)
            self.states = self.trace[self.step, False] = solver.state()
            self.indices[self.step] = self.steering._commands.index
            if solver.steps % shape.checkpoint_every == 0:
                self._checkpoint(job.checkpoints)
        self.states = solver.state()
        self._checkpoint(job.around_closing)
        self.phase = "closing"
        solver.end()
        self.states = self.trace[self.step, True] = solver.state()
        self._checkpoint(job.around_closing)

    def _note_pauses(self, solver: Solver) -> None:
        commands = self.steering._commands
        tell = commands.tell_paused

        def note() -> None:
            levels = [value for key, value in solver.state().items() if key[0] == "level"]
            self.shown[self.step, self.steering._commands.index] = sum(levels)
            tell()

        commands.tell_paused = note

    def _exchange(self, share: State) -> State:
        pooled = self.job.in_transit.setdefault(self.comm.calls, {})
        pooled.update(share)
        self.comm.minimum(np.zeros(1))
        return pooled

    def _require_no_checkpoint(self) -> None:
        with contextlib.suppress(UsageError):
            self.steering.checkpoint()
            self.process.scheduler.fail("checkpoint", f"an attempt could be saved after: {self.job.refusal}")


async def steer(user: User, random: Random, told: list[Outcome]) -> None:
    """Send one command, group, schedule, plan, pause or cancellation, and note what the user is told of it."""
    run, world = user.run, user.world
    with contextlib.suppress(SteeringError):
        if random.random() < 0.5:
            await run.objects()
        draw = random.random()
        parts = _draw_group(random) if random.random() < 0.35 else [_draw_command(random)]
        action = [parts] if len(parts) > 1 else parts[0]
        now = world.job.ranks[0].states.get("time", 0.0)
        if draw < 0.04:
            return await _pause(user, random, told)
        if draw < 0.12:
            times = [now + it / 8 for it in sorted(random.sample(range(-8, 60), random.randint(1, 4)))]
            values = [random.choice((7.0, random.uniform(0, 1000))) for _ in times]
            ticket = await run.follow(*random.choice([("knobs", "tide"), ("tally", "rain")]), times, values)
            if random.random() < 0.3:
                await asyncio.sleep(random.uniform(0, 8 * world.shape.step_s))
                ticket = await run.cancel(ticket)
        elif draw < 0.6 and len(parts) > 1:
            ticket = await run.command_all(parts)
        elif draw < 0.6:
            name, command, args = parts[0]
            ticket = await run[name].command(command, **args)
        elif draw < 0.75:
            ticket = await run.schedule(*action, at_step=world.job.step + random.randint(0, 10 * world.shape.stride))
        elif draw < 0.9 or not (waiting := await run.schedules()):
            ticket = await run.schedule(*action, at_time=now + random.randint(0, 16) / 8)
        else:
            ticket = await run.cancel(random.choice(waiting).index)
        told.append(await ticket.wait(30))


async def steer_in_a_burst(user: User, random: Random, told: list[Outcome]) -> None:
    """Several commands that come to one step, and so share a vote."""

    async def send(name: str, command: str, args: dict[str, Any]) -> None:
        with contextlib.suppress(SteeringError):
            told.append(await (await user.run[name].command(command, **args)).wait(30))

    def draw() -> tuple[str, str, dict[str, Any]]:
        if random.random() < 0.7:
            return _draw_builtin(random)
        return "row", "stir_if_fit", {"number": random.randrange(1000), "patch": random.randrange(PATCHES)}

    await asyncio.gather(*[send(*draw()) for _ in range(random.randint(2, 6))])


async def _pause(user: User, random: Random, told: list[Outcome]) -> None:
    """The others go on steering meanwhile. Some pauses are left to run out."""
    run, step_s = user.run, user.world.shape.step_s
    told.append(await (await run.pause(0.1 + random.uniform(1, 4) * step_s)).wait(30))
    for _ in range(random.randint(0, 2)):
        await asyncio.sleep(random.uniform(0, 2 * step_s))
        ticket = await (run.advance(random.randint(1, 3)) if random.random() < 0.7 else run.proceed())
        told.append(await run.outcome(ticket.index, 30))


async def ask(user: User, replies: list[Any]) -> None:
    with contextlib.suppress(SteeringError):
        replies.append(await user.run["row"].sum("level", timeout=3))


def _draw_group(random: Random) -> list[tuple[str, str, dict[str, Any]]]:
    """Built-in commands mostly come first, since only those can be taken back."""
    parts = [_draw_builtin(random) for _ in range(random.randint(0, 2))]
    parts.append(_draw_stumble(random) if random.random() < 0.4 else _draw_command(random))
    return parts + [_draw_command(random) for _ in range(random.randint(0, 1))]


def _draw_builtin(random: Random) -> tuple[str, str, dict[str, Any]]:
    name, field, width = random.choice(
        [("row", "level", PATCHES), ("row", "bed", PATCHES), ("floats", "mass", FLOATS + 1), ("pond", "depth", 1)]
    )
    left, right = sorted(random.sample(range(width + 1), 2))
    value = random.randrange(1, 1000)
    write = (name, random.choice(("add", "set")), {"field": field, "value": value, "region": (left, 0, right, 1)})
    knob, count = random.choice([("gain", "count")] * 2 + [("tide", "rain")])
    return random.choice([write] * 4 + [("knobs", "set", {knob: value}), ("tally", "set", {count: value})])


def _draw_stumble(random: Random) -> tuple[str, str, dict[str, Any]]:
    how = random.choice(("at once", "at once", "after", "if odd"))
    return "row", "stumble", {"number": random.randrange(1000), "patch": random.randrange(PATCHES), "how": how}


def _draw_command(random: Random) -> tuple[str, str, dict[str, Any]]:
    number = random.randrange(1000)
    stirring = {"number": number, "patch": random.randrange(PATCHES)}
    return random.choice(
        [
            *[_draw_builtin(random) for _ in range(4)],
            *[("row", name, stirring) for name in ("stir", "stir_if_fit", "refine")],
            _draw_stumble(random),
            ("tally", "count", {"number": number}),
            ("knobs", random.choice(("renew_later", "renew_now")), {}),
        ]
    )

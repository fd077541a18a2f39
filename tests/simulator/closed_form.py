"""Generated solvers whose every value follows from the step and the commands, so no second run is needed to check them.

A seed chooses the sizes and the storage of fields, the solver's hooks, what regrids, and how a step ends. Patches keep
changing rank, and a second mesh keeps being declared in other ways. Clients query, record and steer at the default
budget. Each reply, recorded value and outcome is then held against `Past`, which knows nothing of ranks or arrays.
"""

from __future__ import annotations

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import Any

import numpy as np

from livesteer import Field, Param
from livesteer.model.errors import BadRequest, Overloaded
from tests.simulator.toy import Toy
from tests.simulator.world import Shape, World

PATCHES = 8
FIELDS = ("level", "tracer", "bed", "depth", "flow")
_ERA_STEPS = 9  # The pond is declared again so often.
_DEEP = 3  # Dredging stops at this depth.
Call = tuple[str, str, dict[str, Any]]


@dataclass(frozen=True)
class Habits:
    seed: int
    side: int  # A rank's share of a field is small enough for a frame's header with some of these, at some steps.
    storage: str
    tracer_type: str
    ending: str
    regrids_in: str
    depth_from: str
    stages: bool  # The functions of `level` and `tracer` fill one buffer.

    @classmethod
    def draw(cls, seed: int) -> Habits:
        choice = Random(seed).choice
        return cls(
            seed,
            choice([2, 30, 40]),
            choice(["private", "lent", "shared", "listed", "transposed"]),
            choice(["float32", "float64", "int32"]),
            choice(["proposal", "proposal", "no proposal", "three calls"]),
            choice(["handler", "reaction"]),
            choice(["function", "on_access"]),
            choice([False, False, True]),
        )

    def pond_at(self, step: int) -> tuple[int, bool]:
        """Its number of levels, and whether half of it is masked."""
        random = Random(f"{self.seed} {step // _ERA_STEPS}")
        return random.choice([1, 2]), random.random() < 0.5


@dataclass
class Past:
    """The state that some commands leave."""

    beds: np.ndarray = field(default_factory=lambda: np.zeros((2, PATCHES)))
    dams: np.ndarray = field(default_factory=lambda: np.zeros(PATCHES))
    layer: int = 0
    booked: list[int] = field(default_factory=list)

    def run(self, name: str, args: dict[str, Any]) -> str:
        """Returns its status."""
        patches = slice(*map(int, args["region"][::2])) if "region" in args else None
        bed = self.beds[self.layer]
        if name == "book":
            if args["berth"] in self.booked:
                return "rejected"
            self.booked.append(args["berth"])
        elif "layer" in args:
            self.layer = args["layer"]
        elif "where" in args:
            bed[patches] = np.where(-bed[patches] < _DEEP, bed[patches] - 1, bed[patches])
        elif name == "set":
            (bed if args["field"] == "bed" else self.dams)[patches] = args["value"]
        return "applied"

    def values(self, name: str, step: int) -> list[float]:
        places, bed = np.arange(PATCHES), self.beds[self.layer]
        shown = {"level": 100 * step + places, "tracer": -100 * step - places, "bed": bed, "depth": -bed}
        return (shown | {"flow": 1 - self.dams})[name].tolist()


class Solver(Toy):
    habits: Habits
    may_track = True

    def declare(self) -> None:
        steering, habits = self.steering, self.habits
        fields = dict.fromkeys(FIELDS, "") | {"tracer": Field(dtype=habits.tracer_type)}
        fields |= dict.fromkeys(("bed", "dam"), Field(writable=True))
        cells = PATCHES * habits.side, habits.side
        self.sea = sea = steering.mesh("sea", domain=(0, 0, PATCHES, 1), cells=cells, fields=fields)
        self.knobs = steering.parameters("knobs", layer=Param(0))
        self.calls, self.booked = self.knobs.request(self._check_berth, name="book"), []
        self._regrids, self._era, self._arrays = 0, None, {}
        self._buffer = np.empty(8 * PATCHES * habits.side**2, np.uint8)
        self._deal(np.zeros((3, PATCHES)))
        sea["level"], sea["tracer"] = lambda: self._give("level"), lambda: self._give("tracer")
        sea["bed"], sea["dam"] = lambda: self._state[self.knobs["layer"]], lambda: self._state[2]
        sea["depth"] = lambda: self._depth if habits.depth_from == "on_access" else -self._state[self.knobs["layer"]]
        sea["flow"] = lambda: self._flow if habits.ending == "proposal" else 1 - self._state[2]
        if habits.regrids_in == "handler":
            sea.command(lambda target: self._regrid(), name="regrid", cost_s=0.001)
        else:
            sea.request(lambda target: None, name="regrid", effects=("regrid",))
            steering.react("regrid", self._regrid, cost_s=0.001)
        steering.on_access(self._lay_out)

    def _check_berth(self, target: Any, berth: int) -> None:
        if berth in self.booked or {"berth": berth} in self.calls:
            raise ValueError("that berth is taken")

    def _give(self, name: str) -> Any:
        values = self._arrays[name]
        if self.habits.stages:
            staged = self._buffer[: values.nbytes].view(values.dtype).reshape(values.shape)
            staged[...] = values
            return staged
        return list(values) if self.habits.storage == "listed" else values

    def _lay_out(self) -> None:
        corners = np.stack([self._patches * self.habits.side, 0 * self._patches], 1)
        self.sea.set_layout(0 * self._patches, corners, corners + self.habits.side)
        self._depth = -self._state[self.knobs["layer"]]

    def _regrid(self) -> None:
        state = np.full((3, PATCHES), np.inf)
        state[:, self._patches] = self._state[:, :, 0, 0]
        self.comm.minimum(state.ravel())
        self._regrids += 1
        self._deal(state)

    def _deal(self, state: np.ndarray) -> None:
        random, side = Random(f"{self.habits.seed} {self._regrids}"), self.habits.side
        owners = random.choices(range(self.comm.size), k=PATCHES)
        self._patches = np.array([it for it in random.sample(range(PATCHES), PATCHES) if owners[it] == self.rank], int)
        self._state = state[:, self._patches, None, None] + np.zeros((side, side))
        self._compute()

    def _compute(self) -> None:
        steering, storage, shape = self.steering, self.habits.storage, self._state.shape[1:]
        self._flow = np.ones(shape)
        steering.writing()
        for name, dtype, sign in ("level", "float64", 1), ("tracer", self.habits.tracer_type, -1):
            old = self._arrays.get(name)
            if storage == "lent" or old is None or old.shape != shape:
                if storage in ("lent", "shared"):
                    self._arrays[name] = steering.empty(shape, dtype, in_place=storage == "shared")
                    if old is not None:
                        steering.release(old)
                else:
                    self._arrays[name] = np.empty(shape, dtype, "F" if storage == "transposed" else "C")
            self._arrays[name].T[...] = sign * (100 * self.step + self._patches)

    def _propose(self) -> float:
        """It stops the flow behind a dam, so a dam that is taken back could leave a trace."""
        self._flow[self._state[2] > 0] = 0
        return float(self._state[2].sum())

    def _declare_pond(self) -> None:
        if (era := self.step // _ERA_STEPS) == self._era:
            return
        self._era, (levels, is_masked) = era, self.habits.pond_at(self.step)
        self.steering.delete("pond")
        fields = {"level": Field(valid="wet" * is_masked), "wet": Field(dtype="bool")}
        pond = self.steering.mesh("pond", domain=(0, 0, 2, 2), cells=(2, 2), levels=levels, nested=True, fields=fields)
        if self.rank < levels:
            pond.set_layout(self.rank, (0, 0), (2, 2))
        wet = np.array([[True, True], [self.rank > 0] * 2])
        pond["level"], pond["wet"] = lambda: np.full((2, 2), float(self.step)), lambda: wet

    def _advance(self) -> None:
        steering, step, ending = self.steering, self.step, self.habits.ending
        self.process.sleep(self.shape.step_s * self._random.uniform(0.9, 1))
        self._compute()
        self._declare_pond()
        if last := self._is_last():
            self.phase = "ending"
        if ending == "three calls":
            steering.agree(1.0)
            steering.apply(step, float(step), last=last)
            if last or not step % 5:
                self._regrid()
            steering.publish(step, float(step))
        else:
            if not step % 5:
                self._regrid()
            steering.end_step(step, float(step), self._propose if ending == "proposal" else None, last=last)
        while self.calls:
            self.booked.append(self.calls.popleft()["berth"])


def _draw_call(random: Random) -> Call:
    region = (left := random.randrange(PATCHES), 0, random.randint(left + 1, PATCHES), 1)
    return random.choice(
        [
            ("sea", "set", {"field": "bed", "value": float(random.randint(-3, 0)), "region": region}),
            ("sea", "add", {"field": "bed", "value": -1.0, "region": region, "where": f"depth < {_DEEP}"}),
            ("knobs", "set", {"layer": random.randrange(2)}),
            ("sea", "regrid", {}),
        ]
    )


def _draw_burst(random: Random, number: int) -> list[list[Call]]:
    """Commands that are sent together, each of which is one call or a group."""
    kind = random.randrange(4)
    if kind == 0:
        return [[("knobs", "book", {"berth": 2 * number + random.randrange(2)})] for _ in range(3)]
    if kind == 1:
        return [[("sea", "set", {"field": "dam", "value": 1.0, "region": (number % 8, 0, number % 8 + 1, 1)})]]
    return [[_draw_call(random) for _ in range(random.choice([1, 1, 4]))] for _ in range(random.randint(1, 4))]


def _window(name: str) -> tuple[str, str, dict[str, Any]]:
    return "sea", "window", {"field": name, "shape": (1, PATCHES)}


def wrong_values(seed: int, bursts: int = 12) -> tuple[list[str], int]:
    """Runs one solver under load. Returns what was wrong, and how many values and outcomes were checked."""
    habits, random = Habits.draw(seed), Random(seed)
    sent: list[tuple[list[Call], Any]] = []
    seen: list[tuple[str, int, Any]] = []  # Each has a field, a step and its values.
    wrong: list[str] = []
    recorded = random.sample(FIELDS, 2)

    async def look(run: Any, name: str) -> None:
        try:
            with suppress(Overloaded):
                reply = await run["sea"].query("window", **_window(name)[2])
                seen.append((name, reply.step, reply.value))
        except BadRequest as error:
            wrong.append(f"a query of {name} was refused: {error}")

    async def watch(run: Any) -> None:
        while True:
            read = random.sample(FIELDS, random.randint(1, len(FIELDS)))  # The others leave the frames for a while.
            for _ in range(25):
                await asyncio.gather(asyncio.sleep(0.1), *[look(run, it) for it in read])

    async def begin(run: Any) -> None:
        for name in recorded:
            await (await run.record(f"all {name}", *_window(name))).wait()
        await (await run.record("volume", "pond", "sum", {"field": "level"})).wait()

    async def steer(run: Any, burst: list[list[Call]]) -> None:
        tickets = []
        for calls in burst:
            with suppress(Overloaded):
                sending = run.command_all(calls) if calls[1:] else run[calls[0][0]].command(calls[0][1], **calls[0][2])
                tickets.append((calls, await sending))
        sent.extend([(calls, await ticket.wait()) for calls, ticket in tickets])

    toy = type("Solver", (Solver,), {"habits": habits})
    lane = random.choice(["", "", "boundary", "both"])
    with World(Shape(toy=toy, ranks=3, nodes=2, stations=0, step_s=0.2, move_every=10**6, lane=lane), seed) as world:
        world.boot()
        world.run(2)
        steerer, watcher = world.user("ann").ready(), world.user("bob").ready()
        steerer.call(begin)
        watching = watcher.process.create_task(watch(watcher.run))
        for number in range(bursts):
            steerer.call(lambda run, number=number: steer(run, _draw_burst(random, number)))
            world.run(random.uniform(0.1, 0.6))
        assert not watching.done(), watching.exception()
        watching.cancel()
        world.job.end()
        world.until(lambda: world.job.ended, "the run has not ended")
        world.run(1)
        for name in FIELDS:
            watcher.call(lambda run, name=name: look(run, name))
        for name in recorded:
            series = steerer.call(lambda run, name=name: run.series(f"all {name}"))
            seen += [(name, *it) for it in zip(series.steps.tolist(), series.values, strict=True)]
        volumes = steerer.call(lambda run: run.series("volume"))
    wrong += [
        f"the pond's volume at step {step} is {value}"
        for step, value in zip(volumes.steps.tolist(), volumes.values.tolist(), strict=True)
        if value != step * (2 if habits.pond_at(step)[1] else 4)
    ]
    return [f"{it}, with {habits}" for it in wrong + _compare(sent, seen)], len(volumes) + len(sent) + len(seen)


def _compare(sent: list[tuple[list[Call], Any]], seen: list[tuple[str, int, Any]]) -> list[str]:
    past, wrong, waiting = Past(), [], sorted(sent, key=lambda it: -it[1].index)
    for name, step, values in sorted(seen, key=lambda it: it[1]):
        while waiting and waiting[-1][1].step <= step:
            calls, outcome = waiting.pop()
            (expected,) = {past.run(*it[1:]) for it in calls}
            if outcome.status != expected:
                wrong.append(f"{calls} ended as {outcome}, and not as {expected}")
        if np.ravel(values).tolist() != past.values(name, step):
            wrong.append(f"{name} at step {step} is {np.ravel(values).tolist()}, and not {past.values(name, step)}")
    return wrong + [f"{it} is in no step that was seen" for it in waiting]

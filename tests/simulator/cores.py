"""A model of cores, and of what steering's work takes of them, so that the budget can be tested on virtual time.

Each node has one core for its ranks, which take turns on it in slices. An agent that shares it interrupts them. The
product's sensor reads this model's clocks as it would the kernel's. The truth is in the time that steps take.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import blake2b
from typing import Any
from unittest.mock import patch

from livesteer.agent import Agent
from livesteer.agent.answers import Answerer
from livesteer.agent.cores import Cores
from livesteer.agent.slow_views import Worker
from livesteer.budget.sensor import Sensor
from livesteer.rank.boundary import lane
from livesteer.rank.boundary.voter import Voter
from livesteer.views import batch
from tests.simulator.loop import Process, Scheduler
from tests.simulator.seams import watch
from tests.simulator.toy import Toy
from tests.simulator.world import Shape, World

SLICE_S = 0.003
# After each so much work, a slow core goes to its neighbour for a moment, and stalls for long.
NEIGHBOURS_TURN_S, STALL_EVERY_S, STALL_S = 0.002, 0.125, 0.02


@dataclass(frozen=True)
class Costs:
    """Seconds of a core. Those of ranks are for each rank."""

    step_s: float = 0.025
    imbalance: float = 0.0  # The ranks of each further node have this much less of the step to compute.
    slow_node: float = 1.0  # A neighbour makes all work on the first node take so many times as long, and stalls it.
    reduces: bool = True  # False for a solver that never calls `agree`.
    sway: float = 0.0  # Each node's steps are longer by this part for five, and then shorter for five, at other times.
    jitter: float = 0.0  # Each rank's step is longer by a random part, of this much on average.
    moods: float = 0.0  # The same, but the part is drawn anew only every twenty steps.
    long_step: int = -1  # This one takes a hundred times as long, as one that writes output may.
    halos: bool = False  # A rank begins a step once the ranks on either side of it have come to that step.
    hot_spot: bool = False  # A step's queries cost time on only one node, which is drawn anew for each.
    upkeep_s: float = 4e-5  # of a ballot
    binding_s: float = 3e-5  # whenever the field is asked for
    fetch_s: float = 0.0  # for which that also blocks, as in a copy from an accelerator
    answering_s: float = 0.0  # at each boundary that has queries, however few
    query_s: float = 2e-5  # An agent takes this for each of its ranks.
    view_s: float = 0.3  # of an agent's thread, for the toy's own view
    wake_s: float = 5e-5  # of an agent, for each message from above
    fast_path: bool = False  # True if it stages usual batches, which then cost no wake.
    command_s: float = 2e-4
    regrid_s: float = 0.004
    monitors_s: float = 0.0  # at each step at which tracks or records are served

    def slowness(self, node: int) -> float:
        """With the stalls."""
        return self.slow_node + STALL_S / STALL_EVERY_S if node == 0 and self.slow_node > 1 else 1.0

    def work_s(self, rank: int, node: int, step: int) -> float:
        sway = self.sway * (-1) ** ((step + 3 * node) // 5)
        noise = self.jitter * _drawn(rank, step) + self.moods * _drawn(-1 - rank, (step + 7 * rank) // 20)
        return self.step_s * (1 - node * self.imbalance + sway + noise + 99 * (step == self.long_step))


# Lockstep with a core for each rank. As on real cores, the standard load adds 4%, and half of it would add 3.
DESK = Costs(answering_s=2e-4, wake_s=1.5e-4, query_s=4e-5, upkeep_s=1e-4, command_s=6e-4)


def _drawn(*key: int) -> float:
    """From 0 to 2, and always the same for one key."""
    return blake2b(repr(key).encode()).digest()[0] / 127.5


class Core:
    def __init__(self, scheduler: Scheduler, slowness: float = 1.0) -> None:
        self._scheduler = scheduler
        self._slowness = slowness
        self._worked_s = self._taken_s = 0.0  # the CPU time that it has given, and how long that took
        self._holder: Pinned | None = None
        self._ready: deque[tuple[Pinned, Callable[[], None]]] = deque()
        self._slice_left_s = 0.0
        self._interrupted_s = 0.0  # that the holder has yet to lose
        self._idle_from = 0.0  # when an interruption that found it idle will be over

    def take(self, process: Pinned) -> None:
        began = self._scheduler.now
        if self._holder:
            self._ready.append((process, process.waker()))
            Process.block(process)
        else:
            self._holder = process
            process.pass_time(self._idle_from - began)
        self._slice_left_s = SLICE_S
        process.queued_s += self._scheduler.now - began

    def leave(self) -> None:
        self._holder = None
        if self._ready:
            self._holder, wake = self._ready.popleft()
            wake()

    def compute(self, process: Pinned, seconds: float) -> None:
        while seconds > 0:
            if self._slice_left_s <= 0:
                self.leave()
                self.take(process)
            part_s = min(seconds, self._slice_left_s)
            took_s = self._work(part_s)
            process.pass_time(took_s)
            process.queued_s += took_s - part_s
            process.computed_s += part_s
            self._slice_left_s -= part_s
            seconds -= part_s
            while lost_s := self._interrupted_s:
                self._interrupted_s = 0.0
                process.pass_time(lost_s)
                process.queued_s += lost_s

    def interrupt(self, seconds: float) -> None:
        seconds = self._work(seconds)
        if self._holder:
            self._interrupted_s += seconds
        else:
            self._idle_from = max(self._idle_from, self._scheduler.now) + seconds

    def idle_s(self) -> float:
        """The neighbour takes its part of the other time too."""
        return (self._scheduler.now - self._taken_s) / self._slowness

    def _work(self, seconds: float) -> float:
        """Returns how long that takes."""
        before_s, self._worked_s = self._worked_s, self._worked_s + seconds
        slices, stalls = [self._worked_s // it - before_s // it for it in (NEIGHBOURS_TURN_S, STALL_EVERY_S)]
        took_s = seconds + slices * (self._slowness - 1) * NEIGHBOURS_TURN_S + stalls * STALL_S * (self._slowness > 1)
        self._taken_s += took_s
        return took_s


class Pinned(Process):
    """A thread of it runs only while it holds its core. Its event loop interrupts whoever does."""

    core: Core
    computed_s = queued_s = 0.0

    def compute(self, seconds: float) -> None:
        if self._thread:
            self.core.compute(self, seconds)
        else:
            self.computed_s += seconds
            self.core.interrupt(seconds)

    def start_thread(self, main: Callable[[], None]) -> None:
        def run() -> None:
            self.core.take(self)
            main()
            self.core.leave()

        super().start_thread(run)

    def block(self) -> None:
        self.core.leave()
        super().block()
        self.core.take(self)

    def pass_time(self, seconds: float) -> None:
        if seconds > 0:
            self.waker()(seconds)
            super().block()


class Costly(Toy):
    """It computes where the toy sleeps. `churn` is a plain command, and `refine` makes it regrid."""

    process: Pinned
    _halo_step = -1  # for which it has sent its own
    _wake: Callable[[], None] | None = None  # while it waits for another's

    def declare(self) -> None:
        super().declare()
        costs = self.costs = self.job.world.costs
        self.mesh["level"] = self._fetch
        self.mesh.command(lambda _: self.process.compute(costs.command_s), name="churn", cost_s=0.01)
        self.mesh.command(lambda _: None, name="refine", effects=("remesh",), cost_s=0.01)
        self.steering.react("remesh", lambda: self.process.compute(costs.regrid_s))

    def _fetch(self) -> Any:
        self.process.compute(self.costs.binding_s)
        if self.costs.fetch_s:
            self.process.sleep(self.costs.fetch_s)
        return self._level

    def _swap_halos(self) -> None:
        self._halo_step = self.step
        beside: Any = self.job.ranks[max(self.rank - 1, 0) : self.rank + 2]
        for it in beside:
            if it._wake:
                it._wake()
        while any([it._halo_step < self.step for it in beside]):
            self._wake = self.process.waker()
            Process.block(self.process)  # It spins, as MPI does, so give each rank a core.
            self._wake = None

    def _advance(self) -> None:
        if self.costs.halos:
            self._swap_halos()
        self.process.compute(self.costs.work_s(self.rank, self.rank % self.shape.nodes, self.step))
        if self.costs.reduces:
            self.steering.agree(1.0)
        self.steering.apply(self.step, self.step / 10)
        self._show()
        self.steering.publish(self.step, self.step / 10)


class _PerProcess:
    """Stands in for `threading.local`, since here an agent's threads are processes of their own."""

    @property
    def __dict__(self) -> dict[str, Any]:
        return vars(asyncio.get_running_loop()).setdefault("local", {})

    def __getattr__(self, name: str) -> Any:
        if name not in vars(self):
            raise AttributeError(name)
        return vars(self)[name]

    def __setattr__(self, name: str, value: Any) -> None:
        vars(self)[name] = value


class CoreWorld(World):
    """`lane` is as in `Shape`. With `spare`, each agent has a core to itself."""

    def __init__(
        self,
        costs: Costs,
        lane: str = "boundary",
        spare: bool = False,
        gateways: int = 1,
        seed: int = 0,
        nodes: int = 3,
        ranks_per_core: int = 4,
    ):
        never = 10**6
        shape = Shape(
            gateways=gateways,
            stations=1,
            nodes=nodes,
            ranks=nodes * ranks_per_core,
            move_every=never,
            checkpoint_every=never,
            shared_cores=not spare,
            cpu_s=0.0,
            splitting=0.0,
            toy=Costly,
            lane=lane,
        )
        super().__init__(shape, seed)
        self.costs = costs
        self.slowness = 1.0  # Answers and wakes take so many times as long, as when neighbours crowd a host's caches.
        self.stall_s = 0.0  # The next rank to answer loses this much once, as when its host takes the core away.
        self._ranks_per_core = ranks_per_core
        self._cores: dict[str, Core] = {}
        self._answer_costs_s: dict[int, float] = {}  # by question

    def __enter__(self) -> CoreWorld:
        super().__enter__()
        for it in (*self._clocks(), *self._work()):
            self.enter_context(it)
        return self

    def bare_s(self, first: int, last: int) -> float:
        """With no steering, the time from when all ranks have come to one step until they have come to another."""
        costs, ranks, nodes = self.costs, self.shape.ranks, self.shape.nodes
        ended, came_at = [0.0] * nodes, {}
        for step in range(1, last + 1):
            came_at[step] = max(ended)
            reach = nodes if costs.reduces else int(costs.halos)
            ended = [
                max(ended[max(node - reach, 0) : node + reach + 1])
                + costs.reduces * self.shape.collective_s
                + costs.slowness(node) * sum([costs.work_s(rank, node, step) for rank in range(node, ranks, nodes)])
                for node in range(nodes)
            ]
        return came_at[last] - came_at[first]

    def new_process(self, name: str, host: str) -> Process:
        process = self.processes[name] = Pinned(self.scheduler, self.network, name, host)
        place = host if self.shape.shared_cores or name.startswith("rank") else name
        slowness = self.costs.slow_node if place == self.cluster.nodes[0] else 1.0
        process.core = self._cores.setdefault(place, Core(self.scheduler, slowness))
        self._all.append(process)
        return process

    def _running(self) -> Any:
        return self.scheduler.running

    def _clocks(self) -> list[Any]:
        clocks = {
            "cpu_s": lambda: self._running().computed_s,
            "queued_s": lambda: self._running().queued_s,
            "held_s": lambda: self.now - self._running().queued_s,
            "core": lambda: 0,
            "unused_s": lambda _: (self._running().core.idle_s(), 0.0),
        }
        return [
            patch.multiple("livesteer.budget.clock", **clocks),
            patch("os.sched_getaffinity", lambda pid: {0}),
            patch.object(Cores, "_busy_threads", lambda *_: [frozenset([0])]),
            patch("livesteer.agent.meter.threading.local", _PerProcess),
        ]

    def _work(self) -> list[Any]:
        costs, known = self.costs, self._answer_costs_s
        in_ranks, in_agents, split = lane.answer_staged, Answerer.read, batch.split

        def work_on(questions: Any, each_s: float) -> float:
            numbers = batch.numbers(questions)
            known.update(dict.fromkeys(numbers, each_s))
            self._running().compute(spent_s := self.slowness * each_s * len(numbers))
            return spent_s

        def answer(board: Any, outbox: Any, asked: list[Any], mark: Any, *args: Any) -> float:
            hot = self.cluster.nodes[int(_drawn(mark[0]) * 127.5) % self.shape.nodes]
            each_s = costs.query_s * (not costs.hot_spot or self._running().host == hot)
            stall_s, self.stall_s = self.stall_s, 0.0
            self._running().compute(stall_s)
            marginal_s = 0.0
            for batches in asked:
                marginal_s += work_on(batches[3] if batches[3:] else board.questions(*batches)[2], each_s)
                in_ranks(board, outbox, [batches], mark, *args)
            return marginal_s

        def read(asked: Any, *args: Any) -> Any:
            if asked.ask:  # A view gets its arrays before it computes, and stops there if their frame has gone.
                in_agents(asked, *args)
            work_on(asked.questions, costs.view_s if asked.ask else self._ranks_per_core * costs.query_s)
            return in_agents(asked, *args)

        def priced(answers: Any) -> dict[int, batch.Answer]:
            found = split(answers)
            for number, it in found.items():
                it.cost_s = known.get(number, 0.0)
            return found

        def in_thread(_: Worker, job: Callable[[], None]) -> None:
            agent = self._running()
            self.new_process(f"{agent.name}'s thread", agent.host).start_thread(job)

        return [
            patch.object(lane, "answer_staged", answer),
            patch.object(Answerer, "read", staticmethod(read)),
            patch.object(batch, "split", priced),
            patch.object(Worker, "run", in_thread),
            *[patch("livesteer.agent.fast_path.FastPath.stage_like", lambda *_: None)] * (not costs.fast_path),
            watch(Agent, "_receive", before=lambda *_: self._running().compute(self.slowness * costs.wake_s)),
            watch(Voter, "take_batches", before=lambda *_: self._running().compute(self.slowness * costs.answering_s)),
            watch(Voter, "count", after=lambda *_: self._running().compute(costs.upkeep_s)),
            watch(Sensor, "end_monitors", before=lambda *_: self._running().compute(costs.monitors_s)),
        ]

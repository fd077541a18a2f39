"""Hosts that stall, in a way that their threads' CPU clocks count as work. A bare run has the solver's stalls too.

    python -m tests.simulator.stalls {turns,random} NODES SECONDS

prints what the status says of a load that fits, and what that has truly added.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random
from typing import Any
from unittest.mock import patch

from livesteer.agent import Agent
from livesteer.rank.boundary.presenter import Presenter
from livesteer.rank.boundary.voter import Voter
from livesteer.views import batch
from tests.simulator import cores, loop
from tests.simulator.cores import CoreWorld, Costs, Pinned
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, churn, measure, probe

STALLS_PER_S, STALLS_S = 3.0, (0.005, 0.04)  # as in the benchmark's noisy case
STEP_S = 0.25
_LATE_S = 0.08  # The last of many hosts has had two long stalls, or more.
_PIECES = {"count": Voter, "take_batches": Voter, "_keep_frame": Presenter, "_receive": Agent}


@dataclass(frozen=True)
class _LateByTurns(Costs):
    nodes: int = 1

    def work_s(self, rank: int, node: int, step: int) -> float:
        return self.step_s + (_LATE_S if node == step % self.nodes else 0.0)


class StallsByTurns(CoreWorld):
    """A few nodes stand for very many, of which some stall at every step.

    One stalls in its solver and is the last. Each piece of steering's work stalls on one of the others, which the step
    doesn't wait for. A quarter of the answers have some rank's stall in their cost.
    """

    def __init__(self, nodes: int, costs: dict[str, float], **rest: Any) -> None:
        super().__init__(_LateByTurns(STEP_S, nodes=nodes, **costs), nodes=nodes, ranks_per_core=1, **rest)
        self._random = Random(self.random.random())
        self._drawn_for = 0
        self._due_s: dict[tuple[str, str], float] = {}  # by host and piece of work

    def _stall(self, piece: str) -> None:
        nodes = self.cluster.nodes
        if self.jobs and (step := getattr(self.job.ranks[0], "step", 0)) > self._drawn_for:
            self._drawn_for = step
            others = [it for number, it in enumerate(nodes) if (number - step + 1) % len(nodes) > 3]
            hosts = self._random.sample(others, len(_PIECES))
            self._due_s = {it: self._random.uniform(*STALLS_S) for it in zip(hosts, _PIECES, strict=True)}
        self._running().compute(self._due_s.pop((self._running().host, piece), 0.0))

    def __enter__(self) -> CoreWorld:
        super().__enter__()
        priced = batch.split

        def split(answers: Any) -> dict[int, batch.Answer]:
            found = priced(answers)
            for number, it in found.items():
                it.cost_s += Random(number).uniform(*STALLS_S) if number % 4 == 0 else 0.0
            return found

        self.enter_context(patch.object(batch, "split", split))
        for name, owner in _PIECES.items():
            self.enter_context(watch(owner, name, after=lambda *_, name=name: self._stall(name)))
        return self


def _stalled_s(random: Random, work_s: float) -> float:
    lost_s = 0.0
    while (work_s := work_s - random.expovariate(STALLS_PER_S)) > 0:
        lost_s += random.uniform(*STALLS_S)
    return lost_s


class _LateAtRandom(Costs):
    def work_s(self, rank: int, node: int, step: int) -> float:
        return self.step_s + _stalled_s(Random(f"{rank} {step}"), self.step_s)


class StallsAtRandom(CoreWorld):
    """Every host stalls as often in steering's work as in its solver's."""

    def __init__(self, nodes: int, costs: dict[str, float], **rest: Any) -> None:
        super().__init__(_LateAtRandom(STEP_S, **costs), nodes=nodes, ranks_per_core=1, **rest)
        self._random = Random(self.random.random())

    def _work(self) -> list[Any]:
        def compute(process: Pinned, seconds: float, plainly: Any = Pinned.compute) -> None:
            plainly(process, seconds + (_stalled_s(self._random, seconds) if seconds < STEP_S else 0.0))

        return [*super()._work(), patch.object(Pinned, "compute", compute)]


@contextmanager
def loaded(kind: Any, nodes: int, **rest: Any) -> Iterator[tuple[CoreWorld, Stream, Stream]]:
    costs = {"upkeep_s": 1.5e-3, "answering_s": 2e-3, "query_s": 2e-4, "wake_s": 6e-4}
    with kind(nodes, costs, **rest) as world:
        world.boot()
        team = Team(world, "team", 4)
        yield world, Stream(team, probe, 30, burst=4), Stream(team, churn, 1)


if __name__ == "__main__":
    cores.SLICE_S = 1.0  # Each rank has a core to itself, and slices would be nearly all of the events.
    loop.EVENTS_MAX *= int(sys.argv[2])
    kind = {"turns": StallsByTurns, "random": StallsAtRandom}[sys.argv[1]]
    with loaded(kind, int(sys.argv[2])) as (world, queries, commands):
        world.run(10)
        stretch, run_state = measure(world, float(sys.argv[3])), world.roles["gateway0"].run_state
        print(f"added {stretch.added:.2%}, status {stretch.shown:.2%}, cadence {run_state.allowance.answer_steps}")
        print(f"served {queries.served:.1%} of the queries and {commands.served:.1%} of the commands")

"""Each rank decides for itself whether a step ends by the short way, so both ways must leave the ranks alike."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from random import Random

import pytest

from livesteer.rank.boundary.boundary import Boundary
from tests.races.support import restart_ranks
from tests.support.races.end_step import Basin, _draw_call, basin, check_every_dt, check_same_states  # noqa: F401
from tests.support.races.gathering import cadence_of

# ruff: noqa: F811


class SavingAlone(Basin):
    """A rank takes the long way in the step after its own checkpoint."""

    def _advance(self):
        super()._advance()
        if not self._is_last() and Random(4 * self.step + self.rank).random() < 0.3:
            self.steering.checkpoint()


@pytest.fixture
def gathering():
    with cadence_of(3):
        yield


@pytest.mark.parametrize("seed", range(6))
def test_ranks_that_end_a_step_in_different_ways_stay_alike(basin, gathering, monkeypatch, seed):
    random, ways, walk = Random(seed), defaultdict(set), Boundary.walk

    def note_way(boundary, propose, last):
        ended = walk(boundary, propose, last)
        ways[boundary._attempt, boundary._commands.step].add(ended and "applied" in ended[1])
        return ended

    monkeypatch.setattr(Boundary, "walk", note_way)
    world, user = basin(seed=seed, toy=SavingAlone, like_mpi=seed % 2 == 0, step_s=[0.002, 0.02, 0.2][seed % 3])

    async def send(run):
        tickets = []
        for _ in range(60):
            name, command, args = _draw_call(random)
            tickets.append(await run[name].command(command, **args))
            await asyncio.sleep(random.expovariate(0.3 / world.shape.step_s))
        return [(await it.wait(60)).step for it in tickets]

    steps = user.call(send)
    check_every_dt(world.job)
    restart_ranks(world, random.choice([None, *world.job.checkpoints]))
    steps += user.call(send)
    world.run(6 * world.shape.step_s)
    assert steps == sorted(steps) and {None, True} in ways.values()
    check_every_dt(world.job)
    check_same_states(world.job, world.replay(steps[-1] + 2, ranks=4))


@pytest.mark.parametrize("ending", ["last", "crash"])
@pytest.mark.parametrize("count", [5, 6, 7])
def test_commands_that_are_gathering_apply_once_though_the_job_ends(basin, gathering, count, ending):
    world, user = basin(step_s=0.1, unevenness=0.0)
    world.run(3)
    tickets = []
    for _ in range(count):
        world.run(0.1)
        tickets.append(user.call(lambda run: run["mud"].add("silt", 1)))
    assert world.job.ranks[0].silt.mean() < count
    if ending == "crash":
        restart_ranks(world, world.job.checkpoints[-1])
    else:
        world.job.end()
    assert {user.call(lambda run, it=it: it.wait()).status for it in tickets} == {"applied"}
    world.run(0.5)
    assert {it.silt.mean() for it in world.job.ranks} == {count}
    assert user.call(lambda run: run["mud"].min("silt")).value == count
    check_every_dt(world.job)

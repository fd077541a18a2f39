"""Tracks are forgotten faster than the ranks can hold them, while roles and jobs die. No final map may be lost."""

from __future__ import annotations

import os
from contextlib import suppress
from random import Random

import pytest

from livesteer import SteeringError
from livesteer.tracks import windows
from tests.past.ponds import reach
from tests.simulator.world import Shape, World
from tests.support.simulator.tracks import ORDERS, MeetingSea, Sea, begin, check, define, read


async def turn_over(run, name):
    with suppress(SteeringError):
        if name in [it.name for it in await run.orders()]:
            await run.forget(name)
        else:
            await define(run, [name])


def resume_from_any_checkpoint(world, random):
    """On every node, since one that is left out takes its shares with it."""
    checkpoints = world.job.checkpoints[-4:]
    world.job.kill()
    world.run(random.choice([0.2, 2]))
    world.launch(random.choice(checkpoints), random.choice([3, 4, 7]))


def lives_of_tracks(user):
    """The name, index and first step of each track that was forgotten, and the step of its `forget`."""
    begun, lives = {}, []
    for it in user.call(lambda run: run.history(limit=1000)):
        if it.outcome.status == "applied" and it.command.name == "track":
            begun[it.command.args["name"]] = it.index, it.outcome.step
        elif it.outcome.status == "applied" and it.command.name == "forget":
            lives.append((name := it.command.args["name"], *begun.pop(name), it.outcome.step))
    return lives


@pytest.mark.parametrize("seed", range(int(os.environ.get("TRACK_SEEDS", 16))))  # Seed 15 once cut a map short.
def test_every_forgotten_track_is_whole_once_the_roles_are_back(monkeypatch, seed):
    monkeypatch.setattr(windows, "FORGOTTEN_MAX", 1)
    random = Random(seed)
    gateways, stations = random.choice([1, 3]), random.choice([0, 2])
    shape = Shape(toy=(Sea, MeetingSea)[seed % 2], gateways=gateways, stations=stations or gateways // 3)
    with World(shape, seed) as world:
        user = begin(world)
        for _ in range(40):
            for name in random.sample(list(ORDERS), random.choice([1, 1, 3])):
                user.process.create_task(turn_over(user.run, name))
            world.run(random.choice([0.05, 0.3, 1]))
            if (luck := random.random()) < 0.15 and (name := random.choice(world.names)) in world.roles:
                world.kill(name)
            elif 0.15 < luck < 0.4:
                for name in world.names:
                    world.start(name)
            elif luck > 0.9 and world.job.checkpoints:
                resume_from_any_checkpoint(world, random)
        for name in world.names:
            world.start(name)
        reach(world, max([it.step for it in world.jobs]) + 300)
        lives = lives_of_tracks(user)
        for name, index, first, end in [it for it in lives if it[3] > it[2]]:
            check(reply := read(user, name, order=index))
            assert (reply.since_step, reply.step) == (first, end - 1)
        assert len(lives) > 3

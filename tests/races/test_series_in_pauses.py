"""A step that takes commands in several batches reacts to its series as a replay does, which has only one."""

from __future__ import annotations

import pytest

from tests.races.support import steer
from tests.support.races.plans_and_pauses import Forced
from tests.support.races.schedules import done


@pytest.fixture
def following(boot):
    world = boot(toy=Forced)
    user = world.user("ann").ready()
    done(user, lambda run: run.follow("sea", "tide", [0, 1e5], [0, 3]))
    return world, user


def check_replay(world, step, sets=0):
    """The reaction runs once for the series, and once for each `set`."""
    live, replayed = [[it for it in job.ranks[0].heard if it[0] == step] for job in (world.job, world.replay(step))]
    assert live == replayed and len(live) == 1 + sets and [it[1] for it in live[1:]] == [20] * sets


@pytest.mark.parametrize("then", ["set", "proceed", "nothing"])
def test_in_a_pause(following, then):
    world, user = following
    step = done(user, lambda run: run.pause(5)).step + 3
    done(user, lambda run: run.advance(3))
    world.run(1)
    assert world.job.ranks[0].turns[-1] == step  # Clients are looking at this step.
    if then == "set":
        assert steer(user, "sea", "set", tide=20).step == step
    if then != "nothing":
        done(user, lambda run: run.proceed())
    world.until(lambda: world.job.step > step + 3, "the run still stands", 30)
    check_replay(world, step, sets=then == "set")


def test_at_the_last_step(following):
    world, user = following
    thaws = [world.freeze(it.process.name) for it in world.job.ranks]
    for name in [it for it in world.names if it.startswith("agent")]:
        world.freeze(name)  # Only the sealing of the log brings the command.
    ticket = user.call(lambda run: run["sea"].set(tide=20))
    step = world.job.last_step = world.job.step + 3
    for thaw in thaws:
        thaw()
    assert user.call(lambda run: ticket.wait()).step == step
    check_replay(world, step, sets=1)

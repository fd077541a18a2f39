"""The helpers that tests/past/test_branches.py shares with other tests."""

from __future__ import annotations

from livesteer.client import branches
from tests.past.ponds import DEPTH, branch, resume
from tests.support.past.firm_monitors import day, order
from tests.support.past.records import alarms, do, read
from tests.support.simulator.tracks import SHAPE


def added(user, *add):
    return user.call(lambda run: branches.additions(run, add, None))[0]


def stands(world):
    world.until(
        lambda: all([it.steering and it.steering._commands.pauses.paused for it in world.job.ranks]), "no end", 90
    )
    world.run(3)


def check_no_monitor_yields_to_the_budget_before_the_end():
    with day() as (world, user):
        order(user, "alarm", "high", above=9999)
        first = do(user, "record", "quay", *DEPTH).step
        world.run(15)
        branch(world, until_step=(end := world.job.step))
        world.expensive["high"] = 0.2
        user = resume(world, None)
        stands(world)
        assert alarms(user)[0].stopped_step is None and read(user).steps.tolist() == list(range(first, end))


def keep(user, **keeping):
    async def define(run):
        await run.objects()
        return (await (await run["sea"].track("peak", "h", shape=SHAPE, **keeping)).wait()).step

    return user.call(define)


def kept(user, **moment):
    return user.call(lambda run: run["sea"].kept("peak", **moment))

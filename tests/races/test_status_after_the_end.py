"""A gateway that stays after its run has ended asks for nobody."""

from __future__ import annotations

from tests.support.races.schedules import run_to


def test_an_ended_run_stays_ended_once_its_nodes_have_gone(boot):
    world = boot()
    user = world.user("ann").ready()
    run_to(world, 10)
    world.job.end()
    world.until(lambda: user.call(lambda run: run.status()).state == "ended", "the end")
    for name in [it for it in world.roles if it.startswith(("agent", "station"))]:
        world.kill(name)
    world.run(30)
    status = user.call(lambda run: run.status())
    assert (status.state, status.unserved, status.ranks_reachable) == ("ended", [], 0)

"""The log holds an action's outcome only with its schedule's."""

from __future__ import annotations

import pytest

from tests.races.support import restart_ranks
from tests.races.test_resumes import last_seen
from tests.races.test_schedules import Timed, actions, run_to


@pytest.mark.parametrize("ahead", [-1, 0])
def test_an_action_that_the_history_showed_as_applied_stays_so_after_a_crash(boot, ahead):
    world = boot(toy=Timed, step_s=0.3, unevenness=0.0, collective_s=0.02, checkpoint_every=1000)
    user, job = world.user("ann").ready(), world.job
    world.kill("agent2")
    world.run(3)
    before = job.step
    world.until(lambda: job.step > before, "no step has ended")
    world.run(0.05)
    step = job.step + 1 + ahead
    user.call(lambda run: run["gauges"].command("poke"))  # its fate waits for the ranks to compare theirs
    plan = user.call(lambda run: run.schedule([("gate", "set", {"opening": 1.0})] * 2, at_step=step))
    log = world.roles["gateway0"].log
    world.until(lambda: (it := log.action_of(plan.index)) and it.status == "applied", "the action has not run")
    assert actions(user) == [(plan.index, "applied", step)]
    job.kill()
    for name in world.names:
        world.kill(name)
    for name in ("gateway0", "station0", "station1"):
        world.start(name)
    restart_ranks(world)
    run_to(world, step + 3)
    assert actions(user) == [(plan.index, "applied", step)]
    assert last_seen(world.job) == 1.0

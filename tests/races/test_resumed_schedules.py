"""Schedules and their actions across a resume."""

from __future__ import annotations

import pytest

from tests.races.support import restart_ranks
from tests.support.races.resumes import last_seen, resume_to
from tests.support.races.schedules import Timed, actions, done, run_to, widen_at


@pytest.mark.parametrize("ahead", [-1, 0])
def test_an_action_that_the_history_showed_as_applied_stays_so_after_a_crash(boot, ahead):
    """The log holds an action's outcome only with its schedule's."""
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


# Leaving out an action whose schedule a checkpoint holds already.


def test_a_schedule_that_a_checkpoint_holds_can_be_skipped_until_its_action_has_run(boot):
    world = boot(toy=Timed)
    user, first = world.user("ann").ready(), world.job
    step = first.step + 30
    plan = widen_at(user, at_step=step)
    run_to(world, step + 10)
    first.kill()
    assert "has applied command 1" in resume_to(world, first.checkpoints[-1], step + 20, skip=(plan.index,)).refusal
    holding = next(it for it in first.checkpoints if it.step > plan.step)
    job = resume_to(world, holding, step + 5, skip=(plan.index,))
    assert not job.refusal and last_seen(job) == last_seen(world.replay(step + 5)) == 0
    assert actions(user) == [(plan.index, "skipped", None)]
    assert not resume_to(world, job.around_closing[1], step + 6).refusal


def test_the_skip_of_a_cancellation_stands_though_its_attempt_stops_short(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    step = world.job.step + 80
    plan = widen_at(user, at_step=step)
    run_to(world, step - 40)
    cancel = done(user, lambda run: run.cancel(plan.index))
    world.job.kill()
    short = resume_to(world, None, cancel.step - 10, skip=(cancel.index,))
    assert [status for _, status, _ in actions(user)] == ["scheduled"]
    job = resume_to(world, short.around_closing[1], step + 5)
    assert last_seen(job) == last_seen(world.replay(step + 5)) == 1
    assert actions(user) == [(plan.index, "applied", step)]


@pytest.mark.parametrize("skipped", ["cancel", "write"])
def test_a_dead_attempts_receipts_do_not_end_an_action_that_a_branch_has_put_back(boot, skipped):
    """Agents give all their receipts again to a gateway that has started anew."""
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    step = world.job.step + 80
    plan = widen_at(user, at_step=step)
    run_to(world, step - 40)
    wrong = done(user, lambda run: run.cancel(plan.index) if skipped == "cancel" else run["gate"].set(opening=0.5))
    run_to(world, step + 5)
    world.job.kill()
    world.kill("gateway0")
    assert not world._take_over([wrong.index], None)
    world.start("gateway0")
    world.run(3)
    assert [status for _, status, _ in actions(user)] == ["scheduled"]
    assert last_seen(resume_to(world, None, step + 5)) == 1
    assert actions(user) == [(plan.index, "applied", step)]

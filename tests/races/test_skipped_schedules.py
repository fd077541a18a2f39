"""Leaving out an action whose schedule a checkpoint holds already."""

from __future__ import annotations

from tests.races.test_resumes import last_seen, resume_to
from tests.races.test_schedules import Timed, actions, done, run_to, widen_at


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


def test_a_skipped_cancellation_stands_if_its_attempt_stops_short_even_from_that_attempts_checkpoint(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    step = world.job.step + 80
    plan = widen_at(user, at_step=step)
    run_to(world, step - 40)
    cancel = done(user, lambda run: run.cancel(plan.index))
    world.job.kill()
    short = resume_to(world, None, cancel.step - 10, skip=(cancel.index,))
    assert [status for _, status, _ in actions(user)] == ["cancelled"]
    job = resume_to(world, short.around_closing[1], step + 5)
    assert not job.refusal and last_seen(job) == last_seen(world.replay(step + 5)) == 0
    job = resume_to(world, short.around_closing[1], step + 5, skip=(cancel.index,))
    assert last_seen(job) == last_seen(world.replay(step + 5)) == 1
    assert actions(user) == [(plan.index, "applied", step)]

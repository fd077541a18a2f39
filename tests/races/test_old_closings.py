"""Closings that were logged before format 4 may be passed, and their commands may move."""

from __future__ import annotations

import pytest

import livesteer
from livesteer.log import records
from tests.races.support import acked, outcome, restart_ranks
from tests.simulator.checks import history
from tests.support.races.resumes import Lingering, close_with, last_seen, resume_to, saved
from tests.support.races.schedules import actions, listed, run_to, widen_at


@pytest.fixture(autouse=True)
def closings_are_old(monkeypatch):
    monkeypatch.setattr(records, "FIRM_CLOSINGS_FORMAT", records.FORMAT + 1)


@pytest.mark.parametrize("stride", [1, 10])
def test_what_closing_applied_moves_to_the_next_boundary_however_far_that_is(boot, stride):
    world = boot(toy=Lingering, stride=stride, checkpoint_every=2)
    user, first = world.user("ann").ready(), world.job
    run_to(world, 5 * stride)
    sent, before, _ = close_with(world, lambda: acked(world, user.send()))
    assert outcome(world, sent).step == before.step and sent.outcome.closing
    last = before.step + 5 * stride
    for checkpoint in (before, first.checkpoints[0]):
        applied = history(resume_to(world, checkpoint, last))
        assert [it.step for it in applied] == [it.step for it in saved(user)] == [before.step + stride]
    assert history(world.replay(last)) == applied
    assert not resume_to(world, world.job.around_closing[1], last + stride).refusal


def test_a_command_that_moves_is_never_given_a_step_that_it_does_not_have(boot):
    world = boot(toy=Lingering, stride=10, step_s=1.0)
    user = world.user("ann").ready()
    sent, before, _ = close_with(world, lambda: acked(world, user.send()))
    job = world.launch(before)
    world.until(lambda: job.attempt, "the run has not resumed")
    (listed,), waited = saved(user), user.call(lambda run: sent.ticket.wait())
    assert waited.step == before.step + 10 and (listed is None or listed.step == waited.step)


def test_a_cancellation_that_moves_still_comes_before_its_action(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()
    step = world.job.step + 20
    plan = widen_at(user, at_step=step)
    world.until(lambda: world.job.step == step - 2, "the step has not come")
    _, before, _ = close_with(world, lambda: user.call(lambda run: run.cancel(plan.index)))
    assert before.step == step - 1 and actions(user) == [(plan.index, "cancelled", step - 1)]
    assert last_seen(resume_to(world, before, step + 5)) == last_seen(world.replay(step + 5)) == 0
    assert actions(user) == [(plan.index, "cancelled", step)]


def test_a_schedule_for_the_last_step_that_moves_still_runs(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()

    def plan():
        return user.call(lambda run: run.schedule("gate", "widen", {"by": 1}, at_step=world.job.step))

    _, before, _ = close_with(world, plan)
    assert last_seen(resume_to(world, before, before.step + 5)) == last_seen(world.replay(before.step + 5)) == 1
    assert actions(user) == [(1, "applied", before.step + 1)] and listed(user) == []


def test_a_command_that_moves_never_reaches_a_later_object_of_its_name(boot):
    class Remaking(Lingering):
        def between_steps(self):
            if self.job.resume and self.step == self.job.resume.step + 1:
                self.steering.delete("gate")
                self.steering.parameters("gate", opening=livesteer.Param(0.0))

    world = boot(toy=Remaking)
    user = world.user("ann").ready()
    _, before, _ = close_with(world, lambda: user.call(lambda run: run["gate"].set(opening=5)))
    assert last_seen(resume_to(world, before, before.step + 3, revise=[1])) == 0
    assert [(it.status, it.revised) for it in saved(user)] == [("deleted", True)]


@pytest.mark.parametrize("lacking", ["object", "command", "parameter"])
def test_a_start_with_too_few_declarations_does_not_decide_a_command_that_moves(boot, lacking):
    class Forgetting(Lingering):
        def declare(self):
            super().declare()
            mistaken = lacking if len(self.job.world.jobs) == 2 else ""
            if mistaken != "object":
                self.dye = self.steering.parameters(
                    "dye", **{"hue" if mistaken == "parameter" else "mass": livesteer.Param(0)}
                )
            if mistaken not in ("object", "command"):
                self.dye.command(lambda target: None, name="stir")

        def _advance(self):
            try:
                super()._advance()
            except livesteer.UsageError as error:
                self.job.refusal = str(error)
                self.process.sleep(1e6)

    world = boot(toy=Forgetting)
    user = world.user("ann").ready()
    _, before, _ = close_with(
        world, lambda: user.call(lambda run: run["dye"].set(mass=5) if lacking != "command" else run["dye"].stir())
    )
    job = world.launch(before)
    world.until(lambda: job.refusal, "the mistaken start has not been told")
    world.run(1)
    job.kill()
    resume_to(world, before, before.step + 3)
    assert "No new outcome has been saved" in job.refusal and saved(user)[0].status == "applied"


def test_a_new_command_comes_after_a_repeated_closing_and_spoils_no_checkpoint(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()
    run_to(world, 30)
    _, _, closed = close_with(world, lambda: acked(world, user.send()))
    attempt, refused = world.roles["gateway0"].log.attempt, world.launch()
    world.until(lambda: refused.refusal, "the resume has not been refused")
    assert "command 1 can't be repeated exactly" in refused.refusal and world.roles["gateway0"].log.attempt == attempt
    world.launch(revise=[1])
    world.until(world.is_whole, "the run has not resumed")
    assert outcome(world, user.send()).step == closed.step + 1
    restart_ranks(world, closed)
    assert not world.job.refusal


def test_a_replay_decides_what_closing_applied_as_closing_did(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()
    step = world.job.step + 20
    widen_at(user, at_time=step / 10)
    world.until(lambda: world.job.step == step - 1, "the step has not come")

    def send():
        user.call(lambda run: run["gate"].set(opening=5))
        user.call(lambda run: run.schedule("pump", "set", {"rate": 1}, at_time=1e6))

    _, _, closed = close_with(world, send)
    assert [it.status for it in saved(user)] == ["applied"] * 3
    assert last_seen(world.job) == last_seen(world.replay(step)) == 5
    assert last_seen(resume_to(world, closed, step + 5)) == last_seen(world.replay(step + 5, revise=[2, 3])) == 5


def test_skipping_what_closing_applied_leaves_the_next_steps_time_alone(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()
    step = world.job.step + 20
    plan = widen_at(user, at_time=step / 10)
    world.until(lambda: world.job.step == step - 2, "the step has not come")
    ticket, before, _ = close_with(world, lambda: user.call(lambda run: run["gate"].set(opening=5)))
    assert last_seen(resume_to(world, before, step + 2, skip=(ticket.index,))) == 1
    assert actions(user) == [(plan.index, "applied", step)]


def test_closing_returns_its_effects_once_and_a_replay_gives_them_before_the_next_step(boot):
    world = boot(toy=Lingering)
    user, first = world.user("ann").ready(), world.job
    _, _, closed = close_with(world, lambda: user.call(lambda run: run["pump"].set(rate=1)))
    assert {rank.closing_effects for rank in first.ranks} == {frozenset({"applied", "dt"})}
    assert world.replay(closed.step).ranks[0].closing_effects == {"applied", "dt"}
    assert not any(resume_to(world, closed, closed.step + 3).ranks[0].effects.values())
    assert world.replay(closed.step + 3, revise=[1]).ranks[0].effects[closed.step] == {"applied", "dt"}


def test_the_history_says_which_closings_a_resume_has_passed(boot):
    world = boot(toy=Lingering)
    user = world.user("ann").ready()
    _, _, first_end = close_with(world, lambda: acked(world, user.send()))
    world.launch(first_end)
    run_to(world, first_end.step + 5)
    outcome(world, user.send())
    _, _, second_end = close_with(world, lambda: acked(world, user.send()))
    resume_to(world, second_end, second_end.step)
    assert [(it.closing, it.early) for it in saved(user)] == [(True, False), (False, False), (True, False)]
    assert "command 1 can't be repeated exactly" in world.replay(second_end.step).refusal
    assert world.replay(second_end.step, revise=[1]).ranks[0].closing_effects == {"applied"}
    assert [any(f"command {it}, which close() applied" in line for line in world.story) for it in (1, 3)] == [
        True,
        False,
    ]
    assert not resume_to(world, first_end, second_end.step, revise=[3]).ranks[0].closing_effects
    assert [it.early for it in saved(user)] == [False, False, True]
    assert not world.replay(second_end.step, revise=[1]).ranks[0].closing_effects

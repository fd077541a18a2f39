"""What a resumed attempt, or a replay, makes of the commands that an earlier attempt has decided."""

from __future__ import annotations

from unittest.mock import patch

import pytest

import livesteer
from livesteer.log import CommandLog
from livesteer.model.errors import Unavailable
from tests.races.support import acked, answered, outcome, restart_ranks, steer
from tests.simulator.checks import history
from tests.support.races.resumes import Lingering, Shed, last_seen, resume_to, saved
from tests.support.races.schedules import Gated, Timed, actions, done, listed, run_to, widen_at


class Untimed(Lingering):
    time_of = Gated.time_of


def test_a_replay_refuses_the_checkpoints_that_a_resume_would(boot):
    world = boot(toy=Timed, checkpoint_every=5)
    user = world.user("ann").ready()
    index = steer(user, "gate", "widen", by=1).index
    run_to(world, world.job.step + 6)
    with_it = world.job.checkpoints[-1]
    assert not world.replay(with_it.step + 1, with_it).refusal
    restart_ranks(world, None, skip=(index,))
    world.until(lambda: world.job.step > with_it.step, "the resume has not come to the command")
    world.run(0.5)
    assert "has applied command 1, which is to be skipped" in world.replay(with_it.step + 1, with_it).refusal


def test_a_skip_stands_though_its_attempt_stops_before_it_comes_to_the_command(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    run_to(world, 150)
    told = steer(user, "gate", "widen", by=1)
    world.job.kill()
    resume_to(world, None, told.step // 2, skip=(told.index,))
    assert last_seen(resume_to(world, None, told.step + 3)) == 0
    assert [it.status for it in saved(user)] == ["skipped"]


def test_after_a_skip_a_refusal_stands_and_a_change_that_was_allowed_is_in_the_history(boot):
    world = boot(toy=Shed)
    user = world.user("ann").ready()
    told = [steer(user, "shed", "take", who=1), steer(user, "shed", "take", who=2)]
    told += [steer(user, "shed", "set", owner=0), steer(user, "shed", "take", who=3)]
    assert [it.status for it in told] == ["applied", "rejected", "applied", "applied"]
    last = world.job.step + 3
    world.job.kill()
    job = resume_to(world, None, last, skip=(3,), revise=(4,))
    assert [it.status for it in saved(user)] == ["applied", "rejected", "skipped", "rejected"]
    assert saved(user)[3].revised and "it is taken" in saved(user)[3].error
    assert job.ranks[0].shed["owner"] == world.replay(last).ranks[0].shed["owner"] == 1
    job = resume_to(world, None, last, skip=(1,))
    assert [it.status for it in saved(user)] == ["skipped", "rejected", "skipped", "rejected"]
    assert job.ranks[0].shed["owner"] == world.replay(last).ranks[0].shed["owner"] == 0


@pytest.mark.parametrize("overlaps", [True, False])
def test_the_history_follows_whichever_attempt_the_solver_goes_on_from_if_it_says_so(boot, monkeypatch, overlaps):
    monkeypatch.setattr(Shed, "broken", True)
    world = boot(toy=Shed, overlaps=overlaps)
    user = world.user("ann").ready()
    assert steer(user, "shed", "sweep").status == "failed"
    run_to(world, world.job.step + 10)
    failed = world.job.checkpoints[-1]
    monkeypatch.setattr(Shed, "broken", False)
    restart_ranks(world, revise=[1])
    run_to(world, failed.step)
    assert [(it.status, it.revised) for it in saved(user)] == [("applied", True)]
    restart_ranks(world, failed)
    assert "contradicts" in world.job.refusal and "--take-over`, to which `--skip 1`" in world.job.refusal
    restart_ranks(world, failed, revise=[1])
    assert [(it.status, it.ranks) for it in saved(user)] == [("failed", (1,))]


def test_a_command_waits_for_an_object_that_is_declared_after_the_checkpoint(boot):
    class Late(Timed):
        def between_steps(self):
            if self.step == 30:
                self.dye = self.steering.parameters("dye", mass=livesteer.Param(0))

    world = boot(toy=Late)
    user = world.user("ann").ready()
    run_to(world, 40)
    user.call(lambda run: run.objects())
    world.freeze("rank0")
    ticket = user.call(lambda run: run["dye"].set(mass=4))
    restart_ranks(world, world.job.checkpoints[0])
    world.until(world.is_whole, "the run has not resumed")
    assert "command 1 had not applied when the run had reached" in str(user.call(lambda run: run.status()).problems)
    assert user.call(lambda run: ticket.wait(20)).status == "applied"
    assert {rank.dye["mass"] for rank in world.job.ranks} == {4}


@pytest.mark.parametrize("sent", ["before the crash", "while catching up"])
def test_a_command_never_overtakes_an_action_that_had_run(boot, sent):
    world = boot(toy=Timed)
    user, first = world.user("ann").ready(), world.job
    step = first.step + 60
    plan = widen_at(user, at_step=step)
    run_to(world, step)
    world.freeze("rank0")
    if sent == "before the crash":
        ticket = user.call(lambda run: run["gate"].set(opening=0))
    restart_ranks(world, next(it for it in first.checkpoints if it.step > plan.step))
    world.until(world.is_whole, "the run has not resumed")
    assert world.job.step < step and listed(user) == [] and actions(user) == [(plan.index, "applied", step)]
    if sent == "while catching up":
        ticket = user.call(lambda run: run["gate"].set(opening=0))
    assert user.call(lambda run: ticket.wait(20)).step > step
    assert world.job.ranks[0].seen[step] == 1 and last_seen(world.job) == 0


def test_a_cancelled_action_stays_cancelled_while_a_resume_catches_up_unless_that_is_skipped(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    step = world.job.step + 80
    plan = widen_at(user, at_step=step)
    run_to(world, step - 30)
    cancel = done(user, lambda run: run.cancel(plan.index))
    restart_ranks(world)
    run_to(world, plan.step)
    assert world.job.step < cancel.step and listed(user) == []
    restart_ranks(world, None, skip=(cancel.index,))
    run_to(world, cancel.step)
    world.run(0.5)
    assert listed(user) == [plan.index]
    run_to(world, step)
    assert last_seen(world.job) == 1 and actions(user) == [(plan.index, "applied", step)]


def test_a_command_to_stop_ends_only_the_attempt_that_it_was_sent_to(boot):
    world = boot(toy=Shed)
    user = world.user("ann").ready()
    step = steer(user, "shed", "stop").step
    assert world.job.ranks[0].effects[step] == world.replay(step).ranks[0].effects[step] == {"applied", "stop", "dt"}
    world.job.kill()
    resumed = resume_to(world, None, step + 1)
    assert resumed.ranks[0].effects[step] == world.replay(step).ranks[0].effects[step] == {"applied", "dt"}


def test_the_history_of_a_resume_that_ends_before_it_has_caught_up_says_what_it_lacks(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    run_to(world, 30)
    step = steer(user, "gate", "widen", by=1).step
    world.job.kill()
    assert last_seen(resume_to(world, None, 20)) == 0
    assert saved(user)[0].status == user.call(lambda run: run.outcome(1)).status == "not_applied"
    assert f"it applies at step {step}" in saved(user)[0].error
    assert last_seen(resume_to(world, world.job.around_closing[1], step)) == 1
    assert (saved(user)[0].status, saved(user)[0].step) == ("applied", step)


def test_a_resume_begins_only_once_the_steps_that_the_gateway_has_heard_of_are_saved(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    world.run(1)
    save = CommandLog.save_outcomes

    async def saving(log, *args):  # the disk has room again just as the next attempt asks
        if len(world.jobs) == 1:
            raise Unavailable("the disk is full")
        return await save(log, *args)

    with patch.object(CommandLog, "save_outcomes", saving), patch("livesteer.gateway.recorder._RETRY_S", 5.0):
        thaws = [world.freeze(f"station{number}") for number in range(2)]
        sent = acked(world, user.send())
        world.run(0.3)  # so that it applies later than another attempt would apply it
        for thaw in thaws:
            thaw()
        while not answered(world, user.ask()).reply.index:
            pass
        shown = history(world.job)[0].step
        restart_ranks(world)
        assert outcome(world, sent).step == shown


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 31: a reply can show a command at a step that is never saved"
)
def test_a_command_keeps_the_step_at_which_a_dead_attempts_reply_showed_it(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    world.run(1)
    thaws = [world.freeze(f"station{number}") for number in range(2)]
    with patch.object(CommandLog, "save_outcomes", side_effect=Unavailable("the disk is full")):
        sent = acked(world, user.send())
        world.run(0.3)
        for thaw in thaws:
            thaw()
        world.until(lambda: history(world.job), "the command has not applied")
        shown = history(world.job)[0].step
        while not answered(world, user.ask()).reply.index:
            pass
        world.job.kill()
        world.kill("gateway0")
    world.start("gateway0")
    restart_ranks(world)
    assert outcome(world, sent).step == shown


def test_a_failure_that_was_saved_without_its_first_rank_does_not_contradict_the_checkpoint(boot):
    class Clumsy(Timed):
        def declare(self):
            super().declare()
            self.steering.parameters("vase").command(lambda target: 1 / 0, name="drop")

    world = boot(toy=Clumsy)
    user = world.user("ann").ready()
    step = world.job.step + 40
    done(user, lambda run: run.schedule("vase", "drop", {}, at_step=step))
    thaw = world.freeze("agent0")
    run_to(world, step + 30)
    thaw()
    (action,) = [it.outcome for it in user.call(lambda run: run.history()) if it.outcome.action]
    assert (action.status, action.pieces, action.ranks) == ("failed", None, (0, 1, 2))
    restart_ranks(world, world.job.checkpoints[-1])
    assert not world.job.refusal

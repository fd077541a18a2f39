"""The last `apply` is an ordinary boundary. What `close()` applies in its place, only `close()` repeats."""

from __future__ import annotations

import math
from contextlib import nullcontext

import numpy as np
import pytest

import livesteer
from livesteer.model.entries import Progress
from livesteer.model.errors import Ended
from livesteer.wire.codec import decoder
from tests.races.support import answered
from tests.simulator.toy import Lazy
from tests.support import unmet
from tests.support.races.resumes import Lingering, Shed, close_with, last_seen, resume_to, saved
from tests.support.races.schedules import Timed, done, run_to, widen_at


class Stoppable:
    """A rank that is refused notes why, and what `checkpoint` then says, and goes no further."""

    def _advance(self):
        try:
            super()._advance()
        except livesteer.UsageError as error:
            with pytest.raises(livesteer.UsageError, match="can't go past that step"):
                self.steering.checkpoint()
            self.steering.close()
            self.job.refusal, self.phase = str(error), "ended"
            self.process.sleep(1e6)


class Closing(Stoppable, Lingering):
    pass


class Halving(Timed):
    """It waits before its last `apply`, and works on a parameter between `apply` and `publish`."""

    def declare(self):
        super().declare()
        apply = self.steering.apply
        self.dam = self.steering.parameters("dam", effects=("dt",), height=livesteer.Param(8))
        self.dam.command(lambda target: None, name="halve", effects=("halve",))

        def applying(step, **last):
            while last and getattr(self.job, "lingers", False):
                self.job.waiting = True
                self.process.sleep(0.01)
            apply(step, **last)
            self.dam["height"] //= 2 if "halve" in self.effects[step] else 1

        self.steering.apply = applying


class OneEndsAlone(Timed):
    """The others close at that step."""

    may_stop = True

    def _is_last(self):
        return self.rank == 0 and super()._is_last()


class OneEndsEarly(Timed):
    """The others go on."""

    may_stop = True

    def _is_last(self):
        return self.rank == 0 and self.step >= self.job.last_step - 50


@pytest.mark.parametrize("toy", [OneEndsAlone, OneEndsEarly])
@pytest.mark.parametrize(
    "shape", [{}, {"step_s": 0.001}, {"reduces": False}, {"reduces": False, "unevenness": 0.9}], ids=str
)
def test_last_on_only_some_ranks_is_refused(boot, toy, shape):
    world = boot(toy=toy, **shape)
    world.job.last_step = world.job.step + 300
    world.until(lambda: all(it.phase == "ended" for it in world.job.ranks), "some rank has not been refused", 30)
    assert "some ranks have passed last=True at step" in world.job.refusal


def test_what_the_last_apply_takes_in_keeps_its_step_and_its_place_in_every_later_attempt(boot):
    world = boot(toy=Halving, checkpoint_every=5)
    user, first = world.user("ann").ready(), world.job
    step = first.last_step = first.step + 20
    first.lingers = True
    done(user, lambda run: run.schedule("dam", "halve", {}, at_step=step))
    world.until(lambda: getattr(first, "waiting", False), "the last step has not come")
    user.call(lambda run: run["dam"].set(height=100))
    first.lingers = False
    world.until(lambda: first.ended, "the run has not ended")
    assert first.ranks[0].effects[step] == {"applied", "halve", "dt"} and not first.ranks[0].closing_effects
    assert first.around_closing[0].steering == first.around_closing[1].steering
    reply = user.call(lambda run: run["dam"].query("values"))
    assert (reply.step, reply.value["height"], reply.ended) == (step, 50, True)
    for checkpoint in (None, first.checkpoints[0], *first.around_closing):
        assert resume_to(world, checkpoint, step + 3).ranks[0].dam["height"] == 50
        assert [(it.step, it.closing, it.revised) for it in saved(user)[1:]] == [(step, False, False)]
    assert [world.replay(step + more).ranks[0].dam["height"] for more in (0, 3)] == [50, 50]


@pytest.mark.parametrize("start", ["beginning", "before close"])
def test_an_attempt_that_would_pass_a_closing_is_refused_and_each_cure_works(boot, start):
    world = boot(toy=Closing)
    user = world.user("ann").ready()
    ticket, before, after = close_with(world, lambda: user.call(lambda run: run["gate"].set(opening=5)))
    told, step, checkpoint = saved(user), before.step, before if start == "before close" else None
    assert [(it.step, it.closing) for it in told] == [(step, True)]
    cure = f"an attempt that ends at step {step} can write one. "
    cure += f"Or leave them out with `livesteer branch NEW_DIR --take-over --skip {ticket.index}`"
    assert cure in world.replay(step + 1, checkpoint).refusal
    refused = resume_to(world, checkpoint, step + 1)
    assert cure in refused.refusal and saved(user) == told
    refused.kill()

    assert last_seen(world.replay(step, checkpoint)) == last_seen(world.replay(step + 3, after)) == 5
    again = resume_to(world, checkpoint, step)
    assert again.ranks[0].closing_effects == {"applied"} and saved(user) == told
    for closed in (after, again.around_closing[1]):
        assert last_seen(resume_to(world, closed, step + 3)) == 5 and saved(user) == told

    skipping = resume_to(world, checkpoint, step + 3, skip=(ticket.index,))
    assert not skipping.refusal and last_seen(skipping) == last_seen(world.replay(step + 3)) == 0


@unmet('bug 1095: the solver breaks the contract "last step", so a resume has no place for what `close()` applied')
def test_a_resume_passes_a_closing_whose_checkpoint_was_never_written(boot):
    world = boot(toy=Closing)
    user = world.user("ann").ready()
    _, before, _ = close_with(world, lambda: user.call(lambda run: run["gate"].set(opening=5)))
    assert not resume_to(world, before, before.step + 1).refusal


def test_a_checkpoint_that_has_only_a_part_of_a_closing_is_refused(boot):
    world = boot(toy=Closing)
    user = world.user("ann").ready()
    run_to(world, 30)
    _, before, first = close_with(world, lambda: user.call(lambda run: run["pump"].set(rate=1)))
    job = world.launch(None)
    job.last_step, job.lingers = before.step, True
    world.until(lambda: job.around_closing, "the last step has not come again")
    world.user("bob").call(lambda run: run["pump"].set(rate=2))
    job.lingers = False
    world.until(lambda: job.ended, "the run has not ended")
    assert [(it.step, it.closing) for it in saved(user)] == [(before.step, True)] * 2
    assert "lacks command 2" in world.replay(before.step, first).refusal
    assert world.replay(before.step, before).ranks[0].closing_effects == {"applied", "dt"}


def test_a_reaction_that_fails_at_the_last_step_loses_no_command_and_no_effect(boot):
    class Failing(Timed):
        def declare(self):
            super().declare()
            self.steering.react("dt", lambda: 1 / (self.step != self.job.last_step))
            apply = self.steering.apply

            def applying(step, **last):
                with pytest.raises(ZeroDivisionError) if last else nullcontext():
                    apply(step, **last)

            self.steering.apply = applying

    world = boot(toy=Failing)
    user, job = world.user("ann").ready(), world.job
    step = job.last_step = job.step + 60
    done(user, lambda run: run.schedule("pump", "set", {"rate": 1}, at_step=step))
    for number in range(3):
        world.freeze(f"agent{number}")  # so that the command can come only from the sealed log
    user.call(lambda run: run["gate"].set(opening=5))
    world.until(lambda: job.ended, "the run has not ended")
    assert job.ranks[0].seen[step] == 5 and not job.ranks[0].closing_effects
    assert decoder(Progress).decode(job.around_closing[1].steering).effects == ["applied", "dt"]


def test_an_action_that_a_closing_ran_is_not_dropped_in_silence_if_the_time_differs(boot):
    class Slowed(Closing):
        def time_of(self, step):
            return (step / (10 if len(self.job.world.jobs) == 1 else 20),)

        def before_closing(self):
            super().before_closing()
            if len(self.job.world.jobs) > 1:
                with pytest.raises(livesteer.UsageError, match=r"action of command 2 .* is not due there"):
                    self.steering.close()
                self.phase = "ended"
                self.process.sleep(1e6)

    world = boot(toy=Slowed)
    user = world.user("ann").ready()
    widen_at(user, at_step=10**6)  # so that the last `apply` has actions to think of

    def plan():
        return user.call(lambda run: run.schedule("gate", "widen", {"by": 1}, at_time=world.job.step / 10))

    _, before, _ = close_with(world, plan)
    assert last_seen(world.job) == 1 and last_seen(resume_to(world, None, before.step)) == 0


def test_a_resume_that_ends_with_last_at_a_closing_repeats_it_in_close(boot, monkeypatch):
    world = boot(toy=Closing)
    user = world.user("ann").ready()
    _, before, _ = close_with(world, lambda: user.call(lambda run: run["gate"].set(opening=5)))
    monkeypatch.setattr(Closing, "names_last", True)
    job = resume_to(world, None, before.step)
    assert (job.ranks[0].seen[before.step], last_seen(job)) == (0, 5) and saved(user)[0].closing


@pytest.mark.parametrize("start", ["beginning", "before close"])
def test_a_closing_that_only_refused_commands_may_be_passed(boot, start):
    class Refusing(Closing, Shed):
        pass

    world = boot(toy=Refusing)
    user = world.user("ann").ready()
    done(user, lambda run: run["shed"].take(who=1))
    _, before, _ = close_with(world, lambda: user.call(lambda run: run["shed"].take(who=2)))
    told = saved(user)
    assert (told[1].status, told[1].closing) == ("rejected", True)
    job = resume_to(world, before if start == "before close" else None, before.step + 3)
    assert not (job.refusal or resume_to(world, job.around_closing[1], before.step + 5).refusal)
    assert not world.replay(before.step + 5).refusal and saved(user) == told


def test_a_run_that_has_not_kept_its_last_step_says_so_at_once_and_ends_subscriptions(boot):
    world = boot(toy=Closing, lane="boundary")
    user = world.user("ann").ready()
    run_to(world, 30)

    async def follow(run):
        world.scheduler.later(0.5, world.job.end)
        return [reply.step async for reply in run["row"].subscribe("sum", field="level")]

    assert user.call(follow)[-1] > 30 and world.job.ranks[0].phase != "stepping"
    began = world.now
    with pytest.raises(Ended, match=rf"ended at step {world.job.step} without keeping it.*last=True.*last_kept"):
        user.call(lambda run: run["row"].sum("level"))
    assert world.now - began < 0.5
    assert user.call(lambda run: run["row"].sum("level", last_kept=True)).step < world.job.step


def test_the_last_step_is_not_used_if_the_solver_was_told_that_nothing_looks(boot):
    class Careless(Lazy):
        def between_steps(self):
            self.looking = self.steering.looking

    world = boot(toy=Careless, lane="boundary")
    user = world.user("ann").ready()
    run_to(world, 30)
    world.job.end()
    world.until(lambda: world.job.ended, "the run has not ended")
    world.run(0.5)
    assert any("if last or steering.looking" in line for line in world.story)
    assert answered(world, user.ask()).reply.step < world.job.step


@pytest.mark.parametrize("reduces", [True, False])
def test_the_last_step_is_kept_if_the_solver_asks_about_looking_before_it_tests_last(boot, reduces):
    class AskingFirst(Lazy):
        def between_steps(self):
            self.told = self.steering.looking
            self.looking = self.told or self._is_last()
            if self.looking:  # With no such call, it would be the same to the library as the solver above.
                self._laid_out = None
                self._show()

    world = boot(toy=AskingFirst, lane="boundary", reduces=reduces)
    user = world.user("ann").ready()
    run_to(world, 30)
    world.job.end()
    world.until(lambda: world.job.ended, "the run has not ended")
    world.run(0.5)
    assert world.job.ranks[0].told != reduces
    assert answered(world, user.ask()).reply.step == world.job.step  # The fixture checks its values.


@pytest.mark.parametrize("step", [12.25, np.float32(0.5), math.nan, math.inf, "3", None])
def test_a_step_that_is_not_a_whole_number_is_refused_and_changes_nothing(step):
    steering = livesteer.attach()
    with pytest.raises(livesteer.UsageError, match="To show substeps, count them"):
        steering.apply(step, 0.1)
    for whole in (0, 1.0, np.int32(2), np.float64(3)):
        steering.apply(whole, 0.1)
        steering.publish(whole, 0.1)
        assert type(steering.step) is int and steering.step == whole


@pytest.mark.parametrize("step", [0, 7])
def test_a_second_publish_of_a_step_is_refused(step):
    steering = livesteer.attach()
    steering.apply(step, 0.1)
    steering.publish(step, 0.1)
    with pytest.raises(livesteer.UsageError, match=r"called twice.*give it the next whole number"):
        steering.publish(step, 0.2)
    steering.apply(step + 1, 0.2)
    steering.publish(step + 1, 0.2)


def test_apply_is_refused_after_the_last():
    steering = livesteer.attach()
    steering.apply(1, 0.1, last=True)
    assert steering.agree(3.0) == 3
    with pytest.raises(livesteer.UsageError, match="pass last only at the final step"):
        steering.apply(2, 0.2)

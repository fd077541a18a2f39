"""What a resume makes of series and pauses."""

from __future__ import annotations

import asyncio

import pytest

import livesteer
from livesteer.compat.rules import CURRENT
from tests.races.support import steer
from tests.simulator.toy import Toy
from tests.support.races.plans_and_pauses import Forced, Tidal
from tests.support.races.resumes import resume_to
from tests.support.races.schedules import Timed, done, run_to


def test_a_skipped_series_leaves_its_cancellation_as_it_was(boot):
    world = boot(toy=Tidal)
    user = world.user("ann").ready()
    plan = done(user, lambda run: run.follow("sea", "tide", [0, 1000], [1, 2]))
    cancel = done(user, lambda run: run.cancel(plan.index))
    run_to(world, cancel.step + 2)
    assert all(it.sea["tide"] > 1 for it in world.job.ranks)
    world.job.kill()
    job = resume_to(world, None, cancel.step + 5, skip=(plan.index,))
    assert not job.refusal and {it.sea["tide"] for it in job.ranks} == {0}


def test_a_pause_that_its_attempt_never_reached_holds_up_no_resume(boot):
    world = boot(toy=Toy)
    user = world.user("ann").ready()
    for rank in world.job.ranks:
        world.freeze(rank.process.name)
    ticket, step = user.call(lambda run: run.pause(3600)), world.job.step
    world.job.kill()
    job = resume_to(world, None, step + 30)
    outcome = user.call(lambda run: run.outcome(ticket.index))
    assert job.step == step + 30 and outcome.status == "rejected" and "earlier attempt" in outcome.error


def test_a_series_that_has_run_out_cannot_be_cancelled(boot):
    world = boot(toy=Tidal)
    user = world.user("ann").ready()
    plan = done(user, lambda run: run.follow("sea", "tide", [-2, -1], [1, 2]))
    assert done(user, lambda run: run.cancel(plan.index)).status == "rejected"


class Thirsty(Tidal):
    """It uses its input up at every step."""

    def between_steps(self):
        self.used, self.sea["tide"] = self.sea["tide"], 0.0
        super().between_steps()


@pytest.mark.parametrize("before", [5, 0])
def test_a_solver_that_uses_its_input_up_gets_the_end_value_until_a_cancel(boot, before):
    world = boot(toy=Thirsty)
    user = world.user("ann").ready()
    now = steer(user, "sea", "set", tide=0)
    end = now.time * (now.step + 40) / now.step
    plan = done(user, lambda run: run.follow("sea", "tide", [end, end + 1e-6], [before, 2]))
    run_to(world, now.step + 80)
    assert {it.used for it in world.job.ranks} == {2}
    cancel = done(user, lambda run: run.cancel(plan.index))
    run_to(world, cancel.step + 5)
    assert cancel.status == "applied" and {it.used for it in world.job.ranks} == {0}


class Gated(Thirsty):
    def declare(self):
        super().declare()
        self.weir = self.steering.parameters("weir", gate=livesteer.Param(0.0))

        @self.weir.command
        def shut(target):
            target["gate"] = 0.0


def test_a_series_ends_though_the_solver_uses_another_up(boot):
    world = boot(toy=Gated)
    user = world.user("ann").ready()
    done(user, lambda run: run.follow("sea", "tide", [-2, -1], [1, 3]))
    plan = done(user, lambda run: run.follow("weir", "gate", [-2, -1], [1, 2]))
    run_to(world, plan.step + 3)
    run_to(world, steer(user, "weir", "shut").step + 3)
    assert {(it.used, it.weir["gate"]) for it in world.job.ranks} == {(3, 0)}


class Regridding(Tidal):
    def declare(self):
        super().declare()
        self.regrids = []
        self.sea.command(lambda target: None, name="refine", effects=("regrid",))
        self.steering.react("regrid", lambda: self.regrids.append(self.steering.step))


def test_no_command_is_held_up_by_actions_that_have_its_reaction(boot):
    world = boot(toy=Regridding)
    user = world.user("ann").ready()
    steer(user, "sea", "refine")  # so that it is known to be cheap
    busy = range(world.job.step + 400, world.job.step + 440)
    for step in busy:
        assert done(user, lambda run, step=step: run.schedule("sea", "refine", {}, at_step=step)).status == "applied"
    run_to(world, busy[0])
    assert steer(user, "sea", "set", tide=1).step in busy
    sent, early = world.job.step, steer(user, "sea", "refine").step
    assert early < sent + 8
    run_to(world, busy.stop + 2)
    assert all(it.regrids[1:] == sorted([*busy, early]) for it in world.job.ranks)


def test_per_step_is_refused_at_the_declaration():
    with livesteer.attach() as steering:
        with pytest.raises(livesteer.UsageError, match=r"no longer takes per_step.*Delete the argument"):
            steering.react("dt", print, per_step=1)
        with pytest.raises(livesteer.UsageError, match="no longer takes per_step"):
            steering.react("dt", print, 3)
        with pytest.raises(livesteer.UsageError, match="each_series=True"):
            steering.react("dt", print, per_step=257)


def test_a_reaction_can_run_for_each_series_as_it_did_with_a_large_per_step(boot):
    class Particular(Forced):
        def declare(self):
            super().declare()
            self.steering.react("dt", self.react, each_series=True)

    world = boot(toy=Particular)
    user = world.user("ann").ready()
    for name in ("tide", "inflow"):
        begun = done(user, lambda run, name=name: run.follow("sea", name, [0, 1e5], [0, 3])).step
    run_to(world, begun + 7)
    for ranks in (world.job.ranks, world.replay(begun + 7).ranks):
        assert [ranks[0].turns.count(begun + it) for it in range(1, 6)] == [2] * 5


@pytest.mark.parametrize("plan", ["none", "series", "series of format 5", "dense schedule", "two at a step"])
def test_a_reaction_runs_once_for_each_command_and_alike_in_a_replay(boot, monkeypatch, plan):
    if plan == "series of format 5":
        monkeypatch.setattr(CURRENT, "series_name_reactions", False)
    world = boot(toy=Forced)
    user = world.user("ann").ready()
    steer(user, "sea", "set", inflow=1)  # so that it is known to be cheap
    first = world.job.step + 400
    expected = []
    if "series" in plan:
        begun = done(user, lambda run: run.follow("sea", "tide", [0, 1e5], [0, 3])).step
        expected += range(begun, first + 46)
    for step in {"dense schedule": range(first, first + 40), "two at a step": [first + 30] * 2}.get(plan, ()):
        ended = done(user, lambda run, step=step: run.schedule("sea", "set", {"tide": step}, at_step=step))
        assert ended.status == "applied"
        expected.append(step)
    run_to(world, first)
    ended = steer(user, "sea", "set", inflow=5)
    assert ended.status == "applied"
    expected += [ended.step] * (plan != "series of format 5")  # That one shares its call with a set.
    run_to(world, first + 45)
    live, replayed = world.job.ranks[0], world.replay(first + 45).ranks[0]
    assert replayed.turns[1:] == sorted(expected) and replayed.heard == live.heard[: len(replayed.heard)]


def test_series_and_a_burst_react_alike_in_the_run_and_its_replay(boot):
    world = boot(toy=Forced)
    user = world.user("ann").ready()
    for name in ("tide", "inflow"):
        begun = done(user, lambda run, name=name: run.follow("sea", name, [0, 1e5], [0, 3])).step
    run_to(world, begun + 5)

    async def burst(run):
        sent = [run["sea"].set(inflow=it) if it % 3 else run["sea"].command("note") for it in range(12)]
        return await (await asyncio.gather(*sent))[-1].wait()

    run_to(world, (last := user.call(burst).step + 5) + 2)
    live, replayed = world.job.ranks[0], world.replay(last).ranks[0]
    assert {it for it in live.turns if begun <= it <= last} == {*range(begun, last + 1)}
    inflows = [it[2] for it in live.heard if it != "note"]
    assert [it for it in dict.fromkeys(inflows) if it >= 1] == [it for it in range(12) if it % 3]
    assert replayed.turns[-1] == last and replayed.heard == live.heard[: len(replayed.heard)]


class Coupled(Timed):
    """Only one of its two models has a sea."""

    def declare(self):
        super().declare()
        self.sea = self.rank < 2 and self.steering.parameters("sea", tide=livesteer.Param(0.0))


def test_a_parameter_that_some_ranks_lack_follows_a_series_until_it_is_set(boot):
    world = boot(toy=Coupled)
    user = world.user("ann").ready()
    run_to(world, done(user, lambda run: run.follow("sea", "tide", [0, 1000], [1, 2])).step + 5)
    assert all(it.sea["tide"] > 1 for it in world.job.ranks[:2])
    run_to(world, last := steer(user, "sea", "set", tide=7).step + 5)
    world.job.kill()
    assert [it.sea["tide"] for job in (world.job, resume_to(world, None, last)) for it in job.ranks[:2]] == [7] * 4


class Hardy(Timed):
    """Its reaction raises while the tide is below zero, and it goes on."""

    error = ValueError

    def declare(self):
        super().declare()
        self.raised, self.errors = [], []
        self.sea = self.steering.parameters(
            "sea", effects=("dt",), tide=livesteer.Param(0.0), gate=livesteer.Param(0.0)
        )
        self.steering.react("dt", self.react)
        apply = self.steering.apply

        def applying(step, *time, **last):
            try:
                return apply(step, *time, **last)
            except (ValueError, KeyError, KeyboardInterrupt, livesteer.UsageError) as error:
                self.raised.append(step)
                self.errors.append(error)
                return frozenset()

        self.steering.apply = applying

    def react(self):
        tide, self.sea["tide"] = self.sea["tide"], max(self.sea["tide"], 0.0)
        if tide < 0 and self.rank == 1:
            raise self.error


@pytest.mark.parametrize("cause", ["series", "set"])
def test_a_reactions_error_is_raised_once_the_pause_is_over(boot, cause):
    world = boot(toy=Hardy)
    user = world.user("ann").ready()
    if cause == "series":
        done(user, lambda run: run.follow("sea", "tide", [0, 30, 31, 1e5], [1, 1, -1, -3]))
        world.until(lambda: world.job.ranks[0].raised, "the series has not reached its bad values")
    step = done(user, lambda run: run.pause(60)).step
    if cause == "set":
        assert steer(user, "sea", "set", tide=-1).status == "failed"
    world.run(1)
    ended = steer(user, "sea", "set", gate=1)
    assert (ended.status, ended.step) == ("applied", step) and not any(step in it.raised for it in world.job.ranks)
    done(user, lambda run: run.proceed())
    run_to(world, step + 3)
    assert all(it.raised.count(step) == 1 for it in world.job.ranks)


@pytest.mark.parametrize("errors_before", [0, 1])
def test_no_pause_puts_off_an_interrupt_in_a_reaction(boot, monkeypatch, errors_before):
    world = boot(toy=Hardy)
    user = world.user("ann").ready()
    step = done(user, lambda run: run.pause(3600)).step
    for _ in range(errors_before):
        assert steer(user, "sea", "set", tide=-1).status == "failed"
    monkeypatch.setattr(Hardy, "error", KeyboardInterrupt)
    assert steer(user, "sea", "set", tide=-1).status == "failed"
    world.until(lambda: all(it.raised == [step] for it in world.job.ranks), "the error is still held")


def test_a_later_error_of_a_pause_reaches_the_solver(boot, monkeypatch):
    world = boot(toy=Hardy)
    user = world.user("ann").ready()
    step = done(user, lambda run: run.pause(3600)).step
    for error in (ValueError, KeyError, KeyError):
        monkeypatch.setattr(Hardy, "error", error)
        steer(user, "sea", "set", tide=-1)
    done(user, lambda run: run.proceed())
    run_to(world, step + 3)
    [error] = world.job.ranks[1].errors
    assert type(error) is ValueError and ["KeyError" in it for it in error.__notes__] == [True]


def test_a_series_whose_reaction_raises_fails_no_set(boot):
    world = boot(toy=Hardy)
    user = world.user("ann").ready()
    done(user, lambda run: run.follow("sea", "tide", [0, 1e5], [-1, -3]))
    assert steer(user, "sea", "set", gate=1).status == "applied"

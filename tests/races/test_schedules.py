"""Groups of commands, and actions that the ranks run later by themselves."""

from __future__ import annotations

import pytest

from livesteer.model.errors import BadRequest
from tests.races.support import restart_ranks, steer
from tests.support.races.objects import Gauged, at_next_step
from tests.support.races.schedules import Gated, Timed, actions, done, listed, run_to, widen_at


def opens_at(world, step, by=1.0):
    return all((rank.seen[step - 1], rank.seen[step], rank.seen[step + 1]) == (0, by, by) for rank in world.job.ranks)


def test_a_group_applies_in_order_at_one_step(boot):
    world = boot(toy=Gated)
    user = world.user("ann").ready()
    calls = [
        ("gate", "set", {"opening": 5}),
        ("gate", "widen", {"by": 2}),
        ("gauges", "poke"),
        ("pump", "set", {"rate": 1}),
    ]
    outcome = done(user, lambda run: run.command_all(calls))
    run_to(world, outcome.step)
    assert (outcome.status, outcome.pieces, outcome.time) == ("applied", 14, outcome.step / 10)
    assert opens_at(world, outcome.step, 7) and world.job.ranks[1].pokes == [outcome.step]
    assert all(rank.effects[outcome.step] == {"applied", "dt"} for rank in world.job.ranks)
    assert len(user.call(lambda run: run.history())) == 1


def test_no_part_of_a_group_applies_if_one_is_refused_rejected_or_has_lost_its_target(boot):
    world = boot(toy=Gated)
    user, first = world.user("ann").ready(), ("gate", "set", {"opening": 5})
    with pytest.raises(BadRequest, match="command 2 of 2: by is required"):
        done(user, lambda run: run.command_all([first, ("gate", "widen", {})]))
    rejected = done(user, lambda run: run.command_all([first, ("gate", "widen", {"by": -1})]))
    assert (rejected.status, rejected.ranks) == ("rejected", (3,))
    assert rejected.error == "command 2 of 2: ValueError: it can only widen"
    thaw = world.freeze("rank0")
    ticket = user.call(lambda run: run.command_all([first, ("gauges", "poke", {})]))
    for rank in world.job.ranks:
        rank.plans[min(it.step for it in world.job.ranks)] = (Gauged.delete,)
    thaw()
    assert user.call(lambda run: ticket.wait()).status == "deleted"
    assert {opening for rank in world.job.ranks for opening in rank.seen.values()} == {0}


@pytest.mark.parametrize(("toy", "by_time"), [(Gated, False), (Timed, False), (Timed, True)])
@pytest.mark.parametrize("reduces", [True, False])
def test_an_action_runs_at_its_moment_with_every_steering_process_dead(boot, toy, reduces, by_time):
    world = boot(toy=toy, reduces=reduces)
    user = world.user("ann").ready()
    step = world.job.step + 40
    plan = widen_at(user, **({"at_time": step / 10 - 0.05} if by_time else {"at_step": step}))
    assert plan.status == "applied" and listed(user) == [plan.index]
    for name in world.names:
        world.kill(name)
    run_to(world, step)
    assert opens_at(world, step)
    assert all(rank.effects[step] == {"applied"} for rank in world.job.ranks)
    for name in world.names:
        world.start(name)
    world.run(2)
    assert actions(user) == [(plan.index, "applied", step)] and listed(user) == []
    record = user.call(lambda run: run.history())[-1]
    assert (record.command.name, record.command.user, record.outcome.time) == ("widen", "user", step / 10)


def test_a_moment_that_has_passed_is_rejected_and_so_is_one_that_the_solver_could_not_answer(boot):
    world = boot(toy=Gated)
    user = world.user("ann").ready()
    step = user.call(lambda run: run["gate"].values()).step
    for moment in ({"at_step": step}, {"at_time": step / 10}):
        outcome = widen_at(user, **moment)
        assert outcome.status == "rejected" and "has passed" in outcome.error
    outcome = done(user, lambda run: run.schedule("pump", "set", {"rate": 1}, at_time=1e6))
    assert outcome.status == "rejected" and "apply(step, time)" in outcome.error
    assert listed(user) == actions(user) == []


def test_a_cancelled_action_never_runs_and_one_that_has_run_cannot_be_cancelled(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    step = world.job.step + 30
    dropped, kept = widen_at(user, 5, at_step=step), widen_at(user, at_step=step)
    cancelled = done(user, lambda run: run.cancel(dropped.index))
    assert cancelled.status == "applied" and listed(user) == [kept.index]
    run_to(world, step)
    assert opens_at(world, step)
    assert done(user, lambda run: run.cancel(kept.index)).status == "rejected"
    assert actions(user) == [(dropped.index, "cancelled", cancelled.step), (kept.index, "applied", step)]


@pytest.mark.parametrize("checkpoint", ["before the schedule", "before the action", "after the action"])
def test_an_action_runs_once_across_a_resume(boot, checkpoint):
    world = boot(toy=Timed, checkpoint_every=5)
    user = world.user("ann").ready()
    run_to(world, 5)
    step = world.job.step + 32
    plan = widen_at(user, at_step=step)
    world.kill("gateway0")
    run_to(world, step + 5)
    before = {"before the schedule": plan.step, "before the action": step - 1}.get(checkpoint, step + 6)
    saved = [it for it in world.job.checkpoints if it.step < before][-1]
    world.job.kill()
    for name in world.names:
        world.kill(name)
    for name in ("gateway0", "station0", "station1"):
        world.start(name)
    restart_ranks(world, saved)
    run_to(world, step + 10)
    assert {rank.seen[step + 10] for rank in world.job.ranks} == {1}
    assert saved.step >= step or opens_at(world, step)
    assert actions(user) == [(plan.index, "applied", step)] and listed(user) == []


def test_a_skipped_schedule_has_no_action(boot):
    world = boot(toy=Timed, checkpoint_every=1000)
    user = world.user("ann").ready()
    step = world.job.step + 20
    plan = widen_at(user, at_step=step)
    restart_ranks(world, None, skip=(plan.index,))
    run_to(world, step)
    assert world.job.ranks[0].seen[step + 1] == 0 and actions(user) == [(plan.index, "skipped", None)]


def test_an_action_whose_target_has_gone_says_so(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    step = world.job.step + 20
    plan = done(user, lambda run: run.schedule([("gate", "widen", {"by": 1}), ("gauges", "poke")], at_step=step))
    at_next_step(world, Gauged.delete)
    run_to(world, step)
    assert actions(user) == [(plan.index, "deleted", step)] and world.job.ranks[0].seen[step + 1] == 0
    assert steer(user, "gate", "widen", by=1).status == "applied"


def test_a_schedule_is_listed_once_it_is_confirmed_though_the_gateway_lacks_earlier_receipts(boot):
    world = boot(toy=Timed)
    user = world.user("ann").ready()
    first = widen_at(user, at_step=10**6)
    done(user, lambda run: run.cancel(first.index))
    world.kill("gateway0")
    world.start("gateway0")
    world.run(2)
    second = widen_at(user, at_step=10**6)
    assert listed(user) == [second.index]


# When a model time counts as reached, for solvers whose clocks round or are seldom shown.


class Rounding(Timed):
    def time_of(self, step):
        return (step / 10 * (1 - 1e-15),)


class Reticent(Gated):
    """It publishes at every tenth step."""

    def declare(self):
        super().declare()
        publish = self.steering.publish
        self.steering.publish = lambda step, time: step % 10 or publish(step, time)


def test_an_action_runs_at_the_step_whose_time_has_only_rounded_below_its_own(boot):
    world = boot(toy=Rounding)
    user = world.user("ann").ready()
    exact, later = widen_at(user, at_time=6.0), widen_at(user, at_time=6.000001)
    run_to(world, 61)
    assert actions(user) == [(exact.index, "applied", 60), (later.index, "applied", 61)]


@pytest.mark.parametrize("step_s", [0.05, 0.0002])
def test_a_time_that_has_passed_is_rejected_though_most_boundaries_have_no_time(boot, step_s):
    world = boot(toy=Reticent, step_s=step_s, checkpoint_every=10**6, move_every=10**6)
    user = world.user("ann").ready()
    run_to(world, 30)
    for _ in range(4):
        outcome = widen_at(user, at_time=0.5)
        assert outcome.status == "rejected" and "has passed" in outcome.error

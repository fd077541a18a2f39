"""A confirmed action always runs. The budget refuses schedules beforehand, by what their handlers are known to cost."""

from __future__ import annotations

import pytest

import livesteer
from livesteer.model.entries import Cause
from livesteer.model.errors import Overloaded
from livesteer.rank.commands.commands import Commands
from livesteer.rank.commands.verdicts import refusal
from livesteer.rank.log.fates import Fates
from tests.races.support import restart_ranks
from tests.simulator.seams import watch
from tests.support import unmet
from tests.support.races.expensive_commands import SMALL, Toiling, applied, other_user, schedule, time_as_cheap
from tests.support.races.schedules import actions, done, run_to


class Expensive(Toiling):
    cost_s, declared_s = 0.2, None


def ended(user, plans):
    """The steps of those schedules' actions, by how they have ended."""
    indices, steps = {it.index for it in plans}, {}
    for index, status, step in actions(user):
        if index in indices:
            steps.setdefault(status, []).append(step)
    return steps


def confirmed(outcomes, steps):
    assert all("budget" in it.error for it in outcomes if it.status != "applied")
    return [step for step, it in zip(steps, outcomes, strict=True) if it.status == "applied"]


NAMES = ["compute", "wait", "react", "respond"]


@pytest.mark.parametrize("name", NAMES)
def test_an_untimed_handler_has_one_action_at_a_time_and_then_as_many_as_fit(boot, name):
    world = boot(toy=Expensive, **SMALL)
    world.run(1)
    plans = schedule(user := world.user("ann").ready(), name, steps := range(200, 1000, 40))
    assert confirmed(plans, steps) == [200]
    assert "cost_s" in plans[1].error and f"command {plans[0].index} " in plans[1].error
    run_to(world, 260)
    plans += (more := schedule(user, name, steps := range(400, 1200, 40)))
    world.until(lambda: world.job.step > 1220, "the actions are still to come", 60)
    first, second = [it.spent for it in world.job.ranks]
    assert first == second and 0.02 * 25 < first.total() < 0.05 * 25 + Expensive.cost_s
    assert ended(user, plans) == {"applied": list(first)} and list(first) == [200, *confirmed(more, steps)]


@pytest.mark.parametrize("cost_s", [1e-4, 0.2])
@pytest.mark.parametrize("name", ["compute", "respond"])
@pytest.mark.parametrize("gateway", ["another", "restarted"])
def test_a_handler_that_has_run_is_timed_for_every_gateway(boot, gateway, name, cost_s):
    world = boot(toy=type("Undeclared", (Expensive,), {"cost_s": cost_s}), gateways=3, **SMALL)
    assert applied(world.user("ann", (0,)).ready(), name)
    if gateway == "restarted":
        world.kill("gateway0")
        world.start("gateway0")
    world.run(3)
    user = world.user("bo", (int(gateway == "another"),)).ready()
    plans = schedule(user, name, steps := range(400, 1200, 40))
    world.until(lambda: world.job.step > 1220, "the actions are still to come", 60)
    kept = confirmed(plans, steps)
    assert ended(user, plans) == {"applied": kept} and len(kept) > 2 and (kept == list(steps)) == (cost_s < 0.2)
    assert cost_s * len(kept) < 0.05 * 20 + cost_s


@pytest.mark.parametrize("cost_s", [1e-4, 0.2])
@pytest.mark.parametrize("known", ["untimed", "declared", "timed through another gateway"])
def test_schedules_of_a_builtin_command_keep_the_budget_whatever_its_reaction_takes(boot, known, cost_s):
    class Reacting(Expensive):
        def declare(self):
            super().declare()
            self.cost_s, declared_s = cost_s, cost_s if known == "declared" else None
            self.steering.parameters("gate", effects=("swing",), angle=livesteer.Param(0.0))
            self.steering.react("swing", lambda: self._spend(computing=True), cost_s=declared_s)

    world = boot(toy=Reacting, gateways=3, **SMALL)
    world.run(1)
    if "gateway" in known:
        done(world.user("bo", (1,)).ready(), lambda run: run["gate"].set(angle=1))
    user, steps = world.user("ann", (0,)).ready(), range(400, 1200, 40)
    plans = [done(user, lambda run, at=at: run.schedule("gate", "set", {"angle": at}, at_step=at)) for at in steps]
    kept = confirmed(plans, steps)
    assert len(kept) > 1 and cost_s * len(kept) < 0.05 * 20
    assert (kept == list(steps)) == (cost_s < 0.2 and known != "untimed")


@pytest.mark.parametrize("is_timed", [True, pytest.param(False, marks=unmet("bug 1541: it is priced at 250 ms"))])
def test_two_parameters_with_a_cheap_reaction_can_be_scheduled_for_one_step(boot, is_timed):
    class Gated(Toiling):
        def declare(self):
            super().declare()
            self.steering.parameters("gate", effects=("swing",), north=livesteer.Param(0.0), south=livesteer.Param(0.0))
            self.steering.react("swing", lambda: None)

    user = boot(toy=Gated, **SMALL).user("ann").ready()
    if is_timed:
        done(user, lambda run: run["gate"].set(north=0))
    for side in ("north", "south"):
        assert done(user, lambda run, it=side: run.schedule("gate", "set", {it: 1}, at_step=900)).status == "applied"


def test_a_timing_says_nothing_of_a_far_larger_region(boot):
    class Dredging(Expensive):
        def declare(self):
            super().declare()
            self.mesh.command(self.dredge)

        def dredge(self, target, region: livesteer.Region):
            return self.rank  # The first rank has nothing in the region.

    def plan(region, step):
        return done(bo, lambda run: run.schedule("row", "dredge", {"region": region}, at_step=step)).status

    world = boot(toy=Dredging, gateways=3, **SMALL)
    ann, bo = world.user("ann", (0,)).ready(), world.user("bo", (1,)).ready()
    small, large = (0, 0, 0.1, 0.1), (0, 0, 10, 1)
    assert done(ann, lambda run: run["row"].dredge(region=small)).status == "applied"
    assert [plan(small, 900), plan(small, 910), plan(large, 920)] == ["applied"] * 3 and plan(large, 930) == "rejected"


def test_a_handler_that_has_run_in_a_pause_is_timed(boot):
    world = boot(toy=type("Cheap", (Expensive,), {"cost_s": 1e-4}), **SMALL)
    user = world.user("ann").ready()
    assert done(user, lambda run: run.pause()).status == "applied" and applied(user, "compute")
    assert {it.status for it in schedule(user, "compute", range(400, 1200, 40))} == {"applied"}
    done(user, lambda run: run.proceed())


def test_the_limit_is_for_each_handler_and_a_cancellation_lifts_it(boot):
    world = boot(toy=Expensive, **SMALL)
    ann, bo = world.user("ann").ready(), other_user(world, "bo")
    first, *others = schedule(ann, "compute", [900]) + schedule(ann, "wait", [901]) + schedule(bo, "compute", [902])
    assert [it.status for it in (first, *others)] == ["applied", "applied", "rejected"]
    group = [("knobs", "set", {"gain": 2}), ("knobs", "compute", {})]
    assert done(bo, lambda run: run.schedule(group, at_step=903)).status == "rejected"
    done(ann, lambda run: run.cancel(first.index))
    assert done(bo, lambda run: run.schedule(group, at_step=903)).status == "applied"
    assert {it.status for it in schedule(bo, "set", range(904, 910), gain=2)} == {"applied"}


@pytest.mark.parametrize(("cost_s", "all_fit"), [(0.015, True), (0.2, False)])
def test_a_declared_cost_admits_as_many_as_fit(boot, cost_s, all_fit):
    world = boot(toy=type("Declaring", (Toiling,), {"cost_s": cost_s, "declared_s": cost_s}), **SMALL)
    world.run(1)
    plans = schedule(user := world.user("ann").ready(), "sweep", steps := range(200, 1000, 40), times=1)
    world.run(26)
    kept = confirmed(plans, steps)
    assert ended(user, plans) == {"applied": kept} and len(kept) > 2 and (kept == list(steps)) == all_fit
    assert world.job.ranks[0].spent.total() < 0.05 * 20 + cost_s


@pytest.mark.parametrize("cost_s", [-1, float("nan"), float("inf"), "slow"])
def test_a_cost_that_is_no_time_is_refused_at_the_declaration(cost_s):
    with livesteer.attach() as steering, pytest.raises(livesteer.UsageError, match="cost_s"):
        steering.parameters("knobs").command(lambda target: None, name="turn", cost_s=cost_s)


@pytest.mark.parametrize("name", NAMES)
def test_actions_that_overrun_all_run_and_their_user_can_only_cancel_until_that_is_repaid(boot, name):
    world = boot(toy=Expensive, **SMALL)
    ann, bo = world.user("ann").ready(), other_user(world, "bo")
    time_as_cheap(world, ann, name)
    *plans, last = schedule(ann, name, [*(steps := range(200, 600, 40)), 10**6])
    world.until(lambda: world.job.step > 565, "the actions are still to come", 60)
    assert [list(it.spent) for it in world.job.ranks] == [list(steps)] * 2
    assert ended(ann, plans) == {"applied": list(steps)}
    status = ann.call(lambda run: run.status())
    assert status.overhead > status.budget and "commands" in status.advice and set(status.held_back) == {"user"}
    with pytest.raises(Overloaded, match="scheduled actions have taken more than the budget"):
        schedule(ann, name, [5000])
    assert done(ann, lambda run: run.cancel(last.index, timeout=1)).status == "applied"
    assert schedule(bo, name, [6000])[0].status == "applied"
    world.run(len(steps) * Expensive.cost_s / (0.05 / 2))  # Commands may have over half of the budget.
    assert not ann.call(lambda run: run.status()).held_back
    assert schedule(ann, name, [9000])[0].status == "applied"


def test_an_alarms_action_runs_though_its_user_is_in_debt_and_its_rank_freezes(boot):
    world = boot(toy=type("Slow", (Toiling,), {"cost_s": 2.0}), **SMALL)
    user = world.user("ann").ready()
    assert applied(user, "wait")
    for number in range(4):
        alarm = {"above": -1e9, "then": [("knobs", "wait", {})]}
        user.call(lambda run, it=number, alarm=alarm: run.alarm(f"high{it}", "row", "max", {"field": "level"}, **alarm))
        world.run(4)
    assert user.call(lambda run: run.status()).held_back and world.job.ranks[0].spent.total() == 5 * 2.0


class Pumping(Expensive):
    def declare(self):
        super().declare()
        self.steering.parameters("grid", effects=("react",), limit=livesteer.Param(0.0))
        for number in range(20):
            self.steering.parameters(f"pump{number}").command(lambda _: self._spend(computing=False), name="start")


@pytest.mark.parametrize("call", [("grid", "set", {"limit": 1}), ("pump{}", "start", {})])
def test_neither_a_parameters_reaction_nor_one_handler_on_many_objects_escapes(boot, call):
    world = boot(toy=Pumping, **SMALL)
    user = world.user("ann").ready()
    if call[1] == "set":
        assert done(user, lambda run: run["grid"].set(limit=1)).status == "applied"
    for number in range(20):
        done(user, lambda run, at=number: run.schedule(call[0].format(at), *call[1:], at_step=200 + 40 * at))
    world.run(30)
    assert 0 < world.job.ranks[0].spent.total() < 0.05 * 20 + 3 * Expensive.cost_s


@pytest.mark.parametrize("call", [("knobs", "sweep", {"times": 0}), ("weir", "set", {"height": 1})])
def test_no_action_pays_for_the_reaction_to_a_series(boot, call):
    class Tidal(Pumping):
        cost_s = 0.05

        def declare(self):
            super().declare()
            self.steering.parameters("weir", effects=("react",), height=livesteer.Param(0.0))
            self.steering.react("react", lambda: self._spend(computing=True), cost_s=1e-4)  # so that all are confirmed

    world = boot(toy=Tidal, **SMALL)
    user, steps = world.user("ann").ready(), range(200, 1000, 20)
    time_as_cheap(world, user, "sweep", times=0)
    plans = [done(user, lambda run, at=at: run.schedule(*call, at_step=at)) for at in steps]
    done(user, lambda run: run["grid"].follow("limit", [0, 1000], [0, 1000]))
    world.until(lambda: world.job.step > 1020, "the actions are still to come", 120)
    assert ended(user, plans) == {"applied": list(steps)}


def test_no_receipt_has_the_time_of_the_reaction_to_a_series(boot):
    class Tidal(Pumping):
        def _spend(self, computing):
            super()._spend(computing=False)

    world, costs_s = boot(toy=Tidal, **SMALL), []
    done(user := world.user("ann").ready(), lambda run: run["grid"].follow("limit", [0, 1000], [0, 1000]))
    with watch(Fates, "note", before=lambda _, receipt: costs_s.append(receipt.cost_s)):
        for _ in range(6):
            done(user, lambda run: run["knobs"].sweep(times=0))
    world.run(3)
    assert max(costs_s) < Tidal.cost_s / 2
    assert world.roles["gateway0"].run_state.allowance.commands_s < 2 * Tidal.cost_s  # The series' start took one.


def stalling(calls, spins=False):
    """In those calls, one rank stands still for 1 s. The other `spins` meanwhile if the handler has a collective."""

    class Stalling(Toiling):
        cost_s = property(lambda self: 1.0 if self.rank and (self.step - 200) / 40 in calls else 0.005)

        def _spend(self, computing):
            self.process.cpu_s += spins and not self.rank and (self.step - 200) / 40 in calls
            super()._spend(computing)

    return Stalling


@pytest.mark.parametrize("spins", [False, True])
@pytest.mark.parametrize("calls", [(0,), (1, 3, 5), (1, 2), range(10)])
def test_no_freeze_inside_a_quick_handler_costs_an_action(boot, calls, spins):
    world = boot(toy=stalling(calls, spins), **SMALL)
    user = world.user("ann").ready()
    assert applied(user, "wait")
    plans = schedule(user, "wait", steps := range(200, 600, 40))
    world.until(lambda: world.job.step > 620, "the actions are still to come", 60)
    assert ended(user, plans) == {"applied": list(steps)}


def test_anothers_overruns_leave_a_modest_user_every_action(boot):
    world = boot(toy=type("Modest", (Toiling,), {"cost_s": 0.02}), **SMALL)
    ann, bo = world.user("ann").ready(), other_user(world, "bo")
    assert applied(ann, "sweep", times=0) and applied(bo, "compute")
    expensive = schedule(ann, "sweep", [150, 151], times=200)
    world.until(lambda: world.job.step > 160, "the actions are still to come", 60)
    plans = schedule(bo, "compute", steps := range(300, 3000, 40))
    world.run(80)
    assert ended(bo, plans) == {"applied": list(steps)} and ended(ann, expensive) == {"applied": [150, 151]}


def test_a_resume_rejects_again_the_actions_that_an_earlier_release_rejected(boot, monkeypatch):
    run_action = Commands._run_action

    def rejecting(commands, index, plan):
        if plan.args["at_step"] % 80:
            return run_action(commands, index, plan)
        commands._outcomes.note_action(index, refusal(Cause.SCHEDULE, "actions have taken 2 s beyond the budget"))

    world = boot(toy=Expensive, **SMALL | {"checkpoint_every": 100})
    time_as_cheap(world, user := world.user("ann").ready(), "wait")
    with monkeypatch.context() as patches:
        patches.setattr(Commands, "_run_action", rejecting)
        plans = schedule(user, "wait", range(200, 500, 40))
        world.run(13)
    before = ended(user, plans)
    restart_ranks(world, next(it for it in world.job.checkpoints if it.step == 100))
    run_to(world, 500)
    assert before["rejected"] and ended(user, plans) == before
    assert [list(it.spent) for it in world.job.ranks] == [before["applied"]] * 2

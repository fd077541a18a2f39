"""Scheduled actions that prove dearer than the budget allows are rejected at their step, and no others are."""

from __future__ import annotations

import pytest

import livesteer
from livesteer.rank.log.fates import Fates
from tests.races.support import restart_ranks
from tests.races.test_dear_commands import SMALL, Toiling, other_user, schedule
from tests.races.test_schedules import actions, done, run_to
from tests.simulator.seams import watch
from tests.support import unmet


class Dear(Toiling):
    cost_s = 0.2


def ended(user, plans):
    """The steps of those schedules' actions, by how they have ended."""
    indices, steps = {it.index for it in plans}, {}
    for index, status, step in actions(user):
        if index in indices:
            steps.setdefault(status, []).append(step)
    return steps


RESPONSE = unmet("bug 153: what a solver does after `apply` may be its own work, so no action is rejected for it")


@pytest.mark.parametrize("name", ["compute", "wait", "react", pytest.param("respond", marks=RESPONSE)])
def test_each_action_of_a_series_that_does_not_fit_runs_on_all_ranks_or_is_rejected(boot, name):
    world = boot(toy=Dear, **SMALL)
    world.run(1)
    plans = schedule(user := world.user("ann").ready(), name, steps := range(200, 1000, 40))
    world.run(26)
    first, second = [it.spent for it in world.job.ranks]
    assert first == second and 0.03 * 20 < first.total() < 0.05 * 20 + 3 * Dear.cost_s
    assert ended(user, plans) == {"applied": list(first), "rejected": [it for it in steps if it not in first]}


def test_nobody_loses_an_action_to_another_kind_or_to_another_user(boot):
    world = boot(toy=type("Light", (Toiling,), {"cost_s": 0.005}), **SMALL)
    world.run(1)
    ann, bo = world.user("ann").ready(), other_user(world, "bo")
    kept = schedule(ann, "compute", range(201, 1000, 80)) + schedule(bo, "sweep", range(241, 1000, 80), times=1)
    kept += schedule(ann, "set", range(202, 1000, 40), gain=2)
    dear = schedule(ann, "sweep", range(200, 1000, 40), times=60)
    world.run(28)
    assert set(ended(ann, kept)) == {"applied"} and set(ended(ann, dear)) == {"applied", "rejected"}


class Pumping(Dear):
    def declare(self):
        super().declare()
        self.steering.parameters("grid", effects=("react",), limit=livesteer.Param(0.0))
        for number in range(20):
            self.steering.parameters(f"pump{number}").command(lambda _: self._spend(computing=False), name="start")


@pytest.mark.parametrize("call", [("grid", "set", {"limit": 1}), ("pump{}", "start", {})])
def test_neither_a_parameters_reaction_nor_one_handler_on_many_objects_escapes(boot, call):
    world = boot(toy=Pumping, **SMALL)
    user = world.user("ann").ready()
    for number in range(20):
        done(user, lambda run, at=number: run.schedule(call[0].format(at), *call[1:], at_step=200 + 40 * at))
    world.run(30)
    assert 0 < world.job.ranks[0].spent.total() < 0.05 * 20 + 3 * Dear.cost_s


@pytest.mark.parametrize("call", [("knobs", "sweep", {"times": 0}), ("weir", "set", {"height": 1})])
def test_no_action_pays_for_the_reaction_to_a_series(boot, call):
    class Tidal(Pumping):
        cost_s = 0.05

        def declare(self):
            super().declare()
            self.steering.parameters("weir", effects=("react",), height=livesteer.Param(0.0))

    world = boot(toy=Tidal, **SMALL)
    user, steps = world.user("ann").ready(), range(200, 1000, 20)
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


def test_one_slow_call_rejects_nothing(boot):
    class Compiling(Toiling):
        cost_s = property(lambda self: 0.015 if len(self.spent) > 1 else 3.0)

    world = boot(toy=Compiling, **SMALL)
    world.run(1)
    plans = schedule(user := world.user("ann").ready(), "wait", steps := range(200, 600, 40))
    world.run(20)
    assert ended(user, plans) == {"applied": list(steps)}


def stalling(calls, spins=False):
    """In those calls, one rank stands still for 1 s. The other `spins` meanwhile if the handler has a collective."""

    class Stalling(Toiling):
        cost_s = property(lambda self: 1.0 if self.rank and (self.step - 200) / 40 in calls else 0.005)

        def _spend(self, computing):
            self.process.cpu_s += spins and not self.rank and (self.step - 200) / 40 in calls
            super()._spend(computing)

    return Stalling


@pytest.mark.parametrize("spins", [False, True])
def test_a_few_freezes_inside_a_quick_handler_reject_nothing(boot, spins):
    world = boot(toy=stalling((1, 3, 5), spins), **SMALL)
    world.run(1)
    plans = schedule(user := world.user("ann").ready(), "wait", steps := range(200, 600, 40))
    world.run(22)
    assert ended(user, plans) == {"applied": list(steps)}


def test_a_handler_that_blocks_at_every_other_call_is_not_excused_for_long(boot):
    world = boot(toy=stalling(range(0, 30, 2)), **SMALL)
    world.run(1)
    schedule(world.user("ann").ready(), "wait", range(200, 1400, 40))
    world.run(45)
    assert 1 < world.job.ranks[1].spent.total() < 7


@pytest.mark.parametrize("every", [1, pytest.param(2, marks=unmet("bug 1231: a call that blocks looks like a freeze"))])
def test_a_handler_that_blocks_gets_only_two_calls_ahead_of_the_budget(boot, every):
    world = boot(toy=stalling(range(0, 30, every)), **SMALL)
    world.run(1)
    schedule(world.user("ann").ready(), "wait", range(200, 1400, 40))
    world.run(45)
    assert world.job.ranks[1].spent.total() < 2 + 0.05 * 45


@pytest.mark.parametrize("slow_calls", [1, 2])
def test_anothers_slow_calls_leave_a_modest_user_every_action(boot, slow_calls):
    world = boot(toy=type("Modest", (Toiling,), {"cost_s": 0.02}), **SMALL)
    world.run(1)
    ann, bo = world.user("ann").ready(), other_user(world, "bo")
    schedule(ann, "sweep", range(150, 150 + slow_calls), times=200)
    schedule(ann, "sweep", [160], times=0)
    plans = schedule(bo, "compute", steps := range(200, 3000, 40))
    world.run(80)
    assert ended(bo, plans) == {"applied": list(steps)}


def test_a_user_who_takes_less_than_an_equal_part_loses_nothing_to_one_who_keeps_nearer_the_price(boot):
    world = boot(toy=type("Light", (Toiling,), {"cost_s": 0.007}), **SMALL)
    world.run(1)
    ann, bo = world.user("ann").ready(), other_user(world, "bo")
    schedule(bo, "sweep", steps := range(201, 2400, 120), times=7)
    schedule(ann, "sweep", range(200, 2400, 24), times=4)
    world.run(65)
    assert set(steps) <= set(world.job.ranks[0].spent)


def test_a_resume_runs_the_same_actions_whatever_they_cost_then(boot, monkeypatch):
    world = boot(toy=Dear, **SMALL | {"checkpoint_every": 100})
    world.run(1)
    plans = schedule(user := world.user("ann").ready(), "wait", range(200, 500, 40))
    world.run(13)
    before = ended(user, plans)
    monkeypatch.setattr(Dear, "cost_s", 0.5)
    restart_ranks(world, next(it for it in world.job.checkpoints if it.step == 100))
    run_to(world, 500)
    assert before["rejected"] and ended(user, plans) == before
    assert [list(it.spent) for it in world.job.ranks] == [before["applied"]] * 2

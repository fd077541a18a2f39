"""Ranks with no `agree` read a series by their own clocks and have the same effects. Others go by the least time."""

from __future__ import annotations

import math

import numpy as np
import pytest

import livesteer
from livesteer.compat.rules import CURRENT
from tests.simulator.toy import Toy
from tests.support.races.drift import APART
from tests.support.races.schedules import done

TIMES, VALUES = [10, 20.05, 30, 40, 50.05, 60.1, 80], [0, 5, 5, 1, 2, 1, 7]
STEPS = np.arange(100, 900)


class Forced(Toy):
    parted_from = math.inf  # From this step on, the clock of each rank but the first is a little ahead.
    agrees_at = ()
    may_track = True  # Only the first rank's checkpoint counts, since each holds its own rank's times.

    def declare(self):
        super().declare()
        self.sea, self.felt, apply = self.steering.parameters("sea", tide=livesteer.Param(0.0)), {}, self.steering.apply

        def timed(step, **last):
            if step in (250, 350) and self.rank:
                self.sea["tide"] = -1.0
            if step in self.agrees_at:
                self.steering.agree(1.0)
            effects = apply(step, self.time_of(step), **last)
            self.felt[step] = self.sea["tide"], bool(effects)
            return effects

        self.steering.apply = timed

    def time_of(self, step):
        return step / 10 + 1e-12 * self.rank * (step >= self.parted_from)


def following(boot, like_mpi=True, **traits):
    world = boot(toy=type("Parting", (Forced,), traits), step_s=0.03, unevenness=0.8, **APART | {"like_mpi": like_mpi})
    user = world.user("ann").ready()
    return world, user, done(user, lambda run: run.follow("sea", "tide", TIMES, VALUES))


def go_to(world, step):
    world.until(lambda: min([it.step for it in world.job.ranks]) > step, "the step has not come", 60)


def felt(job):
    """For each rank, at each of `STEPS`: the value, and whether there were effects."""
    return np.array([[it.felt[step] for step in STEPS] for it in job.ranks]).transpose(0, 2, 1)


@pytest.mark.parametrize("like_mpi", [True, False])
@pytest.mark.parametrize("parted_from", [math.inf, 0, 320])
def test_each_rank_has_the_value_of_its_own_time_and_all_have_the_same_effects(boot, parted_from, like_mpi):
    world, _, _ = following(boot, like_mpi, parted_from=parted_from)
    go_to(world, 900)
    for rank, (values, effects) in zip(world.job.ranks, both := felt(world.job), strict=True):
        assert values == pytest.approx(np.interp(rank.time_of(STEPS), TIMES, VALUES), abs=1e-14, rel=0)
        assert list(effects) == list(STEPS <= 800)
    assert np.array_equal(*both) == (parted_from == math.inf)
    assert np.array_equal(felt(world.replay(900)), both)


@pytest.mark.parametrize("cause", ["agree", "format 5"])
@pytest.mark.parametrize("parted_from", [math.inf, 0, 320])
def test_ranks_that_meet_have_the_values_and_effects_of_the_least_time(boot, monkeypatch, parted_from, cause):
    if cause == "format 5":
        monkeypatch.setattr(CURRENT, "series_by_own_clocks", False)
    world, _, _ = following(boot, parted_from=parted_from, agrees_at=range(1000 * (cause == "agree")))
    go_to(world, 900)
    for values, effects in (both := felt(world.job)):
        assert values == pytest.approx(np.interp(STEPS / 10, TIMES, VALUES), abs=1e-14)
        assert list(effects) == list((np.diff(values, prepend=0) != 0) | (STEPS == 250))
    assert np.array_equal(*both)


def test_a_reaction_sees_equal_values_and_does_not_run_while_its_series_is_level(boot):
    def declare(toy):
        Forced.declare(toy)
        toy.heard = []
        toy.steering.react("applied", lambda: toy.heard.append((toy.step, toy.sea["tide"])))

    world, _, _ = following(boot, parted_from=0, declare=declare)
    go_to(world, 900)
    first, second = [it.heard for it in world.job.ranks]
    assert first == second == world.replay(900).ranks[1].heard
    assert [step for step, _ in first if 201 < step <= 300] == [250]  # There a rank has assigned to the parameter.


def test_ranks_that_agree_at_only_some_steps_have_the_same_effects(boot):
    """At step 300 the series leaves a level stretch, but only on the rank that is ahead."""
    world, _, _ = following(boot, parted_from=0, agrees_at=range(1, 1000, 2))
    go_to(world, 900)
    first, second = felt(world.job)
    assert np.array_equal(first[1], second[1]) and np.array_equal(first[0, 1::2], second[0, 1::2])


def test_clients_get_a_value_that_differs_by_clocks_and_a_cancellation_makes_it_alike(boot):
    world, user, plan = following(boot, parted_from=0)
    go_to(world, 650)
    assert 1 < user.call(lambda run: run["sea"].values()).value["tide"] < 7
    assert not user.call(lambda run: run.status()).problems
    go_to(world, (step := done(user, lambda run: run.cancel(plan.index)).step) + 100)
    (value,) = {it.sea["tide"] for it in world.job.ranks}
    assert value == pytest.approx(np.interp(step / 10, TIMES, VALUES), abs=1e-14)
    assert user.call(lambda run: run["sea"].values()).value["tide"] == value

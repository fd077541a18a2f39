"""Uneven ranks that read a series by their own clocks get the values and effects that meeting would have given them."""

from __future__ import annotations

import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import livesteer
from livesteer.model.entries import Plan
from livesteer.rank.commands.plans import stretch_at, value_at
from livesteer.rank.commands.series_clock import UNMET_STEPS_MAX
from tests.races.test_drift import APART
from tests.races.test_schedules import done
from tests.simulator.toy import Toy
from tests.support import unmet

TIMES, VALUES = [10, 20.05, 30, 40, 50.05, 60.1, 80], [0, 5, 5, 1, 2, 1, 7]


class Forced(Toy):
    parted_from = math.inf  # From this step on, one rank's clock is a little ahead.

    def declare(self):
        super().declare()
        self.sea, self.felt, apply = self.steering.parameters("sea", tide=livesteer.Param(0.0)), {}, self.steering.apply

        def timed(step, **last):
            if step in (250, 350) and self.rank:
                self.sea["tide"] = -1.0
            effects = apply(step, step / 10 + 1e-12 * self.rank * (step >= self.parted_from), **last)
            self.felt[step] = self.sea["tide"], bool(effects), self.steering._commands._plans.clock.has_gone_on_alone
            return effects

        self.steering.apply = timed


def felt(boot, parted_from=math.inf, like_mpi=True):
    """For each rank, at each step from 100 to 900: the value, whether there were effects, and whether it went alone."""
    toy = type("Parting", (Forced,), {"parted_from": parted_from})
    world = boot(toy=toy, step_s=0.03, unevenness=0.8, **APART | {"like_mpi": like_mpi})
    done(world.user("ann").ready(), lambda run: run.follow("sea", "tide", TIMES, VALUES))
    world.until(lambda: min([it.step for it in world.job.ranks]) > 900, "the series has not ended", 40)
    return np.array([[it.felt[step] for step in range(100, 900)] for it in world.job.ranks]).transpose(0, 2, 1)


@pytest.mark.parametrize("like_mpi", [True, False])
@pytest.mark.parametrize("parted_from", [math.inf, 0])
def test_all_ranks_have_the_values_and_effects_of_the_least_time(boot, parted_from, like_mpi):
    right = np.interp(np.arange(99, 900) / 10, TIMES, VALUES)
    for values, effects, alone in (both := felt(boot, parted_from, like_mpi)):
        assert values == pytest.approx(right[1:], abs=1e-14)
        assert list(effects) == list((np.diff(values, prepend=0) != 0) | (np.arange(100, 900) == 250))
        assert alone.mean() > 0.5 if parted_from else not alone.any()
    assert np.array_equal(*both)


UNNOTICED = unmet("bug 1001: ranks that no longer meet find out late that their clocks have parted")


@pytest.mark.parametrize("steps", [UNMET_STEPS_MAX, pytest.param(0, marks=UNNOTICED)])
def test_ranks_whose_clocks_part_keep_the_same_effects_and_soon_have_the_same_values(boot, steps):
    first, second = felt(boot, parted_from=320)
    assert np.array_equal(first[1], second[1]) and first[0] == pytest.approx(second[0], abs=1e-11)
    assert np.array_equal(first[0, 220 + steps :], second[0, 220 + steps :])


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 3), min_size=1, max_size=8), st.integers(-2, 13))
def test_a_series_keeps_its_direction_until_the_end_of_a_stretch(values, half):
    plan = Plan(None, np.arange(len(values), dtype=float).tobytes(), np.array(values, float).tobytes())
    changes, until = stretch_at(plan, half / 2)
    assert until > half / 2 and (until <= len(values) - 1 or half / 2 >= len(values) - 1)
    ways = set(np.sign(np.diff([value_at(plan, it) for it in np.linspace(half / 2, min(until, 9), 20)])))
    assert ways in ([{1}, {-1}] if changes else [{0}])

"""Ranks with no reduction lose their lead when steering makes them meet. That is charged, and held to the budget."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

import livesteer
from livesteer.budget.meetings import GAP_S_MAX
from tests.simulator import cores
from tests.simulator.test_budget import BUDGET, STATUS_ERROR
from tests.simulator.test_orders import done
from tests.simulator.traffic import Stream, Team, confirmed_churn, measure
from tests.support import unmet


class Tidal(cores.Costly):
    def declare(self):
        super().declare()
        self.steering.parameters("sea", tide=livesteer.Param(0.0))


@contextmanager
def uneven(step_s=0.04, **costs):
    costs = cores.Costs(step_s=step_s, reduces=False, **costs or {"sway": 0.4})
    with patch.object(cores, "Costly", Tidal), cores.CoreWorld(costs, "", True, ranks_per_core=1) as world:
        world.boot()
        world.run(5)
        yield world


def wait_for_a_command(world, user):
    began = world.now
    user.call(lambda run: confirmed_churn(run, None))
    return world.now - began


@pytest.mark.parametrize("rate", [4, 20])
def test_a_stream_of_commands_shares_meetings_and_is_all_served(rate):
    with uneven() as world:
        commands = Stream(Team(world, "team", 4), confirmed_churn, rate)
        world.run(10)
        stretch = measure(world, 30)
    assert commands.served == 1 and max(commands.waits) < GAP_S_MAX + 2
    assert stretch.added < BUDGET
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


def test_commands_are_refused_where_sharing_would_keep_acked_ones_waiting():
    with uneven(step_s=0.4) as world:
        commands = Stream(Team(world, "team", 4), confirmed_churn, 2)
        world.run(60)
        assert measure(world, 120).added < BUDGET
    served = [it for it in commands.waits if it < float("inf")]
    assert commands.refusals and len(served) > 30 and max(served) < 10


def test_a_few_commands_in_a_row_wait_for_nothing():
    with uneven() as world:
        user = world.user("ann").ready()
        assert max([wait_for_a_command(world, user) for _ in range(4)]) < 0.4


@contextmanager
def following():
    with uneven() as world:
        user = world.user("ann").ready()
        user.call(lambda run: done(run.follow("sea", "tide", [0, 1e6], [1, 2])))
        yield world, user


def test_meetings_for_a_series_are_shown_and_do_not_lengthen_the_ballots():
    with following() as (world, user):
        world.run(20)
        stretch = measure(world, 30)
        assert wait_for_a_command(world, user) < 0.5
    assert stretch.shown == pytest.approx(stretch.added, rel=0.2)


@unmet("bug 1001: ranks read a series at the least of their times, so they meet at every step")
def test_a_series_fits_the_budget():
    with following() as (world, _):
        assert measure(world, 10).added < BUDGET

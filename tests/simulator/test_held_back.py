"""Requests that would fit the budget, and are refused or kept waiting because of others."""

from unittest.mock import patch

import pytest

from livesteer import Overloaded
from tests.simulator.cores import Costs
from tests.simulator.test_budget import started
from tests.simulator.traffic import Stream, Team, any_command, measure, probe
from tests.support import unmet

HELD_BACK = pytest.mark.xfail(strict=True, raises=Overloaded, reason="bug 948: it is priced like the slow call")


@pytest.mark.parametrize("once_s", [1e-4, pytest.param(2.0, marks=HELD_BACK)])
def test_a_quick_view_is_answered_soon_after_one_slow_call_of_it(once_s):
    costs = Costs(view_s=1e-4)
    with started("ordinary", costs) as world:
        user = world.user("ann").ready()
        for nonce in range(3):
            user.call(lambda run, nonce=nonce: run["row"].census(nonce=nonce))
        with patch.dict(vars(costs), view_s=once_s):
            user.call(lambda run: run["row"].census(nonce=3, timeout=30))
        world.run(10)
        assert user.call(lambda run: run["row"].census(nonce=0, timeout=10)).complete


def answers(rate):
    with started("ordinary", Costs(query_s=3e-5, upkeep_s=3e-4)) as world:
        team = Team(world, "t", 40)
        queries = Stream(team, probe, rate, burst=4)
        Stream(team, any_command, 4, burst=2)
        world.run(10)
        queries.forget()
        measure(world, 20)
    return queries.served * len(queries.waits)


@unmet("bug 941: a flood is held to a smaller share than a load that fits")
def test_more_load_gets_no_fewer_answers():
    assert answers(800) > 0.95 * answers(200)

"""Loads that last, at steps so long that a steady load has much credit and the cadence must stay short."""

import pytest

from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.traffic import Stream, Team, churn, measure, probe
from tests.support.simulator.budget import BUDGET


@pytest.mark.parametrize(("step_s", "before", "more"), [(0.46, 35, 18), (1.0, 1, 60)])
def test_a_load_that_stays_a_little_too_great_is_not_taken_for_a_slow_spell(step_s, before, more):
    with CoreWorld(Costs(step_s=step_s, query_s=1e-3), nodes=2, ranks_per_core=1) as world:
        world.boot()
        Stream(team := Team(world, "team", 10), probe, before)
        world.run(40)
        Stream(team, probe, more)
        world.run(60)
        assert 0.8 * BUDGET < measure(world, 60).added < BUDGET


def test_a_storm_of_commands_and_queries_with_a_high_fixed_cost_fit_together():
    costs = Costs(step_s=0.25, query_s=1e-4, answering_s=0.012, command_s=1e-3)
    with CoreWorld(costs, nodes=2, ranks_per_core=1) as world:
        world.boot()
        Stream(Team(world, "readers", 10), probe, 80)
        Stream(Team(world, "writers", 10), churn, 50)
        world.run(30)
        assert measure(world, 30).added < BUDGET

"""The cadence, where most of steering's cost is the same for few requests as for many."""

from contextlib import contextmanager
from dataclasses import replace
from itertools import pairwise

import pytest

from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.traffic import Stream, Team, churn, measure, probe

BUDGET, ACK_S = 0.05, 0.02
# As at full size: steps of half a second on a slow host, to which steering each step would add 10%.
WIDE = Costs(
    step_s=0.035,
    jitter=0.3,
    slow_node=2.5,
    upkeep_s=3e-4,
    answering_s=3e-3,
    command_s=5e-5,
    query_s=5e-6,
    wake_s=1e-4,
    fast_path=True,
)


def cadences(world, seconds):
    seen = []
    for _ in range(2 * seconds):
        world.run(0.5)
        seen.append(world.roles["gateway0"].run_state.allowance.answer_steps)
    return seen


@contextmanager
def loaded(costs, seed=0):
    with CoreWorld(costs, gateways=3, nodes=3, seed=seed) as world:
        world.boot()
        world.run(5)
        team = Team(world, "team", 12)
        yield world, Stream(team, probe, 200, burst=4), Stream(team, churn, 4, burst=2)


@pytest.mark.parametrize("seed", range(3))
def test_a_load_whose_fixed_cost_is_twice_the_budget_is_all_served_within_it_at_one_cadence(seed):
    with loaded(WIDE, seed) as (world, queries, commands):
        world.run(15)
        commands.forget()  # A new handler is let in slowly until it has been timed.
        settled = cadences(world, 40)
        stretch = measure(world, 40)
        settled += cadences(world, 1)
    assert queries.served == commands.served == 1 and commands.percentile(1) < ACK_S
    assert 0.6 * BUDGET < stretch.added < 0.93 * BUDGET and stretch.shown == pytest.approx(stretch.added, abs=0.005)
    assert min(settled) > 1 and sum([a != b for a, b in pairwise(settled)]) <= 1


def test_every_step_is_steered_again_soon_after_there_is_room():
    with loaded(replace(WIDE, upkeep_s=2e-4, answering_s=4e-4, query_s=1e-6, wake_s=1e-5)) as (world, queries, _):
        world.slowness = 8
        assert cadences(world, 30)[-1] > 1
        world.slowness = 1
        world.run(12)
        assert set(cadences(world, 20)) == {1} and queries.served == 1


def test_ballots_that_alone_take_over_the_budget_are_held_to_it():
    with CoreWorld(Costs(step_s=0.012, upkeep_s=9e-4), nodes=2) as world:
        world.boot()
        world.run(5)
        assert measure(world, 10).added < BUDGET


@pytest.mark.parametrize(("step_s", "answering_s"), [(0.5, 0.06), (1.2, 0.1)])
def test_queries_with_a_high_fixed_cost_at_long_steps_fit(step_s, answering_s):
    with CoreWorld(Costs(step_s=step_s, answering_s=answering_s), nodes=2, ranks_per_core=1) as world:
        world.boot()
        queries = Stream(Team(world, "team", 10), probe, 40)
        world.run(30)
        assert measure(world, 60).added < BUDGET and queries.served == 1


def test_floods_of_queries_and_commands_fit_beside_costly_ballots():
    with CoreWorld(Costs(upkeep_s=9e-4, query_s=6e-5), nodes=2, ranks_per_core=1) as world:
        world.boot()
        Stream(Team(world, "readers", 10), probe, 1200), Stream(Team(world, "writers", 10), churn, 300)
        world.run(10)
        assert measure(world, 10).added < BUDGET


def test_requests_do_not_wait_out_a_cadence_when_steps_grow_much_longer():
    with CoreWorld(Costs(step_s=0.02, answering_s=6e-3), nodes=2, ranks_per_core=1) as world:
        world.boot()
        queries = Stream(Team(world, "team", 10), probe, 100)
        assert cadences(world, 10)[-1] > 6
        vars(world.costs)["step_s"] = 1.0
        world.run(15)
        assert queries.served == 1 and cadences(world, 1)[-1] == 1

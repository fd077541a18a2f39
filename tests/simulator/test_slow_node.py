"""Many nodes of which one is slow and stalls. It sets the step, so only what steering takes of it counts."""

from contextlib import contextmanager
from dataclasses import replace

import pytest

from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.traffic import Stream, Team, churn, measure, probe
from tests.support.simulator.budget import ACK_S, BUDGET, STATUS_ERROR

STEP_S = 0.24
# As on real machines, most of the cost is the same for few queries as for many. Ranks are done at different times.
ROW = Costs(step_s=0.016, jitter=0.45, slow_node=2.5, upkeep_s=2.2e-4, answering_s=3e-4, query_s=5e-6, wake_s=1e-4)


@contextmanager
def loaded(costs, rate, commands_rate=4, seed=0):
    with CoreWorld(costs, nodes=4, seed=seed) as world:
        world.boot()
        world.run(5)
        team = Team(world, "team", 10)
        queries, commands = Stream(team, probe, rate, burst=4), Stream(team, churn, commands_rate, burst=2)
        yield world, queries, commands


def strides(world, seconds):
    seen = set()
    for _ in range(2 * seconds):
        world.run(0.5)
        seen.add(world.roles["gateway0"].run_state.allowance.answer_steps)
    return seen


@pytest.mark.parametrize("seed", range(3))
def test_the_status_is_true_and_a_load_that_only_just_fits_is_never_held_back(seed):
    with loaded(ROW, 105, seed=seed) as (world, queries, commands):
        assert strides(world, 20) == {1}
        stretch = measure(world, 60)
        assert strides(world, 10) == {1}
    assert 0.8 * BUDGET < stretch.added < BUDGET and queries.served == commands.served == 1
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR / 2)


@pytest.mark.parametrize("seed", range(3))
def test_a_flood_of_queries_holds_no_ack(seed):
    with loaded(replace(ROW, command_s=3e-4, query_s=2e-5), 300, seed=seed) as (world, queries, commands):
        world.run(20)
        assert commands.served == 1
        commands.forget()  # On one seed, three acks of an early burst wait 90 ms.
        stretch = measure(world, 40)
    assert commands.served == 1 and commands.percentile(1) < ACK_S
    assert queries.served < 0.5 and 0.8 * BUDGET < stretch.added < BUDGET


@pytest.mark.parametrize("seed", range(3))
def test_spells_of_several_seconds_hold_nothing_back_while_the_mean_fits(seed):
    with loaded(replace(ROW, answering_s=1.5e-4), 100, seed=seed) as (world, queries, _):
        seen = strides(world, 20)
        for _ in range(3):
            for world.slowness, seconds in ((3.5, 6), (1, 24)):
                seen |= strides(world, seconds)
    assert seen == {1} and queries.served == 1


@pytest.mark.parametrize("seed", range(3))
def test_a_cost_that_comes_once_leaves_no_refusals_behind(seed):
    with loaded(ROW, 120, seed=seed) as (world, queries, _):
        world.run(10)
        world.slowness = 6
        world.run(3)
        world.slowness = 1
        world.run(3)
        queries.forget()
        world.run(15)
    assert queries.served == 1 and queries.percentile(0.99) < 4 * STEP_S

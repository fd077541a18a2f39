"""Requests that would fit the budget, and are refused or kept waiting because of others."""

from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from livesteer import Overloaded
from livesteer.budget.controller import Controller
from livesteer.gateway.admission import Admission
from tests.simulator.cores import CoreWorld, Costs
from tests.simulator.seams import watch
from tests.simulator.traffic import Stream, Team, any_command, measure, probe
from tests.support import unmet
from tests.support.simulator.beside_monitors import FULL, beside_a_record
from tests.support.simulator.budget import started


@pytest.mark.parametrize("once_s", [1e-4, 2.0])
def test_a_quick_view_is_answered_soon_after_one_slow_call_of_it(once_s):
    costs = Costs(view_s=1e-4)
    with started("ordinary", costs) as world:
        user = world.user("ann").ready()
        for nonce in range(3):
            user.call(lambda run, nonce=nonce: run["row"].census(nonce=nonce))
        with patch.dict(vars(costs), view_s=once_s):
            user.call(lambda run: run["row"].census(nonce=3, timeout=30))
        world.run(10)
        for nonce in (0, 4, 5):
            assert user.call(lambda run, nonce=nonce: run["row"].census(nonce=nonce, timeout=10)).complete


@pytest.mark.parametrize("in_turn_s", [(2.0, 2.0), (2.0, 1e-4)])
def test_slow_calls_of_a_view_that_was_quick_stop_at_the_second_until_they_are_paid_for(in_turn_s):
    costs, ran_s = Costs(view_s=1e-4), []
    with started("ordinary", costs) as world:
        user = world.user("ann").ready()
        for nonce, view_s in enumerate((1e-4,) * 3 + in_turn_s * 5):
            with patch.dict(vars(costs), view_s=view_s), suppress(Overloaded):
                user.call(lambda run, nonce=nonce: run["row"].census(nonce=nonce, timeout=15))
                ran_s.append(view_s)
    assert ran_s.count(2.0) == 2


def dipping():
    """The rate for slow views is at its floor, as after a burst of quick queries."""

    def cut(controller, _):
        controller.allowance = replace(controller.allowance, background_rate=0.002)

    return watch(Controller, "settle", after=cut)


def on_shared_cores():
    return CoreWorld(Costs(view_s=0.05), lane="")


@pytest.mark.parametrize("is_lasting", [False, True])
def test_a_slow_view_is_refused_at_once_only_if_its_rate_has_been_low_for_some_time(is_lasting):
    with on_shared_cores() as world:
        world.boot()
        world.run(2)
        user = world.user("ann").ready()
        for nonce in range(8):
            user.call(lambda run, nonce=nonce: run["row"].census(nonce=nonce, timeout=30))
        with dipping():
            world.run(15 if is_lasting else 1.5)
            task = user.process.create_task(user.run["row"].census(nonce=8, timeout=30))
            world.run(1)
            assert task.done() == is_lasting
        world.until(task.done, "the call has not ended", 31)
        assert isinstance(task.exception(), Overloaded) if is_lasting else task.result().complete


def test_a_view_that_comes_just_after_a_cut_of_its_rate_is_charged_for_that_cut_once():
    with on_shared_cores() as world:
        world.boot()
        world.run(2)
        user, admission = world.user("ann").ready(), world.roles["gateway0"].queries.admission
        for nonce in range(3):
            user.call(lambda run, nonce=nonce: run["row"].census(nonce=nonce, timeout=30))
            world.run(10)
        with dipping():
            with patch.object(Admission, "earn"):  # It runs at most every 10 ms, so a query can see a cut first.
                world.run(2)
                task = user.process.create_task(user.run["row"].census(nonce=3, timeout=30))
                world.until(lambda: admission._expensive_bills, "the view has not been let in")
            admission.earn(admission._clock())
            world.until(task.done, "the call has not ended")
            (wait_s,) = admission.scheduler.held_back().values()
            assert 0.5 < wait_s / (0.05 / 0.002) < 1.1


def answers(rate):
    with started("ordinary", Costs(query_s=3e-5, upkeep_s=3e-4)) as world:
        team = Team(world, "t", 40)
        queries = Stream(team, probe, rate, burst=4)
        Stream(team, any_command, 4, burst=2)
        world.run(10)
        queries.forget()
        measure(world, 20)
    return queries.served * len(queries.waits)


def test_more_load_gets_no_fewer_answers():
    assert answers(800) > 0.95 * answers(200)


# Much of what queries cost is the same for few as for many, as on real cores with four ranks each.
SLOW_HOST = Costs(step_s=0.0375, query_s=1e-5, upkeep_s=4e-4, answering_s=2e-4, wake_s=6e-4)


def on_a_slow_host(rate, seed=0):
    """The queries, and what they add, once the onset has been paid for."""
    with CoreWorld(SLOW_HOST, gateways=3, nodes=2, seed=seed) as world:
        world.boot()
        team = Team(world, "t", 40)
        queries = Stream(team, probe, rate, burst=4)
        Stream(team, any_command, 4, burst=2)
        world.run(15)
        queries.forget()
        return queries, measure(world, 20).added


def test_boundaries_are_shared_further_before_queries_are_refused_and_a_flood_gets_as_many_answers():
    (fitting, added), (flood, added_by_flood) = on_a_slow_host(330), on_a_slow_host(900)
    assert fitting.served == 1 and max(added, added_by_flood) < 0.05
    assert flood.served * len(flood.waits) > len(fitting.waits)


@unmet("bug 2906: a flood is still repaying its onset")
def test_a_flood_gets_as_many_answers_with_another_seed():
    (fitting, _), (flood, _) = on_a_slow_host(330, seed=1), on_a_slow_host(900, seed=1)
    assert flood.served * len(flood.waits) > len(fitting.waits)


@pytest.mark.parametrize("seed", [0, 7, 10])
def test_steps_of_a_few_milliseconds_share_a_boundary_by_the_dozen(seed):
    with CoreWorld(Costs(step_s=0.003, answering_s=6e-4), nodes=2, ranks_per_core=1, seed=seed) as world:
        world.boot()
        queries = Stream(Team(world, "t", 4), probe, 200)
        world.run(10)
        queries.forget()
        assert measure(world, 8).added < 0.05 and queries.served == 1


TOO_EXPENSIVE = unmet("bug 1033: it costs more than the budget has left")


@TOO_EXPENSIVE
def test_the_standard_load_is_served_on_a_host_where_it_costs_more():
    assert answers(400) > 0.95 * 400 * 20


@TOO_EXPENSIVE
def test_a_load_that_fits_alone_is_served_beside_an_expensive_record():
    with started("ordinary", FULL) as world:
        alone = Stream(Team(world, "team", 40), probe, 40, burst=4)
        world.run(15)
    with beside_a_record() as (world, _, queries):
        world.run(15)
    assert queries.served >= alone.served

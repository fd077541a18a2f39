"""Service, fairness and the 5% at four ranks a core: the real sensor, controller and scheduler, on virtual time."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest

from livesteer.agent.fast_path import FastPath
from livesteer.budget.queries import QueryPace
from livesteer.budget.scheduler import Scheduler
from livesteer.gateway.caller import Caller
from tests.simulator.cores import DESK, CoreWorld, Costs
from tests.simulator.loop import Violation
from tests.simulator.seams import watch
from tests.simulator.traffic import (
    Request,
    Stream,
    Team,
    any_command,
    churn,
    confirmed_churn,
    measure,
    probe,
    refine,
    slow_view,
)
from tests.support.simulator.budget import ACK_S, BUDGET, LASTING_S, LAYOUTS, ONSET_S, STATUS_ERROR, STEP_S, started

# What one user asks beside modest ones: a request, its rate, and over how many connections.
OVERLOADS: dict[str, tuple[Request, float, int]] = {
    "ten times capacity": (probe, 1200, 30),
    "a process pool": (probe, 600, 200),
    "a storm of commands": (churn, 300, 30),
    "a storm of regrids": (refine, 20, 30),
    "expensive views": (slow_view, 3, 30),
}
EXPENSIVE_QUERIES = Costs(query_s=6e-5)  # so that about 120 a second fit, and ten times as many are soon simulated


def require(holds: bool, kind: str, detail: object) -> None:
    if not holds:
        raise Violation(kind, str(detail))


def p99(streams: list[Stream]) -> float:
    return float(np.quantile([wait for it in streams for wait in it.waits], 0.99))


@pytest.mark.parametrize("imbalance", [0.0, 0.05], ids=["lockstep", "uneven"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_the_standard_load_is_served_from_its_first_second_within_the_budget(layout, imbalance):
    with started(layout, Costs(query_s=8e-6, imbalance=imbalance)) as world:
        team = Team(world, "team", 40)
        queries, commands = Stream(team, probe, 400, burst=4), Stream(team, any_command, 4, burst=2)
        stretch = measure(world, 15)
    assert queries.served == commands.served == 1
    assert queries.percentile(0.99) < 2 * STEP_S and commands.percentile(0.99) < ACK_S
    assert 0.005 < stretch.added < BUDGET
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


def try_overload(layout: str, overload: str, costs: Costs = EXPENSIVE_QUERIES) -> None:
    """Raises a Violation whose kind says what has failed."""
    request, rate, connections = OVERLOADS[overload]
    with started(layout, costs) as world:
        teams = [Team(world, f"modest{number}-", 1) for number in range(5)]
        queries = [Stream(it, probe, 4, burst=2) for it in teams]
        commands = [Stream(it, churn, 0.5) for it in teams]
        confirmations = Stream(teams[0], confirmed_churn, 0.5)
        greedy_team = Team(world, "greedy", connections)
        measure(world, ONSET_S)
        calm_s = p99(queries)
        greedy = Stream(greedy_team, request, rate)
        onset = measure(world, ONSET_S)
        stretch = measure(world, LASTING_S)
    require(stretch.added < BUDGET, "budget", stretch)
    require(ONSET_S * (onset.added - BUDGET) < 1.0, "budget", onset)
    require(all([it.served == 1 for it in queries + commands]), "fairness", [it.served for it in queries + commands])
    slowest_s = p99(queries)
    # Where agents share cores, an overload hands the queries over to the ranks, which may answer at every other step.
    require(slowest_s < (3 * STEP_S if "shared" in layout else 2 * calm_s), "fairness", (calm_s, slowest_s))
    require(max([it.percentile(1) for it in commands]) < ACK_S, "fairness", "an ack has waited")
    require(confirmations.percentile(0.8) < 12 * STEP_S, "fairness", confirmations.waits)  # The log has one order.
    require(greedy.served > 0, "service", "the greedy user has had nothing")
    if layout != "tuned" or request in (churn, refine):
        require(greedy.served < 0.5 and stretch.added > BUDGET / 2, "service", (greedy.served, stretch))
    if request is probe:
        require(all([took_s < 1 and 0 < retry_s < 1 for took_s, retry_s in greedy.refusals]), "refusals", "slow")


@pytest.mark.parametrize("overload", OVERLOADS)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_an_overload_is_held_to_the_budget_and_only_its_own_user_pays(layout, overload):
    try_overload(layout, overload)


@pytest.mark.parametrize("overload", ["ten times capacity", "a process pool"])
def test_so_it_is_while_the_fast_path_stages_the_batches(overload):
    staging = []
    with watch(FastPath, "stage_like", after=lambda *_: staging.append(True)):
        try_overload("ordinary", overload, replace(EXPENSIVE_QUERIES, fast_path=True))
    assert staging


def test_an_expensive_answer_that_came_late_is_not_computed_again():
    """An agent's thread takes turns with four ranks, so each call takes five times as long as its work."""
    with started("frames on shared cores, three gateways", Costs(view_s=0.1)) as world:
        user = world.user("user", (0,)).ready()
        for _ in range(4):
            user.call(lambda run: slow_view(run, world.random))
            world.run(5)
        assert not world.roles["gateway0"].counters["queries_retried"]


@pytest.mark.parametrize("fetch_s", [0.002, 0.008])
def test_a_fetch_that_blocks_is_held_to_the_budget(fetch_s):
    with started("ordinary", Costs(fetch_s=fetch_s, query_s=8e-6)) as world:
        queries = Stream(Team(world, "team", 10), probe, 100, burst=4)
        measure(world, ONSET_S)
        queries.forget()
        stretch = measure(world, LASTING_S)
    assert stretch.added < BUDGET and queries.served > (0.999 if fetch_s < 0.004 else 0.2)


def test_subscriptions_thin_out_before_any_query_is_refused():
    async def follow(run, place, steps):
        async for reply in run["row"].subscribe("probe", field="level", at=(place, 0.5)):
            steps.append(reply.step)

    with started("ordinary", EXPENSIVE_QUERIES) as world:
        team, updates = Team(world, "team", 10), [[] for _ in range(60)]
        for number, steps in enumerate(updates):
            client = team.clients[number % 10]
            client.process.create_task(follow(client.run, 0.1 + number / 6, steps))
        queries = Stream(team, probe, 40, burst=2)
        measure(world, ONSET_S)
        first = world.job.step
        stretch = measure(world, LASTING_S)
    shares = [sum([it > first for it in steps]) / (world.job.step - first) for steps in updates]
    assert queries.served == 1 and stretch.added < BUDGET
    assert min(shares) > 0.03 and max(shares) < 0.5


def _as_one(caller, user, *args, init=Caller.__init__):
    init(caller, "everybody", *args)


BROKEN = {
    "the rate never falls": (QueryPace, "settle", lambda *_: None, "ten times capacity", "budget"),
    "nothing is charged": (Scheduler, "_charge", lambda *_: None, "a storm of commands", "budget"),
    "users are not told apart": (Caller, "__init__", _as_one, "a process pool", "fairness"),
    "expensive work is never held back": (Scheduler, "expensive_wait_s", lambda *_: 0.0, "expensive views", "budget"),
}


@pytest.mark.parametrize("name", BROKEN)
def test_those_trials_notice_a_broken_budget(name):
    *planted, overload, kind = BROKEN[name]
    with patch.object(*planted), pytest.raises(Violation) as violation:
        try_overload("ordinary", overload)
    assert violation.value.kind == kind


@pytest.mark.parametrize(
    ("imbalance", "sway"), [(0.0, 0.0), (0.05, 0.0), (0.0, 0.05)], ids=["even", "uneven", "swaying"]
)
def test_a_solver_with_no_reduction_is_charged_what_an_overload_adds(imbalance, sway):
    costs = Costs(query_s=6e-5, wake_s=3e-4, reduces=False, imbalance=imbalance, sway=sway)
    with started("ordinary", costs) as world:
        Stream(Team(world, "greedy", 10), probe, 400)
        world.run(ONSET_S)
        stretch = measure(world, LASTING_S)
    assert BUDGET / 2 < stretch.added < BUDGET
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


CHAINS = {"even": {}, "uneven": {"imbalance": 0.02, "jitter": 0.02}, "moody": {"moods": 0.15, "jitter": 0.05}}


@contextmanager
def chain(kind: str, **costs: float) -> Iterator[CoreWorld]:
    """Like examples/stencil.py: a row of ranks that swap halos, and have no reduction."""
    solver = Costs(step_s=0.035, wake_s=1e-4, halos=True, **{"reduces": False} | CHAINS[kind] | costs)
    with CoreWorld(solver, nodes=10, ranks_per_core=1) as world:
        world.boot()
        world.run(2)
        yield world


@pytest.mark.parametrize("kind", CHAINS)
def test_a_chain_of_halo_exchanges_serves_a_load_that_fits_and_says_what_it_adds(kind):
    with chain(kind, query_s=1.6e-4) as world:
        team = Team(world, "team", 10)
        queries, commands = Stream(team, probe, 60), Stream(team, churn, 2)
        world.run(ONSET_S)
        stretch = measure(world, 10)
    assert queries.served == commands.served == 1
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


def test_bursts_that_hit_a_chain_at_different_ranks_are_held_to_the_budget():
    with chain("even", query_s=4e-4, hot_spot=True) as world:
        Stream(Team(world, "greedy", 10), probe, 200)
        world.run(ONSET_S)
        assert BUDGET / 3 < measure(world, 10).added < BUDGET


def test_bursts_that_neighbours_inherit_before_a_reduction_are_held_to_the_budget():
    with chain("even", query_s=4e-4, hot_spot=True, reduces=True, jitter=0.005) as world:
        Stream(Team(world, "greedy", 10), probe, 200)
        world.run(ONSET_S)
        stretch = measure(world, 15)
    assert BUDGET / 2 < stretch.added < BUDGET
    assert stretch.shown == pytest.approx(stretch.added, abs=STATUS_ERROR)


@pytest.mark.parametrize("rate", [250, 1000])
def test_what_an_overload_takes_at_its_onset_is_paid_back(rate):
    with started("ordinary", EXPENSIVE_QUERIES) as world:
        Stream(team := Team(world, "greedy", 30), probe, 60)
        world.run(ONSET_S)
        Stream(team, probe, rate, burst=4)
        assert 0.8 * BUDGET < measure(world, 20).added < BUDGET


@pytest.mark.parametrize("reduces", [True, False])
def test_a_load_that_is_a_little_too_much_shares_boundaries_and_is_all_served(reduces):
    with started("ordinary", Costs(binding_s=6e-4, wake_s=1.5e-3, reduces=reduces)) as world:
        queries = Stream(Team(world, "team", 10), probe, 150, burst=4)
        stretch = measure(world, 20)
    assert queries.served == 1 and queries.percentile(0.99) < 3 * STEP_S
    assert 0.7 * BUDGET < stretch.added < BUDGET


def test_such_a_load_is_all_served_again_after_a_flood():
    with started("ordinary", Costs(binding_s=6e-4, wake_s=1.5e-3)) as world:
        team = Team(world, "team", 10)
        queries, flood = Stream(team, probe, 150, burst=4), Stream(team, probe, 1500)
        world.run(3)
        flood.stop()
        world.run(12)
        queries.forget()
        world.run(5)
    assert queries.served == 1


def test_queries_are_not_refused_for_long_where_that_would_save_nothing():
    with started("ordinary", Costs(answering_s=2e-3, query_s=5e-6)) as world:
        queries = Stream(Team(world, "team", 10), probe, 150, burst=4)
        world.run(15)
        queries.forget()
        stretch = measure(world, 20)
    assert queries.served == 1 and stretch.added < BUDGET


def strides_of(world: CoreWorld, seconds: float) -> list[int]:
    """How many steps apart the ranks answer, four times a second."""
    strides = []
    for _ in range(round(4 * seconds)):
        world.run(0.25)
        strides.append(world.roles["gateway0"].run_state.allowance.answer_steps)
    return strides


@pytest.mark.parametrize(("times", "spike_s", "shared"), [(9, 0.75, 0.0), (7, 1.25, 0.15)])
def test_spikes_at_long_steps_seldom_share_a_boundary_where_that_would_save_little(times, spike_s, shared):
    with started("ordinary", Costs(step_s=0.07, answering_s=2e-4, query_s=2.8e-5)) as world:
        team = Team(world, "team", 10)
        queries, _ = Stream(team, probe, 150, burst=4), Stream(team, churn, 4, burst=2)
        strides = strides_of(world, 10)
        for _ in range(5):
            for world.slowness, seconds in ((times, spike_s), (1, 6)):
                strides += strides_of(world, seconds)
    assert max(strides) <= 2 and strides.count(2) <= shared * len(strides) and queries.served == 1


def test_boundaries_that_turn_expensive_are_shared_within_the_budget_until_they_are_cheap_again():
    with started("ordinary", Costs(step_s=0.065, answering_s=4.5e-4, query_s=5e-7, wake_s=5e-6)) as world:
        queries = Stream(Team(world, "team", 10), probe, 150, burst=4)
        world.run(10)
        world.slowness = 10
        world.run(ONSET_S)
        assert measure(world, LASTING_S).added < BUDGET
        queries.forget()
        assert measure(world, LASTING_S).added < BUDGET and queries.served == 1
        world.slowness = 1
        world.run(ONSET_S)
        assert set(strides_of(world, 5)) == {1}


@pytest.mark.parametrize("seed", range(3))
def test_boundaries_that_a_burst_of_commands_has_made_shared_are_soon_whole_again(seed):
    costs = Costs(step_s=0.03, upkeep_s=3e-4, answering_s=8.4e-4, query_s=1.5e-5, command_s=8e-3)
    with CoreWorld(costs, spare=True, seed=seed, nodes=2, ranks_per_core=1) as world:
        world.boot()
        queries, writers = Stream(Team(world, "team", 6), probe, 120), Team(world, "writers", 4)
        assert set(strides_of(world, 6)) == {1}
        burst = Stream(writers, churn, 20)
        strides = strides_of(world, 8)
        burst.stop()
        assert max(strides + strides_of(world, 8)) > 1
        assert set(strides_of(world, 5)) == {1} and queries.served == 1


@contextmanager
def near_the_budget(slowness: float = 1.0, first_s: float = 0.0) -> Iterator[tuple[CoreWorld, Team, Stream]]:
    with CoreWorld(DESK, nodes=2, ranks_per_core=1) as world:
        world.slowness, world.stall_s = slowness, first_s
        world.boot()
        world.run(2)
        team = Team(world, "team", 10)
        Stream(team, churn, 4, burst=2)
        queries = Stream(team, probe, 400, burst=4)
        world.run(3)
        yield world, team, queries


@pytest.mark.parametrize("stall_s", [0.1, 1.0])
def test_one_stall_in_a_call_refuses_nothing_of_a_load_that_is_near_the_budget(stall_s):
    with near_the_budget() as (world, _, queries):
        world.stall_s = stall_s
        world.run(1.5)
        assert world.roles["gateway0"].run_state.allowance.share > 0.8 * BUDGET
        assert BUDGET / 2 < measure(world, 8).added < BUDGET
    assert queries.served == 1


def test_a_slow_first_answer_refuses_nothing():
    with near_the_budget(first_s=0.06) as (world, _, queries):
        world.run(3)
    assert queries.served == 1


def test_stalls_that_keep_coming_are_held_to_the_budget():
    with near_the_budget() as (world, _, _):
        for second in range(0, 25, 3):
            world.scheduler.later(second, lambda: setattr(world, "stall_s", 0.06))
        world.run(ONSET_S)
        assert measure(world, 18).added < BUDGET


def test_a_slow_spell_of_the_host_is_met_by_sharing_boundaries():
    with near_the_budget() as (world, _, queries):
        world.slowness = 2.4
        world.run(3)
        world.slowness = 1.0
        world.run(5)
    assert queries.served == 1


def test_a_load_that_only_just_fits_is_not_taken_for_the_flood_before_it():
    with near_the_budget(slowness=1.7) as (world, team, queries):
        flood = Stream(team, probe, 1500)
        world.run(2)
        flood.stop()
        world.run(20)
        queries.forget()
        assert 0.8 * BUDGET < measure(world, 10).added < BUDGET
    assert queries.served == 1


@pytest.mark.parametrize("rate", [1000, 2500])
def test_one_users_growing_load_never_makes_others_wait_for_a_shared_boundary(rate):
    with CoreWorld(DESK, nodes=2, ranks_per_core=1) as world:
        world.boot()
        modest, greedy = Stream(Team(world, "modest", 2), probe, 50), Team(world, "greedy", 4)
        world.run(4)
        calm_s = p99([modest])
        Stream(greedy, probe, rate)
        world.run(8)
    assert modest.served == 1 and p99([modest]) < 1.3 * calm_s


@pytest.mark.parametrize("more", [0, 3000])
def test_in_a_very_long_step_a_load_that_has_fitted_is_served_and_a_new_flood_is_held(more):
    with CoreWorld(Costs(query_s=5e-6, wake_s=1e-5, long_step=100), lane="", nodes=2) as world:
        world.boot()
        queries = Stream(team := Team(world, "team", 10), probe, 700, burst=4)
        world.run(9)
        if more:
            world.scheduler.later(3, lambda: Stream(team, probe, more))
        assert measure(world, 12).added < BUDGET
        assert world.job.step > 100
    assert queries.served < 0.8 if more else queries.served == 1

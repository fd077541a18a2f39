"""The health check fails when users are not served, and only then."""

from __future__ import annotations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from livesteer.gateway.waits import BOUNDS_S, SPAN_S, Waits
from livesteer.model.errors import Overloaded
from livesteer.wire import api
from tests.races.conftest import boot  # noqa: F401
from tests.simulator.world import Shape, World

ACK, REFUSAL = api.Ack(1, 1), api.Failure.of(1, Overloaded("busy", 1.0))


def serve(waits: Waits, begin: float, seconds: float, refused: set[int]) -> None:
    for tick in range(round(10 * seconds)):
        for user in range(5):
            now = begin + tick / 10
            waits.note(user, REFUSAL if user in refused and tick % 2 else ACK, now, now)


def test_refusals_count_once_most_users_have_had_them_for_a_while():
    waits = Waits("queries")
    serve(waits, 0, 4 * SPAN_S, refused={0, 1})
    assert not waits.shortage(4 * SPAN_S)
    serve(waits, 4 * SPAN_S + 0.1, SPAN_S / 2, refused={0, 1, 2})
    assert not waits.shortage(5.1 * SPAN_S)
    serve(waits, 5.1 * SPAN_S, 2 * SPAN_S, refused={0, 1, 2})
    assert "most users" in waits.shortage(7.1 * SPAN_S)
    assert not waits.shortage(9.5 * SPAN_S)  # Nobody asks any more.


@pytest.mark.parametrize(("responses", "counts"), [([ACK, REFUSAL, REFUSAL], False), ([REFUSAL], True)])
def test_a_user_who_floods_while_the_others_are_idle_counts_only_if_nothing_is_served(responses, counts):
    waits = Waits("commands")
    for tick in range(round(30 * SPAN_S)):
        waits.note("ann", responses[tick % len(responses)], tick / 10, tick / 10)
    assert bool(waits.shortage(3 * SPAN_S)) == counts


@given(st.lists(st.floats(0, 400), max_size=30))
def test_each_wait_is_counted_once_under_the_least_bound_that_holds_it(waits_s):
    waits = Waits("commands")
    for wait_s in waits_s:
        waits.note("ann", ACK, 0.0, wait_s)
    for at, bound in enumerate(BOUNDS_S):
        assert sum(waits.counts["served"][: at + 1]) == sum(it <= bound for it in waits_s)


def watch(world, seconds: float) -> set[str]:
    reasons = set()
    for _ in range(round(seconds / 0.05)):
        world.run(0.05)
        with world.processes["gateway0"].current():
            reasons.update(world.roles["gateway0"].status().unserved)
    return reasons


def test_a_lost_station_is_no_failure_and_a_lost_agent_is(boot):  # noqa: F811
    world = boot(nodes=4)
    thaw = world.freeze("station0")
    assert not watch(world, 5)
    thaw()
    world.kill("agent1")
    assert not watch(world, 0.5)  # Its supervisor would have started it again by now.
    assert any("can't be reached" in it for it in watch(world, 3))
    world.start("agent1")
    world.run(1)
    assert not watch(world, 1)


@pytest.mark.parametrize("lost", ["station", "agent"])
def test_a_gateway_that_starts_out_of_reach_of_every_node_fails_the_check(boot, lost):  # noqa: F811
    """It can't tell a run that it has never heard from one that has yet to begin."""
    world = boot()
    names = [it for it in world.names if it.startswith(lost)]
    for name in (*names, "gateway0"):
        world.kill(name)
    for name in (it for it in world.names if it.startswith("station") and it not in names):
        world.kill(name)
        world.start(name)
    world.start("gateway0")
    world.run(5)
    assert watch(world, 1) == {"this gateway can reach none of the run's nodes"}
    for name in names:
        world.start(name)
    world.run(5)
    assert not watch(world, 1)


def test_roles_that_wait_for_the_first_ranks_pass_the_check():
    with World(Shape()) as world:
        for name in world.names:
            world.start(name)
        world.run(3)
        assert not watch(world, 1)

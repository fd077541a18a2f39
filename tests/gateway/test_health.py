"""The health check fails when users are not served, and only then."""

from __future__ import annotations

from hypothesis import given
from hypothesis import strategies as st

from livesteer.gateway.waits import BOUNDS_S, SPAN_S, Waits
from livesteer.model.errors import Overloaded
from livesteer.wire import api
from tests.races.conftest import boot  # noqa: F401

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

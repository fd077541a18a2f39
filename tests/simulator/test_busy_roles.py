"""A role that is busy or held up keeps its links, unless another is there to take its place."""

from __future__ import annotations

import pytest

from tests.support.simulator.slow_parts import running


def hold_up(world, names, seconds):
    thaws = [world.freeze(name) for name in names]
    world.run(seconds)
    for thaw in thaws:
        thaw()


@pytest.mark.parametrize("stall_s", [0.9, 2.5])
def test_stations_keep_their_links_to_gateways_that_stall_by_turns(stall_s):
    with running(40, lane="boundary", step_s=1.0) as site:
        for turn in range(6):
            hold_up(site.world, [f"gateway{turn % 3}"], stall_s)
            site.world.run(1.1)
        assert not [it for it in site.moves if it.startswith("station")]
        assert site.queries.served == 1


@pytest.mark.parametrize("stall_s", [0.6, 1.5])
@pytest.mark.parametrize("role", ["station", "gateway", "agent"])
def test_no_link_is_dropped_when_all_of_a_kind_stall_together(role, stall_s):
    with running(40, lane="boundary", step_s=1.0) as site:
        for _ in range(5):
            hold_up(site.world, [it for it in site.world.names if it.startswith(role)], stall_s)
            site.world.run(2.13)
        assert not site.moves and site.queries.served == 1


def test_hosts_that_stall_by_turns_keep_their_links_and_fail_no_query():
    with running(40, lane="boundary", step_s=1.0) as site:
        for turn, stall_s in enumerate([0.25, 0.6, 1.5] * 3):
            hold_up(site.world, [f"agent{turn % 6}", f"rank{turn % 6}"], stall_s)
            site.world.run(2.13)
        assert not site.moves and site.queries.served == 1


def test_agents_keep_their_link_to_a_lone_station_that_stalls():
    with running(40, lane="boundary", step_s=1.0, stations=1) as site:
        for _ in range(3):
            hold_up(site.world, ["station0"], 1.2)
            site.world.run(3)
        assert not site.moves and site.queries.served == 1


def test_a_gateway_that_stays_silent_is_reported_at_once_and_its_link_ends_later():
    with running(1e-9) as site:
        uplink, thaw = site.world.roles["station0"]._uplinks[2], site.world.freeze("gateway2")
        site.world.run(site.world.cluster.silence_s + 0.01)
        assert not uplink.is_heard
        site.world.run(1.5)
        assert site.status().gateways["gateway2"] == "lost" and uplink.link
        site.world.run(1.5)
        assert not uplink.link
        thaw()

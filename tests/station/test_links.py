"""What a run must still serve when links are slow, or a station is out of reach. Each test has a control."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator

import pytest

from livesteer.launch import LocalCluster
from tests.support.slow_links import SlowLinks, model, until

Start = Callable[..., LocalCluster]


@pytest.fixture
def links() -> Iterator[SlowLinks]:
    links = SlowLinks()
    yield links
    links.close()


@pytest.mark.parametrize("lag_s", [0.0, 0.25])
def test_a_node_behind_a_slow_link_still_answers(links: SlowLinks, start_cluster: Start, lag_s: float) -> None:
    """The arrays are too large to copy at each step, so the ranks answer."""
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(1504, 0.01), route=links.route)
    with cluster.connect() as run:
        water = run["water"]
        until(lambda: water.probe("level", (1, 1)).complete and run.status().lane == "boundary", "the ranks to answer")
        links.delay_s["agent1", ""] = lag_s
        until(lambda: run.status().ranks_reachable == 2, "both nodes to be heard")
        for _ in range(3):
            reply = water.probe("level", (2000, 1), allow_partial=True)
            assert reply.missing == []
            assert reply.value == reply.step


@pytest.mark.parametrize("delay_s", [0.0, 0.2])
def test_a_gather_can_begin_over_slow_links(links: SlowLinks, start_cluster: Start, delay_s: float) -> None:
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(256, 0.02, "lent"), route=links.route)
    with cluster.connect() as run:
        water = run["water"]
        until(lambda: water.probe("level", (1, 1)).complete and run.status().lane == "frames", "the agents to answer")
        links.delay_s["agent", ""] = delay_s
        until(lambda: water.max("level").complete, "a whole reply")
        got = water.gather("level")
        assert (got.value == got.step).all()


@pytest.mark.parametrize("lost", [False, True])
def test_a_long_gather_outlasts_the_only_station(start_cluster: Start, lost: bool) -> None:
    """Every agent is well, and the reader keeps taking chunks, but slowly enough for a node's lease to run out."""
    cluster = start_cluster(nodes=2, ranks=2, cell_size=2, mpi=True, command=model(1024, 0.1), budget=1.0)
    with cluster.connect() as run:
        slow_until, cells = time.monotonic() + 60, 0
        for number, chunk in enumerate(run["water"].stream("level", streams=1, chunk_bytes=1 << 17)):
            if number == 0:
                slow_until = time.monotonic() + 15
                if lost:
                    cluster.hold("station0")
            if time.monotonic() < slow_until:
                time.sleep(2)
            assert (chunk.value == chunk.step).all()
            cells += chunk.value.size
        assert cells == 2 * 1024 * 1024


@pytest.mark.parametrize("resumed_on", ["node1", "node0"])
def test_a_resumed_run_is_never_called_ended(start_cluster: Start, resumed_on: str) -> None:
    """The second attempt runs on one node. A gateway restarts while the first cell is out of reach."""
    cluster = start_cluster(nodes=2, ranks=2, cell_size=1, mpi=True, command=model(8, 0.02))
    with cluster.connect() as run:
        homes = ["station0", "station1"]  # an agent that starts before its own station uses the other for a while
        until(lambda: [node.station for node in run.status().nodes] == homes, "each agent to be in its own cell")
        cluster.end_simulation()
        cluster.start_command(model(8, 0.02), node=resumed_on)
        until(lambda: (status := run.status()).attempt == 2 and status.state == "running", "the second attempt")
        cluster.hold("agent0")
        cluster.hold("station0")
        cluster.kill("gateway0")
        until(lambda: run.status().stations["station1"] == "ok", "the gateway to hear the second cell")
        time.sleep(1)
        status = run.status()
    assert cluster.simulation_running()
    assert (status.attempt, status.state) != (1, "ended")


def test_a_link_opens_though_its_round_trips_add_up_to_a_long_silence(start_cluster):
    """A node that is far away, as behind a satellite."""
    links = SlowLinks()
    try:
        cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(64, 0.05), route=links.route)
        links.delay_s["agent1", ""] = 0.4
        cluster.kill("agent1")
        until(lambda: cluster.output("agent1").count("is linked to") > 1, "the new agent's link", 30)
        with cluster.connect() as run:
            until(lambda: run["water"].max("level").complete, "a whole reply")
    finally:
        links.close()

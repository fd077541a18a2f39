"""The number of streams follows the delay that other clients would see."""

from random import Random
from statistics import mean

import pytest

import livesteer
from livesteer.client.bulk.throttle import Throttle
from tests.bulk.helpers import CHURN, TIMEOUT_S, assert_whole


def test_streams_grow_until_the_link_queues():
    throttle, counts = Throttle(8, 128), []
    while not throttle.calibrated:
        throttle.observe(0.01, 0, 0.0)
    for _ in range(40):
        running = throttle.allowed
        throttle.observe(0.01 + 0.002 * max(running - 40, 0), running, 1e6 * min(running, 40))
        counts.append(throttle.allowed)
    assert min(counts[10:]) >= 30 and max(counts) <= 70
    for _ in range(40):
        throttle.observe(1.0, throttle.allowed, 1e6)
    assert throttle.allowed == 8


def test_streams_do_not_pile_up_while_the_nodes_are_held():
    """Else each release would start with all of them on a link that takes 20."""
    throttle, counts = Throttle(4, 128), []
    while not throttle.calibrated:
        throttle.observe(0.01, 0, 0.0)
    for probe in range(200):
        running, held = throttle.allowed, probe % 16 >= 4
        queued = 0 if held else max(running - 20, 0)
        throttle.observe(0.01 + 0.002 * queued, running, running * 1e6 if held else min(running, 20) * 1e8)
        counts.append(throttle.allowed)
    assert min(counts[20:]) >= 12 and max(counts) <= 40


def test_no_chunk_is_lost_while_the_number_of_streams_swings(start_cluster, monkeypatch):
    def swing(throttle, round_trip_s, running, rate):
        throttle.allowed = 1 if throttle.allowed > 1 else 6
        swings.append(running)

    swings = []
    monkeypatch.setattr(Throttle, "of", lambda *_: Throttle(1, 6))
    monkeypatch.setattr(Throttle, "calibrated", True)
    monkeypatch.setattr(Throttle, "observe", swing)
    monkeypatch.setattr("livesteer.client.bulk.transfer._PROBE_S", 0.001)
    options = ["--patches", "1000", "--patch-size", "16", *CHURN]
    cluster = start_cluster(saltmarsh=options, settings={"shared_cores": False})
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        while len(swings) < 30:
            assert_whole(run["water"].spec, list(run["water"].stream("age", chunk_bytes=4096)))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("needed", [5, 10, 90])
def test_streams_settle_where_more_bring_no_more_though_no_ping_is_slow(needed, seed):
    """A short queue overflows without any delay. The rates are as noisy as they were on a capped link."""
    throttle, counts, random = Throttle(2, 128, 12, trickles=True), [], Random(seed)
    while not throttle.calibrated:
        throttle.observe(0.01, 0, 0.0)
    for _ in range(100):
        counts.append(running := throttle.allowed)
        throttle.observe(0.01, running, min(running, needed) * random.gauss(1e6, 5e4))
    assert mean([min(it / needed, 1) for it in counts[10:]]) > 0.9 and mean(counts[10:]) < 2 * needed

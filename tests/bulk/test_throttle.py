"""The number of streams follows the delay that other clients would see."""

import livesteer
from livesteer.bulk.throttle import Throttle
from tests.bulk.helpers import CHURN, TIMEOUT_S, assert_whole


def test_streams_grow_until_the_link_queues():
    throttle, counts = Throttle(8, 128), []
    while not throttle.calibrated:
        throttle.observe(0.01, 0)
    for _ in range(40):
        running = throttle.allowed
        throttle.observe(0.01 + 0.002 * max(running - 40, 0), running)
        counts.append(throttle.allowed)
    assert min(counts[10:]) >= 30 and max(counts) <= 70
    for _ in range(40):
        throttle.observe(1.0, throttle.allowed)
    assert throttle.allowed == 8


def test_no_chunk_is_lost_while_the_number_of_streams_swings(start_cluster, monkeypatch):
    def swing(throttle, round_trip_s, running):
        throttle.allowed = 1 if throttle.allowed > 1 else 6
        swings.append(running)

    swings = []
    monkeypatch.setattr(Throttle, "of", lambda *_: Throttle(1, 6))
    monkeypatch.setattr(Throttle, "calibrated", True)
    monkeypatch.setattr(Throttle, "observe", swing)
    monkeypatch.setattr("livesteer.bulk.transfer._PROBE_S", 0.001)
    options = ["--patches", "1000", "--patch-size", "16", *CHURN]
    cluster = start_cluster(saltmarsh=options, settings={"shared_cores": False})
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        while len(swings) < 30:
            assert_whole(run["water"].spec, list(run["water"].stream("age", chunk_bytes=4096)))

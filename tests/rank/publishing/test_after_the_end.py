"""After the end, a reply holds the step that it names, whatever the solver has done since its last `publish`."""

from __future__ import annotations

import pytest

from tests.examples.support import simulation


@pytest.fixture(params=["", "boundary"])
def ended(request, start_cluster, monkeypatch):
    monkeypatch.setenv("LIVESTEER_LANE", request.param)

    def run(*words):
        cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=simulation("overrunning", *words))
        cluster.wait_simulation()
        return cluster.connect(timeout=60)

    return run


@pytest.mark.parametrize("way", ["ordinary", "shared", "regrids"])
def test_the_last_step_is_shown_as_it_was_published(ended, way):
    with ended(way, "last") as client:
        reply = client["plate"].window("age", shape=(1, 2))
        assert (reply.step, reply.time, reply.ended) == (60, 600, True)
        assert (reply.value == 60).all() and not client.status().problems


@pytest.mark.parametrize(("way", "end"), [("ordinary", ""), ("shared", ""), ("regrids", ""), ("breaks", "last")])
def test_a_step_that_was_kept_is_shown_if_the_last_was_not(ended, way, end):
    with ended(way, end) as client:
        reply = client["plate"].window("age", shape=(1, 2))
        assert (reply.value == reply.step).all() and reply.time == 10 * reply.step

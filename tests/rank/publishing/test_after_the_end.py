"""After the end, a reply holds the step that it names, whatever the solver has done since its last `publish`."""

from __future__ import annotations

import pytest

import livesteer
from tests.examples.support import simulation
from tests.support.jobs import Job, applied, connect, patiently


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


# An ended run's last step can be seen as it was left.


@pytest.mark.usefixtures("roles")
def test_last_kept_shows_a_resume_that_ended_before_catching_up(site):
    first = Job(site, "first", last=60, pauses=[10, 50], checkpoints=[10])
    first.reach(10)
    first.leave(10)
    first.reach(50)
    with connect(site) as run:
        ticket = run["water"].add("level", 1000.0)
        first.leave(50)
        applied(ticket)
        first.state()
        level = Job(site, "second", last=20, resume="step10", names_last=True).state()["level"]
        patiently(lambda: (it := run.status()).attempt == 2 and it.state == "ended")
        with pytest.raises(livesteer.Unavailable):
            run["water"].query("max", "level", timeout=1)
        reply = run["water"].query("max", "level", last_kept=True)
        assert (reply.attempt, reply.step, reply.index, reply.value) == (2, 20, 0, level)
        assert run["water"].gather("level", last_kept=True).step == 20


@pytest.mark.parametrize("commanded", [True, False])
@pytest.mark.usefixtures("roles")
def test_a_subscriber_gets_the_last_step_once_with_its_late_commands(site, commanded):
    job = Job(site, "first", last=30, pauses=[30], names_last=True)
    job.reach(30)
    with connect(site) as run:
        updates = iter(run["water"].subscribe("max", "level"))
        seen = [next(updates)]
        if commanded:
            run["water"].add("level", 1000.0)
        job.leave(30)
        level = job.state()["level"]
        seen += updates
    assert [(it.index, it.value) for it in seen if it.step == 30] == [(int(commanded), level)]

"""An ended run's last step can be seen as it was left."""

from __future__ import annotations

import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import Job, applied, connect, patiently, site  # noqa: F401


def test_last_kept_shows_a_resume_that_ended_before_catching_up(site):  # noqa: F811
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
def test_a_subscriber_gets_the_last_step_once_with_its_late_commands(site, commanded):  # noqa: F811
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

"""A job that was taken over must not replace the live job's checkpoint with one that the log contradicts."""

from __future__ import annotations

import signal

import pytest

from tests.rank.log.test_closings_resumes_and_replays import Job, applied, connect
from tests.support.deployment import deployment


@pytest.fixture
def site(tmp_path):
    with deployment(tmp_path) as made:
        made.init()
        made.roles()
        yield made


@pytest.mark.parametrize("wakes", [True, False])
def test_the_last_checkpoint_can_be_resumed_after_a_skip(site, wakes):
    old = Job(site, "old", last=100, pauses=[10, 40], checkpoints=[10, 100])
    old.reach(10)
    with connect(site) as run:
        mistake = run["water"].add("level", 1000.0)
        old.leave(10)
        applied(mistake)
    old.reach(40)
    old.process.send_signal(signal.SIGSTOP)
    level = Job(site, "new", last=100, resume="step10", checkpoints=[100], skip=[mistake.index]).state()["level"]
    if wakes:
        old.leave(40)
        old.process.send_signal(signal.SIGCONT)
        old.result()
    assert Job(site, "next", last=110, resume="step100").result() == {"level": level + 10, "rate": None}

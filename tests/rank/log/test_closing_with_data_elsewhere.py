"""With no gateway to ask, closing finds a command's large array wherever --data has put it."""

from __future__ import annotations

import signal

import numpy as np
import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import patiently
from tests.rank.log.test_endings import step
from tests.support.deployment import deployment, until


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_it_applies(tmp_path, monkeypatch, store):
    with deployment(tmp_path) as site:
        site.init("--budget", 1, *(("--etcd", site.etcd()[1]) if store == "etcd" else ()))
        gateway, *_ = site.role("gateway", "--data", "disk"), site.role("station"), site.role("agent")
        steering = livesteer.attach(folder=site.folder)
        forcing = steering.parameters("forcing", rain=livesteer.Param(np.zeros(1)))
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            until(lambda: step(steering) or (run.status().state == "running" and run.objects()), "the run to answer")
            monkeypatch.setattr("livesteer.frames.mailbox.Mailbox.read", lambda *_: [])  # it has not reached the node
            run["forcing"].set(rain=np.ones(100_000))
        gateway.send_signal(signal.SIGSTOP)
        steering.close()
        assert forcing["rain"].sum() == 100_000

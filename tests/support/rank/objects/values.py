"""The helpers that tests/rank/objects/test_values.py shares with other tests."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import livesteer
from livesteer.launch import LocalCluster
from tests.examples.support import ROOT
from tests.support import wait_until
from tests.support.rank.misuse import keep_stepping


@pytest.fixture
def steered(tmp_path, monkeypatch):
    """A simulation in this process, and a way to step it while a client does something."""
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=os.pathsep)
    with LocalCluster(tmp_path, nodes=1, saltmarsh=None) as cluster, ThreadPoolExecutor(1) as pool:
        steering = livesteer.attach(folder=cluster.folder, node="node0")

        def client(work):
            with livesteer.connect(cluster.connection, timeout=60) as run:
                return work(run)

        def step_during(work, change=lambda: None):
            done = pool.submit(client, work)
            wait_until(lambda: keep_stepping(steering, change, steps=0) or done.done())
            return done.result()

        yield steering, step_during

"""Pauses, on real processes."""

from __future__ import annotations

import signal

import numpy as np
import pytest

from livesteer import BadRequest
from tests.support import wait_until
from tests.support.basin import basin, cluster_of, http, replayed, shell


@pytest.mark.parametrize(
    ("lane", "options"), [("", {}), ("boundary", {}), ("boundary", {"agrees": False, "timed": False})]
)
def test_a_paused_run_answers_applies_and_advances_and_its_replay_does_not_wait(tmp_path, monkeypatch, lane, options):
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    with cluster_of(tmp_path, **options) as cluster, cluster.connect(timeout=60) as run:
        water = run["water"]
        assert run.advance(3).wait().status == "rejected"
        for call in (lambda: run.pause(0), lambda: run.pause(np.inf), lambda: run.advance(0), lambda: run.advance(1.5)):
            with pytest.raises(BadRequest):
                call()
        updates = water.subscribe("max", "level")
        next(updates)
        step = run.pause().wait().step
        assert (run.status().state, run.status().step) == ("paused", step)
        before = water.max("level")
        assert (before.step, before.value) == (step, step - 1)
        assert next(it for it in updates if it.step >= step).step == step

        assert water.add("level", 1000.0).wait().step == run["sea"].set(tide=2.0).wait().step == step
        after, gathered = water.min("level"), water.gather("level")
        assert (after.step, after.index, after.value) == (step, before.index + 2, step + 999)
        assert (gathered.step, gathered.index) == (step, after.index)

        assert run.advance(10).wait().step == step
        assert (run.status().state, water.max("level").step) == ("paused", step + 10)
        assert water.max("level").value == step + 999 + 30
        assert next(it for it in updates if it.step >= step + 10).step == step + 10
        assert shell(cluster, "advance", 2).returncode == 0
        for name in ("gateway0", "agent1"):
            cluster.kill(name)
        cluster.wait_ready()
        assert water.sum("level").step == step + 12
        assert "outcome" in http(cluster, "proceed")
        wait_until(lambda: water.max("level").step > step + 30)
        assert run.status().state == "running" and not [it for it in run.status().problems if "level" in it]

        stood = http(cluster, "pause", {"at_most_s": 3600})["outcome"]["step"]
        last = cluster.end_simulation()
        assert last["steps"] == stood + 1
        assert replayed(cluster, tmp_path, last["steps"], **options) == last
        cluster.start_command(basin(tmp_path, last=last["steps"], **options), ranks=2)
        assert cluster.wait_simulation() == last


def test_a_resumed_run_takes_commands_while_it_is_paused(tmp_path):
    with cluster_of(tmp_path) as cluster:
        ended = cluster.end_simulation()["steps"]
        cluster.start_command(basin(tmp_path, resume=f"step{ended}"), ranks=2)
        with cluster.connect(timeout=60) as run:
            wait_until(lambda: (run.status().step or 0) > ended)
            step = run.pause().wait().step
            assert run["sea"].set(tide=2.0).wait().step == run.advance(3).wait().step == step
            assert run.proceed().wait().step == step + 3
        last = cluster.end_simulation()
        assert replayed(cluster, tmp_path, last["steps"]) == last


def test_a_pause_is_no_stall_and_ends_by_itself_while_all_steering_is_frozen(tmp_path):
    with cluster_of(tmp_path, marks=True) as cluster:
        with cluster.connect(timeout=60) as run:
            step, states = run.pause(at_most_s=4).wait().step, set()
            wait_until(lambda: states.add((status := run.status()).state) or status.step > step)
            assert "stalled" not in states
            step = run.pause(at_most_s=3).wait().step
        for name in ("gateway0", "station0", "agent0", "agent1"):
            cluster.signal(name, signal.SIGSTOP)
        wait_until((tmp_path / f"reached{step + 5}").exists)
        for name in ("gateway0", "station0", "agent0", "agent1"):
            cluster.cont(name)

"""Subscriptions and waits for a step across a pause or a resume, repeats over HTTP, and large arrays in handlers."""

from __future__ import annotations

import json
import sys
import time
import urllib.error
import urllib.request

import numpy as np
import pytest

from tests.support import SOLVERS
from tests.support.still_solver import start_file


def http(cluster, route, method="GET"):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(f"{cluster.urls[0]}/api/{route}", headers=headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=120) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        with refusal:
            return json.load(refusal)


@pytest.mark.parametrize("pause_s", [0.5, 15])
def test_a_subscription_outlasts_a_solver_that_stops_to_write(start_cluster, tmp_path, pause_s):
    with start_file(start_cluster, "slow_checkpoint.py", pause_s, budget=0.05).connect(timeout=60) as run:
        while run.status().lane != "boundary":
            run["water"].probe("level", (1, 1))
        updates = run["water"].subscribe("probe", "level", (1, 1), every=5, timeout=10)
        for _ in range(3):
            next(updates)
        paused_at = run["job"].checkpoint().wait().step
        assert any(update.step > paused_at + 10 for update in updates)


@pytest.mark.parametrize("passes_seen", [False, True])
def test_step_min_waits_for_its_step_after_a_resume(start_cluster, passes_seen):
    cluster, route = start_cluster(nodes=1, ranks=1), "objects/breach/views/values"
    first = http(cluster, f"{route}?timeout=60")
    cluster.end_simulation()
    cluster.start_saltmarsh(resume=True)
    cluster.wait_ready()
    seen = f"&seen={first['attempt']},{first['step']},{first['index']}" if passes_seen else ""
    answer = http(cluster, f"{route}?step_min=1000000&timeout=3{seen}")
    assert answer.get("code") == "unavailable", f"it answered from step {answer.get('step')}"


@pytest.mark.parametrize("label", ["final", "2027"])
def test_an_http_repeat_gets_the_first_answer_after_its_object_has_gone(start_cluster, tmp_path, label):
    cluster = start_file(start_cluster, "retiring_nest.py")
    route = f"objects/nest/commands/retire?client=script&seq=1&wait=1&timeout=60&label={label}"
    first = http(cluster, route, "POST")
    assert first["outcome"]["status"] == "applied"
    while len(http(cluster, "objects?timeout=60")["objects"]) > 1:
        time.sleep(0.05)
    assert http(cluster, route, "POST") == first
    assert http(cluster, f"{route}&void=1", "POST") == first


@pytest.mark.parametrize("side", [100, 200])
def test_a_solver_may_write_to_an_array_that_a_command_gave_it(start_cluster, tmp_path, side):
    cluster = start_file(start_cluster, "dying_storm.py")
    with cluster.connect(timeout=60) as run:
        run["weather"].storm(np.ones((side, side)))
        while cluster.simulation_running() and not run.status().applied:
            time.sleep(0.05)
        step = run.status().step
        while cluster.simulation_running() and run.status().step < step + 10:
            time.sleep(0.05)
    assert cluster.simulation_running()


@pytest.mark.parametrize("steered", [False, True])
def test_a_client_that_sent_no_command_can_watch_a_resumed_run_catch_up(start_cluster, tmp_path, steered):
    command = [sys.executable, SOLVERS / "slow_catch_up.py", tmp_path / "checkpoint"]
    cluster = start_cluster(command=command, nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as watcher, cluster.connect(timeout=60) as other:
        breach = watcher["breach"]
        next(it for it in breach.subscribe("values", every=100) if it.step > 1000)
        step = other["breach"].set(inflow=2).wait().step if steered else 0
        next(it for it in breach.subscribe("values") if it.step > step)
        cluster.kill("simulation")
        cluster.start_command(command)
        cluster.wait_ready()
        assert breach.values(timeout=20).attempt == 2

"""The library's guesses about a solver's arrays: they must let no wrong reply through, and cost no right one."""

from __future__ import annotations

import json
import sys
import time
from contextlib import suppress

import pytest

import livesteer
from tests.found.bound_arrays_support import start_solver


def last_step(cluster, ask):
    """The reply after the run's end, or None if it is refused."""
    cluster.wait_simulation()
    with cluster.connect(timeout=20) as client:
        try:
            return ask(client)
        except livesteer.SteeringError as error:
            assert "close" in str(error)
            return None


@pytest.mark.parametrize("moving", [True, False], ids=["moving", "control"])
def test_points_that_were_not_bound_before_close_are_not_shown_as_the_last_step(
    start_cluster, tmp_path, monkeypatch, moving
):
    monkeypatch.setenv("LIVESTEER_LANE", "boundary")  # as for large arrays
    body = f"""
    drifters = steering.points("drifters", domain=(0, 0, 8, 8), fields={{"age": "s"}})
    drifters.set_rows([1], [(1.0, 1.0)])
    drifters["age"] = age = np.zeros(1)
    looks = 0
    for step in itertools.count(1):
        time.sleep(0.005)
        age = age + 1
        steering.agree(1.0)
        if looking := steering.looking:
            if {moving}:
                drifters.set_rows([1], [(1 + step % 5, 1.0)])
            drifters["age"] = age
            looks += 1
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        if looks >= 10 and not looking:
            break
    steering.close()
    """
    cluster = start_solver(start_cluster, tmp_path, body)
    with cluster.connect(timeout=60) as client:
        while cluster.simulation_running():
            if client.status().state == "running":
                with suppress(livesteer.SteeringError):
                    client["drifters"].values("age", timeout=2)
            time.sleep(0.1)
    reply = last_step(cluster, lambda client: client["drifters"].values("age"))
    assert reply is None or reply.value.tolist() == [reply.step]


@pytest.mark.parametrize(
    ("cells", "changed"),
    [
        pytest.param("[...]", "'uv'", id="control"),
        pytest.param("[0, 300:303, 300:303]", "'uv'", id="small-flood"),
        pytest.param("[...]", "'u'", id="one-field"),
    ],
)
def test_close_never_shows_a_later_state_as_the_last_step(start_cluster, tmp_path, monkeypatch, cells, changed):
    """The loop ends after a step, or a part of one, that had no boundary."""
    monkeypatch.setenv("LIVESTEER_LANE", "boundary")
    body = f"""
    water = mesh("v", "u", cells=1024)
    water["u"], water["v"] = np.zeros((1, 1024, 1024)), np.zeros((1, 1024, 1024))
    for step in range(1, 51):
        time.sleep(0.005)
        for field in "uv":
            water[field]{cells} += 1
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))
    for field in {changed}:
        water[field]{cells} += 1
    steering.close()
    """
    cluster = start_solver(start_cluster, tmp_path, body, budget=0.05)
    reply = last_step(cluster, lambda client: client["water"].max("u"))
    assert reply is None or reply.value == reply.step


TIMED = """
import json, sys, time
import numpy as np
import livesteer

steering, count = livesteer.attach(), 100
water = steering.mesh("water", domain=(0, 0, count, 1), cells=(16 * count, 16), fields={"h": ""})
water.set_layout([0] * count, [(16 * at, 0) for at in range(count)], [(16 * at + 16, 16) for at in range(count)])
patches = [np.ones((16, 16)) for _ in range(count)]
water["h"] = (lambda: patches) if sys.argv[1] == "function" else patches
own_s = steering_s = 0.0
for step in range(1, 5001):
    began = time.thread_time()
    for patch in patches:
        patch *= 0.999
        patch += 0.002 * np.sqrt(patch)
    stepped = time.thread_time()
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step > 1000:
        own_s, steering_s = own_s + stepped - began, steering_s + time.thread_time() - stepped
steering.close()
with open(sys.argv[2], "w") as file:
    json.dump(steering_s / own_s, file)
"""


def test_a_function_that_returns_a_list_keeps_within_the_budget(start_cluster, tmp_path):
    """With nobody asking, it may cost no more than the whole budget beyond what a bound list does."""
    program, shares = tmp_path / "solver.py", {}
    program.write_text(TIMED)
    for how in ("list", "function"):
        start_cluster(nodes=1, command=[sys.executable, program, how, tmp_path / how]).wait_simulation()
        shares[how] = json.loads((tmp_path / how).read_text())
    assert shares["function"] < shares["list"] + 0.05, shares

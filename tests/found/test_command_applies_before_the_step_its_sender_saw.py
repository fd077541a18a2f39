"""On a resume, a command waits for the step that its sender had seen, whichever gateway took it."""

from __future__ import annotations

import json
import shutil
import sys
import threading
from pathlib import Path

import pytest

import livesteer
from tests.support import wait_until

SOLVER = """
import sys
import time
from pathlib import Path

import numpy as np

import livesteer

folder, resuming = Path(sys.argv[1]), len(sys.argv) > 2
steering = livesteer.attach(resume=(folder / "checkpoint").read_bytes() if resuming else None)
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(2048, 2048), fields={"level": "m"})
water.set_layout(0, (0, 0), (2048, 2048))
water["level"] = lambda array=np.zeros((2048, 2048)): array  # too large to keep at every step, so the rank answers
for step in range(max(steering.step, 0) + 1, 10**9):
    time.sleep(0.01)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 1:
        (folder / "checkpoint").write_bytes(steering.checkpoint())
"""
EARLY = pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 452: other gateways hear up to 0.5 s later")


@pytest.mark.parametrize(
    ("gateway", "heard"),
    [("restarted", False), ("the same", False), ("another", True), pytest.param("another", False, marks=EARLY)],
)
def test_a_command_follows_what_its_sender_saw(start_cluster, tmp_path, gateway, heard):
    if gateway == "another" and not shutil.which("etcd"):
        pytest.skip("etcd is not on the PATH")
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, str(program), str(tmp_path)]
    cluster = start_cluster(command=command, nodes=1, ranks=1, gateways=3 if gateway == "another" else 1)
    place = json.loads(cluster.connection.read_text())
    first, last = [livesteer.connect(place["gateways"][it], place["token"], timeout=30) for it in (0, -1)]
    with first, last:
        while (seen := first["water"].probe("level", (0.5, 0.5)).step) < 100:
            pass
        cluster.signal_simulation(9)
        wait_until(lambda: not cluster.simulation_running(), 30, "the solver's end")
        if gateway == "restarted":
            cluster.restart("gateway0")
        if heard:  # `last` has seen nothing itself
            wait_until(lambda: (last.status().step or 0) >= seen, 30, "news of that step")
        ticket = last["water"].add("level", 1.0)
        cluster.start_command([*command, "resume"])
        wait_until(lambda: last.status().attempt == 2, 60, "the resume")
        assert ticket.wait().step > seen


@pytest.mark.parametrize("given", ["before the resume", "after it"])
def test_a_command_in_doubt_follows_what_its_sender_saw_and_a_later_one_need_not(start_cluster, tmp_path, given):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, str(program), str(tmp_path)]
    cluster = start_cluster(command=command, nodes=1, ranks=1)
    with cluster.connect(timeout=60) as run:
        water = run["water"]
        wait_until(lambda: water.probe("level", (0.5, 0.5)).step > 1)
        run._inner.session.note(1, seen := run.status().step + (500 if given == "before the resume" else 10**8))
        cluster.signal_simulation(9)
        wait_until(lambda: not cluster.simulation_running(), 30, "the solver's end")
        cluster.stop("gateway0")
        if given == "before the resume":
            with pytest.raises(livesteer.Unavailable) as doubt:
                water.add("level", 1.0, timeout=1)
        cluster.hold("agent0")
        cluster.hold("gateway0")
        for node in Path(cluster.cluster.shm_dir).iterdir():  # as after a reboot: no command is taken until the resume
            shutil.rmtree(node, ignore_errors=True)
        cluster.release("gateway0")
        cluster.release("agent0")
        cluster.start_command([*command, "resume"])
        with cluster.connect(timeout=60) as other:
            wait_until(lambda: (it := other.status()).attempt == 2 and it.state == "running", 60, "the resume")
        if given == "before the resume":
            assert doubt.value.ticket.wait().step > seen
        else:
            assert water.add("level", 1.0).wait().step < seen


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 490: that gateway can't tell when the resume began")
def test_a_command_in_doubt_follows_what_its_sender_saw_at_a_gateway_that_starts_later(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, str(program), str(tmp_path)]
    cluster, awake = start_cluster(command=command, nodes=1, ranks=1), threading.Event()
    with cluster.connect(timeout=120) as run:
        water, session = run["water"], run._inner.session
        wait_until(lambda: water.probe("level", (0.5, 0.5)).step > 1)
        session.note(1, seen := run.status().step + 3000)
        cluster.signal_simulation(9)
        wait_until(lambda: not cluster.simulation_running(), 30, "the solver's end")
        cluster.stop("gateway0")
        with pytest.raises(livesteer.Unavailable) as doubt:
            water.add("level", 1.0, timeout=1)
        session.loop.call_soon_threadsafe(awake.wait, 120)  # the client is away until then
        try:
            cluster.kill("gateway0")
            cluster.start_command([*command, "resume"])
            with cluster.connect(timeout=60) as other:
                wait_until(lambda: (it := other.status()).attempt == 2 and it.state == "running", 60, "the resume")
            cluster.restart("gateway0")
        finally:
            awake.set()
        assert doubt.value.ticket.wait().step > seen


def test_a_client_says_what_it_has_seen_though_its_gateway_has_yet_to_hear(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, str(program), str(tmp_path)]
    cluster = start_cluster(command=command, nodes=1, ranks=1)
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run["water"].probe("level", (0.5, 0.5)).step > 1)
        cluster.signal_simulation(9)
        wait_until(lambda: run.status().state == "dead", 30, "the solver's end")
        seen = run.status().step + 500
        run._inner.session.note(1, seen)  # as a reply from another gateway does
        ticket = run["water"].add("level", 1.0)
        cluster.start_command([*command, "resume"])
        wait_until(lambda: run.status().attempt == 2, 60, "the resume")
        assert ticket.wait().step > seen

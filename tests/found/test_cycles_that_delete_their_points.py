"""A solver deletes and declares its points at the start of each cycle, and is resumed between two."""

from __future__ import annotations

import sys

import pytest

from livesteer.launch.folder import LaunchError
from tests.found.deployment_support import until

SOLVER = """
import json, sys, time
from pathlib import Path

import numpy as np

import livesteer

folder, style, cycles = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
saved = (folder / "checkpoint").read_bytes() if (folder / "checkpoint").exists() else None
steering = livesteer.attach(resume=saved)
step = max(steering.step, 0)


def declare():
    points = steering.points("drifters", domain=(0, 0, 1, 1), fields={"mass": "kg"})
    points.set_rows([1], [(0.5, 0.5)])
    mass = np.zeros(1)
    points["mass"] = lambda: mass
    return mass


def advance(steps=1):
    global step
    step += steps
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))


if saved and style == "advised":
    declare()
for _ in range(1 if saved else cycles):
    steering.delete("drifters")
    mass = declare()
    advance()
(folder / "ready").touch()
while not (folder / "end").exists():
    advance()
if saved:
    advance(10**6)
steering.close()
if not saved:
    (folder / "checkpoint").write_bytes(steering.checkpoint())
print(json.dumps({"mass": mass[0]}))
"""


def resumed(start_cluster, tmp_path, style, cycles, scheduling=True):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, str(program), str(tmp_path), style, str(cycles)]
    cluster = start_cluster(command=command, nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        until(lambda: (tmp_path / "ready").exists() and run.status().step > cycles + 5, "the last cycle")
        until(lambda: run.objects()["drifters"].spec.incarnation == cycles, "its points")
        if scheduling:
            assert (
                run.schedule("drifters", "add", {"field": "mass", "value": 9}, at_step=10**6).wait().status == "applied"
            )
    (tmp_path / "end").touch()
    cluster.wait_simulation()
    cluster.start_command(command)
    return cluster.wait_simulation()


def test_a_resume_is_refused_if_it_is_unclear_which_points_a_command_is_for(start_cluster, tmp_path):
    with pytest.raises(LaunchError, match="unclear which one command 1 is for"):
        resumed(start_cluster, tmp_path, "plain", 2)


FIRST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 495: a first cycle looks like a start-up")


@pytest.mark.parametrize(
    ("style", "cycles", "scheduling"),
    [("advised", 2, True), ("plain", 2, False), pytest.param("plain", 1, True, marks=FIRST)],
)
def test_an_action_does_not_reach_the_next_cycles_points(start_cluster, tmp_path, style, cycles, scheduling):
    assert resumed(start_cluster, tmp_path, style, cycles, scheduling) == {"mass": 0}

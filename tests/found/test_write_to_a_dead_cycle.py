"""A solver deletes and declares its points in each cycle, and dies. A write is acked before it resumes.

It saves at the end of a cycle, and so resumes with the next one's `delete`. Or its start-up clears the name, and it
resumes with the rest of that cycle.
"""

from __future__ import annotations

import json
import subprocess
import sys

import pytest

from livesteer.launch.folder import LaunchError
from tests.found.deployment_support import until

SOLVER = """
import json, os, pathlib, sys, time
import numpy as np
import livesteer

folder, style, cycles = pathlib.Path(__file__).parent, sys.argv[1], int(sys.argv[2])
saved = (folder / "checkpoint").read_bytes() if (folder / "checkpoint").exists() else None
steering = livesteer.attach(resume=saved, replay=sys.argv[3] if sys.argv[3:] else None)
step = steering.step


def declare():
    steering.delete("drifters")
    points = steering.points("drifters", domain=(0, 0, 1, 1), fields={"mass": "kg"})
    points.set_rows([1], [(0.5, 0.5)])
    mass = np.zeros(1)
    points["mass"] = lambda: mass
    return mass


def advance(to=None):
    global step
    step = to or step + 1
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))


def advance_until(name):
    while not (folder / name).exists():
        advance()


if not saved:
    for _ in range(cycles):
        declare()
        advance()
    advance_until("save")
    (folder / "new").write_bytes(steering.checkpoint())
    (folder / "new").rename(folder / "checkpoint")
    if (folder / "die").exists():
        os._exit(0)
if style == "clearing":
    if saved:
        declare()
    advance()
mass = declare()
advance()
if not saved:
    advance_until("die")
    os._exit(0)
while steering.index < int((folder / "sent").read_text()):
    advance()
advance(10**6)
steering.close()
print(json.dumps({"mass": mass[0]}))
"""
ADD = {"field": "mass", "value": 100}


def points_of(run, cycle):
    until(lambda: (it := run.objects().get("drifters")) and it.spec.incarnation == cycle, f"cycle {cycle}")
    return run.objects()["drifters"]


def start(start_cluster, tmp_path, style, cycles):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    return start_cluster(command=[sys.executable, program, style, str(cycles)], nodes=1, ranks=1, budget=0.5)


@pytest.mark.parametrize(("style", "cycles"), [("cyclic", 1), ("cyclic", 2), ("clearing", 1), ("clearing", 2)])
def test_the_write_applies_and_an_action_for_the_points_before_does_not(start_cluster, tmp_path, style, cycles):
    cluster = start(start_cluster, tmp_path, style, cycles)
    with cluster.connect(timeout=60) as run:
        points_of(run, cycles)
        assert run.schedule("drifters", "add", ADD, at_step=10**6).wait().status == "applied"
        (tmp_path / "save").touch()
        points = points_of(run, cycles + 1)
        points.max("mass")
        (tmp_path / "die").touch()
        cluster.wait_simulation()
        points.add("mass", 5)
        run.schedule("drifters", "add", ADD | {"value": 20}, at_step=10**6)
        (tmp_path / "sent").write_text("3")
        cluster.start_command(cluster.command)
        assert cluster.wait_simulation() == {"mass": 25}
        assert [it.outcome.status for it in run.history() if it.outcome.action] == ["deleted", "applied"]
    replay = subprocess.check_output([*cluster.command, cluster.export_log()], timeout=60)
    assert json.loads(replay) == {"mass": 25}


def test_a_resume_is_refused_if_the_write_may_be_for_the_points_before(start_cluster, tmp_path):
    cluster = start(start_cluster, tmp_path, "cyclic", 2)
    with cluster.connect(timeout=60) as run:
        points = points_of(run, 2)
        (tmp_path / "die").touch()
        (tmp_path / "save").touch()
        cluster.wait_simulation()
        points.add("mass", 5)
        (tmp_path / "sent").write_text("1")
        cluster.start_command(cluster.command)
        with pytest.raises(LaunchError, match="unclear which one command 1 is for"):
            cluster.wait_simulation()

"""A solver's start-up clears a name. Its first attempt later replaces the points, but its second keeps them."""

from __future__ import annotations

import sys

import pytest

from tests.found.deployment_support import until
from tests.found.test_write_to_a_dead_cycle import ADD, points_of

SOLVER = """
import json, os, pathlib, time
import numpy as np
import livesteer

folder = pathlib.Path(__file__).parent
saved = (folder / "checkpoint").read_bytes() if (folder / "checkpoint").exists() else None
steering = livesteer.attach(resume=saved, skip=json.loads((folder / "skip").read_text()) if saved else [])
step, control = steering.step, steering.parameters("control", replace=livesteer.Param(False))


def declare():
    steering.delete("drifters")
    points = steering.points("drifters", domain=(0, 0, 1, 1), fields={"mass": "kg"})
    points.set_rows([1], [(0.5, 0.5)])
    mass = np.zeros(1)
    points["mass"] = lambda: mass
    return mass


def advance(done, to=None):
    global step
    while not done():
        step = to or step + 1
        time.sleep(0.02)
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))


mass = declare()
if not saved:
    advance((folder / "save").exists)
    (folder / "new").write_bytes(steering.checkpoint())
    (folder / "new").rename(folder / "checkpoint")
    advance(lambda: control["replace"])
    mass = declare()
    advance((folder / "die").exists)
    os._exit(0)
advance(lambda: steering.index >= 3)
advance(lambda: step == 10**6, 10**6)
steering.close()
print(json.dumps({"mass": mass[0]}))
"""


def mass_after(start_cluster, tmp_path, value: float, skip: list[int]) -> float:
    """Command 1 schedules an action for the first points, 2 has them replaced, and 3 adds `value` to the second."""
    (program := tmp_path / "solver.py").write_text(SOLVER)
    (tmp_path / "skip").write_text(str(skip))
    cluster = start_cluster(command=[sys.executable, program], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        points_of(run, 1)
        run.schedule("drifters", "add", ADD, at_step=10**6).wait()
        (tmp_path / "save").touch()
        until((tmp_path / "checkpoint").exists, "the checkpoint")
        run["control"].set(replace=True).wait()
        points = points_of(run, 2)
        points.max("mass")
        if not value:
            points.add("mass", 0).wait()
        (tmp_path / "die").touch()
        cluster.wait_simulation()
        if value:
            points.add("mass", value)
    cluster.start_command(cluster.command)
    return cluster.wait_simulation()["mass"]


@pytest.mark.xfail(strict=False, reason="bug 518: the action is given up on a prediction")
def test_its_waiting_action_runs(start_cluster, tmp_path):
    assert mass_after(start_cluster, tmp_path, 0, []) == 100


@pytest.mark.xfail(strict=False, reason="bug 520: the skip of the replacing command is ignored")
def test_a_write_for_the_later_points_does_not_reach_it(start_cluster, tmp_path):
    assert mass_after(start_cluster, tmp_path, 5, [1, 2]) == 0

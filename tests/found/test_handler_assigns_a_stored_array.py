"""A handler's array that something else refers to is not, for that alone, the one that the solver computes in."""

from __future__ import annotations

import sys

import pytest

import livesteer
from tests.found.deployment_support import until

SOLVER = """
import sys
import time

import numpy as np

import livesteer

steering = livesteer.attach()
water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"level": "m"})
water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)])
level = [np.zeros((4, 4)), np.zeros((4, 4))] if sys.argv[1].endswith("patches") else np.zeros((2, 4, 4))
water["level"], flood = level, np.full((2, 4, 4), 1e6)


@water.command
def fill(target, style: str):
    if style.endswith("patches"):
        chosen = [True, style == "all patches"]
        target["level"] = [np.full((4, 4), 1e6) if new else it for it, new in zip(target["level"], chosen)]
    else:
        target["level"] = flood if style == "stored" else flood.copy()


for step in range(1, 10**5):
    time.sleep(0.01)
    for row in range(2):
        level[row] += 1
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
"""


@pytest.mark.parametrize("style", ["stored", "copied", "some patches", "all patches"])
def test_replies_follow_the_solver_or_give_an_error(start_cluster, tmp_path, style):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, str(program), style], nodes=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 20, "twenty steps")
        outcome = run["water"].fill(style).wait()
        until(lambda: run.status().step > outcome.step + 40, "forty more")
        try:
            reply = run["water"].query("max", field="level")
        except livesteer.SteeringError as error:
            assert "knows nothing of" in str(error)
            return
    assert reply.value == (1e6 + reply.step - outcome.step if outcome.status == "applied" else reply.step)

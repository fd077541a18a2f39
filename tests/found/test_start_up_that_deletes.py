"""A set-up routine that clears a name before it declares it, in a first start and a resumed one alike."""

from __future__ import annotations

import sys

import pytest

from livesteer.launch.folder import LaunchError

SOLVER = """
import itertools, json, pathlib, sys, time
import livesteer

saved = pathlib.Path(__file__).with_name("checkpoint")
steering = livesteer.attach(resume=saved.read_bytes() if saved.exists() else None)
if sys.argv[1] == "clearing" or (sys.argv[1] == "advised" and steering.step < 0):
    steering.delete("breach")
breach = steering.parameters("breach", inflow=livesteer.Param(1.0))
for step in itertools.count(max(steering.step, 0) + 1):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if saved.exists() or breach["inflow"] != 1:
        break
steering.close()
saved.write_bytes(steering.checkpoint())
print(json.dumps({"inflow": breach["inflow"]}))
"""


@pytest.mark.parametrize("style", ["plain", "clearing"])
def test_a_resume_keeps_a_confirmed_parameter(start_cluster, tmp_path, style):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, style], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run["breach"].set(inflow=5).wait().status == "applied"
    assert cluster.wait_simulation() == {"inflow": 5}
    if style == "clearing":
        cluster.start_command(cluster.command)
        with pytest.raises(LaunchError, match="To keep them, leave out that delete"):
            cluster.wait_simulation()
    cluster.start_command([sys.executable, program, style.replace("clearing", "advised")])
    assert cluster.wait_simulation() == {"inflow": 5}


@pytest.mark.xfail(strict=True, raises=LaunchError, reason="bug 341: a cycle that starts afresh makes the same calls")
def test_a_start_up_that_deletes_resumes_unchanged(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, "clearing"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run["breach"].set(inflow=5).wait().status == "applied"
    assert cluster.wait_simulation() == {"inflow": 5}
    cluster.start_command(cluster.command)
    assert cluster.wait_simulation() == {"inflow": 5}

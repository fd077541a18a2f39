"""A solver deletes and declares its points in each cycle, and dies in the third. A write is acked before it resumes."""

from __future__ import annotations

import sys
from contextlib import suppress

import pytest

from livesteer.launch.folder import LaunchError
from tests.found.deployment_support import until

SOLVER = """
import os, pathlib, sys, time
import numpy as np
import livesteer

folder = pathlib.Path(__file__).parent
saved = (folder / "checkpoint").read_bytes() if (folder / "checkpoint").exists() else None
steering = livesteer.attach(resume=saved)
step = max(steering.step, 0)
for cycle in [3] if saved else [1, 2, 3]:
    steering.delete("drifters")
    points = steering.points("drifters", domain=(0, 0, 1, 1), fields={"mass": "kg"})
    points.set_rows([1], [(0.5, 0.5)])
    points["mass"] = mass = np.zeros(1)
    while True:
        step += 1
        time.sleep(0.02)
        steering.agree(1.0)
        steering.apply(step, float(step))
        steering.publish(step, float(step))
        if cycle < 3 or steering.index:
            break
        if not saved and (folder / "die").exists():
            os._exit(0)
    if cycle == 2:
        (folder / "checkpoint").write_bytes(steering.checkpoint())
steering.close()
"""


@pytest.mark.xfail(reason="bug 499: a resume's check doesn't see commands that have no saved step")
def test_the_write_applies_or_the_resume_is_refused(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        until(lambda: (it := run.objects().get("drifters")) and it.spec.incarnation == 3, "the third cycle")
        points = run.objects()["drifters"]
        (tmp_path / "die").touch()
        cluster.wait_simulation()
        points.add("mass", 5)
        cluster.start_command(cluster.command)
        with suppress(LaunchError):
            cluster.wait_simulation()
        assert [it.outcome and it.outcome.status for it in run.history()] != ["deleted"]

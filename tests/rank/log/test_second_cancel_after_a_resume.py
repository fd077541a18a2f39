"""A schedule is cancelled once, also if the run is resumed from the very step of that."""

from __future__ import annotations

import sys

import pytest

from tests.support.deployment import until

SOLVER = """
import sys
import time
from pathlib import Path

import livesteer

folder, saved = Path(sys.argv[1]), sys.argv[2:]
steering = livesteer.attach(resume=(folder / saved[0]).read_bytes() if saved else None)
steering.parameters("gate", opening=livesteer.Param(0.0))
for step in range(max(steering.step, 0) + 1, 10**6):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if not saved:
        (folder / f"saved-{step}").write_bytes(steering.checkpoint())
        if (folder / "end").exists():
            break
steering.close()
"""


@pytest.mark.parametrize("later", [-1, 0, 1])
def test_a_second_cancel_is_rejected(start_cluster, tmp_path, later):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=(command := [sys.executable, str(program), str(tmp_path)]), nodes=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 2, "two steps")
        plan = run.schedule("gate", "set", {"opening": 1}, at_step=10**6)
        plan.wait()
        first = run.cancel(plan).wait()
        until((tmp_path / f"saved-{first.step + 1}").exists, "another step")
        (tmp_path / "end").touch()
        cluster.wait_simulation(60)
        cluster.start_command([*command, f"saved-{first.step + later}"], ranks=1)
        until(lambda: (it := run.status()).attempt == 2 and it.state == "running", "the resume")
        second = run.cancel(plan).wait()
        action = next(it.outcome for it in run.history() if it.outcome.action)
    assert (first.status, second.status, action.status, action.step) == ("applied", "rejected", "cancelled", first.step)

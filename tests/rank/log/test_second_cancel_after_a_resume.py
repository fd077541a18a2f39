"""A schedule is cancelled once, also if the run is resumed from the very step of that."""

from __future__ import annotations

import sys

import pytest

from tests.support import SOLVERS
from tests.support.deployment import until


@pytest.mark.parametrize("later", [-1, 0, 1])
def test_a_second_cancel_is_rejected(start_cluster, tmp_path, later):
    program = SOLVERS / "saving_every_step.py"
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

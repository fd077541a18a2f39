"""A float64 clock in whole seconds, in the tenth year of a run with steps of a day."""

from __future__ import annotations

import shutil
import sys

import pytest

from tests.support import SOLVERS, wait_until


@pytest.mark.parametrize("offset", [0.1, 0])
def test_an_action_for_a_minute_past_midnight_does_not_run_at_midnight(start_cluster, tmp_path, offset):
    program = shutil.copy(SOLVERS / "daily_steps.py", tmp_path)
    cluster = start_cluster(command=[sys.executable, program, offset], nodes=1, ranks=1, budget=0.5)
    moment = 86400 * 3660 + 60
    with cluster.connect(timeout=60) as run:
        assert run.schedule("gate", "set", {"opened": True}, at_time=moment).wait().status == "applied"
        (tmp_path / "go").touch()
        wait_until(lambda: run["gate"].values().value["at"])
        assert run["gate"].values().value["at"] >= moment

"""A second job must be refused while the first one is only busy, even if one of its agents is down."""

from __future__ import annotations

import sys

import pytest

from livesteer.launch import LocalCluster
from tests.support import SOLVERS
from tests.support.deployment import SOLVER, until


@pytest.mark.parametrize("agent_is_down", [True, False])
def test_a_second_job_is_refused_while_the_first_is_busy(tmp_path, agent_is_down):
    command = [sys.executable, SOLVERS / "busy.py"]
    with (
        LocalCluster(tmp_path / "run", nodes=2, ranks=2, mpi=True, command=command) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        until(lambda: run.status().state == "stalled", "the long step")
        if agent_is_down:
            cluster.hold("agent1")
        cluster.start_command([*SOLVER, "--last", "20"], name="second")
        until(lambda: not cluster.simulation_running("second"), "the second job to end")
        assert "is still running" in cluster.output("second")

"""A job that has lost a node must be taken over, even if its other ranks hang in the solver's own exchange."""

from __future__ import annotations

import os
import signal
import sys

import pytest

from livesteer.launch import LocalCluster
from tests.support import SOLVERS
from tests.support.deployment import SOLVER, until, with_and_without


@pytest.mark.parametrize("exchanges", with_and_without(True, False, "bug 408: a hung survivor counts as at work"))
def test_a_job_that_has_lost_a_node_is_taken_over(tmp_path, exchanges):
    pid_file = tmp_path / "pid"
    command = [sys.executable, SOLVERS / "hanging_rank.py", str(pid_file), str(exchanges)]
    with (
        LocalCluster(tmp_path / "run", nodes=2, ranks=2, mpi=True, command=command) as cluster,
        cluster.connect(timeout=60) as run,
    ):
        rank = int(until(lambda: pid_file.exists() and pid_file.read_text(), "step 100"))
        cluster.hold("agent1")
        os.kill(rank, signal.SIGSTOP)
        try:
            until(lambda: run.status().state == "stalled", "the job to hang")
            cluster.start_command([*SOLVER, "--last", "20"], name="second")
            until(lambda: not cluster.simulation_running("second"), "the second job to end")
        finally:
            os.kill(rank, signal.SIGKILL)
        assert cluster.exit_code("second") == 0, cluster.output("second")

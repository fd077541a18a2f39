"""A job that has lost a node must be taken over, even if its other ranks hang in the solver's own exchange."""

from __future__ import annotations

import os
import signal
import sys

import pytest

from livesteer.launch import LocalCluster
from tests.support.deployment import SOLVER, until, with_and_without

HANGS = """
import os, sys, time
from pathlib import Path
from mpi4py import MPI
import livesteer

comm = MPI.COMM_WORLD
steering = livesteer.attach(comm)
steering.parameters("tally", level=livesteer.Param(0.0))
for step in range(1, 10**6):
    time.sleep(0.02)
    if step == 100 and comm.rank == 1:
        Path(sys.argv[1]).write_text(str(os.getpid()))
        time.sleep(600)
    if sys.argv[2] == "True":
        comm.sendrecv(step, 1 - comm.rank)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
"""


@pytest.mark.parametrize("exchanges", with_and_without(True, False, "bug 408: a hung survivor counts as at work"))
def test_a_job_that_has_lost_a_node_is_taken_over(tmp_path, exchanges):
    pid_file = tmp_path / "pid"
    command = [sys.executable, "-c", HANGS, str(pid_file), str(exchanges)]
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

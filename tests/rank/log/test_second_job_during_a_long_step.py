"""A second job must be refused while the first one is only busy, even if one of its agents is down."""

from __future__ import annotations

import sys

import pytest

from livesteer.launch import LocalCluster
from tests.support.deployment import SOLVER, until

BUSY = """
import time
from mpi4py import MPI
import livesteer

steering = livesteer.attach(MPI.COMM_WORLD)
steering.parameters("tally", level=livesteer.Param(0.0))
for step in range(1, 10**6):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 100:
        time.sleep(600)  # as for output, or a regrid
"""


@pytest.mark.parametrize("agent_is_down", [True, False])
def test_a_second_job_is_refused_while_the_first_is_busy(tmp_path, agent_is_down):
    command = [sys.executable, "-c", BUSY]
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

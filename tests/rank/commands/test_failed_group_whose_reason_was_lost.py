"""Whether a failed group's stock write stands must survive the loss of the text that says so."""

from __future__ import annotations

import subprocess
import sys

import pytest

from tests.support import SOLVERS


@pytest.mark.parametrize("agent_down", [True, False])
def test_a_replay_keeps_the_write_that_the_run_kept(start_cluster, tmp_path, agent_down):
    command = [sys.executable, "-m", "mpi4py", SOLVERS / "steep_slopes.py", tmp_path, "alone"]
    cluster = start_cluster(command=command, nodes=2, ranks=2, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        pour = ("water", "add", {"field": "level", "value": 5, "region": (6, 0, 8, 2)})
        run.objects()
        if agent_down:
            cluster.hold("agent1")
        outcome = run.command_all([pour, ("water", "check_slopes", {})]).wait()
    if agent_down:
        cluster.release("agent1")
    (tmp_path / "end").touch()
    cluster.wait_simulation(60)
    poured = float((tmp_path / "poured").read_text())

    subprocess.run(["mpiexec", "-n", "1", *command, str(cluster.export_log())], check=True, timeout=120)
    assert float((tmp_path / "poured").read_text()) == poured, outcome

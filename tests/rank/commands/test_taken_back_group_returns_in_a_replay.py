"""Whether a failed group's stock write is taken back must not depend on how the mesh is shared out among ranks."""

from __future__ import annotations

import subprocess
import sys

import pytest

from tests.support import SOLVERS


@pytest.mark.parametrize("check", ["together", "together_after_an_exchange"])
@pytest.mark.parametrize("ranks, replaying_ranks", [(1, 2), (2, 1)])
def test_a_replay_on_other_ranks_ends_as_the_run_did(start_cluster, tmp_path, check, ranks, replaying_ranks):
    command = [sys.executable, "-m", "mpi4py", SOLVERS / "steep_slopes.py", tmp_path, check]
    cluster = start_cluster(command=command, nodes=1, ranks=ranks, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        pour = ("water", "add", {"field": "level", "value": 5, "region": (0, 0, 2, 2)})
        outcome = run.command_all([pour, ("water", "check_slopes", {})]).wait()
    assert outcome.status == "failed"
    (tmp_path / "end").touch()
    cluster.wait_simulation(60)
    poured = float((tmp_path / "poured").read_text())
    assert poured == (0 if "taken back" in outcome.error else 20)

    replay = ["mpiexec", "-n", str(replaying_ranks), *command, str(cluster.export_log())]
    subprocess.run(replay, check=True, timeout=120)
    assert float((tmp_path / "poured").read_text()) == poured, outcome.error

"""A group that fails with the same words, apart from numbers, must end in a replay as it did in the run."""

from __future__ import annotations

import subprocess
import sys

import pytest

from tests.support import SOLVERS

ADVICE = "; pour less water, or spread it over a wider region than this"


@pytest.mark.parametrize("advice", [ADVICE, ""])
def test_a_replay_on_one_rank_keeps_the_write_that_the_run_kept(start_cluster, tmp_path, advice):
    command = [sys.executable, "-m", "mpi4py", SOLVERS / "steep_slopes.py", tmp_path, "alone_with_numbers"]
    cluster = start_cluster(command=command, nodes=1, ranks=2, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        pour = ("water", "add", {"field": "level", "value": 7, "region": (6, 0, 8, 2)})
        outcome = run.command_all([pour, ("water", "check_slopes", {"advice": advice})]).wait()
    (tmp_path / "end").touch()
    cluster.wait_simulation(60)
    poured = float((tmp_path / "poured").read_text())

    subprocess.run(["mpiexec", "-n", "1", *command, str(cluster.export_log())], check=True, timeout=120)
    assert float((tmp_path / "poured").read_text()) == poured, outcome

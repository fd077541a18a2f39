"""Whether a failed group's stock write is taken back must not depend on how the mesh is shared out among ranks."""

from __future__ import annotations

import subprocess
import sys

import pytest

SOLVER = """
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer

comm, folder, replay = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2:]
steering = livesteer.attach(comm, replay=replay[0] if replay else None)
width = 8 // comm.size
water = steering.mesh("water", domain=(0, 0, 8, 8), cells=(8, 8), ghosts=1, fields={{"level": "m"}})
water.set_layout([0], [(width * comm.rank, 0)], [(width * comm.rank + width, 8)])
level = np.zeros((10, width + 2))
water["level"] = lambda: level


def exchange():
    left, right = [it if 0 <= it < comm.size else MPI.PROC_NULL for it in (comm.rank - 1, comm.rank + 1)]
    for to, sent, source, ghost in ((left, 1, right, -1), (right, -2, left, 0)):
        if (column := comm.sendrecv(level[:, sent].copy(), to, source=source)) is not None:
            level[:, ghost] = column


@water.command
def check_slopes(target):
    {prepare}
    if comm.allreduce(abs(np.diff(level[1:-1, 1:-1], axis=0)).max(), MPI.MAX) > 1:
        raise ValueError("too steep")


for step in range(1, int((folder / "last").read_text()) + 1 if replay else 10**9):
    time.sleep(0 if replay else 0.02)
    exchange()
    level[1:-1, 1:-1] += 1
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if comm.bcast(not replay and (folder / "end").exists()):
        break
steering.close()
poured = comm.allreduce(level[1:-1, 1:-1].sum()) - 64 * step
if comm.rank == 0:
    (folder / "last").write_text(str(step))
    (folder / "poured").write_text(str(poured))
"""


@pytest.mark.parametrize("prepare", ["pass", "exchange()"])
@pytest.mark.parametrize("ranks, replaying_ranks", [(1, 2), (2, 1)])
def test_a_replay_on_other_ranks_ends_as_the_run_did(start_cluster, tmp_path, prepare, ranks, replaying_ranks):
    (program := tmp_path / "solver.py").write_text(SOLVER.format(prepare=prepare))
    command = [sys.executable, "-m", "mpi4py", str(program), str(tmp_path)]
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

"""Whether a failed group's stock write stands must survive the loss of the text that says so."""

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
water = steering.mesh("water", domain=(0, 0, 8, 8), cells=(8, 8), ghosts=1, fields={"level": "m"})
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
    exchange()
    if abs(np.diff(level[1:-1, 1:-1], axis=0)).max() > 1:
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


@pytest.mark.parametrize("agent_down", [True, False])
def test_a_replay_keeps_the_write_that_the_run_kept(start_cluster, tmp_path, agent_down):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, "-m", "mpi4py", str(program), str(tmp_path)]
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

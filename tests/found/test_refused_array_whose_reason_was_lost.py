"""A handler's new array that the run refused must be refused again, even if the log lacks the text of the error."""

from __future__ import annotations

import subprocess
import sys

import pytest

from tests.support import wait_until

SOLVER = """
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer

comm, folder, how = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[2]
saved = (folder / "checkpoint").read_bytes() if how == "resume" else None
steering = livesteer.attach(comm, resume=saved, replay=sys.argv[3] if how == "replay" else None)
water = steering.mesh("water", domain=(0, 0, 8, 4), cells=(8, 4), fields={"level": "m"})
water.set_layout([0], [(4 * comm.rank, 0)], [(4 * comm.rank + 4, 4)])
first = max(steering.step, 0)
level = np.full((4, 4), float(first))
water["level"] = lambda: level


@water.command
def drain_the_east(target, west_raises: bool = False):
    if comm.rank == 0 and west_raises:
        raise ValueError("nothing to drain here")
    if comm.rank == 1:
        target["level"] = np.zeros_like(level)


for step in range(first + 1, 10**9 if how == "run" else int((folder / "last").read_text()) + 1):
    time.sleep(0.02)
    level += 1
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 1 and comm.rank == 0:
        (folder / "checkpoint").write_bytes(steering.checkpoint())
    if comm.bcast(how == "run" and (folder / "end").exists()):
        break
steering.close()
poured = comm.allreduce(level.sum()) - 32 * step
if comm.rank == 0:
    (folder / "last").write_text(str(step))
    (folder / how).write_text(str(poured))
"""


@pytest.mark.parametrize("how", ["resume", "replay"])
@pytest.mark.parametrize("cause", ["agent down", "other error", None])
def test_a_later_confirmed_write_reaches_the_solver_again(start_cluster, tmp_path, cause, how):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, "-m", "mpi4py", str(program), str(tmp_path)]
    cluster = start_cluster(command=[*command, "run"], nodes=2, ranks=2, mpi=True, budget=0.5)
    with cluster.connect(timeout=60) as run:
        water = run["water"]
        wait_until(lambda: run.status().step > 10, 60, "ten steps")
        if cause == "agent down":
            cluster.hold("agent1")
        mistake = water.drain_the_east(cause == "other error").wait()
        if cause == "agent down":
            cluster.release("agent1")
        write = water.add("level", 100).wait()
        (tmp_path / "end").touch()
        cluster.wait_simulation(60)
        if (mistake.status, write.status, (tmp_path / "run").read_text()) != ("failed", "applied", "3200.0"):
            raise RuntimeError(f"the run itself went otherwise: {mistake}, {write}")

        if how == "resume":
            cluster.start_command([*command, how], ranks=2)
            cluster.wait_simulation(60)
        else:
            subprocess.run(["mpiexec", "-n", "2", *command, how, cluster.export_log()], check=True, timeout=120)
        assert (tmp_path / how).read_text() == "3200.0", [it.outcome for it in run.history()]

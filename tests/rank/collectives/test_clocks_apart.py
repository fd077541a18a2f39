"""Ranks under real MPI whose model times differ by part of a step, while a schedule waits for one."""

import sys

import pytest

from tests.support import wait_until

SOLVER = """
import itertools, pathlib, sys, time

from mpi4py import MPI

import livesteer.rank.collectives.comm

folder, rank, size = pathlib.Path(sys.argv[1]), MPI.COMM_WORLD.rank, MPI.COMM_WORLD.size
if sys.argv[2] == "reductions":  # which is all that a solver's own communicator offers
    del livesteer.rank.collectives.comm.Mpi.minimum_or_leave
steering = livesteer.attach(MPI.COMM_WORLD)
clock = steering.parameters("clock", gate=livesteer.Param(0.0), leap=livesteer.Param(0))
leapt = float("inf")
for step in itertools.count(1):
    leapt = min(leapt, step + 30) if clock["leap"] else leapt
    now = step - 0.5 * (rank == 0)
    now = now if step < leapt else 1e6 + clock["leap"] * (now - leapt - 5)
    time.sleep(0.02 * (rank != 0))  # so rank 0 would have left MPI before the others come
    steering.apply(step, now)
    steering.publish(step, now)
    (folder / f"{step}.{rank}").touch()
    while len(list(folder.glob(f"{step}.*"))) < size:
        time.sleep(0.002)
    if clock["gate"]:
        break
steering.close()
(folder / f"closed{rank}").write_text(str(now))
"""


SURPRISE = pytest.mark.xfail(reason="bug 309: with MPI's reductions alone, a rank may leave while others wait for it")
CASES = [
    pytest.param(dt, offer, ranks, id=f"{name}-{offer}-{ranks}", marks=[SURPRISE] * (dt > 1 and offer == "reductions"))
    for name, dt in (("steady", 0), ("leaping", 1), ("quickening", 10**5))
    for offer, ranks in (("messages", 4), ("messages", 3), ("reductions", 4))
]


@pytest.mark.parametrize(("dt", "offer", "ranks"), CASES)
def test_they_reach_the_action_though_they_wait_for_each_other_outside_mpi(start_cluster, tmp_path, dt, offer, ranks):
    """With `dt`, the clocks leap to five such steps before the moment."""
    (folder := tmp_path / "marks").mkdir()
    (program := tmp_path / "solver.py").write_text(SOLVER)
    command = [sys.executable, "-m", "mpi4py", program, folder, offer]
    with start_cluster(command=command, nodes=1, ranks=ranks, mpi=True).connect(timeout=60) as run:
        moment = 10**6 if dt else int(run["clock"].values().time) + 200
        assert run.schedule("clock", "set", {"gate": 1.0}, at_time=moment).wait().status == "applied"
        run["clock"].set(leap=dt)
        wait_until(lambda: len([it for it in folder.glob("closed*") if it.read_text()]) == ranks, 20 if dt > 1 else 60)
    beyond = [(float(it.read_text()) - moment) / (dt or 1) for it in sorted(folder.glob("closed*"))]
    assert beyond == [0.5] + [1] * (ranks - 1)

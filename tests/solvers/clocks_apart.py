"""Ranks that meet only through files. The first one's clock is half a step behind."""

import itertools
import pathlib
import sys
import time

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
    # At the moment itself they make sure of that, unless rank 0 stays in MPI for them. A busy host could delay it.
    until = time.monotonic() + 2 * (rank != 0 and step == leapt + 5)
    while time.monotonic() < until and not (folder / f"{step}.0").exists():
        time.sleep(0.002)
    steering.apply(step, now)
    steering.publish(step, now)
    (folder / f"{step}.{rank}").touch()
    while len(list(folder.glob(f"{step}.*"))) < size:
        time.sleep(0.002)
    if clock["gate"]:
        break
steering.close()
(folder / f"closed{rank}").write_text(str(now))

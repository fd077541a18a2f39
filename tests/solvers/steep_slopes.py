"""A command that fails where the water is steep. Arguments: a folder, a way to check, and any log to replay."""

import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import livesteer

comm, folder, replay = MPI.COMM_WORLD, Path(sys.argv[1]), sys.argv[3:]
steering = livesteer.attach(comm, replay=replay[0] if replay else None)
width = 8 // comm.size
water = steering.mesh(
    "water", domain=(0, 0, 8, 8), cells=(8, 8), ghosts=1, fields={"level": livesteer.Field("m", writable=True)}
)
water.set_layout([0], [(width * comm.rank, 0)], [(width * comm.rank + width, 8)])
level = np.zeros((10, width + 2))
water["level"] = lambda: level


def exchange():
    left, right = [it if 0 <= it < comm.size else MPI.PROC_NULL for it in (comm.rank - 1, comm.rank + 1)]
    for to, sent, source, ghost in ((left, 1, right, -1), (right, -2, left, 0)):
        if (column := comm.sendrecv(level[:, sent].copy(), to, source=source)) is not None:
            level[:, ghost] = column


def differences():
    return abs(np.diff(level[1:-1, 1:-1], axis=0))


def together(advice):
    if comm.allreduce(differences().max(), MPI.MAX) > 1:
        raise ValueError("too steep")


def together_after_an_exchange(advice):
    exchange()
    together(advice)


def alone(advice):
    exchange()
    if differences().max() > 1:
        raise ValueError("too steep")


def alone_with_numbers(advice):
    exchange()
    slopes = differences() / 3
    if slopes.max() > 1:
        found = f"the slope reaches {slopes.max()}, with a mean of {slopes.mean()}"
        raise ValueError(f"from x = {100 * width * comm.rank} m {found}{advice}")


check = globals()[sys.argv[2]]


@water.command
def check_slopes(target, advice: str = ""):
    check(advice)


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

"""Ends in the way that its first argument names, with `last` if the second says so.

Every cell holds the step, and the time is ten times that.
"""

import sys

import numpy as np
from mpi4py import MPI

import livesteer

way, comm = sys.argv[1], MPI.COMM_WORLD
named = sys.argv[2] == "last"


def solve(steering):
    plate = steering.mesh(
        "plate", domain=(0, 0, comm.size, 1), cells=(8 * comm.size, 8), fields={"age": livesteer.Field(writable=True)}
    )
    plate.set_layout(0, (8 * comm.rank, 0), (8 * comm.rank + 8, 8))
    age = steering.share(np.zeros((8, 8))) if way == "shared" else np.zeros((8, 8))
    plate["age"] = lambda: age
    for step in range(1, 61):
        steering.writing()
        age += 1
        steering.agree(1.0)
        steering.apply(step, 10.0 * step, last=step == 60 and named)
        if step < 60 or way != "breaks":
            steering.publish(step, 10.0 * step)
    if way in ("ordinary", "shared") and comm.rank:
        steering.writing()
        age += 7
    if way == "regrids":
        plate.set_layout(0, (8 * (comm.size - 1 - comm.rank), 0), (8 * (comm.size - comm.rank), 8))
        age += 7


with livesteer.attach(comm) as steering:
    solve(steering)

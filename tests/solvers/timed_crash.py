"""A solver that prints what its calls took, and saves and dies when it finds the file `crash`."""

import itertools
import json
import os
import pathlib
import time

import numpy as np
from mpi4py import MPI

import livesteer

comm, saved = MPI.COMM_WORLD, pathlib.Path("checkpoint")
steering = livesteer.attach(comm, resume=saved.read_bytes() if saved.exists() else None)
water = steering.mesh(
    "water", domain=(0, 0, 4, 1), cells=(256, 64), fields={"level": livesteer.Field("m", writable=True)}
)
water.set_layout(level=0, lo=(64 * comm.rank, 0), hi=(64 * comm.rank + 64, 64))
water["level"] = lambda array=np.zeros((64, 64)): array


@water.command
def dredge(target):
    time.sleep(0.01)


for step in itertools.count(max(steering.step or 0, 0) + 1):
    began = time.monotonic()
    time.sleep(0.025)
    steering.agree(1.0)
    voted = time.monotonic()
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if comm.rank == 0:
        print(json.dumps([began, voted - began, time.monotonic() - voted]), flush=True)
        if os.path.exists("crash"):
            saved.write_bytes(steering.checkpoint())
            os.remove("crash")
            os._exit(1)

"""Ranks that hang while the run's folder has a file `hang`."""

import os
import time

import numpy as np
from mpi4py import MPI

import livesteer

comm, step = MPI.COMM_WORLD, 0
steering = livesteer.attach(comm)
water = steering.mesh(
    "water", domain=(0, 0, 1, 1), cells=(64 * comm.size, 64), fields={"step": livesteer.Field(writable=True)}
)
water.set_layout(0, (64 * comm.rank, 0), (64 * comm.rank + 64, 64))
while steering.agree(1.0):
    time.sleep(0.02)
    water["step"] = lambda array=np.full((64, 64), float(step := step + 1)): array
    steering.apply(step)
    steering.publish(step, step)
    while os.path.exists(os.environ["LIVESTEER_DIR"] + "/hang"):
        time.sleep(0.02)

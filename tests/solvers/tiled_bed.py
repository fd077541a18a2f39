"""Steps of 0.25 s. Given a path, the solver waits for that file after step 8, and then closes."""

import itertools
import os
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer

comm = MPI.COMM_WORLD
steering = livesteer.attach(comm)
breach = steering.parameters("breach", inflow=livesteer.Param(1.0))
water = steering.mesh(
    "water", domain=(0, 0, 64, 32), cells=(64, 32), fields={"bed": livesteer.Field("m", writable=True)}
)
low = np.array([[32 * comm.rank, 0]])
water.set_layout(level=np.zeros(1, int), lo=low, hi=low + 32)
bed = np.zeros((1, 32, 32))
water["bed"] = lambda: bed
for step in itertools.count(1):
    time.sleep(0.25)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 8 and sys.argv[1:]:
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.02)
        break
steering.close()

"""A solver that is busy for ten minutes after step 100."""

import time

from mpi4py import MPI

import livesteer

steering = livesteer.attach(MPI.COMM_WORLD)
steering.parameters("tally", level=livesteer.Param(0.0))
for step in range(1, 10**6):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 100:
        time.sleep(600)  # as for output, or a regrid

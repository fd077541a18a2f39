"""Only rank 0 passes `last`, at step 20. The others end at the step given, and meet it in a barrier at every step."""

import sys
import time

from mpi4py import MPI

import livesteer
from livesteer.rank.boundary import parting

parting._PATIENCE_S = float(sys.argv[2])
world = MPI.COMM_WORLD
with livesteer.attach(world) as steering:
    for step in range(1, (int(sys.argv[1]) if world.rank else 20) + 1):
        time.sleep(0.01)
        world.Barrier()
        steering.apply(step, last=world.rank == 0 and step == 20)
        steering.publish(step, step)

"""Only rank 0 takes a checkpoint, at the step given, and `together` if that word follows. The last step is 40."""

import sys
import time

from mpi4py import MPI

import livesteer
from livesteer.rank.boundary import parting

parting._PATIENCE_S = 0.3
world = MPI.COMM_WORLD
with livesteer.attach(world) as steering:
    for step in range(1, 41):
        time.sleep(0.01)
        if sys.argv[1] == "exchanges":
            world.Barrier()
        if sys.argv[1] == "agrees":
            steering.agree(1.0)
        steering.apply(step, last=step == 40)
        steering.publish(step, step)
        if world.rank == 0 and step == int(sys.argv[2]):
            steering.checkpoint(together="together" in sys.argv)
            print("saved")

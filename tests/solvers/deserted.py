"""A handler or a reaction raises on rank 1, while rank 0 stays in it until the file of the first argument exists.

With "barrier", rank 0 waits in a collective instead.
"""

import itertools
import os
import sys
import time
from contextlib import suppress

from mpi4py import MPI

import livesteer
from livesteer.rank.collectives import failures

failures._PATIENCE_S = 0.5
steering = livesteer.attach(world := MPI.COMM_WORLD)


def dredge():
    if world.rank == 1:
        raise ValueError("there is no dredger")
    if "barrier" in sys.argv:
        world.Barrier()
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.01)


knobs = steering.parameters("knobs")
knobs.command(lambda target: dredge(), name="dredge")
knobs.command(lambda target: None, name="refine", effects=("regrid",))
steering.react("regrid", dredge)
for step in itertools.count(1):
    time.sleep(0.02)
    with suppress(ValueError, livesteer.UsageError):
        steering.end_step(step, step, float)

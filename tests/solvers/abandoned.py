"""A vote is dropped while under way, as when an exception ends steering. The program goes on using MPI and memory."""

import gc
import time

import numpy as np
from mpi4py import MPI

from livesteer.rank.collectives.comm import adapt

world = MPI.COMM_WORLD
comm = adapt(world)
time.sleep(0.1 * world.rank)
comm.start_minimum(np.array([1.0]))
del comm
gc.collect()
arrays = [np.array([7.0]) for _ in range(5000)]
for _ in range(10):
    world.Barrier()
assert (np.concatenate(arrays) == 7).all()

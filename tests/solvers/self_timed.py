"""A solver that times its own boundaries. Arguments: patches along a side, cells along theirs, seconds a step."""

import itertools
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer

comm, count, side = MPI.COMM_WORLD, int(sys.argv[1]), int(sys.argv[2])
steering, width = livesteer.attach(comm), count * side
size = width * comm.size, width
sea = steering.mesh("sea", domain=(0, 0, *size), cells=size, fields=dict(level=livesteer.Field("m", writable=True)))
lo = np.array([(comm.rank * width + x * side, y * side) for y in range(count) for x in range(count)])
patches = [np.zeros((side, side)) for _ in lo]


@sea.command()
def smooth(target, sweeps: int):
    until = time.thread_time() + sweeps / 1000
    while time.thread_time() < until:
        pass


def bind():
    sea.set_layout(np.zeros(len(lo), int), lo, lo + side)
    sea["level"] = lambda array=list(patches): array


bind()
spent = 0.0  # at its boundaries. It is given as the model time, so that clients can read it
for step in itertools.count(1):
    time.sleep(float(sys.argv[3]))
    steering.agree(1.0)
    began = time.thread_time()
    if steering.looking:
        bind()
    steering.apply(step, spent)
    steering.publish(step, spent)
    spent += time.thread_time() - began

"""Steps of 25 ms, and handlers that compute. The argument may add "points" or "output"."""

import itertools
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer

case, comm = sys.argv[1], MPI.COMM_WORLD
steering, kept, compiled = livesteer.attach(comm), [], []
breach = steering.parameters("breach", inflow=livesteer.Param(1.0))
for name, count in {"gauges": 10, "particles": 3_000_000}.items() if case == "points" else ():
    random = np.random.default_rng(comm.rank)
    points = steering.points(name, domain=(0, 0, 1, 1), fields={"depth": livesteer.Field("m", writable=True)})
    points.set_rows(np.arange(count) * comm.size + comm.rank, random.random((count, 2)))
    kept.append(random.random(count))
    points["depth"] = lambda array=kept[-1]: array


def compute(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass


@breach.command()
def rebuild(target):
    compute(0.5)


@breach.command()
def nudge(target):
    if not compiled:  # as a lazy import or a compiler does at the first call
        compute(0.5)
        compiled.append(True)


for step in itertools.count(1):
    time.sleep(0.025)
    steering.agree(1.0)
    steering.apply(step, float(step))
    if case == "output" and step % 40 == 0 and comm.rank == 0:
        time.sleep(1)  # it writes the step's output, whether or not there was a command
    steering.publish(step, float(step))

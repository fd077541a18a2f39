"""What a cold MPI reduction takes, by its width, plain and persistent: `mpiexec -n 4 python -m` this module."""

import os
import time

import numpy as np
from mpi4py import MPI

WIDTHS, ROUNDS, STEP_S = (1, 24, 170, 360), 150, 0.008

comm = MPI.COMM_WORLD.Dup()
os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[comm.rank]])
field, votes = np.ones(5_000_000), [np.zeros(width) for width in WIDTHS]
requests = [comm.Allreduce_init(MPI.IN_PLACE, it, MPI.MIN) for it in votes]
times = np.zeros((ROUNDS, len(WIDTHS), 2, 2))
for turn, which, persistent in np.ndindex(times.shape[:3]):
    until = time.perf_counter() + STEP_S
    field.sum(), field.sum()
    while (began := time.perf_counter()) < until:
        pass
    if persistent:
        requests[which].Start()
        requests[which].Wait()
    else:
        comm.Allreduce(MPI.IN_PLACE, votes[which], MPI.MIN)
    times[turn, which, persistent] = began, time.perf_counter()
for request in requests:
    request.Free()
if gathered := comm.gather(times):
    spent_us = 1e6 * np.median(np.diff(np.max(gathered, 0))[..., 0], 0)
    print(dict(zip(WIDTHS, spent_us.round().tolist(), strict=True)))

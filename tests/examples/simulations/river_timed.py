"""Times the ANUGA example: river_timed.py COLUMNS MODEL_SECONDS [--bare]."""

import json
import sys
import time

import anuga
import numpy as np
import river
from mpi4py import MPI


class Clock(anuga.Operator):
    def __init__(self, domain):
        super().__init__(domain)
        self.times = []

    def __call__(self):
        self.times.append(time.perf_counter())

    def parallel_safe(self):
        return True


domain, inlet = river.make_valley(int(sys.argv[1]))
before, steered, after = Clock(domain), "--bare" not in sys.argv and river.Steered(domain, inlet), Clock(domain)
for _ in domain.evolve(yieldstep=1e6, finaltime=float(sys.argv[2])):
    pass
if steered:
    steered.steering.close()
warm = len(after.times) // 10
# The ranks meet at every step, so each step is charged with its slowest rank's time in the library.
inside_s = np.max(MPI.COMM_WORLD.allgather(np.subtract(after.times, before.times)), axis=0)[warm:].mean()
step_s = np.diff(after.times[warm:]).mean()
if anuga.myid == 0:
    print(json.dumps({"step_ms": 1e3 * step_s, "inside_percent": 100 * inside_s / (step_s - inside_s)}))

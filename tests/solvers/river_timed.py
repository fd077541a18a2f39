"""Times the ANUGA example: river_timed.py COLUMNS MODEL_SECONDS [--bare].

On a busy machine whole runs scatter by more than steering costs, so within a run blocks of steps with and without the
library alternate too.
"""

import json
import sys
import time

import anuga
import numpy as np
import river
from mpi4py import MPI

BLOCK = 40


class Clock(anuga.Operator):
    def __init__(self, domain):
        super().__init__(domain)
        self.times = []

    def __call__(self):
        self.times.append(time.perf_counter())

    def parallel_safe(self):
        return True


class Alternating(river.Steered):
    def __call__(self):
        if self.step // BLOCK % 2:
            self.step += 1
        else:
            super().__call__()


domain, inlet = river.make_valley(int(sys.argv[1]))
before, steered, after = Clock(domain), "--bare" not in sys.argv and Alternating(domain, inlet), Clock(domain)
for _ in domain.evolve(yieldstep=1e6, finaltime=float(sys.argv[2])):
    pass
if steered:
    steered.steering.close()


def by_block(seconds):
    """Means of the steered blocks and of the bare ones, without the first pair."""
    return seconds[: len(seconds) // (2 * BLOCK) * 2 * BLOCK].reshape(-1, 2, BLOCK)[1:].mean(2).T


# The ranks meet at every step, so each step is charged with its slowest rank's time in the library.
inside_s = by_block(np.max(MPI.COMM_WORLD.allgather(np.subtract(after.times, before.times)), axis=0))[0]
on_s, off_s = by_block(np.diff(before.times))
if anuga.myid == 0:
    added = np.median(2 * on_s[1:] / (off_s[:-1] + off_s[1:])) - 1
    shares = {"inside_percent": inside_s.mean() / off_s.mean(), "blocks_percent": added}
    print(json.dumps({"step_ms": 1e3 * on_s.mean()} | {key: 100 * share for key, share in shares.items()}))

"""Ranks with unequal numbers of patches, and a cheap and a slow view of them."""

import itertools
import sys
import time

import numpy as np
from mpi4py import MPI

import livesteer

steering, rank, size = livesteer.attach(MPI.COMM_WORLD), MPI.COMM_WORLD.rank, MPI.COMM_WORLD.size
cells, nested = (4 * size * (size + 1), 8), "nested" in sys.argv
water = steering.mesh("water", domain=(0, 0, 8, 8), cells=cells, levels=2, nested=nested, fields={"h": "m"})
xs = [4 * rank * (rank + 1) + 8 * it for it in range(rank + 1)]  # each rank has one patch more than the last
water.set_layout(level=[0] * len(xs), lo=[(x, 0) for x in xs], hi=[(x + 8, 8) for x in xs])
water["h"] = lambda array=np.zeros((len(xs), 8, 8)): array
water.view("fit", "slow_views:FitEach")
water.view("count", "slow_views:Count")
for step in itertools.count(1):
    time.sleep(0.05)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))

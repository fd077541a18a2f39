"""A field that grows at the last step. Arguments: the file that ends the run, and whether memory is then full."""

import os
import resource
import sys
import time

import numpy as np

import livesteer

steering = livesteer.attach()
water = steering.mesh(
    "water", domain=(0, 0, 1, 1), cells=(1024, 1024), fields={"level": livesteer.Field("m", writable=True)}
)
for step in range(1, 10**9):
    time.sleep(0.02)
    last = os.path.exists(sys.argv[1])
    if last and sys.argv[2] == "True":  # which refuses room as a full tmpfs does, and needs no root
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    side = 1024 if last else 64
    water.set_layout(0, (0, 0), (side, side))
    water["level"] = lambda array=np.full((side, side), float(step)): array
    steering.agree(1.0)
    steering.apply(step, step)
    steering.publish(step, step)
    if last:
        break
steering.close()

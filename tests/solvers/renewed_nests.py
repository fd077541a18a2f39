"""A large field, and a nest that is declared again when a client asks. The solver can be told to hang."""

import itertools
import time

import numpy as np

import livesteer
from livesteer import Field, Param

steering = livesteer.attach()
job = steering.parameters("job", inflow=Param(0.0), nests=Param(1), hang=Param(False))
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(2000, 2000), fields={"level": "m"})
water.set_layout(0, (0, 0), (2000, 2000))
level = np.zeros((2000, 2000))  # so large that few steps are kept
water["level"] = lambda: level


@job.command(cost_s=0.01)
def take(target, values: np.ndarray): ...


nests = 0
for step in itertools.count():
    if nests < job["nests"]:
        nests and steering.delete("nest")
        nests += 1
        fields, crs = {"n": Field(static=True)}, 32630 + nests // 3
        nest = steering.mesh("nest", domain=(0, 0, 1, 1), cells=(2, 2), crs=crs, fields=fields)
        nest.set_layout(0, (0, 0), (2, 2))
        nest["n"] = lambda array=np.full((2, 2), float(nests)): array
    level[0, 0] = step
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step)
    steering.publish(step, step)
    while job["hang"]:
        time.sleep(1)

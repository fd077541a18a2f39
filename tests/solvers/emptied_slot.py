"""Two patches merge, which leaves an empty array of the argument's type in the bound list."""

import sys

import numpy as np
from still import run, steering

from livesteer import Field, Param

water = steering.mesh(
    "water", domain=(0, 0, 8, 8), cells=(8, 8), fields={"level": Field("m", dtype="float32", writable=True)}
)
patches = [np.ones((8, 4), "float32"), np.ones((8, 4), "float32")]
water["level"] = lambda: patches
water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 8), (8, 8)])
job = steering.parameters("job", merge=Param(False))


def advance(step, effects):
    if job["merge"] and patches[1].size:
        patches[:] = np.hstack(patches), np.empty(0, sys.argv[1])
        water.set_layout([0], [(0, 0)], [(8, 8)], row=[0])


run(advance)

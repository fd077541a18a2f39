"""A large field that is overwritten before the run closes. The argument is the file that ends the run."""

import os
import sys

import numpy as np
from still import run, steering

from livesteer import Field

water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(2000, 2000), fields={"level": Field("m", writable=True)})
water.set_layout(0, (0, 0), (2000, 2000))
level = np.zeros((2000, 2000))
water["level"] = lambda: level


def advance(step, effects):
    level[...] = step
    if os.path.exists(sys.argv[1]):
        steering.close()
        raise SystemExit


run(advance)

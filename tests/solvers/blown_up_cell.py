"""Bounds that leave out a cell which is not finite. The argument is its value."""

import sys

import numpy as np
from still import run, steering

water = steering.mesh("water", domain=(0, 0, 64, 8), cells=(64, 8), fields={"level": "m"})
water.set_layout([0] * 8, [(8 * it, 0) for it in range(8)], [(8 * it + 8, 8) for it in range(8)])
level = np.ones((8, 8, 8)) * np.arange(8)[:, None, None]
water["level"] = lambda: level
level[0, 3, 3] = float(sys.argv[1])


def advance(step, effects):
    water.set_bounds("level", high=np.nanmax(level, (1, 2), where=np.isfinite(level), initial=0))


run(advance)

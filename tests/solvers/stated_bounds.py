"""Eight patches, with upper bounds that are true or false in the way that the argument names."""

import sys

import numpy as np
from reporting import run, steering

water = steering.mesh("water", domain=(0, 0, 64, 8), cells=(64, 8), fields={"h": ""})
water.set_layout([0] * 8, [(8 * at, 0) for at in range(8)], [(8 * at + 8, 8) for at in range(8)])
h = np.zeros((8, 8, 8))
water["h"] = lambda: h
rates = np.arange(8.0)[:, None, None] + 1

BOUNDS = {
    "true": lambda before: h.max((1, 2)),
    "a_step_old": lambda before: np.where(np.arange(8) == 2, 0, before),
    "other_order": lambda before: np.sort(h.max((1, 2))),
    "one_too_low": lambda before: np.where(np.arange(8) == 2, 0, h.max((1, 2))),
}


def advance():
    before = h.max((1, 2))
    h[...] += rates
    h[2, 3, 3] = h[7].max() + 1000 * (len(steps) % 2)
    steps.append(1)
    water.set_bounds("h", high=BOUNDS[sys.argv[1]](before))


steps = []
run(advance, h.max)

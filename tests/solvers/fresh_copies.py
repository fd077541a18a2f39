"""A solver whose function gives a new copy of its device's array at every call."""

import numpy as np
from reporting import mesh, run

water, device = mesh("h"), [0.0]


def to_host():
    return np.full((1, 8, 8), device[0])


water["h"] = to_host


@water.command
def lift(target):
    device[0] += 1000


def advance():
    device[0] += 1


run(advance, lambda: device[0])

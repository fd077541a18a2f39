"""The frame of one-rank solvers that tell clients what their own arrays hold."""

import itertools
import time
import types

import livesteer
from livesteer import Param

steering = livesteer.attach()
state = types.SimpleNamespace()


def mesh(*fields, cells=8, writable=True):
    declared = dict.fromkeys(fields, livesteer.Field(writable=writable))
    made = steering.mesh("water", domain=(0, 0, 8, 8), cells=(cells, cells), fields=declared)
    made.set_layout(level=[0], lo=[(0, 0)], hi=[(cells, cells)])
    return made


def run(advance, own):
    """`own` gives a number from the solver's own arrays, which clients see as `solver["own"]`."""
    solver = steering.parameters("solver", own=Param(0.0))
    for step in itertools.count(1):
        time.sleep(0.01)
        advance()
        steering.agree(1.0)
        steering.apply(step, float(step))
        solver["own"] = float(own())
        steering.publish(step, float(step))

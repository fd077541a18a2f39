"""See tests/system/test_unchanged_results.py. JAX donates its array at each step, and PyTorch resizes its tensor."""

import os
import sys
import time
from importlib import import_module

import numpy as np

import livesteer

library, mode, steps = import_module(sys.argv[1]), sys.argv[2], int(sys.argv[3])
if sys.argv[1] == "jax":
    xp = library.numpy
    grow = library.jit(lambda mass, dt: mass + dt * xp.sin(mass), donate_argnums=0)
    mass = xp.linspace(1, 2, 8, dtype=xp.float32)

    def advance(mass, dt, count):
        return grow(xp.concatenate([mass[:8], xp.ones(count - 8, xp.float32)]), dt)

else:
    mass = library.linspace(1, 2, 8)

    def advance(mass, dt, count):
        mass.resize_(count)[8:] = 1
        return mass + dt * mass.sin()


def next_dt():
    return min(0.5 / float(mass[0]), 1.02 * dt)


def set_rows():
    dust.set_rows(np.arange(len(mass)), np.zeros((len(mass), 2)))


if mode != "plain":
    steering = livesteer.attach()
    dust = steering.points("dust", domain=(-1, -1, 1, 1), fields={"mass": livesteer.Field(dtype="float32")})
    set_rows()
    dust["mass"] = lambda: mass, lambda new: globals().update(mass=new)
    steering.on_access(set_rows)

step, dt, last = 0, 1e-3, False
with open("trace", "w") as trace:
    while not last:
        step += 1
        mass = advance(mass, dt, 8 + step % 3)
        if is_held := os.path.exists("hold"):
            time.sleep(0.005)
        last = not is_held and step >= steps
        dt = next_dt() if mode == "plain" else steering.end_step(step, step, next_dt, last=last)[0]
        print(dt, mass.tolist(), file=trace)
if mode != "plain":
    steering.close()

"""A mesh, parameters with units, and commands whose defaults are lines of text."""

import time

import numpy as np

import livesteer

steering = livesteer.attach()
sea = steering.mesh(
    "sea",
    domain=(0, 0, 8, 8),
    cells=(8, 8),
    fields={"column": livesteer.Field(writable=True), "level": livesteer.Field("m", writable=True)},
)
sea.set_layout(level=0, lo=(0, 0), hi=(8, 8))
sea["column"] = lambda array=np.tile(np.arange(8.0), (8, 1)): array
sea["level"] = lambda array=np.zeros((8, 8)): array
breach = steering.parameters("breach", inflow=livesteer.Param(1.0, "m3/s"), wind=livesteer.Param(1.0, "m/s"))


@breach.command
def one_line(target, deck: str = "dt=1 5"):
    pass


@breach.command
def two_lines(target, deck: str = "dt=1\n5"):
    pass


for step in range(1, 10**6):
    time.sleep(0.01)
    steering.apply(step)
    steering.publish(step, float(step))

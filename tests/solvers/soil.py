"""A 3-D mesh, with a command that takes a point in a unit of its own."""

import time
from typing import Annotated

import numpy as np

import livesteer

steering = livesteer.attach()
soil = steering.mesh(
    "soil", domain=(0, 0, 0, 4, 4, 4), cells=(4, 4, 4), unit="m", fields={"heat": livesteer.Field("K", writable=True)}
)
soil.set_layout(level=0, lo=(0, 0, 0), hi=(4, 4, 4))
heat = np.zeros((4, 4, 4))
soil["heat"] = lambda: heat


@soil.command
def flow(target, velocity: Annotated[livesteer.Point, livesteer.Param(unit="m/s")]):
    pass


for step in range(1, 10**6):
    time.sleep(0.01)
    steering.apply(step)
    steering.publish(step, float(step))

"""Parameters and arguments that are named as the command line's own options are."""

import itertools
import time

import livesteer
from livesteer import Param

steering = livesteer.attach()
solver = steering.parameters("solver", sweeps=Param(1), timeout=Param(5.0), limiter=Param(True), every=Param(2))


@solver.command
def relax(target, label: str = "none", limiter: bool = True, timeout: float = 3.0): ...


for step in itertools.count():
    steering.apply(step)
    steering.publish(step, step)
    time.sleep(0.01)

"""Its reaction to a new tide raises the first time, and the solver goes on after that error."""

import itertools
import time
from contextlib import suppress

import livesteer

steering, calls = livesteer.attach(), itertools.count()
steering.parameters("sea", ("tide",), tide=livesteer.Param(0.0))
steering.react("tide", lambda: 1 / next(calls), cost_s=1e-5)
for step in itertools.count(1):
    time.sleep(0.02)
    with suppress(ZeroDivisionError):
        steering.end_step(step, step, float)

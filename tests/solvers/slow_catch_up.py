"""A solver whose resume is far slower than its first attempt. The argument is its checkpoint."""

import itertools
import pathlib
import sys
import time

import livesteer

saved = pathlib.Path(sys.argv[1])
resumed = saved.exists()
steering = livesteer.attach(resume=saved.read_bytes() if resumed else None)
steering.parameters("breach", inflow=livesteer.Param(1.0))
for step in itertools.count(2 if resumed else 1):
    time.sleep(0.2 if resumed else 0.002)  # so that catching up takes minutes, as it does for a real model
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 1:
        saved.write_bytes(steering.checkpoint())

"""Two parts that each call `agree`, and bind only if something is looking. They ask that "once" or "each"."""

import sys
import time

import numpy as np

import livesteer

steering = livesteer.attach()
parts = [
    steering.mesh(name, domain=(0, 0, 4, 4), cells=(4, 4), fields={"level": livesteer.Field("m", writable=True)})
    for name in ("sea", "river")
]
levels = [np.zeros((4, 4)), np.zeros((4, 4))]
for part, level in zip(parts, levels, strict=True):
    part.set_layout([0], [(0, 0)], [(4, 4)])
    part["level"] = lambda level=level: level

for step in range(1, 10**6):
    for at, part in enumerate(parts):
        time.sleep(0.005)
        levels[at] = levels[at] + 1
        steering.agree(1.0)
        if (at == 0 and sys.argv[1] == "once") or sys.argv[1] == "each":
            looking = steering.looking
        if looking:
            part["level"] = lambda array=levels[at]: array
    steering.apply(step, float(step))
    steering.publish(step, float(step))

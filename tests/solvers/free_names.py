"""The first argument is the fields' names, as JSON. The rest are the names of commands."""

import itertools
import json
import sys
import time

import numpy as np

import livesteer

steering = livesteer.attach()
values, fields = np.arange(4.0), dict.fromkeys(json.loads(sys.argv[1]), "m")
mesh = steering.mesh("mesh", domain=(0, 0, 2, 2), cells=(2, 2), fields=fields)
mesh.set_layout(level=0, lo=(0, 0), hi=(2, 2))
points = steering.points("points", domain=(0, 0, 2, 2), fields=fields)
points.set_rows(range(4), np.ones((4, 2)))
for name in fields:
    mesh[name], points[name] = lambda a=values.copy(): a.reshape(2, 2), lambda a=values.copy(): a


def touch(target, pieces: int) -> int:
    return pieces


for name in sys.argv[2:]:
    mesh.command(touch, name=name)

for step in itertools.count(1):
    time.sleep(0.01)
    steering.apply(step, step)
    steering.publish(step, step)

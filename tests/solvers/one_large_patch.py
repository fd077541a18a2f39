"""One patch whose cells are numbered. The arguments are its shape."""

import itertools
import sys
import time

import numpy as np

import livesteer
from livesteer import Field

shape = tuple(map(int, sys.argv[1:]))
steering = livesteer.attach()
fields = dict(f=Field(static=True), less=Field(derive="numpy:negative", inputs=("f",)))
fields["broken"] = Field(derive="numpy:sum", inputs=("f",))
plate = steering.mesh("plate", domain=(0, 0, 1, 1), cells=shape[::-1], ghosts=1, fields=fields)
plate.set_layout(0, (0, 0), shape[::-1])
f = np.pad(np.arange(np.prod(shape), dtype=float).reshape(shape), 1, constant_values=-1)
plate["f"] = lambda: f
for step in itertools.count():
    steering.agree(1.0)
    steering.apply(step)
    steering.publish(step, step)
    time.sleep(0.05)

"""A command that always fails, and a reaction to writes that is "idle" or "levels" the water."""

import sys

import numpy as np
from still import mesh, run, steering

from livesteer import Field

water = mesh("water", (0, 0, 8, 8), (8, 8), {"level": Field("m", effects=("settle",))})
water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 8), (8, 8)])
level = np.zeros((2, 8, 4))
water["level"] = lambda: level
reactions = {"idle": lambda: None, "levels": lambda: level.fill(level.mean())}
steering.react("settle", reactions[sys.argv[1]])
water.command(lambda target: 1 / 0, name="divide")

run()

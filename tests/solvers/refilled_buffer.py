"""A field whose function gives a copy, the solver's own array, or one buffer that it refills."""

import sys

import numpy as np
from still import mesh, run, steering

from livesteer import Param

water = mesh("water", (0, 0, 8, 8), (8, 8), {"level": "m"})
state, buffer = np.zeros((8, 8)), np.zeros((8, 8))
functions = {"copy": lambda: state.copy(), "own": lambda: state, "refilled": lambda: np.positive(state, out=buffer)}
water["level"] = functions[sys.argv[1]]
pump = steering.parameters("pump", rate=Param(0.0))
pump.command(lambda target: target.__setitem__("rate", 1.0), name="start")

run()

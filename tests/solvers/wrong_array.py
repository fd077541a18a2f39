"""A solver that binds `u` to its `v`."""

import numpy as np
from reporting import mesh, run

u, v = np.ones((1, 8, 8)), np.zeros((1, 8, 8))
mesh("u")["u"] = lambda: v
run(lambda: None, u.max)

"""A client that sets the array parameter of tests/solvers/leaping_clock.py."""

import numpy as np

import livesteer

with livesteer.connect("run", timeout=60) as run:
    run["tide"].set(table=np.array([0.1, 0.2])).wait()

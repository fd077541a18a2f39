"""A client that schedules a scatter in tests/solvers/leaping_clock.py."""

import numpy as np

import livesteer

with livesteer.connect("run", timeout=60) as run:
    survey = np.arange(10_000.0).reshape(100, 100)  # twice as fine as the mesh
    run.schedule("water", "scatter", {"field": "bed", "values": survey, "region": (0, 0, 1, 1)}, at_time=1e9).wait()

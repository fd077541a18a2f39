"""A gather that finds nothing has the shape of one that finds something."""

import sys

import pytest

import livesteer
from tests.bulk.helpers import TIMEOUT_S
from tests.support import unmet

SOLVER = """
import time
import numpy as np
import livesteer

steering = livesteer.attach(None)
floats = steering.points("floats", domain=(0, 0, 1, 1), fields={"velocity": "m/s"})
floats.set_rows(np.arange(held), np.full((held, 2), 0.5))
floats["velocity"] = lambda array=np.ones((held, 3)): array
for step in range(10**4):
    steering.agree(1.0)
    steering.apply(step)
    steering.publish(step, step / 2)
    time.sleep(0.02)
"""
UNSEEN = unmet("bug 945: a rank with no point is never asked for its array")


@pytest.mark.parametrize(("held", "side", "points"), [(2, 1, 2), (2, 0.1, 0), pytest.param(0, 1, 0, marks=UNSEEN)])
def test_a_gather_of_a_vector_field_has_its_components(start_cluster, held, side, points):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, "-c", f"held = {held}{SOLVER}"])
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        assert run["floats"].gather("velocity", region=(0, 0, side, side)).value.shape == (points, 3)

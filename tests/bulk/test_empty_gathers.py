"""A gather that finds nothing has the shape of one that finds something."""

import sys
from contextlib import closing

import numpy as np
import pytest

import livesteer
from tests.bulk.helpers import TIMEOUT_S

SOLVER = """
import time
import numpy as np
import livesteer

steering = livesteer.attach(None)
floats = steering.points("floats", domain=(0, 0, 1, 1), fields={"velocity": livesteer.Field("m/s", components=said)})
floats.set_rows(np.arange(held), np.full((held, 2), 0.5))
floats["velocity"] = lambda array=np.ones((held, 3)): array
for step in range(10**4):
    steering.agree(1.0)
    steering.apply(step)
    steering.publish(step, step / 2)
    time.sleep(0.02)
"""


@pytest.mark.parametrize(
    ("held", "side", "points", "said"), [(2, 1, 2, 0), (2, 0.1, 0, 0), (2, 1, 2, 3), (2, 0.1, 0, 3), (0, 1, 0, 3)]
)
def test_a_gather_of_a_vector_field_has_its_components(start_cluster, held, side, points, said):
    cluster = start_cluster(nodes=1, ranks=1, command=[sys.executable, "-c", f"held, said = {held}, {said}{SOLVER}"])
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        floats, region = run["floats"], (0, 0, side, side)
        assert floats.gather("velocity", region=region).value.shape == (points, 3)
        for asked in ("velocity", "2 * velocity") if said else ():
            assert floats.gather(asked, region=region).value.shape == (points, 3)
            assert floats.values(asked, region=region).value.shape == (points, 3)


def test_an_array_must_have_the_declared_components():
    with closing(livesteer.attach()) as steering:
        fields = {"mass": "kg", "velocity": livesteer.Field(components=3)}
        floats = steering.points("floats", domain=(0, 0, 1, 1), fields=fields)
        floats.set_rows([1, 2], np.full((2, 2), 0.5))
        floats["mass"] = lambda: np.ones(2)
        floats.array("mass")
        with pytest.raises(livesteer.UsageError, match="declared with 3 components"):
            floats["velocity"] = lambda: np.ones(2)
            floats.array("velocity")
        with pytest.raises(livesteer.UsageError, match="only a point set's stored field"):
            steering.mesh("sea", domain=(0, 0, 1, 1), cells=(2, 2), fields=fields)

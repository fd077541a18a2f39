"""Points on a domain's walls are in the regions that reach those walls."""

import numpy as np
import pytest

from livesteer.model import params
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec, Param

NODES = ObjectSpec("nodes", "points", domain=(0, 0, 1, 1))
X, Y = np.meshgrid(*[np.linspace(0, 1, 11)] * 2)
ROUNDING = np.random.default_rng(0).uniform(-1e-15, 1e-15, (2, 11, 11))


def held(region, spec=NODES, x=X, y=Y):
    wire = params.check(spec, {"region": Param(type="region")}, {"region": region})["region"]
    return Region.from_wire(wire).contains(x, y)


def polygon(*corners):
    return {"type": "Polygon", "coordinates": [[*corners, corners[0]]]}


@pytest.mark.parametrize(
    ("region", "count"),
    [
        ([0, 0, 1, 1], 121),
        (polygon([0, 0], [1, 0], [1, 1], [0, 1]), 121),
        ([0.95, 0, 1, 1], 11),
        ([1, 0, 1.01, 1], 11),
        ([1, 0, 1 + 1e-9, 1], 11),
        ([0, 0, 1, 1e-9], 11),
        ([0.05, 0.05, 0.95, 0.95], 81),
    ],
)
def test_a_region_that_reaches_a_wall_holds_its_points_however_they_are_rounded(region, count):
    assert held(region).sum() == held(region, NODES, X + ROUNDING[0], Y + ROUNDING[1]).sum() == count


def test_neighbours_still_share_no_point():
    assert (held([0, 0, 0.5, 1]) ^ held([0.5, 0, 1, 1])).all()
    assert (held(polygon([0, 0], [1, 0], [1, 1])) ^ held(polygon([0, 0], [1, 1], [0, 1]))).all()


def test_a_wall_may_have_passed_through_32_bits():
    spec = ObjectSpec("nodes", "points", domain=(0.7, 0, 1.1, 1))
    assert held(list(spec.domain), spec, np.float32([0.7, 1.1]), [0, 1]).all()

"""The integral of an array over a polygon, against Shapely's areas."""

import numpy as np
import pytest
import shapely

from livesteer.commands.polygons import InPolygon
from livesteer.model.region import Region


@pytest.mark.parametrize("vertices", [5, 60, 900])
def test_a_jagged_outline_holds_what_its_parts_in_the_arrays_elements_do(vertices):
    """The largest has so many strips that they are taken in several tables."""
    random = np.random.default_rng(vertices)
    turns, radii = np.linspace(0, 2 * np.pi, vertices, endpoint=False), random.uniform(2, 4.9, vertices)
    ring = 5 + radii[:, None] * np.column_stack([np.cos(turns), np.sin(turns)])
    values, box = random.uniform(1, 2, (10, 10)), np.array([[0.0, 0, 0], [10, 10, 1]])
    shape, region = shapely.Polygon(ring), Region.parse({"type": "Polygon", "coordinates": [ring.tolist()]})
    wanted = sum(values[y, x] * (shape & shapely.box(x, y, x + 1, y + 1)).area for y, x in np.ndindex(10, 10))
    assert InPolygon(values, box, region, box).magnitude() == pytest.approx(wanted, rel=1e-9)

"""A point whose numbers are named is put in the order x, y, z by those names, or refused."""

from collections import namedtuple

import numpy as np
import pytest

from livesteer import BadRequest
from tests.support.still_solver import start_solver

pd, xr = pytest.importorskip("pandas"), pytest.importorskip("xarray")

MODEL = """
mesh("water", (0, 0, 8000, 8000), (8, 8), {"h": "m"}, unit="m")["h"][0, 7] = 7
mesh("sea", (0, 0, 8, 8), (8, 8), {"h": "m"}, crs="EPSG:4326")["h"][0, 7] = 7
steering.parameters("job", well=Param(None, type="point", nullable=True))
"""


def forms(**named):
    names, numbers = list(named), list(named.values())
    yield pd.Series(named)
    yield xr.DataArray(numbers, coords={"axis": names})
    yield namedtuple("Place", names)(*numbers)
    yield np.array([tuple(numbers)], [(name, float) for name in names])[0]


def test_names_are_heeded(start_cluster, tmp_path):
    with start_solver(start_cluster, tmp_path, MODEL).connect(timeout=60) as run:
        water, ends = run["water"], ((500, 500), (7500, 500))
        for point in (*forms(y=7500.0, x=500.0), *forms(x=500.0, y=7500.0), pd.Series([500, 7500])):
            assert water.probe("h", point).value == 7
            run["job"].set(well=point).wait()
            assert run["job"].values().value["well"] == [500, 7500]
        for point in forms(Lat=7.5, Lon=0.5):
            assert run["sea"].probe("h", point).value == 7
            with pytest.raises(BadRequest, match="longitude and latitude"):
                water.probe("h", point)
        for via in (pd.DataFrame({"y": [7500.0], "x": [4000.0]}), *([it] for it in forms(y=7500.0, x=4000.0))):
            assert water.line("h", *ends, samples=3, via=via).value[1] == 7
        with pytest.raises(BadRequest, match="y, east"):
            water.probe("h", pd.Series({"y": 7500, "east": 500}))

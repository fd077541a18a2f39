"""Labels on a command's arguments are honoured, or the command is refused."""

from __future__ import annotations

from contextlib import suppress

import numpy as np
import pytest

from livesteer import BadRequest
from tests.support.still_solver import start_solver


@pytest.mark.parametrize("name", [None, "id"])
def test_a_series_gives_each_id_its_own_value(start_cluster, tmp_path, name):
    pandas = pytest.importorskip("pandas")
    pytest.importorskip("xarray")
    declarations = """
        gauges = steering.points("gauges", domain=(0, 0, 4, 4), fields={"level": "m"})
        gauges.set_rows(ids=np.array([101, 102]), positions=np.array([[1.0, 1.0], [2.0, 2.0]]))
        gauges["level"] = lambda array=np.zeros(2): array
    """
    levels = pandas.Series({102: 2.0, 101: 1.0}).rename_axis(name)
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        with suppress(BadRequest):
            run["gauges"].scatter("level", levels, ids=[101, 102]).wait()
        assert run["gauges"].gather("level").to_xarray()["level"].sel(id=101) in (0, 1)


@pytest.mark.parametrize("form", ["rows", "whole"])
def test_rows_in_centimetres_are_not_taken_for_metres(start_cluster, tmp_path, form):
    depths = pytest.importorskip("xarray").DataArray(np.full((2, 2), 50.0), attrs={"units": "cm"})
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 2, 2), (2, 2), {"depth": "m"})')
    with cluster.connect(timeout=60) as run:
        with suppress(BadRequest):
            run["water"].scatter("depth", list(depths) if form == "rows" else depths).wait()
        assert run["water"].max("depth").value < 1


@pytest.mark.parametrize("form", ["field and value", "name"])
def test_a_parameter_in_hours_is_not_taken_for_seconds(start_cluster, tmp_path, form):
    hours = pytest.importorskip("xarray").DataArray(2.0, attrs={"units": "h"})
    cluster = start_solver(start_cluster, tmp_path, 'steering.parameters("job", dt=Param(1.0, "s"))')
    with cluster.connect(timeout=60) as run:
        with suppress(BadRequest):
            run["job"].set(**({"dt": hours} if form == "name" else {"field": "dt", "value": hours})).wait()
        assert run["job"].values().value["dt"] in (1, 7200)

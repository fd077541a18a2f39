"""Regions in other coordinate systems are converted or refused, and a point on a cell's low edge is in that cell."""

from __future__ import annotations

import contextlib

import pytest

from livesteer import BadRequest
from tests.support.still_solver import start_file, start_solver


def polygon(x0, y0, x1, y1, crs=None):
    named = {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}
    return {"type": "Polygon", "coordinates": [[[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]]} | named


@pytest.mark.parametrize(
    "send",
    [
        pytest.param(lambda run, region: run["water"].note(region), id="mesh"),
        pytest.param(lambda run, region: run["job"].note(region), id="command"),
        pytest.param(lambda run, region: run["job"].set(zone=region), id="set"),
    ],
)
def test_a_solver_is_never_given_degrees_as_its_own_coordinates(start_cluster, tmp_path, send):
    with start_file(start_cluster, "zoned.py").connect(timeout=60) as run:
        try:
            outcome = send(run, polygon(0.5, 52.3, 1.5, 52.9, "EPSG:4326")).wait()  # which holds the whole mesh
        except BadRequest:
            return
        assert outcome.status == "applied"
        marked = next(it for it in run["water"].subscribe("sum", "zone") if it.step > outcome.step)
        assert marked.plain == 100


_CONE = "+proj=lcc +lat_1=50 +lat_2=54 +lat_0=52 +lon_0=5"


@pytest.mark.parametrize(
    "crs",
    [
        f"{_CONE} +datum=WGS84",
        f"{_CONE} +R=6370000",  # as WRF has
        f"{_CONE} +ellps=GRS80",
    ],
)
def test_standard_geojson_is_converted_or_refused(start_cluster, tmp_path, crs):
    declarations = f'mesh("water", (1e3, 1e3, 11e3, 11e3), (10, 10), {{"level": "m"}}, crs={crs!r})'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        water = run["water"]
        with contextlib.suppress(BadRequest):
            assert water.area(polygon(4.5, 51.5, 5.5, 52.5)).count == 100  # it holds the whole mesh


@pytest.mark.parametrize("size", [50, 49])
def test_a_probe_on_a_cells_low_edge_reads_that_cell(start_cluster, tmp_path, size):
    declarations = f'mesh("water", (0, 0, {20 * size}, {size}), (20, 1), {{"column": ""}})["column"][0] = range(20)'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        water = run["water"]
        assert [water.probe("column", (size * at, 1)).value for at in range(20)] == list(range(20))

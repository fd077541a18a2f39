"""A position that says its unit is used as it is meant, or refused, whichever argument it is."""

from __future__ import annotations

import contextlib

import pytest

from livesteer import BadRequest
from tests.support.still_solver import start_solver

unyt = pytest.importorskip("unyt")

MODEL = """
mesh("water", (0, 0, 8000, 8000), (8, 8), {"h": "m"}, unit="m")["h"][0, 7] = 7
mesh("air", (0, 0, 0, 8000, 8000, 8000), (8, 8, 8), {"heat": "K"}, unit="m")["heat"][0, 4] = 7
steering.parameters("job", zone=Param(None, type="region", nullable=True))
"""
in_both_units = pytest.mark.parametrize("unit", ["km", "m"])


@in_both_units
def test_the_points_that_a_line_passes_through(start_cluster, tmp_path, unit):
    via = unyt.unyt_array([[4000.0, 7500.0]], "m").to(unit)
    with start_solver(start_cluster, tmp_path, MODEL).connect(timeout=60) as run, contextlib.suppress(BadRequest):
        assert run["water"].line("h", (500, 500), (7500, 500), samples=3, via=via).value[1] == 7


@in_both_units
def test_the_plane_of_a_window(start_cluster, tmp_path, unit):
    offset = unyt.unyt_quantity(4500.0, "m").to(unit)
    with start_solver(start_cluster, tmp_path, MODEL).connect(timeout=60) as run, contextlib.suppress(BadRequest):
        assert run["air"].window("heat", shape=(1, 1), offset=offset).value.item() == 7


@in_both_units
def test_a_box_that_is_a_parameter(start_cluster, tmp_path, unit):
    box = unyt.unyt_array([0.0, 0.0, 4000.0, 4000.0], "m").to(unit)
    with start_solver(start_cluster, tmp_path, MODEL).connect(timeout=60) as run, contextlib.suppress(BadRequest):
        run["job"].set(zone=box).wait()
        assert run["job"].values().value["zone"] == [0, 0, 4000, 4000]


@pytest.mark.parametrize("is_shape", [True, False])
def test_a_point_from_shapely_is_used_or_refused(start_cluster, tmp_path, is_shape):
    point = pytest.importorskip("shapely").Point(500, 7500)
    with start_solver(start_cluster, tmp_path, MODEL).connect(timeout=60) as run, contextlib.suppress(BadRequest):
        assert run["water"].probe("h", point if is_shape else (point.x, point.y)).value == 7


def test_positions_in_the_declared_unit_pass(start_cluster, tmp_path):
    model = MODEL + 'steering.parameters("site", bay=Param(None, "m", type="region", nullable=True))\n'
    with start_solver(start_cluster, tmp_path, model).connect(timeout=60) as run:
        via, box = unyt.unyt_array([[4000.0, 7500.0]], "m"), unyt.unyt_array([0.0, 0.0, 4000.0, 4000.0], "m")
        assert run["water"].line("h", (500, 500), (7500, 500), samples=3, via=via).value[1] == 7
        assert run["air"].window("heat", shape=(1, 1), offset=unyt.unyt_quantity(4500.0, "m")).value.item() == 7
        run["site"].set(bay=box).wait()
        with pytest.raises(BadRequest, match="must be in 'm'"):
            run["site"].set(bay=box.to("km"))
        assert run["site"].values().value["bay"] == [0, 0, 4000, 4000]

"""A DataArray that is scattered in adjacent parts writes what it would write whole."""

from __future__ import annotations

import numpy as np
import pytest

from tests.support.still_solver import start_file, start_solver

xarray = pytest.importorskip("xarray")


@pytest.mark.parametrize("kind", ["f4", "f8"])
def test_cuts_through_the_cells_centres_leave_no_seam(start_cluster, tmp_path, kind):
    x, y = (-4.95 + 0.1 * np.arange(100)).round(2).astype(kind), (50.05 + 0.1 * np.arange(10)).astype(kind)
    survey = xarray.DataArray(np.arange(1.0, 1001).reshape(10, 100), {"y": y, "x": x}, ("y", "x"))
    tiles = [survey[rows, at : at + 5] for at in range(0, 100, 5) for rows in (slice(3), slice(3, None))]
    with start_file(start_cluster, "plain_and_nested.py").connect(timeout=60) as run:
        for name, shape in ("sea", (5, 50)), ("nested", (15, 150)):
            mesh = run[name]
            mesh.scatter("bed", survey, resample="sample").wait()
            whole = mesh.window("bed", shape=shape).value
            assert name != "sea" or np.array_equal(whole, survey[1::2, 1::2])
            for order in tiles, tiles[::-1]:
                mesh.set("bed", 0.0)
                [mesh.scatter("bed", tile, resample="sample") for tile in order][-1].wait()
                assert np.array_equal(mesh.window("bed", shape=shape).value, whole)


def test_an_edge_that_only_comes_near_a_centre_stays_where_it_is(start_cluster, tmp_path):
    survey = xarray.DataArray(np.ones((2, 2)), {"y": [50.25, 50.75], "x": [0.601, 1.601]}, ("y", "x"))
    with start_file(start_cluster, "plain_and_nested.py").connect(timeout=60) as run:
        run["sea"].scatter("bed", survey).wait()
        assert np.flatnonzero(run["sea"].window("bed", shape=(5, 50)).value[0]).tolist() == list(range(26, 36))


@pytest.mark.parametrize("per_unit", [5, 20, 30])
def test_a_centre_between_two_elements_takes_the_second_though_coordinates_have_32_bits(
    start_cluster, tmp_path, per_unit
):
    """Elements have their centres at multiples of 0.2, or their edges at multiples of 1/20 or 1/30."""
    numbers, cells = np.arange(-7 * per_unit - 1, 6 * per_unit + 1), np.arange(50)
    x = ((numbers + 0.5 * (per_unit > 5)) / per_unit).astype("f4")
    survey = xarray.DataArray([numbers, numbers], {"y": [50.25, 50.75], "x": x}, ("y", "x"))
    expected = cells - 24 if per_unit == 5 else (2 * cells - 49) * per_unit // 10
    with start_file(start_cluster, "plain_and_nested.py").connect(timeout=60) as run:
        run["sea"].scatter("bed", survey, resample="sample").wait()
        assert run["sea"].window("bed", shape=(5, 50)).value[0].tolist() == expected.tolist()


@pytest.mark.parametrize(("north", "low", "size"), [(5_700_000, 8, 2), (5_700_000, 3, 100)])
def test_exact_coordinates_in_32_bits_are_not_moved(start_cluster, tmp_path, north, low, size):
    cell = 5 if size < 100 else 205
    low += (cell - 5) / 2
    y = (north + low + size * (np.arange(12) + 0.5)).astype("f4")
    survey = xarray.DataArray(np.arange(1.0, 13)[:, None] * [1, 1], {"y": y, "x": [0.5, 1.5]}, ("y", "x"))
    under = (cell * (np.arange(20) + 0.5) - low) // size + 1
    land = f'mesh("land", (0, {north}, 2, {north + 20 * cell}), (2, 20), {{"bed": "m"}})'
    with start_solver(start_cluster, tmp_path, land).connect(timeout=60) as run:
        run["land"].scatter("bed", survey, resample="sample").wait()
        got = run["land"].window("bed", shape=(20, 2)).value[:, 0]
        assert got.tolist() == np.where((under > 0) & (under <= 12), under, 0).tolist()

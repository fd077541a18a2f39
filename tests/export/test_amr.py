"""Random meshes, read back by the real VTK and yt."""

import numpy as np
import pytest
import yt
from vtkmodules.util.numpy_support import vtk_to_numpy

import livesteer
from tests.export.meshes import gathered, painted, random_mesh
from tests.support.export.amr import vtk_images

yt.set_log_level(50)
SEEDS = range(36)


def assert_vtk_shows(got, dense, path):
    got.save(path)
    boxes, values, images = [], [], vtk_images(path)
    for image in images:
        a, b = (vtk_to_numpy(image.GetCellData().GetArray(name)) for name in "ab")
        assert len(a) == image.GetNumberOfCells() and (a == -b).all()
        for number in filter(image.IsCellVisible, range(len(a))):
            image.GetCellBounds(number, box := [0.0] * 6)
            boxes.append(box)
            values.append(a[number])
    boxes = np.array(boxes)
    assert (painted(got.spec, dense.shape, boxes[:, ::2], boxes[:, 1::2], values) == dense).all()
    assert got.spec.dim == 3 or len({image.GetBounds()[4:] for image in images}) == 1


def assert_yt_shows(got, dense):
    data = got.to_yt()
    cells = data.all_data()
    centres, sizes = (np.stack([cells["index", d + axis].to("code_length").d for axis in "xyz"], 1) for d in ("", "d"))
    values = cells["stream", "a"].d
    assert (values == -cells["stream", "b"].d).all()
    assert (painted(got.spec, dense.shape, centres - sizes / 2, centres + sizes / 2, values) == dense).all()
    for at in (0, len(values) // 2, -1):
        assert data.point(centres[at] + sizes[at] / 1e3)["stream", "a"].d.tolist() == [values[at]]


@pytest.mark.parametrize("seed", SEEDS)
def test_vtk_shows_every_place_once_at_its_finest_level(seed, tmp_path):
    assert_vtk_shows(*random_mesh(seed), tmp_path / "m.vtkhdf")


@pytest.mark.parametrize("seed", SEEDS)
def test_yt_shows_every_place_once_at_its_finest_level(seed):
    assert_yt_shows(*random_mesh(seed))


def nested(patches, name="f", **geometry):
    values = [np.full(np.subtract(hi, lo), level + 1.0) for level, lo, hi in patches]
    geometry = {"domain": (0, 0, 8, 8), "cells": (8, 8), "levels": patches[-1][0] + 1, "nested": True} | geometry
    return gathered(patches, {name: values}, **geometry)


def integral(data, name="f"):
    cells = data.all_data()
    return (cells["stream", name].d * cells["index", "cell_volume"].to("code_length**3").d).sum()


def test_yt_keeps_the_covered_cells_under_a_patch_with_two_parents():
    data = nested([(0, (0, 0), (4, 8)), (0, (4, 0), (8, 8)), (1, (4, 4), (12, 12))]).to_yt()
    assert integral(data) == 48 + 16 * 2
    assert (data.covering_grid(0, data.domain_left_edge, data.domain_dimensions)["stream", "f"].d == 1).all()


@pytest.mark.parametrize("shift", [0, 1])
def test_deep_levels_cost_only_their_cells(shift, tmp_path):
    got = nested([(n, (4 * 2**n - 4 + shift * bool(n),) * 2, (4 * 2**n + 4,) * 2) for n in range(27)])
    cells = got.to_yt().all_data()
    assert cells["stream", "f"].max() == 27 and cells["stream", "f"].size < 3000
    assert cells["index", "cell_volume"].to("code_length**3").sum().d == pytest.approx(64, rel=1e-12)
    got.save(tmp_path / "m.vtkhdf")
    assert len({image.GetSpacing() for image in vtk_images(tmp_path / "m.vtkhdf")}) == 27


def test_levels_that_a_reader_cannot_count_are_refused(tmp_path):
    got = nested([(0, (0, 0), (8, 8)), (50, (1 << 51,) * 2, ((1 << 51) + 2,) * 2)])
    with pytest.raises(livesteer.BadRequest, match="too fine for yt"):
        got.to_yt()
    with pytest.raises(livesteer.BadRequest, match="too fine for VTK"):
        got.save(tmp_path / "m.vtkhdf")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("name", ["level", "dimensions", "left_edge", "x", "dT/dt", "vtkGhostType"])
def test_a_field_may_have_any_name(name, tmp_path):
    got = nested([(0, (0, 0), (8, 8)), (1, (4, 4), (12, 12))], name)
    assert integral(got.to_yt(), name) == 80
    got.save(tmp_path / "m.vtkhdf")
    label = {"dT/dt": "dT_dt", "vtkGhostType": "vtkGhostType_value"}.get(name, name)
    assert [it.GetCellData().GetArray(label).GetRange()[0] for it in vtk_images(tmp_path / "m.vtkhdf")] == [1, 2]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("ratios", [[4, 2], [2, 3]])
def test_ratios_may_differ_by_level(seed, ratios, tmp_path):
    got, dense = random_mesh(seed, ratios=ratios)
    assert_vtk_shows(got, dense, tmp_path / "m.vtkhdf")
    assert got.to_xarray()["a"].mean() == pytest.approx(dense.mean())
    if ratios == [2, 3] and got.patches.level.max() == 2:
        with pytest.raises(livesteer.BadRequest, match="powers of one number"):
            got.to_yt()
    else:
        assert_yt_shows(got, dense)


def square(**geometry):
    cells, units = {"rain": [np.ones((2, 2))]}, {"rain": "mm/h"}
    return gathered([(0, (0, 0), (2, 2))], cells, units=units, domain=(0, 0, 2, 2), cells=(2, 2), **geometry)


@pytest.mark.parametrize(
    ("declared", "seconds", "metres"),
    [
        ({}, 1, 1),
        ({"time_unit": "h", "unit": "km"}, 3600, 1000),
        ({"time_unit": "days since 2020-01-01", "crs": "EPSG:2263"}, 86400, 1200 / 3937),
    ],
)
def test_yt_is_given_the_declared_units(declared, seconds, metres):
    data = square(**declared).to_yt()
    assert data.current_time.to("s").d == pytest.approx(3.5 * seconds)
    assert data.domain_width[0].to("m").d == pytest.approx(2 * metres)
    assert data.all_data()["stream", "rain"].to("mm/day").d == pytest.approx(24)
    assert square(**declared).to_xarray()["time"].attrs.get("units") == declared.get("time_unit")


@pytest.mark.parametrize("declared", [{"time_unit": "tides"}, {"unit": "cubits"}, {"crs": "EPSG:4326"}])
def test_a_unit_that_yt_lacks_must_be_replaced(declared):
    with pytest.raises(livesteer.BadRequest, match="give to_yt a"):
        square(**declared).to_yt()
    assert square(**declared).to_yt("km", "hr").current_time.to("s").d == 3.5 * 3600

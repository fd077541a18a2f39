"""A variable of the netCDF4 library is scattered as the same variable would be if xarray had opened its file."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

from livesteer import BadRequest
from tests.support.still_solver import start_file

netcdf, xarray = pytest.importorskip("netCDF4"), pytest.importorskip("xarray")

ROWS = np.arange(16.0).reshape(4, 4)
CENTRES = np.arange(4) + 0.5


@pytest.fixture
def run(start_cluster, tmp_path) -> Iterator[Any]:
    with start_file(start_cluster, "three_beds.py").connect(timeout=60) as run:
        yield run


@pytest.fixture
def file(tmp_path) -> Iterator[Any]:
    with netcdf.Dataset(tmp_path / "survey.nc", "w") as file:
        yield file


def add(group: Any, name: str, dims: Any, values: Any, kind: str = "f8", **attrs: Any) -> Any:
    for dim, size in zip(dims, np.shape(values), strict=True):
        if dim not in group.dimensions and not (group.parent and dim in group.parent.dimensions):
            group.createDimension(dim, size)
    variable = group.createVariable(name, kind, tuple(dims))
    variable.setncatts(attrs)
    variable[...] = values
    return variable


def test_a_variable_goes_where_its_dimensions_and_coordinates_say(run, file):
    def written(variable: Any) -> list[list[float]]:
        run["sea"].set("bed", -1.0)
        run["sea"].scatter("bed", variable).wait()
        return run["sea"].window("bed", shape=(4, 4)).value.tolist()

    assert written(add(file.createGroup("turned"), "bed", "xy", ROWS.T)) == ROWS.tolist()
    assert written(add(file.createGroup("unnamed"), "bed", "ab", ROWS)) == ROWS.tolist()
    assert written(add(file.createGroup("square"), "bed", "nn", ROWS)) == ROWS.tolist()
    north_up = file.createGroup("north_up")
    add(north_up, "x", "x", CENTRES, units="m")
    add(north_up, "y", "y", CENTRES[::-1], units="m")
    add(north_up, "time", ["time"], [3.0], units="days since 2020-01-01")
    assert written(add(north_up, "bed", ["time", "y", "x"], ROWS[None, ::-1])) == ROWS.tolist()
    packed = add(north_up.createGroup("inner"), "bed", "yx", ROWS[::-1], "i2", scale_factor=0.5)
    assert written(packed) == ROWS.tolist()
    assert packed[0, 0] == 12
    corner = file.createGroup("corner")
    add(corner, "east", "i", CENTRES[2:], axis="X")
    add(corner, "north", "j", CENTRES[:2], axis="Y")
    expected = [[-1, -1, 2, 3], [-1, -1, 6, 7], [-1] * 4, [-1] * 4]
    assert written(add(corner, "bed", "ij", ROWS[:2, 2:].T, coordinates="east north")) == expected
    add(file, "id", ["id"], [102, 101], "i4")
    run["gauges"].scatter("bed", add(file, "bed", ["id"], [2.0, 1.0]), ids=[101, 102]).wait()
    assert run["gauges"].gather("bed").to_xarray()["bed"].sel(id=[101, 102]).values.tolist() == [1, 2]


def test_a_variable_that_lies_elsewhere_is_refused(run, file):
    add(file, "x", "x", CENTRES, units="km")
    with pytest.raises(BadRequest, match="is in 'km'"):
        run["sea"].scatter("bed", add(file, "far", "yx", ROWS))
    file["x"].units = "m"
    file.createVariable("crs", "i4").epsg_code = "EPSG:32632"
    with pytest.raises(BadRequest, match="reproject"):
        run["map"].scatter("bed", add(file, "next_zone", "yx", ROWS, grid_mapping="crs"))
    with pytest.raises(BadRequest, match="masked"):
        run["sea"].scatter("bed", add(file, "gaps", "yx", np.ma.masked_equal(ROWS, 3), "i4"))
    file["crs"].epsg_code = "EPSG:32631"
    run["map"].scatter("bed", file["next_zone"]).wait()
    assert run["map"].max("bed").value == 15
    with pytest.raises(BadRequest, match="concat"):
        run["sea"].scatter("bed", [add(file, "row", "x", CENTRES)] * 2)


def test_gaps_and_packing_are_refused_though_the_library_is_told_to_ignore_them(run, file):
    holed = np.ma.masked_equal(ROWS, 3)
    packed, whole = add(file, "packed", "yx", ROWS, "i2", scale_factor=0.5), add(file, "whole", "yx", ROWS)
    gaps = [
        add(file, "marked", "yx", holed, missing_value=-9999.0),
        add(file, "both", "yx", holed, "i2", scale_factor=0.5),
    ]
    file.set_auto_mask(False)
    for variable in gaps:
        with pytest.raises(BadRequest, match="1 gaps"):
            run["sea"].scatter("bed", variable)
        assert not variable.mask
    run["sea"].scatter("bed", packed).wait()
    assert run["sea"].max("bed").value == 15
    file.set_auto_scale(False)
    with pytest.raises(BadRequest, match="is packed"):
        run["sea"].scatter("bed", packed)
    run["sea"].scatter("bed", whole).wait()


def test_coordinates_that_are_still_packed_are_refused(run, file):
    add(file, "x", "x", CENTRES, "i2", scale_factor=0.5)
    bed = add(file, "bed", "yx", ROWS)
    run["sea"].scatter("bed", bed).wait()
    assert run["sea"].window("bed", shape=(4, 4)).value.tolist() == ROWS.tolist()
    file.set_auto_scale(False)
    for values in bed, xarray.DataArray(ROWS, {"x": ("x", file["x"][:].data, {"scale_factor": 0.5})}, ("y", "x")):
        with pytest.raises(BadRequest, match="x of values is packed"):
            run["sea"].scatter("bed", values)

"""What an argument says about itself is used or refused, whichever argument it is."""

from __future__ import annotations

from collections import namedtuple

import h5netcdf
import h5py
import netCDF4
import numpy as np
import pandas
import PIL.Image
import pyproj
import pytest
import scipy.io
import unyt
import xarray
import zarr
from msgspec.structs import replace

from livesteer import BadRequest
from livesteer.client import arguments, compound
from livesteer.client.declared import Declared
from livesteer.client.reply import Reply
from livesteer.model.spec import CommandSpec, Field, ObjectSpec, Param, ViewSpec
from livesteer.views.window import Window
from livesteer.wire import api
from tests.support.views.commands import declared

WATER = ObjectSpec(
    "water",
    "mesh",
    domain=(0, 0, 2, 2),
    cells=(2, 2),
    unit="m",
    fields={"bed": Field("m", writable=True), "n": Field(writable=True)},
)
WATER = replace(WATER, views={"window": ViewSpec("livesteer.views.window:Window", Window.params)})
NORTH_UP = xarray.DataArray([[3.0, 4], [1, 2]], {"y": [1.5, 0.5], "x": [0.5, 1.5]}, name="bed")
HEIGHTS, DEPTHS = "EPSG:26918+5703", "EPSG:26918+6357"


def sent(name, *args, spec=WATER, **named):
    target = Declared()
    own = {"dig": CommandSpec({"depths": Param(type="array")})}
    target.spec = replace(spec, commands=declared(spec).commands | own)
    return arguments.for_command(target, name, args, named)


class Raster(np.ndarray):
    """As some GIS libraries make them."""

    def __array_finalize__(self, _):
        self.affine = (1, 0, 0, 0, -1, 2)


@pytest.mark.parametrize("library", ["zarr", "h5py", "h5netcdf", "scipy", "MFDataset", "PIL", "subclass"])
def test_an_array_whose_labels_are_not_read_is_refused(tmp_path, library):
    form = "NETCDF3_CLASSIC" if library in ("scipy", "MFDataset") else "NETCDF4"
    NORTH_UP.to_netcdf(path := tmp_path / "bed.nc", format=form, unlimited_dims=["y"])
    NORTH_UP.to_zarr(store := tmp_path / "bed.zarr", consolidated=False)
    opened = {
        "zarr": lambda: zarr.open_group(store),
        "h5py": lambda: h5py.File(path),
        "h5netcdf": lambda: h5netcdf.File(path),
        "scipy": lambda: scipy.io.netcdf_file(path, mmap=False).variables,
        "MFDataset": lambda: netCDF4.MFDataset([path]).variables,
        "PIL": lambda: {"bed": PIL.Image.new("F", (2, 2))},
        "subclass": lambda: {"bed": NORTH_UP.values.view(Raster)},
    }[library]()
    for call in (("scatter", "bed", opened["bed"]), ("dig", opened["bed"]), ("dig", [opened["bed"]])):
        with pytest.raises(BadRequest, match="with xarray"):
            sent(*call)


def test_arrays_with_no_labels_are_taken(tmp_path):
    np.save(tmp_path / "a.npy", plain := np.ones((2, 2)))
    mapped = np.load(tmp_path / "a.npy", "r")
    for values in (mapped, np.ma.array(plain), memoryview(plain), pandas.DataFrame(plain), xarray.DataArray(plain)):
        assert sent("scatter", "bed", values)["values"].tolist() == sent("dig", values)["depths"].tolist()


@pytest.mark.parametrize("values", [NORTH_UP, NORTH_UP.to_pandas(), xarray.DataArray(np.eye(2), dims=("x", "y"))])
def test_a_solvers_own_command_refuses_the_labels_that_it_would_not_get(values):
    with pytest.raises(BadRequest, match="only its numbers"):
        sent("dig", values)


def contours(levels):
    picture = {"value": np.eye(2), "extent": (0, 0, 2, 2), "unit": "m"}
    return Reply(api.Reply(0, 1, 1, 1.0, 0, picture), WATER, "window", {}).contours(levels)


@pytest.mark.parametrize(
    "call",
    [
        lambda unit: sent("scatter", "bed", np.eye(2), extent=[0, 0, 2, 2] * unit),
        lambda unit: sent("scatter", "bed", [1], at=[[1, 1]] * unit, spec=replace(WATER, kind="unstructured")),
        lambda unit: arguments.named(WATER, "window", Window.params, ("bed",), {"tolerance": 1 * unit}, None),
        lambda unit: compound.tiles("water", {"field": "bed", "limits": (0 * unit, 1 * unit)}, WATER),
        lambda unit: contours([0.5] * unit),
    ],
)
def test_a_quantity_must_be_in_the_runs_unit(call):
    assert call(unyt.m)
    with pytest.raises(BadRequest, match="must be in 'm'"):
        call(unyt.ft)


def test_a_unit_that_cannot_be_compared_is_refused():
    assert sent("set", "n", 2 * unyt.dimensionless)["value"] == 2
    unitless, in_km = replace(WATER, unit=""), NORTH_UP.assign_coords(x=NORTH_UP.x.assign_attrs(units="km"))
    for call in (("set", "n", 2 * unyt.m), ("set", "n", 2, [0, 0, 1, 1] * unyt.km), ("scatter", "bed", in_km)):
        with pytest.raises(BadRequest, match="doesn't say which unit"):
            sent(*call, spec=unitless)


def test_the_names_of_an_extents_or_a_places_numbers_are_heeded():
    extent = namedtuple("Extent", "xmin xmax ymin ymax")(0, 4, 1, 3)
    assert sent("scatter", "bed", np.eye(2), extent=extent)["extent"].tolist() == [0, 1, 4, 3]
    at = pandas.DataFrame({"y": [2.0], "x": [1.0]})
    assert sent("scatter", "bed", [1], at=at, spec=replace(WATER, kind="unstructured"))["at"].tolist() == [[1, 2]]


@pytest.mark.parametrize("system", [HEIGHTS, "EPSG:26918", ""])
@pytest.mark.parametrize(
    "attrs",
    [{"crs_wkt": pyproj.CRS(DEPTHS).to_wkt()}, {"positive": "down"}, {"standard_name": "sea_floor_depth_below_geoid"}],
    ids=["system", "positive", "name"],
)
def test_depths_are_not_written_as_heights(system, attrs):
    soundings = NORTH_UP.assign_attrs(attrs, units="m")
    assert sent("scatter", "bed", soundings, spec=replace(WATER, crs=DEPTHS))["values"].tolist() == [[1, 2], [3, 4]]
    with pytest.raises(BadRequest, match="counts downwards"):
        sent("scatter", "bed", soundings, spec=replace(WATER, crs=system))


def test_on_a_globe_z_has_the_unit_of_the_mesh_or_of_its_system():
    sea = replace(WATER, domain=(0, 0, 0, 2, 2, 2), cells=(2, 2, 2), crs="EPSG:4326")
    places = {"z": ("z", [0.5, 1.5], {"units": "m"}), "lat": [0.5, 1.5], "lon": [0.5, 1.5]}
    values = xarray.DataArray(np.ones((2, 2, 2)), places, tuple(places))
    for spec in (sea, replace(sea, unit="", crs="EPSG:4979")):
        assert sent("scatter", "bed", values, spec=spec)["values"].sum() == 8
    for unit, complaint in [("km", "must be in 'km'"), ("", "EPSG:4979"), ("degrees", "EPSG:4979")]:
        with pytest.raises(BadRequest, match=complaint):
            sent("scatter", "bed", values, spec=replace(sea, unit=unit))


def test_a_table_of_places_is_no_picture():
    for table in (NORTH_UP.to_dataframe(), NORTH_UP.to_dataframe().reset_index()):
        with pytest.raises(BadRequest, match="to_xarray"):
            sent("scatter", "bed", table)
    assert sent("scatter", "bed", table.set_index(["y", "x"]).to_xarray())["values"].tolist() == [[1, 2], [3, 4]]


@pytest.mark.parametrize(
    "stating",
    [
        lambda it: NORTH_UP.to_dataset().assign_attrs(crs=it),
        lambda it: NORTH_UP.to_dataset().assign(crs=((), 0, {"crs_wkt": pyproj.CRS(it).to_wkt()})),
        lambda it: xarray.Dataset({"bed": NORTH_UP.assign_attrs(grid_mapping="on"), "on": ((), 0, {"crs": it})}),
        lambda it: NORTH_UP.assign_coords(crs=it),
    ],
)
def test_a_coordinate_system_counts_wherever_a_file_states_it(stating):
    spec = replace(WATER, crs="EPSG:27700")
    assert sent("scatter", "bed", stating(spec.crs), spec=spec)["values"].tolist() == [[1, 2], [3, 4]]
    with pytest.raises(BadRequest, match="reproject"):
        sent("scatter", "bed", stating("EPSG:32630"), spec=spec)


def test_a_variables_own_system_comes_before_its_files():
    dataset = NORTH_UP.assign_attrs(crs="EPSG:27700").to_dataset().assign_attrs(crs="EPSG:32630")
    assert sent("scatter", "bed", dataset, spec=replace(WATER, crs="EPSG:27700"))["region"] == [0, 0, 2, 2]


def test_an_attribute_for_the_unit_may_have_capitals():
    with pytest.raises(BadRequest, match="'ft'"):
        sent("scatter", "bed", NORTH_UP.assign_attrs(Units="ft"))


def test_a_dataset_with_no_coordinates_is_stretched_though_it_has_a_system():
    dataset = xarray.Dataset({"bed": (("j", "i"), np.eye(2))}, attrs={"crs": "EPSG:27700"})
    assert sent("scatter", "bed", dataset, spec=replace(WATER, crs="EPSG:27700"))["values"].tolist() == [[1, 0], [0, 1]]

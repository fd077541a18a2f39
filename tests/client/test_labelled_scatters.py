"""A DataArray is written where its labels say, or refused."""

import itertools

import netCDF4
import numpy as np
import pandas
import pyproj
import pytest
import unyt
import xarray
from xarray import DataArray

from livesteer import BadRequest
from livesteer.client import arguments
from livesteer.client.declared import Declared
from livesteer.model.spec import CommandSpec, Field, ObjectSpec, Param
from tests.support.client.labelled_scatters import sent

X, Y, Z = np.arange(4) + 0.5, np.arange(3) * 2 + 11.0, np.array([0.25, 0.75])
VALUES = np.arange(12.0).reshape(3, 4)
RAIN = DataArray(VALUES, {"y": Y, "x": X}, ("y", "x"))


@pytest.mark.parametrize("order", list(itertools.permutations("zyx")))
@pytest.mark.parametrize("flipped", ["", "y", "x", "xyz"])
def test_axes_may_come_in_any_order_and_run_either_way(order, flipped):
    values = np.arange(24.0).reshape(2, 3, 4)
    array = DataArray(values, {"z": Z, "y": Y, "x": X}, ("z", "y", "x"))
    got = sent(array.isel(dict.fromkeys(flipped, slice(None, None, -1))).transpose(*order), domain=(0, 10, 0, 4, 16, 1))
    assert (got["values"] == values).all() and got["region"] == [0, 10, 0, 4, 16, 1]


@pytest.mark.parametrize(
    "array",
    [
        RAIN[::-1].expand_dims(band=[1]),
        RAIN.T.rename(x="Lon", y="latitude"),
        RAIN.T.assign_coords(x=("x", X, {"axis": "X"}), y=("y", Y, {"axis": "Y"})).rename(x="i", y="j"),
        RAIN.T.drop_vars(["x", "y"]),
        RAIN.assign_coords(x=(X + 1e-4).astype("f4")),
        RAIN.assign_coords(spatial_ref=((), 0, {"crs_wkt": pyproj.CRS("OGC:CRS84").to_wkt()})),
        DataArray(VALUES),
    ],
)
def test_rasters_as_files_give_them(array):
    got = sent(array, crs="EPSG:4326")
    assert (got["values"] == VALUES).all() and got["region"] == [0, 10, 4, 16]


def test_coordinates_give_the_region_or_must_agree_with_it():
    assert sent(RAIN[1:, :2])["region"] == [0, 12, 2, 16]
    assert sent(RAIN[:, :2], "west")["region"] == [0, 10, 2, 16]
    with pytest.raises(BadRequest, match="covers x from 0 to 4, and the region from 0 to 2"):
        sent(RAIN, "west")


@pytest.mark.parametrize(
    ("array", "message"),
    [
        (RAIN.assign_coords(x=[0, 1, 2, 4]), "not evenly spaced"),
        (RAIN.assign_coords(x=[1, 1, 1, 1]), "not evenly spaced"),
        (RAIN.assign_coords(x=[0.5, 1.5, 2.5, np.nan]), "not evenly spaced"),
        (RAIN[:1].assign_coords(y=[99]), "y of values"),
        (RAIN.rename(x="column"), "rename them to x, y"),
        (RAIN.expand_dims(time=2), "rename them to x, y"),
        (RAIN.assign_coords(x=X + 1000), "wholly outside"),
        (RAIN.drop_vars(["x", "y"]).assign_coords(lon=(("y", "x"), VALUES)), "curved or turned"),
        (RAIN.rename(x="lon", y="lat"), "in longitude and latitude"),
        (RAIN.assign_coords(spatial_ref=((), 0, {"crs_wkt": pyproj.CRS(3857).to_wkt()})), "Pseudo-Mercator"),
    ],
)
def test_what_cannot_be_placed_is_refused(array, message):
    with pytest.raises(BadRequest, match=message):
        sent(array, crs="EPSG:27700")


def test_values_that_are_labelled_by_id_go_to_those_points():
    values = DataArray([30.0, 10.0, 20.0], {"id": [3, 1, 2]}, "id")
    for ids, wanted in ((None, [1, 2, 3]), ([2, 3], [2, 3])):
        got = sent(values, kind="points", ids=ids)
        assert got["ids"].tolist() == wanted and (got["values"] == 10 * got["ids"]).all()
    with pytest.raises(BadRequest, match="don't match ids"):
        sent(values, [4], kind="points")


CELLS = {"cells": (4, 3), "levels": 3}


@pytest.mark.parametrize(
    ("array", "more", "region"),
    [
        (RAIN[1:2], (), [0, 12, 4, 14]),
        (RAIN[:, 3:], (), [3, 10, 4, 16]),
        (RAIN[2:, :1], (), [0, 14, 1, 16]),
        (DataArray([[1, 2]], {"y": [10.5], "x": [0.25, 0.75]}), (), [0, 10, 1, 11]),  # of level 1
        (RAIN[:1].assign_coords(y=[11.5]), ([0, 10, 4, 13],), [0, 10, 4, 13]),
        (RAIN[:1].assign_coords(y=[12], ref=((), 0, {"GeoTransform": "0 1 0 14 0 -4"})), (), [0, 10, 4, 14]),
    ],
)
def test_an_array_one_cell_wide_covers_only_that_cell(array, more, region):
    assert sent(array, *more, mesh=CELLS)["region"] == region


def test_one_layer_covers_only_that_layer():
    got = sent(RAIN.expand_dims(z=[0.25]), domain=(0, 10, 0, 4, 16, 1), mesh={"cells": (4, 3, 2)})
    assert got["region"] == [0, 10, 0, 4, 16, 0.5]


@pytest.mark.parametrize(
    ("array", "more", "mesh"),
    [
        (RAIN[:1].assign_coords(y=[11.1]), (), CELLS),
        (RAIN[:1, ::2], (), CELLS),
        (RAIN[:1, :1], (), CELLS | {"ratio": 3}),
        (RAIN[:1], ([0, 10, 4, 16],), CELLS),
    ],
)
def test_a_cell_of_unknown_width_is_refused(array, more, mesh):
    with pytest.raises(BadRequest, match=r"how wide that cell is|and the region from 10 to 16"):
        sent(array, *more, mesh=mesh)


def beside(**coords):
    """The western half, north first, with coordinates that aren't named after its dimensions."""
    return DataArray(VALUES[::-1, :2], coords, ("y", "x"))


@pytest.mark.parametrize(
    ("array", "crs"),
    [
        (beside(northing=("y", Y[::-1]), easting=("x", X[:2])), "EPSG:27700"),
        (beside(lat=("y", Y[::-1]), lon=("x", X[:2])).rename(x="i", y="j"), "EPSG:4326"),
        (beside(b=("y", Y[::-1], {"units": "degrees_north"}), a=("x", X[:2], {"axis": "X"})), "EPSG:4326"),
        (beside(y=[0, 1, 2], x=[0, 1], lat=("y", Y[::-1]), lon=("x", X[:2])), "EPSG:4326"),
        (beside(y=Y[::-1], x=X[:2], lat=("y", [3, 2, 0.5]), lon=("x", [7, 8])), "EPSG:3857"),
    ],
)
def test_coordinates_count_whatever_they_are_called(array, crs):
    got = sent(array, crs=crs)
    assert (got["values"] == VALUES[:, :2]).all() and got["region"] == [0, 10, 2, 16]


@pytest.mark.parametrize(
    ("array", "message"),
    [
        (beside(yc=("y", Y[::-1]), xc=("x", X[:2])), "the coordinate xc along x"),
        (beside(y=Y, x=[0, 1], easting=("x", X[:2])), "both x and easting"),
        (beside(y=Y, x=("x", X[:2], {"axis": "Y"})), "disagree on which axis"),
        (beside(y=[0, 1, 2], x=[0, 1], lon=(("y", "x"), VALUES[:, :2])), "curved or turned"),
        (beside(ref=((), 0, {"GeoTransform": "0 1 0 16 0 -2"})), "only by a transform"),
        (beside(y=("y", Y, {"units": "km"}), x=X[:2]), "the y of values is in 'km'"),
        (RAIN.assign_attrs(crs="EPSG:32631"), "UTM zone 31N"),
        (RAIN.assign_attrs(grid_mapping="crs"), "decode_coords"),
        (RAIN.assign_attrs(units="m/s"), "is in 'm/s', and must be in 'mm/h'"),
        (RAIN.assign_attrs(units="Mm/h"), "is in 'Mm/h'"),
        (RAIN.assign_attrs(units="buckets"), "is in 'buckets'"),
        (unyt.unyt_array(VALUES, "m/s"), "is in 'm/s'"),
        (RAIN.assign_attrs(scale_factor=0.01), "packed"),
        (RAIN.assign_attrs(add_offset=273.15), "packed"),
        ((-RAIN).astype("i1").assign_attrs(_Unsigned="true"), "unsigned"),
        (RAIN.where(RAIN > 1, -9999).assign_attrs(_FillValue=-9999), "2 gaps"),
        (RAIN.astype("f4").where(RAIN > 0, 1e20).assign_attrs(missing_value=1e20), "1 gaps"),
        (RAIN.assign_attrs(valid_range=[0, 8]), "3 gaps"),
    ],
)
def test_labels_that_cannot_be_honoured_are_refused(array, message):
    with pytest.raises(BadRequest, match=message):
        sent(array, crs="EPSG:27700")


@pytest.mark.parametrize(
    "array",
    [
        *(RAIN.assign_attrs(units=it) for it in ("mm/h", "mm h-1", "mm/hr", "millimetres per hour", "", "unknown")),
        RAIN.assign_attrs(scale_factor=1.0, add_offset=0.0, _FillValue=-9999, valid_min=0.0, nodatavals=(None,)),
        RAIN.assign_coords(x=("x", X, {"units": "Meters"}), y=("y", Y, {"units": "m"})),
        RAIN.assign_attrs(crs="epsg:27700"),
        RAIN.to_pandas()[::-1],
    ],
)
def test_labels_that_agree_change_nothing(array):
    got = sent(array, crs="EPSG:27700")
    assert (got["values"] == VALUES).all() and got["region"] == [0, 10, 4, 16]


def test_a_commands_own_arguments_are_checked_too():
    target, declared = Declared(), {"rate": Param(type="float", unit="m3/s")}
    target.spec = ObjectSpec("m", "mesh", commands={"pump": CommandSpec(declared)})
    assert arguments.for_command(target, "pump", (DataArray(2.0, attrs={"units": "m3 s-1"}),), {}) == {"rate": 2.0}
    with pytest.raises(BadRequest, match="rate is in 'l/s'"):
        arguments.for_command(target, "pump", (DataArray(2.0, attrs={"units": "l/s"}),), {})


@pytest.mark.parametrize("decode_coords", [True, "all"])
@pytest.mark.parametrize("wkt", [True, False])
@pytest.mark.parametrize("code", [32631, 23031, 32632])
def test_a_netcdf_files_system_and_packing_are_heeded(code, wkt, decode_coords, tmp_path):
    mapping = {name: it for name, it in pyproj.CRS(code).to_cf().items() if wkt or name != "crs_wkt"}
    rain = RAIN.assign_coords(x=X + 5e5, y=Y + 57e5).assign_attrs(grid_mapping="crs", valid_max=np.int16(6))
    packing = {"rain": {"dtype": "i2", "scale_factor": 0.5, "add_offset": 8.0, "_FillValue": -99}}
    xarray.Dataset({"rain": rain, "crs": ((), 0, mapping)}).to_netcdf(tmp_path / "a.nc", encoding=packing)
    place = {"crs": "EPSG:32631", "domain": (5e5, 57e5 + 10, 5e5 + 4, 57e5 + 16)}
    with xarray.open_dataset(tmp_path / "a.nc", decode_coords=decode_coords) as file:
        if code == 32631:
            assert (sent(file["rain"], **place)["values"] == VALUES).all()
        else:
            with pytest.raises(BadRequest, match="reproject it"):
                sent(file["rain"], **place)


@pytest.mark.parametrize("crs", ["EPSG:4326", ""])
@pytest.mark.parametrize(("west", "east"), [(-10, 10), (0, 360), (-180, 180), (170, 200), (-60, -20), (300, 340)])
@pytest.mark.parametrize("lon", [np.arange(0, 360, 2.0), np.arange(-179, 180, 2.0), np.arange(0, 361, 2.0)])
def test_a_global_array_covers_a_mesh_in_either_convention(lon, west, east, crs):
    array = DataArray(np.tile(lon % 360, (3, 1)), {"lat": Y, "lon": lon})
    got = sent(array, domain=(west, 10, east, 16), crs=crs, mesh={"cells": (2 * (east - west), 3)})
    (low, _, high, _), x = got["region"], np.arange(west + 0.25, east, 0.5)
    assert low <= west and high >= east
    under = got["values"][0, ((x - low) / (high - low) * got["values"].shape[1]).astype(int)]
    assert np.abs((under - x + 180) % 360 - 180).max() < 1


@pytest.mark.parametrize("first", [0.0, -2.5, 3.5])
def test_a_coarse_mesh_gets_all_of_a_global_array_on_both_sides_of_its_seam(first):
    lon = first + np.arange(360)
    array = DataArray(np.tile(lon % 360, (3, 1)), {"lat": Y, "lon": lon})
    got = sent(array, domain=(0, 10, 360, 16), crs="EPSG:4326", mesh={"cells": (36, 1)})
    (low, _, high, _), x = got["region"], np.arange(0.25, 360, 0.5)
    assert low <= 0 and high >= 360
    under = got["values"][0, ((x - low) / (high - low) * got["values"].shape[1]).astype(int)]
    assert np.abs((under - x + 180) % 360 - 180).max() < 0.5


def test_no_whole_column_is_dropped_at_the_seam_of_a_coarse_mesh():
    place = {"domain": (0, 10, 360, 16), "crs": "EPSG:4326", "mesh": {"cells": (12, 1)}}
    array = DataArray(VALUES, {"lat": Y, "lon": np.arange(4.0)})
    assert sent(array, **place)["region"] == [-0.5, 10, 3.5, 16]
    with pytest.raises(BadRequest, match="at both ends"):
        sent(array.assign_coords(lon=array.lon - 2), **place)


def test_an_array_across_a_seam_is_joined_or_refused():
    array = DataArray(VALUES, {"lat": Y, "lon": [0.5, 1.5, 358.5, 359.5]})
    got = sent(array, domain=(-10, 10, 10, 16), crs="EPSG:4326")
    assert got["region"] == [-2, 10, 2, 16] and (got["values"] == np.roll(VALUES, 2, 1)).all()
    with pytest.raises(BadRequest, match="at both ends"):
        sent(array, domain=(0, 10, 360, 16), crs="EPSG:4326")


@pytest.mark.parametrize(
    ("values", "wanted"),
    [
        (DataArray([9.0, 7.0], {"id": ("station", [9, 7])}, "station"), [7, 9]),
        (DataArray([9.0, 7.0], {"n": ("station", [9, 7], {"cf_role": "timeseries_id"})}, "station"), [7, 9]),
        (DataArray([7.0, 9.0], {"station": [7, 9]}), [7, 9]),
        (DataArray([9.0, 7.0], {"id": [9, 7]}).to_pandas(), [7, 9]),
        (DataArray([[70, 90], [71, 91]], {"id": [7, 9]}, ("component", "id")), [[70, 71], [90, 91]]),
        (DataArray([[70, 90], [71, 91]], dims=("component", "id")), [[70, 71], [90, 91]]),
    ],
)
def test_ids_count_wherever_they_are(values, wanted):
    assert sent(values, [7, 9], kind="points")["values"].tolist() == wanted


def test_labels_that_may_be_ids_are_not_passed_over():
    with pytest.raises(BadRequest, match="the station of values seems to hold ids"):
        sent(DataArray([9.0, 7.0], {"station": [9, 7]}), [7, 9], kind="points")
    with pytest.raises(BadRequest, match="don't match ids"):
        sent(DataArray([9.0, 8.0], {"id": [9, 7]}).sel(id=9), [7], kind="points")


@pytest.mark.parametrize("rows", [[0, 1, 2], [2, 0, 1], [0, 2]])
@pytest.mark.parametrize("form", ["to_xarray", "copy"])
def test_two_columns_of_a_table_pair_up_whatever_its_index(rows, form):
    table = getattr(pandas.DataFrame({"id": [1, 2, 3], "q": [10.0, 20.0, 30.0]}).iloc[rows], form)()
    found = sent(table["q"], table["id"], kind="points")
    assert (found["values"] == found["ids"] * 10).all()
    with pytest.raises(BadRequest, match="different orders"):
        sent(table["q"], table["id"][::-1], kind="points")


def test_an_index_that_only_counts_rows_holds_no_ids():
    assert sent(pandas.Series([20.0, 10.0]), [2, 1], kind="points")["values"].tolist() == [10, 20]


def test_a_list_does_not_hide_its_members_coordinates():
    with pytest.raises(BadRequest, match="list of arrays that have coordinates"):
        sent(list(RAIN[::-1]))


@pytest.mark.parametrize(
    ("attrs", "crs", "agrees"),
    [
        ({"positive": "down"}, "", False),
        ({"positive": "DOWN"}, "EPSG:27700", False),
        ({"standard_name": "depth"}, "", False),
        ({"positive": "down"}, "EPSG:27700+5701", False),
        ({"positive": "up"}, "EPSG:27700+5715", False),
        ({"positive": "down"}, "EPSG:27700+5715", True),
        ({"positive": "up", "standard_name": "depth"}, "", True),
        ({"positive": "up"}, "EPSG:27700", True),
        ({}, "EPSG:27700+5715", True),
    ],
)
def test_depths_are_not_taken_for_heights(attrs, crs, agrees):
    values = np.arange(24.0).reshape(2, 3, 4)
    array = DataArray(values, {"z": ("z", Z, attrs), "y": Y, "x": X}, ("z", "y", "x"))
    if agrees:
        assert (sent(array, domain=(0, 10, 0, 4, 16, 1), crs=crs)["values"] == values).all()
    else:
        with pytest.raises(BadRequest, match="z of values counts"):
            sent(array, domain=(0, 10, 0, 4, 16, 1), crs=crs)


def with_bounds(shift, width=1.0):
    """RAIN, with x labelled `shift` from its cells' centres."""
    data = RAIN.assign_coords(x=("x", X + shift, {"bounds": "x_bnds"})).to_dataset(name="rain")
    return data.assign(x_bnds=(("x", "nv"), X[:, None] + [-width / 2, width / 2]))


@pytest.mark.parametrize("shift", [0, -0.5, 0.5])
@pytest.mark.parametrize("decode_coords", [True, "all"])
def test_a_files_cell_bounds_say_where_its_cells_lie(tmp_path, shift, decode_coords):
    assert sent(with_bounds(shift))["region"] == [0, 10, 4, 16]
    with_bounds(shift).to_netcdf(tmp_path / "rain.nc")
    with xarray.open_dataset(tmp_path / "rain.nc", decode_coords=decode_coords) as file:
        file.load()
    assert sent(file["rain"])["region"] == [0, 10, 4, 16]
    assert sent(2 * file["rain"][:, 2:0:-1])["region"] == [1, 10, 3, 16]
    assert sent(file["rain"][:, 3:])["region"] == [3, 10, 4, 16]
    with netCDF4.Dataset(tmp_path / "rain.nc") as raw:
        assert sent(raw["rain"])["region"] == [0, 10, 4, 16]


def test_bounds_that_are_cut_off_at_the_poles_are_even():
    lat = np.array([-90.0, 0, 90])
    data = DataArray(VALUES, {"lat": ("lat", lat, {"bounds": "edges"}), "lon": X}, ("lat", "lon")).to_dataset(name="f")
    data["edges"] = ("lat", "nv"), (lat[:, None] + [-45, 45]).clip(-90, 90)
    assert sent(data, domain=(0, -90, 4, 90))["region"] == [0, -135, 4, 135]


def in_system(system, **attrs):
    return RAIN.assign_coords(spatial_ref=((), 0, {"crs_wkt": pyproj.CRS(system).to_wkt()})).assign_attrs(attrs)


NAVD88 = {"crs": "EPSG:26918+5703", "mesh": {"fields": {"f": Field("m", writable=True)}}}
COARSE = (340 + (np.arange(4) + 0.5) / 1200).astype("f4")


@pytest.mark.parametrize(
    ("values", "declaration", "message"),
    [
        (with_bounds(-0.5)["rain"], {}, "edges in x_bnds, which it doesn't carry"),
        (with_bounds(0, width=0.5), {}, "leave gaps"),
        (in_system("EPSG:26918+7968"), NAVD88, "above National Geodetic Vertical Datum 1929"),
        (in_system(pyproj.CRS("EPSG:26918").to_3d()), NAVD88, "above North American Datum 1983"),
        (in_system("EPSG:26918+6360"), NAVD88, "in units of 0.3048"),
        (RAIN.assign_coords(y=np.float32(3_000_000.25 + Y)), {"domain": (0, 3e6, 4, 4e6)}, "rounded to 0.25"),
        (RAIN.assign_coords(x=COARSE), {"domain": (340, 10, 341, 16)}, "4% of a cell"),
        (
            RAIN.assign_coords(x=(340.05 + 0.1 * np.arange(4)).astype("f4")),
            {"domain": (340, 10, 341, 16), "mesh": {"cells": (1200, 3)}},
            "4% of a cell",
        ),
    ],
)
def test_a_meaning_that_cannot_be_honoured_is_refused(values, declaration, message):
    with pytest.raises(BadRequest, match=message):
        sent(values, **declaration)


@pytest.mark.parametrize(
    "values", [in_system("EPSG:26918+5703"), in_system("EPSG:26918"), in_system("EPSG:26918+6360", units="m")]
)
def test_heights_above_the_meshs_datum_are_taken(values):
    assert (sent(values, **NAVD88)["values"] == VALUES).all()

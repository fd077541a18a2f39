"""A DataArray is written where its labels say, or refused."""

import itertools

import numpy as np
import pyproj
import pytest
from msgspec.structs import replace
from xarray import DataArray

from livesteer import BadRequest, commands
from livesteer.client import arguments
from livesteer.client.declared import Declared
from livesteer.model.spec import Field, ObjectSpec

X, Y, Z = np.arange(4) + 0.5, np.arange(3) * 2 + 11.0, np.array([0.25, 0.75])
VALUES = np.arange(12.0).reshape(3, 4)
RAIN = DataArray(VALUES, {"y": Y, "x": X}, ("y", "x"))


def sent(values, *more, kind="mesh", domain=(0, 10, 4, 16), crs="", **named):
    target = Declared()
    spec = ObjectSpec("m", kind, domain=domain, fields={"f": Field()}, regions={"west": [0, 10, 2, 16]}, crs=crs)
    target.spec = replace(spec, commands={name: it[0] for name, it in commands.stock_commands(spec).items()})
    return commands.prepare(
        target.spec, "scatter", arguments.for_command(target, "scatter", ("f", values, *more), named)
    )[0]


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

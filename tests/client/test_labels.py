"""What says how numbers are to be read gets to the run, and into what is saved from it."""

from __future__ import annotations

import csv
import json
import urllib.error
import urllib.request
from collections import namedtuple
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest

import livesteer
from livesteer.export import netcdf
from tests.support.client import sending as sent
from tests.support.deployment import under_run

Quantity, page, run = sent.Quantity, sent.page, sent.run
xarray = pytest.importorskip("xarray")


@pytest.fixture(scope="module")
def site(tmp_path_factory) -> Iterator[Any]:
    with under_run(tmp_path_factory.mktemp("labels"), "sea_and_air.py") as site:
        yield site


@pytest.fixture
def connection(site) -> dict[str, Any]:
    return json.loads((site.folder / "connection.json").read_text())


def test_a_stream_keeps_the_region_that_it_was_given(run):
    box = [0, 0, 0.9, 1]
    chunks = run["tiles"].stream("f", region=box)
    box[:] = ["no", "box"]
    assert list(chunks)


def test_a_box_may_be_any_array_without_labels(run):
    pandas, box = pytest.importorskip("pandas"), [2.0, 0, 3, 8]
    for region in (Quantity(box, "meter"), pandas.Series(box), xarray.DataArray(box)):
        assert run["sea"].max("column", region=region).value == 2
    with pytest.raises(livesteer.BadRequest, match="must be in"):
        run["sea"].max("column", region=Quantity(box, "kilometer"))
    with pytest.raises(livesteer.BadRequest, match="labelled"):
        run["sea"].max("column", region=pandas.Series([0, 3, 4, 8], ["xmin", "xmax", "ymin", "ymax"]))


def test_a_group_that_ran_with_a_miss_has_an_exit_status_of_its_own(site):
    group = "sea add level 1", "sea add level 1 region=0.1,0.1,0.2,0.2"
    assert site.start("group", "livesteer", "command-all", *group).wait(60) == 4, site.output("group")


@pytest.mark.parametrize("dims", [("x", "y"), ("y", "x")])
def test_a_variable_is_scattered_by_its_dimensions(run, dims):
    rows = np.arange(64.0).reshape(8, 8)
    run["sea"].scatter("level", values=xarray.Variable(("y", "x"), rows).transpose(*dims)).wait()
    assert np.array_equal(run["sea"].window("level", shape=(8, 8)).value, rows)


def test_an_empty_client_is_refused(connection):
    url = f"{connection['gateways'][0]}/api/objects/breach/commands/set?inflow=2&wait&seq=1&client="
    request = urllib.request.Request(url, method="POST", headers={"Authorization": f"Bearer {connection['token']}"})
    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(request, timeout=60).close()
    with refusal.value as answer:
        assert answer.code == 400 and b"$.client" in answer.read()


@pytest.mark.parametrize("kind", ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"])
def test_netcdfs_default_fill_is_saved_as_data_or_refused(tmp_path, kind):
    library = pytest.importorskip("netCDF4")
    values = np.array([[1, library.default_fillvals[kind]]], kind)
    array, path = xarray.DataArray(values, dims=("y", "x"), name="f"), tmp_path / "f.nc"
    if kind.endswith("8"):
        with pytest.raises(livesteer.BadRequest, match="no data"):
            netcdf.save(array, path, False)
        return
    netcdf.save(array, path, False)
    with library.Dataset(path) as file:
        assert file["f"][:].tolist() == values.tolist()


@pytest.mark.parametrize(("given", "axis", "at"), [({}, "z", 2), ({"axis": "y", "offset": 0.5}, "y", 0.5)])
def test_a_window_says_where_it_cuts(run, tmp_path, given, axis, at):
    reply = run["air"].window("heat", shape=(4, 4), **given)
    assert reply.to_xarray().coords.get(axis) == at
    reply.save(tmp_path / "cut.nc")


def test_a_csv_of_a_cut_list_has_its_total(page):
    page.select_option("#target", "tiles")
    page.select_option("#action", "views/layout")
    page.fill("[name=limit]", "1")
    page.click("#send")
    with page.expect_download() as download:
        page.locator("#answer button", has_text="CSV").click()
    assert [row.get("total") for row in csv.DictReader(download.value.path().read_text().splitlines())] == ["2"]


def test_the_csv_of_a_map_that_lacks_points_has_their_total(page):
    page.select_option("#object", "floats")
    page.wait_for_selector("text=10000 of 10500 drawn")
    with page.expect_download() as download:
        page.locator("#saving button", has_text="CSV").click()
    assert {row.get("total") for row in csv.DictReader(download.value.path().read_text().splitlines())} == {"10500"}


def test_a_box_whose_numbers_are_named_is_read_by_its_names(run):
    def written(names: str, *numbers: float) -> list[list[int]]:
        run["sea"].set("level", 0.0)
        run["sea"].set("level", 1.0, region=namedtuple("Box", names)(*numbers)).wait()
        return np.argwhere(run["sea"].window("level", shape=(8, 8)).value).tolist()

    for names in (
        "left bottom right top",
        "x1 y1 x2 y2",
        "minx miny maxx maxy",
        "W S E N",
        "a b c d",
        "r0 z0 r1 z1",
        "ymin zmin ymax zmax",
    ):
        assert written(names, 4, 0, 6, 1) == [[0, 4], [0, 5]], names
    for names in ("south west north east", "min_lat min_lon max_lat max_lon", "y0 x0 y1 x1"):
        assert written(names, 0, 4, 1, 6) == [[0, 4], [0, 5]], names
    for names in ("xmin xmax ymin ymax", "xlo xhi ylo yhi", "left right bottom top", "xmin xmax zmin zmax"):
        assert written(names, 4, 6, 0, 1) == [[0, 4], [0, 5]], names
    for names in ("x0 x1 y0 y1", "x y width height", "x y w h", "z0 x0 z1 x1"):
        with pytest.raises(livesteer.BadRequest, match="labelled"):
            written(names, 1, 2, 3, 4)
    for names in ("xmin zmin xmax zmax", "ymin zmin ymax zmax"):
        with pytest.raises(livesteer.BadRequest, match="labelled"):
            run["air"].set("heat", 1.0, region=namedtuple("Box", names)(0, 1, 2, 3))
    for names, numbers in [
        ("west south bottom east north top", (0, 1, 2, 1, 3, 4)),
        ("z0 y0 x0 z1 y1 x1", (2, 1, 0, 4, 3, 1)),
    ]:
        run["air"].set("heat", 0.0)
        run["air"].set("heat", 1.0, region=namedtuple("Box", names)(*numbers)).wait()
        assert np.array_equal(np.argwhere(run["air"].gather("heat").value[0])[[0, -1]], [[2, 1, 0], [3, 2, 0]]), names


@pytest.mark.parametrize("kind", ["DataArray", "Variable"])
def test_a_list_of_layers_is_refused_unless_they_have_x_last(run, kind):
    rows = np.arange(16.0).reshape(4, 4)
    layer = getattr(xarray, kind)(dims=("y", "x"), data=rows)
    with pytest.raises(livesteer.BadRequest, match="concat"):
        run["air"].scatter("heat", [layer.T, layer.T])
    run["air"].scatter("heat", [layer, layer]).wait()
    assert np.array_equal(run["air"].window("heat", shape=(4, 4)).value, rows)


def test_labels_count_down_a_table_and_in_any_coordinate(run):
    pandas, sea = pytest.importorskip("pandas"), run["sea"]
    table = pandas.DataFrame({"y": [1.0, 2.0], "x": [5.0, 6.0]})
    for via in (table, table.T, xarray.DataArray(table.T)):
        assert sea.line("column", (0, 0), (7, 7), via=via).result["via"] == [[5, 1], [6, 2]]
    assert sea.probe("column", xarray.DataArray([1.5, 5.5], {"axis": ("n", ["y", "x"])}, "n")).value == 5
    box = xarray.DataArray([0, 3, 4, 8], {"edge": ("n", ["xmin", "xmax", "ymin", "ymax"])}, "n")
    with pytest.raises(livesteer.BadRequest, match="labelled"):
        sea.max("column", region=box)


@pytest.mark.parametrize(("given", "axis", "at"), [({"axis": None}, "z", 2), ({"axis": "y", "offset": 0.5}, "y", 0.5)])
def test_a_geotiff_says_where_it_cuts(run, tmp_path, given, axis, at):
    rasterio, reply = pytest.importorskip("rasterio"), run["air"].window("heat", shape=(4, 4), **given)
    reply.save(tmp_path / "cut.tif")
    with rasterio.open(tmp_path / "cut.tif") as file:
        assert float(file.tags()[axis]) == at == reply.to_xarray().coords[axis]

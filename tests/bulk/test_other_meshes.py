"""Other kinds of mesh, and their exports and scatters on a running cluster."""

import json
import subprocess
import sys
import urllib.request

import numpy as np
import pytest
import rasterio

import livesteer
from livesteer.bulk import open_gather
from livesteer.launch import LocalCluster
from tests.bulk import shapes
from tests.bulk.helpers import TIMEOUT_S
from tests.support.export.amr import vtk_images

MESHES = [("nested", "heat", shapes.NESTED, "float32"), ("solid", "count", shapes.SOLID, "int32")]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    command = [sys.executable, shapes.__file__]
    with LocalCluster(tmp_path_factory.mktemp("run"), nodes=1, ranks=1, command=command) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def run(cluster):
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        yield run


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize(("name", "field", "patches", "dtype"), MESHES)
def test_patches_come_without_ghosts_in_their_own_dtype(run, tmp_path, name, field, patches, dtype, stored):
    got = run[name].gather(field, out=tmp_path / "x.zarr" if stored else None)
    assert len(got) == len(patches) and got.value.dtype == dtype and got.time == got.step / 2
    for number, patch in enumerate(got.patches):
        assert (patch.level, tuple(patch.lo), tuple(patch.hi)) in patches
        assert np.array_equal(got.patch(number), shapes.cells(patch.level, patch.lo, patch.hi, got.step))


def test_a_missing_folder_is_named_before_anything_is_fetched(run, tmp_path):
    with pytest.raises(livesteer.BadRequest, match="there is no folder"):
        run["nested"].gather("heat", out=tmp_path / "absent" / "x.vtkhdf")


def test_yt_takes_the_finest_level_of_a_nested_mesh(run):
    got = run["nested"].gather("heat")
    data = got.to_yt()
    # The centre of cell (11, 7) of level 2, and of cell (15, 5) of level 0.
    for at, cell in (([-2.25, 1.875, 0.5], (2, (11, 7), (12, 8))), ([23, 5.5, 0.5], (0, (15, 5), (16, 6)))):
        value = data.point(at)["stream", "heat"]
        assert value.d == shapes.cells(*cell, got.step).item() and str(value.units) == "K"
    assert data.all_data()["index", "cell_volume"].sum().d == pytest.approx(32 * 6)


def test_yt_loads_a_solid_mesh_with_a_unit_that_it_does_not_know(run):
    got = run["solid"].gather("count")
    data = got.to_yt()
    value = data.point([0.375, 1.25, 3.5])["stream", "count"]
    assert value.d == shapes.cells(0, (1, 2, 3), (2, 3, 4), got.step).item()


def test_the_suffix_chooses_the_format(run, tmp_path):
    got = run["nested"].gather("heat", out=tmp_path / "h.tif")
    got.save(tmp_path / "h.nc")
    for name, driver in (("h.tif", "GTiff"), ("h.nc", "netCDF")):
        with rasterio.open(tmp_path / name) as file:
            assert (file.driver, file.crs.to_epsg(), tuple(file.bounds)) == (driver, 27700, (-8, 0, 24, 6))
            assert next(file.sample([(-2.25, 1.875)])) == shapes.cells(2, (11, 7), (12, 8), got.step).item()
    run["solid"].gather("count", out=tmp_path / "h.VTKHDF")
    assert len(vtk_images(tmp_path / "h.VTKHDF")) == len(shapes.SOLID)
    with pytest.raises(livesteer.BadRequest, match=r"no format has the suffix '\.csv'"):
        run["nested"].gather("heat", out=tmp_path / "h.csv")
    assert len(list(tmp_path.iterdir())) == 3


def test_a_store_can_be_exported_later(run, tmp_path):
    got = run["nested"].gather("heat", region=(-4, 0, 8, 3), out=tmp_path / "h.zarr")
    heat = open_gather(tmp_path / "h.zarr").to_xarray()["heat"]
    assert heat.shape == (12, 24) and "British National Grid" in heat["spatial_ref"].attrs["crs_wkt"]
    assert heat.sel(x=-2.25, y=1.875) == shapes.cells(2, (11, 7), (12, 8), got.step).item()


@pytest.mark.parametrize("suffix", [".tif", ".nc"])
def test_the_command_line_saves_a_window_on_the_map(cluster, tmp_path, suffix):
    argv = [sys.executable, "-m", "livesteer", "query", "nested", "window", "heat", "region=-4,0,8,3", "shape=12,24"]
    argv += ["--out", f"w{suffix}", "--json", "--dir", cluster.connection]
    step = json.loads(subprocess.run(argv, cwd=tmp_path, capture_output=True, check=True).stdout)["step"]
    with rasterio.open(tmp_path / f"w{suffix}") as file:
        assert (file.crs.to_epsg(), tuple(file.bounds)) == (27700, (-4, 0, 8, 3))
        assert next(file.sample([(-2.25, 1.875)])) == shapes.cells(2, (11, 7), (12, 8), step).item()


def test_a_scatter_and_a_write_reach_any_number_of_points(run):
    cloud, random = run["cloud"], np.random.default_rng(0)
    ids = random.permutation(shapes.POINTS).astype("u4") * 3
    assert cloud.scatter("h", ids / 1e4, ids).wait().pieces == shapes.POINTS
    both = [("cloud", "add", {"field": "h", "value": 1, "ids": ids[:60_000]})]
    run.command_all([*both, ("cloud", "add", {"field": "h", "value": 1, "ids": ids[60_000:]})]).wait()
    got = cloud.gather("h")
    assert (got.value == got.patches.id / 1e4 + 1).all()
    for values, bad, message in [
        (np.ones(shapes.POINTS), np.append(ids[1:], ids[-1]), "must not repeat"),
        (np.ones(shapes.POINTS - 1), ids, "each of the 100000 ids"),
        (np.full(shapes.POINTS, 101), ids, "at most 100"),
        (np.ones(shapes.POINTS), ids + 0.5, "whole numbers"),
    ]:
        with pytest.raises(livesteer.BadRequest, match=message):
            cloud.scatter("h", values, bad)


def test_a_raster_goes_back_where_it_came_from_and_names_may_be_numbers(cluster, run):
    plain, values = run["plain"], np.arange(12.0).reshape(3, 4)
    raster = plain.gather("7").to_xarray()["7"].copy(data=values)
    plain.scatter("7", raster.sortby("y", ascending=False).T).wait()
    assert (plain.gather("7").patch(0) == values).all()
    plain.scatter("7", -raster[1:, 2:]).wait()
    values[1:, 2:] *= -1
    assert (plain.gather("7").patch(0) == values).all()
    url = f"{cluster.urls[0]}/api/objects/plain/views/max?field=7&region=2.10"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {cluster.token}"})
    assert json.load(urllib.request.urlopen(request, timeout=TIMEOUT_S))["result"]["value"] == 9

"""Files that gathers and replies are saved in: written side by side, replaced, or read by other programs."""

from __future__ import annotations

import contextlib
import resource
import subprocess
import sys

import numpy as np
import pytest

from livesteer import SteeringError
from tests.support import PROGRAMS
from tests.support.still_solver import shell, start_file, start_solver


@pytest.mark.parametrize("how", ["in turn", "together"])
def test_gathers_to_netcdf_can_run_together(start_cluster, tmp_path, how):
    xarray = pytest.importorskip("xarray")
    cluster = start_file(start_cluster, "random_fields.py")
    command = [sys.executable, PROGRAMS / "three_gathers.py", cluster.folder, tmp_path, how]
    client = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert client.returncode == 0, client.stderr
    for name in "abc":
        with xarray.open_dataset(tmp_path / f"{name}19.nc") as saved:
            assert np.array_equal(saved[name], np.random.default_rng(1).random((200, 300)))


@pytest.mark.parametrize("second", ["other.zarr", "a.zarr"])
def test_a_gather_in_a_store_never_gives_another_steps_values(start_cluster, tmp_path, second):
    pytest.importorskip("zarr")
    with start_file(start_cluster, "ageing.py").connect(timeout=60) as run:
        water = run["water"]
        before = water.gather("age", out=tmp_path / "a.zarr")
        next(it for it in water.subscribe("max", "age") if it.step > before.step)
        water.gather("age", out=tmp_path / second, overwrite=True)
        with contextlib.suppress(SteeringError):  # refusing would do too
            assert (before.patch(0) == before.step).all()


@pytest.mark.parametrize("viewed", [False, True])
def test_a_replaced_geotiff_shows_only_the_new_step(start_cluster, tmp_path, viewed):
    rasterio, path = pytest.importorskip("rasterio"), tmp_path / "a.tif"
    with start_file(start_cluster, "random_fields.py").connect(timeout=60) as run:
        run["water"].gather("a", out=path)
        if viewed:  # what a GIS leaves beside a raster: pyramids in a.tif.ovr, and statistics in a.tif.aux.xml
            with rasterio.Env(TIFF_USE_OVR=True), rasterio.open(path, "r+") as file:
                file.build_overviews([2, 4])
            with rasterio.open(path) as file:
                file.stats()
        run["water"].add("a", 100).wait()
        run["water"].gather("a", out=path, overwrite=True)
    with rasterio.open(path) as file:
        assert file.read(1).min() >= 100
        assert file.read(1, out_shape=(50, 75)).min() >= 100
        assert file.stats()[0].min >= 100


@pytest.mark.parametrize("name", ["a.nc", "a.npz"])
def test_a_reply_that_cannot_be_saved_leaves_the_earlier_file(start_cluster, tmp_path, name):
    pytest.importorskip("netCDF4")
    cluster, path = start_file(start_cluster, "random_fields.py"), tmp_path / name
    words = "query", "water", "window", "a", "--out", path
    assert shell(cluster, *words).returncode == 0
    earlier = path.read_bytes()

    def fill_the_disk():
        resource.setrlimit(resource.RLIMIT_FSIZE, (len(earlier) // 2,) * 2)

    assert shell(cluster, *words, preexec_fn=fill_the_disk).returncode != 0
    assert path.stat().st_size == len(earlier)
    assert path.read_bytes() == earlier


@pytest.mark.parametrize(
    ("field", "unit", "meaning"),
    [
        ("density", "kg/m**3", "kg/m**3"),
        pytest.param("density", "kg/m3", "kg/m**3"),
        pytest.param("velocity_x", "cm s-1", "cm/s"),
    ],
)
def test_yt_has_a_field_in_its_declared_unit_or_in_none(start_cluster, tmp_path, field, unit, meaning):
    pytest.importorskip("yt")
    declarations = f'mesh("water", (0, 0, 8, 8), (8, 8), {{{field!r}: {unit!r}}})[{field!r}][...] = 1025'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        values = run["water"].gather(field).to_yt().all_data()["stream", field]
    assert float((values if values.units.is_dimensionless else values.to(meaning))[0]) == pytest.approx(1025)


def test_a_name_with_a_combining_accent_is_saved(start_cluster, tmp_path):
    xarray, name = pytest.importorskip("xarray"), "de\u0301bit"
    cluster = start_solver(start_cluster, tmp_path, f'mesh("water", (0, 0, 2, 2), (2, 2), {{{name!a}: "m"}})')
    with cluster.connect(timeout=60) as run:
        run["water"].gather(name, out=tmp_path / "water.nc")
    with xarray.open_dataset(tmp_path / "water.nc") as saved:
        assert saved["d\u00e9bit"].attrs["long_name"] == name


@pytest.mark.parametrize("name", ["level.nc", "level.tif"])
def test_a_replaced_file_has_the_new_steps_statistics(start_cluster, tmp_path, name):
    """A GIS saves a layer's statistics beside it when it first draws it, and takes its colour scale from them."""
    rasterio = pytest.importorskip("rasterio")
    pytest.importorskip("netCDF4")
    declarations = 'mesh("water", (0, 0, 8, 8), (8, 8), {"level": "m"}, crs="EPSG:27700")'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        for level in (1, 9):
            run["water"].set("level", level).wait()
            run["water"].gather("level", out=tmp_path / name, overwrite=True)
            with rasterio.open(tmp_path / name) as file:
                assert file.stats()[0].max == level

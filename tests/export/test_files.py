"""A file takes its name only when it is whole, and says truly where it lies."""

import resource
import subprocess
import sys

import click
import numpy as np
import pyproj
import pytest
import rasterio
import xarray

from livesteer import BadRequest
from livesteer.cli import client_output
from livesteer.wire.api import Gap
from tests.export.meshes import gathered
from tests.support.client.labelled_scatters import sent
from tests.support.export.rasters import window

ROTATED = "+proj=ob_tran +o_proj=longlat +o_lon_p=0 +o_lat_p=39.25 +lon_0=18 +R=6371229 +type=crs"
SITE = 'LOCAL_CS["site",LOCAL_DATUM["peg",0],UNIT["metre",1],AXIS["Easting",EAST],AXIS["Northing",NORTH]]'
VALUES = np.random.default_rng(0).random((80, 100))


def mesh(domain=(10, 40, 14, 43), **more):
    return gathered(
        [(0, (0, 0), (100, 80))], {"f": [VALUES]}, units={"f": "mm/h"}, domain=domain, cells=(100, 80), **more
    )


def save(path):
    reply = window(VALUES, "")
    if path.suffix == ".npz":
        return client_output.save(reply, path)
    (reply if path.stem == "window" else mesh()).save(path, overwrite=True)


def save_with_little_room(path):
    """In a process of its own. A limit on the size of files stands in for a full disk."""
    size = path.stat().st_size
    for room in (size // 50, size // 2, size - 9):
        resource.setrlimit(resource.RLIMIT_FSIZE, (room, resource.RLIM_INFINITY))
        with pytest.raises(BadRequest, match="cannot write"):
            save(path)


@pytest.mark.parametrize("name", ["m.tif", "window.tif", "m.nc", "m.vtkhdf", "window.npz"])
def test_a_file_that_runs_out_of_room_leaves_the_earlier_one(name, tmp_path):
    save(path := tmp_path / name)
    good = path.read_bytes()
    code = f"import os, pathlib, tests.export.test_files as it; it.save_with_little_room(pathlib.Path({str(path)!r}))"
    subprocess.run([sys.executable, "-B", "-c", code + "; os._exit(0)"], check=True, capture_output=True)
    assert path.read_bytes() == good and list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("crs", [ROTATED, "EPSG:8857"])
def test_a_system_that_tiff_has_no_keys_for_goes_with_the_file_and_no_further(crs, tmp_path):
    for system in (crs, "EPSG:4326"):
        mesh(crs=system).save(tmp_path / "m.tif", overwrite=True)
        with rasterio.open(tmp_path / "m.tif") as file:
            assert pyproj.CRS(file.crs).equals(system, ignore_axis_order=True)
    assert [it.name for it in tmp_path.iterdir()] == ["m.tif"]


def test_a_geotiff_that_would_lose_its_system_is_refused(tmp_path):
    with rasterio.Env(GDAL_PAM_ENABLED=False), pytest.raises(BadRequest, match="did not keep its coordinate system"):
        mesh(crs=ROTATED).save(tmp_path / "m.tif")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "place",
    [{}, {"unit": "m"}, {"unit": "km"}, {"unit": "ft"}, {"crs": "EPSG:2263"}, {"crs": "+proj=utm +zone=31 +units=km"}],
)
def test_gdal_takes_no_distance_for_a_longitude(place, tmp_path):
    mesh((200, 0, 400, 80), **place).save(tmp_path / "m.nc")
    with rasterio.open(tmp_path / "m.nc") as file:
        assert tuple(file.bounds) == pytest.approx((200, 0, 400, 80))


@pytest.mark.parametrize("crs", ["", "EPSG:4326", "EPSG:4807", "EPSG:2263", "EPSG:7405", "EPSG:8857", ROTATED, SITE])
def test_a_mesh_can_be_saved_in_any_system_and_takes_its_own_file_back(crs, tmp_path):
    for name in ("m.tif", "m.nc"):
        mesh(crs=crs).save(tmp_path / name)
        with rasterio.open(tmp_path / name) as file:
            assert tuple(file.bounds) == pytest.approx((10, 40, 14, 43))
    with xarray.open_dataset(tmp_path / "m.nc") as file:
        got = sent(file["f"], domain=(10, 40, 14, 43), crs=crs)
    assert (got["values"] == VALUES).all() and got["region"] == [10, 40, 14, 43]


def partial_gather():
    """The node that held the fine patch over the middle is missing."""
    got = gathered(
        [(0, (0, 0), (8, 8))], {"f": [np.ones((8, 8))]}, domain=(0, 0, 8, 8), cells=(8, 8), levels=2, nested=True
    )
    got.missing = [Gap("node1", [1], "silent", (2, 2, 6, 6))]
    return got


def test_no_file_or_data_set_passes_a_partial_gather_off_as_whole(tmp_path):
    got = partial_gather()
    for export in (lambda: got.to_vtkhdf(tmp_path / "m.vtkhdf"), lambda: got.save(tmp_path / "m.nc"), got.to_yt):
        with pytest.raises(BadRequest, match="part of a gather"):
            export()
    data, gaps = got.to_xarray(), np.pad(np.ones((4, 4), bool), 2)
    assert data.attrs["complete"] == 0 and (np.isnan(data["f"].values) == gaps).all()


def test_to_vtkhdf_replaces_a_file_only_if_told_to(tmp_path):
    (path := tmp_path / "m.vtkhdf").write_text("earlier")
    with pytest.raises(BadRequest, match="already exists"):
        mesh().to_vtkhdf(path)
    mesh().to_vtkhdf(path, overwrite=True)
    assert path.stat().st_size > VALUES.nbytes


@pytest.mark.parametrize("name", ["step", "time", "attempt", "complete", "file", "allow_pickle"])
def test_a_result_never_takes_the_place_of_the_replys_own_figures(name, tmp_path):
    client_output.save(window(VALUES, "", **{name: 99}), tmp_path / "a.npz")
    with np.load(tmp_path / "a.npz") as file:
        assert [file[it] for it in ("step", "time", "attempt", "complete", f"result.{name}")] == [7, 3.5, 1, True, 99]


def test_two_results_of_one_name_are_refused(tmp_path):
    with pytest.raises(click.ClickException, match=r"two results would be named a\.b"):
        client_output.save(window(VALUES, "", **{"a.b": 1, "a": {"b": 2}}), tmp_path / "a.npz")

"""GeoTIFF and NetCDF files, read back by GDAL."""

import numpy as np
import pyproj
import pytest
import rasterio
import xarray

import livesteer
from tests.export.meshes import gathered, random_mesh
from tests.support.export.rasters import window

SYSTEMS = ["", "EPSG:27700", "EPSG:4326", "EPSG:2263", "EPSG:2193", "EPSG:7405"]  # also feet, north first, compound
SUFFIXES = [".tif", ".nc"]


def opened(path, field):
    """GDAL's data set and band for a field."""
    if path.suffix == ".nc":
        return rasterio.open(f"NETCDF:{path}:{field}"), 1
    file = rasterio.open(path)
    return file, file.descriptions.index(field) + 1


def sampled(path, field, x, y):
    file, band = opened(path, field)
    with file:
        rows, columns = map(np.array, rasterio.transform.rowcol(file.transform, x.ravel(), y.ravel()))
        within = (rows >= 0) & (rows < file.height) & (columns >= 0) & (columns < file.width)
        found = np.full(x.size, np.nan)
        found[within] = file.read(band)[rows[within], columns[within]]
        return found.reshape(x.shape)


def centres(spec, shape):
    low, high = np.reshape(spec.domain, (2, -1))
    return [a + (np.arange(n) + 0.5) * (b - a) / n for a, b, n in zip(low, high, shape[::-1], strict=True)]


@pytest.mark.parametrize("suffix", SUFFIXES)
@pytest.mark.parametrize("seed", range(0, 36, 2))
def test_gdal_finds_every_cell_in_its_place(seed, suffix, tmp_path):
    got, dense = random_mesh(seed, crs="EPSG:27700")
    got.save(path := tmp_path / f"m{suffix}")
    x, y = np.meshgrid(*centres(got.spec, dense.shape))
    assert (sampled(path, "a", x, y) == dense).all() and (sampled(path, "b", x, y) == -dense).all()


@pytest.mark.parametrize("seed", range(1, 13, 2))
def test_netcdf_holds_a_solid_mesh(seed, tmp_path):
    got, dense = random_mesh(seed)
    got.save(tmp_path / "m.nc")
    with xarray.open_dataset(tmp_path / "m.nc") as data:
        at = dict(zip("xyz", centres(got.spec, dense.shape), strict=True))
        assert (data["a"].sel(at, method="nearest").values == dense).all() and data["step"] == 7
    with pytest.raises(livesteer.BadRequest, match="a GeoTIFF is flat"):
        got.save(tmp_path / "m.tif")


def plain(values, **more):
    height, width = values.shape
    return gathered(
        [(0, (0, 0), (width, height))], {"f": [values]}, domain=(10, 40, 14, 43), cells=(width, height), **more
    )


@pytest.mark.parametrize("crs", SYSTEMS)
@pytest.mark.parametrize("shape", [(3, 4), (1, 4), (3, 1)])
@pytest.mark.parametrize("name", ["gather.tif", "gather.nc", "window.tif", "window.nc", "xarray.nc"])
def test_gdal_reads_the_system_and_the_bounds(crs, shape, name, tmp_path):
    values, path = np.arange(float(np.prod(shape))).reshape(shape), tmp_path / name
    source = plain(values, crs=crs) if name.startswith("gather") else window(values, crs, mask=np.zeros(shape, bool))
    source.to_xarray().to_netcdf(path) if name.startswith("xarray") else source.save(path)
    with rasterio.open(path) as file:
        west, south, east, north = file.bounds
        assert [west, min(south, north), east, max(south, north)] == pytest.approx([10, 40, 14, 43])
        assert file.units == ("m",) and next(file.sample([(13.9, 42.9)])) == values[-1, -1]
        assert pyproj.CRS(file.crs).to_2d().equals(pyproj.CRS(crs).to_2d(), True) if crs else not file.crs


@pytest.mark.parametrize("suffix", SUFFIXES)
@pytest.mark.parametrize("dtype", ["f2", "f4", "i2", "i8", "u1", "?"])
def test_cells_outside_a_polygon_have_no_value(dtype, suffix, tmp_path):
    values, path = (np.arange(12).reshape(3, 4) % 5).astype(dtype), tmp_path / f"m{suffix}"
    region = livesteer.Region.parse({"type": "Polygon", "coordinates": [[[11, 40], [14.2, 40], [11, 43.2], [11, 40]]]})
    plain(values, region=region.to_wire()).save(path)
    x, y = np.meshgrid(10.5 + np.arange(4), 40.5 + np.arange(3))
    np.testing.assert_array_equal(sampled(path, "f", x, y), np.where(region.contains(x, y), values, np.nan))
    with rasterio.open(path) as file:
        assert file.shape == (3, 3) and file.read(1, masked=True).count() == 6


def test_a_window_has_no_value_where_a_node_is_missing(tmp_path):
    window(np.ones((3, 4), "i4"), "", mask=np.eye(3, 4, dtype=bool)).save(tmp_path / "w.tif")
    with rasterio.open(tmp_path / "w.tif") as file:
        assert (file.read(1, masked=True).mask[::-1] == np.eye(3, 4)).all()


def test_what_a_file_cannot_hold_is_refused(tmp_path):
    deep = gathered(
        [(0, (0, 0), (8, 8)), (30, (0, 0), (2, 2))],
        {"f": [np.ones((8, 8)), np.ones((2, 2))]},
        **{"domain": (0, 0, 1, 1), "cells": (8, 8), "levels": 31, "nested": True},
    )
    triangle = {"type": "MultiPolygon", "coordinates": [[[[10, 40], [14, 40], [10, 43], [10, 40]]]]}
    for source, name, message in [
        (deep, "m.nc", "give a smaller region"),
        (plain(np.full((3, 4), 2**53 + 1), region=triangle), "m.tif", r"beyond 2\^53"),
        (plain(np.ones((3, 4)), crs="EPSG:999999"), "m.tif", "'EPSG:999999' is not a coordinate reference system"),
        (plain(np.ones((3, 4))), "m.png", "no format has the suffix '.png'"),
        (window(np.ones(3), ""), "m.tif", "window gives none"),
        (window(np.ones((3, 4)), ""), "m.csv", "not as .csv"),
    ]:
        with pytest.raises(livesteer.BadRequest, match=message):
            source.save(tmp_path / name)
    assert not list(tmp_path.iterdir())


def test_saving_leaves_gdals_settings_as_they_were(tmp_path):
    def settings():
        return [rasterio.env.get_gdal_config(it) for it in ("GDAL_CACHEMAX", "GDAL_NUM_THREADS")]

    got = plain(np.ones((3, 4)))
    before = settings()
    got.save(tmp_path / "first.tif")
    with rasterio.open(tmp_path / "first.tif"):
        got.save(tmp_path / "second.tif")
    assert settings() == before

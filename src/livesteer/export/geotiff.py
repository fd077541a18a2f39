"""A flat raster as a GeoTIFF: north up, with a band for each field."""

from __future__ import annotations

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.export.fields import check_even, check_mesh
from livesteer.export.files import GIS_SIDECARS, PathLike, same_numbers, write_whole
from livesteer.export.raster import Raster, common_dtype, converted
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

SUFFIXES = (".tif", ".tiff")
_LAYOUT = {"tiled": True, "compress": "deflate", "zlevel": 1, "interleave": "band", "bigtiff": "if_safer"}


def check(spec: ObjectSpec) -> None:
    check_mesh(spec, "GeoTIFF")
    if spec.dim == 3:
        raise BadRequest(f"a GeoTIFF is flat, and {spec.name} is 3-D; save a window of it, or use .nc")
    check_even(spec, "GeoTIFF")
    library("rasterio", "geotiff")
    if spec.crs:
        crs.system(spec.crs)


def save(raster: Raster, path: PathLike, overwrite: bool) -> None:
    write_whole(path, overwrite, partial(_write, raster), partial(_reads_back, raster), GIS_SIDECARS)


def _bands(raster: Raster) -> Iterator[tuple[int, str, np.ndarray]]:
    dtype = common_dtype(raster.values.values())
    for band, (name, values) in enumerate(raster.values.items(), 1):
        yield band, name, converted(name, values, dtype)[::-1]


def _transform(raster: Raster) -> Any:
    (west, south), (across, up), height = raster.low, raster.spacing, len(next(iter(raster.values.values())))
    return library("rasterio", "geotiff").Affine(across, 0, west, 0, -up, south + height * up)


def _write(raster: Raster, path: Path) -> None:
    rasterio = library("rasterio", "geotiff")
    (height, width), dtype = next(iter(raster.values.values())).shape, common_dtype(raster.values.values())
    profile = _LAYOUT | {
        "crs": crs.system(raster.crs).to_wkt() if raster.crs else None,
        "transform": _transform(raster),
        "nodata": np.nan if dtype.kind == "f" else None,
    }
    with rasterio.open(path, "w", "GTiff", width, height, len(raster.values), dtype=dtype, **profile) as file:
        file.update_tags(**raster.facts)
        for band, name, values in _bands(raster):
            file.write(values, band)
            file.set_band_description(band, name)
            file.set_band_unit(band, raster.units[name])


def _reads_back(raster: Raster, path: Path) -> bool:
    rasterio = library("rasterio", "geotiff")
    try:
        with rasterio.open(path) as file:
            whole = all(same_numbers(file.read(band), values) for band, _, values in _bands(raster))
            whole = whole and file.transform == _transform(raster) and file.tags().keys() >= raster.facts.keys()
            system, bounds = file.crs and file.crs.to_wkt(version="WKT2_2019"), tuple(file.bounds)
    except (OSError, rasterio.errors.RasterioError):
        return False
    if whole and raster.crs and not (system and crs.coincide(system, raster.crs, bounds, min(raster.spacing) / 100)):
        raise OSError(f"GDAL did not keep its coordinate system, {crs.system(raster.crs).name}; use .nc")
    return whole

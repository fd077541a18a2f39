"""A flat raster as a GeoTIFF: north up, with a band for each field."""

from __future__ import annotations

from pathlib import Path

import numpy as np

from livesteer.export.fields import check_mesh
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
    library("rasterio", "geotiff")
    if spec.crs:
        crs.system(spec.crs)


def write(raster: Raster, path: Path) -> None:
    rasterio = library("rasterio", "geotiff")
    (height, width), dtype = next(iter(raster.values.values())).shape, common_dtype(raster.values.values())
    (west, south), (across, up) = raster.low, raster.spacing
    profile = _LAYOUT | {
        "crs": crs.system(raster.crs).to_wkt() if raster.crs else None,
        "transform": rasterio.Affine(across, 0, west, 0, -up, south + height * up),
        "nodata": np.nan if dtype.kind == "f" else None,
    }
    with rasterio.open(path, "w", "GTiff", width, height, len(raster.values), dtype=dtype, **profile) as file:
        file.update_tags(**raster.facts)
        for band, (name, values) in enumerate(raster.values.items(), 1):
            file.write(converted(name, values, dtype)[::-1], band)
            file.set_band_description(band, name)
            file.set_band_unit(band, raster.units[name])

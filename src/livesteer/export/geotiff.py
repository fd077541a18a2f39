"""A flat raster as a GeoTIFF: north up, with a band for each field. It is written and checked block by block."""

from __future__ import annotations

import zlib
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from threading import Lock
from typing import Any

import numpy as np

from livesteer.export.canvas import Box, boxes_of
from livesteer.export.fields import Fields, check_even, check_mesh, common_dtype, converted
from livesteer.export.files import GIS_SIDECARS, PathLike, threads, write_whole
from livesteer.export.raster import Raster, flatten
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

SUFFIXES = (".tif", ".tiff")
_LAYOUT = {"tiled": True, "compress": "deflate", "zlevel": 1, "interleave": "band", "bigtiff": "if_safer"}
_BLOCK = 1024, 2048  # whole tiles, of 256 by 256
_CACHE_BYTES = 64 << 20  # GDAL would otherwise fill a twentieth of the machine's memory with tiles.
_SAVING = Lock()  # A second save would take the first one's size of cache for the user's.


def check(spec: ObjectSpec) -> None:
    check_mesh(spec, "GeoTIFF")
    if spec.dim == 3:
        raise BadRequest(f"a GeoTIFF is flat, and {spec.name} is 3-D; save a window of it, or use .nc")
    check_even(spec, "GeoTIFF")
    library("rasterio", "geotiff")
    if spec.crs:
        crs.system(spec.crs)


def save_fields(fields: Fields, path: PathLike, overwrite: bool, level: int | None) -> None:
    save(flatten(fields, level), path, overwrite)


def save(raster: Raster, path: PathLike, overwrite: bool) -> None:
    sums: list[int] = []  # a checksum of each block that was written
    with _own_settings():
        write_whole(path, overwrite, partial(_write, raster, sums), partial(_reads_back, raster, sums), GIS_SIDECARS)


@contextmanager
def _own_settings() -> Iterator[None]:
    """GDAL has one cache for the process. rasterio doesn't restore its size if the user has any raster open."""
    rasterio = library("rasterio", "geotiff")
    with _SAVING, rasterio.Env(GDAL_NUM_THREADS=threads()):
        before = rasterio.env.get_gdal_config("GDAL_CACHEMAX")
        rasterio.env.set_gdal_config("GDAL_CACHEMAX", _CACHE_BYTES)
        try:
            yield
        finally:
            rasterio.env.set_gdal_config("GDAL_CACHEMAX", before)


def _shape(raster: Raster) -> tuple[int, int]:
    return next(iter(raster.values.values())).shape


def _blocks(raster: Raster) -> Iterator[tuple[int, str, Box, Any]]:
    """Each one's band and field, and where it is in the raster and in the file."""
    height, window = _shape(raster)[0], library("rasterio", "geotiff").windows.Window.from_slices
    for band, name in enumerate(raster.values, 1):
        for rows, columns in boxes_of(_shape(raster), _BLOCK):
            yield band, name, (slice(height - rows.stop, height - rows.start), columns), window(rows, columns)


def _checksum(values: np.ndarray) -> int:
    """Of its rows' sums, since a CRC of every byte took a third of the time."""
    return zlib.crc32(values.view(f"u{values.itemsize}").sum(1).data)


def _transform(raster: Raster) -> Any:
    (west, south), (across, up), height = raster.low, raster.spacing, _shape(raster)[0]
    return library("rasterio", "geotiff").Affine(across, 0, west, 0, -up, south + height * up)


def _write(raster: Raster, sums: list[int], path: Path) -> None:
    rasterio = library("rasterio", "geotiff")
    (height, width), dtype = _shape(raster), common_dtype([it.dtype for it in raster.values.values()])
    profile = _LAYOUT | {
        "crs": crs.system(raster.crs).to_wkt() if raster.crs else None,
        "transform": _transform(raster),
        "nodata": np.nan if dtype.kind == "f" else None,
    }
    with rasterio.open(path, "w", "GTiff", width, height, len(raster.values), dtype=dtype, **profile) as file:
        file.update_tags(**raster.facts)
        file.descriptions, file.units = list(raster.values), [raster.units[it] for it in raster.values]

        def paint(name: str, box: Box) -> np.ndarray:
            return np.ascontiguousarray(converted(name, raster.values[name][box], dtype)[::-1])

        blocks = list(_blocks(raster))
        with ThreadPoolExecutor(1) as painter:  # It stays one block ahead.
            ahead: Future[np.ndarray] = painter.submit(paint, *blocks[0][1:3])
            for (band, _, _, window), following in zip(blocks, [*blocks[1:], None], strict=True):
                values, ahead = ahead.result(), painter.submit(paint, *following[1:3]) if following else ahead
                file.write(values[None], [band], window)
                sums.append(_checksum(values))


def _reads_back(raster: Raster, sums: list[int], path: Path) -> bool:
    rasterio = library("rasterio", "geotiff")
    try:
        with rasterio.open(path) as file:
            whole = [_checksum(file.read(band, window=window)) for band, _, _, window in _blocks(raster)] == sums
            whole = whole and file.transform == _transform(raster) and file.tags().keys() >= raster.facts.keys()
            system, bounds = file.crs and file.crs.to_wkt(version="WKT2_2019"), tuple(file.bounds)
    except (OSError, rasterio.errors.RasterioError):
        return False
    if whole and raster.crs and not (system and crs.coincide(system, raster.crs, bounds, min(raster.spacing) / 100)):
        raise OSError(f"GDAL did not keep its coordinate system, {crs.system(raster.crs).name}; use .nc")
    return whole

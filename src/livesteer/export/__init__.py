"""Gathers and replies in other programs' forms. The libraries that write them are extras, imported when needed."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from livesteer.export import geotiff, netcdf, vtkhdf
from livesteer.export.fields import Fields, check_whole
from livesteer.export.files import PathLike, check_free, resolved
from livesteer.export.netcdf import to_dataset
from livesteer.export.yt_data import load_in_yt
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec

__all__ = ["check_fields_target", "load_in_yt", "save_fields", "to_dataset"]


class _Format(NamedTuple):
    check: Callable[[ObjectSpec], None]  # raises if the library is missing, or the object doesn't suit
    save: Callable[[Fields, PathLike, bool, int | None], None]


_FORMATS = {
    geotiff.SUFFIXES: _Format(geotiff.check, geotiff.save_fields),
    netcdf.SUFFIXES: _Format(netcdf.check, netcdf.save_fields),
    vtkhdf.SUFFIXES: _Format(vtkhdf.check, lambda fields, path, overwrite, _: vtkhdf.save(fields, path, overwrite)),
}


def check_fields_target(spec: ObjectSpec, path: PathLike, overwrite: bool) -> None:
    """Raise now what can be known before anything is fetched."""
    _format(Path(path).suffix).check(spec)
    check_free(resolved(path), overwrite)


def save_fields(
    fields: Fields, path: PathLike, overwrite: bool, suffix: str | None = None, level: int | None = None
) -> None:
    chosen = _format(suffix or Path(path).suffix)
    chosen.check(fields.spec)
    check_whole(fields, "a file")
    if level is not None and chosen.check is vtkhdf.check:
        raise BadRequest("a .vtkhdf file has all the levels; leave out level, or use .tif or .nc")
    chosen.save(fields, path, overwrite, level)


def _format(suffix: str) -> _Format:
    for suffixes, found in _FORMATS.items():
        if suffix.lower() in suffixes:
            return found
    raise BadRequest(
        f"no format has the suffix {suffix!r}; use .tif for GeoTIFF, .nc for NetCDF, .vtkhdf for ParaView, "
        "or .zarr in the gather's own out"
    )

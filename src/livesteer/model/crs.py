"""Coordinate reference systems. Only gateways and clients call this, so no rank or agent loads PROJ.

Whatever order a system gives its axes, x is east or longitude here, as in GeoJSON and GeoTIFF.
"""

from __future__ import annotations

from functools import lru_cache
from typing import Any

from livesteer.model.errors import BadRequest

DEGREES = "OGC:CRS84"  # longitude and latitude on WGS 84


@lru_cache(32)
def system(text: str) -> Any:
    """A pyproj.CRS."""
    import pyproj

    try:
        return pyproj.CRS.from_user_input(text)
    except (pyproj.exceptions.CRSError, ValueError, TypeError):
        raise BadRequest(
            f"{text[:100]!r} is not a coordinate reference system that PROJ knows; name one as in 'EPSG:27700'"
        ) from None


def same(one: str, other: str) -> bool:
    """Whether x and y mean the same in both."""
    return one == other or system(one).to_2d().equals(system(other).to_2d(), ignore_axis_order=True)


@lru_cache(32)
def transformer(source: str, target: str) -> Any:
    """A pyproj.Transformer for x and y. It never passes over a change of datum, which can be hundreds of metres."""
    import pyproj

    try:
        return pyproj.Transformer.from_crs(
            system(source).to_2d(), system(target).to_2d(), always_xy=True, allow_ballpark=False
        )
    except pyproj.exceptions.ProjError:
        raise BadRequest(
            f"PROJ knows no way from {system(source).name} to {system(target).name}; reproject it in a GIS"
        ) from None

"""Coordinate reference systems. Only gateways and clients call this, so no rank or agent loads PROJ.

Whatever order a system gives its axes, x is east or longitude here, as in GeoJSON and GeoTIFF.
"""

from __future__ import annotations

import math
import operator
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

DEGREES = "OGC:CRS84"  # longitude and latitude on WGS 84
_TURNS_MAX = 8
_DEGREE_WORDS = ("deg", "degree", "degrees", "°", "degree_east", "degrees_east", "degree_north", "degrees_north")


class Globe(NamedTuple):
    """The ellipsoid on which an object's x and y are longitude and latitude."""

    radians: float  # in one unit of x and y
    radius_m: float  # at the equator
    eccentricity: float


class Heights(NamedTuple):
    """The upright axis of a coordinate system."""

    datum: Any
    metres: float  # in its unit
    direction: str  # "up" or "down"


_WGS_84 = Globe(math.pi / 180, 6378137.0, 0.0818191908426215)


@lru_cache(32)
def system(text: str) -> Any:
    """A pyproj.CRS."""
    pyproj = library("pyproj", "crs")
    try:
        return pyproj.CRS.from_user_input(text)
    except (pyproj.exceptions.CRSError, ValueError, TypeError):
        raise BadRequest(
            f"{text[:100]!r} is not a coordinate reference system that PROJ knows; name one as in 'EPSG:27700'"
        ) from None


def same(one: str, other: str) -> bool:
    """Whether x and y mean the same in both."""
    return one == other or system(one).to_2d().equals(system(other).to_2d(), ignore_axis_order=True)


def heights(text: str) -> Heights | None:
    """None if the system has no upright axis."""
    found = system(text)
    upright = next((it for it in found.sub_crs_list if it.is_vertical), found)
    upright = upright.source_crs if upright.is_bound else upright
    axes = [it for it in upright.axis_info if it.direction in ("up", "down")]
    return Heights(upright.datum, axes[0].unit_conversion_factor, axes[0].direction) if axes else None


def direction_of(spec: ObjectSpec) -> str:
    """An object's heights count upwards, unless its coordinate system has an axis of depth."""
    return found.direction if spec.crs and (found := heights(spec.crs)) else "up"


def check_same_heights(text: str, spec: ObjectSpec) -> None:
    """Raises BadRequest if some values' system and an object's differ in what heights count from, or which way."""
    theirs, ours = heights(text), heights(spec.crs) if spec.crs else None
    cure = "convert them, or if they are no heights, give values only its horizontal system"
    if theirs and theirs.direction != (direction := direction_of(spec)):
        raise BadRequest(f"values counts {theirs.direction}wards, and {spec.name} {direction}wards; {cure}")
    if theirs and ours and theirs.datum != ours.datum and theirs.datum.name != ours.datum.name:
        raise BadRequest(
            f"values has heights above {theirs.datum.name}, and {spec.name} above {ours.datum.name}; {cure}"
        )


@lru_cache(32)
def transformer(source: str, target: str) -> Any:
    """A pyproj.Transformer for x and y. It never passes over a change of datum, which can be hundreds of metres."""
    pyproj = library("pyproj", "crs")
    try:
        return pyproj.Transformer.from_crs(
            system(source).to_2d(), system(target).to_2d(), always_xy=True, allow_ballpark=False
        )
    except pyproj.exceptions.ProjError:
        raise BadRequest(
            f"PROJ knows no way from {system(source).name} to {system(target).name}; reproject it in a GIS"
        ) from None


def globe_of(spec: ObjectSpec) -> Globe | None:
    """None if the object is flat. One in degrees that names no known system is taken to be on WGS 84."""
    if spec.unit == "m" and spec.domain and not may_be_degrees(outline_of(spec)):  # The light client may lack PROJ.
        return None
    with suppress(BadRequest):
        if spec.crs:
            return _globe(spec.crs)
    return _WGS_84 if spec.unit.lower() in _DEGREE_WORDS and may_be_degrees(outline_of(spec)) else None


@lru_cache(32)
def _globe(text: str) -> Globe | None:
    found = system(text)
    if not found.is_geographic:
        return None
    major, minor = found.ellipsoid.semi_major_metre, found.ellipsoid.semi_minor_metre
    return Globe(found.axis_info[0].unit_conversion_factor, major, math.sqrt(1 - (minor / major) ** 2))


def upright_unit(spec: ObjectSpec) -> str:
    """An object's own unit is that of its z too, unless it is an angle."""
    return "" if spec.unit.lower() in _DEGREE_WORDS else spec.unit


def turn(text: str) -> float:
    """The x that goes once round the globe, or 0 if x is not an angle."""
    found = system(text)
    return round(math.tau / found.axis_info[0].unit_conversion_factor, 6) if found.is_geographic else 0.0


def turn_of(spec: ObjectSpec) -> float:
    """As `turn`, for an object, which may be in degrees and yet name no system."""
    globe = globe_of(spec) if spec.domain else None
    return round(math.tau / globe.radians, 6) if globe else 0.0


def check_off_seam(name: str, low: float, high: float, spec: ObjectSpec, is_line: bool = False) -> None:
    """Refuses a range of longitudes that stands for places which the object has only a whole turn away."""
    west, east = spec.domain[0], spec.domain[spec.dim]
    if (west <= low and high <= east) or not (turn := turn_of(spec)):
        return
    # A box takes cells by their centres: those on its low edge, and not those on its high one.
    below, above = [it * grain_of(spec) for it in ((1e-3, 1e-3) if is_line else (0.501, 0.499))]
    cure = "the line within the domain" if is_line else "the box within the domain, or give a GeoJSON polygon"
    for shift in shifts(low, high, west + below, east - above, turn):
        start, end = max(low + shift, west), min(high + shift, east)
        if start < low - below or end > high + above:
            raise BadRequest(
                f"{name} runs from longitude {low:.15g} to {high:.15g}, and {spec.name} from {west:.15g} to "
                f"{east:.15g}, so it would miss {start:.15g} to {end:.15g}; keep {cure}"
            )


@lru_cache(32)
def coincide(one: str, other: str, box: tuple[float, ...], tolerance: float) -> bool:
    """Whether two systems put the places in a box at the same x and y, though they may be named or written otherwise.

    The box and the tolerance are in the second. A system that gives no datum is taken to have the other's, if it has
    the same ellipsoid or is on a sphere, as weather models are.
    """
    pyproj = library("pyproj", "crs")
    if same(one, other):
        return True
    a, b = system(one).to_2d(), system(other).to_2d()
    if not (a.ellipsoid and b.ellipsoid):  # a site's own grid, of which GeoTIFF keeps only these
        return len({(it.name, it.axis_info[0].unit_conversion_factor, it.ellipsoid is None) for it in (a, b)}) == 1
    radii = [(it.ellipsoid.semi_major_metre, it.ellipsoid.semi_minor_metre) for it in (a, b)]
    guess = any(major == minor for major, minor in radii) or np.allclose(radii[0], radii[1], rtol=0, atol=0.01)
    try:
        transform = pyproj.Transformer.from_crs(b, a, always_xy=True, allow_ballpark=guess).transform
    except pyproj.exceptions.ProjError:
        return False
    x, y = lattice(box, 4)
    moved_x, moved_y = transform(x, y)
    with np.errstate(all="ignore"):
        return bool((np.hypot(wrapped(moved_x - x, turn(other)), moved_y - y) <= tolerance).all())


def lattice(box: Sequence[float], count: int) -> tuple[np.ndarray, np.ndarray]:
    """The x and y of so many evenly spread places each way, clear of the box's edges and its middle."""
    shares = (np.arange(count) + 0.47) / count
    x, y = np.meshgrid(*(low + shares * (high - low) for low, high in (box[::2], box[1::2])))
    return x.ravel(), y.ravel()


def wrapped(x: np.ndarray, turn: float) -> np.ndarray:
    """Differences of x, the short way round."""
    return (x + turn / 2) % turn - turn / 2 if turn else x


def shifts(low: float, high: float, start: float, end: float, turn: float) -> list[float]:
    """The whole turns that bring a range of x to overlap the one from `start` to `end`. Numbers that go round
    many times are no longitudes, and get none.
    """
    first, last = math.floor((start - high) / turn) + 1, math.ceil((end - low) / turn) - 1
    return [turns * turn for turns in range(first, last + 1)] if last - first < _TURNS_MAX else []


def may_be_degrees(box: Sequence[float]) -> bool:
    """With room for a grid that has centres on the poles."""
    return all(abs(at) <= most for at, most in zip(box, (365, 95, 365, 95), strict=True))


def roughly_meets(degrees: Sequence[float], spec: ObjectSpec) -> bool:
    """Whether a box of longitudes and latitudes may meet an object, if their datums are taken to be the same."""
    pyproj = library("pyproj", "crs")
    try:
        rough = pyproj.Transformer.from_crs(DEGREES, system(spec.crs).to_2d(), always_xy=True)
        x0, y0, x1, y1 = rough.transform_bounds(degrees[0], degrees[1], degrees[2], degrees[3])
    except pyproj.exceptions.ProjError:
        return False
    west, south, east, north = outline_of(spec)
    return math.isfinite(x1 - x0 + y1 - y0) and x0 <= east and x1 >= west and y0 <= north and y1 >= south


def outline_of(spec: ObjectSpec) -> tuple[float, ...]:
    """An object's domain as seen from above."""
    return (*spec.domain[:2], *spec.domain[spec.dim : spec.dim + 2])


def grain_of(spec: ObjectSpec) -> float:
    """The least distance that matters in an object: its finest cell, unless that is too fine for any map."""
    x0, y0, x1, y1 = outline_of(spec)
    cell = min(_thinnest(spec, 0, x1 - x0), _thinnest(spec, 1, y1 - y0)) if spec.cells else 0.0
    return max(cell, 1e-5 * max(x1 - x0, y1 - y0))


def _thinnest(spec: ObjectSpec, axis: int, side: float) -> float:
    ratios = spec.ratio if isinstance(spec.ratio, tuple) else (spec.ratio,) * (spec.levels - 1)
    edges = spec.coordset and spec.coordset[axis]
    coarse = min(map(operator.sub, edges[1:], edges)) if edges else side / spec.cells[axis]
    return coarse / math.prod([it[axis] if isinstance(it, tuple) else it for it in ratios])

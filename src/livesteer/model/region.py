"""Regions and points, in a simulation's own coordinates.

A region selects the cells whose centres it contains. It holds its low edges and not its high ones, so regions
that share an edge never share a cell. A flat region reaches through the whole height of a 3-D object.
"""

from __future__ import annotations

import reprlib
from collections.abc import Iterator
from numbers import Real
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from livesteer.model.errors import BadRequest

VERTICES_MAX = 4096
CROSSINGS_MAX = 512  # of one line of constant y; with VERTICES_MAX it bounds the work per cell
FILE_BYTES_MAX = 16 << 20
COORDINATE_MAX = 1e100  # far from overflow, whatever is multiplied
NUMBERS: Any = (int, Real)  # int first, since it is the quicker test
_NESTING_MAX = 8

# Columns of `Region.edges`. Level edges are left out, and each of the others runs upwards.
EDGE_Y0, EDGE_Y1, EDGE_X0, EDGE_SLOPE, EDGE_SIGN = range(5)
_NO_EDGES = np.empty((0, 5))


def brief(value: Any) -> str:
    """A user's value, short enough for an error message."""
    return reprlib.repr(value)


def coordinates(value: Any, what: str, lengths: tuple[int, ...]) -> list[float]:
    """A short list of finite numbers, as floats."""
    if isinstance(value, np.ndarray) and value.size in lengths:
        value = value.tolist()
    if not isinstance(value, (list, tuple)) or len(value) not in lengths:
        raise BadRequest(f"{what} must be a list of {' or '.join(map(str, lengths))} numbers, not {brief(value)}")
    for number in value:
        if type(number) is not float and (isinstance(number, bool) or not isinstance(number, NUMBERS)):
            raise BadRequest(f"{what} must hold numbers, not {brief(number)}")
        if not -COORDINATE_MAX <= number <= COORDINATE_MAX:
            raise BadRequest(f"{what} must hold finite numbers within ±{COORDINATE_MAX:g}, not {brief(number)}")
    return list(map(float, value))


class Point(tuple[float, ...]):
    """A position: a tuple whose members are also `x`, `y` and, in 3-D, `z`."""

    __slots__ = ()

    @property
    def x(self) -> float:
        return self[0]

    @property
    def y(self) -> float:
        return self[1]

    @property
    def z(self) -> float:
        return self[2]


class Region:
    """A box, or a union of polygons with holes. Make one with `parse` or `load`.

    `bounds` is the low corner and then the high corner, x first. `edges` is empty for a box.
    """

    __slots__ = ("_polygons", "bounds", "edges")

    def __init__(self, bounds: tuple[float, ...], polygons: list[list[np.ndarray]] | None = None) -> None:
        self.bounds = bounds
        self._polygons = polygons
        self.edges = _edges(polygons) if polygons else _NO_EDGES

    @classmethod
    def parse(cls, wire: Any) -> Region:
        """From a box's 4 or 6 numbers, GeoJSON, or anything with a `__geo_interface__`. Raises BadRequest."""
        if isinstance(wire, (list, tuple, np.ndarray)):
            return cls(tuple(box(wire)))
        if isinstance(wire, Region):
            return wire
        wire = getattr(wire, "__geo_interface__", wire)
        if not isinstance(wire, dict):
            raise BadRequest(f"a region must be a box [x0, y0, x1, y1] or a GeoJSON polygon, not {brief(wire)}")
        polygons = _polygons(wire)
        corners = np.concatenate([ring for polygon in polygons for ring in polygon])
        region = cls((*corners.min(0).tolist(), *corners.max(0).tolist()), polygons)
        _check_outline(region.edges)
        return region

    @classmethod
    def from_wire(cls, wire: Any) -> Region:
        """From what `to_wire` gave, unchecked. This is all that agents and ranks need."""
        if not isinstance(wire, dict):
            return cls(tuple(wire))
        polygons = [[np.array(ring[:-1], np.float64) for ring in polygon] for polygon in wire["coordinates"]]
        corners = np.concatenate([ring for polygon in polygons for ring in polygon])
        return cls((*corners.min(0).tolist(), *corners.max(0).tolist()), polygons)

    @classmethod
    def load(cls, path: str | Path) -> Region:
        """From a GeoJSON file in the simulation's coordinates. Raises BadRequest."""
        try:
            with open(path, encoding="utf-8-sig") as file:
                text = file.read(FILE_BYTES_MAX + 1)
            if len(text) > FILE_BYTES_MAX:
                raise BadRequest(f"it is over {FILE_BYTES_MAX >> 20} MiB; export only the outline that you need")
            return cls.parse(msgspec.json.decode(text))
        except UnicodeDecodeError as error:
            raise BadRequest(f"cannot read the region in {path}: it is not UTF-8; save it as UTF-8 GeoJSON") from error
        except (OSError, BadRequest, msgspec.DecodeError, RecursionError) as error:
            raise BadRequest(f"cannot read the region in {path}: {error}") from error

    @property
    def is_box(self) -> bool:
        return self._polygons is None

    def to_wire(self) -> Any:
        if self._polygons is None:
            return list(self.bounds)
        closed = [[[*ring.tolist(), ring[0].tolist()] for ring in polygon] for polygon in self._polygons]
        return {"type": "MultiPolygon", "coordinates": closed}

    def contains(self, x: ArrayLike, y: ArrayLike, z: ArrayLike | None = None) -> np.ndarray:
        """Which positions are inside. The arguments broadcast, and a grid is quickest with x along the last axis."""
        axes = [np.asarray(axis, np.float64) for axis in ((x, y) if z is None else (x, y, z))]
        dim = len(self.bounds) // 2
        inside: Any = np.True_
        for axis, low, high in zip(axes, self.bounds[:dim], self.bounds[dim:], strict=False):
            inside = inside & ((low <= axis) & (axis < high))
        if self._polygons is not None and inside.any():
            inside = inside & _wound(self.edges, axes[0], axes[1])
        if len(axes) > dim:
            return inside & np.ones(axes[2].shape, bool)
        return np.asarray(inside)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Region) and self.to_wire() == other.to_wire()

    def __hash__(self) -> int:
        return hash(self.bounds)

    def __repr__(self) -> str:
        return f"Region({'box' if self.is_box else 'polygons within'} {self.bounds})"


def box(wire: Any) -> list[float]:
    """A box's checked corners."""
    bounds = coordinates(wire, "a box", (4, 6))
    dim = len(bounds) // 2
    for axis in range(dim):
        if bounds[axis] >= bounds[axis + dim]:
            name = "xyz"[axis]
            raise BadRequest(f"the box {bounds} is empty: {name}0 must be below {name}1; give the low corner first")
    return bounds


def _outlines(item: Any, depth: int = 0) -> Iterator[Any]:
    """The coordinates of each polygon in a GeoJSON object."""
    kind = item.get("type") if isinstance(item, dict) else None
    if depth > _NESTING_MAX or not isinstance(kind, str):
        raise BadRequest(f'GeoJSON must be an object with a "type", such as "Polygon", not {brief(item)}')
    if kind == "Polygon":
        yield item.get("coordinates")
    elif kind == "MultiPolygon":
        yield from _members(item.get("coordinates"), "a MultiPolygon's coordinates")
    elif kind == "Feature":
        if item.get("geometry") is not None:
            yield from _outlines(item["geometry"], depth + 1)
    elif kind in ("FeatureCollection", "GeometryCollection"):
        key = "features" if kind == "FeatureCollection" else "geometries"
        for member in _members(item.get(key), f"a {kind}'s {key}"):
            yield from _outlines(member, depth + 1)
    else:
        raise BadRequest(f"a region must be made of polygons, and a GeoJSON {brief(kind)} is not one")


def _members(value: Any, what: str) -> Any:
    if not isinstance(value, (list, tuple)) and not (isinstance(value, np.ndarray) and value.ndim):
        raise BadRequest(f"{what} must be a list, not {brief(value)}")
    if len(value) > VERTICES_MAX + 1:
        raise BadRequest(f"a region may have {VERTICES_MAX} vertices at most; simplify its outline")
    return value


def _polygons(geojson: dict[str, Any]) -> list[list[np.ndarray]]:
    """Each polygon's rings, outer first, without their closing vertices."""
    polygons, vertices = [], 0
    for outline in _outlines(geojson):
        rings = []
        for positions in _members(outline, "a polygon's coordinates"):
            ring = [coordinates(at, "a polygon's vertex", (2, 3, 4))[:2] for at in _members(positions, "a ring")]
            if ring and ring[0] == ring[-1]:
                ring.pop()
            if len(ring) < 3:
                raise BadRequest(f"a polygon's ring needs at least 3 vertices, not {len(ring)}")
            vertices += len(ring)
            if vertices > VERTICES_MAX:
                raise BadRequest(f"a region may have {VERTICES_MAX} vertices at most; simplify its outline")
            rings.append(np.array(ring))
        if not rings:
            raise BadRequest("a polygon has no rings")
        polygons.append(rings)
    if not polygons:
        raise BadRequest("the GeoJSON holds no polygon")
    return polygons


@np.errstate(all="ignore")  # whatever the simulation has set
def _edges(polygons: list[list[np.ndarray]]) -> np.ndarray:
    """Outer rings wind +1 and holes -1, whichever way the file ran them."""
    rings = [ring for polygon in polygons for ring in polygon]
    wanted = np.array([-1.0 if index else 1.0 for polygon in polygons for index in range(len(polygon))])
    sizes = np.array([len(ring) for ring in rings])
    firsts = np.cumsum(sizes) - sizes
    start = np.concatenate(rings)
    following = np.arange(1, len(start) + 1)
    following[firsts + sizes - 1] = firsts
    end = start[following]
    origin = np.repeat(start[firsts], sizes, axis=0)
    a, b = start - origin, end - origin
    clockwise = np.add.reduceat(a[:, 0] * b[:, 1] - a[:, 1] * b[:, 0], firsts) < 0
    rising = start[:, 1] < end[:, 1]
    sign = np.repeat(np.where(clockwise, -wanted, wanted), sizes) * np.where(rising, 1.0, -1.0)
    low, high = np.where(rising[:, None], start, end), np.where(rising[:, None], end, start)
    sloped = high[:, 1] - low[:, 1] > 1 / COORDINATE_MAX
    low, high = low[sloped], high[sloped]
    slope = (high[:, 0] - low[:, 0]) / (high[:, 1] - low[:, 1])
    return np.column_stack([low[:, 1], high[:, 1], low[:, 0], slope, sign[sloped]])


def _check_outline(edges: np.ndarray) -> None:
    if not len(edges) or not (edges[:, EDGE_SLOPE].any() or np.ptp(edges[:, EDGE_X0])):
        raise BadRequest("the polygon has no area")
    starts, ends = np.sort(edges[:, EDGE_Y0]), np.sort(edges[:, EDGE_Y1])
    crossings = int((np.arange(1, len(edges) + 1) - np.searchsorted(ends, starts, "right")).max())
    if crossings > CROSSINGS_MAX:
        raise BadRequest(
            f"one line crosses the outline {crossings} times, and the limit is {CROSSINGS_MAX}; simplify it"
        )


@np.errstate(all="ignore")
def _wound(edges: np.ndarray, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """Whether the winding number is nonzero. Positions are taken in rows of one y, so each edge meets a slice."""
    shape = np.broadcast_shapes(x.shape, y.shape)
    width = shape[-1] if y.ndim and y.shape[-1] == 1 else 1
    heights = np.broadcast_to(y, (*shape[:-1], 1) if width > 1 else shape).ravel()
    order = np.argsort(heights)
    heights = heights[order]
    rows = np.broadcast_to(x, shape).reshape(-1, width)[order]
    first, last = np.searchsorted(heights, edges[:, EDGE_Y0]), np.searchsorted(heights, edges[:, EDGE_Y1])
    met = first < last
    winding = np.zeros(rows.shape, np.int16)
    for a, b, (y0, _, x0, slope, sign) in zip(
        first[met].tolist(), last[met].tolist(), edges[met].tolist(), strict=True
    ):
        left = rows[a:b] < (x0 + (heights[a:b, None] - y0) * slope)
        (np.add if sign > 0 else np.subtract)(winding[a:b], left, out=winding[a:b])
    inside = np.empty(rows.shape, bool)
    inside[order] = winding != 0
    return inside.reshape(shape)

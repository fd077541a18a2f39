"""Regions and points, in a simulation's own coordinates.

A region selects the cells whose centres it contains. It holds its low edges and not its high ones, so regions
that share an edge never share a cell. A flat region reaches through the whole height of a 3-D object.
"""

from __future__ import annotations

import json
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from livesteer.model import crs, geojson, reprojection
from livesteer.model.coordinates import COORDINATE_MAX, box, brief
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec

CROSSINGS_MAX = 512  # of one line of constant y; with VERTICES_MAX it bounds the work per cell
FILE_BYTES_MAX = 16 << 20

# Columns of `Region.edges`. Level edges are left out, and each of the others runs upwards.
EDGE_Y0, EDGE_Y1, EDGE_X0, EDGE_SLOPE, EDGE_SIGN = range(5)
_Read = TypeVar("_Read")
_NO_EDGES = np.empty((0, 5))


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

    `bounds` is the low corner and then the high corner, x first. `edges` is empty for a box. `crs` is the coordinate
    reference system that its GeoJSON named, if any; a gateway converts it to the object's. It is `reshaped` if that cut
    it or split it at a seam, so that its bounds are no longer those of what was drawn.
    """

    __slots__ = ("_lines_beside", "_polygons", "bounds", "crs", "edges", "reshaped")

    def __init__(
        self, bounds: tuple[float, ...], polygons: list[list[np.ndarray]] | None = None, crs: str = ""
    ) -> None:
        self.bounds, self.crs, self.reshaped = bounds, crs, False
        self._polygons = polygons
        self._lines_beside: Sequence[Any] = ()  # Its layer also had these.
        self.edges = _edges(polygons) if polygons else _NO_EDGES

    @classmethod
    def parse(cls, wire: Any, *, repair: bool = True, or_line: bool = False) -> Region:
        """From a box's 4 or 6 numbers, GeoJSON, or anything with a `__geo_interface__`. Raises BadRequest.

        Without `repair`, the region is fit only for sending to a gateway, which will parse it again.
        """
        if isinstance(wire, (list, tuple, np.ndarray)):
            return cls(tuple(box(wire)))
        if isinstance(wire, Region):
            return wire
        own, wire = getattr(wire, "crs", None), getattr(wire, "__geo_interface__", wire)  # GeoPandas keeps them apart
        if not isinstance(wire, dict):
            raise BadRequest(f"a region must be a box [x0, y0, x1, y1] or a GeoJSON polygon, not {brief(wire)}")
        polygons, lines, lines_beside, named = geojson.read(wire, or_line)
        if lines:
            return _line_of(lines, named or str(own or ""))
        region = _of(polygons, named or str(own or ""))
        _check_outline(region.edges)
        if repair:
            region = _of(geojson.repaired(polygons), region.crs)
            region._lines_beside = lines_beside
        return region

    @classmethod
    def from_wire(cls, wire: Any) -> Region:
        """From what `to_wire` gave, unchecked. This is all that agents and ranks need."""
        if not isinstance(wire, dict):
            return cls(tuple(wire))
        if (kind := wire.get("type")) in geojson.LINES:
            lines = [wire["coordinates"]] if kind == "LineString" else wire["coordinates"]
            return _line_of([np.array(it, np.float64) for it in lines])
        return _of([[np.array(ring[:-1], np.float64) for ring in polygon] for polygon in wire["coordinates"]])

    @classmethod
    def load(cls, path: str | Path, *, or_line: bool = False) -> Region:
        """From a GeoJSON file. Raises BadRequest."""
        return load_geojson(path, partial(cls.parse, or_line=or_line))

    @property
    def is_box(self) -> bool:
        return self._polygons is None

    @property
    def polygons(self) -> list[list[np.ndarray]]:
        """Each one's outer ring and then its holes. A box is seen from above."""
        if self._polygons is not None:
            return self._polygons
        (x0, y0), (x1, y1) = self.bounds[:2], self.bounds[len(self.bounds) // 2 :][:2]
        return [[np.array([(x0, y0), (x1, y0), (x1, y1), (x0, y1)], np.float64)]]

    def check_writable(self) -> None:
        """Raises BadRequest if a write would leave out a line of the layer that this was parsed from."""
        if self._lines_beside:
            geojson.check_held(list(self._lines_beside), self.polygons)

    def to_wire(self) -> Any:
        if self._polygons is None:
            return list(self.bounds)
        closed = [[[*ring.tolist(), ring[0].tolist()] for ring in polygon] for polygon in self._polygons]
        return {"type": "MultiPolygon", "coordinates": closed} | geojson.naming(self.crs)

    def placed(self, spec: ObjectSpec, declared: bool = False) -> Region:
        """In an object's own coordinates. Raises BadRequest if it is in others, and can't be converted.

        If the simulation has `declared` the region, its longitudes and latitudes are the simulation's own.
        """
        if self._polygons is None:
            return self
        if not spec.crs and self.crs:
            return self._as_drawn(spec)
        if not spec.crs:
            return self._wrapped(spec, turn) if (turn := crs.turn_of(spec)) else self
        if self.crs and not crs.same(self.crs, spec.crs):
            self._check_edges(self.crs, spec)
            return self._converted(self.crs, spec)
        own, outline = self._wrapped(spec, crs.turn(spec.crs)), crs.outline_of(spec)
        if self.crs or not crs.may_be_degrees(self.bounds) or not crs.system(spec.crs).ellipsoid:
            return own
        if declared and crs.turn(spec.crs) and own._meets(spec):
            return own
        if crs.coincide(crs.DEGREES, spec.crs, outline, crs.grain_of(spec) / 10):
            return own
        return self._from_degrees(spec, own)

    def _as_drawn(self, spec: ObjectSpec) -> Region:
        """For an object with no system. A GIS labels layers as in degrees when it knows no better."""
        if not spec.domain:
            return self._wrapped(spec, 0)
        in_degrees = crs.may_be_degrees(self.bounds) and crs.system(self.crs).is_geographic
        own = self._wrapped(spec, crs.turn(self.crs) if in_degrees else 0)
        if not own._meets(spec) or (in_degrees and not crs.may_be_degrees(crs.outline_of(spec))):
            raise BadRequest(
                f"the region is in {self.crs[:100]}, and {spec.name} declares no crs to convert it to; "
                "export it in the model's coordinates"
            )
        return own

    def _from_degrees(self, spec: ObjectSpec, own: Region) -> Region:
        """By its standard, GeoJSON that names no system is in degrees. Yet it is often in a model's coordinates."""
        try:
            converted = self._converted(crs.DEGREES, spec)
        except BadRequest:
            if own._meets(spec) and not crs.roughly_meets(self.bounds, spec):
                return own
            raise
        if converted._meets(spec) and own._meets(spec):
            raise BadRequest(
                f"the region lies in {spec.name} both as longitudes and latitudes and in the model's coordinates; "
                f"say which by adding {geojson.naming(crs.DEGREES)} or the model's system to its GeoJSON"
            )
        if not converted._meets(spec):
            return own
        self._check_edges(crs.DEGREES, spec)
        return converted

    def _check_edges(self, source: str, spec: ObjectSpec) -> None:
        if turn := crs.turn(source):
            reprojection.check_edges(self._courses(), turn, partial(reprojection.longitudes_of, spec, source))

    def _courses(self) -> list[np.ndarray]:
        """The x of the vertices along each outline."""
        return [np.append(ring[:, 0], ring[0, 0]) for rings in self.polygons for ring in rings]

    def _converted(self, source: str, spec: ObjectSpec) -> Region:
        return _made(reprojection.converted(self.polygons, source, spec))

    def _wrapped(self, spec: ObjectSpec, turn: float) -> Region:
        if turn:
            reprojection.check_edges(self._courses(), turn, lambda: crs.outline_of(spec)[::2])
        return self._shifted(spec, turn)

    def _shifted(self, spec: ObjectSpec, turn: float) -> Region:
        polygons = self._polygons or []
        return _made(reprojection.wrapped(polygons, crs.outline_of(spec), turn)) if turn else _of(polygons)

    def _meets(self, spec: ObjectSpec) -> bool:
        low, high = spec.domain[:2], spec.domain[spec.dim :]
        return all(self.bounds[axis] <= high[axis] and self.bounds[axis + 2] >= low[axis] for axis in range(2))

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


class Everywhere(Region):
    """What a point set's commands and views get if no region is given. Its bounds are only the domain's."""

    __slots__ = ()

    def contains(self, x: ArrayLike, y: ArrayLike, z: ArrayLike | None = None) -> np.ndarray:
        return np.ones(np.broadcast_shapes(*map(np.shape, (x, y) if z is None else (x, y, z))), bool)


class Line(Region):
    """Lines that a write follows. They hold no position, and each is kept as a polygon with one ring that is open."""

    __slots__ = ()

    def to_wire(self) -> Any:
        lines = [ring.tolist() for (ring,) in self.polygons]
        kind, coordinates = ("MultiLineString", lines) if len(lines) > 1 else ("LineString", lines[0])
        return {"type": kind, "coordinates": coordinates} | geojson.naming(self.crs)

    def _converted(self, source: str, spec: ObjectSpec) -> Region:
        lines = reprojection.converted_lines([ring for (ring,) in self.polygons], source, spec)
        return _line_of(lines)._shifted(spec, crs.turn(spec.crs))

    def _courses(self) -> list[np.ndarray]:
        return [ring[:, 0] for (ring,) in self.polygons]

    def _shifted(self, spec: ObjectSpec, turn: float) -> Region:
        moved = reprojection.wrapped(self.polygons, crs.outline_of(spec), turn).polygons if turn else self.polygons
        return _line_of([ring for (ring,) in moved])

    def __repr__(self) -> str:
        return f"Region(lines within {self.bounds})"


def _line_of(lines: list[np.ndarray], system: str = "") -> Line:
    vertices = np.concatenate(lines)
    line = Line((*vertices.min(0).tolist(), *vertices.max(0).tolist()), None, system)
    line._polygons = [[it] for it in lines]
    return line


def load_geojson(path: str | Path, read: Callable[[Any], _Read]) -> _Read:
    """What `read` makes of a file's contents. Raises BadRequest."""
    try:
        with open(path, encoding="utf-8-sig") as file:
            text = file.read(FILE_BYTES_MAX + 1)
        if len(text) > FILE_BYTES_MAX:
            raise BadRequest(f"it is over {FILE_BYTES_MAX >> 20} MiB; export only the outline that you need")
        return read(json.loads(text))  # which takes the NaN that pandas leaves in properties
    except UnicodeDecodeError as error:
        raise BadRequest(f"cannot read the region in {path}: it is not UTF-8; save it as UTF-8 GeoJSON") from error
    except (OSError, BadRequest, ValueError, RecursionError) as error:
        raise BadRequest(f"cannot read the region in {path}: {error}") from error


def _of(polygons: list[geojson.Polygon], system: str = "") -> Region:
    corners = np.concatenate([ring for polygon in polygons for ring in polygon])
    return Region((*corners.min(0).tolist(), *corners.max(0).tolist()), polygons, system)


def _made(converted: reprojection.Converted) -> Region:
    region = _of(converted.polygons)
    region.reshaped = converted.reshaped
    _check_outline(region.edges)
    return region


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

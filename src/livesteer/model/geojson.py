"""Reads the polygons or lines in GeoJSON as a GIS leaves it, and repairs those that aren't valid.

Beside polygons, whatever has no area is passed over: the empty geometries, slivers, lines and points that clipping
leaves behind. A write must not pass a line over, so it asks `check_held` first. Heights are never read.
Only repairs and that check use Shapely, so that ranks and agents never load it.
"""

from __future__ import annotations

from itertools import groupby
from typing import Any, NamedTuple

import numpy as np

from livesteer.model.coordinates import brief, coordinates
from livesteer.model.errors import BadRequest

VERTICES_MAX = 4096
_NESTING_MAX = 8
_MEETINGS_MAX, _MEETINGS_PER_EDGE = 1024, 5  # of edges in a repair; each meets itself and two neighbours anyway
LINES = ("LineString", "MultiLineString")
LINES_ONLY_FOR = "a line is a region only for writing a number to the cells of a 2-D mesh of boxes"
_TOO_MANY = f"a region may have {VERTICES_MAX} vertices at most; simplify its outline"

Polygon = list[np.ndarray]  # its rings, outer first, without their closing vertices


class Layer(NamedTuple):
    polygons: list[Polygon]
    lines: list[np.ndarray]  # only if it has no polygon
    lines_beside: list[Any]  # the polygons, as they were given
    system: str  # the coordinate reference system that it names, if any


def read(geojson: dict[str, Any], or_lines: bool = False) -> Layer:
    """Raises BadRequest."""
    reader = _Reader()
    reader.take(geojson, 0)
    lines = reader.take_lines() if or_lines and not reader.polygons else []
    if not lines and (not reader.polygons or any(map(_is_outline, reader.lines))):
        raise BadRequest(reader.passed_over or "the GeoJSON holds no polygon")
    if len(reader.systems) > 1:
        raise BadRequest(f"the GeoJSON mixes the coordinate reference systems {brief(sorted(reader.systems))}")
    return Layer(reader.polygons, lines, [] if lines else reader.lines, "".join(reader.systems))


def check_held(lines: list[Any], polygons: list[Polygon]) -> None:
    """Raises BadRequest if any of these lines, as they were given, reaches beyond the valid polygons."""
    import shapely

    reader = _Reader()
    reader.lines = lines
    area = shapely.union_all([shapely.Polygon(rings[0], rings[1:]) for rings in polygons])
    area = area.buffer(1e-9 * max(map(abs, area.bounds)))  # A line along a slanted edge is off it by rounding.
    for line in reader.take_lines():
        if not area.covers(shapely.linestrings(line)):
            raise BadRequest(
                f"the layer has a line from {line[0].tolist()} outside its polygons, and one write can't follow both; "
                "write the lines and the polygons from separate layers, or delete the line"
            )


def naming(crs: str) -> dict[str, Any]:
    """The member that names a system."""
    return {"crs": {"type": "name", "properties": {"name": crs}}} if crs else {}


@np.errstate(all="ignore")
def repaired(polygons: list[Polygon]) -> list[Polygon]:
    """Valid ones stay as they are. Each of the others becomes all that its outer ring encloses, less its holes."""
    import shapely

    found = []
    for rings in polygons:
        shape = shapely.Polygon(rings[0], rings[1:])
        if shape.is_valid:
            found.append(rings)
            continue
        _check_meetings(rings)
        try:
            parts = shapely.get_parts(shapely.make_valid(shape, method="structure", keep_collapsed=False))
        except shapely.errors.GEOSException as error:
            raise BadRequest(f"a polygon is not valid, and could not be repaired: {error}") from None
        found += [[shapely.get_coordinates(ring)[:-1] for ring in shapely.get_rings(it)] for it in parts if it.area]
    if not found:
        raise BadRequest("the polygon has no area")
    if sum(len(ring) for rings in found for ring in rings) > VERTICES_MAX:
        raise BadRequest(_TOO_MANY)
    return found


def _check_meetings(rings: Polygon) -> None:
    """A scribble's edges can cross a million times, and repairing that would hold a gateway up."""
    import shapely

    edges = shapely.linestrings(np.concatenate([np.stack([ring, np.roll(ring, -1, 0)], 1) for ring in rings]))
    tree, left = shapely.STRtree(edges), _MEETINGS_MAX + _MEETINGS_PER_EDGE * len(edges)
    for first in range(0, len(edges), 16):
        left -= tree.query(edges[first : first + 16], "intersects").shape[1]
        if left < 0:
            raise BadRequest("a polygon's outline crosses itself too often to be repaired; redraw it")


class _Reader:
    def __init__(self) -> None:
        self.polygons: list[Polygon] = []
        self.lines: list[Any] = []  # as they were given
        self.systems: set[str] = set()
        self.passed_over = ""  # what to say if there is nothing else
        self._vertices = self._members_seen = 0

    def take(self, item: Any, depth: int) -> None:
        kind = item.get("type") if isinstance(item, dict) else None
        if depth > _NESTING_MAX or not isinstance(kind, str):
            raise BadRequest(f'GeoJSON must be an object with a "type", such as "Polygon", not {brief(item)}')
        if isinstance(crs := item.get("crs"), np.ndarray) or crs:
            self.systems.add(_system(crs))
        if kind == "Polygon":
            self._polygon(item.get("coordinates"))
        elif kind == "MultiPolygon":
            for outline in self._members(item.get("coordinates"), "a MultiPolygon's coordinates"):
                self._polygon(outline)
        elif kind == "Feature":
            if item.get("geometry") is not None:
                self.take(item["geometry"], depth + 1)
        elif kind in ("FeatureCollection", "GeometryCollection"):
            key = "features" if kind == "FeatureCollection" else "geometries"
            for member in self._members(item.get(key), f"a {kind}'s {key}"):
                self.take(member, depth + 1)
        else:
            self.passed_over = f"a region must be made of polygons, and a GeoJSON {brief(kind)} is not one"
            if kind in (*LINES, "LinearRing"):  # Shapely has that name for a closed line.
                self.passed_over += f"; {LINES_ONLY_FOR}"
                given = item.get("coordinates")
                self.lines.extend(self._members(given, "a MultiLineString") if kind == LINES[1] else [given])
            elif kind not in ("Point", "MultiPoint"):
                raise BadRequest(self.passed_over)

    def take_lines(self) -> list[np.ndarray]:
        """Each one's vertices, less those that repeat the one before. A stub of no length is passed over."""
        found = []
        for line in self.lines:
            given = [_place(at, "a line's vertex") for at in self._members(line, "a line")]
            self.passed_over = "a line needs at least 2 different vertices"
            if len(kept := [it for it, _ in groupby(given)]) > 1:
                found.append(np.array(kept))
        if sum(map(len, found)) > VERTICES_MAX:
            raise BadRequest(_TOO_MANY)
        return found

    def _polygon(self, outline: Any) -> None:
        rings = [self._ring(positions) for positions in self._members(outline, "a polygon's coordinates")]
        if rings and len(rings[0]) >= 3:
            self.polygons.append([np.array(ring) for ring in rings if len(ring) >= 3])
        elif rings and rings[0]:
            self.passed_over = f"a polygon's ring needs at least 3 vertices, not {len(rings[0])}"

    def _ring(self, positions: Any) -> list[list[float]]:
        ring = [_place(at, "a polygon's vertex") for at in self._members(positions, "a ring")]
        if ring and ring[0] == ring[-1]:
            ring.pop()
        self._vertices += len(ring)
        if self._vertices > VERTICES_MAX:
            raise BadRequest(_TOO_MANY)
        return ring

    def _members(self, value: Any, what: str) -> Any:
        if not isinstance(value, (list, tuple)) and not (isinstance(value, np.ndarray) and value.ndim):
            raise BadRequest(f"{what} must be a list, not {brief(value)}")
        self._members_seen += len(value)
        if self._members_seen > 8 * VERTICES_MAX:
            raise BadRequest(_TOO_MANY)
        return value


def _place(vertex: Any, what: str) -> list[float]:
    """Its x and y. A height or a measure after those may be anything."""
    vertex = vertex.tolist() if isinstance(vertex, np.ndarray) else vertex
    has_more = isinstance(vertex, (list, tuple)) and len(vertex) in (3, 4)
    return coordinates(vertex[:2] if has_more else vertex, what, (2, 3, 4))


def _is_outline(line: Any) -> bool:
    """Whether a line ends where it began, and so was probably meant as a polygon."""
    return isinstance(line, (list, tuple)) and len(line) > 3 and np.array_equal(line[0], line[-1])


def _system(member: Any) -> str:
    match member:
        case str(name) | {"properties": {"name": str(name)}}:
            return name
        case {"type": "EPSG", "properties": {"code": int(code) | str(code)}}:
            return f"EPSG:{code}"
    raise BadRequest(f"the GeoJSON's crs must name a system, as in {naming('EPSG:27700')}, not {brief(member)}")

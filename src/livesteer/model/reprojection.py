"""Converts polygons to an object's coordinate reference system.

An edge is straight in its own system and curved in the other, so it is cut into short pieces, which are converted and
then thinned out again. Maps have seams, poles and places that they can't show. So what lies far from the object is cut
off first, and the result is tested against places all over the object, converted the other way. If that fails, the
region is refused.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np

from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.geojson import VERTICES_MAX, Polygon
from livesteer.model.spec import ObjectSpec

_PIECES = 8192  # that a whole outline is cut into
_ROUGH_PIECES = 128  # across the object. Such long ones are tried first, and kept if they prove straight.
_ERRORS = (1e-4, 1e-3, 1e-2, 5e-2)  # of a cell, that thinning may leave: the least for which the vertices fit
_MARGINS = (1.0, 0.05)  # of the object's size, that is kept around it
_LATTICE = 48
_SEAM = 1e-10  # of longitude, by which to stay on each side of it


class Converted(NamedTuple):
    polygons: list[Polygon]
    reshaped: bool  # cut, or split at a seam, so that its bounds are no longer those of what was drawn


def wrapped(polygons: list[Polygon], outline: tuple[float, ...], turn: float) -> Converted:
    """Polygons in longitude and latitude, moved by whole turns to wherever they meet the object."""
    found, moves = [], set()
    for rings in polygons:
        west, east = rings[0][:, 0].min(), rings[0][:, 0].max()
        for shift in crs.shifts(west, east, outline[0], outline[2], turn) or [0.0]:
            found.append([ring + np.array([shift, 0.0]) for ring in rings])
            moves.add(shift)
    return Converted(found, len(moves) > 1)


def check_edges(courses: list[np.ndarray], turn: float, span: Callable[[], tuple[float, ...]]) -> None:
    """Refuses an edge that goes the long way round, if its short way meets an object that is under half a turn wide.

    GeoJSON says that it is meant so, but converters leave such an edge wherever one crosses the seam. `courses` are the
    longitudes along each line or ring, and `span` gives the object's least and greatest.
    """
    edges = np.concatenate([np.column_stack([it[:-1], it[1:]]) for it in courses])
    lengths = np.ptp(edges, axis=1)
    if not len(edges := edges[(turn / 2 < lengths) & (lengths < turn - _SEAM)]):
        return
    west, east = span()
    for start, end in edges.tolist() if east - west < turn / 2 else ():
        low, high = sorted((start, end))
        if crs.shifts(high, low + turn, west, east, turn):
            raise BadRequest(
                f"an edge from longitude {start:g} to {end:g} goes the long way round the globe; if it crosses the "
                f"seam, write {low + turn:g} for {low:g}, or split it there, and otherwise add a vertex on its way"
            )


def longitudes_of(spec: ObjectSpec, system: str) -> tuple[float, float]:
    """An object's least and greatest, with no jump at the seam."""
    conversion = _Conversion(system, spec.crs, crs.outline_of(spec), crs.grain_of(spec))
    found = conversion.longitudes()
    return (found.min(), found.max()) if len(found) else (-math.inf, math.inf)


def converted(polygons: list[Polygon], source: str, spec: ObjectSpec) -> Converted:
    """The polygons must be valid. Raises BadRequest."""
    import shapely

    shapes = shapely.MultiPolygon([shapely.Polygon(rings[0], rings[1:]) for rings in polygons])
    margins = (math.inf, *_MARGINS) if spec.traits.roams else _MARGINS  # points may leave their domain
    found = _converted(shapes.wkb, source, spec.crs, crs.outline_of(spec), crs.grain_of(spec), margins)
    if isinstance(found, str):
        raise BadRequest(
            f"the region names the system {source[:100]}, but its coordinates {list(shapes.bounds)} can't be "
            f"converted from that to {crs.system(spec.crs).name}; {found}"
        )
    return found


def converted_lines(lines: list[np.ndarray], source: str, spec: ObjectSpec) -> list[np.ndarray]:
    """Each straight stretch becomes a curve, which is followed to a hundredth of a cell. Raises BadRequest."""
    import shapely

    shape, turn = shapely.MultiLineString(lines), crs.turn(spec.crs)
    found = []
    for line in shapely.get_parts(shapely.segmentize(shape, shape.length / VERTICES_MAX)):
        x, y = crs.transformer(source, spec.crs).transform(*shapely.get_coordinates(line).T)
        if not np.isfinite([x, y]).all():
            raise BadRequest(
                f"the line names the system {source[:100]}, but its coordinates {list(shape.bounds)} can't be "
                f"converted from that to {crs.system(spec.crs).name}; check its crs and that x or longitude comes first"
            )
        curve = shapely.linestrings(np.unwrap(x, period=turn) if turn else x, y)
        found.append(shapely.get_coordinates(shapely.simplify(curve, _ERRORS[2] * crs.grain_of(spec))))
    return found


@lru_cache(64)  # a subscription asks about one region at every step
def _converted(
    wkb: bytes, source: str, target: str, outline: tuple[float, ...], grain: float, margins: tuple[float, ...]
) -> Converted | str:
    """Or else the advice."""
    import shapely

    advice = "check its crs and that x or longitude comes first, or cut it to the area of the model in a GIS"
    shapes, conversion = shapely.get_parts(shapely.from_wkb(wkb)), _Conversion(source, target, outline, grain)
    if (turn := conversion.source_turn) and (np.abs(shapely.total_bounds(shapes)) > [2 * turn, turn / 3.99] * 2).any():
        return advice
    try:
        shape = shapely.union_all(shapes)
        for margin in margins:
            near, cut = conversion.near(shape, margin)
            whole = conversion.apply(shape if near.is_empty else near)
            if whole is None or not conversion.is_right(shape, whole):
                continue
            for error in _ERRORS:
                thinned = shapely.simplify(whole, error * grain)
                if shapely.get_num_coordinates(thinned) - len(_rings(thinned)) <= VERTICES_MAX:
                    parts = [[ring[:-1] for ring in _rings(it)] for it in _parts(thinned)]
                    return Converted(parts, cut or conversion.is_split(whole))
            advice = f"its edges become curves, which need over {VERTICES_MAX} vertices, so simplify its outline"
    except shapely.errors.GEOSException:
        pass
    return advice


@lru_cache(32)  # It is the same for each of a layer's hundreds of polygons.
class _Conversion:
    def __init__(self, source: str, target: str, outline: tuple[float, ...], grain: float) -> None:
        self._forward: Callable[..., Any] = crs.transformer(source, target).transform
        self.source_turn, self._turn, self._outline, self._grain = crs.turn(source), crs.turn(target), outline, grain
        self._tolerance = _ERRORS[-1] * grain
        x, y = crs.lattice(outline, _LATTICE)
        u, v = self._forward(x, y, direction="INVERSE")
        with np.errstate(all="ignore"):
            back_x, back_y = self._forward(u, v)
            on_map = np.hypot(crs.wrapped(back_x - x, self._turn), back_y - y) < grain
        self._x, self._y, self._u, self._v = (it[on_map] for it in (x, y, u, v))  # the same places, in both systems
        middle = self._forward(sum(outline[::2]) / 2, sum(outline[1::2]) / 2, direction="INVERSE")[0]
        self._middle = round(middle, 6) if math.isfinite(middle) else 0.0

    def longitudes(self) -> np.ndarray:
        """The source's x of places all over the object."""
        return self._middle + crs.wrapped(self._u - self._middle, self.source_turn)

    def near(self, shape: Any, margin: float) -> tuple[Any, bool]:
        """The part of a shape that is near the object, and whether that is less than all of it."""
        import shapely

        turn, middle = self.source_turn, self._middle
        if not len(self._u) or margin == math.inf:
            return shape, False
        u = self.longitudes()
        (west, east), (south, north) = (
            it[[it.argmin(), it.argmax()]] + np.ptp(it) * np.array([-margin, margin]) for it in (u, self._v)
        )
        shifts = [0.0]
        if turn:
            west, east = max(west, middle - turn / 2 + _SEAM), min(east, middle + turn / 2 - _SEAM)
            shifts = crs.shifts(shape.bounds[0], shape.bounds[2], west, east, turn)
        box = shapely.box(west, south, east, north)
        copies = [_shifted(shape, shift) for shift in shifts]
        near = shapely.union_all([part for it in copies for part in _parts(box.intersection(it))])
        return near, near.area < shape.area * (1 - 1e-9)

    def apply(self, shape: Any) -> Any:
        """None if some of it is not on the map."""
        piece = shape.length / _PIECES
        rough = min(np.ptp(self._u), np.ptp(self._v)) / _ROUGH_PIECES if len(self._u) else 0.0
        whole = self._in_pieces(shape, rough, _ERRORS[0] * self._grain) if rough > piece else None
        return self._in_pieces(shape, piece, self._tolerance) if whole is None else whole

    def _in_pieces(self, shape: Any, piece: float, tolerance: float) -> Any:
        import shapely

        parts = []
        for polygon in _parts(shapely.segmentize(shape, piece)):
            outer, *holes = areas = [self._enclosed(ring, tolerance) for ring in _rings(polygon)]
            if any(it is None for it in areas):
                return None
            parts.append(outer.difference(shapely.union_all(holes)) if holes else outer)
        whole = shapely.union_all(parts)
        return whole if whole.area else None

    def is_right(self, shape: Any, whole: Any) -> bool:
        import shapely

        turn, (west, _, east, _) = self.source_turn, shape.bounds
        shifts = crs.shifts(-turn, turn, west, east, turn) if turn else [0.0]
        wanted = np.any([_holds(shape, self._u + shift, self._v) for shift in shifts], axis=0)
        wrong = wanted != _holds(whole, self._x, self._y)
        places, edge = shapely.points(self._x[wrong], self._y[wrong]), whole.boundary
        return all(shapely.dwithin(edge, place, self._tolerance) for place in places)

    def is_split(self, whole: Any) -> bool:
        return bool(self._turn) and whole.bounds[2] - whole.bounds[0] > self._turn

    def _is_smooth(self, ring: np.ndarray, x: np.ndarray, y: np.ndarray, tolerance: float) -> bool:
        """Whether each converted piece that may cross the object is as good as straight. One across a seam is not."""
        turn, (x0, y0, x1, y1) = self._turn, self._outline
        middle_x, middle_y = self._forward(*(ring[1:] + ring[:-1]).T / 2)
        chord_x, chord_y = x[:-1] + crs.wrapped(np.diff(x), turn) / 2, (y[1:] + y[:-1]) / 2
        shrink = np.cos(chord_y * math.tau / turn) if turn else 1  # meridians close in
        with np.errstate(all="ignore"):
            bent = ~(np.hypot(crs.wrapped(middle_x - chord_x, turn) * shrink, middle_y - chord_y) < tolerance)
        crosses = (np.minimum(y[1:], y[:-1]) <= y1) & (np.maximum(y[1:], y[:-1]) >= y0)
        if not turn:
            crosses &= (np.minimum(x[1:], x[:-1]) <= x1) & (np.maximum(x[1:], x[:-1]) >= x0)
        return not (bent & crosses).any()

    def _enclosed(self, ring: np.ndarray, tolerance: float) -> Any:
        """The area within a ring."""
        import shapely

        turn, (x, y) = self._turn, self._forward(*ring.T)
        if not (np.abs([x, y]) < 1e15).all():
            return None
        if not self._is_smooth(ring, x, y, tolerance):
            return None
        if turn:
            x = np.unwrap(x, period=turn)
            if abs(x[-1] - x[0]) > turn / 2:  # it goes round a pole
                x, y = np.append(x, x[[-1, 0]]), np.append(y, [math.copysign(turn / 4, y.mean())] * 2)
        step = 2.0 ** math.floor(math.log2(self._grain * _ERRORS[0] / 4))  # so that the two sides of a seam meet
        area = shapely.Polygon(np.round(np.column_stack([x, y]) / step) * step)
        area = area if area.is_valid else shapely.make_valid(area, method="structure", keep_collapsed=False)
        shifts = crs.shifts(x.min(), x.max(), self._outline[0], self._outline[2], turn) if turn else []
        return shapely.union_all([_shifted(area, it) for it in shifts]) if shifts else area


def _holds(shape: Any, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    import shapely

    west, south, east, north = shape.bounds
    held = (west <= x) & (x <= east) & (south <= y) & (y <= north)
    held[held] = shapely.intersects_xy(shape, x[held], y[held])
    return held


def _shifted(shape: Any, shift: float) -> Any:
    import shapely

    return shapely.transform(shape, lambda at: at + np.array([shift, 0.0]))


def _parts(shape: Any) -> list[Any]:
    import shapely

    return [it for it in shapely.get_parts(shape) if it.area]


def _rings(shape: Any) -> list[np.ndarray]:
    import shapely

    return [shapely.get_coordinates(ring) for ring in shapely.get_rings(_parts(shape))]

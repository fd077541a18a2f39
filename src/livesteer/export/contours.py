"""A picture's contours as GeoJSON."""

from __future__ import annotations

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from livesteer.export.files import PathLike, write_whole
from livesteer.model import crs
from livesteer.model.coordinates import NUMBERS
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import all_beside_float32, names_float32
from livesteer.model.geojson import naming
from livesteer.model.params import check_array
from livesteer.model.spec import ObjectSpec, Param

LEVELS_MAX = 64
VERTICES_MAX = 500_000


class Contours(dict[str, Any]):
    """A FeatureCollection with a feature for each level. Its properties say which `level`, `step` and `time`."""

    @property
    def __geo_interface__(self) -> dict[str, Any]:
        return self

    def save(self, path: PathLike, overwrite: bool = False) -> None:
        data = msgspec.json.encode(self) + b"\n"

        def write(draft: Path) -> None:
            draft.write_bytes(data)

        write_whole(path, overwrite, write, lambda draft: draft.read_bytes() == data)

    def __repr__(self) -> str:
        facts = [it["properties"] for it in self["features"]]
        return f"<Contours of {facts[0]['field']} at {[it['level'] for it in facts]}, step {facts[0]['step']}>"


def contours(
    spec: ObjectSpec, picture: Mapping[str, Any], levels: Any, lines: bool, facts: Mapping[str, Any]
) -> Contours:
    """The polygons in which a window's result is above each level, or with `lines` where it passes that."""
    import contourpy

    levels = check_array(spec, "levels", Param(), [levels] if isinstance(levels, NUMBERS) else levels)
    if levels.ndim != 1 or not 0 < len(levels) <= LEVELS_MAX:
        raise BadRequest(f"levels must be a list of 1 to {LEVELS_MAX} numbers")
    if "extent" not in picture or np.ndim(picture["value"]) != 2:
        raise BadRequest("only a picture, such as a window, has contours")
    values = np.where(picture.get("mask", False), np.nan, np.asarray(picture["value"], float)).clip(-1e300, 1e300)
    x0, y0, x1, y1 = picture["extent"]
    levels = levels.astype(float).tolist()
    is_of_times = picture.get("how", "max") not in ("max", "min")  # as some tracks are
    field = picture.get("field", facts.get("field"))
    is_float32 = not is_of_times and ("float32" in picture or names_float32(spec, field))
    is_float32 |= np.asarray(picture["value"]).dtype == np.float32
    values, traced = (all_beside_float32(values), all_beside_float32(levels)) if is_float32 else (values, levels)
    passes = sum([np.count_nonzero(np.diff(values > level, axis=axis)) for level in traced for axis in (0, 1)])
    if passes > VERTICES_MAX:
        raise BadRequest(f"the contours would have over {VERTICES_MAX} vertices; ask for fewer samples or levels")
    x, across = _with_rims(values.T, x0, x1)
    y, values = _with_rims(across.T, y0, y1)
    tracer = contourpy.contour_generator(x, y, np.ma.masked_invalid(values, copy=False), corner_mask=False)
    shapes = [_lines(tracer, level) if lines else _polygons(tracer, level) for level in traced]
    shapes, system = _on_the_map(spec, shapes)
    facts = {**facts, "unit": picture.get("unit", "")}
    features = [
        {"type": "Feature", "properties": {"level": level, **facts}, "geometry": shape.__geo_interface__}
        for level, shape in zip(levels, shapes, strict=True)
    ]
    return Contours(type="FeatureCollection", **naming(system), features=features)


def _with_rims(values: np.ndarray, low: float, high: float) -> tuple[np.ndarray, np.ndarray]:
    """The places and values of the rows, and of one more on each edge where a sample has no neighbour.

    So a sample holds as far as its pixel's edge, beside a missing one as at the edge of the picture.
    """
    count = len(values)
    edges = np.r_[0, 1 + np.flatnonzero(np.diff(np.isnan(values), axis=0).any(1)), count]
    before, after = values.take(edges - 1, 0, mode="clip"), values.take(edges, 0, mode="clip")
    rims = (np.fmin(before, after) + np.fmax(before, after)) / 2
    places = np.insert(np.arange(0.5, count), edges, edges)
    return low + places * ((high - low) / count), np.insert(values, edges, rims, 0)


def _lines(tracer: Any, level: float) -> Any:
    import shapely

    return shapely.MultiLineString(tracer.lines(level))


def _polygons(tracer: Any, level: float) -> Any:
    """Rings touch themselves where samples equal the level, which a GIS would refuse."""
    import shapely

    rings = [np.split(points, starts[1:-1]) for points, starts in zip(*tracer.filled(level, np.inf), strict=True)]
    shape = shapely.MultiPolygon([(outer, holes) for outer, *holes in rings])
    if shape.is_valid:
        return shape
    return shapely.multipolygons(shapely.get_parts(shapely.make_valid(shape, method="structure", keep_collapsed=False)))


def _on_the_map(spec: ObjectSpec, shapes: Any) -> tuple[Any, str]:
    """In longitude and latitude, as GeoJSON should be. Those that can't be stay as they are, and name their system."""
    import shapely

    system = spec.crs
    try:
        convert = crs.transformer(system, crs.DEGREES).transform if system else None
    except BadRequest:
        convert = None
    if convert:
        x, y = convert(*shapely.get_coordinates(shapes).T)
        if np.isfinite([x, y]).all() and not (x.size and np.ptp(x := crs.wrapped(x, 360)) > 180):
            shapes, system = shapely.set_coordinates(np.array(shapes, object), np.column_stack([x, y])), ""
    return shapely.orient_polygons(shapes), system

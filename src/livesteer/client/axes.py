"""Finds which of a DataArray's coordinates are a mesh's x, y and z, and checks that they mean the same."""

from __future__ import annotations

import re
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from livesteer.client import cell_bounds, meanings
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

PLAIN = "or pass its .values (in netCDF4, [:]), lowest y first and x last, to stretch them over the region"
_DEGREES = dict.fromkeys(("lon", "long", "longitude", "degrees_east", "degree_east", "degrees_e"), 0)
_DEGREES |= dict.fromkeys(("lat", "latitude", "degrees_north", "degree_north", "degrees_n"), 1)
_ROTATED = {"rlon": 0, "grid_longitude": 0, "rlat": 1, "grid_latitude": 1}
_AXES = {"x": 0, "easting": 0, "y": 1, "northing": 1, "z": 2} | _DEGREES | _ROTATED
_COMPASS = {"west": "xmin", "south": "ymin", "east": "xmax", "north": "ymax"}
_EDGES = _COMPASS | {name[0]: it for name, it in _COMPASS.items()} | {"left": "xmin", "right": "xmax"}
_FLAT_EDGES = _EDGES | {"bottom": "ymin", "top": "ymax"}  # in 3-D those may be of z
_SIDES = {"min": 0, "lo": 0, "max": 1, "hi": 1}
_EDGE = re.compile(r"(min|max)?_?(.+?)_?(?:(min|max|lo|hi)|\d)?")
_SYSTEM_KEYS = ("crs_wkt", "spatial_ref", "crs", "proj4", "proj4_params", "proj4string", "esri_pe_string", "epsg_code")


class Axis(NamedTuple):
    dim: Any
    centres: Any  # the coordinate, or None if it has none and is stretched
    turn: float = 0.0  # of an x that goes round the globe
    width: float = 0.0  # of its cells, if the coordinate names their bounds


def find(spec: ObjectSpec, array: Any, unit: str) -> list[Axis] | None:
    """For x, y and perhaps z. None if the array has no labels at all. `unit` is that of the field."""
    check_heights(spec, array, unit)
    along = {dim: _coordinates(spec, array, dim) for dim in array.dims}
    axes = {dim: _axis(found[0] if found else array[dim]) for dim, found in along.items()}
    unplaced = not any(along.values())
    if unplaced and transform_of(array):
        raise BadRequest(f"values is placed only by a transform; give it x and y coordinates, {PLAIN}")
    if not array.coords and set(axes.values()) == {None}:
        return None
    dims = [dim for dim, axis in axes.items() if array.sizes[dim] != 1 or axis in range(spec.dim)]
    if sorted(str(axes[dim]) for dim in dims) != list(map(str, range(spec.dim))):
        raise BadRequest(
            f"values has the dimensions {tuple(dims)}; rename them to {', '.join('xyz'[: spec.dim])}, {PLAIN}"
        )
    found = [_chosen(array, dim, along[dim]) for dim in sorted(dims, key=lambda dim: axes[dim] or 0)]
    _check_system(spec, array, found)
    _check_units(spec, found)
    if spec.dim == 3 and found[2].centres is not None:
        _check_direction(spec, found[2].centres)
    turn = crs.turn(spec.crs) if spec.crs else 360.0 * _in_degrees(found[0].centres)
    return [found[0]._replace(turn=turn), *found[1:]]


def transform_of(array: Any) -> list[float]:
    """GDAL's six numbers, or none."""
    for it in array.coords.values():
        if "GeoTransform" in it.attrs:
            return [float(number) for number in " ".join(map(str, np.ravel(it.attrs["GeoTransform"]))).split()]
    affine = array.attrs.get("transform")
    return [affine[at] for at in (2, 0, 1, 5, 3, 4)] if np.shape(affine) in ((6,), (9,)) else []


def _names(coordinate: Any) -> list[str]:
    attrs = coordinate.attrs
    standard = str(attrs.get("standard_name")).removeprefix("projection_").removesuffix("_coordinate")
    return [str(it).lower() for it in (coordinate.name, attrs.get("axis"), standard, attrs.get("units"))]


def _axis(coordinate: Any) -> int | None:
    named = {_AXES[name] for name in _names(coordinate) if name in _AXES}
    if len(named) > 1:
        raise BadRequest(f"the name and the attributes of {coordinate.name} in values disagree on which axis it is")
    return named.pop() if named else None


def _in_degrees(coordinate: Any) -> bool:
    """Whether it is a true longitude or latitude."""
    names = set() if coordinate is None else set(_names(coordinate))
    return bool(names & _DEGREES.keys()) and not names & _ROTATED.keys()


def _coordinates(spec: ObjectSpec, array: Any, dim: Any) -> list[Any]:
    """Those that may give positions along a dimension. A file may have both degrees and metres."""
    found = [it for it in array.coords.values() if it.dims == (dim,) and _axis(it) is not None]
    wanted = bool(spec.crs) and _is_lon_lat(spec.crs)
    return [it for it in found if _in_degrees(it) == wanted] or found


def _chosen(array: Any, dim: Any, found: list[Any]) -> Axis:
    for other in found[1:]:
        if _axis(other) != _axis(found[0]) or not np.array_equal(other.values, found[0].values):
            raise BadRequest(f"values has both {found[0].name} and {other.name} along {dim}, and they differ; drop one")
    for it in array.coords.values():
        if dim in it.dims and it.ndim > 1 and (not found or _is_numbering(found[0])):
            raise BadRequest(f"values lies on a curved or turned grid; interpolate it to x and y, {PLAIN}")
        if dim in it.dims and not found:
            raise BadRequest(f"values has the coordinate {it.name} along {dim}; rename it to {dim}, {PLAIN}")
    if not found:
        return Axis(dim, None)
    centres, width = cell_bounds.heeded(array, found[0], _in_degrees(found[0]) and _axis(found[0]) == 1)
    return Axis(dim, centres, width=width)


def _is_numbering(coordinate: Any) -> bool:
    """Whether it only counts the rows or columns, as beside the longitudes of an ocean model's grid."""
    values = coordinate.values
    counts = any(np.array_equal(values, first + np.arange(len(values))) for first in (0, 1))
    return counts and not meanings.units_of(coordinate)


def _is_lon_lat(system: str) -> bool:
    """Whether x and y are degrees from Greenwich and the equator."""
    found = crs.system(system).to_2d()
    found = found.source_crs if found.is_bound else found
    return crs.turn(system) == 360 and not found.is_derived and not found.prime_meridian.longitude


def _check_system(spec: ObjectSpec, array: Any, found: list[Axis]) -> None:
    outline, in_degrees = crs.outline_of(spec), any(_in_degrees(it.centres) for it in found)
    if not spec.crs:
        if in_degrees and not crs.may_be_degrees(outline):
            raise BadRequest(f"values is in longitude and latitude, and {spec.name} is not; reproject it")
        return
    ours, named = crs.system(spec.crs), _systems(array)
    for system in named:
        if not crs.coincide(system, spec.crs, outline, crs.grain_of(spec) / 100):
            raise BadRequest(f"values is in {crs.system(system).name}, and {spec.name} in {ours.name}; reproject it")
    if in_degrees and not _is_lon_lat(spec.crs) and not (named and ours.is_geographic):
        raise BadRequest(f"values is in longitude and latitude, and {spec.name} in {ours.name}; reproject it")
    if _is_lon_lat(spec.crs) and any(it.centres is not None and _ROTATED.keys() & _names(it.centres) for it in found):
        raise BadRequest(f"values is on a rotated grid, and {spec.name} in {ours.name}; reproject it")


def check_heights(spec: ObjectSpec, array: Any, unit: str) -> None:
    """The values themselves may say what they count from, which way, and in which unit."""
    for system in _systems(array, must_carry=False):
        crs.check_same_heights(system, spec)
        if unit and (heights := crs.heights(system)) and not meanings.units_of(array):
            meanings.check_height_unit("values", heights.metres, unit)
    is_depth = "depth_below" in str(array.attrs.get("standard_name"))
    theirs = str(array.attrs.get("positive", "down" * is_depth)).strip().lower()
    if theirs in ("up", "down") and theirs != crs.direction_of(spec):
        raise BadRequest(
            f"values counts {theirs}wards, and {spec.name} doesn't declare that it does; change its sign if need be, "
            "and remove its attributes positive and standard_name"
        )


def _check_direction(spec: ObjectSpec, z: Any) -> None:
    theirs = str(z.attrs.get("positive", "down" if "depth" in _names(z) else "")).strip().lower()
    ours = crs.direction_of(spec)
    if theirs in ("up", "down") and theirs != ours:
        raise BadRequest(
            f"the {z.name} of values counts {theirs}wards, and {spec.name} doesn't declare that its z does; convert it "
            f"if need be, and set its attribute positive to {ours!r}"
        )


def _systems(array: Any, must_carry: bool = True) -> list[str]:
    """Every coordinate reference system that the array says it is in."""
    mappings = [it.attrs for it in array.coords.values() if not it.ndim] + [array.attrs]
    mappings += [{name: it.item()} for name, it in array.coords.items() if not it.ndim and it.dtype.kind == "U"]
    words = str(array.attrs.get("grid_mapping") or array.encoding.get("grid_mapping") or "").split()
    if words and (name := words[0].rstrip(":")) not in array.coords:
        left = _left_in_file(array, name)
        if must_carry and left is None and not any(map(_system, mappings)):
            raise BadRequest(
                f"values has its coordinate system in the variable {name}, which it doesn't carry; "
                'open its file with decode_coords="all"'
            )
        mappings.append(left or {})
    return list(filter(None, map(_system, mappings)))


def names_system(attrs: Mapping[str, Any]) -> bool:
    return not attrs.keys().isdisjoint([*_SYSTEM_KEYS, "grid_mapping_name"])


def _left_in_file(array: Any, name: str) -> dict[str, Any] | None:
    """By default xarray doesn't attach a grid mapping to the arrays that name it."""
    from livesteer.export.netcdf import IN_NETCDF

    try:
        with IN_NETCDF, library("xarray", "xarray").open_dataset(array.encoding["source"], decode_cf=False) as file:
            return dict(file[name].attrs)
    except (KeyError, OSError, ValueError):
        return None


def _system(attrs: dict[str, Any]) -> str:
    pyproj = library("pyproj", "crs")
    if "grid_mapping_name" in attrs and not (attrs.get("crs_wkt") or attrs.get("spatial_ref")):
        try:
            return pyproj.CRS.from_cf(attrs).to_wkt()
        except (pyproj.exceptions.CRSError, KeyError, TypeError, ValueError) as error:
            raise BadRequest(f"the grid mapping of values can't be read: {error}") from None
    return next((str(attrs[key]) for key in _SYSTEM_KEYS if key in attrs and str(attrs[key] or "")), "")


def check_position(spec: ObjectSpec, name: str, value: Any, upright: bool = False, unit: str = "") -> None:
    """A box or point must be in its parameter's `unit`, or else in that of the object's x and y, or `upright` its z."""
    for member in meanings.members(value):
        is_of_object = meanings.units_of(member) and not unit
        meanings.check(name, member, *(_unit_spellings(spec)[2 if upright else 0] if is_of_object else [unit]))


def in_axis_order(spec: ObjectSpec, name: str, value: Any) -> Any:
    """A point, or rows of points, with x first if its numbers are named."""
    if getattr(value, "ndim", 0) == 2 and not _names_axes(value) and _names_axes(getattr(value, "T", None)):
        value = value.T
    labels = [str(it).lower() for it in _labels(value)]
    if not labels and isinstance(value, list | tuple) and any(map(_labels, value)):
        return [in_axis_order(spec, name, it) for it in value]
    if spec.domain and _DEGREES.keys() & labels and not _may_be_lon_lat(spec):
        raise BadRequest(f"{name} is in longitude and latitude, and {spec.name} is not; reproject it")
    order = [_AXES.get(it, at) for at, it in enumerate(labels)]
    if sorted(order) != list(range(len(order))):
        raise BadRequest(f"{name} is labelled {', '.join(labels)}; label it {', '.join('xyz'[: spec.dim or 3])}")
    if not labels:
        return value
    numbers = np.array(value.tolist()) if getattr(getattr(value, "dtype", None), "names", None) else np.asarray(value)
    return numbers[..., np.argsort(order)].tolist()


def in_corner_order(spec: ObjectSpec, box: Any) -> list[Any]:
    """A named tuple's numbers, the low corner first. What a name doesn't say, its place does."""
    dim, labels = len(box) // 2, [it.lower() for it in box._fields]
    edges = _FLAT_EDGES if dim == 2 else _EDGES
    parts = [found.groups() for it in labels if (found := _EDGE.fullmatch(edges.get(it, it)))]
    names = list(dict.fromkeys(name for _, name, _ in parts))
    is_upright = spec.dim != 3 and dim == 2 and names[1:] == ["z"]
    axes = {names[0]: 0, "z": 1} if is_upright else _AXES
    order = [
        _SIDES.get(before or after, at // dim) * dim + axes.get(name, at % dim)
        for at, (before, name, after) in enumerate(parts)
    ]
    if sorted(order) != list(range(len(box))) or {"width", "height"} & {*labels}:
        raise BadRequest(f"the region is labelled {', '.join(box._fields)}; give plain numbers, the low corner first")
    return [box[at] for at in np.argsort(order)]


def check_x_last(layer: Any) -> None:
    """Of a DataArray in a list, which NumPy will stack as it lies."""
    if layer.indexes or any(_axis(layer[dim]) not in (None, at) for at, dim in enumerate(layer.dims[::-1])):
        raise BadRequest(
            f"values is a list of arrays that are labelled along {', '.join(map(str, layer.dims))}; "
            "join them with xarray.concat, or pass their .values"
        )


def check_unlabelled(box: Any) -> None:
    """Labels could put a box's numbers in another order."""
    if (labels := _labels(box)) != list(range(len(labels))):
        raise BadRequest(
            f"the region is labelled {', '.join(map(str, labels))}; give plain numbers, the low corner first"
        )


def _may_be_lon_lat(spec: ObjectSpec) -> bool:
    return _is_lon_lat(spec.crs) if spec.crs else crs.may_be_degrees(crs.outline_of(spec))


def _names_axes(value: Any) -> bool:
    labels = {str(it).lower() for it in _labels(value)}
    return bool(labels) and labels <= _AXES.keys()


def _labels(value: Any) -> list[Any]:
    """Along the last axis of a table, DataArray, record or named tuple."""
    if hasattr(value, "iloc"):
        return list(value.axes[-1])
    if meanings.has_coords(value):
        along = [it for it in value.coords.values() if it.ndim and it.dims == value.dims[-1:]]
        texts = [it.values.tolist() for it in along if it.dtype.kind in "OUT"]
        return list(value.indexes.get(value.dims[-1], texts[0] if texts else ())) if value.dims else []
    return list(getattr(value, "_fields", None) or getattr(getattr(value, "dtype", None), "names", None) or ())


def check_bare(name: str, value: Any) -> None:
    """For an array that reaches the simulation's own code as bare numbers, in the order in which they lie."""
    for it in meanings.members(value):
        labelled: list[Any] = []
        if meanings.has_coords(it):
            labelled = [name for name, coordinate in it.coords.items() if coordinate.ndim]
            order = [axis for dim in it.dims if (axis := _axis(it[dim])) is not None]
            labelled = labelled or list(it.dims) * (order != sorted(order, reverse=True))
        elif hasattr(it, "iloc"):  # Rising whole numbers with no name only count the rows.
            counting = [axis.dtype.kind in "iu" and axis.is_monotonic_increasing and not axis.name for axis in it.axes]
            labelled = [side for side, counts in zip(("index", "columns"), counting, strict=False) if not counts]
        if labelled:
            raise BadRequest(
                f"{name} is labelled by its {', '.join(map(str, labelled))}, and the simulation would get only its "
                "numbers; put them in the order that it expects, and pass its .values"
            )


def _check_units(spec: ObjectSpec, found: list[Axis]) -> None:
    for it, spellings in zip(found, _unit_spellings(spec), strict=False):
        if it.centres is not None:
            try:
                meanings.check_unit(name := f"the {it.centres.name} of values", it.centres, *spellings)
            except BadRequest as error:
                if spellings[0] or not crs.globe_of(spec):
                    raise
                raise BadRequest(f"{error}. On a globe, a crs with heights declares it, such as EPSG:4979") from None
            meanings.check_packing(name, it.centres, it.centres.attrs)


def _unit_spellings(spec: ObjectSpec) -> tuple[list[str], ...]:
    """For x, y and z."""
    flat = upright = [spec.unit]
    if spec.crs:
        system = crs.system(spec.crs)
        axis, base = system.axis_info[0], "rad" if system.is_geographic else "m"
        flat = [axis.unit_name, f"{axis.unit_conversion_factor!r} {base}"]
        flat += ["m"] * (base == "m" and axis.unit_conversion_factor == 1)
        flat += ["degrees", "degrees_east", "degrees_north"] * (crs.turn(spec.crs) == 360)
        upright = [crs.upright_unit(spec)] if system.is_geographic else upright if spec.unit else flat
        if (heights := crs.heights(spec.crs)) and (system.is_geographic or not spec.unit):
            upright = ["m" if heights.metres == 1 else f"{heights.metres!r} m"]
    elif spec.domain and crs.globe_of(spec):
        upright = [""]
    return flat, flat, upright

"""Fields as xarray objects that follow the CF conventions, and those as NetCDF files that GDAL can place."""

from __future__ import annotations

import threading
from collections.abc import Sequence
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.export import netcdf_bands
from livesteer.export.canvas import Band
from livesteer.export.fields import Fields, array_labels, common_dtype, in_memory, run_attrs
from livesteer.export.files import GIS_SIDECARS, PathLike, same_numbers, write_whole
from livesteer.export.raster import check_level, flatten, time_unit_of
from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

SUFFIXES = (".nc", ".nc4")
GRID_MAPPING = "spatial_ref"  # the name that rioxarray looks for
IN_NETCDF = threading.Lock()  # its C library crashes if two threads use it, and xarray locks only part of a write
_ANGLES = {"x": ("longitude", "east"), "y": ("latitude", "north")}
_DURATIONS, _NOMINAL_START = ("days", "hours", "minutes", "seconds"), "1970-01-01 00:00:00"
_COORDINATES = ("x", "y", "z", "id", "step", "time", GRID_MAPPING)


def check(spec: ObjectSpec) -> None:
    library("xarray", "netcdf")
    library("netCDF4", "netcdf")
    library("h5py", "netcdf")
    if spec.crs:
        crs.system(spec.crs)


def to_dataset(fields: Fields, level: int | None = None) -> Any:
    """The values of a mesh of boxes are read as they are used."""
    data, _ = _dataset(fields, level)
    return import_module("livesteer.export.lazy").opened(data)


def save_fields(fields: Fields, path: PathLike, overwrite: bool, level: int | None) -> None:
    data, bands = _dataset(fields, level)
    save(data, path, overwrite, bands)


def _dataset(fields: Fields, level: int | None) -> tuple[Any, dict[str, Band]]:
    """With the bands behind its lazy arrays, by their labels."""
    xarray, spec = library("xarray", "xarray"), fields.spec
    from livesteer.export.lazy import lazily

    check_level(spec, level)
    labels, axes = array_labels(fields.values, _COORDINATES), "xyz"[: spec.dim]
    coords: dict[str, Any] = {"step": fields.step, "time": ((), fields.time, time_unit_of(spec, "units"))}
    spacing: list[float] = []
    if spec.traits.roams:
        order = np.argsort(fields.patches["id"])
        values = {name: value[order] for name, value in in_memory(fields).values.items()}
        dims = {name: ["id", f"{labels[name]}_column"][: value.ndim] for name, value in values.items()}
        coords["id"] = fields.patches["id"][order]
        coords |= {axis: ("id", at) for axis, at in zip(axes, fields.patches["position"][order].T, strict=True)}
    else:
        raster = flatten(fields, level)
        values, dims = raster.values, {name: list(axes[::-1]) for name in labels}
        counts, spacing = next(iter(values.values())).shape[::-1], raster.spacing
        for axis, low, size, count in zip(axes, raster.low, spacing, counts, strict=True):
            coords[axis] = low + (np.arange(count) + 0.5) * size
        coords |= dict(zip(axes, raster.centres, strict=False))
    arrays, bands = {}, {labels[name]: it for name, it in values.items() if isinstance(it, Band)}
    for name, value in values.items():
        attrs = {"long_name": name} | ({"units": fields.units[name]} if fields.units[name] else {})
        data = lazily(value) if bands else value.astype(common_dtype([value.dtype]), copy=False)
        arrays[labels[name]] = xarray.Variable(dims[name], data, attrs)
    facts = {"object": spec.name, "Conventions": "CF-1.8", "complete": int(not fields.missing)}
    facts |= run_attrs(fields) | {"step": fields.step}
    return placed(xarray.Dataset(arrays, coords, facts), spec, spacing), bands


def placed(data: Any, spec: ObjectSpec, spacing: Sequence[float] = ()) -> Any:
    """A DataArray or Dataset that says what its x and y mean. Without that, GDAL counts in pixels.

    `spacing` is that of a regular grid. GDAL works it out from x and y, unless one of them has a single value.
    """
    if not {"x", "y"} <= set(data.coords) or data["x"].ndim != data["y"].ndim:  # an upright plane is on no map
        return data
    system = crs.system(spec.crs) if spec.crs else None
    for axis in "xy":
        data[axis].attrs |= _axis_attrs(axis, spec.crs, spec.unit)
        data[axis].encoding["_FillValue"] = None
    mapping = system.to_cf() if system else {}
    if spacing and 1 in (data["x"].size, data["y"].size):
        west, south = float(data["x"][0]) - spacing[0] / 2, float(data["y"][0]) - spacing[1] / 2
        mapping = {"crs_wkt": ""} | mapping | {"GeoTransform": f"{west} {spacing[0]} 0 {south} 0 {spacing[1]}"}
    if mapping:
        data = data.assign_coords({GRID_MAPPING: ((), 0, mapping)})
        for array in data.data_vars.values() if hasattr(data, "data_vars") else [data]:
            array.attrs["grid_mapping"] = GRID_MAPPING
    return data


def _axis_attrs(axis: str, crs_text: str, unit: str) -> dict[str, str]:
    """GDAL takes an `axis` of X for a longitude, and wraps it, unless it is in metres."""
    attrs = {"standard_name": f"projection_{axis}_coordinate"}
    if crs_text:
        system, (angle, direction) = crs.system(crs_text), _ANGLES[axis]
        size, in_degrees = system.axis_info[0].unit_conversion_factor, crs.turn(crs_text) == 360
        unit = {1: "m", 1000: "km"}.get(size, f"{size!r} m")
        if system.is_geographic and system.is_derived:
            attrs, unit = (
                {"standard_name": f"grid_{angle}", "axis": axis.upper()},
                "degrees" if in_degrees else f"{size!r} rad",
            )
        elif system.is_geographic:
            attrs = {"standard_name": angle, "axis": axis.upper()}
            unit = f"degrees_{direction}" if in_degrees else f"{size!r} rad"
    return attrs | ({"units": unit} if unit else {}) | ({"axis": axis.upper()} if unit == "m" else {})


def save(data: Any, path: PathLike, overwrite: bool, bands: dict[str, Band] | None = None) -> None:
    """The variables that have `bands` are written from those, block by block."""
    library("netCDF4", "netcdf")
    if not hasattr(data, "data_vars"):
        facts = {name: data.attrs[name] for name in ("run_id", "parent_run_id", "step") if name in data.attrs}
        data = data.assign_attrs(long_name=data.name).to_dataset(name=array_labels([data.name], data.coords)[data.name])
        data.attrs |= facts
    large = [netcdf_bands.Large(data[name], it, _type_for(name, it)) for name, it in (bands or {}).items()]
    data = data.drop_vars(list(bands or ()))
    data = data.rename(
        {name: label for name, label in array_labels(data.data_vars, data.coords).items() if name != label}
    )
    if "time" in data.dims and (unit := data["time"].attrs.get("units")):
        data = data.assign_coords(time=_dated(data["time"], unit))
    encoding: dict[str, dict[str, Any]] = {
        name: {"zlib": True, "complevel": 1} for name, array in data.data_vars.items() if array.ndim > 1
    }
    for name, variable in data.variables.items():
        if (wider := _type_for(name, variable.values)) != variable.dtype:
            encoding[name] = encoding.get(name, {}) | {"dtype": wider}

    def write(draft: Path) -> None:
        data.to_netcdf(draft, engine="netcdf4", encoding=encoding)
        for it in large:
            it.write(draft)

    def reads_back(draft: Path) -> bool:
        return _reads_back(data, draft) and all([it.reads_back(draft) for it in large])

    with IN_NETCDF:
        write_whole(path, overwrite, write, reads_back, GIS_SIDECARS)


def _dated(time: Any, unit: str) -> Any:
    """A time axis as CF spells it. QGIS takes one with no reference date, or in a unit that it lacks, for hours."""
    units = library("cf_units", "xarray")
    length, _, origin = unit.partition(" since ")
    with suppress(ValueError), units.suppress_errors():
        name = next((it for it in _DURATIONS if units.Unit(length).convert(1.0, it) >= 1 - 1e-9), _DURATIONS[-1])
        if (scale := round(units.Unit(length).convert(1.0, name), 15)) <= 1 or name != "days":
            attrs = {"units": f"{name} since {origin or _NOMINAL_START}"}
            attrs |= {} if origin else {"comment": "The reference date is nominal, and stands for model time 0."}
            return time.dims, time.values * scale, attrs
    return time  # Readers can't turn years, or a unit that is no time, into dates.


def _type_for(name: str, values: np.ndarray | Band) -> np.dtype:
    """Their own type, or a wider one if they hold its default fill, which readers take for no data."""
    dtype = values.dtype
    if dtype.kind not in "iu" or dtype.itemsize == 1:  # readers assume no fill for bytes
        return dtype
    fill = library("netCDF4", "netcdf").default_fillvals[dtype.str[1:]]
    parts = netcdf_bands.chunks_of(values) if isinstance(values, Band) else [((), values)]
    if not any((part == dtype.type(fill)).any() for _, part in parts):
        return dtype
    if dtype.itemsize == 8:
        raise BadRequest(f"{name} holds {fill}, which in NetCDF means no data; save it in another format")
    return np.dtype(f"i{2 * dtype.itemsize}")


def _reads_back(data: Any, path: Path) -> bool:
    options = {"engine": "netcdf4", "cache": False, "decode_times": False, "decode_timedelta": False}
    with library("xarray", "xarray").open_dataset(path, **options) as file:
        return all(
            name in file.variables
            and (it.dtype.kind not in "biuf" or same_numbers(file[name].values, it.values))
            and file[name].attrs.get("crs_wkt") == it.attrs.get("crs_wkt")
            for name, it in data.variables.items()
        )

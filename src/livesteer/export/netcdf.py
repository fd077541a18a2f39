"""Fields as xarray objects that follow the CF conventions, and those as NetCDF files that GDAL can place."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.export.fields import Fields, array_labels, in_memory
from livesteer.export.raster import common_dtype, flatten
from livesteer.model import crs
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

SUFFIXES = (".nc", ".nc4")
GRID_MAPPING = "spatial_ref"  # the name that rioxarray looks for
_COORDINATES = ("x", "y", "z", "id", "step", "time", GRID_MAPPING)


def check(spec: ObjectSpec) -> None:
    library("xarray", "netcdf")
    library("netCDF4", "netcdf")
    if spec.crs:
        crs.system(spec.crs)


def to_dataset(fields: Fields) -> Any:
    xarray, spec = library("xarray", "xarray"), fields.spec
    labels, axes = array_labels(fields.values, _COORDINATES), "xyz"[: spec.dim]
    coords: dict[str, Any] = {"step": fields.step, "time": fields.time}
    spacing: list[float] = []
    if spec.kind == "points":
        order = np.argsort(fields.patches["id"])
        values = {name: value[order] for name, value in in_memory(fields).values.items()}
        dims = {name: ["id", f"{labels[name]}_column"][: value.ndim] for name, value in values.items()}
        coords["id"] = fields.patches["id"][order]
        coords |= {axis: ("id", at) for axis, at in zip(axes, fields.patches["position"][order].T, strict=True)}
    else:
        raster = flatten(fields)
        values, dims = raster.values, {name: list(axes[::-1]) for name in labels}
        counts, spacing = next(iter(values.values())).shape[::-1], raster.spacing
        for axis, low, size, count in zip(axes, raster.low, spacing, counts, strict=True):
            coords[axis] = low + (np.arange(count) + 0.5) * size
    arrays = {}
    for name, value in values.items():
        attrs = {"long_name": name} | ({"units": fields.units[name]} if fields.units[name] else {})
        arrays[labels[name]] = (dims[name], value.astype(common_dtype([value.dtype]), copy=False), attrs)
    return placed(xarray.Dataset(arrays, coords, {"object": spec.name, "Conventions": "CF-1.8"}), spec.crs, spacing)


def placed(data: Any, crs_text: str, spacing: Sequence[float] = ()) -> Any:
    """A DataArray or Dataset that says what its x and y mean. Without that, GDAL counts in pixels.

    `spacing` is that of a regular grid. GDAL works it out from x and y, unless one of them has a single value.
    """
    if not {"x", "y"} <= set(data.coords):
        return data
    system = crs.system(crs_text) if crs_text else None
    for axis, angle, direction in (("x", "longitude", "east"), ("y", "latitude", "north")):
        attrs = {"standard_name": f"projection_{axis}_coordinate"}
        if system and system.is_geographic:
            attrs = {"standard_name": angle, "units": f"degrees_{direction}"}
        elif system:
            metres = system.axis_info[0].unit_conversion_factor
            attrs["units"] = "m" if metres == 1 else f"{metres!r} m"
        data[axis].attrs |= attrs | {"axis": axis.upper()}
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


def write(data: Any, path: Path) -> None:
    library("netCDF4", "netcdf")
    if not hasattr(data, "data_vars"):
        data = data.to_dataset(name=array_labels([data.name], data.coords)[data.name])
    encoding = {name: {"zlib": True, "complevel": 1} for name, array in data.data_vars.items() if array.ndim > 1}
    data.to_netcdf(path, engine="netcdf4", encoding=encoding)

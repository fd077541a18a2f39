"""Replies as xarray objects and as files. A result's keys say how it is laid out, so any view can use them."""

from __future__ import annotations

from contextlib import suppress
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from livesteer.export import geotiff, netcdf
from livesteer.export.fields import run_attrs
from livesteer.export.files import PathLike
from livesteer.export.raster import Raster, time_unit_of, with_gaps
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec
from livesteer.views.sampling import spaced_along


class ReplyLike(Protocol):
    """What is needed of `client.reply.Reply`."""

    spec: ObjectSpec
    view: str
    args: dict[str, Any]
    result: dict[str, Any]
    attempt: int
    step: int
    time: float
    complete: bool


SUFFIXES = (*geotiff.SUFFIXES, *netcdf.SUFFIXES)
AXES = "xyz"
_LAYOUT_KEYS = {"value", "mask", "unit", "units", "extent", "start", "end", "position", "positions", "ids"}


def to_xarray(reply: ReplyLike) -> Any:
    xarray, result = library("xarray", "xarray"), reply.result
    attrs = {
        key: int(item) if type(item) is bool else item
        for key, item in result.items()
        if key not in _LAYOUT_KEYS and isinstance(item, int | float | str)
    }
    attrs |= {"object": reply.spec.name, "view": reply.view, "attempt": reply.attempt, "complete": int(reply.complete)}
    attrs |= {"step": reply.step, "time": reply.time} | run_attrs(reply)
    when = {"step": reply.step, "time": ((), reply.time, time_unit_of(reply.spec, "units"))}
    if isinstance(result.get("value"), dict):
        return xarray.Dataset(_columns(reply), when, attrs)
    value = np.asarray(np.nan if result.get("value") is None else result["value"])
    dims, coords = _coordinates(reply, value)
    if result.get("unit"):
        attrs["units"] = result["unit"]
    if "mask" in result and np.shape(result["mask"]) == value.shape:
        coords["missing"] = (dims, result["mask"])
        if "unreachable" in result and np.shape(result["unreachable"]) == value.shape:
            coords["unreachable"] = (dims, result["unreachable"])
        with suppress(BadRequest):  # whole numbers that a float would round have only that coordinate
            value = (
                with_gaps("", value, result["mask"]) if value.dtype.kind in "biu" and np.any(result["mask"]) else value
            )
    if result.get("how") in ("max", "min") and np.shape(result.get("when", 0)) == value.shape:
        coords["when"] = (dims, result["when"], time_unit_of(reply.spec, "units"))
    name = reply.args.get("field") or reply.view
    return netcdf.placed(xarray.DataArray(value, coords | when, dims, name, attrs), reply.spec, _spacing(result))


def series_to_xarray(series: Any, newest: ReplyLike | None) -> Any:
    """Of a `past.Series`. The newest reply gives the coordinates, except those that may differ from step to step."""
    xarray, values, mask = library("xarray", "xarray"), np.ma.getdata(series.values), np.ma.getmaskarray(series.values)
    dims, coords = _coordinates(newest, values[-1]) if newest and values.ndim > 1 else ([], {})
    if series.ids is not None:
        dims, coords = ["id", *dims[1:]], {"id": series.ids}
    elif series.columns and "point" not in dims:
        dims, coords = ["column"], {"column": list(series.columns)}
    elif "id" in dims:
        dims, coords = ["row", *dims[1:]], {}
    coords |= {"time": ("time", series.times, time_unit_of(newest.spec, "units") if newest else {})}
    coords |= {"step": ("time", series.steps)}
    attrs = ({"units": series.unit} if series.unit else {}) | {"attempt": series.attempt, "gaps": len(series.gaps)}
    attrs |= run_attrs(series)
    values = with_gaps(series.name, values, mask) if mask.any() else values
    array = xarray.DataArray(values, coords, ["time", *dims], series.name, attrs)
    return netcdf.placed(array, newest.spec, _spacing(newest.result)) if newest else array


def save(reply: ReplyLike, path: PathLike, overwrite: bool) -> None:
    suffix = Path(path).suffix.lower()
    if suffix not in SUFFIXES:
        raise BadRequest(
            f"a reply is saved as GeoTIFF (.tif) or NetCDF (.nc), not as {suffix or 'a name with no suffix'}"
        )
    if suffix in geotiff.SUFFIXES:
        geotiff.save(_raster(reply), path, overwrite)
    else:
        netcdf.save(to_xarray(reply), path, overwrite)


def _raster(reply: ReplyLike) -> Raster:
    result, name = reply.result, reply.args.get("field") or reply.view
    if not (spacing := _spacing(result)):
        raise BadRequest(f"a GeoTIFF holds a picture such as a window, and {reply.view} gives none; use .nc")
    value = result["value"]
    values = {name: with_gaps(name, value, np.broadcast_to(result.get("mask", False), value.shape))}
    crs = reply.spec.crs if _axis(reply) == "z" else ""  # an upright plane is on no map
    facts = {"object": reply.spec.name, "step": reply.step, "time": reply.time, "complete": int(reply.complete)}
    facts |= run_attrs(reply)
    facts |= time_unit_of(reply.spec) | {it: result[it] for it in ("how", "since_step", "steps_missed") if it in result}
    return Raster(values, {name: result.get("unit", "")}, result["extent"][:2], spacing, crs, facts | _cut(reply))


def _axis(reply: ReplyLike) -> str:
    """The one that a picture looks along."""
    return reply.args.get("axis") or "z"


def _cut(reply: ReplyLike) -> dict[str, Any]:
    """Where on that axis it lies, if it is a plane through a 3-D object."""
    is_cut = "offset" in reply.result and ("axis" in reply.args or "axis" in reply.spec.views[reply.view].params)
    return {_axis(reply): reply.result["offset"]} if is_cut else {}


def _spacing(result: dict[str, Any]) -> list[float]:
    """Of a picture's samples, across and up. Empty if the result is no picture."""
    if "extent" not in result or len(shape := np.shape(result.get("value", 0))) != 2:
        return []
    x0, y0, x1, y1 = result["extent"]
    return [(x1 - x0) / shape[1], (y1 - y0) / shape[0]]


def _coordinates(reply: ReplyLike, value: np.ndarray) -> tuple[list[str], dict[str, Any]]:
    result = reply.result
    if "extent" in result and value.ndim == 2:
        across, up = (axis for axis in AXES if axis != _axis(reply))
        x0, y0, x1, y1 = result["extent"]
        coords = {across: _centres(x0, x1, value.shape[1]), up: _centres(y0, y1, value.shape[0])}
        return [up, across], coords | _cut(reply)
    if "start" in result and "end" in result and value.ndim == 1:
        distance, points = spaced_along([result["start"], *result.get("via", ()), result["end"]], len(value))
        return ["distance"], {"distance": distance} | _positions("distance", points)
    if reply.view == "probe" and value.ndim == 1 and isinstance(at := reply.args.get("at"), dict):
        return ["point"], {"point": list(at)} | _positions("point", [np.ravel(it) for it in at.values()])
    if reply.view == "probe" and value.ndim == 1 and np.ndim(reply.args.get("at", 0)) == 2:
        return ["point"], _positions("point", reply.args["at"])
    if "ids" in result and value.ndim:
        dims = ["id", *(f"dim_{axis}" for axis in range(1, value.ndim))]
        return dims, {"id": result["ids"]} | _positions("id", result.get("positions", ()))
    at = result.get("position") if not value.ndim else None
    return [f"dim_{axis}" for axis in range(value.ndim)], {} if at is None else dict(zip(AXES, at, strict=False))


def _centres(low: float, high: float, count: int) -> np.ndarray:
    return low + (np.arange(count) + 0.5) * ((high - low) / count)


def _positions(dim: str, points: Any) -> dict[str, Any]:
    return {axis: (dim, column) for axis, column in zip(AXES, np.transpose(points), strict=False)}


def _columns(reply: ReplyLike) -> dict[str, Any]:
    arrays = {name: np.asarray(np.nan if item is None else item) for name, item in reply.result["value"].items()}
    units = {name: field.unit for name, field in reply.spec.fields.items()} if "id" in arrays else {}
    units |= reply.result.get("units", {})
    lengths = {len(array) for array in arrays.values() if array.ndim}
    row = "id" if "id" in arrays else "row"
    columns = {}
    for name, array in arrays.items():
        dims = [f"{name}_{axis}" for axis in range(array.ndim)]
        if array.ndim and len(lengths) == 1:
            dims[0] = row
        if array.ndim == 2 and name in ("position", "lo", "hi"):
            dims[1] = "axis"
        label = f"{name}_value" if name in ("step", "time") else name  # the reply's own are coordinates
        columns[label] = (dims, array, {"units": units[name]} if units.get(name) else {})
    return columns

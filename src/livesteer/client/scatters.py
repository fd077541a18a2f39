"""Puts the arguments of a stock scatter in the form that ranks take: a plain array, lowest y first, over a box.

An xarray DataArray says for itself which axis is which, which way each runs, and where it lies. It is written there, or
refused. Plain arrays are taken as they are.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from livesteer.model import crs, params
from livesteer.model.errors import BadRequest
from livesteer.model.region import Region
from livesteer.model.spec import ObjectSpec

_DEGREES = {"lon": 0, "long": 0, "longitude": 0, "lat": 1, "latitude": 1}
_AXES = {"x": 0, "easting": 0, "y": 1, "northing": 1, "z": 2} | _DEGREES
_SLACK = 0.01  # of a cell, since files often hold coordinates in 32 bits
_PLAIN = "or pass its .values, lowest y first and x last, to stretch them over the region"


def by_id(args: dict[str, Any]) -> dict[str, Any]:
    """With values that are labelled by id matched to `ids`, or giving them."""
    values: Any = args.get("values")
    if "id" not in getattr(values, "dims", ()) or "id" not in values.coords:
        return args
    try:
        values = values if args.get("ids") is None else values.sel(id=np.asarray(args["ids"]))
    except (KeyError, ValueError, IndexError) as error:
        raise BadRequest(f"values is labelled by id, and its labels don't match ids: {error}") from None
    return args | {"values": values.values, "ids": values["id"].values}


def in_order(args: dict[str, Any]) -> dict[str, Any]:
    """With rising ids, so that a gateway can tell in one pass over an upload that none repeats."""
    values, ids = args.get("values"), args.get("ids")
    if not isinstance(ids, np.ndarray):
        return args
    args = args | {"ids": (ids := params.check_ids(ids))}
    if not isinstance(values, np.ndarray) or values.shape[:1] != ids.shape:
        return args
    order = np.argsort(ids, kind="stable")
    return args | {"values": values[order], "ids": ids[order]}


def on_mesh(spec: ObjectSpec, args: dict[str, Any]) -> dict[str, Any]:
    """`values` is a DataArray, and `region` is in wire form."""
    array = args["values"]
    axes = {dim: _axis(array, dim) for dim in array.dims}
    if not array.coords and set(axes.values()) == {None}:
        return args
    array = array.squeeze([dim for dim, axis in axes.items() if array.sizes[dim] == 1 and axis not in range(spec.dim)])
    if sorted(str(axes[dim]) for dim in array.dims) != list(map(str, range(spec.dim))):
        wanted = ", ".join("xyz"[: spec.dim])
        raise BadRequest(f"values has the dimensions {array.dims}; rename them to {wanted}, {_PLAIN}")
    _check_system(spec, array)
    dims, given = sorted(array.dims, key=lambda dim: axes[dim] or 0), args.get("region")
    region = params.check(spec, {"region": spec.commands["scatter"].params["region"]}, {"region": given})["region"]
    box = list(Region.from_wire(region).bounds)
    if len(box) < 2 * spec.dim:
        box = [*box[:2], spec.domain[2], *box[2:], spec.domain[5]]
    for axis, dim in enumerate(dims):
        if dim not in array.coords:
            continue
        array = array.sortby(dim)
        low, high = _span(array[dim], box[axis], box[axis + spec.dim])
        if given is not None and (low, high) != (box[axis], box[axis + spec.dim]):
            raise BadRequest(
                f"values covers {dim} from {low:.15g} to {high:.15g}, and the region from {box[axis]:.15g} to "
                f"{box[axis + spec.dim]:.15g}; leave out the region, {_PLAIN}"
            )
        box[axis], box[axis + spec.dim] = low, high
    return args | {"values": array.transpose(*dims[::-1]).values, "region": box if given is None else given}


def _axis(array: Any, dim: Any) -> int | None:
    attrs = array[dim].attrs
    names = (
        dim,
        attrs.get("axis"),
        attrs.get("standard_name", "").removeprefix("projection_").removesuffix("_coordinate"),
    )
    return next((_AXES[name] for name in (str(it).lower() for it in names) if name in _AXES), None)


def _span(coordinate: Any, low: float, high: float) -> tuple[float, float]:
    """The edges of the cells with these rising centres. They are `low` and `high` if they are that but for rounding."""
    if coordinate.dtype.kind not in "iuf":
        raise BadRequest(f"the {coordinate.name} of values must be numbers, not {coordinate.dtype}")
    centres = coordinate.values.astype(np.float64)
    if len(centres) == 1 and low <= centres[0] <= high:
        return low, high
    size = np.ptp(centres) / (len(centres) - 1) if len(centres) > 1 else 0.0
    slack = min(_SLACK * size + np.spacing(np.abs(coordinate.values).max(initial=0)), size / 4)
    if not size > 0 or np.abs(centres - centres[0] - size * np.arange(len(centres))).max() > slack:
        raise BadRequest(f"the {coordinate.name} of values is not evenly spaced; interpolate it to an even grid")
    first, last = float(centres[0] - size / 2), float(centres[-1] + size / 2)
    return low if abs(first - low) <= slack else first, high if abs(last - high) <= slack else last


def _check_system(spec: ObjectSpec, array: Any) -> None:
    if any(it.ndim > 1 and dim not in array.coords for it in array.coords.values() for dim in it.dims):
        raise BadRequest(f"values lies on a curved or turned grid; interpolate it to x and y, {_PLAIN}")
    if not spec.crs:
        return
    ours = crs.system(spec.crs)
    named = [it.attrs["crs_wkt"] for it in array.coords.values() if it.attrs.get("crs_wkt")]
    if named and not crs.same(named[0], spec.crs):
        raise BadRequest(f"values is in {crs.system(named[0]).name}, and {spec.name} in {ours.name}; reproject it")
    if ours.is_projected and _DEGREES.keys() & {str(dim).lower() for dim in array.dims}:
        raise BadRequest(f"values is in longitude and latitude, and {spec.name} in {ours.name}; reproject it")

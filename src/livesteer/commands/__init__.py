"""The built-in commands, and the check that every command passes before it is logged."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from livesteer.commands import handlers, unstructured
from livesteer.commands.handlers import Staged
from livesteer.commands.resampling import CELLS, MEAN, MEANS, METHODS, SAMPLE
from livesteer.commands.values import limits
from livesteer.model import crs, params
from livesteer.model.coordinates import box, brief, coordinates
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest
from livesteer.model.grid import grid_of
from livesteer.model.kinds import code_at
from livesteer.model.region import Region
from livesteer.model.spec import CommandSpec, Field, ObjectSpec, Param
from livesteer.model.staggering import stagger_of

__all__ = ["Staged", "builtin_commands", "check_blob", "prepare", "stage"]

Handler = Callable[..., int]
Stager = Callable[..., Staged]

_REACH_MAX = 1e6  # Over a box of more times the domain's size than this, rounding would misplace an array's elements.
_FIELD = Param(type="field", required=True)
_VALUE = Param(type="float", required=True, doc="In the field's unit.")
_VALUES = Param(type="array", required=True, doc="In the field's unit.")
_REGION = Param(type="region", doc="The whole domain by default.")
_TO_ALLOW_WRITES = ". If the bound array is the solver's own and not a copy, declare the field with writable=True"
_IDS = Param(type="array", nullable=True, doc="Only the points with these ids.")
_RESAMPLE = Param(
    type="str",
    choices=(*METHODS, CELLS),
    nullable=True,
    doc="What a cell takes of the elements over it. By default their mean, but a sample if the field is of integers.",
)
_EXTENT = Param(type="array", nullable=True, doc="The box that values covers. By default the region's bounds.")
_AT = Param(type="array", nullable=True, doc="In place of a region: for each value, its vertex or its cell's centre.")
_PATCHES = Param(
    type="array", nullable=True, doc="For a gather: each patch's level, lo and hi. values has their cells end to end."
)
_KNOWN = Param(
    type="array", nullable=True, low=0, high=1, doc="For a gather: 0 for each of values that is to be ignored."
)
_STRETCHED = {"field": _FIELD, "values": _VALUES, "region": _REGION, "resample": _RESAMPLE, "extent": _EXTENT}
_BY_CELL = {"field": _FIELD, "value": _VALUE, "region": _REGION}
_BY_POINT = {**_BY_CELL, "region": replace(_REGION, nullable=True), "ids": _IDS}

Builtin = dict[str, tuple[dict[str, Param], Stager]]
FOR_MESH: Builtin = {
    "set": (_BY_CELL, handlers.set_cells),
    "add": (_BY_CELL, handlers.add_to_cells),
    "scatter": ({**_STRETCHED, "patches": _PATCHES, "known": _KNOWN}, handlers.scatter_cells),
}
FOR_CELLS: Builtin = {
    "set": (_BY_CELL, unstructured.set_values),
    "add": (_BY_CELL, unstructured.add_to_values),
    "scatter": (
        {**_STRETCHED, "resample": replace(_RESAMPLE, choices=METHODS), "at": _AT},
        unstructured.scatter_values,
    ),
}
FOR_POINTS: Builtin = {
    "set": (_BY_POINT, handlers.set_points),
    "add": (_BY_POINT, handlers.add_to_points),
    "scatter": (
        {"field": _FIELD, "values": _VALUES, "ids": replace(_IDS, required=True, nullable=False)},
        handlers.scatter_points,
    ),
}


def builtin_commands(spec: ObjectSpec) -> dict[str, tuple[CommandSpec, Handler]]:
    if not spec.traits.spatial:
        optional = {name: replace(params.typed(param), required=False) for name, param in spec.params.items()}
        builtin: Builtin = {"set": (optional, handlers.set_parameters)}
    else:
        # A field with no `writable` may yet get a setter, and an earlier release's log may have writes to it.
        may_be_written = any([it.writable is not False and not it.derive for it in spec.fields.values()])
        builtin = code_at(spec.traits.commands) if may_be_written else {}
    return {
        name: (CommandSpec(declared, spec.effects, builtin=True, doc=stager.__doc__ or ""), partial(_write, stager))
        for name, (declared, stager) in builtin.items()
    }


def stage(target: Any, name: str, /, **arguments: Any) -> Staged:
    """What a built-in command of a mesh or point set would do on this rank. Nothing changes until its `commit`."""
    return code_at(target.spec.traits.commands)[name][1](target, **arguments)


def _write(stager: Stager, target: Any, /, **arguments: Any) -> int:
    staged = stager(target, **arguments)
    staged.commit()
    return staged.pieces


def prepare(
    spec: ObjectSpec, name: str, args: dict[str, Any], uploads: Sequence[Blob] = ()
) -> tuple[dict[str, Any], tuple[str, ...]]:
    """A command's arguments in wire form, and its effects. Raises BadRequest, so that handlers need not."""
    command = spec.commands.get(name)
    if command is None:
        raise BadRequest(f"{spec.name} has no command {brief(name)}; {params.offer('commands', spec.commands)}")
    declared = command.params
    shapes = {blob.param: blob.shape for blob in uploads}
    for blob in uploads:
        _check_blob_header(name, declared, args, blob)
        declared = {key: param for key, param in declared.items() if key != blob.param}
    if command.builtin and not spec.traits.spatial:
        return {} if uploads and not args else _new_values(spec, declared, args), command.effects
    checked = params.check(spec, declared, args)
    for key, param in declared.items():
        if param.type == "region" and checked[key] is not None and spec.domain:
            _check_overlap(spec, key, Region.from_wire(checked[key]).bounds)
    if not command.builtin:
        return checked, command.effects
    field = spec.fields[checked["field"]]
    if not field.takes_writes:
        writable = [key for key, other in spec.fields.items() if other.takes_writes]
        cure = _TO_ALLOW_WRITES if field.writable is None and not field.derive else ""
        raise BadRequest(f"{checked['field']} cannot be written; {params.offer('writable fields', writable)}{cure}")
    if checked.get("ids") is not None:
        checked["ids"] = params.check_ids(checked["ids"])
    for blob in uploads:
        if blob.param == "ids":
            params.check(spec, {"ids": _IDS}, {"ids": [0]})  # raises if these points have none
            if blob.dtype != "<i8" or len(blob.shape) != 1:
                raise BadRequest("ids must be a list of whole numbers that fit in 64 bits")
    checked = {key: it for key, it in checked.items() if it is not None or key not in ("patches", "known")}
    if "known" in checked or "known" in shapes:
        _check_known(checked, shapes)
    if "patches" in checked or "patches" in shapes:
        _check_patches(spec, checked, shapes)
        checked |= _resampling(spec, checked["field"], checked["resample"])
    elif name == "scatter" and (checked.get("at") is not None or "at" in shapes):
        _check_placed(checked, args, shapes)
    elif name == "scatter":
        if spec.is_row and "values" in checked and checked["values"].ndim == 1:
            checked["values"] = checked["values"][None]
        _check_scatter(spec, checked, shapes)
        if "resample" in declared:
            checked |= _resampling(spec, checked["field"], checked["resample"])
        extent, region = checked.pop("extent", None), checked.get("region")
        if "extent" in declared and spec.traits.on_walls:  # Moving the region off the walls must not move the array.
            given = spec.domain if args.get("region") is None else args["region"]
            region = params.drawn_region(spec, "region", _REGION, given)
            checked["extent"] = list(Region.from_wire(region).bounds)
        if extent is not None:
            checked["extent"] = _checked_extent(spec, extent, region)
        elif isinstance(checked.get("region"), dict):
            _check_stretch(spec, declared["region"], args["region"])
        if "resample" in declared:
            shape = shapes.get("values") or checked["values"].shape
            checked |= _resolvable(spec, checked, shape)
            _check_one_each(spec, checked, args.get("resample"), shape)
    elif np.dtype(field.dtype).kind != "f" and checked["value"] != args["value"]:
        raise BadRequest(f"value would be rounded, since it is beyond 2^53; scatter writes {field.dtype} exactly")
    if "values" not in shapes:
        _check_values(name, checked["field"], field, checked["values" if name == "scatter" else "value"])
    return checked, tuple(dict.fromkeys((*command.effects, *field.effects)))


def check_blob(
    spec: ObjectSpec, name: str, args: dict[str, Any], param: str, array: np.ndarray, rising: bool = False
) -> None:
    """Check the extreme values of an array that `prepare` knew only as a blob, given what that returned."""
    command = spec.commands[name]
    params.check_array(spec, param, command.params[param], array)
    if command.builtin and name == "scatter" and param == "ids" and not rising:
        raise BadRequest("ids must not repeat, and so many must be in rising order")
    if command.builtin and name == "scatter" and param == "values":
        _check_values(name, args["field"], spec.fields[args["field"]], array)


def _check_overlap(spec: ObjectSpec, name: str, bounds: tuple[float, ...]) -> None:
    """A region holds its low edges, where points on the domain's high edges lie, though no cell's centre does."""
    for axis, (low, high) in enumerate(zip(bounds, bounds[len(bounds) // 2 :], strict=False)):
        start, end = spec.domain[axis], spec.domain[axis + spec.dim]
        if high <= start or low > end or (low == end and not spec.traits.on_walls):
            raise BadRequest(
                f"{name} is wholly outside {spec.name}: its {'xyz'[axis]} runs from {low:.15g} to {high:.15g}, and the "
                f"domain's from {start:.15g} to {end:.15g}; check its units and its coordinate system"
            )


def _check_blob_header(name: str, declared: dict[str, Param], args: dict[str, Any], blob: Blob) -> None:
    if blob.param not in declared or declared[blob.param].type != "array":
        raise BadRequest(f"{name} has no array parameter {brief(blob.param)}")
    if blob.param in args:
        raise BadRequest(f"{blob.param} is given twice: as an argument and as an upload")
    try:
        numeric = np.dtype(blob.dtype).kind in "biuf"
    except (TypeError, ValueError, SyntaxError):
        numeric = False
    if not numeric or not 1 <= len(blob.shape) <= params.ARRAY_DIMS_MAX or min(blob.shape) < 1:
        raise BadRequest(f"{blob.param} must be an array of numbers, not {brief(blob.dtype)} of {brief(blob.shape)}")
    params.check_size(blob.param, declared[blob.param], math.prod(blob.shape))


def _new_values(spec: ObjectSpec, declared: dict[str, Param], args: dict[str, Any]) -> dict[str, Any]:
    """Only the parameters that were named: the others keep their values, not their defaults."""
    if args.keys() == {"field", "value"} and "field" not in declared and isinstance(args["field"], str):
        args = {args["field"]: args["value"]}
    if not args:
        raise BadRequest(f"give at least one value to set; {params.offer('parameters', declared)}")
    params.check_names(declared, args)
    return params.check(spec, {name: replace(declared[name], required=True) for name in args}, args)


def _check_scatter(spec: ObjectSpec, args: dict[str, Any], uploaded: dict[str, tuple[int, ...]]) -> None:
    shape = uploaded.get("values") or args["values"].shape
    if spec.traits.roams:
        if shape[:1] != (ids := uploaded.get("ids") or args["ids"].shape):
            raise BadRequest(f"values must have a number or a row for each of the {ids[0]} ids, not shape {shape}")
        if "ids" in args and len(np.unique(args["ids"])) < shape[0]:
            raise BadRequest("ids must not repeat")
    elif len(shape) != spec.dim or min(shape) < 1:
        raise BadRequest(f"values must be a {spec.dim}-D array with x last and no empty axis, not shape {shape}")


def _check_placed(checked: dict[str, Any], given: dict[str, Any], uploaded: dict[str, tuple[int, ...]]) -> None:
    values, at = [tuple(uploaded.get(it) or checked[it].shape) for it in ("values", "at")]
    if len(values) != 1 or at != (*values, 2):
        raise BadRequest(
            f"at must have a row of x and y for each of a list of values; the shapes are {at} and {values}"
        )
    if others := [it for it in ("region", "extent", "resample") if given.get(it) is not None]:
        raise BadRequest(f"each value goes to its own place, so leave out {others[0]}")


def _check_patches(spec: ObjectSpec, checked: dict[str, Any], uploaded: dict[str, tuple[int, ...]]) -> None:
    shape = tuple(uploaded.get("patches") or checked["patches"].shape)
    if shape[1:] != (1 + 2 * spec.dim,) or not shape[0] or np.any(checked.get("patches", 0) % 1):
        raise BadRequest(f"patches must have rows of {1 + 2 * spec.dim} whole numbers: a level, and then lo and hi")
    if checked.get("extent") is not None or "extent" in uploaded:
        raise BadRequest("each patch goes to its own place, so leave out extent")


def _check_known(checked: dict[str, Any], uploaded: dict[str, tuple[int, ...]]) -> None:
    values, known = [tuple(uploaded.get(it) or checked[it].shape) for it in ("values", "known")]
    if known != values or checked["resample"] == CELLS:
        raise BadRequest(f"known must have the shape of values, {values}, and can't be used with resample='cells'")


def _resampling(spec: ObjectSpec, name: str, asked: str | None) -> dict[str, Any]:
    """The arguments by which an entry states its own rule."""
    is_float = np.dtype(dtype := spec.fields[name].dtype).kind == "f"
    if asked in MEANS and not is_float:
        raise BadRequest(f"{name} is {dtype}, which can't hold a mean; resample by sample, max or min")
    method = asked or (MEAN if is_float else SAMPLE)
    if method != SAMPLE and not spec.traits.boxes and spec.fields[name].association == "vertex":
        raise BadRequest(
            f"{name} is on vertices, which can only take the element over each, and so don't keep an array's integral "
            "or its extremes; if that will do, say resample='sample'"
        )
    globe = crs.globe_of(spec) if method in MEANS else None
    return {"resample": method} | ({"radians": globe.radians} if globe else {})


def _check_one_each(spec: ObjectSpec, args: dict[str, Any], asked: str | None, given: Sequence[int]) -> None:
    """Where values are unevenly spaced, an array with an element for each of them could mean either of two things."""
    stagger = stagger_of(spec, args["field"])
    if asked != CELLS and (asked or not (stagger or spec.coordset)):
        return
    grid = grid_of(spec).staggered(stagger)
    first, end = grid.span(args.get("extent") or Region.from_wire(args["region"]).bounds)
    shape = tuple((end - first).tolist()[::-1])
    if not asked and tuple(given) == shape and math.prod(shape) > 1:
        raise BadRequest(
            f"values has an element for each value of {args['field']} there, but those fill boxes of different sizes. "
            "Say resample='cells' to write them one for one, or resample='mean' if the elements are of one size"
        )
    if asked and spec.levels > 1:
        raise BadRequest(f"{spec.name} has several levels, so no one array has an element for each of its cells")
    if asked and tuple(given) != shape:
        raise BadRequest(f"with resample='cells', values must have shape {shape}, with x last, not {tuple(given)}")


def _resolvable(spec: ObjectSpec, args: dict[str, Any], shape: Sequence[int]) -> dict[str, Any]:
    """The box that an array is stretched over, such that floats can tell both its elements and the cells apart.

    Along an axis with one element, all boxes that reach beyond the domain mean the same, so a vast one is cut down.
    """
    name = "extent" if args.get("extent") else "region"
    bounds = list(Region.from_wire(args[name]).bounds)
    for axis in range(axes := len(bounds) // 2):
        (low, high), (start, end), count = bounds[axis::axes], spec.domain[axis :: spec.dim], shape[-1 - axis]
        size, runs = end - start, f"its {'xyz'[axis]} runs from {low:.17g} to {high:.17g}"
        if high - low > _REACH_MAX * size:
            if count > 1 or isinstance(args[name], dict):
                raise BadRequest(
                    f"the {name} is too large to stretch values over: {runs}, and the domain's from {start:.15g} to "
                    f"{end:.15g}. Give the box that they cover"
                )
            bounds[axis::axes] = max(low, start - size), min(high, end + size)
        elif (high - low) / count < 16 * math.ulp(max(abs(start), abs(end))):
            raise BadRequest(f"the {name} is too thin to stretch values over: {runs}")
    return {} if isinstance(args[name], dict) else {name: bounds}


def _checked_extent(spec: ObjectSpec, extent: np.ndarray, region: Any) -> list[float]:
    corners, (low, high) = box(coordinates(extent, "extent", (2 * spec.dim,))), np.reshape(spec.domain, (2, -1)) * 1.0
    bounds = np.reshape(Region.from_wire(region).bounds, (2, -1))
    axes = slice(bounds.shape[1])  # A flat region has the domain's whole height.
    low[axes], high[axes] = np.clip(bounds, low[axes], high[axes])
    if (low < corners[: spec.dim]).any() or (high > corners[spec.dim :]).any():
        raise BadRequest("the region reaches beyond extent, where there are no values; give a region within it")
    return corners


def _check_stretch(spec: ObjectSpec, param: Param, region: Any) -> None:
    if params.placed_region(spec, param, region).reshaped:
        raise BadRequest(
            f"the region crosses the seam of {spec.name}'s map or reaches far beyond it, so values can't be stretched "
            "over its bounds; scatter each part of it by itself"
        )


def _check_values(command: str, name: str, field: Field, values: np.ndarray | float) -> None:
    if not isinstance(values, np.ndarray):
        least = most = values
    elif values.size:
        least, most = values.min().item(), values.max().item()
    else:
        return
    if np.dtype(field.dtype).kind != "f" and isinstance(least, float) and np.any(values != np.floor(values)):
        raise BadRequest(f"{name} is {field.dtype}, so it takes only whole numbers")
    low, high = limits(field, np.dtype(field.dtype))
    if np.dtype(field.dtype).kind == "f" and 0 < (size := max(most, -least)) < 1 and not np.array(size, field.dtype):
        raise BadRequest(f"{name} is {field.dtype}, in which {size:g} would become 0")
    if command == "add":
        low, high, name = low - high, high - low, f"what is added to {name}"
    params.check_range(name, least, low, None, field.unit)
    params.check_range(name, most, None, high, field.unit)

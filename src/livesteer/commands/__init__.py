"""The built-in commands, and the check that every command passes before it is logged."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livesteer.commands import handlers, unstructured
from livesteer.commands.handlers import Staged
from livesteer.commands.outlines import Outline
from livesteer.commands.resampling import CELLS, MEAN, MEANS, METHODS, SAMPLE
from livesteer.commands.saved import checked_sizes
from livesteer.commands.values import ADD, CHANGES, SET, limits
from livesteer.model import crs, geojson, params
from livesteer.model.coordinates import box, brief, coordinates
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest
from livesteer.model.expressions import declared_columns, program_of, resolve
from livesteer.model.grid import grid_of
from livesteer.model.kinds import code_at
from livesteer.model.region import Line, Region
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
_HOW = Param(SET, type="str", choices=tuple(CHANGES), doc="Set the value, add it, or keep the greater or the lesser.")
_WHERE = Param(type="str", nullable=True, doc='Write only where this expression holds, such as "depth > 0.05".')
_STRETCHED = {"field": _FIELD, "values": _VALUES, "region": _REGION, "resample": _RESAMPLE, "extent": _EXTENT}
_BY_CELL = {"field": _FIELD, "value": _VALUE, "region": _REGION}
_WRITE_DOC = "Write a number or an array to a field: set it, add it, or keep the greater or the lesser."
_SCATTER_DOC = (
    "Stretch an array over a region's bounds, lowest y first. By default each cell takes its mean over that cell."
)
WRITE = "write"


class Writes(NamedTuple):
    """How a kind of object is written. `set`, `add` and `scatter` are short forms of `write`, and share its stager."""

    stager: Stager
    of_number: dict[str, Param]
    of_array: dict[str, Param]
    place: str = "in a region"
    scatter_doc: str = _SCATTER_DOC

    def declared(self) -> dict[str, tuple[dict[str, Param], str]]:
        """Each command's parameters and doc."""
        either = {name: replace(it, required=False) for name, it in (self.of_array | self.of_number).items()}
        first = {"field": _FIELD, "value": replace(_VALUE, required=False, doc="A number or an array, in its unit.")}
        first |= {"region": either["region"], "how": _HOW, "where": _WHERE}
        return {
            SET: (self.of_number | {"where": _WHERE}, f"Set a field {self.place}."),
            ADD: (self.of_number | {"where": _WHERE}, f"Add to a field {self.place}, stopping at the field's limits."),
            "scatter": (self.of_array | {"where": _WHERE}, self.scatter_doc),
            WRITE: (first | {name: it for name, it in either.items() if name not in first}, _WRITE_DOC),
        }


FOR_MESH = Writes(handlers.write_cells, _BY_CELL, {**_STRETCHED, "patches": _PATCHES, "known": _KNOWN})
FOR_CELLS = Writes(
    unstructured.write_values, _BY_CELL, {**_STRETCHED, "resample": replace(_RESAMPLE, choices=METHODS), "at": _AT}
)
FOR_POINTS = Writes(
    handlers.write_points,
    {**_BY_CELL, "region": replace(_REGION, nullable=True), "ids": _IDS},
    {"field": _FIELD, "values": _VALUES, "ids": replace(_IDS, required=True, nullable=False)},
    "at the points in a region, or with the given ids",
    "Give each of some points its own value, or its own row of a field with several components.",
)


def builtin_commands(spec: ObjectSpec) -> dict[str, tuple[CommandSpec, Handler]]:
    if not spec.traits.spatial:
        optional = {name: replace(params.typed(param), required=False) for name, param in spec.params.items()}
        command = CommandSpec(optional, spec.effects, builtin=True, doc=handlers.set_parameters.__doc__ or "")
        return {SET: (command, partial(_write, handlers.set_parameters))}
    # A field with no `writable` may yet get a setter, and an earlier release's log may have writes to it.
    if not any([it.writable is not False and not it.derive for it in spec.fields.values()]):
        return {}
    return {
        name: (CommandSpec(declared, spec.effects, builtin=True, doc=doc), partial(_write, partial(_stage_as, name)))
        for name, (declared, doc) in code_at(spec.traits.commands).declared().items()
    }


def stage(target: Any, name: str, /, where: str = "", **arguments: Any) -> Staged:
    """What a built-in write would do on this rank. Nothing changes until its `commit`.

    The text of `where` is only for the history, since the entry holds its `program`.
    """
    if name == ADD:
        arguments["how"] = ADD
    return code_at(target.spec.traits.commands).stager(target, **arguments)


def _stage_as(name: str, target: Any, /, **arguments: Any) -> Staged:
    return stage(target, name, **arguments)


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
    is_write = command.builtin and spec.traits.spatial
    if is_write and name == WRITE:
        declared, args = _short_form(spec, declared, args, "values" in shapes)
    is_array = "values" in declared
    for blob in uploads:
        _check_blob_header(name, declared, args, blob)
        declared = {key: param for key, param in declared.items() if key != blob.param}
    if command.builtin and not spec.traits.spatial:
        return {} if uploads and not args else _new_values(spec, declared, args), command.effects
    if is_write:
        params.check_writable(args.get("region"))
        if isinstance(args.get("value"), bool | np.bool_) and _is_boolean(spec, args.get("field")):
            args = args | {"value": float(args["value"])}
    line = params.line_in(spec, args.get("region")) if is_write and not is_array else None
    checked = params.check(spec, declared, args | {"region": None} if line else args)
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
    if line:
        checked["region"] = _checked_line(spec, checked["field"], line)
    if (where := checked.pop("where", None)) and not where.isspace():
        checked |= {"where": where, "program": _program_of_where(spec, checked["field"], where).hex()}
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
    elif is_array and (checked.get("at") is not None or "at" in shapes):
        _check_placed(checked, args, shapes)
    elif is_array:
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
        _check_values(checked.get("how", name), checked["field"], field, checked["values" if is_array else "value"])
    return checked, tuple(dict.fromkeys((*command.effects, *field.effects)))


def _is_boolean(spec: ObjectSpec, field: Any) -> bool:
    return isinstance(field, str) and field in spec.fields and np.dtype(spec.fields[field].dtype) == bool


def check_blob(
    spec: ObjectSpec, name: str, args: dict[str, Any], param: str, array: np.ndarray, rising: bool = False
) -> None:
    """Check the extreme values of an array that `prepare` knew only as a blob, given what that returned."""
    command = spec.commands[name]
    params.check_array(spec, param, command.params[param], array)
    if command.builtin and spec.traits.spatial and "value" not in args and param == "ids" and not rising:
        raise BadRequest("ids must not repeat, and so many must be in rising order")
    if command.builtin and spec.traits.spatial and param == "values":
        _check_values(args.get("how", name), args["field"], spec.fields[args["field"]], array)


def _short_form(
    spec: ObjectSpec, declared: dict[str, Param], args: dict[str, Any], is_uploaded: bool
) -> tuple[dict[str, Param], dict[str, Any]]:
    """A `write`'s parameters and arguments, as the short form for a number or that for an array has them."""
    params.check_names(declared, args)
    args, writes = {name: it for name, it in args.items() if it is not None}, code_at(spec.traits.commands)
    if isinstance(args.get("value"), list | tuple | np.ndarray) and "values" not in args:
        args["values"] = args.pop("value")
    is_array = is_uploaded or "values" in args
    declared = (writes.of_array if is_array else writes.of_number) | {"how": _HOW, "where": _WHERE}
    if unused := [name for name in args if name not in declared]:
        raise BadRequest(f"a write of {'an array' if is_array else 'a number'} to {spec.name} takes no {unused[0]}")
    return declared, args


def _checked_line(spec: ObjectSpec, field: str, line: Line) -> Any:
    if not spec.traits.boxes or spec.axes != 2 or stagger_of(spec, field):
        raise BadRequest(f"{spec.name}.{field} can't be written along a line; {geojson.LINES_ONLY_FOR}")
    low, high = np.reshape(spec.domain, (2, 1, 2)) * 1.0
    if not len(Outline(line).crossing((low + high) / 2, (high - low) / 2 * (1 + 1e-12) + grid_of(spec).slack)[0]):
        raise BadRequest(
            f"the line is wholly outside {spec.name}: its bounds are {list(line.bounds)}, and the domain is "
            f"{list(spec.domain)}; check its units and its coordinate system"
        )
    return line.to_wire()


def _program_of_where(spec: ObjectSpec, field: str, where: str) -> bytes:
    """With any definitions written out, so that it means the same whenever it runs."""
    try:
        formula = resolve(spec, where, is_where=True)
    except BadRequest as error:
        raise BadRequest(f"where: {error}") from None
    own = spec.fields[field].association
    for name in formula.stored:
        if (other := spec.fields[name].association) != own:
            raise BadRequest(f"where reads {name}, which is on {other}, so it can't be tested on {field}'s {own}")
    if declared_columns(spec, formula.source) > (1,):
        raise BadRequest(handlers.ONE_CONDITION)
    return formula.program or program_of(spec, where)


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
    if "patches" in checked:  # The ranks test one that is uploaded, before any command of its group runs.
        grid = grid_of(spec).staggered(stagger_of(spec, checked["field"]))
        checked_sizes(grid, checked["patches"], math.prod(uploaded.get("values") or checked["values"].shape))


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


def _check_values(how: str, name: str, field: Field, values: np.ndarray | float) -> None:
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
    if how == ADD:
        low, high, name = low - high, high - low, f"what is added to {name}"
    elif np.dtype(field.dtype).kind == "f":  # A limit is stored rounded, and a gather gives that back.
        stored = np.array([low, high], field.dtype).tolist()
        low, high = min(low, stored[0]), max(high, stored[1])
    params.check_range(name, least, low, None, field.unit)
    params.check_range(name, most, None, high, field.unit)

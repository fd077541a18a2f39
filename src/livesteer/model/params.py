"""Typed parameters: declared by a simulation, checked once at a gateway, and bound where they are used."""

from __future__ import annotations

import inspect
import math
import types
from collections.abc import Callable, Iterable, Mapping
from itertools import chain
from numbers import Integral, Real
from typing import Annotated, Any, Literal, Union, cast, get_args, get_origin, get_type_hints

import numpy as np
from msgspec.structs import replace

from livesteer.model import crs, features
from livesteer.model.coordinates import NUMBERS, box, brief, coordinates
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.region import Everywhere, Line, Point, Region
from livesteer.model.spec import ObjectSpec, Param, ParamType
from livesteer.model.walls import holding_walls, reaching_last_faces

TEXT_CHARS_MAX = 4096
ARRAY_ITEMS_MAX = 1 << 21
ARRAY_DIMS_MAX = 4
DEFAULT_ITEMS_MAX = 1 << 14  # a default travels with every declaration, and must fit in a command's entry
SAMPLES_MAX = 1 << 21  # 16 MiB of float64
SIDE_MAX = 1 << 14
_IDS_NAMED_MAX = 5
_INT_MAX = (1 << 63) - 1

_TYPES: dict[Any, ParamType] = {
    bool: "bool",
    int: "int",
    float: "float",
    str: "str",
    Region: "region",
    Point: "point",
    np.ndarray: "array",
}
_NO_OBJECT = ObjectSpec("", "parameters")


def typed(param: Param) -> Param:
    """The parameter with its type filled in from its default, and that default checked and in wire form."""
    if not isinstance(param, Param):
        raise UsageError(f"a parameter must be a livesteer.Param, such as Param({brief(param)})")
    if param.type not in (None, *_CHECKS):
        raise UsageError(f"a parameter's type cannot be {param.type!r}; {offer('types', map(repr, _CHECKS))}")
    if isinstance(param.choices, str):
        raise UsageError(f"choices must be a tuple of words, not {brief(param.choices)}")
    default = param.default.item() if isinstance(param.default, np.generic) else param.default
    default = np.array(default) if isinstance(default, np.ndarray) else default
    kind = param.type or _TYPES.get(type(default))
    if kind is None:
        raise UsageError(f"cannot tell a parameter's type from the default {brief(default)}; give Param(type=...)")
    param = replace(param, type=kind, default=default, choices=tuple(param.choices))
    for limit, kinds in (("max_bytes", ("str",)), ("max_items", ("array", "point", "region"))):
        if (most := getattr(param, limit)) is not None and (kind not in kinds or most < 0):
            raise UsageError(f"{limit} must be 0 or more, and is only for a parameter of type {' or '.join(kinds)}")
    if default is None or kind == "field" or (kind == "region" and isinstance(default, str)):
        return param
    try:
        default = _CHECKS[kind](_NO_OBJECT, "the default", param, default)
    except BadRequest as error:
        raise UsageError(str(error)) from error
    if kind == "array" and default.size > DEFAULT_ITEMS_MAX:
        raise UsageError(
            f"a default may have {DEFAULT_ITEMS_MAX} numbers, not {default.size}; "
            'declare it as Param(type="array"), and supply the array in the code'
        )
    return replace(param, default=default)


def declare(handler: Callable[..., Any]) -> dict[str, Param]:
    """A command's parameters, from its handler's signature. The first parameter is the target."""
    try:
        signature = inspect.signature(handler)
        scope = {
            "Region": Region,
            "Point": Point,
            "Param": Param,
            **getattr(inspect.unwrap(handler), "__globals__", {}),
        }
        parameters = list(signature.parameters.values())[1:]
        hints = _hints({p.name: p.annotation for p in parameters if p.annotation is not p.empty}, scope)
        return {p.name: _declare_one(p, hints.get(p.name)) for p in parameters}
    except (NameError, TypeError, ValueError, UsageError) as error:
        raise UsageError(f"cannot declare the command {getattr(handler, '__name__', handler)}: {error}") from error


def _hints(annotations: dict[str, Any], scope: dict[str, Any]) -> dict[str, Any]:
    # The target's annotation is left out: it often names a class that is imported only for type checkers.
    holder = types.SimpleNamespace(__annotations__=annotations)
    return get_type_hints(holder, scope, include_extras=True)


def _declare_one(parameter: inspect.Parameter, hint: Any) -> Param:
    if parameter.kind not in (parameter.POSITIONAL_OR_KEYWORD, parameter.KEYWORD_ONLY):
        raise UsageError(f"{parameter} must be a parameter that can be given by name")
    param, nullable = Param(), parameter.default is None
    while (origin := get_origin(hint)) is not None:
        members = get_args(hint)
        if origin is Annotated:
            param = next((extra for extra in members[1:] if isinstance(extra, Param)), param)
            hint = members[0]
        elif origin in (Union, types.UnionType) and len(members) == 2 and type(None) in members:
            nullable, hint = True, members[members[0] is type(None)]
        elif origin is Literal and all(isinstance(member, str) for member in members):
            param, hint = replace(param, choices=members), str
        else:
            hint = origin
    default = param.default if parameter.default is parameter.empty else parameter.default
    kind = param.type or _TYPES.get(type(default) if hint is None else hint)
    if kind is None:
        raise UsageError(f"annotate {parameter.name} as float, int, bool, str, Region, Point or numpy.ndarray")
    required = parameter.default is parameter.empty and default is None and kind != "region"
    return typed(replace(param, default=default, type=kind, required=required, nullable=nullable or param.nullable))


def check(spec: ObjectSpec, params: Mapping[str, Param], args: Mapping[str, Any]) -> dict[str, Any]:
    """Every parameter's value in wire form, defaults included. A region defaults to the whole domain.

    No box holds points on its high edges or beyond, so for a point set that default is None until it is bound.
    """
    check_names(params, args)
    if not spec.ids and args.get("ids") is not None:
        raise BadRequest(f"the points of {spec.name} have no ids that last from step to step; choose them by region")
    checked = {}
    for name, param in params.items():
        if param.type is None:
            param = typed(param)
        value = args.get(name)
        if value is None and not (param.nullable and name in args):
            if param.required:
                raise BadRequest(f"{name} is required: give a value of type {param.type}")
            value = param.default
            if value is None and param.type == "region" and not param.nullable and not spec.traits.roams:
                value = spec.domain
        checked[name] = None if value is None else _CHECKS[param.type](spec, name, param, value)
        if param.type == "region" and isinstance(corners := checked[name], list) and spec.domain:
            check_box(spec, params, name, corners)
    return checked


def check_box(spec: ObjectSpec, params: Mapping[str, Param], name: str, corners: list[float]) -> None:
    is_picture = "shape" in params and params["shape"].type == "shape"  # It shows what is beyond the domain as missing.
    if not is_picture:
        crs.check_off_seam(name, corners[0], corners[len(corners) // 2], spec)


def check_names(params: Mapping[str, Param], args: Mapping[str, Any]) -> None:
    for name in args:
        if name not in params:
            raise BadRequest(f"there is no parameter {brief(name)}; {offer('parameters', params)}")


def lacks_ids(name: str, unknown: np.ndarray) -> str:
    """The start of a message about ids that name no point."""
    named = ", ".join(map(str, unknown[:_IDS_NAMED_MAX].tolist()))
    more = f" and {len(unknown) - _IDS_NAMED_MAX} more" if len(unknown) > _IDS_NAMED_MAX else ""
    return f"{name} has no point with the id{'s' * (len(unknown) > 1)} {named}{more}"


def check_ids(ids: np.ndarray) -> np.ndarray:
    """A checked array, as the ids of points."""
    if ids.ndim != 1 or (ids.size and (ids.dtype.kind not in "iu" or ids.max() > _INT_MAX)):
        raise BadRequest("ids must be a list of whole numbers that fit in 64 bits")
    return ids.astype(np.int64)


def bind(spec: ObjectSpec, params: Mapping[str, Param], args: Mapping[str, Any]) -> dict[str, Any]:
    """Checked arguments as handlers take them: with Region, Point and array objects."""
    bound = dict(args)
    for name, value in args.items():
        if value is not None and name in params:
            convert = _BINDS.get(params[name].type or typed(params[name]).type)
            if convert is not None:
                bound[name] = convert(value)
        elif spec.traits.roams and name in params and params[name].type == "region" and not params[name].nullable:
            bound[name] = Everywhere(spec.domain)
    return bound


def offer(what: str, names: Iterable[str]) -> str:
    """The end of an error message that lists the valid choices."""
    listed = ", ".join(names)
    return f"the {what} are {listed}" if listed else f"there are no {what}"


def check_range(name: str, value: float, low: float | None, high: float | None, unit: str = "") -> None:
    if low is not None and value < low:
        raise BadRequest(f"{name} must be at least {f'{low:.15g} {unit}'.strip()}, not {value!r}")
    if high is not None and value > high:
        raise BadRequest(f"{name} must be at most {f'{high:.15g} {unit}'.strip()}, not {value!r}")


def _float(spec: ObjectSpec, name: str, param: Param, value: Any) -> float:
    if type(value) is not float:
        if isinstance(value, bool) or not isinstance(value, NUMBERS):
            raise BadRequest(f"{name} must be a number, not {brief(value)}")
        value = math.inf if isinstance(value, int) and abs(value) > 1e308 else float(value)
    if not math.isfinite(value) and repr(value) != repr(param.default):  # a default may stand for no limit
        raise BadRequest(f"{name} must be finite, not {value}")
    check_range(name, value, param.low, param.high, param.unit)
    return value


def _int(spec: ObjectSpec, name: str, param: Param, value: Any) -> int:
    if type(value) is not int:
        whole = isinstance(value, Integral) or (isinstance(value, float) and value.is_integer())
        if isinstance(value, bool) or not whole:
            raise BadRequest(f"{name} must be a whole number, not {brief(value)}")
        value = int(value)
    if abs(value) > _INT_MAX:
        raise BadRequest(f"{name} must fit in 64 bits")
    check_range(name, value, param.low, param.high, param.unit)
    return value


def _bool(spec: ObjectSpec, name: str, param: Param, value: Any) -> bool:
    if not isinstance(value, (bool, np.bool_)):
        raise BadRequest(f"{name} must be true or false, not {brief(value)}")
    return bool(value)


def _str(spec: ObjectSpec, name: str, param: Param, value: Any) -> str:
    if not isinstance(value, str):
        raise BadRequest(f"{name} must be text, not {brief(value)}")
    if len(value) > TEXT_CHARS_MAX:
        raise BadRequest(f"{name} has {len(value)} characters, and the limit is {TEXT_CHARS_MAX}")
    if param.max_bytes is not None:
        _check_fits(name, value, param.max_bytes)
    if param.choices and value not in param.choices:
        raise BadRequest(f"{name} cannot be {brief(value)}; {offer('choices', param.choices)}")
    return value


def _check_fits(name: str, text: str, max_bytes: int) -> None:
    """A text with a greatest length is meant for a C or Fortran variable, where a NUL would end it."""
    if (size := len(text.encode(errors="replace"))) > max_bytes:
        raise BadRequest(f"{name} takes {size} bytes, and the simulation has room for {max_bytes}; shorten it")
    if "\0" in text:
        raise BadRequest(f"{name} has a NUL character, which the simulation can't hold")


def _field(spec: ObjectSpec, name: str, param: Param, value: Any) -> str:
    """A view that takes an expression resolves it itself."""
    if not isinstance(value, str) or not (param.expression or value in spec.fields):
        raise BadRequest(f"{spec.name} has no field {brief(value)}; {offer('fields', spec.fields)}")
    if value in spec.defined and not param.expression:
        raise BadRequest(f"{brief(value)} is a definition, which only built-in views and gathers can read")
    return value


def placed_region(spec: ObjectSpec, param: Param, value: Any) -> Region:
    """A region or its name, in the object's coordinates."""
    wire = _named_region(spec, value)
    region = Region.parse(wire)
    if spec is _NO_OBJECT:  # a default is placed each time that it is used
        return region
    return region.placed(spec, declared=wire is not value or value is param.default)


def check_writable(value: Any) -> None:
    """For what was given as a write's region. Only a layer can hold both polygons and lines."""
    if isinstance(value, dict) and str(value.get("type")).endswith(("Feature", "Collection")):
        Region.parse(value, or_line=True).check_writable()


def line_in(spec: ObjectSpec, value: Any) -> Line | None:
    """What was given as a region, in the object's coordinates, if it is a line."""
    if not isinstance(value, dict) or str(value.get("type")).endswith("Polygon"):
        return None
    region = Region.parse(value, repair=False, or_line=True)
    return cast(Line, region.placed(spec)) if isinstance(region, Line) else None


def _named_region(spec: ObjectSpec, value: Any) -> Any:
    """The region that a name stands for. Anything else is given back."""
    if isinstance(value, str) or (type(value) is int and str(value) in spec.regions):
        if (value := str(value)) not in spec.regions:
            raise BadRequest(f"{spec.name} has no region {brief(value)}; {offer('named regions', spec.regions)}")
        return spec.regions[value]
    return value


def drawn_region(spec: ObjectSpec, name: str, param: Param, value: Any) -> Any:
    """In wire form and the object's coordinates, but not yet moved off the walls."""
    if spec.is_row and isinstance(value, (list, tuple)):
        value = across_row(value)
    wire = box(value) if isinstance(value, (list, tuple)) else placed_region(spec, param, value).to_wire()
    if isinstance(wire, list) and len(wire) > len(spec.domain) > 0:
        raise BadRequest(f"{spec.name} is 2-D, so {name} must be [x0, y0, x1, y1], not 6 numbers")
    check_size(name, param, len(wire) if isinstance(wire, list) else 4)  # A polygon's bounds are four numbers.
    return wire


def _region(spec: ObjectSpec, name: str, param: Param, value: Any) -> Any:
    wire = drawn_region(spec, name, param, value)
    if spec.traits.on_walls:
        return holding_walls(spec, wire)
    return reaching_last_faces(spec, wire) if spec.traits.boxes and isinstance(wire, list) else wire


def across_row(box: Any) -> Any:
    """A 1-D mesh's region may be given by its two ends."""
    return [box[0], -0.5, box[1], 0.5] if isinstance(box, (list, tuple)) and len(box) == 2 else box


def point_in(spec: ObjectSpec, value: Any, name: str) -> list[float]:
    """A 1-D mesh's may be given by x alone."""
    if spec.is_row:
        return [*coordinates([value] if isinstance(value, NUMBERS) else value, name, (1, 2)), 0.0][:2]
    return coordinates(value, name, (spec.dim,) if spec.domain else (2, 3))


def _point(spec: ObjectSpec, name: str, param: Param, value: Any) -> list[float]:
    point = point_in(spec, value, name)
    check_size(name, param, len(point))
    return point


def _shape(spec: ObjectSpec, name: str, param: Param, value: Any) -> list[int]:
    if isinstance(value, np.ndarray) and value.size == 2:
        value = value.tolist()
    if not isinstance(value, (list, tuple)) or len(value) != 2:
        raise BadRequest(f"{name} must be [rows, columns], not {brief(value)}")
    rows, columns = _int(spec, name, param, value[0]), _int(spec, name, param, value[1])
    if rows < 1 or columns < 1:
        raise BadRequest(f"{name} must have at least one row and one column, not {rows} x {columns}")
    if rows > SIDE_MAX or columns > SIDE_MAX:
        raise BadRequest(f"{name} {rows} x {columns} is over the limit of {SIDE_MAX} samples on a side")
    if rows * columns > (samples_max := param.max_items or SAMPLES_MAX):
        raise BadRequest(
            f"{name} {rows} x {columns} is over the limit of {samples_max} samples; gather the field instead"
        )
    return [rows, columns]


def _from_lists(name: str, lists: Any) -> np.ndarray:
    """Everything is looked at before NumPy sees it: one long string would make every element that long."""
    items = [lists]
    shape: list[int] = []
    while (kinds := set(map(type, items))) and kinds <= {list, tuple, np.ndarray} and len(shape) < ARRAY_DIMS_MAX:
        if any(not item.ndim for item in items if type(item) is np.ndarray):
            break
        lengths = set(map(len, items))
        if len(lengths) > 1:
            raise BadRequest(f"{name} must be a rectangular array: its rows differ in length")
        shape.append(lengths.pop())
        if math.prod(shape) > ARRAY_ITEMS_MAX:
            raise BadRequest(f"{name} has over {ARRAY_ITEMS_MAX} numbers, which is the limit for a list")
        items = list(chain.from_iterable(items))
    if not all(issubclass(kind, (Real, np.bool_)) for kind in kinds):
        raise BadRequest(f"{name} must be an array of numbers, with 1 to {ARRAY_DIMS_MAX} dimensions")
    return unrounded(name, items, np.array(items)).reshape(shape)


def unrounded(name: str, lists: Any, array: np.ndarray) -> np.ndarray:
    """`array` is what NumPy made of `lists`: floats, if they mix large whole numbers with others."""
    if array.dtype != np.float64 or not (large := np.abs(array) >= 2.0**53).any():
        return array
    given = np.array(lists, object)
    if all(int(it) == int(float(it)) for it in given[large] if isinstance(it, Integral)):
        return array
    if all(isinstance(it, Integral) for it in given.flat):
        whole = list(map(int, given.flat))
        if min(whole) >= 0 or max(whole) <= _INT_MAX:
            return np.array(whole, np.uint64 if max(whole) > _INT_MAX else np.int64).reshape(array.shape)
    raise BadRequest(f"{name} would be rounded: no type holds both its whole numbers beyond 2^53 and its other numbers")


def check_size(name: str, param: Param, items: int) -> None:
    if param.max_items is not None and items > param.max_items:
        raise BadRequest(f"{name} has {items} numbers, and the simulation has room for {param.max_items}")


def check_array(spec: ObjectSpec, name: str, param: Param, value: Any) -> np.ndarray:
    """A rectangular array of numbers within the parameter's range, which are finite unless its default's aren't."""
    if isinstance(value, (list, tuple)):
        value = _from_lists(name, value)
    if not isinstance(value, np.ndarray) or value.dtype.kind not in "biuf" or not 1 <= value.ndim <= ARRAY_DIMS_MAX:
        raise BadRequest(f"{name} must be an array of numbers, with 1 to {ARRAY_DIMS_MAX} dimensions")
    check_size(name, param, value.size)
    if value.size:
        least, greatest = value.min().item(), value.max().item()
        if not (math.isfinite(least) and math.isfinite(greatest)):
            wrong = np.isnan(value) | (np.isinf(value) & ~np.isin(value, param.default))
            if wrong.any():
                at = np.argwhere(wrong)[0].tolist()
                raise BadRequest(f"{name} must be finite, but {name}{at} is {value[tuple(at)]}")
        check_range(name, least, param.low, None, param.unit)
        check_range(name, greatest, None, param.high, param.unit)
    return value


_CHECKS: dict[Any, Callable[[ObjectSpec, str, Param, Any], Any]] = {
    "float": _float,
    "int": _int,
    "bool": _bool,
    "str": _str,
    "field": _field,
    "region": _region,
    "point": _point,
    "shape": _shape,
    "features": lambda spec, name, param, value: features.encoded(value),
    "array": check_array,
}


_BINDS: dict[Any, Callable[[Any], Any]] = {
    "region": Region.from_wire,
    "point": Point,
    "array": np.asarray,
    "shape": tuple,
}

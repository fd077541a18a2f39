"""Turns what a user passes, in Python or as text, into a request's arguments. The gateway checks their values."""

from __future__ import annotations

import math
import os
import re
from collections.abc import Iterable, Mapping
from copy import deepcopy
from numbers import Number
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from livesteer.client import axes, meanings, scatters
from livesteer.client.declared import Declared
from livesteer.client.options import PutBack
from livesteer.model import features, json_names
from livesteer.model.coordinates import brief
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import BadRequest
from livesteer.model.params import check_names, unrounded
from livesteer.model.region import Region, load_geojson
from livesteer.model.spec import ObjectSpec, Param
from livesteer.wire import blobs, codec

INLINE_BYTES_MAX = ENTRY_BYTES_MAX // 2  # A larger array is stored beside the log.
ARGS_BYTES_MAX = 4 << 20
REGION_SUFFIXES = (".json", ".geojson")
# What these arguments of built-in views and commands are, which their types don't say.
_BUILTIN_KINDS = {"via": "points", "at": "points", "extent": "box", "offset": "offset", "ids": "ids"}
_BUILTIN_KINDS |= dict.fromkeys(("value", "values", "tolerance"), "of the field")
_SCALARS = frozenset((float, int, bool, type(None)))
_PLAIN = _SCALARS | {tuple, str}
_COMMA_WITHIN = re.compile(r"(?<![\w.])(0|[1-9]\d*),0\d+")  # 1,000 or 0,05, but not a padded list such as 007,012


def named(
    spec: ObjectSpec,
    name: str,
    params: Mapping[str, Param],
    positional: tuple[Any, ...],
    given: dict[str, Any],
    timeout: Any,
) -> dict[str, Any]:
    """All arguments by name, as plain values and arrays. Positional ones follow the order of the declaration.

    `timeout` is the client's own option, which a caller may have meant for the simulation.
    """
    args = _by_name(spec.name, name, params, positional, given, timeout)
    is_builtin = name not in spec.views or spec.views[name].path.startswith("livesteer.")
    return _sendable(spec, params, args, is_builtin)


def for_command(
    target: Declared, name: str, positional: tuple[Any, ...], given: dict[str, Any], options: Iterable[str] = ()
) -> dict[str, Any]:
    """As `named`, with the labels of a built-in command's arrays heeded. The caller has also given these `options`."""
    spec, params = target.spec, target.command_params(name)
    args = _by_name(spec.name, name, params, positional, given, None)
    for option in options:
        check_unshared(spec.name, name, params, args, option)
    if not spec.commands[name].builtin:
        return _sendable(spec, params, args)
    written = args.get("values", args.get("value"))
    is_put_back = args.get("how") in (None, "set") and hasattr(type(written), "run_id") and hasattr(written, "patches")
    args = _for_builtin(spec, name, params, args)
    if is_put_back:
        (args := PutBack(args)).gather = written
    return args


def _for_builtin(spec: ObjectSpec, name: str, params: Mapping[str, Param], args: dict[str, Any]) -> dict[str, Any]:
    if not spec.traits.spatial:
        if args.keys() == {"field", "value"} and "field" not in params and str(args["field"]) in params:
            args = {str(args["field"]): args["value"]}
        return _sendable(spec, params, args)
    check_names(params, args)
    if drawn := _drawn(args.get("region")):
        drawn.check_writable()
        args["region"] = drawn
    value = args.get("value")
    is_number = isinstance(value, Number | str | None) or getattr(value, "ndim", None) == 0
    if name == "write" and not is_number and args.get("values") is None:  # An array travels as a scatter's does.
        args["values"] = args.pop("value")
    if type(args.get("values")) not in (np.ndarray, list, type(None)):
        from livesteer.client import put_back  # which loads the exports

        args = put_back.unwrapped(spec, args)
    key = "value" if args.get("values") is None else "values"
    meanings.check(key, args.get(key), unit_of_field(spec, args))
    if "values" in args:
        args["values"] = scatters.as_labelled(args["values"])
    if meanings.has_coords(args.get(key)) and (spec.traits.roams or key == "value"):
        axes.check_heights(spec, args[key], unit_of_field(spec, args))
    if spec.traits.roams:
        return scatters.in_order(_sendable(spec, params, scatters.by_id(args), is_builtin=True))
    scatters.check_unplaced(args.get("values"))
    if meanings.has_coords(args.get("values")):
        args = scatters.on_mesh(spec, args | {"region": region(spec, args.get("region"))})
    args = _sendable(spec, params, args, is_builtin=True)
    if spec.is_row and getattr(args.get("values"), "ndim", 0) == 1:  # A gateway can't reshape an upload.
        args["values"] = args["values"][None]
    return args


def unit_of_field(spec: ObjectSpec, args: Mapping[str, Any]) -> str:
    """Of the field that the arguments name. An expression has none."""
    field = spec.fields.get(str(args.get("field")))
    return field.unit if field else ""


def _by_name(
    owner: str, name: str, params: Mapping[str, Param], positional: tuple[Any, ...], given: dict[str, Any], timeout: Any
) -> dict[str, Any]:
    args = dict(zip(params, positional)) | given  # noqa: B905
    if len(args) < len(positional) + len(given):
        if len(positional) > len(params):
            most = f"{len(params)} arguments ({', '.join(params)})"
            raise BadRequest(f"{owner}.{name} takes at most {most}, not {len(positional)}")
        raise BadRequest(f"{owner}.{name} was given {next(it for it in params if it in given)} twice")
    if timeout is not None:
        check_unshared(owner, name, params, args, "timeout")
    return args


def check_unshared(owner: str, name: str, params: Mapping[str, Param], args: dict[str, Any], option: str) -> None:
    """Refuses one of the client's options that the caller gave, if it may as well have been meant as an argument."""
    if option in params and option not in args:
        more = f", or as set({option!r}, value) on parameters" * (option == "timeout" or name == "set")
        more += ", and the client's as run.timeout" * (option == "timeout")
        raise BadRequest(
            f"{owner}.{name} has an argument named {option}, and {option}= is the client's own; give the argument by "
            f"position{more}"
        )


def _sendable(
    spec: ObjectSpec, params: Mapping[str, Param], args: dict[str, Any], is_builtin: bool = False
) -> dict[str, Any]:
    """Whatever an argument says about itself is used or refused here, before it becomes bare numbers."""
    for name, value in args.items():
        if type(value) in _SCALARS:
            continue
        param = params.get(name)
        kind: str | None = param.type if param else None
        if param and kind == "region":
            args[name] = region(spec, value, param.unit)
        elif is_builtin and (name, kind) == ("at", "point") and isinstance(value, Mapping):
            args[name] = {key: _sendable(spec, params, {name: it}, True)[name] for key, it in value.items()}
        elif kind == "features":
            args[name] = _features(value, args.get("by"))
        elif type(value) is not str:
            if param:
                value = _heeded(spec, name, _BUILTIN_KINDS.get(name, kind) if is_builtin else kind, param.unit, args)
            args[name] = _plain(name, value, kind == "array")
    return args


def _heeded(spec: ObjectSpec, name: str, kind: str | None, unit: str, args: dict[str, Any]) -> Any:
    """One argument, put in order by its labels."""
    value = args[name]
    if kind in ("point", "points"):
        axes.check_position(spec, name, value, unit=unit)
        return axes.in_axis_order(spec, name, value)
    if kind == "box":
        return region(spec, value, name=name)
    if kind == "offset":
        axes.check_position(spec, name, value, upright=str(args.get("axis") or "z") == "z")
    else:
        meanings.check(name, value, unit_of_field(spec, args) if kind == "of the field" else unit)
    if kind == "array":
        axes.check_bare(name, value)
    return value


def region(spec: ObjectSpec, value: Any, unit: str = "", name: str = "the region") -> Any:
    """The wire form of a box, a name, a Region, GeoJSON, a Shapely geometry or the path of a GeoJSON file."""
    if drawn := _drawn(value):
        return drawn.to_wire()
    if type(value) not in (str, dict):
        axes.check_position(spec, name, value, unit=unit)
    if type(value) in _PLAIN:
        return value
    if hasattr(value, "to_wire"):
        return value.to_wire()
    if isinstance(value, tuple) and len(getattr(value, "_fields", ())) in (4, 6):
        return axes.in_corner_order(spec, value)
    if not hasattr(value, "__array__"):
        return value
    axes.check_unlabelled(value)
    return _plain(name, value, False)


def _drawn(value: Any) -> Region | None:
    """If it is a Region, a geometry or the path of a file. Plain GeoJSON is left to the gateway."""
    if isinstance(value, Region) or hasattr(value, "__geo_interface__"):
        return Region.parse(value, or_line=True)
    if isinstance(value, os.PathLike) or (isinstance(value, str) and value.lower().endswith(REGION_SUFFIXES)):
        return Region.load(Path(value).expanduser(), or_line=True)
    return None


def _features(value: Any, by: Any) -> str:
    if isinstance(value, os.PathLike) or (isinstance(value, str) and not value.lstrip().startswith("{")):
        return load_geojson(Path(value).expanduser(), lambda layer: features.to_text(layer, by))
    return value if isinstance(value, str) else features.to_text(value, by)


def encoded(args: dict[str, Any]) -> bytes:
    """Refuses what can't be sent, since a gateway would answer that only by dropping the link."""
    try:
        data = codec.encode(args)
    except (TypeError, ValueError, OverflowError, RecursionError) as error:
        raise BadRequest(f"the arguments cannot be sent: {error}") from None
    if len(data) > ARGS_BYTES_MAX:
        raise BadRequest(f"the arguments take {len(data)} bytes, over the limit of {ARGS_BYTES_MAX}")
    return data


def kept(args: dict[str, Any]) -> dict[str, Any]:
    """A copy to send later, by when the caller may have changed its lists and arrays."""
    encoded(args)
    return deepcopy(args)


class _Misread(Exception):
    """The text would become other numbers than were meant."""


def from_text(text: str, param: Param | None = None) -> Any:
    """A value from a command line or a URL: JSON, or numbers with commas between, or else the text itself."""
    if param is not None and param.type in ("str", "field"):
        return text
    is_region = param is not None and param.type == "region"
    try:
        value = _read(text)
    except _Misread as error:
        if param is None or (is_region and "," not in text):
            return text
        raise BadRequest(str(error)) from None
    # A region's name, such as 100 or 2.10, must stay as it was typed.
    return text if is_region and isinstance(value, int | float) else value


def _read(text: str) -> Any:
    for candidate in (text, f"[{text}]"):
        try:
            value = msgspec.json.Decoder(float_hook=_float).decode(candidate) if text else text
        except (ValueError, msgspec.DecodeError, RecursionError):
            continue
        if "{" in text:
            json_names.check(candidate)
        return value
    try:
        numbers = [_number(part) for part in text.split(",")]  # such as .5, +3 and inf, which JSON lacks
    except ValueError:
        return {"True": True, "False": False, "None": None}.get(text, text)
    if within := _COMMA_WITHIN.search(text):
        raise _Misread(
            f"{brief(within[0])} could be one number or two; write no comma within a number, and no 0 before one"
        )
    return numbers if len(numbers) > 1 else numbers[0]


def _number(text: str) -> float:
    return int(text) if text.strip().lstrip("+-").isdecimal() else _float(text)


def _float(text: str) -> float:
    if (value := float(text)) == 0 and float(text.lower().partition("e")[0]):
        raise _Misread(f"{brief(text)} is too small for a 64-bit number, and would become 0")
    return value


def array(name: str, value: Any) -> Any:
    return _plain(name, value, True)


def _plain(name: str, value: Any, is_array: bool) -> Any:
    if not is_array and not hasattr(value, "__array__"):
        return value.to_wire() if hasattr(value, "to_wire") else value
    try:
        array = np.asanyarray(value)
    except ValueError as error:
        raise BadRequest(f"{name} is not an array of numbers: {error}") from None
    if np.ma.is_masked(array) or any(np.ma.isMaskedArray(it) and np.ma.is_masked(it) for it in meanings.members(value)):
        raise BadRequest(f"{name} has masked values; fill them first, with .filled(...)")
    if isinstance(value, list | tuple):
        array = unrounded(name, value, array)
    if array.dtype.kind in "mM":
        raise BadRequest(f"{name} is a date or duration; give it as a number, in the simulation's unit")
    return np.asarray(array) if is_array and not isinstance(value, np.generic) else array.tolist()


def bulky(args: dict[str, Any], share_bytes: float = math.inf) -> list[str]:
    """The names of the arrays that have to travel apart from their command. Raises if they are too large.

    A command that is one of many in a message may keep only its share of that.
    """
    sizes = {name: value.nbytes for name, value in args.items() if isinstance(value, np.ndarray)}
    large: dict[str, int] = {}
    while sum(sizes.values()) > min(INLINE_BYTES_MAX, share_bytes) and len(large) < blobs.UPLOADS_MAX:
        name = max(sizes, key=sizes.__getitem__)
        large[name] = sizes.pop(name)
        blobs.check_size(name, large[name])
    blobs.check_together(list(large.values()))
    return list(large)

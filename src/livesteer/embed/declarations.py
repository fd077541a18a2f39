"""Declarations written as text: the Python library's keyword arguments, as the inside of a TOML table."""

from __future__ import annotations

import inspect
import keyword
import logging
import math
import tomllib
from collections.abc import Callable, Sequence
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np

from livesteer.model.errors import UsageError
from livesteer.model.spec import Field, Param

_UNBOUNDED = "declare {} with {} = N, so that no client can send more than its variable holds"
logger = logging.getLogger(__name__)


class _Room(NamedTuple):
    """What a variable can hold, and the library's own name for its type."""

    type: str
    low: float
    high: float


_FLOAT32_MAX = float(np.finfo(np.float32).max)
_SIZED = {
    "int": _Room("int", -(2**31), 2**31 - 1),  # as C's int and Fortran's integer
    "int64": _Room("int", -(2**63), 2**63 - 1),
    "float32": _Room("float", -_FLOAT32_MAX, _FLOAT32_MAX),
}


def keywords(text: str | None) -> dict[str, Any]:
    try:
        return dict(tomllib.loads(f"it={{{text or ''}}}")["it"])
    except tomllib.TOMLDecodeError as error:
        raise UsageError(f"cannot read {text!r}, which should be like \"a = 1, b = {{c = 'd'}}\": {error}") from error


def fields(text: str | None) -> dict[str, Field]:
    """Each is a table, or just its unit."""
    return {name: _made(Field, name, it, "unit") for name, it in keywords(text).items()}


def params(text: str | None, defaults: Sequence[float] = ()) -> dict[str, Param]:
    """Each is a table, or just its default."""
    tables = keywords(text)
    sized = {name: it["type"] for name, it in tables.items() if isinstance(it, dict) and str(it.get("type")) in _SIZED}
    tables |= {name: tables[name] | {"type": _SIZED[kind].type} for name, kind in sized.items()}
    declared = {name: _made(Param, name, it, "default") for name, it in tables.items()}
    declared |= {name: _within(kind, name, declared[name]) for name, kind in sized.items()}
    if len(defaults) > len(declared):
        raise UsageError(f"there are {len(defaults)} defaults for {len(declared)} parameters")
    for name, default in zip(declared, defaults, strict=False):
        if declared[name].type is None and type(declared[name].default) is bool:
            declared[name] = msgspec.structs.replace(declared[name], type="bool")
        declared[name] = msgspec.structs.replace(declared[name], default=as_type(default, declared[name]))
    declared |= {name: _safe_to_round(declared[name]) for name, kind in sized.items() if kind == "float32"}
    # C reads both as a double, and `inflow = 120` must not refuse a client's 120.5.
    whole = [name for name, it in declared.items() if it.type is None and type(it.default) is int]
    declared |= {name: msgspec.structs.replace(declared[name], type="float") for name in whole}
    arrays = {name: it for name, it in declared.items() if it.type == "array"}
    declared |= {name: msgspec.structs.replace(it, default=_in_floats(it.default)) for name, it in arrays.items()}
    return {name: _bounded(name, it) for name, it in declared.items()}


def values(text: str | None, defaults: Sequence[float]) -> dict[str, Param]:
    """Those of a parameters object, which has no domain to say how many numbers a point or a region has."""
    declared = params(text, defaults)
    for name, param in declared.items():
        if param.type in ("point", "region") and param.max_items is None:
            if not isinstance(param.default, list):
                raise UsageError(_UNBOUNDED.format(name, "max_items"))
            declared[name] = msgspec.structs.replace(param, max_items=len(param.default))
    return declared


def check_holds(kind: str, name: str, param: Param, value: float) -> None:
    """A variable of this kind must hold every value that the declaration lets in, whatever the present one is."""
    room = _SIZED[kind]
    if not isinstance(value, bool) and not all(
        bound is not None and room.low <= bound <= room.high for bound in (param.low, param.high)
    ):
        raise UsageError(f"{name} may be given a value that does not fit in 32 bits; declare it with type = '{kind}'")
    least_size = max(param.low or 0, -(param.high or 0), 0)
    if kind == "float32" and least_size and not np.float32(least_size):
        raise UsageError(f"{name} may be given a value that is 0 in 32 bits; declare it with type = '{kind}'")
    if math.isfinite(value) and not room.low <= value <= room.high:  # It was logged under another declaration.
        raise UsageError(f"{name} is {value}, which does not fit in 32 bits")


def _within(kind: str, name: str, param: Param) -> Param:
    """A bound that is left out is the type's own."""
    room = _SIZED[kind]
    if kind == "int64" or (kind == "int" and max(abs(param.low or 0), abs(param.high or 0)) > -room.low):
        return param
    low = room.low if param.low is None else max(param.low, room.low)
    high = room.high if param.high is None else min(param.high, room.high)
    if kind == "int" and isinstance(param.default, int) and not room.low <= param.default <= room.high:
        raise UsageError(f"{name}'s default does not fit in 32 bits; declare it with type = 'int64'")
    return msgspec.structs.replace(param, low=low, high=high)


def _safe_to_round(param: Param) -> Param:
    """A float32's limits move inwards if they would round to other numbers outside the range, as 1e-300 does to 0.

    A limit such as 0.1 stays, since its float32 is written in the same way. No limit passes the default.
    """

    def moved(limit: Any, inwards: int) -> float:
        rounded = np.float32(limit)
        if (float(str(rounded)) - limit) * inwards >= 0:
            return limit
        inner = float(np.nextafter(rounded, np.float32(inwards * math.inf)))
        return inner if param.default is None or (param.default - inner) * inwards >= 0 else param.default

    return msgspec.structs.replace(param, low=moved(param.low, 1), high=moved(param.high, -1))


def _bounded(name: str, param: Param) -> Param:
    """Text and arrays go into variables of fixed sizes. With no stated limit, only the default is known to fit."""
    if param.type == "array" and param.max_items is None:
        limit, size = "max_items", 0 if param.default is None else np.size(param.default)
    elif param.max_bytes is None and (param.type == "str" or (param.type is None and isinstance(param.default, str))):
        limit, size = "max_bytes", max(len(str(it).encode()) for it in (param.default or "", *param.choices))
    else:
        return param
    if not size:
        raise UsageError(_UNBOUNDED.format(name, limit))
    if limit == "max_bytes" and not param.choices:
        logger.warning("%s takes only %d bytes, as its default does; declare max_bytes to allow more", name, size)
    return msgspec.structs.replace(param, **{limit: size})


def as_type(value: float, param: Param) -> float | int | bool:
    if param.type == "bool" and value in (0, 1):
        return bool(value)
    if param.type == "int" and value.is_integer():
        return int(value)
    if param.type not in (None, "float"):
        raise UsageError(f"a parameter of type {param.type} cannot be {value}")
    return value


def sign(function: Callable[..., Any], declared: dict[str, Param]) -> None:
    """Give a handler the signature from which the library reads a command's parameters."""
    target = inspect.Parameter("_target", inspect.Parameter.POSITIONAL_ONLY)
    function.__signature__ = inspect.Signature([target, *map(_Argument, declared, declared.values())])  # type: ignore[attr-defined]


class _Argument(inspect.Parameter):
    """Its name may be one of Python's keywords, such as `lambda`."""

    def __init__(self, name: str, param: Param) -> None:
        default = None if param.nullable and param.default is None else self.empty
        annotation, self._given_name = Annotated[type(param.default), param], name
        super().__init__(
            name + "_" * keyword.iskeyword(name), self.KEYWORD_ONLY, default=default, annotation=annotation
        )

    @property
    def name(self) -> str:
        return self._given_name


def _in_floats(value: Any) -> Any:
    return list(map(_in_floats, value)) if isinstance(value, list) else float(value) if type(value) is int else value


def _made(kind: Any, name: str, given: Any, lone: str) -> Any:
    table = given if isinstance(given, dict) else {lone: given}
    if unknown := table.keys() - kind.__struct_fields__:
        raise UsageError(f"{name} cannot have {min(unknown)!r}; it may have {', '.join(kind.__struct_fields__)}")
    try:
        return msgspec.convert(table, kind)
    except msgspec.ValidationError as error:
        raise UsageError(f"cannot declare {name}: {error}") from error

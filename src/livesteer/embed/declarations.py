"""Declarations written as text: the Python library's keyword arguments, as the inside of a TOML table."""

from __future__ import annotations

import inspect
import keyword
import tomllib
from collections.abc import Callable, Sequence
from typing import Annotated, Any

import msgspec

from livesteer.model.errors import UsageError
from livesteer.model.spec import Field, Param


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
    declared = {name: _made(Param, name, it, "default") for name, it in keywords(text).items()}
    if len(defaults) > len(declared):
        raise UsageError(f"there are {len(defaults)} defaults for {len(declared)} parameters")
    for name, default in zip(declared, defaults, strict=False):
        declared[name] = msgspec.structs.replace(declared[name], default=as_type(default, declared[name]))
    # C reads both as a double, and `inflow = 120` must not refuse a client's 120.5.
    whole = [name for name, it in declared.items() if it.type is None and type(it.default) is int]
    declared |= {name: msgspec.structs.replace(declared[name], type="float") for name in whole}
    arrays = {name: it for name, it in declared.items() if it.type == "array"}
    return declared | {name: msgspec.structs.replace(it, default=_in_floats(it.default)) for name, it in arrays.items()}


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

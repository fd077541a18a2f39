"""Turns arrive a step at a time, and a series is read a record at a time. This turns the first into the second."""

from __future__ import annotations

import math
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct

from livesteer.wire import codec
from livesteer.wire.past import Due, Form, Stretch, Turn

STRETCH_BYTES_MAX = 1 << 20  # So one reply can be read without much else.

Row = tuple[Turn, Due, bytes | str]
_SCALARS = {float: "<f8", bool: "|b1", int: "<i8"}


class _Parted(NamedTuple):
    turn: Turn
    due: Due
    form: Form
    value: Any
    mask: Any
    rest: dict[str, Any]


class Place(Struct, frozen=True):
    """What a reply says of where its samples lie. The rest of that is in the record's own arguments."""

    extent: Any = None
    offset: Any = None
    start: Any = None
    end: Any = None

    @classmethod
    def of(cls, result: dict[str, Any]) -> Place:
        return cls(*[result.get(it) for it in cls.__struct_fields__])


def places_in(stretch: Stretch) -> list[bytes]:
    """For each row, its encoded `Place`."""
    rows = codec.decoder(list[tuple[int, Place]]).decode(zlib.decompress(stretch.rest))
    return [codec.encode(place) for _, place in rows]


def stretches(order: int, rows: Iterable[Row]) -> Iterator[Stretch]:
    """The rows are of one attempt."""
    parts: list[_Parted] = []
    size = 0
    for turn, due, result in sorted(rows, key=lambda row: row[0].number):
        part = _part(turn, due, result)
        if parts and (part.form != parts[0].form or due.count != parts[-1].due.count + 1 or size >= STRETCH_BYTES_MAX):
            yield _join(order, parts)
            parts, size = [], 0
        parts.append(part)
        size += len(result)
    if parts:
        yield _join(order, parts)


def result_at(stretch: Stretch, row: int) -> tuple[int, dict[str, Any]]:
    """The last command that a reply shows, and its result."""
    index, result = codec.decode(zlib.decompress(stretch.rest))[row]
    if "value" not in result:
        shape = len(stretch), *stretch.form.shape
        result = {"value": np.frombuffer(stretch.values, stretch.form.dtype).reshape(shape)[row], **result}
        if stretch.mask and (mask := np.frombuffer(stretch.mask, bool).reshape(shape)[row]).any():
            result["mask"] = mask
    return index, result


def _part(turn: Turn, due: Due, result: bytes | str) -> _Parted:
    """An array leaves the rest of the result. A number stays in it too, so that it keeps its type."""
    if isinstance(result, str):
        return _Parted(turn, due, Form(lack=result), None, False, {})
    rest = codec.decode(result)
    value, unit = rest.setdefault("value"), str(rest.get("unit") or "")
    mask: Any = rest.get("mask") is True
    if dtype := _SCALARS.get(type(value)):
        form = Form("<u8" if type(value) is int and value >= 1 << 63 else dtype, (), unit)
    elif value is None:
        form, value, mask = Form("<f8", (), unit), math.nan, True
    elif isinstance(value, np.ndarray):
        form = Form(rest.pop("value").dtype.str, value.shape, unit)
        if isinstance(ids := rest.get("ids"), np.ndarray):
            form = Form(form.dtype, form.shape, unit, ids=zlib.crc32(ids.tobytes()))
        if isinstance(own := rest.get("mask"), np.ndarray) and own.shape == value.shape and own.dtype == bool:
            mask = rest.pop("mask")
    elif isinstance(value, list) and all([type(it) in _SCALARS for it in value]):
        form = Form("<f8", (len(value),), unit)
    elif isinstance(value, dict) and (numbers := {str(key): it for key, it in value.items() if type(it) in _SCALARS}):
        units = zlib.crc32(codec.encode(rest.get("units")))  # Each column has its own, and none may change.
        form, value = Form("<f8", (len(numbers),), unit, tuple(numbers), ids=units), list(numbers.values())
        if any(rounded := [type(it) is int and float(it) != it for it in value]):
            mask = mask or rounded
    else:
        form = Form()
    return _Parted(turn, due, form, value, mask, rest)


def _join(order: int, parts: list[_Parted]) -> Stretch:
    turns, dues, forms, values, masks, rests = zip(*parts, strict=True)
    form, is_masked = forms[0], any([it is not False for it in masks])
    return Stretch(
        order,
        turns[0].attempt,
        turns[0].number,
        Due(dues[0].count, dues[0].previous, dues[0].spacing, stride=dues[-1].stride),
        form,
        np.array([it.step for it in turns], "<i8").tobytes(),
        np.array([it.time for it in turns], "<f8").tobytes(),
        np.array(values, form.dtype).tobytes() if form.dtype else b"",
        np.array([np.broadcast_to(it, form.shape) for it in masks], bool).tobytes() if is_masked else b"",
        zlib.compress(codec.encode([(turn.index, rest) for turn, rest in zip(turns, rests, strict=True)]), 1),
    )

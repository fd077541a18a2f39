"""Puts a series into the form in which it is sent. Nothing is converted, so a unit that it states must be the run's."""

from __future__ import annotations

from collections.abc import Iterable
from types import SimpleNamespace
from typing import Any

from livesteer.client import arguments, meanings
from livesteer.model import series
from livesteer.model.spec import ObjectSpec

_SPELLINGS = {"hrs": "h", "mins": "min", "secs": "s", "yrs": "yr", "cfs": "ft3/s", "cms": "m3/s", "cumecs": "m3/s"}


def request(specs: Iterable[ObjectSpec], spec: ObjectSpec, name: str, times: Any, values: Any) -> dict[str, Any]:
    arrays = []
    for (label, unit), given in zip(_units(specs, spec, name), (times, values), strict=True):
        meanings.check(label, given, unit)
        arrays.append(arguments.array(label, given))
    checked = series.checked(name, spec.params[name], *arrays)
    return {"object": spec.name, "parameter": name, **dict(zip(series.COLUMNS, checked, strict=True))}


def check_units(specs: Iterable[ObjectSpec], spec: ObjectSpec, name: str, *stated: str) -> None:
    """For those that a file's headings give to its times and its values."""
    for (label, unit), given in zip(_units(specs, spec, name), stated, strict=True):
        plain = given.replace("\u00b2", "2").replace("\u00b3", "3").replace("^", "")
        is_same = unit in (plain, _SPELLINGS.get(plain))
        meanings.check_unit(label, SimpleNamespace(units=unit if is_same else given), unit)


def _units(specs: Iterable[ObjectSpec], spec: ObjectSpec, name: str) -> list[tuple[str, str]]:
    of_time = next((it.time_unit for it in specs if it.time_unit), "")
    return [("the time", of_time), (name, series.followable(spec, name).unit)]

"""Puts a series into the form in which it is sent. Nothing is converted, so a unit that it states must be the run's."""

from __future__ import annotations

import re
from collections.abc import Iterable
from typing import Any

from livesteer.client import arguments, meanings
from livesteer.model import series
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.model.spec import ObjectSpec

_SPELLINGS = {  # of the words in a unit, so that the usual ones are compared with no library
    "s": "secs?|seconds?",
    "min": "mins?|minutes?",
    "h": "hrs?|hours?",
    "d": "days?",
    "yr": "yrs?|years?",
    "m": "met(re|er)s?",
    "ft3/s": "cfs|cusecs?",
    "m3/s": "cms|cumecs?|m3_?s|m3 s-1",
}
MEASURES = dict.fromkeys(_SPELLINGS, "time") | {"m": "length", "ft3/s": "flow", "m3/s": "flow"}


def request(specs: Iterable[ObjectSpec], spec: ObjectSpec, name: str, times: Any, values: Any) -> dict[str, Any]:
    of_time, of_value = _time_units([spec, *specs]), series.followable(spec, name).unit
    meanings.check("the time", times, *of_time)
    meanings.check(name, values, of_value)
    checked = series.checked(name, spec.params[name], arguments.array("the time", times), arguments.array(name, values))
    return {"object": spec.name, "parameter": name, **dict(zip(series.COLUMNS, checked, strict=True))}


def units_taken(specs: Iterable[ObjectSpec], spec: ObjectSpec, name: str) -> tuple[str, str]:
    """The simulation's, of the times and of the values."""
    return _time_units([spec, *specs])[0], series.followable(spec, name).unit


def check_units(specs: Iterable[ObjectSpec], spec: ObjectSpec, name: str, of_times: str, of_values: str) -> None:
    """For those that a file states."""
    _check_stated("the time", of_times, _time_units([spec, *specs]), "time_unit")
    _check_stated(name, of_values, [series.followable(spec, name).unit], "unit for it")


def _check_stated(label: str, stated: str, declared: list[str], lacking: str) -> None:
    is_shouted = stated.isupper() and declared[0].islower()  # But MW is not mW.
    given = respelled(stated.lower() if is_shouted else stated)
    wanted = list(map(respelled, declared))
    are_usual = {given, *wanted} <= _SPELLINGS.keys()
    if not stated or stated in declared or (given in wanted if are_usual else meanings.is_in(given, *wanted)):
        return
    cure = f"takes {declared[0]!r}; convert the numbers" if declared[0] else f"declares no {lacking}; check them"
    raise BadRequest(
        f"the file says that {label} is in {brief(stated)}, and the simulation {cure}. If they are right as they are, "
        "or that is no unit, take it out of the file"
    )


def respelled(unit: str) -> str:
    unit = unit.replace("\u00b2", "2").replace("\u00b3", "3")
    unit = re.sub(r"(?<=[a-zA-Z])\^", "", unit)
    for short, others in _SPELLINGS.items():
        unit = re.sub(rf"(?i)\b({others})\b", short, unit)
    return unit


def _time_units(specs: Iterable[ObjectSpec]) -> list[str]:
    """Times that count hours since a date are in hours too."""
    unit = next((it.time_unit for it in specs if it.time_unit), "")
    return [unit, unit.partition(" since ")[0]]

"""A simulation's units, as yt spells them."""

from __future__ import annotations

import re
from typing import Any

from livesteer.model import crs
from livesteer.model.errors import BadRequest
from livesteer.model.extras import library
from livesteer.model.spec import ObjectSpec

_SPELLINGS = {"h": "hr", "hours": "hr", "days": "day", "a": "yr", "years": "yr", "minutes": "min", "sec": "s"}
_SPELLINGS |= {"seconds": "s", "feet": "ft", "metres": "m", "meters": "m"}
_SPELLINGS |= dict.fromkeys(("degree_C", "degrees_C", "deg_C", "degree_Celsius", "degrees_Celsius"), "degC")


def of_field(yt: Any, unit: str) -> str:
    """Never empty, since yt would then give a field such as density a unit of its own."""
    words = re.sub(r"[A-Za-z_]+", lambda word: _SPELLINGS.get(word[0], word[0]), unit.strip())
    words = re.sub(r"\.(?=[A-Za-z])", " ", words).replace("^", "**")  # as in m.s-1 and m^3
    powers = re.sub(r"(?<=[A-Za-z])(-?\d+)\b", r"**\1", words)  # as in m3 and s-1
    try:
        found = yt.units.Unit(re.sub(r"(?<=\w) +(?=[A-Za-z])", "*", powers))
    except library("unyt.exceptions", "yt").UnitParseError:  # a simulation may name any unit
        return "dimensionless"
    return "dimensionless" if unit == "C" else str(found)  # which is more often Celsius than coulombs


def of_length(yt: Any, spec: ObjectSpec) -> Any:
    """The mesh's `unit`, or else that of its coordinate system, or else metres."""
    if crs.globe_of(spec):
        raise BadRequest(f"yt needs lengths, and {spec.name} is in degrees; give to_yt a length_unit to stand for one")
    if spec.crs and not spec.unit:
        return crs.system(spec.crs).axis_info[0].unit_conversion_factor, "m"
    return _like(yt, spec.unit, "m", "length_unit")


def of_time(yt: Any, spec: ObjectSpec) -> str:
    """The mesh's `time_unit`, or else seconds."""
    return _like(yt, spec.time_unit.partition(" since ")[0], "s", "time_unit")


def _like(yt: Any, declared: str, usual: str, option: str) -> str:
    unit = of_field(yt, declared or usual)
    if not yt.units.Unit(unit).same_dimensions_as(yt.units.Unit(usual)):
        raise BadRequest(
            f"yt doesn't know the unit {declared!r}; give to_yt a {option} that it does, such as {usual!r}"
        )
    return unit

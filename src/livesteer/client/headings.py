"""Reads the heading of a table's column as a name and a unit. A word that isn't understood stays in the name."""

from __future__ import annotations

import re
from typing import NamedTuple
from unicodedata import normalize

_TIME_WORDS = r"(?:milli)?seconds?|minutes?|hours?|days?|weeks?|months?|years?|secs?|mins|hrs?|yrs?"
_TIME_UNITS = rf"(?:{_TIME_WORDS}|m?s|min|h|d|[kM]a|[kM]yr)(?:[ _](?:since|from|after)[ _].+)?"
_VALUE_UNITS = (
    r"[^\s_/]{1,6}(?:(?:/|[ _]per[ _])[^\s_/]+)+|\S*[%°^]\S*|(?:[cmk]?m|ft)[23]\S*|[cmk]?m|"
    r"ft|feet|foot|inch(?:es)?|in$|"
    r"(?:centi|milli|kilo)?met(?:re|er)s?|lit(?:re|er)s?|k?cfs|cms|cumecs?|cusecs?|mgd|mld|gpm|lps|knots?|kts?|[mk]ph|"
    r"[mf]ps|[hkm]?pa|m?bar|psi|deg[cfk]?|degrees?|rad|celsius|fahrenheit|kelvin|percent|pct|pp[mbt]|psu|kg|[kmg]w"
)
_NO_UNITS = "(?!)"
_TIME_NAMES = re.compile(r"t|times?|elapsed|(elapsed|model|simulation|sim|run) ?time|time elapsed")
_DATE_NAMES = re.compile(r"\b(dates?|date ?time|time ?stamp|utc|gmt|epoch|unix)\b|yymm|hhmm")
_REMARKS = re.compile(
    r"(?i)(?<![a-z])(observed|obs|measured|gauged|simulated|modell?ed|computed|predicted|forecast|estimated|"
    r"provisional|verified|raw|mean|average|(since|from|after)[ _](the[ _])?start)(?![a-z])"
)
_BRACKETS = re.compile(r"\[([^\[\]]*)\]|\{([^{}]*)\}|\(((?:[^()]|\([^()]*\))*)\)")
_CHARS_MAX = 300


class Heading(NamedTuple):
    name: str  # as `spelled` gives it
    unit: str


def spelled(name: str) -> str:
    """The same for names that differ only in their case, in what is between their words, or in brackets."""
    return " ".join(re.findall(r"[^\s_.,:/-]+", _BRACKETS.sub(" ", _plain(name)).casefold()))


def of_time(text: str) -> Heading:
    return _read(text, _TIME_UNITS, r"\s_/.")


def of_value(text: str, parameter: str = "") -> Heading:
    """No part of the parameter's own name is a unit, though it be `q_in`."""
    is_own = spelled(_REMARKS.sub(" ", text)) == spelled(_REMARKS.sub(" ", parameter))
    return _read(text, _NO_UNITS if is_own else _VALUE_UNITS, r"\s_.")


def names_time(text: str) -> bool:
    """Such as `t`, `Time (h)` or `hours since start`."""
    name = of_time(text).name
    return bool(_TIME_NAMES.fullmatch(name) if name else re.match(rf"({_TIME_WORDS})\b", spelled(text)))


def names_value(text: str, parameter: str) -> bool:
    return not {spelled(text), of_value(text, parameter).name}.isdisjoint((spelled(parameter), "value", "values"))


def names_date(text: str) -> bool:
    return bool(_DATE_NAMES.search(spelled(text)))


def bracketed(text: str) -> list[str]:
    return ["".join(it).strip(" ,;").removeprefix("in ") for it in _BRACKETS.findall(_plain(text))]


def _plain(text: str) -> str:
    return normalize("NFKC", text[:_CHARS_MAX])


def _read(text: str, units: str, gaps: str) -> Heading:
    """A unit is anything in brackets that is no known remark, or a word that is known as one."""
    text = _REMARKS.sub(" ", _plain(text))
    stated = bracketed(text)
    word = re.compile(rf"(?i)(?:^|[{gaps}])(?:in[ _])?({units})(?![^{gaps},;])")
    text = _BRACKETS.sub(" ", text).strip()
    stated = [it.removeprefix("in ") for it in (*stated, *word.findall(text)) if it not in ("", "-")]
    stated = [it for it in stated if it != "in"] or stated  # It means inches only if it stands alone.
    return Heading(spelled(word.sub(" ", text)), ", ".join(dict.fromkeys(stated)))

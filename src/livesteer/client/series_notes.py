"""The units that a table states outside its headings. Each statement counts, and none overrides another."""

from __future__ import annotations

import re

from livesteer.client import forcing, headings, meanings

_CHARS_MAX = 1000  # that are read of a note
_UNITS_MAX = 5  # that a refusal names
_SCALED = re.compile(r"(?i)\d|(cu|cubic|sq|square|thousands?|millions?)\b")  # so that no word in it is the unit
_BARE = re.compile(r"(?i)\s*units (?:in )?(\S+)\s*")
_NO_UNIT = re.compile(r"(?i)^\W*\d|\d\d|^n/a$|(?-i:^[A-Z]+/[A-Z]+$)")
_FACTOR = r"(?:1000+ )?"  # as in "1000 m3/s"
_IN = re.compile(rf"(?i)\bin (?:decimal |fractional )?({_FACTOR}[^\s,;]*[^\s,;.)])")
# These only look like units: "in year 2100", "in MS Excel" and "in S. Wales".
_NAMED = re.compile(r"\b(?i:in (year|month|week|day|hour|minute|second) \d)|\bin [A-Z]{1,2}\.? [A-Z][a-z]")
_IN_WORDS = {"cubic f(?:ee|oo)t": "cfs", "cubic met(?:re|er)s?": "m3/s", "lit(?:re|er)s?": "l/s"}  # per second
_OF_A_FIGURE = re.compile(r"[(\[][^()\[\]]*[)\]]\s*[:=]\s*[-+.]?\d")  # as in "Return period (years): 100"
_PLURAL = re.compile(r"(?<=\w)\(s\)")  # as in "gauge(s)"
_KEY = re.compile(r"(?i)(?:(?<![a-z])|(?-i:(?=U[a-z])))unit(?:s|\(s\))?(?:[ _]of[ _](\w+))?\"?\s*[:=,;|\t]")


def announces_unit(heading: str) -> bool:
    return bool(_KEY.search(f"{heading[:_CHARS_MAX]}:"))


def units(notes: list[str], parameter: str, headed: tuple[str, str]) -> tuple[str, str]:
    """Of the times and of the values, from notes such as `Units: cfs`, `Time units: h` or `time (h), inflow (cfs)`.

    `headed` are the units in those two headings. Beside one, only another unit for the same kind of thing counts.
    """
    times, values = [headed[0]], [headed[1]]
    for note in dict.fromkeys(it[:_CHARS_MAX] for it in notes):
        if (bare := _BARE.fullmatch(note)) and _is_value_unit(bare[1]):
            note = f"Units: {bare[1]}"
        if _KEY.search(note):
            for at, (subject, text) in enumerate(statements := _statements(note)):
                leads_pair = (at, len(statements)) == (0, 2) and not (subject or headings.of_time(text).name)
                if leads_pair or any(map(headings.names_time, [subject, *re.findall(r"\w+", subject)])):
                    times.append(headings.of_time(text).unit if headed[0] else text)
                elif unit := _rival(text, headed[1]) if headed[1] else text:
                    values.append(unit)
                elif not subject:
                    times.append(headings.of_time(text).unit)
            continue
        for part in re.split(r'[,;|\t"]|(?<=[)\]])', re.sub(r"[:=]\s*", " ", note)):
            if headings.names_value(part, parameter):
                values.append(headings.of_value(part, parameter).unit)
            elif headings.names_time(part) and (time := headings.of_time(part)).name:
                times.append(time.unit)
    return _joined(times), _joined(values)


def in_titles(titles: list[str], takes: tuple[str, str]) -> tuple[str, str]:
    """The units, in brackets or after "in", that could be the two columns' for a simulation that `takes` these."""
    found = [(it, re.sub(f"^{_FACTOR}", "", it)) for title in titles for it in _candidates(title[:_CHARS_MAX])]
    times = [it for it, _ in found if takes[0] and _is_time_unit(it)]
    values = [it for it, unit in found if takes[1] and _is_value_unit(unit) and _is_like(unit, takes[1])]
    return _joined(times), _joined(values)


def _candidates(title: str) -> list[str]:
    for words, unit in _IN_WORDS.items():
        title = re.sub(rf"(?i)\b(?:in )?({_FACTOR}){words} per sec(?:ond)?\b", rf"in \g<1>{unit}", title)
    title = _NAMED.sub("", _PLURAL.sub("", _OF_A_FIGURE.sub("", title)))
    return headings.bracketed(title) + _IN.findall(title)


def _is_like(unit: str, declared: str) -> bool:
    """Whether both measure the same kind of thing."""
    one, other = forcing.respelled(unit), forcing.respelled(declared)
    if {one, other} <= forcing.MEASURES.keys():
        return forcing.MEASURES[one] == forcing.MEASURES[other]
    return one == other or bool(meanings.are_convertible(one, other))


def of_row(cells: list[str], places: list[int]) -> list[str]:
    """As notes, what a line of nothing but units, such as `(h),(cfs)` or `,cfs`, has in the two columns."""
    cells = [it.strip("()[]-") for it in cells]
    if len(cells) < 2 or not all(_is_time_unit(it) or _is_value_unit(it) for it in cells if it):
        return []
    time, value = ["".join(cells[at : at + 1]) for at in places]
    if time and not _is_time_unit(time):  # Its cells are not in their columns.
        return []
    return [f"Time units: {time}"] * _is_time_unit(time) + [f"Units: {value}"] * _is_value_unit(value)


def _is_time_unit(cell: str) -> bool:
    return bool(cell) and headings.of_time(cell) == ("", cell)


def _is_value_unit(cell: str) -> bool:
    """A date, a latitude or `U/S` has the marks of a unit too."""
    return bool(cell) and headings.of_value(cell) == ("", cell) and not _NO_UNIT.search(cell)


def _rival(text: str, headed: str) -> str:
    """The unit in some words, unless it is known to measure something else than a heading's does."""
    if _SCALED.match(text):
        return text
    if not (unit := headings.of_value(text).unit or headings.of_time(text).unit) or unit == headed:
        return unit
    if meanings.are_convertible(text, headed):
        return text
    return "" if meanings.are_convertible(unit, headed) is False else unit


def _joined(stated: list[str]) -> str:
    """One unit if all are spellings of it, and otherwise a list, which no simulation takes."""
    distinct: list[str] = []
    for unit in dict.fromkeys(filter(None, stated)):
        if len(distinct) < _UNITS_MAX and not any(meanings.is_in(unit, it) for it in distinct):
            distinct.append(unit)
    return ", ".join(distinct)


def _statements(note: str) -> list[tuple[str, str]]:
    """Each unit, after what it is said to be of, which may be nothing."""
    before, *rest = _KEY.split(note)
    found, parts = [], _parts(before)
    for at in range(0, len(rest), 2):
        subject, parts = rest[at] or parts[-1], _parts(rest[at + 1])
        stated = parts if at + 2 == len(rest) else parts[:-1] or parts
        found += [(subject, it) for it in stated if it.strip("-") and not it.isdecimal()]
    return found


def _parts(text: str) -> list[str]:
    text = text.removesuffix(")") if "(" not in text else text
    return [it.strip(' "_') for it in re.split(r"[,;|\t]", text)]

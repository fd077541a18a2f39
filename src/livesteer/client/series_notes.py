"""The units that a table states outside its headings. Each statement counts, and none overrides another."""

from __future__ import annotations

import re

from livesteer.client import headings, meanings

_CHARS_MAX = 1000  # that are read of a note
_UNITS_MAX = 5  # that a refusal names
_KEY = re.compile(r"(?i)(?:(?<![a-z])|(?-i:(?=U[a-z])))units?(?:[ _]of[ _](\w+))?\"?\s*[:=,;\t]")


def announces_unit(heading: str) -> bool:
    return bool(_KEY.search(f"{heading[:_CHARS_MAX]}:"))


def units(notes: list[str], parameter: str, headed: tuple[str, str], others: list[str]) -> tuple[str, str]:
    """Of the times and of the values, from notes such as `Units: cfs`, `Time units: h` or `time (h), inflow (cfs)`.

    `headed` are the units in those two headings, and `others` the other headings. A statement that may be of another
    column is passed over only by one whose unit is stated elsewhere.
    """
    times, values = [headed[0]], [headed[1]]
    unread, either = {headings.of_value(it).name for it in others} - {""}, []
    for note in dict.fromkeys(it[:_CHARS_MAX] for it in notes):
        if _KEY.search(note):
            for subject, unit in _statements(note):
                stated = times if headings.names_time(subject) else values
                if not (subject or headings.of_time(unit).name):
                    either.append(unit)
                elif not (stated[0] and headings.spelled(subject) in unread):
                    stated.append(unit)
            continue
        for part in re.split(r'[,;|\t"]|(?<=[)\]])', re.sub(r"[:=]\s*", " ", note)):
            if headings.names_value(part, parameter):
                values.append(headings.of_value(part, parameter).unit)
            elif headings.names_time(part) and (time := headings.of_time(part)).name:
                times.append(time.unit)
    (times if any(values) else values).extend(either)
    return _joined(times), _joined(values)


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
        found += [(subject, it) for it in stated if it and not it.isdecimal()]
    return found


def _parts(text: str) -> list[str]:
    return [it.strip(' "_') for it in re.split(r"[,;\t]", text)]

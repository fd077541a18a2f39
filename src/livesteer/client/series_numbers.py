"""Reads the cells of a series as numbers, and refuses those that only look like times or values."""

from __future__ import annotations

import re

import numpy as np

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest

Cell = tuple[int, str]  # with its line

_GROUPINGS = {".": ",' \xa0\u202f", ",": ".' \xa0\u202f"}  # by decimal mark
_NUMBERS = {
    mark: re.compile(
        rf"[-+\u2212]?(?=[{mark}]?\d)(\d*|[1-9]\d{{0,2}}([{grouping}]\d{{3}})+(?![eE]))([{mark}]\d*)?([eE][-+]?\d+)?(?<!,)"
    )
    for mark, grouping in _GROUPINGS.items()
}
_NINES = re.compile(r"-99+(\.9+)?|999+(\.9+)?|99\.99+")
_NEGATIVE_MARKS = (-999.25, -6999, -7999, -7777, -8888)  # of well logs, loggers and climate tables
_OTHER_MARKS = (32767, 32768, 65535, 2**31 - 1, 2**31)
_HUGE_MARK = 1e20
_DAY = r"(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])"
_PACKED_DATE = re.compile(rf"(1[89]|2[01])\d\d(0[1-9]|1[0-2]|(?!000)[0-3]\d\d|{_DAY}([0-2]\d([0-5]\d){{0,2}})?)")
_UNIX_TIME = re.compile(r"1\d{9}(\d{3})?")
_CLOCK_TIME = re.compile(r"0\d([0-5]\d){1,2}")


def is_number(text: str) -> bool:
    return any(it.fullmatch(text) for it in _NUMBERS.values())


def numbers_of(cells: list[Cell], decimal: str | None, cure: str, is_continental: bool) -> list[float]:
    """Read with the one decimal mark that fits all. If the file may be continental, a point may group thousands."""
    misfits = {
        mark: next((it for it in cells if not _NUMBERS[mark].fullmatch(it[1])), None) for mark in decimal or _NUMBERS
    }
    if not (marks := [mark for mark, misfit in misfits.items() if not misfit]):
        line, cell = max(filter(None, misfits.values()))
        raise BadRequest(
            f"line {line} has {brief(cell)} in place of a number. Give plain numbers with one decimal mark, the times "
            "in the simulation's unit, and leave out rows that have no value"
        )
    doubts = (it for it in cells if "," in it[1] or (is_continental and "." in it[1]))
    if len(marks) > 1 and (doubt := next(doubts, None)):
        raise BadRequest(f"{brief(doubt[1])} on line {doubt[0]} can be read in two ways; {cure}")
    plain = str.maketrans(f"{marks[0]}\u2212", ".-", _GROUPINGS[marks[0]])
    return [float(cell.translate(plain)) for _, cell in cells]


def check_no_dates(cells: list[Cell], times: list[float]) -> None:
    """For times that state no unit. They may be dates such as 202401010600, Unix times or hours such as 0600."""
    are_dates = any(all(form.fullmatch(f"{it // 1:.0f}") for it in times) for form in (_PACKED_DATE, _UNIX_TIME))
    if found := cells[0] if are_dates else next((it for it in cells if _CLOCK_TIME.fullmatch(it[1])), None):
        raise BadRequest(
            f"line {found[0]} has {brief(found[1])}, which looks like a date or a time of day. Give model times, in "
            "the simulation's unit; if these are, state it in their heading, as in `time (s)`"
        )


def check_no_marks(cells: list[Cell], numbers: list[float]) -> None:
    """Loggers mark a missing reading by a number such as -9999. It is a reading only if others come near it."""
    values = np.array(numbers)
    sizes = np.abs(values)
    marks = np.isin(sizes, _OTHER_MARKS) | np.isin(values, _NEGATIVE_MARKS) | (sizes >= _HUGE_MARK)
    if sizes[~marks].max(initial=0) > _HUGE_MARK / 1e6 or len(np.unique(sizes[sizes >= _HUGE_MARK])) > 1:
        marks &= sizes < _HUGE_MARK  # Such numbers are usual in this series.
    for at in np.flatnonzero(np.floor(sizes.clip(max=_HUGE_MARK)) % 100 == 99):
        marks[at] |= bool(_NINES.fullmatch(f"{values[at]:.12g}") or _NINES.fullmatch(f"{values[at]:.7g}"))
    readings = values[~marks]
    apart = marks & ((values > 2 * readings.max(initial=0)) | (values < 2 * readings.min(initial=0)))
    if not readings.any():  # A constant, or a step up from 0, has nothing to be compared with.
        apart &= values < 0
    if apart.any():
        line, cell = cells[apart.argmax()]
        raise BadRequest(
            f"line {line} has {brief(cell)}, which looks like a mark for missing data; leave out such rows. If it is "
            "a true value, send the series from Python"
        )

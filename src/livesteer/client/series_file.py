"""Reads a series of times and values from a CSV file, as spreadsheets and gauges' loggers save it."""

from __future__ import annotations

import csv
import re
from pathlib import Path
from typing import NamedTuple

from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest

FILE_BYTES_MAX = 128 << 20
_DELIMITERS = ("\t", ";", "|", ",")  # A comma comes last, since it may be part of a number.
_NUMERIC = re.compile(r"[-+\u2212]?[.,]?\d[-+\u2212\d.,' \xa0\u202feE]*")
_UNIT = re.compile(r"[(\[]([^()\[\]]{1,40})[)\]]$")
_TIME_UNITS = r"m?s|secs?|seconds?|mins?|minutes?|h|hrs?|hours?|d|days?|yrs?|years?"
_VALUE_UNITS = r"cfs|cms|cumecs|[cmk]?m|ft|feet|knots|mph|[^ _]{1,5}/(?:s|h|hr|d|day)"
_TIME_NAME = re.compile(rf"(t|times?)([ _/]+({_TIME_UNITS}))?|(second|minute|hour|day|year)s?")
_COMMENT = re.compile(r'[ "]*#(?!N/A|[A-Z/0]+[!?])')  # but not a spreadsheet's error
_GROUPINGS = {".": ",' \xa0\u202f", ",": ".' \xa0\u202f"}  # by decimal mark
_NUMBERS = {
    mark: re.compile(
        rf"[-+\u2212]?(?=[{mark}]?\d)(\d*|[1-9]\d{{0,2}}([{grouping}]\d{{3}})+)([{mark}]\d*)?([eE][-+]?\d+)?"
    )
    for mark, grouping in _GROUPINGS.items()
}
Row = tuple[int, list[str]]  # with its line


class Column(NamedTuple):
    numbers: list[float]
    unit: str  # that its heading gives


class Cures(NamedTuple):
    """How the user says which columns to read, and which decimal mark."""

    columns: str = "name two with --columns TIME VALUE"
    decimal: str = "give --decimal . or ,"


def read_series(path: Path, parameter: str, columns: tuple[str, ...], decimal: str | None) -> list[Column]:
    with path.open("rb") as file:
        if len(data := file.read(FILE_BYTES_MAX + 1)) > FILE_BYTES_MAX:
            raise BadRequest(f"{path}: it is over {FILE_BYTES_MAX >> 20} MiB; save only the two columns")
    return parse_series(str(path), data, parameter, columns, decimal, Cures())


def parse_series(
    path: str, data: bytes, parameter: str, columns: tuple[str, ...], decimal: str | None, cures: Cures
) -> list[Column]:
    """The times, then the values. `columns` are their headings or places from 1, unless the table has only those."""
    try:
        headings, rows = _table(data.decode("utf-8-sig").splitlines())
        places = _places(headings, rows, parameter, columns, cures.columns)
        cells = [(line, row[at] if at < len(row) else "") for line, row in rows for at in places]
        numbers = _numbers(cells, decimal, cures.decimal, is_continental=b";" in data[-200:])
    except UnicodeDecodeError:
        raise BadRequest(f"{path} is not UTF-8 text; save it as CSV UTF-8") from None
    except (BadRequest, csv.Error) as error:
        raise BadRequest(f"{path}: {error}") from None
    units = map(_unit, ["".join(headings[at : at + 1]) for at in places], (_TIME_UNITS, _VALUE_UNITS))
    return [Column(numbers[at::2], unit) for at, unit in enumerate(units)]


def _unit(heading: str, known: str) -> str:
    """Anything in brackets, or a last word that is known as a unit, as in `time_h`."""
    found = _UNIT.search(heading) or re.search(rf"(?:^|[ _/])({known})$", heading[-80:].casefold())
    return found[1] if found else ""


def _name(heading: str) -> str:
    return _UNIT.sub("", heading).strip()


def _table(lines: list[str]) -> tuple[list[str], list[Row]]:
    """The headings and the rows. Those begin at the first line with a number, and any titles above are left out."""
    kept = [(at, it.rstrip()) for at, it in enumerate(lines, 1) if it.strip(' \t,;"') and not _COMMENT.match(it)]
    middle = kept[len(kept) // 2 :][:8]
    delimiter = next((it for it in _DELIMITERS if any(it in line for _, line in middle)), " ")
    reader = csv.reader([line for _, line in kept], delimiter=delimiter, skipinitialspace=True)
    rows = [(kept[reader.line_num - 1][0], list(map(str.strip, row))) for row in reader]
    first = next((at for at, (_, row) in enumerate(rows) if any(map(_NUMERIC.fullmatch, row))), None)
    if first is None:
        raise BadRequest("it has no row of numbers; give a model time and a value on each line")
    headings = _headings([row for _, row in rows[:first]])
    if delimiter == "," and len(headings) > 1:
        for line, row in rows[first:]:
            if any(map(str.isdecimal, row[len(headings) :])):
                raise BadRequest(
                    f"line {line} has more numbers than there are headings. If commas are part of its numbers, save it "
                    "with semicolons between the columns; otherwise give each column a heading"
                )
    return headings, rows[first:]


def _headings(above: list[list[str]]) -> list[str]:
    """The last row. If that gives the units of the one before, as loggers write them, the two together."""
    names, last = [[], [], *above][-2:]
    units = [it.strip("()[]") for it in last]
    has_time_unit = any(re.fullmatch(_TIME_UNITS, it.casefold()) for it in units)
    names_time, last_names_time = (any(re.match(r"(?i)(t|times?)(\b|_)", it) for it in row) for row in (names, last))
    is_title = sum(map(bool, names)) < 2 or len(units) != len(names)
    if is_title or last_names_time or not (has_time_unit or names_time):
        return last
    return [f"{name} ({unit})" if unit else name for name, unit in zip(names, units, strict=True)]


def _places(headings: list[str], rows: list[Row], parameter: str, columns: tuple[str, ...], cure: str) -> list[int]:
    """Unless they are named, they are those headed by the time and the parameter, or else the only two."""
    used = sorted({at for _, row in rows for at, cell in enumerate(row) if cell})
    listed = ", ".join(brief("".join(headings[at : at + 1]) or at + 1) for at in used[:12])
    if not columns:
        names = [_name(it).casefold() for it in headings]
        times = [at for at, it in enumerate(names) if _TIME_NAME.fullmatch(it)]
        values = [at for at, it in enumerate(names) if it in (parameter.casefold(), "value", "values")]
        if len(times) == len(values) == 1 and times != values:
            return times + values
        used[2:] = [at for at in used[2:] if any(_NUMERIC.fullmatch("".join(row[at : at + 1])) for _, row in rows)]
        if len(used) != 2:
            raise BadRequest(f"its columns are {listed}; {cure}")
        return used[::-1] if times != values and (times == used[1:] or values == used[:1]) else used
    headings = [it if it in columns else _name(it) for it in headings]
    for name in columns:
        if headings.count(name) != 1 and not (name.isdecimal() and int(name) - 1 in used):
            raise BadRequest(f"{headings.count(name)} of its columns are called {name!r}; it has {listed}")
    return [headings.index(name) if name in headings else int(name) - 1 for name in columns]


def _numbers(cells: list[tuple[int, str]], decimal: str | None, cure: str, is_continental: bool) -> list[float]:
    """Read with the one decimal mark that fits all. Beside semicolons, a point may as well group thousands."""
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

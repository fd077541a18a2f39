"""Reads a series of times and values from a table, as spreadsheets, scripts and gauges' loggers save it.

The headings name the time and the parameter, or the caller names the columns, or there are just two columns of bare
numbers. Any other table is refused. Titles above the headings, comments and empty rows are passed over.
"""

from __future__ import annotations

import csv
import re
from pathlib import Path
from typing import NamedTuple

from livesteer.client import headings, series_notes
from livesteer.client.series_numbers import check_no_dates, check_no_marks, is_number, numbers_of
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest

FILE_BYTES_MAX = 128 << 20
_HEAD_LINES_MAX = 1000
_DELIMITERS = ("\t", ";", "|", ",", " ")  # A comma comes late, since it may be part of a number.
_FIGURE = re.compile(r"[-+\u2212]?[.,]?\d")  # A number or a date begins so.
_COMMENT = re.compile(r'[\s"]*#(?!N/A|[A-Z/0]+[!?])[#\s]*')  # but not a spreadsheet's error
# In other languages such an error has no small letters, or is all marks, and stands in a row of figures.
_ERROR_ROW = re.compile(r'[\s"]*#([^\s\d"+.,;|-][^\s",;|]*)"?[\t,;|][\s"]*[-+\u2212]?[.,]?\d')
_SUMMARY = re.compile(r"(?i)((sub|grand )?totals?|sum|mean|average|count)\W*")


class Row(NamedTuple):
    line: int
    cells: list[str]


class Line(NamedTuple):
    number: int
    text: str  # without the mark of a comment
    is_comment: bool

    def cells(self, delimiter: str) -> list[str]:
        """Without empty ones at the end. Between spaces, what is in brackets belongs to the word before it."""
        text = self.text
        if delimiter == " ":
            text = re.sub(r"(?<=[^\s)\]]) *[(\[][^()\[\]]*[)\]]", lambda it: it[0].replace(" ", "\xa0"), text)
        cells = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
        cells = [it.replace("\xa0", " ").strip() for it in cells]
        return cells[: max([at for at, it in enumerate(cells, 1) if it], default=0)]


class Column(NamedTuple):
    numbers: list[float]
    unit: str  # that the file states


class Cures(NamedTuple):
    """How the user says which columns to read, and which decimal mark."""

    columns: str = "name two with --columns TIME VALUE"
    decimal: str = "give --decimal . or ,"


class _Wanted(NamedTuple):
    parameter: str
    columns: tuple[str, ...]
    cure: str

    def matches(self, names: list[str]) -> list[list[int]]:
        """The places of the headings that name the time, and of those that name the value."""
        if self.columns:
            return [_called(it, names) for it in self.columns]
        values = [at for at, it in enumerate(names) if headings.names_value(it, self.parameter)]
        return [[at for at, it in enumerate(names) if headings.names_time(it) and [at] != values], values]


def read_series(
    path: Path, parameter: str, columns: tuple[str, ...], decimal: str | None, takes: tuple[str, str] = ("", "")
) -> list[Column]:
    with path.open("rb") as file:
        if len(data := file.read(FILE_BYTES_MAX + 1)) > FILE_BYTES_MAX:
            raise BadRequest(f"{path}: it is over {FILE_BYTES_MAX >> 20} MiB; save only the two columns")
    return parse_series(str(path), data, parameter, columns, decimal, Cures(), takes)


def parse_series(
    path: str,
    data: bytes,
    parameter: str,
    columns: tuple[str, ...],
    decimal: str | None,
    cures: Cures,
    takes: tuple[str, str] = ("", ""),
) -> list[Column]:
    """The times, then the values. `columns` are their headings or places from 1, if the user has given them.

    The simulation `takes` these units, which tell whether one in a title could be a column's.
    """
    try:
        return _series(data.decode("utf-8-sig"), _Wanted(parameter, columns, cures.columns), decimal, cures, takes)
    except UnicodeDecodeError:
        raise BadRequest(f"{path} is not UTF-8 text; save it as CSV UTF-8") from None
    except (BadRequest, csv.Error) as error:
        raise BadRequest(f"{path}: {error}") from None


def _series(text: str, wanted: _Wanted, decimal: str | None, cures: Cures, takes: tuple[str, str]) -> list[Column]:
    lines = [
        Line(number, it[mark.end() :], True) if (mark := _comment_mark(it)) else Line(number, it, False)
        for number, it in enumerate(text.splitlines(), 1)
        if it.strip(' \t,;|"#')
    ]
    delimiter = _delimiter([it for it in lines if not it.is_comment])
    start, first = _head(lines[:_HEAD_LINES_MAX], delimiter, wanted)
    rows = _rows([it for it in lines[first:] if not it.is_comment], delimiter)
    names, units = _headings(lines[start:first], delimiter, wanted, len(lines[first].cells(delimiter)))
    places = _places(names, rows, wanted)
    _check_lengths(Row(lines[start].number, names), rows, max(places))

    cells = [(line, row[at] if at < len(row) else "") for line, row in rows for at in places]
    numbers = numbers_of(cells, decimal, cures.decimal, is_continental=delimiter not in ", ")
    time, value = [f"{''.join(names[at : at + 1])} [{''.join(units[at : at + 1])}]" for at in places]
    others = [it for at, it in enumerate(lines) if it.is_comment or at < (start if names else first)]
    notes = [it.text for it in others]
    titles = [it for it in others if it.number < rows[0].line]
    notes += [note for it in titles for mark in _DELIMITERS for note in series_notes.of_row(it.cells(mark), places)]
    headed = headings.of_time(time).unit, headings.of_value(value, wanted.parameter).unit
    stated = series_notes.units([*notes, *_columns_of_units(names, rows, places)], wanted.parameter, headed)
    unstated = "" if stated[0] else takes[0], "" if stated[1] else takes[1]
    titled = series_notes.in_titles([it.text for it in titles], unstated)
    times, values = Column(numbers[::2], stated[0] or titled[0]), Column(numbers[1::2], stated[1] or titled[1])
    if not times.unit:
        check_no_dates(cells[::2], times.numbers)
    check_no_marks(cells[1::2], values.numbers)
    return [times, values]


def _comment_mark(line: str) -> re.Match[str] | None:
    error = _ERROR_ROW.match(line)
    return None if error and error[1] == error[1].upper() else _COMMENT.match(line)


def _delimiter(lines: list[Line]) -> str:
    """The one that parts the most rows into two numbers or more, or failing that into a number and something else."""
    sample = lines[:: -(len(lines) // 50 + 1)]

    def fit(delimiter: str) -> tuple[int, int]:
        counts = [sum(map(is_number, cells)) for it in sample if len(cells := it.cells(delimiter)) > 1]
        return sum(it > 1 for it in counts), sum(it > 0 for it in counts)

    return max(_DELIMITERS, key=fit)


def _head(lines: list[Line], delimiter: str, wanted: _Wanted) -> tuple[int, int]:
    """Where the headings begin, and where the rows do. They are the same if there are no headings."""
    plain = {at: it.cells(delimiter) for at, it in enumerate(lines) if not it.is_comment}
    full = [at for at, cells in plain.items() if sum(bool(_FIGURE.match(it)) for it in cells) > 1]
    # A reading may equal a column's place, and its flag a name. Among figures, only the first lone name counts.
    words = {at: wanted.matches([it for it in cells if not is_number(it)]) for at, cells in plain.items()}
    worded = [at for at in plain if any(words[at])]
    named = [at for at in worded if all(wanted.matches(plain[at]) if at == worded[0] or at not in full else words[at])]
    if (first := next((at for at in full if at > min(named, default=-1)), None)) is None:
        raise BadRequest("it has no row of numbers; give a model time and a value on each line")
    start = max([at for at in named if at < first], default=-1)
    above = [at for at in plain if start < at < first]
    while above and _is_misfit(lines[above[-1]], delimiter, len(plain[first])):  # It will be refused.
        first = above.pop()
    if start >= 0:
        return start, first
    nearest = (above or list(range(first)))[-2:]
    is_pair = len(nearest) == 2 and _are_names_and_units(*(lines[at].cells(delimiter) for at in nearest))
    return (nearest[0 if is_pair else -1] if nearest else first), first


def _is_misfit(line: Line, delimiter: str, width: int) -> bool:
    """Whether it is no title, but a row that lacks a number or has another delimiter."""
    others = [list(map(is_number, line.cells(it))) for it in _DELIMITERS]
    is_row = any(it[:2] == [True, True] or (len(it) == width and sum(it) > 1) for it in others)
    return is_row or any(map(is_number, line.cells(delimiter)))


def _are_names_and_units(upper: list[str], lower: list[str]) -> bool:
    """Otherwise they are a title and the names."""
    if len(upper) > 1 and len(upper) >= len(lower) and any(map(headings.names_time, upper)):
        return True
    return _are_units(lower, len(upper)) and not any(map(headings.names_time, lower))


def _rows(lines: list[Line], delimiter: str) -> list[Row]:
    reader = csv.reader([it.text.strip(" ") for it in lines], delimiter=delimiter, skipinitialspace=True)
    rows, done = [], 0
    for cells in reader:
        rows.append(Row(lines[done].number, [it.strip() for it in cells]))
        for within in lines[done + 1 : reader.line_num]:
            if sum(map(is_number, within.text.split(delimiter))) > 1:
                raise BadRequest(f"a quote on line {lines[done].number} takes in line {within.number}; remove it")
        done = reader.line_num
        label = next(filter(None, rows[-1].cells), "")
        if _SUMMARY.fullmatch(label) and label not in rows[0].cells:
            raise BadRequest(f"line {rows[-1].line} begins with {brief(label)}, so it is no reading; remove it")
    return rows


def _headings(head: list[Line], delimiter: str, wanted: _Wanted, width: int) -> tuple[list[str], list[str]]:
    """The row of names and the row of units, of which either may be empty. `width` is that of the first row."""
    if not head:
        return [], []
    top, *below = head
    if top.is_comment or len(top.cells(delimiter)) < 2:  # NumPy writes its header as a comment, with any delimiter.
        fitting = [it for it in (delimiter, *_DELIMITERS) if len(top.cells(it)) == width]
        if not _describes_columns(top.text) and (delimiter == " " or delimiter not in fitting):
            return _headings(below, delimiter, wanted, width)
        if not fitting:
            raise BadRequest(
                f"line {top.number} seems to describe the columns, but not one by one; put a row of headings below "
                f"it, such as `time{delimiter}{wanted.parameter}`, with any units in brackets"
            )
        delimiter = fitting[0]
    names = top.cells(delimiter)
    below = [it for it in below if not it.is_comment or _are_units(it.cells(delimiter), len(names))]
    if len(below) > 1 or (below and delimiter == " " and len(below[0].cells(delimiter)) != len(names)):
        raise BadRequest(f"line {below[-1].number} has neither numbers nor a unit for each column; remove it")
    return names, [re.sub(r"^[(\[](.*)[)\]]$", r"\1", cell) for it in below for cell in it.cells(delimiter)]


def _describes_columns(text: str) -> bool:
    words = re.split(r"(?i)time series|[\s,;|]+", text)
    return any(headings.names_time(it) or headings.names_date(it) or headings.of_value(it).unit for it in words)


def _are_units(cells: list[str], width: int) -> bool:
    times = [headings.of_time(it) for it in cells]
    return len(cells) == width and any(it.unit and not it.name for it in times)


def _columns_of_units(names: list[str], rows: list[Row], read: list[int]) -> list[str]:
    """What the columns with headings such as `unit` say, as notes."""
    places = [at for at, it in enumerate(names) if at not in read and series_notes.announces_unit(it)]
    return sorted({f"{names[at]}: {cell}" for at in places for _, row in rows for cell in row[at : at + 1]})


def _called(name: str, names: list[str]) -> list[int]:
    exact = [at for at, it in enumerate(names) if it == name]
    return exact or [at for at, it in enumerate(names) if headings.spelled(it) == headings.spelled(name) != ""]


def _places(names: list[str], rows: list[Row], wanted: _Wanted) -> list[int]:
    """Of the times and of the values."""
    used = sorted({at for _, row in rows for at, cell in enumerate(row) if cell})
    listed = ", ".join(brief("".join(names[at : at + 1]) or at + 1) for at in used[:12])
    found = wanted.matches(names)
    if not wanted.columns and not names:
        found = [used[:1], used[1:]]
    for places, name in zip(found, wanted.columns, strict=False):
        if not places and name.isdecimal() and int(name) - 1 in used:
            places.append(int(name) - 1)
        if len(places) != 1:
            raise BadRequest(f"{len(places)} of its columns are called {name!r}; it has {listed}")
    times, values = found
    dates = [it for at, it in enumerate(names) if headings.names_date(it) and (at in times or not times)]
    if dates and not headings.of_time(dates[0]).unit:
        raise BadRequest(
            f"its column {brief(dates[0])} holds dates; give model times in the simulation's unit, headed `time`"
        )
    if len(times) != 1 or len(values) != 1 or times == values:
        raise BadRequest(
            f"its columns are {listed}; head one `time` and one `{wanted.parameter}`, with any units in brackets, "
            f"or {wanted.cure}"
        )
    return times + values


def _check_lengths(head: Row, rows: list[Row], last: int) -> None:
    """A cell too many or too few may shift the others. Only notes after the `last` column that is read are let be."""
    cure = "give each column one heading and each row one cell for each, and use semicolons if numbers hold commas"
    longest = max(rows, key=lambda it: len(it.cells))
    if len(head.cells) > len(longest.cells):
        raise BadRequest(f"line {head.line} has {len(head.cells)} headings for {len(longest.cells)} columns; {cure}")
    if not any(_FIGURE.match(cell) and is_number(cell) for _, cells in rows for cell in cells[last + 1 :]):
        return
    for line, cells in rows:
        if head.cells and any(cells[len(head.cells) :]):
            raise BadRequest(f"line {line} has more numbers than there are headings; {cure}")
        if len(cells) != len(rows[0].cells):
            raise BadRequest(
                f"line {line} has {len(cells)} cells, and line {rows[0].line} has {len(rows[0].cells)}; {cure}"
            )

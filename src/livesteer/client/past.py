"""Records and alarms, as a client defines and reads them."""

from __future__ import annotations

import csv
import heapq
import os
from collections.abc import Awaitable, Callable, Mapping
from itertools import pairwise
from numbers import Integral, Real
from operator import itemgetter
from pathlib import Path
from typing import Any

import numpy as np

from livesteer.client import compound
from livesteer.client.reply import Reply
from livesteer.model import point_rows
from livesteer.model.coordinates import brief
from livesteer.model.errors import BadRequest
from livesteer.wire import api

Ask = Callable[[Any], Awaitable[Any]]
_SPARSE_BYTES_MAX = 1 << 30
_CSV_COLUMNS_MAX = 16_000  # which spreadsheets still open


class Series:
    """A record's values, with a row for each of `steps`. If any sample is missing, `values` is a masked array.

    `gaps` has the first and last step of each stretch of due steps that is lacking. `dropped_before` is None unless
    the store has let the oldest go. `columns` names the numbers of a view that gives several by name, or the
    points of a probe that names them.
    In a record of points, `ids` has every point that any of the steps has, and `columns` has them as text. The second
    axis of `values` runs over them, and a point is masked at the steps that lack it. Otherwise `ids` is None.
    `order` is the record's index in the log, and `earlier` has those of the records that had its name before it.
    """

    def __init__(self, name: str, pages: list[api.Series], newest: Reply | None) -> None:
        last, filled = pages[-1], [it for it in pages if len(it.steps)] or pages
        parts = [point_rows.Rows(it.values, it.mask, it.ids) for it in filled]
        if len({(it.unit, it.columns) for it in filled}) > 1 or point_rows.shapes_differ(parts):
            raise BadRequest(f"the shape or unit of {name!r} changes within these steps; ask for fewer")
        self.name, self.attempt, self.unit, self.columns = name, last.attempt, filled[0].unit, filled[0].columns
        self.order, self.earlier = last.index, last.earlier
        self.run_id, self.parent_run_id = last.run_id, last.parent_run_id
        self.dropped_before = pages[0].dropped_before
        self.gaps = list(dict.fromkeys([gap for page in pages for gap in page.gaps]))
        self.steps, self.times = _joined([it.steps for it in filled]), _joined([it.times for it in filled])
        values, mask, self.ids = point_rows.join(name, parts, _SPARSE_BYTES_MAX)
        fill = np.nan if values.dtype.kind == "f" else None
        self.values: Any = values if mask is None else np.ma.masked_array(values, mask, fill_value=fill)
        if self.ids is not None:
            components = list(np.ndindex(values.shape[2:]))
            self.columns = tuple(["_".join(map(str, (id, *at))) for id in self.ids.tolist() for at in components])
        self._newest, self._moved_at = newest, filled[0].moved_at
        for before, page in pairwise(filled):
            if page.moved_at is not None or page.place != before.place:
                self._moved_at = int(page.steps[0]) if page.moved_at is None else page.moved_at

    def to_xarray(self) -> Any:
        """A DataArray whose first dimension is `time`, with the steps and the view's own coordinates."""
        from livesteer.client import labelled

        if self._moved_at is not None:
            raise BadRequest(
                f"the samples of {self.name!r} lie elsewhere before step {self._moved_at}, so no coordinates fit "
                f"them all; ask for since_step={self._moved_at} or until_step={self._moved_at - 1}"
            )
        return labelled.series_to_xarray(self, self._newest)

    def save(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """As CSV (.csv) with a row for each step, or as NetCDF (.nc), by the name's suffix."""
        from livesteer.export import files, netcdf

        if (suffix := Path(path).suffix.lower()) in netcdf.SUFFIXES:
            return netcdf.save(self.to_xarray(), path, overwrite)
        if suffix != ".csv":
            raise BadRequest(f"a series is saved as CSV (.csv) or NetCDF (.nc), not as {suffix or 'a bare name'}")
        if (columns := np.prod(self.values.shape[1:])) > _CSV_COLUMNS_MAX:
            raise BadRequest(f"this would be a CSV file of {columns} columns; save it as .nc")
        files.write_whole(path, overwrite, self._write_csv, lambda _: True)

    def headings(self) -> list[str]:
        """Of a table with a row for each step. The first two yield their names to a column, as in the console."""
        own = self.columns or ["_".join([self.name, *map(str, at)]) for at in np.ndindex(self.values.shape[1:])]
        return [*["reply " * (it in own) + it for it in ("step", "time")], *own]

    def __len__(self) -> int:
        return len(self.steps)

    def __repr__(self) -> str:
        steps = f"{len(self)} steps from {self.steps[0]} to {self.steps[-1]}" if len(self) else "no steps"
        return f"<Series {self.name!r}: {steps}, {len(self.gaps)} gap{'s' * (len(self.gaps) != 1)}>"

    def _write_csv(self, path: Path) -> None:
        """A missing sample is an empty cell, and a gap has a row of those at its first and last step.

        If older steps have been dropped, the last of them has such a row too.
        A heading that a spreadsheet would take for a formula gets a quote.
        """
        with path.open("w", newline="", encoding="utf-8") as file:
            writer = csv.writer(file)
            writer.writerow(["'" * it.startswith(tuple("=+-@\t\r")) + it for it in self.headings()])
            values = self.values.reshape(len(self), width := len(self.headings()) - 2).tolist()
            rows = ([*it[:2], *it[2]] for it in zip(self.steps.tolist(), self.times.tolist(), values, strict=True))
            lacking = {step for gap in self.gaps for step in gap}
            lacking |= {first - 1 for first in self.steps[:1].tolist() if first == self.dropped_before}
            marks = [[step, *[None] * (1 + width)] for step in sorted(lacking)]
            in_order = heapq.merge(rows, marks, key=itemgetter(0))
            writer.writerows(in_order)


def record(find: compound.Find, name: str, question: tuple[Any, ...], every: Any, every_time: Any) -> dict[str, Any]:
    """The arguments of the command."""
    return _order(find, name, question) | _numbers(Integral, every=every) | _numbers(Real, every_time=every_time)


def alarm(
    find: compound.Find, name: str, question: tuple[Any, ...], above: Any, below: Any, then: Any
) -> dict[str, Any]:
    """The arguments of the command."""
    action = {"then": compound.group(find, then)["commands"]} if then else {}
    return _order(find, name, question) | _numbers(Real, above=above, below=below) | action


async def series(
    ask: Ask, name: str, since_step: Any, until_step: Any, order: Any = None, attempt: Any = None
) -> Series:
    """A long one comes in pages. It starts again if the run is resumed, or the oldest are dropped, between two."""
    steps = _numbers(Integral, since_step=since_step, until_step=until_step, order=order, attempt=attempt)
    pages = [await ask(api.ReadSeries(0, _name(name), **steps))]
    while (more_from := pages[-1].more_from) is not None:
        pages.append(await ask(api.ReadSeries(0, name, **steps | {"since_step": more_from, "order": pages[0].index})))
        first, last = pages[0], pages[-1]
        if (last.index, last.attempt) != (first.index, first.attempt) or (last.dropped_before or 0) > more_from:
            pages = [await ask(api.ReadSeries(0, name, **steps))]
    newest = next((it.newest for it in reversed(pages) if it.newest), None)
    return Series(name, pages, _reply(newest) if newest else None)


async def recorded(ask: Ask, name: str, at_step: Any, at_time: Any, order: Any = None) -> Reply:
    return _reply(await ask(api.ReadRecorded(0, **moment(name, at_step, at_time, order))))


def moment(name: str, at_step: Any, at_time: Any, order: Any) -> dict[str, Any]:
    """The checked arguments that choose one reply or map of a monitor."""
    return {"name": _name(name)} | _numbers(Integral, at_step=at_step, order=order) | _numbers(Real, at_time=at_time)


def _reply(it: api.Recorded) -> Reply:
    return Reply(it.reply, it.spec, it.question.view, it.question.args)


def _order(find: compound.Find, name: str, question: tuple[Any, ...]) -> dict[str, Any]:
    target, view, args = question
    if not (isinstance(target, str) and isinstance(view, str) and isinstance(args, Mapping | None)):
        raise BadRequest('give an object, a view and its arguments, such as "water", "max", {"field": "depth"}')
    given = compound.view_args(find(target), view, (), dict(args or {}), None)
    return {"name": _name(name), "object": target, "view": view, "args": given}


def _name(name: Any) -> str:
    if not isinstance(name, str) or not name.isprintable() or len(name) > 1000:
        raise BadRequest(f"a name is a short, printable text, not {brief(name)}")
    return str(name)


def _numbers(kind: type, **given: Any) -> dict[str, Any]:
    """Those that are not None, as plain numbers."""
    given = {name: it for name, it in given.items() if it is not None}
    for name, it in given.items():
        is_number = isinstance(it, Real) and not isinstance(it, bool | np.timedelta64)
        if not (is_number and (abs(it) < 1e308 if kind is Real else abs(it) < 2**62 and it == int(it))):
            raise BadRequest(f"{name} must be a {'finite' if kind is Real else 'whole'} number, not {brief(it)}")
        if name in ("order", "attempt") and it < 1:
            raise BadRequest(f"{name} counts from 1, so it can't be {brief(it)}")
    return {name: float(it) if kind is Real else int(it) for name, it in given.items()}


def _joined(arrays: list[np.ndarray]) -> np.ndarray:
    return np.concatenate(arrays) if len(arrays) > 1 else arrays[0]

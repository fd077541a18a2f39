"""Reads one monitor's past from a store, along the attempts that lead to the one that lives."""

from __future__ import annotations

import zlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from livesteer.model import point_rows
from livesteer.model.errors import BadRequest
from livesteer.past.owed import Last, Owed, after_last
from livesteer.past.store import STEP_MAX, STEPS, VALUES, WHOLE, Store
from livesteer.past.stretches import Place, places_in, result_at
from livesteer.wire import api, codec
from livesteer.wire.past import Spans, Stretch

PAGE_BYTES_MAX = 24 << 20
_NEW_IDS_BYTES = PAGE_BYTES_MAX // 256  # Each change of ids costs a read, and so counts as this much of a page.

Lineage = list[tuple[int, int]]  # attempts, oldest first, each with the last of its steps that counts


class Subject(NamedTuple):
    """A monitor, as far as reading needs it."""

    name: str
    order: int
    first_step: int
    lineage: Lineage
    owed: Owed = Owed()


class Source(Protocol):
    """What `walk` needs of a store."""

    def dropped(self) -> tuple[int, int] | None: ...

    def read(self, order: int, attempt: int, first_step: int, last_step: int, depth: int) -> Iterator[Stretch]: ...


def lineage_of(origins: Iterable[tuple[int, int, int]], attempt: int, ends: Iterable[tuple[int, int]] = ()) -> Lineage:
    """Each origin is an attempt, and the attempt and step of its checkpoint. `ends` is as `Control.ends`.

    A log from an old backup lacks the later attempts' origins. Each is then taken to have followed the one before.
    """
    known = {child: (min(parent, child - 1), step) for child, parent, step in origins}
    lineage = [(attempt, STEP_MAX)]
    while attempt > 1:
        attempt, step = known.get(attempt, (attempt - 1, STEP_MAX))
        lineage.append((attempt, min(step, lineage[-1][1])))
    for last_attempt, step in set(ends):
        lineage = [(at, min(last, step - 1) if at <= last_attempt else last) for at, last in lineage]
    return lineage[::-1]


def steps_of(stretch: Stretch) -> np.ndarray:
    return np.frombuffer(stretch.steps, "<i8")


def first_kept(store: Source, subject: Subject) -> int:
    """The steps before this one have been dropped, or are before the order began."""
    gone_attempt, gone_step = store.dropped() or (0, 0)
    gone = [min(it, gone_step) if at == gone_attempt else it for at, it in subject.lineage if 0 < at <= gone_attempt]
    return max([subject.first_step, *[it + 1 for it in gone]])


def walk(store: Source, subject: Subject, first_step: int, last_step: int, depth: int) -> Iterator[Stretch]:
    """What is held of these steps, in order and each once."""
    first_step = max(first_step, first_kept(store, subject))
    for attempt, attempts_last in subject.lineage:
        end = min(last_step, attempts_last)
        for stretch in store.read(subject.order, attempt, first_step, end, depth) if first_step <= end else ():
            steps = steps_of(stretch)
            first, last = steps.item(0), steps.item(-1)
            if first < first_step or last > end:
                low, high = steps.searchsorted([first_step, end + 1]).tolist()
                if low >= high:
                    continue
                stretch, last = _cut(stretch, low, high), steps.item(high - 1)
            first_step = last + 1
            yield stretch


def lacking_after(subject: Subject, stretch: Stretch | None, turns: Spans) -> range:
    """The due steps that follow the last stretch that is held, if any is. `turns` are those that are held."""
    attempt = subject.lineage[-1][0]
    if stretch:
        since = stretch.turn if stretch.attempt == attempt else None
    else:
        since = 0 if all([last < subject.first_step for _, last in subject.lineage[:-1]]) else None
    if since is not None and subject.owed.is_shown_by_turns and all([it[0] <= since for it in turns.get(attempt, ())]):
        return range(0)
    if not stretch:
        return after_last(subject.owed, subject.first_step, None)
    step, time = steps_of(stretch).item(-1), np.frombuffer(stretch.times, "<f8").item(-1)
    return after_last(subject.owed, subject.first_step, Last(step, time, _spacing_of(stretch), stretch.due.stride))


def read_series(store: Store, subject: Subject, request: api.ReadSeries) -> tuple[api.Series, api.Reply | None]:
    """A page, and its newest reply.

    The walk begins before the first step that is wanted and ends after the last, so that it finds their gaps.
    """
    since = -STEP_MAX if request.since_step is None else request.since_step
    until = STEP_MAX if request.until_step is None else request.until_step
    kept_from = first_kept(store, subject)
    start = _reply_before(store, subject, since)
    gaps = _Gaps(subject.first_step if kept_from == subject.first_step else None)
    shown: list[Stretch] = []
    size, more_from, last = 0, None, None
    for stretch in walk(store, subject, start, STEP_MAX, VALUES if request.values else STEPS):
        steps = steps_of(stretch)
        gaps.add(last := stretch, steps)
        if steps[0] > until:
            break
        if stretch.form.lack or steps[-1] < since:
            continue
        if steps[0] < since or steps[-1] > until:
            stretch = _cut(stretch, *steps.searchsorted([since, until + 1]).tolist())
        size += 2 * len(stretch.steps) + len(stretch.values) + len(stretch.mask)
        size += _NEW_IDS_BYTES if shown and shown[-1].form.ids != stretch.form.ids else 0
        if shown and size > PAGE_BYTES_MAX:
            more_from = steps.item(0)
            break
        if stretch:
            shown.append(stretch)
    else:
        if last or kept_from == subject.first_step:
            gaps.end(lacking_after(subject, last, store.holdings().turns))
    series = api.Series(
        request.id,
        subject.order,
        subject.lineage[-1][0],
        np.frombuffer(b"".join([it.steps for it in shown]), "<i8"),
        np.frombuffer(b"".join([it.times for it in shown]), "<f8"),
        gaps.within(since, until),
        more_from=more_from,
    )
    if kept_from > subject.first_step:
        oldest = next(walk(store, subject, kept_from, STEP_MAX, STEPS), None)
        series.dropped_before = steps_of(oldest).item(0) if oldest else kept_from
    if shown:
        series.unit, series.columns = shown[-1].form.unit, shown[-1].form.columns
    if request.values:
        series.values, series.mask, series.ids = _values(store, subject, shown)
    if not (shown and request.values):
        return series, None
    newest = _reply_at(store, subject, shown[-1].attempt, series.steps.item(-1))
    if series.values.ndim > 1 and (place := Place.of(newest.result)) != Place():
        series.place = zlib.crc32(encoded := codec.encode(place))
        series.moved_at = _moved_at(store, subject, shown, encoded)
    return series, newest


def _moved_at(store: Store, subject: Subject, shown: list[Stretch], place: bytes) -> int | None:
    """The step from which all these rows lie in this place, if an earlier one lies elsewhere."""
    later = None
    for stretch in reversed(shown):
        steps = steps_of(stretch).tolist()
        places: dict[int, bytes] = {}
        for whole in store.read(subject.order, stretch.attempt, steps[0], steps[-1], WHOLE):
            if not whole.form.lack:
                places.update(zip(steps_of(whole).tolist(), places_in(whole), strict=True))
        for step in reversed(steps):
            if places[step] != place:
                return later
            later = step
    return None


def read_reply(store: Store, subject: Subject, request: api.ReadRecorded) -> api.Reply:
    """The newest at or before the step or time."""
    if request.at_step is not None and request.at_time is not None:
        raise BadRequest("give at_step or at_time, not both")
    found = None
    until = STEP_MAX if request.at_step is None else request.at_step
    for stretch in walk(store, subject, -STEP_MAX, until, STEPS):
        times = np.frombuffer(stretch.times, "<f8")
        if stretch.form.lack:
            continue
        if request.at_time is None or times[-1] <= request.at_time:
            found = stretch, len(times) - 1
        elif len(rows := np.flatnonzero(times <= request.at_time)):
            found = stretch, int(rows[-1])
    if not found:
        first = first_kept(store, subject)
        cause = "was dropped, for the store's size" if first > subject.first_step else "was not recorded"
        raise BadRequest(f"{subject.name!r} has no reply that early, or none yet; all before step {first} {cause}")
    return _reply_at(store, subject, found[0].attempt, steps_of(found[0]).item(found[1]))


def _reply_before(store: Store, subject: Subject, step: int) -> int:
    """An earlier step that has a reply, and that few others lie between. It is before all if there is none."""
    while step > -STEP_MAX:
        earlier = [store.step_before(subject.order, attempt, min(step, last + 1)) for attempt, last in subject.lineage]
        step = max([it for it in earlier if it is not None], default=-STEP_MAX)
        if any([not it.form.lack for it in walk(store, subject, step, step, STEPS)]):
            break
    return step


def _reply_at(store: Store, subject: Subject, attempt: int, step: int) -> api.Reply:
    stretch, *_ = [it for it in store.read(subject.order, attempt, step, step, WHOLE) if not it.form.lack]
    row = int(steps_of(stretch).searchsorted(step))
    time = np.frombuffer(stretch.times, "<f8").item(row)
    return api.Reply(0, attempt, step, time, *result_at(stretch, row))


class _Gaps:
    """The ranks say which due step came before each. A gap begins at the earliest step that can have been due."""

    def __init__(self, first_step: int | None) -> None:
        self._gaps: list[tuple[int, int]] = []
        self._first_step = first_step
        self._last_step: int | None = None
        self._count = 0
        self._is_open = False  # No reply has followed the last gap.

    def add(self, stretch: Stretch, steps: np.ndarray) -> None:
        due, last = stretch.due, self._last_step
        if last is not None and due.previous > last:
            is_single = due.count == self._count + 1
            self._note(due.previous if is_single else min(last + due.spacing, due.previous), due.previous)
        elif last is None and self._first_step is not None and due.count and due.previous >= self._first_step:
            self._note(self._first_step, due.previous)
        self._last_step = steps.item(-1)
        self._count = due.count + len(steps)
        if stretch.form.lack:
            self._note(steps.item(0), steps.item(-1))
        self._is_open = bool(stretch.form.lack)

    def end(self, lacking: range) -> None:
        if lacking:
            self._note(lacking[0], lacking[-1])

    def within(self, since: int, until: int) -> list[tuple[int, int]]:
        """Each that reaches into these steps, whole."""
        return [(first, last) for first, last in self._gaps if last >= since and first <= until]

    def _note(self, first: int, last: int) -> None:
        self._gaps.append((self._gaps.pop()[0] if self._is_open else first, last))
        self._is_open = True


def _spacing_of(stretch: Stretch) -> int:
    steps = steps_of(stretch)
    return stretch.due.spacing or (steps.item(1) - steps.item(0) if len(steps) > 1 else 0)


def _cut(it: Stretch, low: int, high: int) -> Stretch:
    """Its `turn` stays that of the row that was first, and `rest` is left out."""
    rows = len(it)
    due = replace(it.due, count=it.due.count + low, previous=steps_of(it).item(low - 1)) if low else it.due
    steps, times, values, mask = (
        data[low * len(data) // rows : high * len(data) // rows] for data in (it.steps, it.times, it.values, it.mask)
    )
    return Stretch(it.order, it.attempt, it.turn, due, it.form, steps, times, values, mask)


def _values(store: Store, subject: Subject, stretches: list[Stretch]) -> point_rows.Rows:
    if not all([it.form.dtype for it in stretches]):
        raise BadRequest(f"the value of {subject.name!r} is not a number or an array; read each reply with recorded")
    ids = {form: _ids_of(store, subject, it) for form, it in {it.form: it for it in stretches}.items()}
    parts = []
    for it in stretches:
        values = np.frombuffer(it.values, it.form.dtype).reshape(len(it), *it.form.shape)
        mask = np.frombuffer(it.mask, bool).reshape(values.shape) if it.mask else None
        parts.append(point_rows.Rows(values, mask, ids[it.form]))
    checksums = {it.ids for it in ids if ids[it] is None} - {0}  # Format 4 stored none for some kinds of value.
    if len({(it.unit, it.columns) for it in ids}) > 1 or len(checksums) > 1 or point_rows.shapes_differ(parts):
        raise BadRequest(
            f"the shape or unit of {subject.name!r} changes in these steps; ask for fewer, or read each with recorded"
        )
    return point_rows.join(subject.name, parts, 2 * PAGE_BYTES_MAX) if parts else point_rows.Rows(np.empty(0))


def _ids_of(store: Store, subject: Subject, stretch: Stretch) -> np.ndarray | None:
    """Those of its points, if it has a value for each. The checksum of no ids is 0, as if it listed no points."""
    form = stretch.form
    if form.columns or not (form.ids or form.shape[:1] == (0,)):
        return None
    ids = _reply_at(store, subject, stretch.attempt, steps_of(stretch).item(0)).result.get("ids")
    return ids if isinstance(ids, np.ndarray) and ids.shape == form.shape[:1] == np.unique(ids).shape else None

"""Tests alarms against their values, in the order of the steps, and logs each one's firing.

An alarm is a record of every step. The test passes a step that is lacking only when neither the nodes nor the other
gateways can supply it, so the step that fires is the first that anybody can know of.

A firing is a group of the alarm's commands, whose arguments say what was seen. Every gateway submits it under the same
name, so the log takes it once. It ends the alarm on the ranks.

If a firing is skipped along with what may have caused it, the alarm is armed again (log/branch.py). If only the firing
is skipped, an alarm that is beyond its limit by the same step has fired, and its action stays skipped.

In a branch, the inherited alarms are *reopened*. The ranks repeat such an alarm's `forget`
without waiting for a gateway, so it is tested to its last step even if that has passed, and may act afterwards.
"""

from __future__ import annotations

import asyncio
import heapq
import math
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.compat.entries import by_name
from livesteer.gateway.past.book import Book, Placed
from livesteer.gateway.past.finishing import NO_CELL
from livesteer.gateway.past.run_position import RunPosition
from livesteer.gateway.recorder import Recorder
from livesteer.log import Refused, Submission
from livesteer.model.entries import ALARM, BACKLOG_MAX, FORMAT, GROUP, Command
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.model.expressions import all_beside_float32
from livesteer.past import series, spans
from livesteer.past.peers import Copies
from livesteer.past.store import STEP_MAX, VALUES, Store
from livesteer.past.stretches import stretches
from livesteer.wire import api, codec
from livesteer.wire.past import Note, Parcel, Stretch, Turn

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_LOOK_S = 0.5  # between tests, unless a value beyond a limit has come
_NOTE_S = 2.0  # between notes of missed steps
_PLACES = "ahead", "outlives"
_PROMPT_STEPS = 10  # An action follows its alarm within so many, if nothing is down.


class _Watch(Struct):
    """How far an alarm has been tested. This is a stored format."""

    tested_step: int | None = None
    count: int = 0  # of the due step after that
    missed: int = 0
    missed_from: int = STEP_MAX  # the first of those
    within_step: int = -1  # the last that was seen to be within the limit
    value: float | int | None = None  # if that step's was beyond the limit
    trouble: str = ""  # why it could not be tested
    problem: str = ""  # why a step was last missed
    is_at_gap: bool = False
    last: Stretch | None = None  # that was tested, without its values

    def miss(self, count: int, first_step: int, problem: str) -> None:
        self.missed, self.missed_from, self.problem = self.missed + count, min(self.missed_from, first_step), problem


_decode_watch = codec.decoder(_Watch).decode


class _WithUnwritten:
    """A store, and the turns for which its disk has no room."""

    def __init__(self, store: Store, turns: list[Turn]) -> None:
        self._store, self._turns, self.dropped = store, turns, store.dropped

    def read(self, monitor: int, attempt: int, first_step: int, last_step: int, depth: int) -> Iterator[Stretch]:
        turns = [it for it in self._turns if it.attempt == attempt and first_step <= it.step <= last_step]
        rows = [(turn, due, due.results[monitor]) for turn in turns for due in turn.dues if monitor in due.results]
        stored = self._store.read(monitor, attempt, first_step, last_step, depth)
        return iter(heapq.merge(stored, stretches(monitor, rows), key=lambda it: it.turn))


def beyond(args: dict[str, Any], values: Any) -> Any:
    """False for NaN. The limit is rounded by the field's type, which may not be the array's."""
    limit: Any = np.float64(args["above" if "above" in args else "below"])
    if "float32" in args:
        values, limit = all_beside_float32(values), all_beside_float32(limit)
    return values > limit if "above" in args else values < limit


class Alarms:
    """Decides when alarms fire. `_watches` says how far each has been tested in the present attempt."""

    def __init__(
        self,
        log: CommandLog,
        book: Book,
        copies: Copies,
        settled: Callable[[], tuple[int, int]],
        recorder: Recorder,
        run_position: RunPosition,
    ) -> None:
        self._log, self._book, self._copies, self._settled, self._recorder = log, book, copies, settled, recorder
        self._run_position = run_position
        self._run_state = recorder.run_state
        self._watches: dict[int, _Watch] = {}
        self._attempt = 0  # whose past those follow
        self._noted: dict[int, tuple[int, int]] = {}  # by alarm: the attempt and count of its last note
        self._note_at = 0.0
        self._waiting_at = 0, 0  # the attempt and step at which a branch's ranks last waited for this gateway
        self._is_wanted = asyncio.Event()
        self._lock = asyncio.Lock()

    def notice(self, command: Command, value: Any) -> bool:
        if is_beyond := isinstance(value, float | int | np.ndarray) and bool(beyond(command.args, value).any()):
            self._is_wanted.set()
        return is_beyond

    def armed(self) -> list[Placed]:
        return [it for it in self._book.in_force(ALARM) if not self.firing(it)]

    def trouble(self, alarm: Placed) -> str:
        return self._watches.get(alarm.index, _Watch()).trouble

    async def keep_watching(self) -> None:
        self._copies.needed_from = 0, 0
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_wanted.wait(), _LOOK_S)
            self._is_wanted.clear()
            with suppress(SteeringError):
                await self._book.follow_log()
                await self._test()
                await self._note_misses()

    async def describe(self, listed: list[tuple[Placed, series.Subject]], has_ended: bool) -> list[api.Alarm]:
        await self._test()
        return [self._describe(*it, has_ended) for it in listed]

    async def test_for_branch(self, attempt: int, step: int) -> int:
        """The ranks wait at that step. Returns the index of the newest firing, or 0."""
        self._waiting_at = attempt, step
        await self._test()
        await self._book.follow_log()
        return max([indices[-1] for indices in self._book.firings.values()], default=0)

    async def test_anew(self) -> None:
        """Steps that were passed as missing may have come after all."""
        async with self._lock:
            self._watches = {index: it for index, it in self._watches.items() if not it.missed}

    def firing(self, alarm: Placed) -> dict[str, Any]:
        """What it saw, or nothing. The ranks know of it too, which counts if the log is from an older backup."""
        log, indices = self._log, self._book.firings.get(alarm.index, [])
        skipped = log.skipped
        void = [it for it in indices if (it in log.retested and it in skipped) or it in self._book.given_up]
        for index in [it for it in indices if it not in skipped and it not in void][:1]:
            return self._book.commands[index].args | {"index": index}
        monitors = self._run_position.monitors
        for monitor in (monitors.live.get(alarm.command.args["name"]), *monitors.ended.values()) if log.epoch else ():
            if monitor and monitor.index == alarm.index and monitor.state and monitor.state["index"] not in indices:
                return monitor.state
        watch = self._watches.get(alarm.index) if self._attempt == self._run_position.attempt else None
        if not (indices := [it for it in indices if it not in void]) or not watch or watch.value is None:
            return {}
        if watch.within_step >= (logged := self._book.commands[indices[-1]].args)["step"]:
            return {}
        seen = {"step": watch.tested_step, "value": watch.value, "steps_missed": watch.missed}
        return logged | seen | {"index": indices[-1]}

    def _describe(self, alarm: Placed, subject: series.Subject, has_ended: bool) -> api.Alarm:
        args, watch = alarm.command.args, self._watches.get(alarm.index, _Watch())
        asked = args["name"], args["object"], args["view"], args["args"], args.get("above"), args.get("below")
        told: dict[str, Any] = {"unit": watch.last.form.unit if watch.last else "", "problem": watch.problem}
        if it := self.firing(alarm):
            index = it["index"] if alarm.command.parts else None
            told = {name: it.get(name, "") for name in told}
            if it["index"] in self._log.kept:
                told["problem"] = "its firing was kept from before a skip, so this run may not have that value there"
            return api.Alarm(*asked, True, it["steps_missed"], it["step"], it["value"], index, **told)
        if watch.value is None:
            untested = series.lacking_after(subject, watch.last, self._copies.holdings.turns)
            if stopped := self._run_position.stopped(alarm.index):
                told |= {"problem": stopped.problem, "stopped_step": stopped.stopped_step}
                untested = untested or range(1)
            elif untested:
                told["problem"] = _lacking(untested[0], untested[-1])
            return api.Alarm(*asked, False, watch.missed + len(untested), **told)
        if has_ended:  # That came before the firing could be logged.
            return api.Alarm(*asked, True, watch.missed, watch.tested_step, watch.value, **told)
        if self._log.branching and self._is_as_its_parent(watch):
            told["problem"] = "the parent had not acted on it by this step, so the branch acts only if it goes on"
            return api.Alarm(*asked, True, watch.missed, watch.tested_step, watch.value, **told)
        told["problem"] = f"it passed its limit at step {watch.tested_step}, and its firing has yet to be logged"
        return api.Alarm(*asked, False, watch.missed, **told)

    def _to_test(self) -> list[Placed]:
        log, book = self._log, self._book
        began_at = next((step for *_, step in log.origins[-1:]), -1)
        logged = [it for named in book.by_name.values() for it in named] if log.reopened else []
        forgotten = [(it, it.ended_step or 0) for it in logged if it.command.name == ALARM]
        # The last attempt's steps may have come only since it was resumed.
        last_began_at = next((step for _, step in self._run_position.lineage[-3:-2]), -1) if forgotten else -1
        own = [
            it
            for it, end in forgotten
            if end > began_at or (end > last_began_at and log.has_changed(it.ended_by, end - 1))
        ]
        return [
            *self.armed(),
            *[it for it in own if self._is_reopened(it) and book.has_ended(it) and not self.firing(it)],
        ]

    def _is_reopened(self, alarm: Placed) -> bool:
        return max(alarm.index, alarm.ended_by) <= self._log.reopened

    def _place_of(self, alarm: Placed, step: int) -> dict[str, bool]:
        """Whether a firing goes `ahead` of the commands that are left to repeat, and `outlives` its alarm's `forget`.

        It overtakes a logged `forget` only if a skip has changed its step, and no firing as early has come too late.
        It acts even after that `forget` if a live run's firing would have been in time.
        """
        is_reopened, outlives = self._is_reopened(alarm), False
        if alarm.ended_step is not None:
            earlier = {it: self._book.commands[it].args for it in self._book.firings.get(alarm.index, ())}
            late = [it["step"] for at, it in earlier.items() if at > alarm.ended_by and not it.keys() & _PLACES]
            is_changed = self._log.has_changed(alarm.ended_by, step) or not self._log.retested.isdisjoint(earlier)
            if not (is_reopened and is_changed) or min(late, default=STEP_MAX) <= step:
                return {}
            outlives = len(late) < len(earlier) or step + _PROMPT_STEPS <= alarm.ended_step
        has_confirmed = self._log.saved > self._log.reopened  # A new action could change the outcome of such a command.
        is_ahead = bool(alarm.command.parts) and self._run_state.applied < self._log.reopened and not has_confirmed
        return {place: True for place, is_so in zip(_PLACES, (is_ahead, outlives), strict=True) if is_so}

    def _is_as_its_parent(self, watch: _Watch) -> bool:
        """Whether a branch is repeating its parent's steps, unchanged. A new firing would make it differ."""
        run_state, it = self._run_state, self._log.branching
        if not it or self._log.attempt <= it.attempt:
            return bool(it)
        reached = self._reached(watch)
        if (it.changed_step is not None and reached >= it.changed_step) or (
            it.parent_step is not None and reached > it.parent_step
        ):
            return False
        is_waiting = self._waiting_at >= (self._attempt, reached)
        is_past_end = not (run_state.paused or is_waiting) and it.has_reached_end(reached - 1, run_state.time)
        return run_state.applied < it.inherited or (it.has_end and not is_past_end)

    def _reached(self, watch: _Watch) -> int:
        """The ranks have come to this step at least. Their reports can lag behind their alarms' values."""
        attempt, step = self._waiting_at
        return max(self._run_state.reached, watch.tested_step or 0, step if attempt == self._attempt else 0)

    async def _test(self) -> None:
        async with self._lock:
            log, run_state = self._log, self._run_state
            if not (armed := self._to_test()):
                self._copies.needed_from = STEP_MAX, 0
                return
            is_over = log.sealed and run_state.settled and not run_state.attempt
            is_over |= self._run_position.attempt < log.attempt
            settled = (STEP_MAX, 0) if is_over else self._settled()
            await self._go_on(armed, settled, False)
            if any([it.is_at_gap for it in self._watches.values()]):
                try:
                    await self._copies.catch_up()
                except Unavailable:
                    if not self._copies.problem:  # With no room for the others' steps, it goes on without them.
                        raise
                await self._go_on(armed, settled, True)
            self._copies.needed_from = settled
            for alarm in sorted(armed, key=lambda it: self._watches[it.index].tested_step or 0):
                if (watch := self._watches[alarm.index]).value is not None:
                    await self._fire(alarm, watch)

    async def _note_misses(self) -> None:
        """So that the count outlives the steps' rows, and this process."""
        watches, now = self._watches, asyncio.get_running_loop().time()
        counts = {at: (it.last.attempt, it.missed) for at, it in watches.items() if it.missed and it.last}
        if now < self._note_at or not (news := {it for it in counts if counts[it] != self._noted.get(it)}):
            return
        notes = [
            Note(_note_of(it), (counts[it.index][0], watch.tested_step or 0), codec.encode(watch))
            for it in self._book.in_force(ALARM)
            if it.index in news and (watch := watches[it.index]).value is None
        ]
        self._note_at = now + _NOTE_S
        if notes:
            await self._copies.here(lambda store: store.take(Parcel(notes=notes)))
        self._noted = counts

    async def _go_on(self, armed: list[Placed], settled: tuple[int, int], passes_gaps: bool) -> None:
        attempt, lineage, unwritten = self._run_position.attempt, self._run_position.lineage, self._copies.unwritten
        known = self._watches if attempt == self._attempt else {}
        watched = {it.index for it in (*armed, *self._book.in_force(ALARM))}
        watches = {it: replace(known.get(it, _Watch()), is_at_gap=False) for it in watched}

        def work(store: Store) -> None:
            held = store.holdings().turns
            subjects = {it.index: series.Subject("", it.index, it.step, lineage) for it in armed}
            watches.update(
                {it.index: _recalled(store, it, subjects[it.index]) for it in armed if it.index not in known}
            )
            first = min([watches[it.index].tested_step or it.step for it in armed])
            news = [it for it in unwritten if it.step >= first]
            source = _WithUnwritten(store, [it for it in news if _lacks(held.get(it.attempt, []), it.number)])
            for alarm in [
                it for it in armed if not it.ended_step or watches[it.index].tested_step != it.ended_step - 1
            ]:
                _test_one(source, subjects[alarm.index], alarm.command.args, watches[alarm.index], settled, passes_gaps)

        await self._copies.here(work)
        self._watches, self._attempt = watches, attempt

    async def _fire(self, alarm: Placed, watch: _Watch) -> None:
        """A refusal uses its number up, and every gateway that tries that number gets it too."""
        log, name, client = self._log, alarm.command.args["name"], f"alarm:{alarm.index}"
        seen = {"alarm": name, "order": alarm.index, "step": watch.tested_step, "value": watch.value}
        seen |= {"unit": watch.last.form.unit if watch.last else "", "problem": watch.problem}
        seen |= self._place_of(alarm, watch.tested_step or 0)
        command = Command("", GROUP, seen | {"steps_missed": watch.missed}, alarm.command.user, client)
        parts = alarm.command.parts
        if alarm.command.at_step is not None:  # An addition was checked against the parent's objects of a later step.
            incarnations = {name: it.incarnation for name, it in self._run_state.specs.items()}
            parts = by_name(alarm.command, incarnations).parts
        command = replace(command, parts=parts, note=alarm.command.note, format=FORMAT, logged_at=time.time())
        for seq in range(1, api.PIPELINE_MAX):
            born = log.birth
            await self._book.follow_log()
            is_closed = log.sealed or self._recorder.broken or log.head - log.saved >= BACKLOG_MAX
            is_closed = is_closed or self._is_as_its_parent(watch)
            if is_closed or self.firing(alarm) or log.attempt != self._attempt or not self._run_state.is_current:
                return
            if self._run_state.vitals.held > log.head:  # This may be an old copy of the log.
                return await log.refresh()
            command = replace(command, seq=seq, after_step=max(self._run_state.reached, watch.tested_step or 0))
            with suppress(Refused):
                submission = Submission(client, born, seq, b"", codec.encode(command), kinds=command.kinds)
                self._recorder.adopt(await log.submit(submission))


def _note_of(alarm: Placed) -> str:
    return f"missed/{alarm.index}/{alarm.step}"


def _recalled(store: Store, alarm: Placed, subject: series.Subject) -> _Watch:
    """The watch to begin with. Only a note can tell what was missed among the steps that the store has dropped."""
    kept = series.first_kept(store, subject)
    if kept == alarm.step or not (note := store.note(_note_of(alarm))):
        return _Watch()
    noted, (attempt, step) = _decode_watch(note.data), note.version
    if step <= (last := dict(subject.lineage).get(attempt, -1)):
        if step + 1 >= kept:
            return noted
        return _Watch(missed=noted.missed, missed_from=noted.missed_from, problem=noted.problem)
    missed = min(noted.missed, min(kept, last + 1) - noted.missed_from)  # A resume has undone its later steps.
    problem = f"it missed steps before {kept}, which the store has dropped"
    return _Watch(missed=missed, missed_from=noted.missed_from, problem=problem) if missed > 0 else _Watch()


def _lacks(held: list[spans.Span], number: int) -> bool:
    return spans.first_lacking(held, number) == number


def _lacking(first: int, last: int) -> str:
    return f"it has no values for steps {first} to {last}"


def _test_one(
    store: series.Source,
    subject: series.Subject,
    args: dict[str, Any],
    watch: _Watch,
    settled: tuple[int, int],
    passes_gaps: bool,
) -> None:
    first = subject.first_step if watch.tested_step is None else watch.tested_step + 1
    for stretch in series.walk(store, subject, first, STEP_MAX, VALUES) if watch.value is None else ():
        due = stretch.due
        if watch.tested_step is not None:
            missed = max(due.count - watch.count, 0)
        elif due.count and due.previous >= first == series.first_kept(store, subject):
            missed = (due.previous - first) // due.spacing + 1
        else:
            missed = 0
        if missed and not (passes_gaps and (stretch.attempt, stretch.turn) <= settled):
            watch.is_at_gap = (stretch.attempt, stretch.turn) <= settled
            return
        if missed:
            begins = first if watch.tested_step is None else watch.tested_step + 1
            watch.miss(missed, begins, _lacking(begins, due.previous))
        _test_stretch(stretch, args, watch)
        if watch.value is not None:
            return


def _test_stretch(stretch: Stretch, args: dict[str, Any], watch: _Watch) -> None:
    """An array is beyond the limit if any of its samples is."""
    form, steps = stretch.form, series.steps_of(stretch)
    watch.tested_step = steps.item(-1)
    watch.count = stretch.due.count + len(steps)
    watch.last = replace(stretch, values=b"", mask=b"", rest=b"")
    watch.trouble = form.lack or ("its value is not a number" if form.columns or not form.dtype else "")
    if watch.trouble:
        return watch.miss(len(steps), steps.item(0), watch.trouble)
    values = np.frombuffer(stretch.values, form.dtype).reshape(len(steps), math.prod(form.shape))
    shown = ~np.frombuffer(stretch.mask or bytes(values.size), bool).reshape(values.shape)
    hits, end = beyond(args, values) & shown, len(steps)
    for end in np.flatnonzero(hits.any(1))[:1].tolist():
        found = values[end][hits[end]]
        watch.tested_step, watch.value = steps.item(end), (found.max() if "above" in args else found.min()).item()
    may_select_none = args["args"].get("where")  # Its cells were tested, and none met it.
    blank = np.zeros(end, bool) if may_select_none else ~shown[:end].any(1)
    watch.within_step = int(steps[:end][~blank].max(initial=watch.within_step))
    if blank.any():
        watch.miss(int(blank.sum()), steps.item(blank.argmax()), NO_CELL)
        watch.trouble = NO_CELL * (not shown[end - 1].any())

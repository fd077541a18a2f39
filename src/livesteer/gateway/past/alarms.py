"""Tests alarms against their stored values, in the order of the steps, and logs each one's firing.

An alarm is a record of every step. The test passes a step that is lacking only when neither the nodes nor the other
gateways can supply it, so the step that fires is the first that anybody can know of.

A firing is a group of the alarm's commands, whose arguments say what was seen. Every gateway submits it under the same
name, so the log takes it once. It ends the alarm on the ranks.

If a resume or a branch skips the firing, the alarm is tested anew. One that is beyond its limit by the same step has
fired, and its action stays skipped. Otherwise it is armed again.
"""

from __future__ import annotations

import asyncio
import math
import time
from contextlib import suppress
from typing import TYPE_CHECKING, Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.gateway.past.book import Book, Placed
from livesteer.gateway.past.collector import Collector
from livesteer.gateway.recorder import Recorder
from livesteer.log import Refused, Submission
from livesteer.model.entries import ALARM, BACKLOG_MAX, FORMAT, GROUP, Command
from livesteer.model.errors import SteeringError
from livesteer.past import series
from livesteer.past.peers import Copies
from livesteer.past.store import STEP_MAX, VALUES, Store
from livesteer.wire import api, codec
from livesteer.wire.past import Stretch

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_LOOK_S = 0.5  # between tests, unless a value beyond a limit has come


class _Watch(Struct):
    tested_step: int | None = None
    count: int = 0  # of the due step after that
    missed: int = 0
    value: float | int | None = None  # if that step's was beyond the limit
    trouble: str = ""  # why it could not be tested
    is_at_gap: bool = False


def beyond(args: dict[str, Any], values: Any) -> Any:
    """False for NaN. NumPy would round the limit to a narrow array's type."""
    return values > np.float64(args["above"]) if "above" in args else values < np.float64(args["below"])


class Alarms:
    def __init__(self, log: CommandLog, book: Book, copies: Copies, collector: Collector, recorder: Recorder) -> None:
        self._log, self._book, self._copies, self._collector, self._recorder = log, book, copies, collector, recorder
        self._run_state = recorder.run_state
        self._watches: dict[int, _Watch] = {}
        self._attempt = 0  # of the log, when those were made
        self._is_wanted = asyncio.Event()
        self._lock = asyncio.Lock()

    def notice(self, command: Command, value: Any) -> None:
        if isinstance(value, float | int | np.ndarray) and beyond(command.args, value).any():
            self._is_wanted.set()

    def armed(self) -> list[Placed]:
        return [it for it in self._book.in_force(ALARM) if not self._firing(it)]

    def trouble(self, alarm: Placed) -> str:
        return self._watches.get(alarm.index, _Watch()).trouble

    async def keep_watching(self) -> None:
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_wanted.wait(), _LOOK_S)
            self._is_wanted.clear()
            with suppress(SteeringError):
                await self._book.follow_log()
                await self._test()

    async def describe(self) -> list[api.Alarm]:
        await self._test()
        return [self._describe(it) for it in self._book.in_force(ALARM)]

    def _firing(self, alarm: Placed) -> dict[str, Any]:
        """The ranks know of it too, which counts if the log is from an older backup."""
        if index := self._book.firings.get(alarm.index):
            logged = self._book.commands[index].args | {"index": index}
            if index not in self._log.skipped:
                return logged
            watch = self._watches.get(alarm.index) if self._attempt == self._log.attempt else None
            if not watch or watch.value is None or (watch.tested_step or 0) > logged["step"]:
                return {}
            return logged | {"step": watch.tested_step, "value": watch.value, "steps_missed": watch.missed}
        order = self._run_state.orders.live.get(alarm.command.args["name"])
        return order.state if order and order.index == alarm.index else {}

    def _describe(self, alarm: Placed) -> api.Alarm:
        args, watch = alarm.command.args, self._watches.get(alarm.index, _Watch())
        asked = args["name"], args["object"], args["view"], args["args"], args.get("above"), args.get("below")
        if it := self._firing(alarm):
            index = it["index"] if alarm.command.parts else None
            return api.Alarm(*asked, True, it["steps_missed"], it["step"], it["value"], index)
        if watch.value is not None and self._log.sealed:  # The run has ended before the firing could be logged.
            return api.Alarm(*asked, True, watch.missed, watch.tested_step, watch.value)
        return api.Alarm(*asked, False, watch.missed)

    async def _test(self) -> None:
        async with self._lock:
            log, run_state = self._log, self._run_state
            if not (armed := self.armed()):
                return
            is_over = log.sealed and run_state.settled and not run_state.attempt
            settled = (STEP_MAX, 0) if is_over else self._collector.settled
            await self._go_on(armed, settled, False)
            if any([it.is_at_gap for it in self._watches.values()]):
                await self._copies.catch_up()
                await self._go_on(armed, settled, True)
            for alarm in sorted(armed, key=lambda it: self._watches[it.index].tested_step or 0):
                if (watch := self._watches[alarm.index]).value is not None:
                    await self._fire(alarm, watch)

    async def _go_on(self, armed: list[Placed], settled: tuple[int, int], passes_gaps: bool) -> None:
        attempt = self._log.attempt
        known = self._watches if attempt == self._attempt else {}
        watched = {it.index for it in (*armed, *self._book.in_force(ALARM))}
        watches = {it: replace(known.get(it, _Watch()), is_at_gap=False) for it in watched}
        lineage = series.lineage_of(self._log.origins, attempt)

        def work(store: Store) -> None:
            for alarm in armed:
                subject = series.Subject("", alarm.index, alarm.step, lineage)
                _test_one(store, subject, alarm.command.args, watches[alarm.index], settled, passes_gaps)

        await self._copies.here(work)
        self._watches, self._attempt = watches, attempt

    async def _fire(self, alarm: Placed, watch: _Watch) -> None:
        """A refusal uses its number up, and every gateway that tries that number gets it too."""
        log, name, client = self._log, alarm.command.args["name"], f"alarm:{alarm.index}"
        seen = {"alarm": name, "order": alarm.index, "step": watch.tested_step, "value": watch.value}
        command = Command("", GROUP, seen | {"steps_missed": watch.missed}, alarm.command.user, client)
        command = replace(command, parts=alarm.command.parts, format=FORMAT, logged_at=time.time())
        for seq in range(1, api.PIPELINE_MAX):
            born = log.birth
            await self._book.follow_log()
            is_closed = log.sealed or self._recorder.broken or log.head - log.saved >= BACKLOG_MAX
            if is_closed or self._firing(alarm) or log.attempt != self._attempt or not self._run_state.is_current:
                return
            if self._run_state.vitals.held > log.head:  # This may be an old copy of the log.
                return await log.refresh()
            command = replace(command, seq=seq, after_step=max(self._run_state.reached, watch.tested_step or 0))
            with suppress(Refused):
                submission = Submission(client, born, seq, b"", codec.encode(command), kinds=command.kinds)
                self._recorder.adopt(await log.submit(submission))


def _test_one(
    store: Store,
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
        watch.missed += missed
        _test_stretch(stretch, args, watch)
        if watch.value is not None:
            return


def _test_stretch(stretch: Stretch, args: dict[str, Any], watch: _Watch) -> None:
    """An array is beyond the limit if any of its samples is."""
    form, steps = stretch.form, series.steps_of(stretch)
    watch.tested_step = steps.item(-1)
    watch.count = stretch.due.count + len(steps)
    watch.trouble = form.lack or ("its value is not a number" if form.columns or not form.dtype else "")
    if watch.trouble:
        watch.missed += len(steps)
        return
    values = np.frombuffer(stretch.values, form.dtype).reshape(len(steps), math.prod(form.shape))
    hits = beyond(args, values)
    if stretch.mask:
        hits &= ~np.frombuffer(stretch.mask, bool).reshape(values.shape)
    for row in np.flatnonzero(hits.any(1))[:1]:
        found = values[row][hits[row]]
        watch.tested_step, watch.value = steps.item(row), (found.max() if "above" in args else found.min()).item()

"""Serves records and alarms. Until the log has one, it does nothing."""

from __future__ import annotations

import asyncio
import math
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from livesteer.gateway.past.alarms import Alarms
from livesteer.gateway.past.book import Book, Placed
from livesteer.gateway.past.collector import Collector
from livesteer.gateway.past.finishing import Finisher
from livesteer.gateway.recorder import Recorder
from livesteer.model.cluster import Cluster
from livesteer.model.coordinates import brief
from livesteer.model.entries import ALARM, RECORD
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.params import offer
from livesteer.model.spec import ObjectSpec
from livesteer.past import series
from livesteer.past.peers import Copies
from livesteer.tree.children import Children
from livesteer.wire import api, codec
from livesteer.wire.tasks import keep_running

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_TEND_S = 1.0
_DRAIN_S = 1.0  # A read waits this long for steps that are on their way.
_STALLED_S = 2.0
_NAMED_MAX = 5  # records in one problem


class Past:
    def __init__(
        self, cluster: Cluster, index: int, log: CommandLog, folder: Path, children: Children, recorder: Recorder
    ) -> None:
        self._log, self._run_state = log, recorder.run_state
        self._book = Book(log, self._run_state)
        self.copies = Copies(cluster, index, folder, is_from_start=not log.with_orders)
        self.put, self.get = self.copies.put, self.copies.get
        self._finisher = Finisher(self._book, self._run_state, lambda *seen: self._alarms.notice(*seen))
        self.collector = Collector(index, children, self._run_state, self.copies, self._finisher.finish)
        self._alarms: Alarms = Alarms(log, self._book, self.copies, self.collector, recorder)
        self._reading = asyncio.Semaphore(4)  # Each may load megabytes before its front can count them.
        self._tasks: list[asyncio.Task[None]] = []

    def follow(self) -> None:
        """Call it when the log or the roster has changed."""
        if not self._tasks and (self._log.with_orders or self._run_state.orders.revision):
            self._tasks = [
                keep_running("finishing records", self.collector.keep_finishing),
                keep_running("recalling records", self._recall),
                keep_running("testing alarms", self._alarms.keep_watching),
                keep_running("copying records", self._tend),
            ]

    async def close(self) -> None:
        await self.collector.drain(_DRAIN_S)
        for task in self._tasks:
            task.cancel()
        await self.copies.close()

    async def take_last_turns(self) -> None:
        if self._log.with_orders:
            await self.collector.take_last_turns()

    def has_happened(self, attempt: int, step: int) -> bool:
        """Whether that step leads to the newest attempt. A resume or a branch may have gone back behind it."""
        return step <= dict(series.lineage_of(self._log.origins, self._log.attempt)).get(attempt, -math.inf)

    def problems(self) -> list[str]:
        run_state = self._run_state
        is_cut_off = run_state.settled and run_state.published and not (run_state.is_whole or self._log.sealed)
        general = "not every rank is heard" if is_cut_off or self.collector.stalled_s > _STALLED_S else ""
        alarms: dict[str, list[str]] = {}
        for alarm in self._alarms.armed():
            own = self._alarms.trouble(alarm) or self._finisher.lacks.get(alarm.index, "")
            if why := self.copies.problem or general or own:
                alarms.setdefault(why, []).append(repr(alarm.command.args["name"]))
        records: dict[str, list[str]] = {}
        for record in self._book.in_force(RECORD) if self._finisher.lacks else ():
            if why := self._finisher.lacks.get(record.index, ""):
                records.setdefault(why, []).append(repr(record.command.args["name"]))
        return [
            *filter(None, [self.copies.problem]),
            *[f"{_named(ALARM, names, len(names))} can't be tested: {why}" for why, names in alarms.items()],
            *[f"{_named(RECORD, names, _NAMED_MAX)} can't be kept: {why}" for why, names in records.items()][:8],
        ]

    async def answer(self, request: api.ReadSeries | api.ReadRecorded | api.ListAlarms) -> api.Response:
        await self._log.refresh()
        await self.collector.drain(min(_DRAIN_S, request.timeout_s / 2))
        await self._book.follow_log()
        if isinstance(request, api.ListAlarms):
            return api.AlarmList(request.id, await self._alarms.describe())
        if not (placed := self._book.by_name.get(request.name)):
            raise BadRequest(f"there is no record named {brief(request.name)}; {offer('records', self._book.by_name)}")
        subject, args = self._subject(placed), placed.command.args
        question = api.Question(args["object"], args["view"], args["args"])
        async with self._reading:
            if isinstance(request, api.ReadRecorded):
                reply = await self.copies.read(lambda store: series.read_reply(store, subject, request))
                return api.Recorded(request.id, reply, question, await self._spec_of(question.object))
            found, newest = await self.copies.read(lambda store: series.read_series(store, subject, request))
        found.newest = api.Recorded(0, newest, question, await self._spec_of(question.object)) if newest else None
        return found

    def _subject(self, placed: Placed) -> series.Subject:
        log, args = self._log, placed.command.args
        last = log.last_step if placed.ended_step is None else placed.ended_step - 1
        is_known = "every_time" not in args and (log.sealed or self._run_state.step > (last or 0))
        lineage = series.lineage_of(log.origins, log.attempt)
        return series.Subject(args["name"], placed.index, placed.step, lineage, last if is_known else None)

    async def _spec_of(self, name: str) -> ObjectSpec:
        """A reply needs its object's declaration, which may have outlived the object and the ranks."""
        if spec := self._run_state.specs.get(name) or self._finisher.specs.get(name):
            return spec
        if not (note := await self.get(f"object/{name}")):
            raise Unavailable(f"this gateway has not heard how {name!r} is declared")
        return codec.decoder(ObjectSpec).decode(note.data)

    async def _recall(self) -> None:
        with suppress(Unavailable, TimeoutError):  # What a gateway's disk has need not come from the nodes.
            await self.copies.here(bool)
            await asyncio.wait_for(self.copies.catch_up(), _TEND_S)
        await self.collector.keep_recalling()

    async def _tend(self) -> None:
        noted: dict[str, ObjectSpec] = {}
        while True:
            await asyncio.sleep(_TEND_S)
            with suppress(Unavailable):
                await self.copies.catch_up()
                for name, spec in list(self._finisher.specs.items()):
                    if noted.get(name) is not spec:
                        await self.put(f"object/{name}", (self._log.attempt, self._run_state.step), codec.encode(spec))
                        noted[name] = spec


def _named(noun: str, names: list[str], most: int) -> str:
    others = f" and {len(names) - most} more" if len(names) > most else ""
    return f"the {noun}{'s' * (len(names) > 1)} {', '.join(names[:most])}{others}"

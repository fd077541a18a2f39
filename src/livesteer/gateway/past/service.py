"""Serves records and alarms. Until the run has had a monitor, it does nothing."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from livesteer.gateway.past.alarms import Alarms
from livesteer.gateway.past.book import Book, Placed
from livesteer.gateway.past.collector import LAST_TURNS_S, RETURN_S, Collector
from livesteer.gateway.past.coverage import Coverage
from livesteer.gateway.past.finishing import LEFT_OUT, Finisher
from livesteer.gateway.past.run_position import RunPosition
from livesteer.gateway.recorder import Recorder
from livesteer.model import bits
from livesteer.model.cluster import Cluster
from livesteer.model.coordinates import brief
from livesteer.model.entries import ALARM, BACKLOG_MAX, RECORD, TRACK
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.monitors import NOUNS, Monitor
from livesteer.model.params import offer
from livesteer.model.spec import ObjectSpec
from livesteer.past import series
from livesteer.past.owed import Owed, Reach
from livesteer.past.peers import Copies
from livesteer.past.store import STEP_MAX
from livesteer.tree.children import Children
from livesteer.wire import api, codec, tree
from livesteer.wire.tasks import keep_running

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_TEND_S = 1.0
_LOOK_S, _SOON_S = 0.25, 0.005
_DRAIN_S = 1.0  # A read waits this long for steps that are on their way.
_LOG_S = 0.5  # A read that can do without the log waits this long for it.
_STALLED_S = 2.0
_LAST_TURNS_S_MAX = 25.0
_HOLD_S = 1.0  # A branch's rank 0 looks for SIGTERM only between two requests, so none is held much longer.
TIME_MAX = 1e100
_BACKLOG_MIN = 4096  # turns, from which the status names them
_NAMED_MAX = 5  # records in one problem


class Past:
    """Owns the parts that collect, store and read records and test alarms, and routes requests to them."""

    def __init__(
        self,
        cluster: Cluster,
        index: int,
        log: CommandLog,
        folder: Path,
        children: Children,
        recorder: Recorder,
        hear_nodes: Callable[[], Awaitable[object]],
        copies: Copies | None = None,
    ) -> None:
        self._log, self._run_state = log, recorder.run_state
        self._hear_nodes = hear_nodes
        self.copies = copies or Copies(cluster, index, folder, is_from_start=not log.with_orders)
        self.run_position = RunPosition(log, self._run_state, self.copies)
        self.coverage = Coverage(log, self._run_state, self.run_position)
        self.book = Book(log, self.run_position, self.coverage)
        self.put, self.get = self.copies.put, self.copies.get
        self._finisher = Finisher(
            self.book, self._run_state, lambda *seen: self._alarms.notice(*seen), self.run_position
        )
        self.collector = Collector(index, children, self._run_state, self.copies, self._finisher.finish)
        finisher = Finisher(self.book, self._run_state, lambda *seen: self._alarms.notice(*seen), self.run_position)
        self.leftovers = Collector(
            index, children, self._run_state, self.copies, finisher.finish
        )  # of earlier attempts
        self._children = children
        self._taken: dict[int, int] = {}  # By earlier attempt, the nodes have nothing more to give before this turn.
        self._clock = asyncio.get_running_loop().time
        self._cut_off_at = self._clock()  # Some ranks were last out of reach at this time.
        self._alarms: Alarms = Alarms(log, self.book, self.copies, self._settled, recorder, self.run_position)
        self.copies.is_urgent = lambda: bool(self._alarms.armed())
        self._collected = 0, 0  # The last turns have been taken from this attempt, while these ranks were heard.
        self._reading = asyncio.Semaphore(4)  # Each may load megabytes before its front can count them.
        self._tasks: list[asyncio.Task[None]] = []
        self.on_tended: Callable[[], None] = lambda: None  # It is called about once a second.

    def follow(self) -> None:
        """Call it when the log or the roster has changed."""
        if not self._tasks and (self._log.with_orders or self._log.origins or self._run_state.monitors.revision):
            self._tasks = [
                keep_running("finishing records", self.collector.keep_finishing),
                keep_running("recalling records", self._recall),
                keep_running("finishing earlier records", self.leftovers.keep_finishing),
                keep_running("recalling earlier records", self._recall_earlier),
                keep_running("testing alarms", self._alarms.keep_watching),
                keep_running("copying records", self._tend),
                keep_running("noting the run's steps", self._keep_run_position),
            ]

    async def close(self) -> None:
        await self.collector.drain(_DRAIN_S)
        for task in self._tasks:
            task.cancel()
        if self._tasks:
            with suppress(Unavailable, TimeoutError):
                await asyncio.wait_for(self.run_position.note(self.collector.is_heard, True), _DRAIN_S)
        await self.copies.close()

    async def take_last_turns(self) -> None:
        """Raises Unavailable if they are still coming after a while."""
        try:
            if self._has_records:
                await asyncio.wait_for(self.collector.take_last_turns(self._hear_nodes), _LAST_TURNS_S_MAX)
        except TimeoutError:
            raise Unavailable("the gateway is still fetching the last attempt's records from the nodes") from None
        if self._tasks:
            with suppress(Unavailable):
                await self.run_position.note(self.collector.is_heard, True)

    async def catch_up_with(self, ranks: tree.CatchUp) -> int:
        """Store a branch's rows, and test its alarms, up to where its ranks wait. Returns the newest firing's index."""
        run_state, book = self._run_state, self.book
        try:
            async with asyncio.timeout(_HOLD_S):
                while not (run_state.is_whole and run_state.attempt == ranks.attempt):
                    await asyncio.sleep(_SOON_S)
            async with asyncio.timeout(LAST_TURNS_S + _HOLD_S):
                await self.collector.take_until(ranks.turns)
                await book.follow_log()
                while set(ranks.alarms).difference([it.index for named in book.by_name.values() for it in named]):
                    await asyncio.sleep(_SOON_S)  # The outcome of that alarm's command has yet to be saved.
                    await book.follow_log()
        except TimeoutError:
            raise Unavailable("the nodes have yet to send all the branch's records and outcomes") from None
        if self.copies.unwritten:
            await self.copies.here(bool)
            if self.copies.problem:
                raise Unavailable(self.copies.problem)
        return await self._alarms.test_for_branch(ranks.attempt, ranks.step)

    def unsaved(self) -> dict[str, str]:
        """As `Status.unsaved`."""
        run_state = self._run_state
        if self.copies.problem and self.copies.unwritten:
            return {"the records": self.copies.problem}
        is_due = self._has_records and run_state.published and self._collected != (run_state.attempt, run_state.heard)
        if not is_due and self._lacks_offered:
            is_stalled = self.collector.idle_s > LAST_TURNS_S
            return {"the records": "the nodes hold more, and have not sent it" if is_stalled else ""}
        return {"the records": ""} if is_due else {}

    def shared(self) -> dict[int, int]:
        """As `Collector.shared`."""
        live, earlier = self.collector.shared(), self.leftovers.shared()
        return live | {attempt: max(end, live.get(attempt, 0)) for attempt, end in earlier.items()}

    def leaving_out(self) -> list[int]:
        """The records whose last due steps the budget has left out."""
        return [index for index, why in self._finisher.lacks.items() if why == LEFT_OUT]

    def problems(self) -> list[str]:
        run_state = self._run_state
        is_cut_off = run_state.settled and run_state.published and not (run_state.is_whole or self._log.sealed)
        general = "not every rank is heard" if is_cut_off or self.collector.stalled_s > _STALLED_S else ""
        alarms: dict[str, list[str]] = {}
        stopped = {it.index: it for it in run_state.monitors.live.values() if it.problem and not it.state}
        for alarm in [it for it in self._alarms.armed() if it.index not in stopped]:
            own = self._alarms.trouble(alarm) or self._finisher.lacks.get(alarm.index, "")
            if why := self.copies.failure or general or own:
                alarms.setdefault(why, []).append(repr(alarm.command.args["name"]))
        records: dict[str, list[str]] = {}
        for record in self.book.in_force(RECORD) if self._finisher.lacks else ():
            if record.index not in stopped and (why := self._finisher.lacks.get(record.index, "")):
                records.setdefault(why, []).append(repr(record.command.args["name"]))
        return [
            *filter(None, [self.copies.problem, self._backlog_problem()]),
            *sorted([f"the {NOUNS[it.kind]} {it.name!r}: {it.problem}" for it in stopped.values()])[:8],
            *[f"{_named(ALARM, names, len(names))} can't be tested: {why}" for why, names in alarms.items()],
            *[f"{_named(RECORD, names, _NAMED_MAX)} can't be kept: {why}" for why, names in records.items()][:8],
        ]

    def _backlog_problem(self) -> str:
        count = self.collector.backlog
        return f"{count} steps of records and alarms wait on the nodes to be stored" if count >= _BACKLOG_MIN else ""

    async def answer(self, request: api.ReadSeries | api.ReadRecorded | api.ListAlarms) -> api.Response:
        await self._catch_up()
        reach = self.run_position.reach(self.collector.is_heard, self._finisher.answered)
        await self.collector.drain(min(_DRAIN_S, request.timeout_s / 2))
        await self.book.follow_log()
        if isinstance(request, api.ListAlarms):
            log = self._log
            has_ended = log.sealed or (reach.has_ended and reach.attempt > log.last_old_attempt * bool(log.branch))
            listed = [(it, self._subject(reach, it)) for it in self.book.in_force(ALARM, request.seen.index)]
            alarms = await self._alarms.describe(listed, has_ended)
            step = min(max([it.step for it in alarms if it.step is not None], default=-1), self._run_state.reached)
            return api.AlarmList(request.id, alarms, api.Seen(self._run_state.attempt, step))
        placed, earlier = self._find(request)
        subject, args = self._subject(reach, placed), placed.command.args
        if isinstance(request, api.ReadSeries) and (attempt := request.attempt) is not None:
            if not 0 < attempt <= self._log.attempt:
                raise BadRequest(f"the run has had the attempts 1 to {self._log.attempt}, not {attempt}")
            owed = subject.owed if attempt == reach.attempt else Owed()  # Nothing says how far an earlier one came.
            subject = subject._replace(lineage=self.run_position.lineage_of(attempt, attempt), owed=owed)
        question = api.Question(args["object"], args["view"], args["args"])
        async with self._reading:
            if isinstance(request, api.ReadRecorded):
                reply = await self.copies.read(lambda store: series.read_reply(store, subject, request))
                return api.Recorded(request.id, reply, question, await self._spec_of(question.object))
            found, newest = await self.copies.read(lambda store: series.read_series(store, subject, request))
        found.newest = api.Recorded(0, newest, question, await self._spec_of(question.object)) if newest else None
        found.earlier = earlier
        if question.view == "probe" and isinstance(at := question.args.get("at"), dict):
            found.columns = tuple(at)
        return found

    async def read_book(self) -> Book:
        """With all that the log has now."""
        await self._catch_up()
        await self.book.follow_log()
        return self.book

    async def reach(self) -> Reach:
        """The newest step that the monitors may have been given."""
        run_state = self._run_state
        if run_state.is_current and not run_state.vitals.paused:
            return Reach(run_state.attempt, run_state.step, run_state.time, run_state.is_idle, run_state.vitals.ended)
        await self.run_position.load()
        reach = self.run_position.reach(self.collector.is_heard, self._finisher.answered)
        is_known = run_state.is_current or reach.has_ended or self.run_position.saw_the_end
        return reach if is_known else Reach(reach.attempt, STEP_MAX, TIME_MAX)

    async def newest_named(self, name: str) -> Monitor | None:
        """By the ranks' list or, with no ranks, by what this gateway has read of the log."""
        if self._run_state.published:
            return self.run_position.monitors.live.get(name) or self.run_position.monitors.ended.get(name)
        await self.book.follow_log()
        live, ended = self.book.listed(0)
        return next((it for it in (*live, *ended[::-1]) if it.name == name), None)

    @property
    def _has_records(self) -> bool:
        """The book may be half a second behind the log, and a restored log may lack some."""
        return bool(self._log.with_orders) or any(map(self.book.kept_views, self.book.by_name))

    @property
    def _knows_as_much_as_ranks(self) -> bool:
        """If so, nothing that this gateway has yet to read from the log can bear on the past."""
        log, run_state = self._log, self._run_state
        is_placed = run_state.applied <= log.head and not any(
            [log.saved < it <= run_state.applied for it in log.with_orders[-BACKLOG_MAX:]]
        )
        return run_state.is_whole and not log.is_unread and run_state.attempt == log.attempt and is_placed

    async def _catch_up(self) -> None:
        log = self._log
        try:
            async with asyncio.timeout(_LOG_S if self._knows_as_much_as_ranks else None):
                await log.refresh()
        except (Unavailable, TimeoutError) as error:
            if not self._knows_as_much_as_ranks:
                raise Unavailable(str(error) or "the command log can't be read") from None
        if not self._run_state.is_whole and self.copies.exists:
            await self.run_position.load()

    def _find(self, request: api.ReadSeries | api.ReadRecorded) -> tuple[Placed, list[int]]:
        if not (named := self.book.kept_views(request.name)):
            names = list(filter(self.book.kept_views, self.book.by_name))
            raise BadRequest(f"there is no record named {brief(request.name)}; {offer('records', names)}")
        if isinstance(request, api.ReadSeries):
            return self.choose(named, request.order, request.until_step, None)
        return self.choose(named, request.order, request.at_step, request.at_time)

    def choose(
        self, named: list[Placed], order: int | None, step: int | None, time: float | None
    ) -> tuple[Placed, list[int]]:
        """The one that is asked for, or else the newest of that name that had begun by then. With those before it."""
        indices, name = [it.index for it in named], named[0].command.args["name"]
        noun = NOUNS[TRACK if named[-1].command.name == TRACK else RECORD]
        if order is not None and order not in indices:
            raise BadRequest(f"the {noun}s named {name!r} are the monitors {indices[-8:]}, not {order}")
        begun = [it for it in named if (step is None or it.step <= step) and (time is None or not it.time > time)]
        if not order and len(begun) > 1 and not self.book.counts(begun[-1].index, begun[-1].step):
            raise Unavailable(
                f"the resumed run has yet to reach step {begun[-1].step}, where the newest {noun} named "
                f"{name!r} begins; wait for that, or give one of the monitors {indices[-8:]} as order"
            )
        at = indices.index(order or (begun or named[:1])[-1].index)
        return named[at], indices[:at]

    def _subject(self, reach: Reach, placed: Placed) -> series.Subject:
        args, last, time = placed.command.args, reach.step, reach.time
        ends = [self._alarms.firing(placed).get("step"), placed.ended_step and placed.ended_step - 1]
        if (end := min([it for it in ends if it is not None], default=last)) < last:
            last, time = end, math.nan
        is_short = reach.has_stopped or self._finisher.lacks.get(placed.index) == LEFT_OUT or bool(placed.ended_by)
        often = args.get("every", 1), args.get("every_time", 0.0)
        stopped = self.run_position.stopped(placed.index)
        if stopped and ends[0] is None:
            last = max(last, stopped.stopped_step or 0)
        owed = Owed(last, *often, placed.time, time, reach.is_heard and not stopped, is_short)
        return series.Subject(args["name"], placed.index, placed.step, self.run_position.lineage, owed)

    async def _spec_of(self, name: str) -> ObjectSpec:
        """A reply needs its object's declaration, which may have outlived the object and the ranks."""
        if spec := self._run_state.specs.get(name) or self._finisher.specs.get(name):
            return spec
        if note := await self.get(f"object/{name}"):
            return codec.decoder(ObjectSpec).decode(note.data)
        if spec := next((it for it in self.run_position.objects if it.name == name), None):
            return spec
        raise Unavailable(f"this gateway has not heard how {name!r} is declared")

    async def _recall(self) -> None:
        with suppress(Unavailable, TimeoutError):  # What a gateway's disk has need not come from the nodes.
            await self.copies.here(bool)
            await asyncio.wait_for(self.copies.catch_up(), _TEND_S)
        await self.collector.keep_recalling()

    def _whole_offers(self) -> list[tree.Offer]:
        """The attempts of which every rank's node is within reach."""
        return [it for it in self._children.offers() if bits.unpack(it.ranks).bit_count() == it.size]

    @property
    def _lacks_offered(self) -> bool:
        """Whether the nodes hold more of the attempt that has just ended. No time limit can tell that."""
        attempt = self._run_state.attempt
        return any(
            [it.attempt == attempt and self.collector.settled < (attempt, it.end) for it in self._whole_offers()]
        )

    @property
    def _are_ranks_gone(self) -> bool:
        return self._run_state.has_no_ranks and not self._run_state.heard

    def _offers(self) -> list[tree.Offer]:
        """The earlier attempts that have yet to be recalled. All are earlier if no node has a rank."""
        own = math.inf if self._are_ranks_gone else self._run_state.attempt
        return [it for it in self._whole_offers() if it.end > self._taken.get(it.attempt, 0) and it.attempt < own]

    def _settled(self) -> tuple[int, int]:
        """An attempt and a turn, before which alarms wait for nothing more. After an outage, offers may yet come."""
        offered, is_early = {it.attempt for it in self._offers()}, self._clock() < self._cut_off_at + RETURN_S
        earlier = [
            at for at, _ in self.run_position.lineage[:-1] if at in offered or (is_early and at not in self._taken)
        ]
        return min([self.collector.settled, *[(attempt, 0) for attempt in earlier]])

    async def _recall_earlier(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_S)
            if not self._run_state.is_whole:
                self._cut_off_at = self._clock()
                if not (self._are_ranks_gone and self._offers()):
                    continue
                with suppress(Unavailable):  # With no ranks, only the store says how their objects were declared.
                    await self.run_position.load()
            for it in self._offers() if self._has_records else ():
                if await self.leftovers.take_offer(it):
                    self._taken[it.attempt] = it.end
                    await self._alarms.test_anew()

    async def _keep_run_position(self) -> None:
        run_state = self._run_state
        while True:
            await asyncio.sleep(_LOOK_S)
            with suppress(Unavailable):
                if not (run_state.vitals.ended or run_state.dead):
                    await self.run_position.note(self.collector.is_heard, False)
                elif (heard := (run_state.attempt, run_state.heard)) != self._collected or self._lacks_offered:
                    await self.take_last_turns()
                    self._collected = heard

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
            self.on_tended()


def _named(noun: str, names: list[str], most: int) -> str:
    others = f" and {len(names) - most} more" if len(names) > most else ""
    return f"the {noun}{'s' * (len(names) > 1)} {', '.join(names[:most])}{others}"

"""The command log, as one gateway sees it: a replicated state machine over a Store.

One task does all the work, in rounds. A round decides the waiting requests against the state (rules.py), and
offers the result to the store as the next record. If another gateway took that position first, the round applies
that gateway's record and decides again. Answers leave only after the store has returned the record, so an ack
always follows the sync. Requests that arrive during a round share the next one.

A lost race costs a sync. So while the disks are slow, gateways send their commands and outcomes to one of them, as
*forwarded writes*. The sender keeps each in its queue, and answers it once the log shows it to be a repeat. If that
takes too long, it writes the request itself. So nothing rests on which gateway writes, or on a forwarded write's
arrival.

Nothing here uses a thread, a wall clock or randomness, so it runs unchanged in virtual time.
"""

from __future__ import annotations

import asyncio
import inspect
import logging
import secrets
from bisect import bisect_right
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livesteer.log import resume
from livesteer.log.acting import Move
from livesteer.log.committed import Committed, snapshot_state
from livesteer.log.conflicts import ENTRIES_MAX, Guard
from livesteer.log.footprints import summary_of
from livesteer.log.history import outcome_bytes
from livesteer.log.index import Index
from livesteer.log.records import EPOCHS, Damaged, Refusal, tag_of
from livesteer.log.rules import MESSAGE_CHARS_MAX, Draft, Refused, Submission, answer_to, clip
from livesteer.log.state import State
from livesteer.log.store import SLOW_SYNC_S, RefusedStore, Store, cancel
from livesteer.model.cluster import Restore, Topology
from livesteer.model.entries import ENTRY_BYTES_MAX, GROUP, SCHEDULE, Checkpoint, Command, Outcome, Progress
from livesteer.model.errors import SteeringError, Unavailable

if TYPE_CHECKING:
    from livesteer.log.marker import Marker

QUEUE_MAX = 16_384
QUEUE_BYTES_MAX = 32 << 20
LOOKUPS_MAX = 1024
BATCH_BYTES_MAX = 384 << 10  # With one more request, and the forks, this is still well under etcd's 1.5 MiB.
POLL_S = 0.25
PATIENCE_S = 5.0  # A batch that keeps losing its position to other gateways is tried for so long.
LOSSES_BEFORE_CLAIM = 2
CLAIM_S = 0.1  # A gateway that has claimed a turn is waited for at most so long.
FORWARDED_WRITE_S, FORWARDED_WRITE_SYNCS = (
    0.2,
    6,
)  # A forwarded write is waited for so many seconds, plus the time of so many syncs.

Answered = Callable[[asyncio.Future[Any]], None]
logger = logging.getLogger(__name__)


class FastPath(Protocol):
    def send(self, forwarded_write: bytes) -> bool:
        """Whether it has gone to a gateway, which gives it to `run_forwarded_write`."""

    def missed(self) -> None: ...


class _Submit(Struct, array_like=True, tag=True):
    client: str
    born: int
    seq: int
    digest: bytes
    body: bytes | None
    refusal: Refusal | None
    kinds: frozenset[str]
    guard: Guard | None

    @classmethod
    def of(cls, it: Submission) -> _Submit:
        refusal = Refusal(it.refusal.code, clip(it.refusal.message), it.refusal.retry_after_s) if it.refusal else None
        return cls(it.client, int(it.born), it.seq, it.digest, it.body, refusal, it.kinds, it.guard)


class _Save(Struct, array_like=True, tag=True):
    attempt: int
    outcomes: list[Outcome]


_decode_forwarded_write = msgspec.msgpack.Decoder(_Submit | _Save).decode


class _Request(Struct):
    decide: Callable[[Draft], Any]
    size: int
    future: asyncio.Future[Any]
    alone: bool = False  # True if it reads stored history, so that no other request may come before it in its record.
    answered: Answered | None = None
    forwarded_write_until: float = 0.0  # The request is left to another gateway until then.

    def settle(self, answer: Any) -> None:
        if not self.future.done():
            (self.future.set_exception if isinstance(answer, Exception) else self.future.set_result)(answer)
        if self.answered:
            _call(self.answered, self.future)


def _call(listener: Callable[..., None], *args: Any) -> None:
    try:
        listener(*args)
    except Exception:
        logger.exception("the command log's listener failed")


class CommandLog(Committed):
    """Requests are queued in call order, and are carried out even if their futures are cancelled.

    Unavailable always leaves a request's fate open, and every request is safe to repeat.
    """

    def __init__(self, store: Store, state: State, run_id: str, writer: int) -> None:
        super().__init__(store, state, run_id)
        self.store = store
        self.run_id = run_id
        self.index = Index(store, self._history)
        self.on_change: Callable[[], None] = lambda: None
        self.problem = ""  # It says why the last round failed, if it did.
        self.refusal = ""  # It says why every request fails, if the store was not opened or the log has ended.
        self.has_ended = False  # True if another log has succeeded it. It is whole, and can only be read.
        self.marker: Marker | None = None  # The log owns any marker that it is given.
        self.fast_path: FastPath | None = None
        self.conflicts = 0  # So many rounds have been lost to another gateway.
        self._writer = writer
        self._loop = asyncio.get_running_loop()
        self._queue: deque[_Request] = deque()
        self._queue_bytes = 0
        self._wake = asyncio.Event()
        self._heard = 0  # This is the highest position that the store's watch has named.
        self._written: dict[int, int] = {}  # Each writer has its last position here.
        self._claims: dict[int, float] = {}  # These writers want a turn, and each is waited for until its time.
        self._lookups: set[asyncio.Task[None]] = set()  # These tasks read old parts of the log for submissions.
        self._searching: dict[str, asyncio.Task[Any]] = {}  # A client's next command waits for this one of them.
        self._archiver: asyncio.Task[None] | None = None
        self._looking = asyncio.Semaphore(2)
        self._vet: Callable[[], Awaitable[None]] | None = None  # It is set until the store has been read.
        self._worker: asyncio.Task[None] | None = None
        self._snapshotter: asyncio.Task[None] | None = None

    @classmethod
    async def open(cls, store: Store, run_id: str, writer: int = 0) -> CommandLog:
        """Reads the whole store. The log then owns it. `writer` tells gateways apart."""
        log = await cls._read(store, run_id, writer)
        store.watch(log._hear)
        log._worker = asyncio.create_task(log._work())
        return log

    @classmethod
    def open_later(
        cls, store: Store, run_id: str, writer: int, why: str, vet: Callable[[], Awaitable[None]]
    ) -> CommandLog:
        """For a shared store that is down. It shows nothing and fails every request, until `vet` has passed."""
        log = cls(store, State.empty(run_id), run_id, writer)
        log.problem = why
        log._vet = vet
        log._worker = asyncio.create_task(log._work())
        store.watch(log._hear)
        return log

    @classmethod
    async def _read(cls, store: Store, run_id: str, writer: int) -> CommandLog:
        log = cls(store, await snapshot_state(store, run_id), run_id, writer)
        try:
            await log._catch_up()
        except BaseException:
            await cancel(log._snapshotter)
            raise
        return log

    @classmethod
    def refused(cls, run_id: str, why: str) -> CommandLog:
        """A log that fails every request, for a gateway that can still answer queries and say what is wrong."""
        log = cls(RefusedStore(why), State.empty(run_id), run_id, 0)
        log.refusal = why
        return log

    def end(self, why: str) -> None:
        self.refusal, self.has_ended = why, True

    async def close(self) -> None:
        worker, self._worker = self._worker, None
        await cancel(worker, self._snapshotter, self._archiver, *self._lookups)
        self._fail_queue("the command log is closed")
        await self.store.close()
        marker, self.marker = self.marker, None
        if marker:
            await marker.close()

    @property
    def is_unread(self) -> bool:
        return self._vet is not None

    def keep_archive(self, path: Path) -> None:
        """From now on, old entries are found through an archive in this file."""

        async def keep() -> None:
            while self.is_unread:
                await asyncio.sleep(POLL_S)
            await self.index.keep_archive(path)

        self._archiver = None if self.refusal else asyncio.create_task(keep())

    def acting(self, time: float) -> list[Move]:
        """The schedules and forcings that are acting once the run has reached this model time."""
        acting = self._state.acting
        lost = [Move(it, SCHEDULE, "") for it in self.scheduled if it <= self.last_lost and not acting.cancellable(it)]
        return acting.listed(time, self._state.outcome_of) + lost  # Of those, a restored log knows only that they wait.

    @property
    def with_monitors(self) -> list[int]:
        """The entries that may begin, fire or end a monitor, in order."""
        return self._state.acting.with_monitors

    def monitors_after(self, index: int) -> list[tuple[int, Command]]:
        """The later commands that may begin or end a monitor, without their arrays, as far as they are in memory."""
        indices = self.with_monitors[bisect_right(self.with_monitors, index) :]
        found = [(it.index, summary_of(it.body).command) for it in self._history.recent(indices)]
        return [it for it in found if it[1].name != GROUP and it[0] not in self._state.control.skipped]

    def submit(self, submission: Submission, answered: Answered | None = None) -> asyncio.Future[int]:
        """Gives the entry's index. Raises Refused if that is final, and Unavailable if the fate is open.

        `answered` gets the future as soon as it is done, before `on_change` and whatever else the loop has to do.
        """
        known = self._state.clients.get(submission.client)
        if known and known.has_shed(submission.seq) and self._worker and len(self._lookups) < LOOKUPS_MAX:
            return self._aside(self._look_up(replace(submission, body=None), known.position), answered)
        is_new = not self.has_answered(submission.client, submission.seq)
        if not (is_new and self._worker and (self._is_far(submission.guard) or submission.client in self._searching)):
            return self._submit(submission, answered, True)
        if len(self._lookups) >= LOOKUPS_MAX:
            return self._enqueue(lambda draft: None, size=2 * QUEUE_BYTES_MAX, answered=answered)  # It finds no room.
        search = asyncio.create_task(self._search_and_submit(submission, self._searching.get(submission.client)))
        self._searching[submission.client] = search

        async def answer() -> int:
            return await (await search)

        return self._aside(answer(), answered)

    def _has_requests(self) -> bool:
        return bool(self._queue)

    def _is_far(self, guard: Guard | None) -> bool:
        """Whether to search for its conflicts in a round would hold up the others in it."""
        if not guard or guard.based_on is None or len(guard.found) >= ENTRIES_MAX:
            return False
        return not self.index.is_near(guard.based_on)

    async def _search_and_submit(self, submission: Submission, before: asyncio.Task[Any] | None) -> asyncio.Future[int]:
        """An entry never changes, so the round need only search those that have come since."""
        try:
            if before:
                await asyncio.wait([before])
            while submission.body and (guard := submission.guard) and self._is_far(guard):
                search, head, skipped = guard.search(submission.body), self.head, self._state.control.skipped
                count = ENTRIES_MAX - len(guard.found) + len(skipped)
                found = await self.index.find(search, guard.based_on or 0, head + 1, count, False, self._has_requests)
                found = [it for it in found if it not in skipped][:ENTRIES_MAX]
                submission = replace(submission, guard=replace(guard, based_on=head, found=(*guard.found, *found)))
            return self._submit(submission, None, True)
        finally:
            if self._searching.get(submission.client) is asyncio.current_task():
                del self._searching[submission.client]

    def _submit(self, submission: Submission, answered: Answered | None, may_forward: bool) -> asyncio.Future[int]:
        forwarded_write = _Submit.of(submission) if may_forward and self._sends_forwarded_writes else None
        refusal = submission.refusal
        size = 4 * min(len(refusal.message), MESSAGE_CHARS_MAX) if refusal else len(submission.body or b"")
        size = min(size, ENTRY_BYTES_MAX) + len(submission.client) + 128
        return self._enqueue(
            lambda draft: draft.submit(submission), size, answered=answered, forwarded_write=forwarded_write
        )

    @property
    def _sends_forwarded_writes(self) -> bool:
        return self.fast_path is not None and self.store.commit_s > SLOW_SYNC_S

    def run_forwarded_write(self, data: bytes) -> None:
        it = _decode_forwarded_write(data)
        if isinstance(it, _Save):
            size = sum(map(outcome_bytes, it.outcomes))
            done = self._enqueue(lambda draft: draft.save(it.attempt, it.outcomes), size, reserved=True)
        else:
            submission = Submission(
                it.client, it.born, it.seq, it.digest, it.body, it.refusal, list, it.kinds, it.guard
            )
            done = self._submit(submission, None, False)
        done.add_done_callback(asyncio.Future.exception)

    async def _look_up(self, submission: Submission, last: int) -> int:
        """An answer never changes, so this holds up no round."""
        async with self._looking:
            return answer_to(submission, await self._history.answer(submission.client, submission.seq, last))

    def _aside(self, work: Coroutine[Any, Any, int], answered: Answered | None) -> asyncio.Future[int]:
        """Answers a request by work that is done outside the rounds."""
        request = _Request(lambda draft: None, 0, self._loop.create_future(), answered=answered)

        def settle(task: asyncio.Task[Any]) -> None:
            self._lookups.discard(task)
            closed = Unavailable("the command log is closed")
            request.settle(closed if task.cancelled() else task.exception() or task.result())

        task: asyncio.Task[Any] = asyncio.create_task(work)
        task.add_done_callback(settle)
        self._lookups.add(task)
        return request.future

    async def save_outcomes(self, attempt: int, outcomes: Sequence[Outcome]) -> int:
        """Saves those that extend the saved prefix, and returns its length. BadRequest for another attempt's."""
        batch: list[Outcome] = []
        size = 0
        for outcome in sorted(outcomes, key=lambda outcome: outcome.index):
            if size >= ENTRY_BYTES_MAX:
                await self._save(attempt, batch, size)
                batch = []
                size = 0
            batch.append(replace(outcome, error=clip(outcome.error)))
            size += outcome_bytes(batch[-1])
        return await self._save(attempt, batch, size)

    def _save(self, attempt: int, outcomes: list[Outcome], size: int) -> asyncio.Future[int]:
        forwarded_write = _Save(attempt, outcomes) if self._sends_forwarded_writes else None
        return self._enqueue(
            lambda draft: draft.save(attempt, outcomes), size, reserved=True, forwarded_write=forwarded_write
        )

    async def begin_attempt(
        self, nonce: str, progress: Progress | None, after: int = 0, reached: int = -1, begun: int = 0
    ) -> int:
        """Fences off earlier attempts and returns the new one's number; see resume.py. Repeats share a nonce.

        With `after`, it returns 0 and changes nothing unless that is still the newest attempt.
        The number is greater than `begun`, since records and tracks outlive a log that has gone back, and go by it.
        """

        async def decide(draft: Draft) -> int:
            if after and draft.control.attempt != after and clip(nonce) not in draft.control.nonces:
                return 0
            if begun > (before := draft.control).attempt and clip(nonce) not in before.nonces:
                draft.control = replace(before, attempt=begun, nonces=())
            try:
                return await resume.begin_attempt(draft, self._history, clip(nonce), progress, reached)
            except SteeringError:
                draft.control = before
                raise

        return await self._enqueue(decide, alone=True, reserved=True)

    async def note_decided(self, attempt: int, index: int) -> None:
        await self._enqueue(lambda draft: draft.note_decided(attempt, index), reserved=True)

    async def list_checkpoints(self, attempt: int, checkpoints: Sequence[Checkpoint]) -> None:
        await self._enqueue(lambda draft: draft.list_checkpoints(attempt, checkpoints), reserved=True)

    async def seal(self, attempt: int, step: int | None = None) -> int:
        """Refuses later commands, until another attempt begins. Returns the last index."""
        return await self._enqueue(lambda draft: draft.seal(attempt, step), reserved=True)

    async def set_budget(self, budget: float, after: int | None = None, over: str = "") -> bool:
        """With `after`, only if there have been just so many changes. Returns whether it was set."""
        return await self._enqueue(lambda draft: draft.set_budget(budget, after, over))

    async def revoke(self, digests: frozenset[str]) -> None:
        """Returns once the log holds that the tokens with these digests are revoked."""
        if not digests <= self.revoked:
            await self._enqueue(lambda draft: draft.revoke(digests), reserved=True)

    async def set_topology(self, topology: Topology) -> Topology:
        """Returns the one that stands, which is the first to be offered for each version."""
        return await self._enqueue(lambda draft: draft.set_topology(topology), alone=True, reserved=True)

    async def begin_epoch(self, attempt: int, others: Sequence[Restore] = ()) -> Restore:
        """Makes a copy of a backup the start of a log. The run is known to have had this attempt, and those restores.

        A count would repeat if the run's folder had gone back too, so the epoch's name is drawn at random.
        """
        taken = {*self._state.control.epochs, *(it.epoch for it in others)}
        epoch = secrets.choice([it for it in range(EPOCHS) if it not in taken])
        await self._enqueue(lambda draft: draft.begin_epoch(epoch, attempt))
        await cancel(self._snapshotter)
        await self.store.save_snapshot(self.position, self._state.snapshot())
        number = 1 + max([it.number for it in others], default=0)
        return Restore(number, epoch, self.position, self._state.crc or 0, self.head)

    async def refresh(self, reserved: bool = False) -> None:
        """Returns once the state holds everything that any gateway had committed before the call."""
        if not self.has_ended:
            await self._enqueue(lambda draft: None, reserved=reserved)

    def _enqueue(
        self,
        decide: Callable[[Draft], Any],
        size: int = 0,
        alone: bool = False,
        reserved: bool = False,
        answered: Answered | None = None,
        forwarded_write: Struct | None = None,
    ) -> asyncio.Future[Any]:
        """The run's own requests are `reserved`: they have room that clients can't fill."""
        request = _Request(decide, size, self._loop.create_future(), alone, answered)
        room = 1.25 if reserved else 1
        if self._worker is None or self.refusal:
            request.settle(Unavailable(self.refusal or "the command log is closed"))
        elif len(self._queue) >= room * QUEUE_MAX or self._queue_bytes + size > room * QUEUE_BYTES_MAX:
            request.settle(Unavailable("too many requests are waiting for the command log; try again"))
        else:
            if forwarded_write and self.fast_path and self.fast_path.send(msgspec.msgpack.encode(forwarded_write)):
                request.forwarded_write_until = (
                    self._loop.time() + FORWARDED_WRITE_S + FORWARDED_WRITE_SYNCS * self.store.commit_s
                )
            self._queue.append(request)
            self._queue_bytes += size
            self._wake.set()
        return request.future

    def _hear(self, position: int, claimant: int | None) -> None:
        if claimant is not None and claimant != self._writer and self._written.get(claimant, 0) <= position:
            self._claims[claimant] = self._loop.time() + CLAIM_S
        if position > self.position:
            self._heard = position
            self._wake.set()

    async def _work(self) -> None:
        while True:
            if not self._queue and self._heard <= self.position:
                await self._sleep(POLL_S if self.store.shared else None)
            try:
                if self._vet:
                    await self._vet()
                    self._adopt(await self._read(self.store, self.run_id, self._writer))
                if self._queue:
                    await (self._follow_forwarded_writes() if self._queue[0].forwarded_write_until else self._commit())
                else:
                    await self._catch_up()
                    if self.marker:  # The gateway that acked these records may be lost with its marks.
                        await self.marker.advance(self.position, self._state.link, self.head)
                self.problem = ""
            except Exception as error:
                if self.problem != str(error):
                    logger.error("command log: %s", error, exc_info=not isinstance(error, SteeringError))
                self.problem = str(error)
                self._heard = 0
                self._fail_queue(self.problem)

    def _adopt(self, read: CommandLog) -> None:
        self._state = read._state
        self._history = read._history
        self.index = read.index
        self._written = read._written
        self._snapshotter = read._snapshotter
        self._vet = None
        _call(self.on_change)

    async def _sleep(self, timeout_s: float | None) -> None:
        self._wake.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._wake.wait()

    async def _follow_forwarded_writes(self) -> None:
        """Answers those at the front of the queue that the log now holds, or waits for the first."""
        if self._heard > self.position:
            await self._catch_up()
        if answers := self._answers_to_forwarded_writes():
            if self.marker:
                await self.marker.advance(self.position, self._state.link, self.head)
            return self._apply([], answers)
        if not (until := self._queue[0].forwarded_write_until) or self._heard > self.position:
            return
        if (left_s := until - self._loop.time()) > 1e-4:
            return await self._sleep(left_s)
        await self._catch_up()  # The watch may have missed it.
        if not self._answers_to_forwarded_writes() and self.fast_path:
            self.fast_path.missed()
            for request in self._queue:
                request.forwarded_write_until = 0.0

    def _answers_to_forwarded_writes(self) -> list[Any]:
        answers = []
        draft = Draft(self._state, self.index)
        for request in takewhile(lambda it: it.forwarded_write_until, self._queue):
            try:
                answer = request.decide(draft)
            except Refused as refusal:
                answer = refusal
            except SteeringError:  # The error stands only if the state is the newest, as a round finds out.
                request.forwarded_write_until = 0.0
                break
            if not draft.is_empty:
                break
            answers.append(answer)
        return answers

    async def _give_way(self) -> None:
        """Catches up with what the watch has told, and lets the gateways that have claimed a turn go first."""
        deadline = max(self._claims.values(), default=0.0)
        waited_for = set(self._claims)
        while True:
            if self._heard > self.position:
                await self._catch_up()
            left_s = deadline - self._loop.time()
            if waited_for.isdisjoint(self._claims) or left_s < 1e-4:
                break
            if self._heard <= self.position:
                await self._sleep(left_s)
        now = self._loop.time() + 1e-4
        self._claims = {writer: until for writer, until in self._claims.items() if until > now}

    async def _commit(self) -> None:
        """Answers the requests at the front of the queue.

        The winner of a round hears first, so under load it would win every round. A loser therefore claims a turn.
        """
        await self._give_way()
        deadline = self._loop.time() + PATIENCE_S
        losses = 0
        while self._loop.time() < deadline:
            if claiming := losses >= LOSSES_BEFORE_CLAIM:
                self.store.claim(self.position, self._writer)
            draft = Draft(self._state, self.index)
            answers = await self._decide(draft)
            record = draft.record(self._writer, even_if_empty=claiming)  # Only a record ends a claim.
            if await self._offer(record, draft.head, answers):
                return
            self.conflicts += 1
            losses += 1
        raise Unavailable("other gateways are keeping the command log busy; try again")

    async def _decide(self, draft: Draft) -> list[Any]:
        answers: list[Any] = []
        size = 0
        while len(answers) < len(self._queue) and size < BATCH_BYTES_MAX:
            request = self._queue[len(answers)]
            if request.forwarded_write_until or (request.alone and answers):
                break
            try:
                answer = request.decide(draft)
                answers.append(await answer if inspect.iscoroutine(answer) else answer)
            except SteeringError as error:
                answers.append(error)
            size += BATCH_BYTES_MAX if request.alone else request.size
        return answers

    async def _offer(self, record: bytes | None, head: int, answers: list[Any]) -> bool:
        """Whether the draft that made `record` stands, and so has given its answers. Either way the state moves on."""
        if record is None:
            found = await self.store.read(self.position + 1)
        elif not (found := await self.store.append(self.position + 1, record, self._state.link)):
            raise Damaged(
                f"the command log's store no longer holds record {self.position}: it was lost or rolled back; "
                "restore it, or start a new run"
            )
        stands = found[0] == record if found else True
        if stands and self.marker:
            link = tag_of(record) if record else self._state.link
            await self.marker.advance(self.position + bool(record), link, head)
        self._apply(found, answers if stands else ())
        return stands

    async def _catch_up(self) -> None:
        heard, self._heard = self._heard, 0
        while found := await (self.store.glance if heard > self.position else self.store.read)(self.position + 1):
            self._apply(found)
            if self._worker and (self._queue or len(found) == 1):
                self._heard = max(self._heard, heard)
                return

    def _apply(self, found: list[bytes], answers: Sequence[Any] = ()) -> None:
        for stored in found:
            record, entries = self._state.apply(stored)
            self._history.add(entries, record.all_outcomes())
            self.index.add(entries)
            self._written[record.writer] = self.position
            self._claims.pop(record.writer, None)
            idle = self._snapshotter is None or self._snapshotter.done()
            # A snapshot that falls due while the log is being opened was never saved.
            owed = record.writer == self._writer or self._worker is None
            if self._state.unsnapped_bytes == 0 and owed and idle:
                self._snapshotter = asyncio.create_task(self._snapshot(self.position, self._state.snapshot()))
        for answer in answers:
            request = self._queue.popleft()
            self._queue_bytes -= request.size
            request.settle(answer)
        if found:
            _call(self.on_change)

    async def _snapshot(self, position: int, snapshot: bytes) -> None:
        try:
            await self.store.save_snapshot(position, snapshot)
        except SteeringError as error:
            logger.warning("command log: no snapshot at position %d: %s", position, error)

    def _fail_queue(self, why: str) -> None:
        while self._queue:
            self._queue.popleft().settle(Unavailable(why))
        self._queue_bytes = 0

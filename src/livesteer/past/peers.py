"""Keeps the gateways' copies of the past alike.

Nothing in a store ever changes, so to agree is to hold the same things. A read first takes what a majority of gateways
hold, and is answered only once a majority holds what it has read. So what one client has been shown is on a majority of
disks, and any later read finds it. Between reads, each gateway takes what it lacks from the others.

A store that is begun in mid-run may stand in for a lost one. So it counts towards the first of those majorities only
once it has taken all that was held by a majority of those that do count, or by all the others.
"""

from __future__ import annotations

import asyncio
import sqlite3
import zlib
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from msgspec import DecodeError
from msgspec.structs import replace

from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError, Unavailable
from livesteer.past.shelves import abridged
from livesteer.past.spans import Span
from livesteer.past.store import STEP_MAX, DiskFull, Store, lacking, path_of, reading_store
from livesteer.wire import codec, tree
from livesteer.wire.link import Link
from livesteer.wire.neighbour import Neighbour
from livesteer.wire.past import Holdings, Note, Parcel, Shelf, Traded, Turn, Version

T = TypeVar("T")
WRITE_S = 0.25  # the longest that a turn waits for the disk, if nobody reads it
UNWRITTEN_BYTES_MAX = 128 << 20
NOTE_BYTES_MAX = 32 << 20

_TURN_BYTES = 1024  # what Python takes for one, beside its results
_SILENCE_S = 5.0
_STRAGGLER_S = 0.5  # A read waits this much longer for a gateway beyond the majority, unless that was late last time.
_decoder = codec.decoder(Traded)


def first_lacking(holdings: Holdings, attempt: int, turns: list[Span]) -> int:
    """Of these turns. One that the store's limit has dropped is not lacking."""
    return lacking(holdings, Holdings({attempt: turns})).turns.get(attempt, [(STEP_MAX, 0)])[0][0]


class Peer:
    """Another gateway's store. One trade is under way at a time."""

    def __init__(self, cluster: Cluster, index: int) -> None:
        self.holdings = Holdings()  # as it last said
        self.is_late = False
        self.index = index
        self._neighbour = Neighbour(cluster, index, _decoder, _SILENCE_S)
        self._lock = asyncio.Lock()
        self._shelves: dict[int, Shelf] = {}  # those that it has last named and sent, by digest

    async def trade(self, wanted: Holdings, given: Parcel, begins_backup: bool = False) -> Parcel:
        async with self._lock:
            try:
                answer = await self._ask(wanted, given, begins_backup)
            except BaseException as error:
                self.holdings = Holdings()
                if isinstance(error, OSError | SteeringError):
                    raise Unavailable(f"gateway{self.index} can't be reached") from error
                raise
        self.holdings = answer.holdings
        if answer.trouble:
            raise Unavailable(f"gateway{self.index}: {answer.trouble}")
        if wanted and answer.parcel == Parcel() and lacking(answer.holdings, wanted):
            raise Unavailable(f"gateway{self.index} has lost what it held")
        return answer.parcel

    async def _ask(self, wanted: Holdings, given: Parcel, begins_backup: bool) -> Traded:
        """It asks again until it knows the notes of every shelf that the answer names."""
        first = last = await self._neighbour.ask(tree.Trade(wanted, given, begins_backup, list(self._shelves)))
        while not last.trouble:
            named = last.holdings.shelves
            shelves = {key: it if it.notes else self._shelves.get(it.digest, it) for key, it in named.items()}
            self._shelves = {it.digest: it for it in shelves.values() if it.notes}
            if len(self._shelves) == len(shelves):
                return Traded(replace(last.holdings, shelves=shelves), first.parcel)
            last = await self._neighbour.ask(tree.Trade(Holdings(), Parcel(), False, list(self._shelves)))
        return last

    def offers(self, ours: Holdings, theirs: Holdings) -> Holdings:
        """What to ask for, of what it once held. A newer note may say that those turns have been dropped since."""
        wanted = lacking(ours, theirs)
        return Holdings(wanted.turns, lacking(ours, self.holdings).notes) if wanted else wanted

    def close(self) -> None:
        self._neighbour.close()


class Copies:
    """This gateway's store, and the others'. No file or thread exists until it is used."""

    def __init__(self, cluster: Cluster, index: int, folder: Path, is_from_start: bool) -> None:
        """`is_from_start` says that the run has recorded nothing yet."""
        self._is_from_start = is_from_start
        self.folder = folder  # of the gateway's data
        self.holdings = Holdings()  # on this disk
        self.problem = ""  # why nothing more can be kept
        self.failure = ""  # the same, unless all that is wrong is a lack of room
        self.is_urgent: Callable[[], bool] = lambda: False  # whether an alarm needs each new turn, kept or not
        self.needed_from = STEP_MAX, 0  # An alarm may have yet to be tested from this attempt and turn on.
        self.seed: Path | None = None  # the backup that the run has been restored from
        self._path, self._bytes_max = path_of(folder, cluster.log_id, index), cluster.store_bytes
        self._was_there = self._path.exists()  # Only this object's own thread makes it later.
        self._peers = [Peer(cluster, it) for it in range(len(cluster.gateways)) if it != index]
        self._loop = asyncio.get_running_loop()
        self._thread: DiskThread | None = None
        self._store: Store | None = None
        self._is_seeded = False
        self._unwritten: dict[tuple[int, int], tuple[Turn, int]] = {}  # by attempt and number, with its size
        self._unwritten_bytes = 0
        self._writer: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for peer in self._peers:
            peer.close()
        if self._thread:
            with suppress(Unavailable, TimeoutError):
                await asyncio.wait_for(self.here(Store.close), _SILENCE_S)
            self._thread.end()

    @property
    def exists(self) -> bool:
        return bool(self._thread or self.seed) or self._was_there

    @property
    def unwritten(self) -> list[Turn]:
        return [it for it, _ in self._unwritten.values()]

    def add(self, turn: Turn, size: int) -> bool:
        """False if the disk is too far behind. If it has failed and turns are urgent, the oldest make way."""
        size += _TURN_BYTES
        while self._unwritten and self._unwritten_bytes + size > UNWRITTEN_BYTES_MAX:
            if not (self.problem and self.is_urgent()):
                return False
            self._let_go(next(iter(self._unwritten)))
        self._let_go((turn.attempt, turn.number))
        self._unwritten[turn.attempt, turn.number] = turn, size
        self._unwritten_bytes += size
        if not self._writer or self._writer.done():
            self._writer = self._spawn(self._write())
        return True

    async def here(self, work: Callable[[Store], T]) -> T:
        """Use this gateway's store alone, once it has all that was added, or all that its disk has room for."""
        self._thread = self._thread or DiskThread()
        turns = self.unwritten
        try:
            result, self.holdings, refusal = await self._thread.run(lambda: self._in_thread(turns, work))
        except (OSError, sqlite3.Error, Unavailable, DecodeError, zlib.error) as error:
            self.problem = f"records can't be kept in {self._path}: {error}"
            self.failure = "" if isinstance(error, DiskFull) else self.problem
            raise Unavailable(self.problem) from error
        self.failure = ""
        self.problem = refusal and f"records can't be kept in {self._path}: {refusal}"
        for turn in () if refusal else turns:
            self._let_go((turn.attempt, turn.number))
        return result

    async def read(self, work: Callable[[Store], T]) -> T:
        """What this returns is on a majority of the gateways' disks, and lacks nothing that an earlier read had."""
        if unheard := await self.catch_up():
            names = ", ".join([f"gateway{it.index}" for it in unheard])
            raise Unavailable(f"a gateway's disk is new, so some records may be only on {names}; start or replace that")
        return await self._share(work)

    async def _share(self, work: Callable[[Store], T]) -> T:
        result = await self.here(work)
        read = self.holdings
        if sum([not lacking(it.holdings, read) for it in self._peers]) < self._others_needed:
            await self._with_majority(lambda peer: self._push(peer, read), 0.0)
        return result

    async def put(self, name: str, version: Version, data: bytes) -> None:
        """Keep a note on a majority of the gateways, unless there is one of that name and a greater version."""
        await self.put_all([Note(name, version, data)])

    async def put_all(self, notes: list[Note]) -> None:
        """As `put`, with one write to each disk."""
        assert all([len(it.data) <= NOTE_BYTES_MAX for it in notes])
        await self._share(lambda store: store.take(Parcel(notes=notes)))

    async def get(self, name: str) -> Note | None:
        return await self.read(lambda store: store.note(name))

    async def catch_up(self) -> list[Peer]:
        """Raises Unavailable unless a majority has been heard. Returns those that may alone have what was shown."""
        counts = self.holdings.counts or (await self.here(Store.holdings)).counts
        heard: dict[Peer, bool] = {}

        async def pull(peer: Peer) -> None:
            heard[peer] = await self._pull(peer)

        await self._with_majority(pull, _STRAGGLER_S)
        unheard = [it for it in self._peers if it not in heard]
        if unheard and counts + sum(heard.values()) <= self._others_needed:
            return unheard
        if not counts:
            await self.here(Store.begin_to_count)
        return []

    def first_unshared(self, attempt: int, turns: list[Span]) -> int:
        """Of these turns, the first that a majority of the gateways are not known to have on their disks."""
        theirs = sorted([first_lacking(it.holdings, attempt, turns) for it in self._peers], reverse=True)
        return min([first_lacking(self.holdings, attempt, turns), *theirs[: self._others_needed]])

    async def hand_to(self, index: int) -> None:
        """Returns once that gateway holds all that this one does."""
        if self.exists:
            (peer,) = [it for it in self._peers if it.index == index]
            await peer.trade(Holdings(), Parcel())
            await self._push(peer, await self.here(Store.holdings))

    async def serve(self, link: Link, trade: tree.Trade) -> None:
        def work(store: Store) -> Traded:
            store.take(trade.given)
            return Traded(abridged(store.holdings(), trade.known_shelves), store.give(trade.wanted))

        try:
            link.send(await self.here(work))
        except Unavailable as error:
            link.send(Traded(Holdings(), Parcel(), str(error)))

    @property
    def _others_needed(self) -> int:
        return (len(self._peers) + 1) // 2

    def _let_go(self, key: tuple[int, int]) -> None:
        if held := self._unwritten.pop(key, None):
            self._unwritten_bytes -= held[1]

    def _spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := self._loop.create_task(work))
        task.add_done_callback(self._forget_task)
        return task

    def _forget_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        with suppress(asyncio.CancelledError, Unavailable):
            task.result()

    async def _write(self) -> None:
        while self._unwritten:
            await asyncio.sleep(WRITE_S)
            with suppress(Unavailable):
                await self.here(bool)

    def _in_thread(self, turns: list[Turn], work: Callable[[Store], T]) -> tuple[T, Holdings, str]:
        """The text says why the turns were not written, if they weren't."""
        refusal = ""
        try:
            if not self._store:
                self._store = Store.open(self._path, self._bytes_max)
                if self.seed and self.seed.exists():
                    with reading_store(self.seed) as backup:
                        self._store.copy_from(backup or self._store)
                self._is_seeded = True
                if self._is_from_start:
                    self._store.begin_to_count()
                    self._is_from_start = False
            self._store.needed_from = self.needed_from
            try:
                if turns:
                    self._store.take(Parcel(turns))
            except DiskFull as error:
                refusal = str(error)
            return work(self._store), self._store.holdings(), refusal
        except DiskFull:
            if not self._is_seeded:
                self._close_store()
            raise
        except (OSError, sqlite3.Error):
            self._close_store()
            raise

    def _close_store(self) -> None:
        store, self._store = self._store, None
        if store:
            store.close()

    async def _with_majority(self, work: Callable[[Peer], Coroutine[Any, Any, None]], straggler_s: float) -> None:
        """A gateway beyond the majority is worth a short wait, since one within it may have lost its disk."""
        tasks = {self._spawn(work(it)): it for it in self._peers}
        try:
            while sum([it.done() and not it.exception() for it in tasks]) < self._others_needed:
                if not (pending := [it for it in tasks if not it.done()]):
                    troubles = "; ".join([str(it.exception()) for it in tasks if it.exception()])
                    raise Unavailable(f"records need a majority of the gateways, and {troubles}")
                await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if straggler_s:
                if awaited := [task for task, peer in tasks.items() if not (task.done() or peer.is_late)]:
                    await asyncio.wait(awaited, timeout=straggler_s)
                for task, peer in tasks.items():
                    peer.is_late = not task.done()
        finally:
            for task in [it for it in tasks if not it.done()]:
                self._loop.call_later(_SILENCE_S, task.cancel)

    async def _pull(self, peer: Peer) -> bool:
        """Returns whether its store counts."""
        await peer.trade(Holdings(), Parcel())
        theirs = peer.holdings
        while wanted := peer.offers(self.holdings, theirs) and peer.offers(await self.here(Store.holdings), theirs):
            parcel = await peer.trade(wanted, Parcel())
            await self.here(lambda store, parcel=parcel: store.take(parcel))  # type: ignore[misc]
        peer.is_late = False
        return theirs.counts

    async def _push(self, peer: Peer, ours: Holdings) -> None:
        while wanted := lacking(peer.holdings, ours):
            wanted.notes |= lacking(peer.holdings, self.holdings).notes  # One may say that those turns have gone since.
            parcel = await self.here(lambda store, wanted=wanted: store.give(wanted))  # type: ignore[misc]
            await peer.trade(Holdings(), parcel)

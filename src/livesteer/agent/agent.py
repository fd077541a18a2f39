"""The agent's shell: it wakes on the doorbell or a message, and keeps its station up to date."""

from __future__ import annotations

import asyncio
import zlib
from time import monotonic, perf_counter
from typing import Any

from msgspec import Raw

from livesteer.agent.answers import Answerer
from livesteer.agent.bulk.port import BulkPort
from livesteer.agent.frames import NodeFrames
from livesteer.agent.meter import Meter
from livesteer.agent.outcomes import ReceiptReader
from livesteer.agent.processes import count_running, rank_state
from livesteer.agent.staging import Stager
from livesteer.frames import control, mailbox
from livesteer.frames.fence import full_fence
from livesteer.frames.folder import NodeFolder, sweep
from livesteer.frames.mailbox import Mailbox
from livesteer.model.cluster import Cluster
from livesteer.tree import details
from livesteer.tree.uplink import Uplink
from livesteer.wire import tree
from livesteer.wire.link import Link, set_apart
from livesteer.wire.receipts import Rewind

_RATIONED_S = 1.0
_SLICE_S = 0.01  # of answering, after which what is ready is sent and other messages are read
_WAITING_MAX = 4096
_MANY_ENTRIES = 16  # a wake for fewer is upkeep: a trickle's wakes would take all that commands earn
_SCAN_S = 10.0  # new ranks ring, so the folder is listed only to tidy it
_STALL_S, _STALL_STEPS = 1.0, 3


class Agent:
    def __init__(self, cluster: Cluster, node: str, listen: str | None = None) -> None:
        self.cluster, self.node, self.listen = cluster, node, listen
        self._home = cluster.home_station(node)
        self._waiting: list[tree.Ask] = []
        self._roster: tree.Roster | None = None
        self._vitals: tree.Vitals | None = None
        self._objects: list[bytes] = []
        self._reported = self._armed = self._events = 0
        self._scanned_at = self._tick_at = 0.0
        self._wanted: int | None = None  # the station will send what follows this index
        self._asked = 0  # in the latest Want, whose answers start there or later
        self._placed: tuple[int, bytes] = (0, b"")
        self._ballots, self._moved_at, self._stall = 0, 0.0, ""
        self.bulk_address = ""

    async def start(self) -> None:
        cluster, self._loop = self.cluster, asyncio.get_running_loop()
        sweep(cluster.shm_dir, cluster.run_id)
        self.folder = NodeFolder(cluster.node_dir(self.node))
        self._box = Mailbox(self.folder.path)
        self.frames = NodeFrames(self.folder.path)
        self.meter = Meter(self._box, cluster.shared_cores)
        self._stager = Stager(self._box)
        self.answerer = Answerer(self.node, self.frames)
        self._receipts = ReceiptReader(self.frames)
        self.answerer.services[details.PATH] = self._details
        self._bulk = BulkPort(cluster, self.node, self.folder.path, self.frames, self.meter, self.answerer)
        self.bulk_address = await self._bulk.start(self.listen)
        # A lost station's nodes spread over all the others, so that none of them gets twice its load.
        others = [address for number, address in enumerate(cluster.stations) if number != self._home]
        others.sort(key=lambda address: zlib.crc32(f"{address} {self.node}".encode()) * 2654435761 % 2**32)
        self._uplink = Uplink(cluster, self.node, [cluster.stations[self._home], *others], self._opened, self._receive)
        self._loop.add_reader(self.folder.doorbell, self._rung)
        self._timer = self._loop.call_soon(self._tick)

    async def close(self) -> None:
        self._timer.cancel()
        self._uplink.close()
        self._loop.remove_reader(self.folder.doorbell)
        self._bulk.close()
        self._box.close()
        self.folder.leave()

    def _opened(self, link: Link) -> None:
        self._roster = self._vitals = self._wanted = None
        self._reported = 0
        self._waiting.clear()
        self._look()

    def _rung(self) -> None:
        now = self._loop.time()
        if self.folder.answer_doorbell() or now > self._scanned_at + _SCAN_S:
            return self._tick()
        if not self._stall and self.frames.readers and self._arm() == self._events:
            self.meter.charge(mailbox.UPKEEP_S)  # the rank that rang was not the last
            return
        if self._tick_at - now < self.cluster.silence_s / 2:
            self._put_tick_off()
        self._watch_for_stall()
        self._look()

    def _tick(self) -> None:
        """While ranks ring, the timer is put off before it fires."""
        self._put_tick_off()
        self._scanned_at = self._loop.time()
        self.frames.scan()
        self._watch_for_stall()
        self._look()

    def _put_tick_off(self) -> None:
        self._timer.cancel()
        self._tick_at = self._loop.time() + self.cluster.silence_s
        self._timer = self._loop.call_at(self._tick_at, self._tick)

    def _look(self) -> None:
        """Catch up with the ranks."""
        frames = self.frames
        if not frames.readers:
            return
        if self._placed != (frames.attempt, frames.ranks):
            if self._placed[0] != frames.attempt:
                self._objects = []
            self._placed, self._reported, self._vitals = (frames.attempt, frames.ranks), 0, None
            self.meter.place(frames.readers)
        self._events = self._arm()
        reported = self._reported
        if self._uplink.link:
            self._report()
            self._want()
        self.meter.charge(mailbox.UPKEEP_S if self._reported == reported else mailbox.REPORTS_S)

    def _arm(self) -> int:
        """Ask a rank that is furthest behind to ring. Look again afterwards, in case it has just moved on.

        The one that was last before is likely to be last again, and then a frame costs only one wake.
        Returns how many times it has announced news.
        """
        readers = self.frames.readers
        while True:
            events = [reader.ints[control.EVENTS] for reader in readers]
            least = min(events)
            if self._armed >= len(events) or events[self._armed] != least:
                self._armed = events.index(least)
            self._box.ints[mailbox.ARMED] = readers[self._armed].rank
            full_fence()
            if readers[self._armed].ints[control.EVENTS] == least:
                return least

    def _report(self, needs_proof: bool = False) -> None:
        frames, summaries = self.frames, []
        ended, applied = frames.least(control.ENDED), frames.least(control.APPLIED)
        newest = frames.least(control.NEWEST)
        for serial in range(max(self._reported + 1, newest - 1, 1), newest + 1):
            if frame := frames.frame(frames.attempt, serial):
                summaries.append(frames.summary(frame))
                self._objects = frame.objects
        if self._placed != (frames.attempt, frames.ranks):  # reading a frame found ranks that the figures leave out
            return self._look()
        self._reported = newest
        member = tree.Member(self.node, frames.ranks, self.bulk_address, stall=self._stall)
        first = frames.readers[0]
        roster = tree.Roster(frames.attempt, first.ints[control.SIZE], [member], self._objects)
        if roster != self._roster:
            self._roster = roster
            self._uplink.send_roster(roster)
        vitals = tree.Vitals(
            frames.most(control.PROVED),
            applied,
            max(frames.most(control.HELD_ANYWHERE), frames.most(control.HAVE), self._stager.last),
            bool(ended),
            bool(first.ints[control.FORKED]),
            self.meter.shared,
            first.floats[control.STEP_S],
            first.floats[control.OVERHEAD],
            max(first.floats[control.QUERIES_REST_UNTIL] - monotonic(), 0.0),
            *self.meter.income(frames.readers),
        )
        before = self._vitals
        # While steps finish, proofs and held entries can wait for the next frame.
        proof = before and (needs_proof or self._stall) and (vitals.proved > before.proved or vitals.held > before.held)
        receipts = self._receipts.take()
        moved = not before or (before.applied, before.ended) != (vitals.applied, vitals.ended)
        if summaries or proof or moved or receipts:
            self._vitals = vitals
            self._uplink.send(tree.Report(frames.attempt, summaries, vitals, receipts))

    def _want(self) -> None:
        stager = self._stager
        if not self.frames.readers or not self._uplink.link:
            return
        stager.follow(self.frames.least(control.HAVE))
        if stager.has_room and self._wanted != stager.last:
            self._wanted = self._asked = stager.last
            self._uplink.send(tree.Want(stager.last))

    def _receive(self, link: Link, message: Any) -> None:
        if isinstance(message, tree.Asks):
            self._take_asks(message.asks, link.bytes_behind > 0)
        elif isinstance(message, tree.Entries):
            self._take_entries(message)
        elif isinstance(message, Rewind):
            self._receipts.rewind(message)
            self._look()
        elif isinstance(message, tree.Settings):
            self._box.floats[mailbox.BUDGET] = message.budget or 0.0
            self._box.serve(message.attempt)
            self.frames.outlive(message.attempt)

    def _take_entries(self, message: tree.Entries) -> None:
        self._box.floats[mailbox.WATCHED_UNTIL] = monotonic() + tree.WATCHED_S  # whoever steers will want to look
        staged = self._stager.stage(message.entries)
        self._bulk.staged(message.entries)
        if not staged:  # asking again before the next look would spin, and no command should pay for these tries
            self._wanted = None
            self.meter.charge(mailbox.UPKEEP_S)
            return
        if message.more and message.after == self._wanted:
            self._wanted = message.entries[-1].index
        elif not message.more and message.after >= self._asked:
            self._wanted = None
        self._want()
        self.meter.charge(mailbox.ENTRIES_S if len(message.entries) >= _MANY_ENTRIES else mailbox.UPKEEP_S)

    def _take_asks(self, asks: list[tree.Ask], more: bool) -> None:
        """Batches that were read together are answered together, since each reply costs a send."""
        self._box.floats[mailbox.WATCHED_UNTIL] = monotonic() + tree.WATCHED_S
        if any(ask.rationed for ask in asks):
            self._box.floats[mailbox.RATIONED_UNTIL] = monotonic() + _RATIONED_S
        room = _WAITING_MAX - len(self._waiting)
        if asks[room:]:
            self._uplink.send(tree.Parts([tree.Part(ask.id, b"", lost=True) for ask in asks[room:]]))
        idle = not self._waiting
        self.answerer.pin(asks[:room])
        self._waiting += asks[:room]
        if idle and more:
            self._loop.call_soon(self._work)
        elif idle:
            self._work()
        # A gateway that can't hear every node knows of a frame only by its proof, and till then asks about an old one.
        if 0 < asks[-1].serial < self._reported and asks[-1].serial < self.frames.most(control.PROVED):
            self._report(needs_proof=True)

    def _work(self) -> None:
        """Answer the oldest frame's questions first, since it expires first, and the cheap ones before the dear."""
        waiting, until = self._waiting, perf_counter() + _SLICE_S
        waiting.sort(key=lambda ask: (ask.serial, ask.cost_s), reverse=True)
        if not waiting:
            return
        meter, total = self.meter, _total(waiting[0])
        meter.charge(total)  # the wake, which is no one answer's cost
        while True:
            ask = waiting.pop()
            part = self.answerer.answer(ask)
            part.cost_s = meter.charge(_total(ask))
            if not waiting or perf_counter() + waiting[-1].cost_s > until:
                break
        self._send_parts(self.answerer.take_parts())
        meter.charge(total)
        if waiting:
            self._loop.call_later(0, self._work)

    def _send_parts(self, parts: list[tree.Part]) -> None:
        apart: list[Raw] = []
        for part in parts:
            if part.partials:
                part.partials[0] = set_apart(part.partials[0], apart)
        if link := self._uplink.link:
            link.send(tree.Parts(parts, *self.meter.terms(self.frames.readers)), apart)

    def _watch_for_stall(self) -> None:
        readers, now = self.frames.readers, self._loop.time()
        ballots = self.frames.least(control.BALLOTS)
        if not readers or ballots != self._ballots or self.frames.least(control.ENDED):
            self._ballots, self._moved_at, self._stall = ballots, now, ""
        elif now - self._moved_at > max(_STALL_S, _STALL_STEPS * readers[0].floats[control.STEP_S]):
            states = {rank_state(reader) for reader in readers}
            self._stall = next(state for state in ("dead", "stopped", "working", "waiting") if state in states)
        self.meter.stalled = bool(self._stall)

    def _details(self, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
        link = self._uplink.link
        assert link
        figures = details.process_figures() | {
            "ranks": len(self.frames.readers),
            "ranks_running": count_running(self.frames.readers),
            "shared_cores": self.meter.shared,
            **self.meter.figures(self.frames.readers),
            "answered": self.answerer.answered,
            "frames_lost": self.answerer.lost,
            "dials": self._uplink.dials,
            "messages_in": link.received_messages,
            "messages_out": link.sent_messages,
            "bytes_in": link.received_bytes,
            "bytes_out": link.sent_bytes,
        }
        return {self.node: figures}, self.frames.ranks


def _total(ask: tree.Ask) -> int:
    return mailbox.QUERIES_S if ask.serial else mailbox.UPKEEP_S

"""The agent's shell: it wakes on the doorbell or a message, and keeps its station up to date."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from livesteer.agent.answers import Answerer, Later
from livesteer.agent.backlog import Backlog
from livesteer.agent.bulk.port import BulkPort
from livesteer.agent.cores import ranks_in
from livesteer.agent.fast_path import FastPath
from livesteer.agent.frames import NodeFrames
from livesteer.agent.keeper import Keeper
from livesteer.agent.listener import Listener
from livesteer.agent.meter import Meter
from livesteer.agent.persistent import NodePersistent
from livesteer.agent.processes import count_running
from livesteer.agent.ranks import NodeRanks
from livesteer.agent.repeats import answer_again
from livesteer.agent.reports import Reporter
from livesteer.agent.slow_views import SlowViews
from livesteer.agent.spool import Parts
from livesteer.agent.staging import Stager
from livesteer.agent.tracks import offer_finals, read_band, tell_newest
from livesteer.agent.wariness import Wariness
from livesteer.budget.chime import Chime
from livesteer.frames import board, control, life
from livesteer.frames.folder import UNSAVED, NodeFolder, sweep
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.topology import leave_for_ranks
from livesteer.model import bits
from livesteer.model.catalogue import Catalogue
from livesteer.model.cluster import Cluster
from livesteer.model.lags import SLOW_S
from livesteer.tracks import finals, snapshot
from livesteer.tracks.spill import Spill
from livesteer.tree import details
from livesteer.tree.fanout import send_up
from livesteer.tree.uplink import Uplink
from livesteer.wire import tree
from livesteer.wire.codec import LARGE_BYTES
from livesteer.wire.link import Link, frame
from livesteer.wire.receipts import Rewind

_SURVEY_S_MIN, _SURVEY_S_MAX = 1.0, 16.0  # A solver starts its threads early, so cores are surveyed ever more rarely.
_SHARED_SURVEY_S_MAX = 64.0  # An agent that is late to find a spare core is only charged too much.
_NOTE_S = 0.05  # On a spare core, batches are charged for this often, or at the next look at the ranks.
_SLOW_THREADS = 4
_WRITE_BYTES = 512 << 10  # So many take many packets anyway.
_TICK_S_MIN = 0.2
_REST_SILENCES = 5
_EARLY_TICK_S = 0.25  # While the fast path sends, a boundary that needs Python anyway takes a tick that is this near.
_STALLED_TICK_S = 0.1  # Ranks that go on again may have nothing to ring for. Where steps are long, it is half of one.
logger = logging.getLogger(__name__)


class Agent:
    """One node's steering process. It owns the node's parts, and passes messages between them and the station."""

    def __init__(self, cluster: Cluster, node: str, run_folder: Path, listen: str | None = None) -> None:
        self.cluster = cluster
        self.node = node
        self.listen = listen
        self._parents = cluster.parents(node)
        self._wanted: int | None = None  # The station will send what follows this index.
        self._asked = 0  # The latest Want named this index, so its answers start there or later.
        self._placed: tuple[int, bytes] = (0, b"")
        self._budget = 0.0
        self._wariness = Wariness(lambda: self._ranks.state().step_s)
        self._backlog = Backlog()
        self._spill = Spill(cluster.node_dir(node), run_folder, cluster.run_id)
        self._recalls: dict[int, asyncio.Task[None]] = {}  # By gateway. These wait for the disk.
        self._saved_attempt = 0  # The gateways lack nothing of this one, which has ended.
        self._offered = tree.Offers([])
        self._ticks_from = math.inf  # A boundary after this brings the next tick forward.
        self._rides_from = math.inf  # So does a beat after this.
        self._rests_until = math.inf  # So does a knock after this. It is infinite until the first since the last tick.
        self._knock_answer = b""
        self._noted_at = -math.inf
        self._unnoted = False
        self._survey_at = 0.0
        self._survey_s = _SURVEY_S_MIN

    async def start(self) -> None:
        cluster = self.cluster
        self._loop = asyncio.get_running_loop()
        sweep(cluster.shm_dir, cluster.run_id)
        self.folder = NodeFolder(cluster.node_dir(self.node))
        self.folder.sign("agent")
        (self.folder.path / UNSAVED).unlink(missing_ok=True)
        self._keeper = Keeper(self._spill, self._backlog)
        await self._keeper.start()
        self._box = Mailbox(self.folder.path)
        self.frames = NodeFrames(self.folder.path)
        self._ranks = NodeRanks(self.folder.path, len(cluster.gateways))
        others = frozenset([cluster.node_dir(node).name for node in cluster.nodes if node != self.node])
        self.meter = Meter(self._ranks, cluster.shared_cores, partial(ranks_in, Path(cluster.shm_dir), others))
        self._persistent = NodePersistent(self.folder.path, self._ranks)
        self._fast_path = FastPath(self._ranks, self.meter, self._rung)
        self._stager = Stager(self._box)
        self._reporter = Reporter(self.node, self.frames, self._ranks, self.meter, self._stager)
        self._reporter.deaths.on_death = self._note_death
        self.answerer = Answerer(self.node, self.frames, lambda: not self._ranks.state().regular_from)
        self.answerer.services[details.PATH] = self._details
        self.answerer.services[snapshot.READ] = partial(self._serve_tracks, read_band)
        self.answerer.services[finals.OFFERS] = partial(self._serve_tracks, offer_finals)
        self.answerer.services[finals.NEWEST] = partial(self._serve_tracks, tell_newest)
        # The simulation's own views need not be safe in threads.
        self._own_views = SlowViews(self.answerer, self.meter, threads=1)
        self._slow_builtin_views = SlowViews(self.answerer, self.meter, _SLOW_THREADS)
        self._bulk = BulkPort(cluster, self.node, self._spill, self.frames, self.meter, self.answerer, self._stager)
        self._reporter.bulk_address = await self._bulk.start(self.listen)
        self._uplink = Uplink(
            cluster,
            self.node,
            self._parents,
            self._opened,
            self._receive,
            timings=self._reporter.timings,
            move_cost_s=self._move_cost_s,
            before_beat=self._before_beat,
            answer_knock=self._answer_knock,
        )
        cluster.followers.append(self._follow_move)
        self._loop.add_reader(self.folder.doorbell, self._fast_path.hear, self.folder.doorbell)
        self._listener = Listener(self.folder.path, self._fast_path.hear, self._take_file)
        self.frames.scan()
        if not self.frames.readers:  # Ranks that hang can't hand their files over.
            with contextlib.suppress(OSError):
                for name, fd in life.removed_files(self.folder.path):
                    self.frames.take(name, fd)
        self._timer = self._loop.call_soon(self._tick)

    async def close(self) -> None:
        deadline = self._loop.time() + self.cluster.heartbeat_s  # A gateway's last word may be on its way.
        while self._holds_the_end and self._uplink.link and self._loop.time() < deadline:
            await asyncio.sleep(self.cluster.heartbeat_s / 20)
        holds_the_end = self._holds_the_end
        self._timer.cancel()
        self._uplink.close()
        self._loop.remove_reader(self.folder.doorbell)
        self._listener.close()
        self._reporter.deaths.close()
        self._bulk.close()
        self._box.close()
        self._ranks.close()
        await self._keeper.close()
        if holds_the_end or finals.all_shares(self.folder.path):
            with contextlib.suppress(OSError):
                (self.folder.path / UNSAVED).touch()
        self.folder.leave()

    @property
    def has_ended(self) -> bool:
        """Whether the node's ranks have closed."""
        return bool(self.frames.readers and self.frames.least(control.ENDED))

    @property
    def _holds_the_end(self) -> bool:
        """Whether the gateways may lack the last rows or maps of a run that has ended."""
        attempt = self.frames.attempt
        if not self.has_ended or self._saved_attempt >= attempt:
            return False
        return not self._backlog.is_stored(attempt) or any(self.folder.path.glob(f"track-{attempt}-*"))

    @property
    def catalogue(self) -> Catalogue:
        return self._ranks.catalogue()

    def _move_cost_s(self) -> float:
        """A query that loses its answers is answered again at once from a frame, but otherwise a step later."""
        state = self._ranks.state()
        return 0.0 if state.regular_from else state.step_s

    def _follow_move(self) -> None:
        """The agent of a node that has been replaced stays, to tell its ranks that their attempt is over."""
        leave_for_ranks(self.cluster, self.node)
        if self.node in self.cluster.nodes:
            self._uplink.redirect(self.cluster.parents(self.node))

    def _opened(self, link: Link) -> None:
        if self.cluster.layout.version:  # The ranks may be older than this agent.
            leave_for_ranks(self.cluster, self.node)
        self._wanted, self._offered = None, tree.Offers([])
        self._offer()
        self._reporter.forget()
        self._ranks.note_new_way()
        self._fast_path.take_over(link)
        self._look()

    def _offer(self) -> None:
        """The attempts that take no more steps here, so that the gateways know where their turns end."""
        attempt = self.frames.attempt
        first_going = attempt if self.frames.readers and not self.has_ended else attempt + 1
        first_with_ranks = attempt if self.frames.readers else attempt + 1
        is_holder = any([it < first_with_ranks for it in finals.attempts_in(self._spill.folders)])
        holders = bits.pack(is_holder and 1 << self.cluster.nodes.index(self.node))
        if (offers := tree.Offers(self._backlog.offers(first_going), holders)) != self._offered:
            self._offered = offers
            self._uplink.send(offers)

    def _serve_tracks(self, service: Callable[..., Any], ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
        value, ranks = service(self._spill, self.frames, ask, args)
        if ask.beyond and self._offered.holders:
            ranks = bits.pack(bits.unpack(ranks) | bits.unpack(self._offered.holders) << ask.beyond)
            self._offer()
        return value, ranks

    def _take_file(self, name: str, fd: int) -> None:
        """That rank has moved to a new board and outbox."""
        self.frames.take(name, fd)
        self._ranks.close()
        self._fast_path.stop_staging()
        self._look()

    def _rebuild_folder(self) -> None:
        """Ranks move to it when they find the listener there."""
        self._loop.remove_reader(self.folder.doorbell)
        try:
            self.folder.reopen()
            self.folder.sign("agent")
        finally:
            self._loop.add_reader(self.folder.doorbell, self._fast_path.hear, self.folder.doorbell)
        self._listener.close()
        self._listener = Listener(self.folder.path, self._fast_path.hear, self._take_file)
        self._box.reopen(self.folder.path)
        self._stager.forget()
        self._spill.mark()
        self._wanted = None
        logger.warning("%s had been removed, as by systemd's RemoveIPC, and has been made again", self.folder.path)

    def _rung(self, newcomer: bool) -> None:
        """After a boundary that the fast path could not see to."""
        if newcomer:
            self.frames.scan()
        if self._reporter.stall:
            self._reporter.watch(self._loop.time(), self._bulk.problem)
        else:
            self._reporter.note_progress(self._loop.time())
        if self._loop.time() < self._ticks_from - _EARLY_TICK_S * self._fast_path.is_sending:
            return self._look(is_rung=True)
        self._tick(is_rung=True)  # This saves a wake, and a message.

    def _before_beat(self) -> None:
        """A tick's report takes the beat's place."""
        self._reporter.tells_steps = True
        if (now := self._loop.time()) >= self._rides_from:
            self._tick()
        else:
            self._reporter.note_progress(now)

    def _answer_knock(self, now: float) -> bytes:
        """Another node reports the steps. While nothing else happens, ticks are rare and need no timer."""
        self._reporter.tells_steps = False
        if now >= self._rests_until or not self._reporter.is_uneventful(now):
            self._tick()
        if self._rests_until == math.inf:
            self._knock_answer = bytes(frame(self._reporter.timings(tree.KNOCKED)))
            self._rests_until = now + _REST_SILENCES * self.cluster.silence_s
            if not self._reporter.stall:
                self._timer.cancel()
                self._timer = self._loop.call_at(self._rests_until + self.cluster.silence_s, self._tick)
        return self._knock_answer

    def _note_death(self) -> None:
        if self._reporter.stall:
            self._tick()

    def _tick(self, is_rung: bool = False) -> None:
        """It comes about once a silence, or a little less often in long steps. Its timer is only for want of a wake."""
        self._timer.cancel()
        now, step_s, cluster = self._loop.time(), self._ranks.state().step_s, self.cluster
        # A boundary that has rung will probably ring again, and a look just before that would split its answers.
        longest_s = min(2 * step_s, 2.5 * cluster.silence_s) if is_rung else min(step_s, 1.5 * cluster.silence_s)
        wait_s = max(longest_s, cluster.silence_s)
        self._ticks_from = now + max(cluster.silence_s - 2 * step_s, _TICK_S_MIN)
        self._rests_until = math.inf
        self._rides_from = now + wait_s - 2 * cluster.heartbeat_s  # Beats that are answered are so far apart.
        try:
            self._survey()
            if not self._reporter.stall:
                wait_s = min(wait_s, max(self._reporter.stalls_at - now, _STALLED_TICK_S))
            elif self._reporter.stall != "dead":
                wait_s = min(max(step_s / 2, _STALLED_TICK_S), cluster.silence_s)
        finally:
            self._timer = self._loop.call_later(wait_s, self._tick)
        self._look(in_full=True, is_rung=is_rung)

    def _survey(self) -> None:
        now = self._loop.time()
        frames = self.frames
        if self._uplink.lag_s > SLOW_S:
            self._ranks.note_slow_way()
        if self._box.removed:
            with contextlib.suppress(OSError):
                self._rebuild_folder()
        if is_due := now >= self._survey_at or not frames.readers:
            longest_s = _SHARED_SURVEY_S_MAX if self.meter.shared and frames.readers else _SURVEY_S_MAX
            is_rare = self._survey_s >= longest_s
            self._survey_at = Chime(now).next_at(now + 1, longest_s) if is_rare else now + self._survey_s
            self._survey_s = min(2 * self._survey_s, longest_s)
            frames.scan()
            if frames.readers and not self.meter.free:
                self.meter.place(frames.readers)
        self._reporter.watch(now, self._bulk.problem)
        self._keeper.tend()
        if is_due or self._offered.offers or self._offered.holders:  # It lists folders, and a new attempt calls it too.
            self._offer()

    def _look(self, in_full: bool = False, is_rung: bool = False) -> None:
        """Catch up with the ranks."""
        frames = self.frames
        ranks = self._ranks
        fast_path = self._fast_path
        is_usual, was_sending = fast_path.has_usual_answers(), fast_path.is_sending
        answers: list[tree.Answers] = []
        if was_sending and not is_usual and ranks.attempt == frames.attempt:
            # The backlog needs the monitors' answers, but the far larger ones behind them can go by the fast path.
            answers = ranks.take_answers(is_rung, only_turns=True)
            is_usual = bool(answers) and fast_path.has_usual_answers()
        fast_path.stop_sending()
        if not frames.readers:
            return
        if self._unnoted:
            self._note_batches()
        if ranks.follow(frames.attempt, frames.readers) or self._placed != (frames.attempt, frames.ranks):
            self._placed = (frames.attempt, frames.ranks)
            self._survey_s = _SURVEY_S_MIN
            self._survey_at = self._loop.time() + _SURVEY_S_MIN
            self._reporter.forget()
            self._listener.forget_ranks()
            self.meter.place(frames.readers)
            self._show_budget()
            fast_path.stop_staging()
            is_usual = False
        if ranks.board:
            ranks.board.ints[board.LISTENER] = self._listener.number * self.meter.spares_halos
        self.answerer.pin_ahead()
        if not is_usual:  # A charge may move the agent, so that no one core pays for all of the copies.
            answers += ranks.take_answers(is_rung, after_large=self.meter.charge)
        for message in answers:
            if message.serial == tree.TURN:
                self._backlog.keep(message, frames.readers[0].ints[control.SIZE])
                self._keeper.tend()
        if self.has_ended:  # This comes before the report of the end, or a gateway could think that it has all.
            self._offer()
        # Where looks come between all boundaries that answer, they must not leave those to Python. Elsewhere such a
        # look means that queries are rare, and Python's reports then keep the gateways' idea of the step fresher.
        state = ranks.state()
        are_apart = state.allowance.answer_steps > 1 or state.step_s > self.cluster.silence_s / 2
        may_send = bool(ranks.board and (is_usual or answers or (was_sending and are_apart and not state.regular_from)))
        if may_send:
            fast_path.note_words(frames.readers)
        if (is_usual or answers) and ranks.board:
            ranks.board.ints[board.WARY] = self._wariness.hear(answers, fast_path.take_count())
        if not self._speak(answers, is_usual, may_send, in_full):
            fast_path.stop_sending()
            self._look(in_full)
        elif is_usual or any([it.serial != tree.TURN for it in answers]):
            self.meter.charge()
        else:
            self.meter.charge_reports()

    def _speak(self, answers: list[tree.Answers], is_usual: bool, may_send: bool, in_full: bool) -> bool:
        """Say all in one write, unless it is large, with the fast path's answers. False if it needs another look."""
        if not (link := self._uplink.link):
            self._ranks.catalogue()  # The backlog's answers can be read only by the declarations of their time.
            self._want()
            return not is_usual
        link.corked = True
        try:
            # The report goes first, or outcomes would wait behind megabytes.
            reported = self._reporter.report(self._uplink, in_full)
            self._want()
            for message in answers:
                if link.posted_bytes >= _WRITE_BYTES:
                    link.flush()
                    self.meter.charge()  # This may move the agent, so that no one core pays for all of the messages.
                send_up(link, message)
            if may_send and reported and not self._reporter.stall:
                self._fast_path.send_until(self._ticks_from)
            return self._fast_path.send_now() if is_usual else reported
        finally:
            link.corked = False
            link.flush()

    def _want(self) -> None:
        stager = self._stager
        frames = self.frames
        if not frames.readers:
            return
        stager.follow(frames.least(control.HAVE), frames.least(control.APPLIED))
        if stager.uploads:
            self._bulk.fetch_staged()
        if self._uplink.link and stager.has_room and self._wanted != stager.last:
            self._wanted = self._asked = stager.last
            self._uplink.send(tree.Want(stager.last))

    def _receive(self, link: Link, message: Any) -> None:
        if type(message) is tree.Batch:
            return self._take_batch(link, message)
        if type(message) is tree.Stored:
            return self._note_stored(message)
        self._fast_path.await_look()
        if isinstance(message, tree.Entries):
            self._reporter.note_progress(link.heard_at)
            self._take_entries(message)
        elif isinstance(message, tree.Keep) and message.each_step:
            self._ranks.note_followed()
        elif isinstance(message, tree.Keep):
            if self._ranks.board:
                if message.slowly:
                    self._ranks.note_frames_missed()
                self._ranks.board.ints[board.WANTED] += 1
                self._ranks.board.ints[board.CALLS] += 1
                self._ranks.note_watched()
        elif isinstance(message, tree.Read):
            self._ranks.note_read(message.fields, self.frames.readers)
        elif isinstance(message, tree.Stand):
            self._persistent.take(message)
        elif isinstance(message, tree.Repeat):
            self._repeat(link, message)
        elif isinstance(message, tree.Recall):
            self._recall(link, message)
        elif isinstance(message, Rewind):
            self._reporter.receipts.rewind(message)
            self._look()
        elif isinstance(message, tree.Settings):
            self._budget = board.numbered(message.budget, message.budget_changes)
            self._show_budget()
            self._box.serve(message.attempt)
            self.frames.outlive(message.attempt)
            self._offer()

    def _note_stored(self, stored: tree.Stored) -> None:
        self._saved_attempt = max(self._saved_attempt, stored.ended)
        self._backlog.note_stored(stored.turns | {stored.ended: sys.maxsize})

    def _repeat(self, link: Link, repeat: tree.Repeat) -> None:
        ranks, first, last = self._ranks, repeat.batches[0], repeat.batches[-1]
        if not ranks.board or repeat.attempt != ranks.attempt:
            return
        for batch in repeat.batches:
            if batch.number > ranks.board.staged()[batch.gateway]:
                self._take_batch(link, batch)
        for message in answer_again(ranks, first.gateway, first.number, last.number):
            send_up(link, message)
        self.meter.charge()

    def _recall(self, link: Link, recall: tree.Recall) -> None:
        if not self._backlog.is_on_disk(recall):
            self._send_again(link, recall, {})
        elif recall.gateway not in self._recalls:  # A gateway asks again if it gets nothing.
            self._recalls[recall.gateway] = asyncio.ensure_future(self._recall_from_disk(link, recall))

    async def _recall_from_disk(self, link: Link, recall: tree.Recall) -> None:
        try:
            self._send_again(link, recall, await self._keeper.read(recall))
        except OSError as error:
            logger.warning("the records that wait on this node's disk can't be read: %s", error)
        finally:
            del self._recalls[recall.gateway]

    def _send_again(self, link: Link, recall: tree.Recall, from_disk: dict[int, Parts]) -> None:
        for message in self._backlog.recall(recall, self.frames.attempt, self.frames.ranks, from_disk):
            link.post(message)
        link.flush()
        self.meter.charge_reports()

    def _show_budget(self) -> None:
        if self._ranks.board:
            self._ranks.board.floats[board.BUDGET] = self._budget
            self._ranks.board.ints[board.CALLS] += 1

    def _take_entries(self, message: tree.Entries) -> None:
        if not self._stager.stage(message.entries):  # Asking again before the next look would spin.
            self._wanted = None
            return
        if message.more and message.after == self._wanted:
            self._wanted = message.entries[-1].index
        elif not message.more and message.after >= self._asked:
            self._wanted = None
        if self._wanted != self._stager.last or self._stager.uploads:
            self._want()
        self.meter.charge_reports()

    def _resume(self, link: Link, batch: tree.Batch, later: Later, _: object) -> None:
        for message in self.answerer.resume(batch, later):
            send_up(link, message)

    def _take_batch(self, link: Link, batch: tree.Batch) -> None:
        ranks = self._ranks
        if batch.short:
            ranks.note_short(batch.short)
        if batch.serial == tree.BOUNDARY:
            if ranks.board and batch.attempt == ranks.attempt:
                ranks.board.stage(batch.gateway, batch.number, batch.questions, batch.cost_s)
                ranks.note_watched()
                self._fast_path.stage_like(batch, ranks.board)
            return  # The batch's cost is charged with the boundary's.
        self._fast_path.await_look()
        if batch.pin and (batch.pin == tree.LEASED or batch.ask or batch.wanted_s):  # The last two may have to queue.
            self.answerer.pin(batch)
        if batch.gap_s and not link.corked:  # The other gateways' batches have come with it, so one write answers all.
            link.corked = True
            self._loop.call_soon(self._uncork, link)
        if batch.ask.view in self.answerer.services if batch.ask else not batch.wanted_s:
            try:
                for message in self.answerer.answer(batch):
                    send_up(link, message)
            except Later as later:
                later.work.add_done_callback(partial(self._resume, link, batch, later))
        else:
            (self._own_views if batch.ask else self._slow_builtin_views).take(link, batch)
        if link.posted_bytes >= LARGE_BYTES:  # They are still in this core's cache.
            link.flush()
        if batch.serial == tree.NODE:
            self.meter.charge()
        elif link.corked and link.posted_bytes:
            self._unnoted = True
        elif self.meter.shared or link.heard_at > self._noted_at + _NOTE_S:
            self._note_batches()
        else:
            self._unnoted = True
        # A gateway that can't hear every node knows of a frame only by its proof, and till then asks about an old one.
        if 0 < batch.serial < self._reporter.reported and batch.serial < self.frames.most(control.PROVED):
            self._look(in_full=True)

    def _uncork(self, link: Link) -> None:
        link.corked = False
        link.flush()
        if self._unnoted:
            self._note_batches()

    def _note_batches(self) -> None:
        """Tell the ranks that the run is being watched, and what that has cost."""
        self._noted_at = self._loop.time()
        self._unnoted = False
        self._ranks.note_watched()
        self.meter.charge()

    def _details(self, ask: tree.Ask, args: dict[str, Any]) -> tuple[Any, bytes]:
        link = self._uplink.link
        assert link
        figures = details.process_figures() | {
            "ranks": len(self.frames.readers),
            "ranks_running": count_running(self.frames.readers),
            "step": self._ranks.newest_state().step,
            "shared_cores": self.meter.shared,
            "answered": self.answerer.answered,
            "frames_lost": self.answerer.lost,
            "dials": self._uplink.dials,
            "links_made": self._uplink.links_made,
            "messages_in": link.received_messages,
            "messages_out": link.sent_messages,
            "bytes_in": link.received_bytes,
            "bytes_out": link.sent_bytes,
        }
        return {self.node: figures}, self.frames.ranks

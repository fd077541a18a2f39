"""What an agent tells its station: who its ranks are, their frames, and how the run stands."""

from __future__ import annotations

from time import monotonic

from livesteer.agent.deaths import Deaths
from livesteer.agent.frames import NodeFrames
from livesteer.agent.meter import Meter
from livesteer.agent.outcomes import ReceiptReader
from livesteer.agent.processes import rank_state
from livesteer.agent.ranks import NodeRanks
from livesteer.agent.staging import Stager
from livesteer.frames import control
from livesteer.model.catalogue import Catalogue
from livesteer.tree.uplink import Uplink
from livesteer.wire import tree

_WAY_S = 0.2  # A gateway times a stall from its own news of the last step, which may have taken so long to reach it.


class Reporter:
    """`stall` says why no step finishes, and is empty while they do."""

    def __init__(self, node: str, frames: NodeFrames, ranks: NodeRanks, meter: Meter, stager: Stager) -> None:
        self.receipts = ReceiptReader(frames)
        self.deaths = Deaths()
        self._dead: tuple[tree.Death, ...] = ()
        self.bulk_address = self.stall = ""
        self.tells_steps = True  # It is False while the gateways have the steps from another node.
        self.reported = 0  # The newest frame that has been reported has this serial.
        self._node = node
        self._frames = frames
        self._ranks = ranks
        self._meter = meter
        self._stager = stager
        self._roster: tuple[object, ...] = ()
        self._vitals: tree.Vitals | None = None
        self._safe: tuple[int, tree.Mark | None] = (0, None)  # The safe frame is kept with its attempt.
        self._problem = ""
        self._work_s = 0.0
        self._ballots = 0
        self._moved_at = self._stepped_at = 0.0  # A ballot was last seen then, and a new step was last reported.
        self._stalled_minutes = 0

    def forget(self) -> None:
        """The station knows nothing yet of these ranks."""
        self._roster = ()
        self._vitals = None
        self.reported = 0

    @property
    def stalls_at(self) -> float:
        """When the run counts as stalled, unless another step is seen to end."""
        return max(self._moved_at, self._stepped_at + _WAY_S) + tree.stall_s(self._ranks.state().step_s)

    def note_progress(self, now: float) -> None:
        """The sooner a step is seen to have ended, the sooner a stall after it is. Only `watch` ends a stall."""
        if not self.stall and (ballots := self._frames.least(control.BALLOTS)) != self._ballots:
            self._ballots = ballots
            self._moved_at = self._stalled_since(ballots, now)

    def is_uneventful(self, now: float) -> bool:
        """A glance, for when another node reports the steps. False if `watch` may find anything else."""
        frames = self._frames
        if self.stall or self._problem or not frames.readers or frames.most(control.TROUBLED):
            return False
        if frames.most(control.ENDED) or abs(self._slowest_work_s() - self._work_s) > self._work_s / 8:
            return False
        self.note_progress(now)
        return self._moved_at == now or now <= self.stalls_at

    def watch(self, now: float, own_problem: str) -> None:
        """Look for a stall, and for anything that the ranks or the agent want clients to be told."""
        frames = self._frames
        ballots = frames.least(control.BALLOTS)
        ended = frames.least(control.ENDED)
        self._problem = "; ".join(filter(None, [frames.problem(), own_problem]))
        self._work_s = 0.0 if ended else self._slowest_work_s()
        self.deaths.follow(frames.attempt, frames.readers)
        if not frames.readers or ballots != self._ballots or ended:
            self._ballots = ballots
            self._moved_at = self._stalled_since(ballots, now)
            self.stall = ""
        elif now > self.stalls_at:
            states = {rank_state(reader) for reader in frames.readers}
            self.stall = next(
                it for it in ("dead", "stopped", "answering", "commanded", "working", "waiting") if it in states
            )
            words = frames.readers[0].floats
            words[control.STALLED + 1], words[control.STALLED] = self._moved_at, ballots
        self._stalled_minutes = int((now - self._moved_at) / 60) if self.stall and ballots else 0
        self._dead = self.deaths.among(frames.readers) if self.stall == "dead" else ()
        rests = bool(ended or frames.least(control.PAUSED))
        self._meter.free = rests or self.stall not in ("", "answering", "commanded", "working")

    def _stalled_since(self, ballots: int, now: float) -> float:
        """It is `now`, unless an earlier agent has seen the ranks stall at those ballots."""
        if ballots and (readers := self._frames.readers) and readers[0].floats[control.STALLED] == ballots:
            return readers[0].floats[control.STALLED + 1]
        return now

    def report(self, uplink: Uplink, in_full: bool = False) -> bool:
        """Send what the station must know at once, or `in_full` any change. False if it needs another look."""
        if not in_full and self._has_reported_all():
            return True
        frames = self._frames
        summaries = []
        placed = frames.attempt, frames.ranks
        # In this order: a step that is reported as applied, or as fresh, has its frame and its objects before it.
        ended = frames.least(control.ENDED)
        applied = frames.least(control.APPLIED)
        state = self._ranks.newest_state()
        newest = frames.least(control.NEWEST)
        paused = frames.least(control.PAUSED) == state.step + 1 > 0
        for serial in range(max(self.reported + 1, newest - 1, 1), newest + 1):
            if frame := frames.frame(frames.attempt, serial):
                summaries.append(frames.summary(frame))
        safe = self._safe_mark(frames.most(control.SAFE))
        if placed != (frames.attempt, frames.ranks):  # Reading a frame has found ranks that the figures leave out.
            return False
        self.reported = newest
        first = frames.readers[0]
        before = self._vitals
        if (catalogue := self._ranks.catalogue()) == Catalogue() or not self._ranks.board:
            catalogue = frames.declared()
        if (roster := (placed, self._troubles(), catalogue)) != self._roster:
            self._roster = roster
            member = tree.Member(
                self._node,
                frames.ranks,
                self.bulk_address,
                stall=self.stall,
                problem=self._problem,
                dead=self._dead,
                stands_at=self._last_published() if self.stall else tree.NO_STEP,
                stalled_minutes=self._stalled_minutes,
            )
            uplink.send_roster(tree.Roster(frames.attempt, first.ints[control.SIZE], [member], catalogue))
        receipts = self.receipts.take()
        news = (applied, bool(ended), state.regular_from)
        urgent = summaries or receipts or not before or news != (before.applied, before.ended, before.regular_from)
        urgent = urgent or (before is not None and paused != before.paused)
        if not (urgent or in_full):
            return True
        vitals = tree.Vitals(
            frames.most(control.PROVED),
            applied,
            max(frames.most(control.HELD_ANYWHERE), frames.most(control.HAVE), self._stager.last),
            bool(ended),
            bool(first.ints[control.FORKED]),
            self._meter.shared,
            state.step,
            state.time,
            state.step_s,
            state.regular_from,
            safe,
            frames.most(control.REVISED),
            self._ranks.board.staged() if self._ranks.board else [],
            state.allowance,
            paused=paused,
            untimed=bool(first.ints[control.UNTIMED]),
        )
        if urgent or vitals != before:
            if before and vitals.step > before.step and self.tells_steps and not self.stall:
                self._stepped_at = monotonic()
            self._vitals = vitals
            uplink.send(tree.Report(frames.attempt, summaries, vitals, receipts))
        return True

    def _slowest_work_s(self) -> float:
        return max([it.floats[control.WORK_S] for it in self._frames.readers], default=0.0)

    def _troubles(self) -> tuple[object, ...]:
        return self.stall, self._stalled_minutes, self._problem, self._dead

    def _last_published(self) -> tuple[int, float]:
        """The step and the model time of the rank that has come furthest."""
        passed, time = max([it.floats[control.SHOWN : control.SHOWN + 2].tolist() for it in self._frames.readers])
        return int(passed) - 1, time

    def timings(self, stamp: float) -> tree.Timings:
        return tree.Timings(stamp, self._work_s, ranks=self._frames.release)

    def _has_reported_all(self) -> bool:
        """Most boundaries leave only answers. News is what all ranks have done, so it takes one rank to rule it out."""
        before = self._vitals
        words = self._frames.readers[0].ints
        return (
            before is not None
            and words[control.NEWEST] == self.reported
            and words[control.APPLIED] == before.applied
            and words[control.ENDED] == before.ended
            and bool(words[control.PAUSED]) == before.paused
            and self._roster[1:2] == (self._troubles(),)
            and self._roster[2] is self._ranks.catalogue()
            and self._ranks.state().regular_from == before.regular_from
            and not self.receipts.has_more()
        )

    def _safe_mark(self, serial: int) -> tree.Mark | None:
        attempt = self._frames.attempt
        mark = self._safe[1] if self._safe[0] == attempt else None
        if serial > (mark.serial if mark else 0) and (frame := self._frames.frame(attempt, serial)):
            self._safe = attempt, (mark := frame.mark)
        return mark

"""One rank's part in each reduction: it takes in staged entries, and casts and counts the votes.

Every reduction has the same words, but most steps have nothing to decide, and a rank's caches are cold by then. So the
rest of the votes is filled in from a copy, and is read only if the first few words say so: the ballot when some rank
has news of commands, and the costs when the reduction before has called for the accounts.
"""

from __future__ import annotations

import math
import struct
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer.frames import board, control, mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.writer import FrameWriter
from livesteer.grant import constants
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import UsageError
from livesteer.rank.ballot import Ballot
from livesteer.rank.catalogue import Objects
from livesteer.rank.comm import Communicator
from livesteer.rank.commands import Commands
from livesteer.rank.costs import Costs
from livesteer.rank.lane import Lane
from livesteer.rank.node import Node

# The value, the least and the greatest step, the call, the news, new declarations, the step's work, the last frame;
# then the wait in the reduction before, and that less its step's work. The lane's votes follow, and time blocked.
_HEAD = 10
_HABITS = 65536.0  # a float, so that a step that is a NumPy integer can't overflow
_TAKE_AGAIN_S, _RELAY_IN_DEBT_S = 0.04, 0.5
_DRIFT_STEPS_MAX = 64.0
_IN_STEP_CALLS_MAX = 5


class Voter:
    def __init__(
        self,
        commands: Commands,
        comm: Communicator,
        writer: FrameWriter | None,
        costs: Costs,
        lane: Lane,
        objects: Objects,
    ) -> None:
        self.ballot = Ballot(commands.ledger, comm)
        self.node: Node | None = None
        self.published = 0  # the serial of the newest frame
        self.voted = False  # a ballot has moved on, and the caller has not cleared this since
        self.settled = False  # the last reduction has settled the accounts
        self.under_way = False  # one that `vote_alone` has begun
        self.compare_due = False  # some rank has declarations that the ranks have not compared
        self.collective_s = 0.0  # the least wait of any rank in a reduction, which is what one takes
        self.blocked_s = 0.0  # waits for other ranks since the last votes were cast
        self._commands, self._ledger, self._comm, self._writer = commands, commands.ledger, comm, writer
        self._costs, self._lane, self._objects = costs, lane, objects
        self._head = struct.Struct(f"{_HEAD + lane.width + 1}d")
        self._accounts = struct.Struct(f"{Costs.WIDTH}d")
        self._ballot = struct.Struct(f"{Ballot.WIDTH}d")
        self._ballot_at = self._head.size + self._accounts.size
        self._votes = np.zeros((self._ballot_at + self._ballot.size) // 8)
        self._words: Any = self._votes.data.cast("B")
        self._copy = bytearray(len(self._words))
        self._short_votes = np.zeros(2)
        self._short: Any = self._short_votes.data
        self._called, self._cast = True, (-1, -1)
        self._cast_at = self._call_at = monotonic()
        self._wait_s = self._work_s = self._drift_steps = self._take_at = self._blocked_most_s = 0.0
        self._reductions = self._relayed = self._calls = self._calls_left = 0
        self._request: Any = None

    def skip(self, value: float) -> tuple[float, bool]:
        """A reduction with no ballot. Returns the minimum, and whether some rank finds a ballot overdue. Collective."""
        short = self._short
        short[0], short[1] = value if value == value else -math.inf, -(monotonic() > self._cast_at + constants.FRESH_S)
        self._comm.minimum(self._short_votes)
        return short[0] if short[0] > -math.inf else math.nan, short[1] < 0

    def cast(self, value: float, step: int) -> np.ndarray:
        """Fill in the votes, for the caller to reduce in place and then `count`."""
        ledger, costs, node, now = self._ledger, self._costs, self.node, monotonic()
        if writer := self._writer:
            if writer.mailbox.ints[mailbox.STAGED] > ledger.have:
                self._take_staged(writer.mailbox, now)
            writer.ints[control.HAVE], writer.ints[control.VOTING] = ledger.have, 1
        if news := ledger.have > self.ballot.frontier or self._cast != (ledger.have, ledger.batches):
            self._cast = ledger.have, ledger.batches
            self._ballot.pack_into(self._copy, self._ballot_at, *self.ballot.cast())
        self._words[:] = self._copy
        before_s, self._work_s = self._work_s, costs.take_work_s(node) if node else 0.0
        if self._called:
            self._cast_accounts(now)
        self._reductions += 1
        place = step * _HABITS + self._commands.habits
        self._head.pack_into(
            self._words,
            0,
            value if value == value else -math.inf,  # a minimum over NaN depends on the order of the ranks
            place,
            -place,
            -(now >= self._call_at or (node is not None and node.board.ints[board.WANTED] != costs.wanted)),
            -news,
            -self._objects.changed,
            -self._work_s,
            0 if costs.cramped else self.published,
            self._wait_s,
            self._wait_s - before_s,
            *self._lane.cast(node, self._reductions, now, not costs.grant.regular),
            -self.blocked_s,
        )
        self._cast_at, self.blocked_s = now, 0.0
        return self._votes

    def count(self, blocking: bool = True) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective."""
        value, first, last, call, news, declared, work_s, kept, wait_s, slack_s, *lane = self._head.unpack_from(
            self._words
        )
        self._wait_s, self.collective_s = monotonic() - self._cast_at if blocking else 0.0, wait_s
        if first != -last:
            first, last = int(first // _HABITS), int(-last // _HABITS)
            raise UsageError(
                "ranks have called react for different effects; call it alike on all of them"
                if first == last
                else f"ranks gave apply steps from {first} to {last} at one boundary"
            )
        self._blocked_most_s = -lane.pop()
        self._costs.work_s -= work_s
        self._costs.waited_s += self._wait_s
        self._costs.beyond_slack_s += wait_s - slack_s
        self._lane.count(lane, self._cast_at)
        self.voted, self.settled, self._called = True, self._called, call < 0
        self._costs.ballots += 1
        if declared:
            self.compare_due = True
        if self.settled:
            self._costs.count(self._accounts.unpack_from(self._words, self._head.size))
        if news and self.ballot.count(self._ballot.unpack_from(self._words, self._ballot_at)):
            self._relay()
        if writer := self._writer:
            ints = writer.ints
            if news:
                ints[control.HELD_ANYWHERE], ints[control.FORKED] = self.ballot.highest, self.ballot.forked
            if kept:
                ints[control.PROVED] = int(kept)
            ints[control.VOTING] = 0
            ints[control.BALLOTS] += 1  # the agent's sign of life
        return value if value > -math.inf else math.nan

    @property
    def in_step(self) -> bool:
        """Whether the ballot under way is so short that no rank gets far ahead, and frames need not wait for it."""
        return self._calls <= _IN_STEP_CALLS_MAX

    def vote_alone(self, step: int) -> bool:
        """For a solver with no reduction of its own: run a ballot over a few steps. True when one is counted.

        Where the communicator can, the reduction starts at one boundary and is finished some steps later, so it
        makes a rank wait only if another is further behind than that. Ballots lengthen until such waits are small.
        """
        start, self.voted = getattr(self._comm, "start_minimum", None), True
        if not self._calls_left:
            self._calls = self._calls_left = 1 + round(self._drift_steps)
            if start:
                self._request, self.under_way = start(self._timed_cast(step)), True
        self._calls_left -= 1
        if self._calls_left:
            if self._request:
                self._request.Test()
            if self._writer:
                self._writer.ints[control.BALLOTS] += 1  # so that a long ballot doesn't look like a stall
            return False
        if not start:
            self._comm.minimum(self._timed_cast(step))
            self._timed_count(self._cast_at, blocking=True)
        self.finish()
        return True

    def finish(self) -> None:
        """Complete a ballot that `vote_alone` has started."""
        self._calls_left = 0
        if self.under_way:
            started = monotonic()
            self._request.Wait()
            self._request, self.under_way = None, False
            self._timed_count(started, blocking=False)

    def _cast_accounts(self, now: float) -> None:
        """A call is for the reduction after its own, which is about a step later."""
        costs, grant = self._costs, self._costs.grant
        self._accounts.pack_into(self._words, self._head.size, *costs.cast(self.node, now, self.collective_s))
        self._call_at = now + grant.period_s - 1.5e-6 * grant.step_us * (grant.skipped_steps + 1)
        if self._writer:
            self._writer.floats[control.STEP_S] = grant.step_us / 1e6

    def _timed_cast(self, step: int) -> np.ndarray:
        started = thread_time()
        votes = self.cast(0.0, step)
        self._costs.upkeep_s += thread_time() - started
        return votes

    def _timed_count(self, blocked_at: float, blocking: bool) -> None:
        """Lengthen the next ballot quickly if the one before made ranks wait, and otherwise shorten it slowly."""
        started, grant = thread_time(), self._costs.grant
        self.blocked_s += monotonic() - blocked_at
        self.count(blocking)
        spanned_us = grant.step_us * (grant.skipped_steps + 1) * self._calls
        if 1e6 * self._blocked_most_s > 4 * constants.BALLOTS_SHARE * grant.budget * spanned_us:
            self._drift_steps = min(1.25 * self._drift_steps + 1, _DRIFT_STEPS_MAX)
        else:
            self._drift_steps *= 0.95
        self._costs.upkeep_s += thread_time() - started

    def _take_staged(self, box: Mailbox, now: float) -> None:
        if self._ledger.full or now < self._take_at:
            return
        started = thread_time()
        if self._ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
            spent_s = thread_time() - started
            self._costs.add_commands(self.node, spent_s)
            self._costs.upkeep_s -= spent_s
        else:  # as while a large array is on its way, which can take many steps
            box.rewind()
            self._take_at = now + _TAKE_AGAIN_S

    def _relay(self) -> None:
        """It is charged as two collectives. A rank's own time in it is mostly a wait, which under MPI is CPU time."""
        costs, grant = self._costs, self._costs.grant
        if grant.commands_us > 0 or (self._reductions - self._relayed) * grant.step_us >= 1e6 * _RELAY_IN_DEBT_S:
            started, self._relayed = thread_time(), self._reductions
            self.ballot.relay()
            costs.upkeep_s -= thread_time() - started
            costs.collectives += 2

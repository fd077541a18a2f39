"""One rank's part in each reduction: it takes in staged entries, and casts and counts the votes.

A reduction carries a ballot, unless steps are too short to pay for one each. Then it carries only the solver's value
and a few words, in one of which any rank can call for a ballot at the next.
"""

from __future__ import annotations

import math
import struct
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer.frames import control, mailbox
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

# Every reduction carries four words: the value, the least and the greatest step, and the call.
_DECLARED, _BLOCKED, _WAIT, _KEPT, _COSTS = range(4, 9)
_LANE = _COSTS + Costs.WIDTH
_ALWAYS = struct.Struct(f"{_DECLARED}d")
_HABITS = 65536.0  # a float, so that a step that is a NumPy integer can't overflow
_TAKE_AGAIN_S, _RELAY_IN_DEBT_S = 0.04, 0.5
_DRIFT_STEPS_MAX = 64.0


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
        self.called = True  # the next reduction carries a ballot
        self.under_way = False  # one that `vote_alone` has begun
        self.compare_due = False  # some rank has declarations that the ranks have not compared
        self.collective_s = 0.0  # the least wait of any rank in a ballot, which is what a reduction takes
        self.blocked_s = 0.0  # waits for other ranks since the last ballot was cast
        self._commands, self._ledger, self._comm, self._writer = commands, commands.ledger, comm, writer
        self._costs, self._lane, self._objects = costs, lane, objects
        self._ballot_at = _LANE + lane.width
        self._votes = np.zeros(self._ballot_at + Ballot.WIDTH)
        self._all = struct.Struct(f"{len(self._votes)}d")
        self._words: Any = self._votes.data
        self._short_votes = self._votes[:_DECLARED]
        self._cast_at = self._call_at = monotonic()
        self._wait_s = self._drift_steps = self._take_at = 0.0
        self._relayed = self._calls = self._calls_left = 0
        self._request: Any = None

    def skip(self, value: float, step: int) -> float:
        """A whole reduction with no ballot. Collective."""
        place, ints = step * _HABITS + self._commands.habits, self._writer.ints if self._writer else None
        value = value if value == value else -math.inf
        _ALWAYS.pack_into(self._words, 0, value, place, -place, -(monotonic() >= self._call_at))
        if ints:
            ints[control.VOTING] = 1
        self._comm.minimum(self._short_votes)
        if ints:
            ints[control.VOTING] = 0
            ints[control.BALLOTS] += 1  # the agent's sign of life
        return self._take(*_ALWAYS.unpack_from(self._words))

    def cast(self, value: float, step: int) -> np.ndarray:
        """Fill in the votes, for the caller to reduce in place and then `count`."""
        ledger, costs, grant, node = self._ledger, self._costs, self._costs.grant, self.node
        if writer := self._writer:
            if (box := writer.mailbox) and box.ints[mailbox.STAGED] > ledger.have:
                self._take_staged(box)
            writer.ints[control.HAVE], writer.ints[control.VOTING] = ledger.have, 1
        place, now = step * _HABITS + self._commands.habits, monotonic()
        # The call is for the boundary after this one, which is about a step away.
        self._cast_at, self._call_at = now, now + grant.ballot_gap_s - 1.5e-6 * grant.step_us
        self._all.pack_into(
            self._words,
            0,
            value if value == value else -math.inf,  # a minimum over NaN depends on the order of the ranks
            place,
            -place,
            -(now >= self._call_at or self._objects.changed),
            -self._objects.changed,
            -self.blocked_s,
            self._wait_s,
            0 if costs.cramped else self.published,
            *costs.cast(node, now, self.collective_s),
            *self._lane.cast(node, grant.ballots + 1, now, not grant.regular),
            *self.ballot.cast(),
        )
        self.blocked_s = 0.0
        return self._votes

    def count(self, blocking: bool = True) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective."""
        votes, now = self._words.tolist(), monotonic()
        value = self._take(*votes[:_DECLARED])
        self.compare_due |= votes[_DECLARED] < 0
        self.collective_s, self._wait_s = votes[_WAIT], now - self._cast_at if blocking else 0.0
        self._costs.count(votes[_COSTS:_LANE])
        self._lane.count(votes[_LANE : self._ballot_at], now)
        if self.ballot.count(votes[self._ballot_at :]):
            self._relay()
        if writer := self._writer:
            ints = writer.ints
            ints[control.HELD_ANYWHERE], ints[control.FORKED] = self.ballot.highest, self.ballot.forked
            ints[control.PROVED], ints[control.VOTING] = max(ints[control.PROVED], int(votes[_KEPT])), 0
            ints[control.BALLOTS] += 1
            writer.floats[control.STEP_S] = self._costs.grant.step_us / 1e6
        return value

    def vote_alone(self, step: int) -> bool:
        """For a solver with no reduction of its own: run a ballot over a few steps. True when one is counted.

        Where the communicator can, the reduction starts at one boundary and is finished some steps later, so it
        makes a rank wait only if another is further behind than that. Ballots lengthen until such waits are small.
        """
        start, costs = getattr(self._comm, "start_minimum", None), self._costs
        if not self._calls_left:
            grant = costs.grant
            steps = max(round(self._drift_steps), int(1e6 * grant.ballot_gap_s / grant.step_us)) if grant.step_us else 0
            self._calls = self._calls_left = 1 + min(steps, 2 * self._calls, 10_000)  # early steps may mislead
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

    def _take(self, value: float, first: float, last: float, call: float) -> float:
        if first != -last:
            first, last = int(first // _HABITS), int(-last // _HABITS)
            raise UsageError(
                "ranks have called react for different effects; call it alike on all of them"
                if first == last
                else f"ranks gave apply steps from {first} to {last} at one boundary"
            )
        self.called = call < 0
        return value if value > -math.inf else math.nan

    def _timed_cast(self, step: int) -> np.ndarray:
        started = thread_time()
        votes = self.cast(0.0, step)
        self._costs.upkeep_s += thread_time() - started
        return votes

    def _timed_count(self, blocked_at: float, blocking: bool) -> None:
        """Lengthen the next ballot quickly if the one before made ranks wait, and otherwise shorten it slowly."""
        started, grant = thread_time(), self._costs.grant
        self.blocked_s += monotonic() - blocked_at
        if -1e6 * self._votes[_BLOCKED] > 2 * constants.BALLOTS_SHARE * grant.budget * grant.step_us * self._calls:
            self._drift_steps = min(1.25 * self._drift_steps + 1, _DRIFT_STEPS_MAX)
        else:
            self._drift_steps *= 0.95
        self.count(blocking)
        self._costs.upkeep_s += thread_time() - started

    def _take_staged(self, box: Mailbox) -> None:
        if self._ledger.full or (now := monotonic()) < self._take_at:
            return
        started = thread_time()
        if self._ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
            spent_s = thread_time() - started
            self._costs.commands_s += spent_s
            self._costs.upkeep_s -= spent_s
        else:  # as while a large array is on its way, which can take many steps
            box.rewind()
            self._take_at = now + _TAKE_AGAIN_S

    def _relay(self) -> None:
        """It is charged as two collectives. A rank's own time in it is mostly a wait, which under MPI is CPU time."""
        costs, grant = self._costs, self._costs.grant
        if grant.commands_us > 0 or (grant.ballots - self._relayed) * grant.step_us >= 1e6 * _RELAY_IN_DEBT_S:
            started, self._relayed = thread_time(), grant.ballots
            self.ballot.relay()
            costs.upkeep_s -= thread_time() - started
            costs.collectives += 2

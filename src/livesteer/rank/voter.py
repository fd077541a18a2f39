"""One rank's part in each reduction: it takes in staged entries, casts the ballot, and settles the budget."""

from __future__ import annotations

import math
import struct
from time import monotonic
from typing import Any

import numpy as np

from livesteer.frames import control, mailbox
from livesteer.frames.writer import FrameWriter
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import UsageError
from livesteer.rank.ballot import Ballot
from livesteer.rank.budget import FRAME_INTERVAL_S, Budget
from livesteer.rank.comm import Communicator
from livesteer.rank.ledger import Ledger

_OWN = 9
_VOTES = struct.Struct(f"{_OWN + Ballot.WIDTH}d")
_DRIFT_STEPS = 4  # how far ranks may drift before a ballot of the library's own makes one wait
_SLOW_STEP_S = 1.0


class Voter:
    """The owner adds CPU time to `spent_s`, and the parts of it that go on commands and frames to their own sums."""

    def __init__(self, ledger: Ledger, comm: Communicator, writer: FrameWriter | None, budget: float) -> None:
        self.ballot, self.budget = Ballot(ledger, comm), Budget(budget)
        self.spent_s = self.commands_s = self.frames_s = 0.0
        self.published = 0
        self._ledger, self._comm, self._writer = ledger, comm, writer
        self._votes = np.zeros(_OWN + Ballot.WIDTH)
        self._cast_at = monotonic()
        self._cast_published = 0
        self._agent_cpu_s = writer.mailbox.floats[mailbox.AGENT_CPU_S] if writer else 0.0
        self._waited_s = 0.0
        self._request: Any = None
        self._calls_left = 0

    def cast(self, value: float, step: int) -> np.ndarray:
        """Fill in the votes, for the caller to reduce in place and then `count`."""
        now, ledger = monotonic(), self._ledger
        crowding, agent_s, watched, budget = 1.0, 0.0, False, math.inf
        if writer := self._writer:
            box = writer.mailbox
            news = box.ints[mailbox.STAGED] > ledger.have and not ledger.full
            if news and not ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
                box.rewind()
            floats = box.floats
            agent_cpu_s = floats[mailbox.AGENT_CPU_S]
            agent_s, self._agent_cpu_s = max(agent_cpu_s - self._agent_cpu_s, 0.0), agent_cpu_s
            crowding, watched = floats[mailbox.RANKS_PER_CORE] or 1.0, floats[mailbox.WATCHED_UNTIL] > now
            budget = floats[mailbox.BUDGET] or budget
            writer.ints[control.HAVE], writer.ints[control.VOTING] = ledger.have, 1
        _VOTES.pack_into(
            self._votes,  # type: ignore[arg-type]
            0,
            value if value == value else -math.inf,  # a minimum over NaN depends on the order of the ranks
            self._cast_at - now,
            -(self.spent_s * crowding + agent_s + self._waited_s),
            -(self.commands_s * crowding + self._waited_s),
            -self.frames_s * crowding,
            -watched,
            budget,
            step,
            -step,
            *self.ballot.cast(),
        )
        self._cast_at, self._cast_published = now, self.published
        self.spent_s = self.commands_s = self.frames_s = self._waited_s = 0.0
        return self._votes

    def count(self) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective."""
        votes, budget = self._votes.tolist(), self.budget
        if votes[7] != -votes[8]:
            raise UsageError(
                f"ranks gave apply different steps at one boundary, from {votes[7]:.0f} to {-votes[8]:.0f}"
            )
        if votes[6] < math.inf:
            budget.budget = votes[6]
        budget.settle(-votes[1], -votes[2], -votes[3], -votes[4], votes[5] < 0)
        if self.ballot.count(votes[_OWN:]):
            started = monotonic()
            self.ballot.relay()
            # The holder doesn't wait for anyone, so this is the relay's cost and not the ranks' imbalance.
            self._waited_s = min(monotonic() - started, budget.budget * budget.step_s)
        if writer := self._writer:
            ints, floats = writer.ints, writer.floats
            ints[control.PROVED], ints[control.HELD_ANYWHERE] = self._cast_published, self.ballot.highest
            ints[control.VOTING], ints[control.FORKED] = 0, self.ballot.forked
            ints[control.BALLOTS] += 1
            floats[control.CREDIT_S], floats[control.SHARE] = (
                budget.total.credit_s,
                budget.total.fraction * budget.budget,
            )
            floats[control.COUNTED_AT], floats[control.AGENT_CPU_SEEN_S] = self._cast_at, self._agent_cpu_s
            floats[control.STEP_S], floats[control.OVERHEAD] = budget.step_s, budget.overhead
        return votes[0] if votes[0] > -math.inf else math.nan

    def vote_alone(self, step: int) -> bool:
        """For a solver with no reduction of its own: run a ballot over a few steps. True when one is counted.

        Where the communicator can, the reduction starts at one boundary and is finished some steps later, so it
        makes a rank wait only if another is further behind than that.
        """
        start = getattr(self._comm, "start_minimum", None)
        if not self._calls_left:
            step_s = self.budget.step_s
            quick = not step_s or step_s > _SLOW_STEP_S
            self._calls_left = 1 if quick else 1 + min(max(_DRIFT_STEPS, int(FRAME_INTERVAL_S / step_s)), 10_000)
            if start:
                self._request = start(self.cast(0.0, step))
        self._calls_left -= 1
        if self._calls_left:
            if self._request:
                self._request.Test()
            return False
        if not start:
            self._comm.minimum(self.cast(0.0, step))
            self.count()
        self.finish()
        return True

    def finish(self) -> None:
        """Complete a ballot that `vote_alone` has started."""
        self._calls_left = 0
        if self._request is not None:
            self._request.Wait()
            self._request = None
            self.count()

"""One rank's part in each reduction: it takes in staged entries, and casts and counts the votes.

Most of a short step's reductions have nothing to decide, and carry only the solver's value and a few words. In one of
those any rank may call for a ballot, which the next reduction then carries. So a command may take two reductions,
as one that reaches some ranks just after they have voted does anyway.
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
from livesteer.model.budget import PERIOD_S
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import UsageError
from livesteer.rank.ballot import Ballot
from livesteer.rank.comm import Communicator
from livesteer.rank.costs import Costs
from livesteer.rank.ledger import Ledger

# Every reduction carries five words: the value, the least and greatest step, the call, and the queries' time.
_DECLARED, _BLOCKED, _COSTS = range(5, 8)
_OWN = _COSTS + Costs.WIDTH
_ALWAYS, _REST = struct.Struct(f"{_DECLARED}d"), struct.Struct(f"{_OWN + Ballot.WIDTH - _DECLARED}d")
_FOR_NEWS, _FOR_ACCOUNTS = -2, -1  # why a rank calls for a ballot
_HABITS = 65536.0  # a float, so that a step that is a NumPy integer can't overflow
_RELAY_SHARE, _RELAY_SHORT_SHARE = 0.4, 0.25  # of the budget, and of the commands' income while their credit is low
# A ballot of the library's own is given more steps while any rank is blocked for over this share of the budget.
_BLOCKED_SHARE, _DRIFT_STEPS_MAX = 0.5, 64.0


class Voter:
    def __init__(self, ledger: Ledger, comm: Communicator, writer: FrameWriter | None, costs: Costs) -> None:
        self.ballot = Ballot(ledger, comm)
        self.published = 0
        self.applied_by_all = self._cast_applied = ledger.applied  # as the last counted ballot shows
        self.quiet = False  # the last reduction carried no ballot, so no entry applies at this step
        self.rationed = False  # entries wait for credit, which comes only with the ballots that the accounts call
        self.habits = 0  # a short hash of what must be alike on all ranks for them to apply the same batches
        self.declared = self.any_declared = False  # something that the ranks have not compared yet
        self._ledger, self._comm, self._writer, self._costs = ledger, comm, writer, costs
        self._votes = np.zeros(_OWN + Ballot.WIDTH)
        self._words: Any = self._votes.data
        self._short_votes, self._called = self._votes[:_DECLARED], True
        self._cast_at = monotonic()
        self._cast_published = 0
        self._relayed_s = self._take_at = -math.inf
        self._request: Any = None
        self._calls = self._calls_left = 0
        self._drift_steps = self.blocked_s = 0.0  # the second: waits for other ranks since the last ballot was cast

    def cast(self, value: float, step: int) -> np.ndarray:
        """Fill in the votes, for the caller to reduce in place and then `count`."""
        ledger, costs, staged = self._ledger, self._costs, False
        if writer := self._writer:
            staged = writer.mailbox.ints[mailbox.STAGED] > ledger.have
            if staged and (self._called or not self.rationed):
                self._take_staged(writer.mailbox)
            writer.ints[control.HAVE], writer.ints[control.VOTING] = ledger.have, 1
        news = self.declared or (not self.rationed and (staged or ledger.have > self.applied_by_all))
        place, now = step * _HABITS + self.habits, monotonic()
        _ALWAYS.pack_into(
            self._words,
            0,
            value if value == value else -math.inf,  # a minimum over NaN depends on the order of the ranks
            place,
            -place,
            _FOR_NEWS if news else _FOR_ACCOUNTS * (now >= costs.ending_at),
            -costs.queries_s,
        )
        self._cast_at, self._cast_published = now, self.published
        if not self._called:
            return self._short_votes
        _REST.pack_into(
            self._words, _ALWAYS.size, -self.declared, -self.blocked_s, *costs.cast(now), *self.ballot.cast()
        )
        self._cast_applied, self.blocked_s = ledger.applied, 0.0
        return self._votes

    def count(self, late: int | None = None) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective.

        `late` is the steps that a reduction has been left to run for, if it didn't block.
        """
        value, first, last, call, queries_s = _ALWAYS.unpack_from(self._words)
        if first != -last:
            first, last = int(first // _HABITS), int(-last // _HABITS)
            raise UsageError(
                "ranks have called react for different effects; call it alike on all of them"
                if first == last
                else f"ranks gave apply steps from {first} to {last} at one boundary"
            )
        self._costs.count_queries(-queries_s)
        self.quiet, self._called = not self._called, call < 0
        if not self.quiet:
            self._count_ballot(late, call)
        if writer := self._writer:
            ints = writer.ints
            ints[control.PROVED], ints[control.VOTING] = self._cast_published, 0
            ints[control.BALLOTS] += 1  # the agent's sign of life
        return value if value > -math.inf else math.nan

    def _count_ballot(self, late: int | None, call: float) -> None:
        votes, now = self._words.tolist(), monotonic()
        self.any_declared, self.applied_by_all = votes[_DECLARED] < 0, self._cast_applied
        wait_s, spans_s = (now - self._cast_at, 0.0) if late is None else (0.0, late * self._costs.budget.step_s)
        if self._costs.count(votes[_COSTS:_OWN], now, wait_s, spans_s):
            self._called = call == _FOR_NEWS or self._costs.short_period
        if self.ballot.count(votes[_OWN:]):
            self._relay()
        if writer := self._writer:
            writer.ints[control.HELD_ANYWHERE], writer.ints[control.FORKED] = self.ballot.highest, self.ballot.forked

    def _take_staged(self, box: Mailbox) -> None:
        if self._ledger.full or (now := monotonic()) < self._take_at:
            return
        started = thread_time()
        if self._ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
            self._costs.commands_s += thread_time() - started
        else:  # as while a large array is on its way, which can take many steps
            box.rewind()
            self._take_at = now + PERIOD_S

    def _relay(self) -> None:
        costs, budget = self._costs, self._costs.budget
        share = _RELAY_SHORT_SHARE * budget.commands.income if budget.commands.lack else _RELAY_SHARE * budget.budget
        if (budget.now_s - self._relayed_s) * share >= costs.collective_s:
            started, self._relayed_s = thread_time(), budget.now_s
            self.ballot.relay()
            # A rank's time in it may be mostly a wait for others, which under MPI is CPU time too.
            costs.commands_s += min(thread_time() - started, budget.budget * budget.step_s)
            costs.collectives += 1

    def vote_alone(self, step: int) -> bool:
        """For a solver with no reduction of its own: run a ballot over a few steps. True when one is counted.

        Where the communicator can, the reduction starts at one boundary and is finished some steps later, so it
        makes a rank wait only if another is further behind than that. Ballots lengthen until such waits are small.
        """
        start = getattr(self._comm, "start_minimum", None)
        if not self._calls_left:
            self._called = True
            step_s = self._costs.budget.step_s
            steps = max(int(self._drift_steps), int(self._costs.budget.length_s / step_s)) if step_s else 0
            self._calls = self._calls_left = 1 + min(steps, 2 * self._calls, 10_000)  # early steps may mislead
            if start:
                self._request = start(self.cast(0.0, step))
        self._calls_left -= 1
        if self._calls_left:
            if self._request:
                self._request.Test()
            if self._writer:
                self._writer.ints[control.BALLOTS] += 1  # so that a long ballot doesn't look like a stall
            return False
        if not start:
            self._comm.minimum(self.cast(0.0, step))
            self._fit_drift(self._cast_at)
            self.count()
        self.finish()
        return True

    def finish(self) -> None:
        """Complete a ballot that `vote_alone` has started."""
        self._calls_left = 0
        if self._request is not None:
            started = monotonic()
            self._request.Wait()
            self._request = None
            self._fit_drift(started)
            self.count(self._calls - 1)

    def _fit_drift(self, blocked_at: float) -> None:
        """Lengthen the next ballot quickly if the one before made ranks wait, and otherwise shorten it slowly."""
        budget = self._costs.budget
        self.blocked_s += monotonic() - blocked_at
        if -self._votes[_BLOCKED] > _BLOCKED_SHARE * budget.budget * budget.period_s:
            self._drift_steps = min(1.25 * self._drift_steps + 1, _DRIFT_STEPS_MAX)
        else:
            self._drift_steps *= 0.95

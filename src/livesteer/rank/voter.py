"""One rank's part in each reduction: it takes in staged entries, casts the ballot, and settles the budget."""

from __future__ import annotations

import math
import struct
from time import monotonic
from typing import Any

import numpy as np

from livesteer.frames import control, mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.writer import FrameWriter
from livesteer.model.budget import CHARGED_LEAST, FRAME_INTERVAL_S, IDLE, WATCHED, WORKING, Budget
from livesteer.model.entries import ENTRY_BYTES_MAX
from livesteer.model.errors import UsageError
from livesteer.rank.ballot import Ballot
from livesteer.rank.comm import Communicator
from livesteer.rank.ledger import Ledger

_VALUE, _ELAPSED, _COST, _COMMANDS, _FRAMES, _BEYOND_WAIT, _WAIT, _ACTIVITY, _BUDGET, _FIRST, _LAST, _DECLARED = range(
    12
)
_BLOCKED, _AGENT, _OWN = range(_DECLARED + 1, _DECLARED + 4)
_VOTES = struct.Struct(f"{_OWN + Ballot.WIDTH}d")
_HABITS = 1 << 16
_RELAY_SHARE = 0.4  # of the budget
# A ballot of the library's own is given more steps while any rank is blocked for over this share of the budget.
_BLOCKED_SHARE, _DRIFT_STEPS_MAX = 0.5, 64.0


class Voter:
    def __init__(self, ledger: Ledger, comm: Communicator, writer: FrameWriter | None, budget: float) -> None:
        self.ballot, self.budget = Ballot(ledger, comm), Budget(budget)
        self.ballots_s = self._commands_s = self._frames_s = 0.0
        self._node_commands_s = self._node_frames_s = 0.0
        self.published = 0
        self.habits = 0  # a short hash of what must be alike on all ranks for them to apply the same batches
        self.declared = self.any_declared = False  # something that the ranks have not compared yet
        self._ledger, self._comm, self._writer = ledger, comm, writer
        self._votes = np.zeros(_OWN + Ballot.WIDTH)
        self._cast_at = self._began_at = monotonic()
        self._cast_published = 0
        self._agent_cpu_s = writer.mailbox.floats[mailbox.AGENT_CPU_S] if writer else 0.0
        self._agent_frames_s = writer.mailbox.floats[mailbox.AGENT_FRAMES_S] if writer else 0.0
        self._relay_s = self._cost_s = self._wait_s = 0.0
        self._since_relay_s = math.inf
        self._costs = (0.0, 0.0, 0.0, 0.0, 0.0)
        self._agents_s = 0.0
        self._worked = 0
        self._request: Any = None
        self._calls_left = 0
        self._drift_steps = self.blocked_s = 0.0  # the second: waits for other ranks since the last ballot was cast

    def spend(self, commands_s: float, frames_s: float) -> None:
        """Count CPU time towards the next ballot."""
        self._commands_s += commands_s
        self._frames_s += frames_s
        if self._writer and (floats := self._writer.mailbox.floats)[mailbox.CROWDED_CORES]:
            floats[mailbox.COMMANDS_S] += commands_s
            floats[mailbox.FRAMES_S] += frames_s

    def cast(self, value: float, step: int) -> np.ndarray:
        """Fill in the votes, for the caller to reduce in place and then `count`."""
        now, ledger = monotonic(), self._ledger
        commands_s, frames_s, agent_s, activity, budget = self._commands_s, self._frames_s, 0.0, IDLE, math.inf
        if writer := self._writer:
            box = writer.mailbox
            ints, floats = box.ints, box.floats
            if ints[mailbox.STAGED] > ledger.have and not ledger.full:
                self._take_staged(box)
            agent_cpu_s, worked = floats[mailbox.AGENT_CPU_S], ints[mailbox.WORKED]
            agent_s, self._agent_cpu_s = agent_cpu_s - self._agent_cpu_s, agent_cpu_s
            if worked != self._worked:
                activity, self._worked = WORKING, worked
            elif floats[mailbox.WATCHED_UNTIL] > now:
                activity = WATCHED
            budget = floats[mailbox.BUDGET] or budget
            if cores := floats[mailbox.CROWDED_CORES]:
                commands_s = max(commands_s, (floats[mailbox.COMMANDS_S] - self._node_commands_s) / cores)
                frames_s = max(frames_s, (floats[mailbox.FRAMES_S] - self._node_frames_s) / cores)
                self._node_commands_s, self._node_frames_s = floats[mailbox.COMMANDS_S], floats[mailbox.FRAMES_S]
            reporting_s = floats[mailbox.AGENT_FRAMES_S] - self._agent_frames_s
            self._agent_frames_s += reporting_s
            frames_s, agent_s = frames_s + reporting_s, agent_s - reporting_s
            writer.ints[control.HAVE], writer.ints[control.VOTING] = ledger.have, 1
        cost_s = self.ballots_s + commands_s + frames_s + self._relay_s
        _VOTES.pack_into(
            self._votes,  # type: ignore[arg-type]
            0,
            value if value == value else -math.inf,  # a minimum over NaN depends on the order of the ranks
            self._began_at - now,
            -cost_s,
            -commands_s - self._relay_s,
            -frames_s,
            self._wait_s - self._cost_s,  # these two are of the ballot before: a wait is known only afterwards
            self._wait_s,
            -activity,
            budget,
            step * _HABITS + self.habits,
            -(step * _HABITS + self.habits),
            -self.declared,
            -self.blocked_s,
            -agent_s,
            *self.ballot.cast(),
        )
        self._cast_at, self._cast_published, self._cost_s = now, self.published, cost_s
        self.ballots_s = self._commands_s = self._frames_s = self._relay_s = self.blocked_s = 0.0
        return self._votes

    def count(self, waited: bool = True) -> float:
        """Act on the reduced votes, and return the minimum of the ranks' values. Collective."""
        votes, budget, now = self._votes.tolist(), self.budget, monotonic()
        self._wait_s = now - self._cast_at if waited else 0.0
        # Ranks leave a reduction together. Timed from their own casts, whoever was early last time would inflate it.
        self._began_at = max(now - votes[_WAIT], self._cast_at) if waited else self._cast_at
        if votes[_FIRST] != -votes[_LAST]:
            first, last = int(votes[_FIRST] // _HABITS), int(-votes[_LAST] // _HABITS)
            raise UsageError(
                "ranks have called react for different effects; call it alike on all of them"
                if first == last
                else f"ranks gave apply steps from {first} to {last} at one boundary"
            )
        self.any_declared = votes[_DECLARED] < 0
        if votes[_BUDGET] < math.inf:
            budget.budget = votes[_BUDGET]
        elapsed_s, cost_s, commands_s, frames_s, activity = self._costs
        self._costs = (-votes[_ELAPSED], -votes[_COST], -votes[_COMMANDS], -votes[_FRAMES], -votes[_ACTIVITY])
        felt = min(max((votes[_WAIT] - votes[_BEYOND_WAIT]) / cost_s, CHARGED_LEAST), 1.0) if cost_s else 1.0
        # An agent takes its core at any moment, also just before an exchange that others wait for: no slack hides it.
        agents_s, self._agents_s = self._agents_s, -votes[_AGENT]
        budget.settle(elapsed_s, cost_s * felt + agents_s, commands_s * felt, frames_s * felt, activity)
        budget.pass_time(-votes[_ELAPSED])
        # The least wait in a reduction is what a collective takes, so it says how often a relay can be afforded.
        self._since_relay_s -= votes[_ELAPSED]
        if self.ballot.count(votes[_OWN:]) and self._since_relay_s * budget.budget * _RELAY_SHARE >= votes[_WAIT]:
            self._since_relay_s = 0.0
            self.ballot.relay()
            # On crowded cores this wait is mostly for other ranks' turns, so no more than a step's budget counts.
            self._relay_s = min(monotonic() - now, budget.budget * budget.step_s)
        if writer := self._writer:
            ints, floats, share = writer.ints, writer.floats, budget.total.fraction * budget.budget
            ints[control.PROVED], ints[control.HELD_ANYWHERE] = self._cast_published, self.ballot.highest
            ints[control.VOTING], ints[control.FORKED] = 0, self.ballot.forked
            ints[control.BALLOTS] += 1
            # The step just ended is settled at the next ballot; until then assume that as much of it was felt.
            floats[control.CREDIT_S] = budget.total.after(
                budget, -votes[_ELAPSED], -(votes[_COST] - votes[_COMMANDS]) * felt + self._agents_s
            )
            floats[control.COUNTED_AT], floats[control.AGENT_CPU_SEEN_S] = self._cast_at, self._agent_cpu_s
            floats[control.STEP_S], floats[control.OVERHEAD], floats[control.SHARE] = (
                budget.step_s,
                budget.overhead,
                share,
            )
        return votes[_VALUE] if votes[_VALUE] > -math.inf else math.nan

    def _take_staged(self, box: Mailbox) -> None:
        if not self._ledger.take(box.read(2 * ENTRY_BYTES_MAX)):
            box.rewind()

    def vote_alone(self, step: int) -> bool:
        """For a solver with no reduction of its own: run a ballot over a few steps. True when one is counted.

        Where the communicator can, the reduction starts at one boundary and is finished some steps later, so it
        makes a rank wait only if another is further behind than that. Ballots lengthen until such waits are small.
        """
        start = getattr(self._comm, "start_minimum", None)
        if not self._calls_left:
            step_s = self.budget.step_s
            steps = max(int(self._drift_steps), int(FRAME_INTERVAL_S / step_s)) if step_s else 0
            self._calls_left = 1 + min(steps, 10_000)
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
            self.count(waited=False)

    def _fit_drift(self, blocked_at: float) -> None:
        """Lengthen the next ballot quickly if the one before made ranks wait, and otherwise shorten it slowly."""
        self.blocked_s += monotonic() - blocked_at
        if -self._votes[_BLOCKED] > _BLOCKED_SHARE * self.budget.budget * -self._votes[_ELAPSED]:
            self._drift_steps = min(1.25 * self._drift_steps + 1, _DRIFT_STEPS_MAX)
        else:
            self._drift_steps *= 0.95

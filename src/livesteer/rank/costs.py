"""What steering costs one rank, and its node, as votes for the grant.

Costs are CPU time of the calling thread, outside collectives. Ranks that share cores pay in turn, so they add theirs
up on the board. The ballot then takes the greatest of each kind, which is the busiest core's.
"""

from __future__ import annotations

import math
import os
from time import monotonic

from livesteer.frames import board, outbox
from livesteer.grant.grant import Grant, Usage
from livesteer.rank.node import Node

_BUDGET, _AFTERMATH, _LASTING, _USAGE = range(4)
_LANE_TURN_S = 3.0


class Costs:
    """The four costs are seconds since the last boundary that did any work."""

    WIDTH = _USAGE + len(Usage._fields)

    def __init__(self, budget: float, first: bool) -> None:
        self.grant = Grant(budget)
        self.upkeep_s = self.commands_s = self.frames_s = self.answers_s = 0.0
        self.steps = self.commands = self.collectives = 0  # since the last ballot; the same on all ranks
        self.cramped = False  # this rank could not keep its last frame
        self._first, self._cast_at = first, monotonic()
        self._own = [0.0] * board.COSTS
        self._group_seen: list[float] = []
        self._agent_seen: tuple[float, float] | None = None
        self._frame_s = self._lasting_s = self._aftermath_s = self._plain_s = 0.0
        self._wanted = self._served = 0
        self._counts = (0, 0)
        self._lane = os.environ.get("LIVESTEER_LANE", "")

    def note_frame(self, node: Node | None, frame_s: float, lasting_s: float) -> None:
        """What a frame takes this rank, and what one that outlasts the solver's next writes does, if that is known."""
        words = node.outbox.ints if node else None
        crowding = words[outbox.SHARERS] / words[outbox.CORES] if words and words[outbox.GROUP] else 1
        self._frame_s, self._lasting_s = frame_s * crowding, lasting_s * crowding
        if lasting_s:
            self._served = self._wanted

    def note_aftermath(self, seconds: float, effects: bool) -> None:
        """Time from `apply` to `publish`. What commands' effects add to it, such as a new dt, is charged."""
        if effects:
            self._aftermath_s += max(seconds - self._plain_s, 0.0)
        else:
            self._plain_s += (seconds - self._plain_s) / 8

    def end_boundary(self, node: Node | None) -> None:
        spent = (self.upkeep_s, self.commands_s, self.frames_s, self.answers_s)
        self.upkeep_s = self.commands_s = self.frames_s = self.answers_s = 0.0
        group = node.outbox.ints[outbox.GROUP] if node else 0
        for kind, seconds in enumerate(spent):
            self._own[kind] += seconds
            if group and node:  # an addition that is lost in a race does no harm
                node.board.costs[(group - 1) * board.COSTS + kind] += seconds

    def cast(self, node: Node | None, now: float, wait_s: float) -> tuple[float, ...]:
        """Votes, to be combined by minimum. The least `wait_s` in the last ballot is what a collective takes."""
        (upkeep_s, commands_s, frames_s, answers_s), self._own = self._busiest(node), [0.0] * board.COSTS
        budget, agent_s, watched = math.inf, 0.0, False
        if node:
            floats = node.board.floats
            totals = floats[board.AGENT_S], floats[board.AGENT_COMMANDS_S]
            before, self._agent_seen = self._agent_seen or totals, totals
            agent_s, commands_s = totals[0] - before[0], commands_s + totals[1] - before[1]
            budget, watched = floats[board.BUDGET] or math.inf, floats[board.WATCHED_UNTIL] > now
            self._wanted = node.board.ints[board.WANTED]
        votes = (
            budget,
            self._aftermath_s + self.collectives * wait_s,
            -self._lasting_s,
            (self._cast_at - now) * self._first,  # one rank's times add up to the clock; the longest would not
            -upkeep_s,
            -commands_s,
            -frames_s,
            -answers_s,
            -agent_s,
            -self._frame_s,
            -watched,
            -(self._wanted != self._served),
            -(self.cramped or (self._lane != "" and self._keeps_no_frames(now))),
        )
        self._counts = (self.steps, self.commands)
        self._cast_at, self.steps, self.commands, self.collectives = now, 0, 0, 0
        self._frame_s = self._lasting_s = self._aftermath_s = 0.0
        return votes

    def count(self, votes: list[float]) -> None:
        grant, (steps, commands) = self.grant, self._counts
        if votes[_BUDGET] < math.inf:
            grant.budget = votes[_BUDGET]
        if votes[_LASTING]:
            grant.lasting_us = int(-1e6 * votes[_LASTING])
        votes[_USAGE + 2] -= votes[_AFTERMATH]  # the least of any rank's, since the others' include their waits
        grant.settle(Usage(*[int(-1e6 * vote) for vote in votes[_USAGE:]]), steps, commands)

    def _busiest(self, node: Node | None) -> list[float]:
        if not node or not (group := node.outbox.ints[outbox.GROUP]):
            return self._own
        totals, cores = list(node.board.costs[(group - 1) * board.COSTS :][: board.COSTS]), node.outbox.ints
        before, self._group_seen = self._group_seen or totals, totals
        shared = [(total - seen) / cores[outbox.CORES] for total, seen in zip(totals, before, strict=True)]
        return list(map(max, self._own, shared))

    def _keeps_no_frames(self, now: float) -> bool:
        """For tests on a small run: LIVESTEER_LANE is `boundary`, or `both` to change lanes every few seconds."""
        return self._lane == "boundary" or (self._lane == "both" and now // _LANE_TURN_S % 2 == 1)

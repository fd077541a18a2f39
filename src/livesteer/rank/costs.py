"""What steering costs one rank, and its node, as votes for the grant.

Costs are CPU time of the calling thread, outside collectives. Commands run the simulation's own code, which may also
wait or use other threads, so they cost at least the longest that they held any rank.

Ranks that share cores pay in turn, so they add theirs up
on the board. The ranks then take the greatest of each kind, which is the busiest core's. For queries and commands they
do that at every step, since the step waits for whichever node was busiest in it. In a large run that node is seldom the
slowest, so it is charged only what went beyond its slack, but never less than a fixed share.

Upkeep and fresh frames cost all ranks alike, and their greatest reading among thousands would mostly be some hiccup.
So only a sample of the ranks vote on those, and each pays them off over a few seconds, in full.
"""

from __future__ import annotations

import os
from collections.abc import Callable, Sequence
from time import monotonic

from livesteer.frames import board, outbox
from livesteer.grant import constants
from livesteer.grant.grant import Grant, Usage
from livesteer.model.cores import current_core
from livesteer.rank.habit import Habit
from livesteer.rank.node import Node

_COMMANDS, _ANSWERS = range(board.COSTS)
_SPREAD_S, _LANE_TURN_S = 2.0, 3.0


class Costs:
    """The costs are seconds that have yet to be charged. The last two are common to all ranks."""

    WIDTH = 20

    def __init__(self, budget: float, rank: int, size: int) -> None:
        self.grant, self.habit = Grant(budget), Habit()
        self.upkeep_s = self.commands_s = self.frames_s = self.work_s = self.beyond_slack_s = 0.0
        self.calls_s = 0.0  # upkeep that fewer ballots would not save
        self.drift_s = 0.0  # upkeep too: waits for other ranks, which ranks that share a core don't pay in turn
        self.waited_s = 0.0  # by this rank, in this period's reductions
        self.steps = self.ballots = self.commands = self.collectives = 0  # the same on all ranks
        self.cramped = False  # this rank could not keep its last frame
        self.wanted = 0  # the agent's count of requests for a frame, as last seen
        self._binding_clock: Callable[[], float] = float  # the seconds that a binding has used
        self._binding_s: float | None = None
        self._called_at, self._called_steps = 0.0, 0
        self._first, self._cast_at = rank == 0, monotonic()
        self._sampled = rank % max(size // constants.NEIGHBOURS, 1) == 0
        self._least_share = min(max(constants.NEIGHBOURS / size, constants.BUSIEST_SHARE), 1.0)
        self._answers_s = self._step_answers_s = self._step_commands_s = 0.0
        self._seen = [0.0] * board.COSTS  # the group's totals
        self._group = self._served = 0
        self._agent_s: float | None = None
        self._agent_commands_s: float | None = None
        self._agent_upkeep_s: float | None = None
        self._agent_lent_s: float | None = None
        self._frame_s = self._plain_frame_s = self._lasting_s = self._aftermath_s = self._plain_s = 0.0
        self._held_s = self._own_cpu_s = 0.0  # by commands and their effects, in this period
        self._surplus_s = 0.0  # how much less than usual the solver has lately taken after commands
        self._counts = (0, 0, 0)
        self._lane = os.environ.get("LIVESTEER_LANE", "")

    def note_frame(self, frame_s: float, first: bool) -> None:
        """What a fresh frame takes this rank. It only chooses the lane, and how often to keep one."""
        usual_s = frame_s if first else self._plain_frame_s
        self._plain_frame_s = usual_s + (min(frame_s, 2 * usual_s) - usual_s) / (2 if frame_s < usual_s else 32)
        self._frame_s = frame_s if first else self._frame_s + (min(frame_s, 3 * self._frame_s) - self._frame_s) / 6

    def add_lasting_frame(self, seconds: float) -> None:
        self._lasting_s, self._served = self._lasting_s + seconds, self.wanted

    def note_aftermath(self, held_s: float, cpu_s: float, effects: bool, in_step: bool) -> float:
        """Time from `apply` to `publish`. What commands' effects add to it, such as a new dt, is charged and returned.

        Ranks that aren't `in_step` may only be waiting for the slowest there, so then the least of their times counts.
        """
        if not effects:
            self._plain_s += (held_s - self._plain_s) / 4
            return 0.0
        added_s = held_s - self._plain_s - self._surplus_s  # or the solver's own variation would add up
        added_s, self._surplus_s = max(added_s, 0.0), min(max(-added_s, 0.0), self.grant.full_us / 1e6)
        self._aftermath_s += added_s
        self.add_held(added_s * in_step, min(cpu_s, added_s))
        return added_s

    def add_held(self, held_s: float, cpu_s: float) -> None:
        self._held_s, self._own_cpu_s = self._held_s + held_s, self._own_cpu_s + cpu_s

    def follow_binding(self, clock: Callable[[], float]) -> None:
        self._binding_clock, self._binding_s = clock, None

    @property
    def counts_calls(self) -> bool:
        """Whether to add binding and declaring to `calls_s`. A binding to another language times them itself."""
        return self.grant.ballots > 1 and self._binding_clock is float

    def note_call(self) -> None:
        """The next ballot will settle the accounts. The steps until then show how long one takes now."""
        self._called_at, self._called_steps = monotonic(), self.steps

    def add_commands(self, node: Node | None, seconds: float) -> None:
        self._step_commands_s += seconds
        if self._group and node:  # an addition that is lost in a race does no harm
            node.board.costs[self._group - board.COSTS + _COMMANDS] += seconds

    def add_answers(self, node: Node | None, seconds: float) -> None:
        self._step_answers_s += seconds
        if self._group and node:
            node.board.costs[self._group - board.COSTS + _ANSWERS] += seconds

    def take_work_s(self, node: Node) -> float:
        """What queries and commands have cost this rank's core since the last call, with the agent's work."""
        answers_s, self._step_answers_s = self._step_answers_s, 0.0
        commands_s, self._step_commands_s = self._step_commands_s, 0.0
        if self._group:
            answers_s = max(answers_s, self._take_shared_s(node, _ANSWERS))
            commands_s = max(commands_s, self._take_shared_s(node, _COMMANDS))
        self._answers_s += answers_s
        self.commands_s += commands_s
        before, self._agent_s = self._agent_s, node.board.floats[board.AGENT_S]
        return answers_s + commands_s + (0.0 if before is None else self._agent_s - before)

    def cast(self, node: Node | None, now: float, wait_s: float) -> tuple[float, ...]:
        """Votes, to be combined by minimum. `wait_s` is what a collective takes."""
        budget, watched, followed, crowding, staging_s, cramped = 0.0, False, False, 1.0, 0.0, self.cramped
        lent_s = 0.0
        if node:
            floats, words = node.board.floats, node.outbox.ints
            if (group := words[outbox.GROUP] * board.COSTS) != self._group:
                self._group, self._seen = group, list(node.board.costs[group - board.COSTS : group])
            slack_us = int(1e6 * self.waited_s / (self.ballots or 1))
            words[outbox.SLACK_US] += (slack_us - words[outbox.SLACK_US]) // 2
            words[outbox.CORE] = current_core()
            if group:
                crowding = words[outbox.SHARERS] / words[outbox.CORES]
            before, self._agent_commands_s = self._agent_commands_s, floats[board.AGENT_COMMANDS_S]
            staging_s = 0.0 if before is None else self._agent_commands_s - before
            before, self._agent_lent_s = self._agent_lent_s, floats[board.AGENT_LENT_S]
            lent_s = 0.0 if before is None else self._agent_lent_s - before
            before, self._agent_upkeep_s = self._agent_upkeep_s, floats[board.AGENT_UPKEEP_S]
            self.frames_s += 0.0 if before is None else (self._agent_upkeep_s - before) / crowding  # mostly reports
            budget, watched = floats[board.BUDGET], floats[board.WATCHED_UNTIL] > now
            followed = floats[board.FOLLOWED_UNTIL] > now
            self.wanted, cramped = node.board.ints[board.WANTED], cramped or bool(node.board.ints[board.HANDED_OVER])
        before, self._binding_s = self._binding_s, self._binding_clock()
        self.upkeep_s += 0.0 if before is None else self._binding_s - before  # the first is of starting up
        due = min((now - self._cast_at) / _SPREAD_S, 0.25)
        upkeep_s, frames_s, calls_s = due * self.upkeep_s, due * self.frames_s, due * self.calls_s
        drift_s = due * self.drift_s
        votes = (
            -budget,  # the newest, since a node whose agent is lost hears of no change
            self._aftermath_s + self.collectives * wait_s,
            self._own_cpu_s,
            -self._held_s,
            -staging_s,
            (self._cast_at - now) * self._first,  # one rank's times add up to the clock; the longest would not
            -((upkeep_s + calls_s) * crowding + drift_s) * self._sampled,
            -self.commands_s,
            -frames_s * crowding * self._sampled,
            -self._answers_s,
            -self._frame_s * crowding,
            -self._lasting_s * crowding,
            -watched,
            -(self.wanted != self._served),
            -(cramped or (self._lane != "" and self._keeps_no_frames(now))),
            (self._called_at - now) / (self.steps - self._called_steps or 1) * self._first,
            -upkeep_s * crowding * self._sampled,
            -followed,
            -self._plain_frame_s * crowding,
            -lent_s,
        )
        self._counts, self._cast_at = (self.steps, self.ballots, self.commands), now
        self.steps = self.ballots = self.commands = self.collectives = self._called_steps = 0
        self.upkeep_s, self.frames_s = self.upkeep_s - upkeep_s, self.frames_s - frames_s
        self.calls_s, self.drift_s = self.calls_s - calls_s, self.drift_s - drift_s
        self.commands_s = self._answers_s = self._lasting_s = self._aftermath_s = self.waited_s = 0.0
        self._held_s = self._own_cpu_s = 0.0
        return votes

    def count(self, votes: Sequence[float]) -> None:
        budget, aftermath_s, least_cpu_s, *rest = votes
        held, staging, elapsed, upkeep, commands, frames, answers, *more = [int(-1e6 * vote) for vote in rest]
        share = min(max(self.beyond_slack_s / (self.work_s or 1.0), self._least_share), 1.0)
        agents = max(1e6 * self.work_s - answers - commands, 0)
        commands, answers, agents = (int(share * it) for it in (commands + staging, answers, agents))
        self.work_s = self.beyond_slack_s = 0.0
        if budget:
            self.grant.budget = round(-budget % 2, 9)
        commands = max(commands + int(1e6 * aftermath_s), int(share * held))
        commands = self.grant.believe(commands, int(1e6 * least_cpu_s))
        usage = Usage(elapsed, upkeep, commands, frames, answers, agents, *more)
        self.grant.settle(usage, *self._counts)

    def _take_shared_s(self, node: Node, kind: int) -> float:
        before, self._seen[kind] = self._seen[kind], node.board.costs[self._group - board.COSTS + kind]
        return (self._seen[kind] - before) / node.outbox.ints[outbox.CORES]

    def _keeps_no_frames(self, now: float) -> bool:
        """For tests on a small run: LIVESTEER_LANE is `boundary`, or `both` to change lanes every few seconds."""
        return self._lane == "boundary" or (self._lane == "both" and now // _LANE_TURN_S % 2 == 1)

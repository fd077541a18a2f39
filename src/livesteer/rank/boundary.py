"""What a rank does between two steps: the ballot, a batch of commands, and then a frame or answers.

A ballot settles the next boundary's work, alike on all ranks: the last command to apply, the frame to keep and the
questions to answer. `apply` takes that over, since a solver may call `agree` again before `publish`. Work that a
boundary has not done, because the solver didn't publish there, stays due.

If steps are too short to pay for a ballot each, the grant says how many boundaries to skip after each one.
"""

from __future__ import annotations

import math
from enum import IntEnum
from time import monotonic, thread_time

import numpy as np

from livesteer.frames import control
from livesteer.frames.writer import FrameWriter
from livesteer.rank.catalogue import Objects
from livesteer.rank.comm import Communicator
from livesteer.rank.commands import NOTHING, Commands
from livesteer.rank.costs import Costs
from livesteer.rank.lane import Lane
from livesteer.rank.node import Node
from livesteer.rank.opening import AttemptStart
from livesteer.rank.publisher import Publisher
from livesteer.rank.voter import Voter

# What `apply` and `publish` are charged when they have nothing to do, and when skipped. Timing that would double it.
_CALLS_S, _SKIPPED_S = 1e-5, 2e-6
_FIRST_FRAMES = 3  # they fault their pages in, which is part of starting up, and says nothing of those to come


class Frame(IntEnum):
    """The two kinds differ only for arrays that are read in place, which a lasting frame copies."""

    NONE = 0
    FRESH = 1
    LASTING = 2


_NONE, _FRESH, _LASTING = Frame


class Boundary:
    def __init__(
        self,
        comm: Communicator,
        opening: AttemptStart,
        writer: FrameWriter | None,
        publisher: Publisher,
        commands: Commands,
        objects: Objects,
    ) -> None:
        self._comm, self._writer, self._publisher, self._commands = comm, writer, publisher, commands
        self._objects, self._ledger, self._attempt = objects, commands.ledger, opening.attempt
        self._gateways = len(opening.cluster.gateways) if opening.cluster else 0
        self._costs, self._lane = Costs(opening.budget, comm.rank, comm.size), Lane(self._gateways)
        self._grant = self._costs.grant
        self._voter = Voter(commands, comm, writer, self._costs, self._lane, objects)
        self._node: Node | None = None
        self._agreed = False  # since the last `apply`
        self._settled = False  # the accounts have been, since the last `publish`
        self._last, self._frame = self._ledger.applied, _NONE  # as the last ballot settled
        self._keeping, self._answering = _NONE, False  # from `apply` to `publish`
        self._applied_at: tuple[float, bool] | None = None  # and whether commands had effects
        self._shown = 0  # the commands' changes, as the last frame had them
        self._regular_from = self._announced = self._unframed_steps = 0
        self._skips = 0  # boundaries until the next with a ballot
        self._idle = False  # nothing is due at them
        self._passed: tuple[int, float | None] | None = None  # the last boundary, if it was skipped with nothing due
        self._passed_steps = 0
        self._join_node()

    @property
    def looking(self) -> bool:
        return not self._agreed or (not self._idle and self._is_due())

    def agree(self, value: float, step: int) -> float:
        voter, costs, self._agreed = self._voter, self._costs, True
        if self._skips and not voter.under_way:
            value, overdue = voter.skip(value)
            if overdue:  # steps have grown longer, so the last frame is no longer fresh
                self._skips, self._idle = 0, False
                self._frame = self._frame or (_FRESH if self._grant.regular else _NONE)
            return value
        if voter.under_way:
            voter.finish()
            self._settle()
        started = thread_time()
        if self._passed:
            self.catch_up()
        votes = voter.cast(value, step)
        cast_s = thread_time() - started
        self._comm.minimum(votes)
        started = thread_time()
        value = voter.count()
        self._settle()
        costs.upkeep_s += thread_time() - started + cast_s + _CALLS_S
        return value

    def apply(self, step: int, time: float | None) -> frozenset[str]:
        if self._skips and self._idle:
            self._skips, self._agreed, self._passed = self._skips - 1, False, (step, time)
            self._passed_steps += 1
            return NOTHING
        costs, commands, voter = self._costs, self._commands, self._voter
        if self._passed:
            self.catch_up()
            self._passed = None
        costs.steps += 1
        self._unframed_steps += 1
        if self._skips:
            self._skips -= 1
        else:
            if not self._agreed and voter.vote_alone(step):
                self._settle()
            elif not self._agreed and voter.in_step and self._grant.regular and self._frame is _NONE:
                self._frame = _FRESH if self._unframed_steps >= self._grant.frame_steps else _NONE
            self._skips = self._grant.skipped_steps * voter.voted
        voter.voted = self._idle = False
        self._agreed, self._keeping, self._answering = False, self._frame, self._lane.begin()
        if voter.compare_due:
            voter.compare_due = False
            self._objects.compare(self._comm)
        changes, reductions_max = commands.changes, math.inf
        if self._last > self._ledger.applied:
            costs.frames_s += self._publisher.take_editing_s()
            reductions_max = max(self._grant.commands_us, 0) / (1e6 * voter.collective_s + 1)
        effects = commands.apply(step, time, self._last, reductions_max)
        if commands.changes != changes:
            self._publisher.take_editing_s()  # what commands copied is in their own time
            self._charge_commands()
        self._applied_at = (monotonic(), len(effects) > 1) if self._settled or effects else None
        return effects

    def publish(self, step: int, time: float) -> None:
        if self._passed:
            self._passed = step, time
            if self._writer:
                self._writer.ints[control.BALLOTS] += 1  # the agent's sign of life
        else:
            self._publish(step, time)
        for it in self._objects.own.values():
            it.touched()

    def catch_up(self) -> None:
        """Tell the rest of the rank about the boundaries that were skipped."""
        if self._passed:
            self._commands.pass_over(*self._passed)
            self._costs.steps += self._passed_steps
            self._costs.upkeep_s += self._passed_steps * _SKIPPED_S
            self._unframed_steps += self._passed_steps
            self._passed_steps = 0

    def _publish(self, step: int, time: float) -> None:
        costs, objects = self._costs, self._objects
        if self._applied_at:
            costs.note_aftermath(monotonic() - self._applied_at[0], self._applied_at[1])
            self._applied_at = None
        news = self._commands.publish(time)
        objects.check()
        if self._settled or news or self._keeping or self._answering or objects.unshown:
            self._show(step, time, news)
        if self._skips:
            self._idle = not self._is_due()

    def close(self, step: int, time: float, begun: bool) -> None:
        voter, writer = self._voter, self._writer
        self.catch_up()
        voter.finish()
        self._commands.close()
        self._objects.check()
        if begun and self._attempt:
            self._keep_frame(_LASTING, step, time)
            self._comm.minimum(np.zeros(1))
        if writer:
            self._show_state(step, time)
            writer.ints[control.PROVED], writer.ints[control.ENDED] = voter.published, 1
            if writer.announce(self._ledger.applied):
                writer.folder.ring()
        if self._node:
            self._node.close()

    def _is_due(self) -> bool:
        return (
            self._frame is not _NONE or self._lane.due or self._last > self._ledger.applied or self._commands.expecting
        )

    def _settle(self) -> None:
        """After a ballot."""
        grant, applied, frontier = self._grant, self._ledger.applied, self._voter.ballot.frontier
        self._settled |= self._voter.settled
        self._idle = False
        if frontier > applied:
            self._last = min(frontier, applied + grant.commands_affordable)
        if grant.lasting_due:
            self._frame = _LASTING if self._gateways else _NONE
        elif grant.regular and (
            self._unframed_steps + 1 >= grant.frame_steps
            or ((frontier > applied or self._commands.changes != self._shown) and grant.rich)
        ):
            self._frame = _FRESH

    def _charge_commands(self) -> None:
        costs, spent = self._costs, self._commands.take_spent()
        costs.commands += spent.commands
        self._grant.note_commands(spent.commands)
        costs.add_commands(self._node, spent.cpu_s)
        costs.collectives += spent.reductions
        self._voter.blocked_s += spent.blocked_s

    def _show(self, step: int, time: float, news: bool) -> None:
        """Apart from a new list of objects, all ranks have news at the same boundaries, so only the last rings."""
        costs, writer, started = self._costs, self._writer, thread_time()
        framing_s, listed = 0.0, False
        if news:
            self._charge_commands()
        if self._answering:
            self._lane.answer(self._node, self._objects.by_query_key, int(step), time, self._ledger.applied)
        if self._keeping:
            framing_s = self._keep_frame(self._keeping, step, time)
        regular_from = (self._regular_from or self._voter.published * bool(self._keeping)) * self._grant.regular
        changed, self._regular_from, node = regular_from != self._regular_from, regular_from, self._node
        if news := bool(news or changed or self._answering or self._keeping):
            self._announced += 1
        if self._settled or changed or self._objects.unshown:
            listed = self._show_state(step, time)
        if writer and (news or listed) and writer.announce(self._ledger.applied):
            if node and news:
                node.finish(self._announced)
            if listed or not node:
                writer.folder.ring()
        spent_s = thread_time() - started - framing_s
        if self._answering:
            costs.add_answers(node, spent_s)
        elif self._keeping:
            costs.frames_s += spent_s
        else:
            costs.upkeep_s += spent_s
        self._settled, self._keeping, self._answering = False, _NONE, False

    def _show_state(self, step: int, time: float) -> bool:
        """True if the list of objects has changed."""
        node, grant = self._node, self._grant
        if node and node.speaks:
            now, step_s = monotonic(), grant.step_us / 1e6
            node.board.write_state(int(step), time, step_s, now, self._regular_from, *grant.funds(), *grant.shares)
        if not self._objects.unshown:
            return False
        self._objects.show(node)
        return node is not None

    def _keep_frame(self, kind: Frame, step: int, time: float) -> float:
        """Returns the time that it has taken, and charged."""
        costs, voter, publisher, objects = self._costs, self._voter, self._publisher, self._objects.own.values()
        pool = self._writer.pool if self._writer else None
        started, allocating_s, lasting = thread_time(), pool.allocating_s if pool else 0.0, kind is _LASTING
        voter.published += 1
        kept = publisher.publish(voter.published, int(step), time, self._ledger.applied, objects, lasting)
        self._shown, self._frame = self._commands.changes, _NONE
        self._unframed_steps = 0
        if lasting:
            self._grant.note_lasting_frame()
        if not self._node:
            self._join_node()
        costs.cramped = not kept
        own_s = thread_time() - started
        spent_s = own_s + publisher.take_editing_s()
        early = voter.published <= _FIRST_FRAMES
        if early or (lasting and not self._grant.regular):  # a rare frame finds everything changed, and cold
            costs.note_frame(publisher.estimate_s(objects), early)
        elif not lasting or publisher.estimate_s(objects) == publisher.estimate_s(objects, lasting=True):
            costs.note_frame(spent_s - (pool.allocating_s - allocating_s if pool else 0.0), first=False)
            costs.frames_s, spent_s = costs.frames_s + spent_s, 0.0
        if lasting:
            costs.add_lasting_frame(0.0 if early else spent_s)
        elif not early:
            costs.frames_s += spent_s
        return own_s

    def _join_node(self) -> None:
        writer, comm = self._writer, self._comm
        if writer and writer.shared:
            try:
                self._node = self._voter.node = Node(writer, self._attempt, comm.rank, comm.size, self._gateways)
            except OSError:
                return
            self._objects.unshown = bool(self._objects.own)

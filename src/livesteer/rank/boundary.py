"""What a rank does between two steps: the ballot, a batch of commands, and then a frame or answers.

A ballot settles the next boundary's work, alike on all ranks: the last command to apply, the frame to keep and the
questions to answer. `apply` takes that over, since a solver may call `agree` again before `publish`. Work that a
boundary has not done, because the solver didn't publish there, stays due.

If steps are too short to pay for a ballot each, the grant says how many boundaries to skip after each one.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from contextlib import contextmanager
from enum import IntEnum
from time import monotonic, thread_time
from typing import Any

import numpy as np

from livesteer.frames.control import ANSWERING, BALLOTS, ENDED, PROVED
from livesteer.frames.fence import fence
from livesteer.frames.writer import FrameWriter
from livesteer.rank.catalogue import Objects
from livesteer.rank.clock import CALL_S_MAX, held_s
from livesteer.rank.comm import Communicator
from livesteer.rank.commands import NOTHING, Commands
from livesteer.rank.costs import Costs
from livesteer.rank.node import Node
from livesteer.rank.opening import AttemptStart
from livesteer.rank.publisher import Publisher
from livesteer.rank.schedules import Pace
from livesteer.rank.voter import Voter

# The least that `apply` and `publish` are charged when they have nothing to do. Skipped ones aren't timed, since that
# would double their cost. It is less, but more the longer the step has had to push them out of the caches.
_CALLS_S, _SKIPPED_S, _COOLING = 1e-5, 2.5e-6, 0.003
_FIRST_FRAMES = 3  # they fault their pages in, which is part of starting up, and says nothing of those to come


class Frame(IntEnum):
    """The two kinds differ only for arrays that are read in place, which a lasting frame copies."""

    NONE = 0
    FRESH = 1
    LASTING = 2


_NONE, _FRESH, _LASTING = Frame


class Boundary:
    """`looking` says whether the next `apply` or `publish` may use the objects. It is the same on all ranks."""

    __slots__ = (
        *("_agreed", "_announced", "_answering", "_applied_at", "_attempt", "_comm", "_commanding", "_commands"),
        *("_frame", "_gateways", "_grant", "_idle", "_keeping", "_lane", "_last", "_ledger", "_words"),
        *("_kept", "_reopened"),
        *("_node", "_objects", "_passed", "_passed_before", "_publisher", "_regular_from", "_settled", "_shown"),
        *("_skips", "_unframed_steps", "_voter", "_writer", "costs", "looking"),
        *(
            "_met",
            "_plain_s",
            "_returned_at",
            "_ordinal",
            "_counted",
            "excused",
            "lazy",
        ),
    )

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
        self.costs = Costs(opening.budget, comm.rank, comm.size)
        self._voter = Voter(commands, comm, writer, self.costs, objects, self._gateways)
        self._grant, self._lane = self.costs.grant, self._voter.lane
        self.looking = True
        self.excused = False  # since the last `apply`, the solver has been told that it is not
        self._reopened = False  # since then, one `agree` has found that it is not, and a later one that it is
        self.lazy = False  # it asks, and so is taken to bind its arrays for the sake of whatever is due
        self._ordinal, self._counted = 0, -math.inf  # how many steps have been published, and the last
        self._kept = 0  # the serial of the last frame for which there was room
        self._commanding = True  # `apply` may have more to do than to note what is due
        self._node: Node | None = None
        self._agreed = False  # since the last `apply`
        self._returned_at = 0.0  # from `apply`
        self._plain_s = 0.0  # that it took, if it had no commands to see to
        self._met = True  # the ranks were in step at the last batch of commands, so none waited for another's lag
        self._settled = False  # the accounts have been, since the last `publish`
        self._last, self._frame = self._ledger.applied, _NONE  # as the last ballot settled
        self._keeping, self._answering = _NONE, False  # from `apply` to `publish`
        self._applied_at: tuple[float, float, bool] | None = None  # by two clocks, and whether commands had run
        self._shown = 0  # the commands' changes, as the last frame had them
        self._regular_from = self._announced = self._unframed_steps = 0
        self._skips = 0  # boundaries until the next with a ballot
        self._idle = 0  # how many were left when it was found that nothing is due at them, or 0
        self._passed: tuple[int, float | None] | None = None  # the last of those, until the rest of the rank is told
        self._passed_before: tuple[int, float | None] | None = None
        self._words: Any = writer.ints if writer else [0] * (ANSWERING + 1)  # for the agent to see
        self._join_node()

    def agree(self, value: float, step: int) -> float:
        voter, self._agreed = self._voter, True
        if self._skips and not voter.under_way:
            return self._skip(value)
        if self._idle:
            self.catch_up()
        if voter.under_way:
            voter.finish()
            self._settle()
        started = thread_time()
        votes = voter.cast(value, step)
        cast_s = thread_time() - started
        self._comm.minimum(votes)
        started = thread_time()
        value = voter.count()
        self._settle()
        self._look(self._is_due())
        self.costs.upkeep_s += thread_time() - started + cast_s + _CALLS_S
        return value

    def apply(self, step: int, time: float | None) -> frozenset[str]:
        waits = self._reopened and self._keeps_its_word()
        self.excused = False
        if self._idle and self._skips:
            self._skips -= 1
            self._words[BALLOTS] += 1
            if (passed := self._passed) and passed[1] is None and self._passed_before:
                passed = passed[0], self._passed_before[1]  # the last time that was given
            self._passed_before, self._passed, self._agreed, self.looking = passed, (step, time), False, True
            return NOTHING
        if self._idle:
            self.catch_up()
        voter = self._voter
        self.costs.steps += 1
        self._unframed_steps += 1
        if self._skips:
            self._skips -= 1
            self._words[BALLOTS] += 1
            self.costs.upkeep_s += _CALLS_S
        else:
            if not self._agreed:
                self._vote_alone(step)
            self._skips = self._grant.skipped_steps if voter.voted else 0
        voter.voted, self._agreed, began_s, plain = False, False, monotonic(), not self._commanding
        self.looking, self._keeping, self._answering = (
            True,
            _NONE if waits else self._frame,
            self._lane.due and not waits,
        )
        if self._answering:
            self._lane.begin()
        self._commands.reach(step, time)
        effects = NOTHING if plain else self._apply_commands(self._ledger.applied if waits else self._last)
        self._applied_at = (held_s(), thread_time(), bool(effects)) if self._settled or effects else None
        self._returned_at = monotonic()
        self._plain_s = (self._returned_at - began_s) * plain
        return effects

    def prepare_last(self) -> None:
        """After the last `apply`: end the voting, and have the next `publish` keep a frame that lasts. Collective."""
        self.catch_up()
        self._voter.finish()
        self._skips = 0
        if self._attempt:
            self._voter.align()
            self._keeping = _LASTING

    def publish(self, step: int, time: float) -> None:
        self._voter.note_publish(step)
        if step != self._counted:
            self._ordinal, self._counted = self._ordinal + 1, step
        if self._passed:
            self._passed = step, time
        else:
            self._publish(step, time)
        if self._publisher.bindings.bounded:
            self._publisher.bindings.end_bounds()

    @contextmanager
    def upkeep(self) -> Iterator[None]:
        """Charge for a call between boundaries that no request has caused."""
        started = thread_time()
        yield
        self.costs.calls_s += (thread_time() - started) * (self.costs.counts_calls and not self._commands.applying)

    def catch_up(self) -> None:
        """Tell the rest of the rank about the boundaries at which nothing was due."""
        if self._passed_before:
            self._commands.reach(*self._passed_before)
        if self._passed:
            self._commands.reach(*self._passed)
            steps = self._idle - self._skips
            self.costs.steps += steps
            self.costs.upkeep_s += steps * min(_SKIPPED_S + _COOLING * self._grant.step_us / 1e6, _CALLS_S)
            self._unframed_steps += steps
        self._idle, self._passed, self._passed_before = 0, None, None

    def close(self, step: int, time: float) -> None:
        """Keeps no frame, since the solver may have changed its objects since the last `publish`. Collective."""
        writer = self._writer
        self.catch_up()
        self._voter.finish()
        self._commands.close()
        self._objects.check()
        last = np.array([-self._kept], float)  # the run ends with the newest frame for which any rank had room
        if self._attempt:
            self._comm.minimum(last)
        if writer:
            self._show_state(step, time)
            steered = writer.announce(self._ledger.applied)  # before the end, or commands would seem not applied
            fence()
            writer.ints[PROVED], writer.ints[ENDED] = -int(last[0]), 1
            if steered:
                writer.folder.ring()
        if self._node:
            self._node.close()

    def _take_binding_s(self) -> float:
        """Returns what was for the sake of the work that is due. Anything else is upkeep."""
        binding_s = self._publisher.take_binding_s() * self.costs.counts_calls
        self.costs.calls_s += binding_s * (not self.lazy)
        return binding_s * self.lazy

    def _publish(self, step: int, time: float) -> None:
        began_at, objects = monotonic(), self._objects
        aftermath_s, self._words[ANSWERING] = 0.0, 0
        commanded = self._applied_at is not None and self._applied_at[2]
        own_s = self.costs.habit.explain(step, began_at - self._returned_at, commanded)
        if self._applied_at:
            (began_s, began_cpu_s, _), self._applied_at = self._applied_at, None
            spent_s = max(held_s() - began_s - own_s, 0.0)
            cpu_s = max(thread_time() - began_cpu_s, 0.0)  # another thread may have called `apply`
            aftermath_s = self.costs.note_aftermath(spent_s, cpu_s, commanded, self._met)
        entered_at = monotonic()
        if news := self._commands.publish(time, aftermath_s):
            self._commanding = self._has_commands()
        elif self._commanding:
            self._voter.note_expecting(monotonic() - entered_at)
        else:
            entered_at = monotonic()
        if (plain_s := self._plain_s + entered_at - began_at) > _CALLS_S:
            self.costs.upkeep_s += min(plain_s, CALL_S_MAX) - _CALLS_S
        if self._publisher.redeclared:
            self._publisher.redeclared = False
            objects.check()
        if self._answering or self._keeping is not _NONE or news or self._settled or objects.unshown:
            with self._publisher.bindings:
                self._show(step, time, news)
        elif self._publisher.binding_s:
            binding_s = self._take_binding_s()
            self.costs.calls_s += binding_s
        if self._skips and not self._commanding and not self._is_due():
            self._idle = self._skips

    def _skip(self, value: float) -> float:
        value, overdue = self._voter.skip(value)
        if overdue:  # steps have grown longer, so the last frame is no longer fresh
            self.catch_up()
            self._skips, self._frame = 0, self._frame or (_FRESH if self._grant.regular else _NONE)
        self._look(not self._idle and self._is_due())
        return value

    def _look(self, due: bool) -> None:
        self._reopened, self.looking = self._reopened or (due and not self.looking), due

    def _keeps_its_word(self) -> bool:
        """Whether some rank was told that nothing is looking, so that the work must stay due. Collective."""
        self._comm.minimum(votes := np.array([-float(self.excused)]))
        self.costs.collectives += 1
        self._reopened, self.looking = False, self.looking and not votes[0]
        return bool(votes[0])

    def _vote_alone(self, step: int) -> None:
        self.costs.upkeep_s += _CALLS_S
        if self._voter.vote_alone(step):
            self._settle(self._voter.holds_commands)
        elif self._voter.in_step and self._grant.regular and self._frame is _NONE:
            self._frame = _FRESH if self._unframed_steps >= self._grant.frame_steps else _NONE

    def _is_due(self) -> bool:
        if self._lane.due or self._frame is not _NONE:
            return True
        return self._commanding and (self._last > self._ledger.applied or self._commands.may_use_objects)

    def _settle(self, holding_commands: bool = False) -> None:
        """After a ballot."""
        grant, voter, applied = self._grant, self._voter, self._ledger.applied
        if voter.eventful:
            self._settled |= voter.settled
            self._commanding |= voter.compare_due
        if voter.ballot.frontier > applied and grant.is_overdrawn and self._commands.may_wait(voter.ballot.frontier):
            self._last, holding_commands = applied, True
        if waiting := voter.ballot.frontier > applied and not holding_commands:
            self._last, self._commanding = min(voter.ballot.frontier, applied + grant.commands_affordable), True
        if grant.lasting_due:
            self._frame = _LASTING if self._gateways else _NONE
        elif grant.regular and (
            self._unframed_steps + 1 >= grant.frame_steps
            or ((waiting or self._commands.changes != self._shown) and grant.rich)
        ):
            self._frame = _FRESH

    def _apply_commands(self, last: int) -> frozenset[str]:
        commands, voter = self._commands, self._voter
        if voter.compare_due:
            voter.compare_due = False
            started = thread_time()
            self._objects.compare(self._comm, self._attempt > 0)
            self.costs.calls_s += (thread_time() - started) * (self._grant.ballots > 1)
        began_s = monotonic()
        changes, reductions_max = commands.changes, math.inf
        untaken = self._publisher.binding_s, self._publisher.lending_s
        if last > self._ledger.applied:
            self.costs.frames_s += self._publisher.take_editing_s()
            reductions_max = max(self._grant.commands_us, 0) / (1e6 * voter.collective_s + 1)
        commands.pace = Pace(
            self._grant.budget * (self._attempt > 0), self._grant.step_us / 1e6, self._grant.untimed_us
        )
        self._words[ANSWERING] = 2
        with self._publisher.bindings:
            effects = commands.apply(last, reductions_max, self._grant.commands_left_us)
        self._words[ANSWERING] = 2 * bool(effects)
        self.costs.upkeep_s += voter.collective_s * commands.timed
        if commands.changes != changes:
            self._publisher.take_editing_s()  # what commands copied or bound is in their own time
            self._publisher.binding_s, self._publisher.lending_s = untaken
            if self._keeping is _NONE:
                self.costs.add_commands(self._node, self._take_binding_s())
            self._charge_commands()
        else:
            voter.note_expecting(monotonic() - began_s)
        self._commanding = self._has_commands()
        return effects

    def _has_commands(self) -> bool:
        return self._commands.busy or self._last > self._ledger.applied or self._voter.compare_due

    def _charge_commands(self) -> None:
        costs, spent = self.costs, self._commands.take_spent()
        costs.commands += spent.commands
        self._grant.note_commands(spent.commands)
        if spent.commands:
            self._met = self._voter.in_step or spent.reductions > 0
        costs.add_commands(self._node, spent.cpu_s)
        costs.add_held(max(spent.cpu_s, spent.held_s * self._voter.in_step), spent.cpu_s)
        costs.collectives += spent.reductions
        self._voter.commands_blocked_s += spent.blocked_s

    def _show(self, step: int, time: float, news: bool) -> None:
        """Apart from a new list of objects, all ranks have news at the same boundaries, so only the last rings."""
        costs, writer, node, keeping, started = self.costs, self._writer, self._node, self._keeping, thread_time()
        started -= (binding_s := self._take_binding_s()) * (keeping is _NONE)
        if news:
            self._charge_commands()
        if self._answering:
            self._show_state(step, time)  # so that every gateway hears of a step that a client may have seen
            self._words[ANSWERING] = 1
            self._lane.answer(node, int(step), time, self._ledger.applied, self._ordinal)
            self._words[ANSWERING] = 0
            news = True
        listed = self._show_objects()  # first, since an agent may report a frame as soon as it is finished
        if keeping is not _NONE:
            if self._answering:
                answering_s = thread_time() - started
                costs.add_answers(node, answering_s)
                started += answering_s
            aside_s = self._keep_frame(keeping, step, time)
            news, node = True, self._node
        if self._settled:
            costs.calls_s += self._publisher.take_lending_s() * costs.counts_calls
        changed = False
        if self._grant.regular != (self._regular_from > 0) and (self._regular_from or keeping):
            self._regular_from, changed = self._voter.published * self._grant.regular, True
        if self._settled or changed or listed or self._objects.unshown:
            self._show_state(step, time)
            listed |= self._show_objects()
        if news := news or changed:
            self._announced += 1
        if writer and (news or listed) and writer.announce(self._ledger.applied):
            if node and news:
                node.finish(self._announced)
            if listed or not node:
                writer.folder.ring()
        if keeping is not _NONE:
            self._charge_frame(keeping is _LASTING, thread_time() - started + binding_s, aside_s + binding_s)
        elif self._answering:
            costs.add_answers(node, thread_time() - started)
        else:
            costs.upkeep_s += thread_time() - started
        self._settled, self._keeping, self._answering = False, _NONE, False

    def _show_state(self, step: int, time: float) -> None:
        node, grant = self._node, self._grant
        if node:
            node.follow_agent()
        if node and node.speaks:
            now, step_s = monotonic(), grant.step_us / 1e6
            node.board.write_state(int(step), time, step_s, now, self._regular_from, *grant.funds(), *grant.shares)

    def _show_objects(self) -> bool:
        """True if the list of objects has changed."""
        if not self._objects.unshown:
            return False
        if self._node:
            self._node.follow_agent()
        self._objects.show(self._node, self._commands.step)
        return self._node is not None

    def _keep_frame(self, kind: Frame, step: int, time: float) -> float:
        """Returns the part of its time that does not recur with every frame."""
        voter, pool, lasting = self._voter, self._writer.pool if self._writer else None, kind is _LASTING
        allocating_s = pool.allocating_s if pool else 0.0
        voter.published += 1
        self.costs.cramped = not self._publisher.publish(
            voter.published, int(step), time, self._ledger.applied, self._objects.own.values(), lasting, self._ordinal
        )
        self._shown, self._frame, self._unframed_steps = self._commands.changes, _NONE, 0
        self._kept = self._kept if self.costs.cramped else voter.published
        if lasting:
            self._grant.note_lasting_frame()
        if not self._node:
            self._join_node()
        return pool.allocating_s - allocating_s if pool else 0.0

    def _charge_frame(self, lasting: bool, spent_s: float, aside_s: float) -> None:
        """`aside_s` of its time doesn't choose the lane. That includes binding, which answers would need as well."""
        costs, publisher, objects = self.costs, self._publisher, self._objects.own
        spent_s += publisher.take_editing_s()
        early = self._voter.published <= _FIRST_FRAMES
        if early or (lasting and not self._grant.regular):  # a rare frame finds everything changed, and cold
            costs.note_frame(publisher.estimate_s(objects.values()), early)
        elif not lasting or publisher.estimate_s(objects.values()) == publisher.estimate_s(objects.values(), True):
            costs.note_frame(spent_s - aside_s, first=False)
            costs.frames_s, spent_s = costs.frames_s + spent_s, 0.0
        if lasting:
            costs.add_lasting_frame(0.0 if early else spent_s)

    def _join_node(self) -> None:
        writer, comm = self._writer, self._comm
        if writer and writer.shared:
            try:
                self._node = self._voter.node = Node(writer, self._attempt, comm.rank, comm.size, self._gateways)
            except OSError:
                return
            self._objects.unshown = bool(self._objects.own)

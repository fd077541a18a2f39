"""What a rank does between two steps: the ballot, a batch of commands, and then a frame or answers.

A ballot settles the next boundary's work, alike on all ranks: the last command to apply, the frame to keep and the
questions to answer (`due.py`). `apply` takes that over, since a solver may call `agree` again before `publish`. Work
that a boundary has not done, because the solver didn't publish there, stays due.

A boundary is of one of four kinds.

- A quiet one has nothing due. It only notes its step, which the rest of the rank is told of later, and it wakes nobody.
- A showing one answers questions or keeps a frame, and is otherwise as lean as a quiet one.
- A full one also applies commands, compares declarations or shows the accounts.
- A skipped one has no ballot, since steps are too short to pay for one each. It is quiet unless work has stayed due.

A full one may stand in `apply`, while the run is paused (`pauses.py`). It then votes, applies and shows many times.

The sensor times every call. Those with nothing to do are timed by the wall clock alone, which is the cheapest.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from math import inf, nan
from typing import Any

import numpy as np

from livesteer.budget import clock
from livesteer.budget.monitors import MonitorsPace
from livesteer.budget.rhythm import STARTING_PERIODS
from livesteer.budget.sensor import ANSWERS, COMMANDS, COPIES, EXPENSIVE_FETCH_S, FRAMES, ORDERS, UPKEEP, Sensor
from livesteer.frames.board import PASSED
from livesteer.frames.control import ANSWERING, APPLIED, BALLOTS, ENDED, PAUSED, PROVED, SAFE, UNTIMED
from livesteer.frames.fence import fence
from livesteer.frames.writer import FrameWriter
from livesteer.model.errors import UsageError
from livesteer.rank import persistent
from livesteer.rank.boundary import parting
from livesteer.rank.boundary.accounts import Accounts
from livesteer.rank.boundary.due import Frame, Situation, are_answers_due, decide
from livesteer.rank.boundary.lane import Lane
from livesteer.rank.boundary.refreshes import NOT_ASKED, REFRESHED, Refreshes
from livesteer.rank.boundary.voter import Voter
from livesteer.rank.collectives.comm import Timed
from livesteer.rank.commands.commands import NOTHING, Commands
from livesteer.rank.commands.effects import Effects
from livesteer.rank.log.opening import AttemptStart
from livesteer.rank.monitors.early_checkpoints import Publishing
from livesteer.rank.monitors.monitors import Duties
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.publishing.publisher import Publisher
from livesteer.tracks.shares import Shelf

_NONE, _FRESH, _LASTING = Frame
_FIRST_FRAMES = 3  # These frames fault their pages in, which says nothing of those to come.
_BATCH_S = 1.0  # A batch of handlers ends once it has taken the budget of so many seconds.
_AT_QUERIES, _AT_COMMANDS = 1, 2  # These are values of the word ANSWERING.


class Boundary:
    """`looking` says whether the next `apply` or `publish` may use the objects. It is the same on all ranks."""

    __slots__ = (
        *("_agreed", "_announced", "_answered_at", "_answering", "_asked", "_attempt", "_binding_clock", "_binding_s"),
        *("_bindings", "_bound_s", "_changes_shown", "_comm", "_commanded_at", "_commanding", "_commands"),
        *("_deferring", "_duties", "_effects", "_frame", "_framed_at", "_framing", "_gateways", "_keeping"),
        *("_kept_serial", "_lane", "_last_due", "_ledger", "_may_fall_due", "_node", "_objects", "_ordinal", "_passed"),
        *("_passed_before", "_passed_word", "_publisher", "_reduces", "_regular_from", "_reopened", "_rhythm"),
        *("_sensor", "_settled", "_skips", "_steps", "_stood_at", "_unfinished", "_untimed", "_voted", "_voter"),
        *("_words", "_writer", "accounts", "before_paused_frame", "_excused", "_lazy", "_refreshes", "looking"),
        "on_access",
    )

    def __init__(
        self,
        comm: Timed,
        opening: AttemptStart,
        writer: FrameWriter | None,
        publisher: Publisher,
        commands: Commands,
        objects: Objects,
        shelf: Shelf | None,
    ) -> None:
        self._comm = comm
        self._untimed = comm.untimed  # The solver would have waited in its own reduction as well.
        self._writer = writer
        self._publisher = publisher
        self._bindings = publisher.bindings
        self._bindings.frames_unpaid = True
        self._commands = commands
        self._ledger = commands.ledger
        self._objects = objects
        self._attempt = opening.attempt
        self._gateways = len(opening.cluster.gateways) if opening.cluster else 0
        self._node: Node | None = None
        self._words: Any = writer.ints if writer else [0] * (UNTIMED + 1)  # The agent reads these words.
        self._passed_word: Any = [0]  # This is the board's word PASSED.

        self._sensor: Sensor = comm.sensor
        self._sensor.calls.solver = self._bindings
        self.accounts = Accounts(opening.budget, self._sensor)
        self._rhythm = self.accounts.rhythm
        self._effects = Effects(self._sensor)
        self._binding_clock: Callable[[], float] | None = None
        self._binding_s = 0.0
        self._voter = Voter(commands, comm, writer, self.accounts, objects, self._gateways, publisher.report)
        pace = self.accounts.controller.orders if opening.attempt else MonitorsPace()  # A replay has no budget.
        self._duties = Duties(commands.orders, objects, comm, commands.resumed, shelf, pace, self.accounts.laps)
        commands.resumed.duties.clear()
        self._lane = Lane(objects, publisher.bindings, self._duties)
        self._init_state()
        self._join_node()

    def _init_state(self) -> None:
        # What the solver has been told since the last `apply`.
        self.looking = True
        self._lazy = False  # True if the solver asks, so that what it binds is for the sake of whatever is due.
        self._excused = False  # True if the solver has been told that nothing is looking.
        self._refreshes = Refreshes(self._bindings.refreshed)
        self._reopened = False  # True if one `agree` found that nothing is looking, and a later one that something is.
        self._agreed = False
        self._reduces = False  # True if the last boundary had an `agree`.
        self._voted = False  # True if a ballot has been counted.

        self.before_paused_frame: Callable[[], object] = bool  # A pause has no other place to update parameters.

        self.on_access: Callable[[], object] = bool

        # What is due, as the last ballot settled.
        self._last_due = self._ledger.applied
        self._frame = _NONE
        self._asked = False  # True if there are questions to answer.
        self._commanding = True  # True if `apply` has commands, schedules or declarations to see to.
        self._settled = False  # True if the accounts have been settled, and not yet shown.
        self._framing = False  # True if every step has a fresh frame, until a ballot brings news.
        self._may_fall_due = True  # True if a frame or commands may fall due even though no ballot brings news.
        self._skips = 0  # So many boundaries come before the next with a ballot.

        # This boundary's work, from `apply` to `publish`.
        self._keeping = _NONE
        self._answering = False
        self._deferring = False  # True if some rank was told that nothing is looking, so the objects may be stale.
        self._bound_s = 0.0  # The solver has spent so long on binding for this boundary's sake.

        # The last two quiet boundaries, each as a step and a time, until the rest of the rank is told of them.
        self._passed: tuple[int, float | None] | None = None
        self._passed_before: tuple[int, float | None] | None = None

        self._ordinal = 0  # So many steps have been published.
        self._kept_serial = 0  # This is the last frame for which there was room.
        self._changes_shown = 0  # The last frame had so many of the commands' changes.
        self._regular_from = 0  # Frames have been fresh from this serial on.
        self._announced = 0
        # How many boundaries there have been, and had been at the last frame, answers and batch.
        self._steps = self._framed_at = self._answered_at = self._commanded_at = 0
        self._stood_at = 0  # So many had passed when persistent questions last made the next one answer.
        self._unfinished = 0  # The clock has ended so many batches in a row with entries left over.

    def agree(self, value: float, step: int) -> float:
        voter = self._voter
        sensor = self._sensor
        self._agreed = True
        if voter.under_way:
            voter.finish()
            self._decide()
        elif self._skips:
            return self._agree_without_ballot(value)
        voter.cast(value, step, self._commands.habits, self._objects.changed)
        self._untimed.minimum(voter.votes)
        value = voter.count(True)
        self._voted = True
        if voter.eventful or self._may_fall_due or self._commanding:
            self._decide()
        elif self._framing or voter.asked:
            self._frame = self._frame or (_FRESH if self._framing else _NONE)
            self._asked |= voter.asked and are_answers_due(self._steps - self._answered_at, self._rhythm)
        self._look()
        sensor.add_quick(sensor.left_at)
        return value

    def tell_looking(self) -> bool:
        self._excused |= not self.looking
        self._lazy = True
        self._refreshes.note_question()
        return self.looking

    def apply(self, step: int, time: float | None, last: bool = False) -> frozenset[str]:
        if not last and self._passed_word[0] <= step:
            self._passed_word[0] = int(step) + 1
        self._reduces = self._agreed
        self._deferring = waits = self._reopened and self._keeps_its_word()
        alone = not (self._agreed or self._skips) and self._vote_alone(step)
        if last or self.looking:
            self.on_access()
        began = clock.now_s()
        if self._skips:
            self._skips -= 1
            self._words[BALLOTS] += 1
        elif self._voted:
            self._skips = self._rhythm.skipped_steps
        self._sensor.steps += 1
        self._steps += 1
        self.looking = True
        if self._refreshes.is_open:
            self._refreshes.note_apply(self._excused)
        self._excused = self._agreed = self._voted = False
        if self._asked or self._frame is not _NONE:
            self._keeping = _NONE if waits else self._frame
            self._answering = self._asked and not waits
            self._voter.close_batches()
        if self._commanding or self._settled:
            effects = self._begin_work(step, time, waits, began)
        else:
            effects = NOTHING
            if not (passed := self._passed):  # It is so after every checkpoint.
                self._duties.complete_checkpoint(is_published=False)
            elif passed[1] is None and self._passed_before:
                passed = passed[0], self._passed_before[1]  # This keeps the last time that was given.
            self._passed_before = passed
            self._passed = step, time
            self._sensor.add_quick(began)
        if alone and not self._skips:
            self._voter.start_next(step)
        return effects

    def apply_last(self, step: int, time: float | None) -> bool:
        """As `apply`; then end the voting, and have the next `publish` keep a frame that lasts. Collective.

        False if the objects may be stale (refreshes.py). This is then no last boundary.
        """
        freshness = self._refreshes.vote(self._objects.own) if self._excused else NOT_ASKED
        node = self._node
        vote = parting.LAST + int(step)
        self.apply(step, time, last=True)
        self.catch_up()
        with parting.watched(vote, lambda: node is not None and node.ints[PASSED] > step):
            if self._part(vote, freshness) not in (REFRESHED, NOT_ASKED):
                return False
        self._deferring = False
        self._voter.parted = True
        self._skips = 0
        if self._attempt:
            self._voter.align()
            self._keeping = _LASTING
        return True

    def meet_to_save(self, step: int) -> None:
        """Raises unless all ranks are taking a checkpoint. A ballot that is under way stays so. Collective."""
        voter = self._voter
        node = self._node
        with parting.watched(parting.SAVING, lambda: node is not None and node.ints[PASSED] > max(step + 1, 0)):
            short = self._reduces and self._skips > 0
            alone = not (self._reduces or voter.under_way)
            voter.part(parting.SAVING, short, alone)

    def save_duties(self) -> dict[str, bytes]:
        together = self._commands.saves_together or self._comm.size == 1
        return self._duties.save(self._commands.step, together, self._publishing())

    def publish(self, step: int, time: float) -> None:
        began = clock.now_s()
        if not self._voter.note_publish(step):
            raise UsageError(
                f"publish({step}) was called twice, and tracks, records and alarms take a step only once. To show a "
                "substep, give it the next whole number, with its own apply and publish. Otherwise publish only once"
            )
        self._ordinal += 1
        if not self._passed or self._publisher.redeclared or self._objects.unshown or self._settled:
            self.catch_up()
            self._finish_work(step, time)
        else:
            self._passed = step, time
            is_showing = self._answering or self._keeping is not _NONE or self._duties.has_work
            if self._duties.busy and not is_showing:
                self._duties.pass_over(int(step))
            self._sensor.add_quick(began)
            if is_showing:
                self._sensor.begin()
                self._show(step, time, False)
        if self._voter.persistent_least < inf:
            self._plan_persistent()
        if self._bindings.bounded:
            self._bindings.end_bounds()

    @contextmanager
    def upkeep(self) -> Iterator[None]:
        """Time a call between boundaries that no request has caused."""
        if self._commands.applying:
            yield
        else:
            with self._sensor.aside(UPKEEP):
                yield

    def follow_binding(self, spent_s: Callable[[], float]) -> None:
        """`spent_s` gives the seconds that a binding to another language has used."""
        self._binding_clock = spent_s
        self._binding_s = spent_s()

    def stop_clock(self) -> None:
        self._sensor.stop()
        self._words[BALLOTS] += 1

    def start_clock(self) -> None:
        self._forget_outside_time()
        self._sensor.start()

    def catch_up(self) -> None:
        """Tell the rest of the rank about the quiet boundaries."""
        if self._passed_before:
            self._commands.reach(*self._passed_before)
        if self._passed:
            self._commands.reach(*self._passed)
        self._passed = self._passed_before = None

    def close(self, step: int, time: float) -> None:
        """Keeps no frame, since the solver may have changed its objects since the last `publish`. Collective."""
        writer = self._writer
        self.catch_up()
        if not self._voter.parted:
            self._part(parting.CLOSING)
        self.on_access()
        self._commands.close()
        if (publishing := self._publishing()) is Publishing.OPEN:  # The solver has left this step out too.
            self._duties.complete_checkpoint(is_published=False)
            publishing = Publishing.DONE
        self._duties.end(int(step), publishing)
        self._objects.check()
        # The run ends with the newest frame for which any rank had room. One that is read in place may yet be lost.
        last = -np.array([self._kept_serial, self._publisher.in_place], float)
        if self._attempt:
            self._comm.minimum(last)
        if writer:
            self._show_state(step, time)
            if self._objects.unshown and self._commands.orders.revision:
                self._show_objects()
            # This comes before the end is shown, or commands would seem not to have applied.
            steered = writer.announce(self._ledger.applied)
            fence()
            if not last[1]:
                writer.ints[SAFE] = -int(last[0])
            writer.ints[PROVED] = -int(last[0])
            writer.ints[ENDED] = 1
            if steered:
                writer.folder.ring()
        if self._node:
            self._node.close()

    def _publishing(self) -> Publishing:
        if not self._steps or self._voter.has_published(self._commands.step):
            return Publishing.DONE
        return Publishing.OWED if self._ordinal == self._steps - 1 else Publishing.OPEN

    def _part(self, vote: int, value: float = 0.0) -> float:
        self._voter.finish()
        return self._voter.part(vote, short=self._reduces and self._skips > 0, alone=not self._reduces, value=value)

    def _agree_without_ballot(self, value: float) -> float:
        began = clock.now_s()
        votes = self._voter.cast_short(value, began)
        self._sensor.add_quick(began)
        self._untimed.minimum(votes)
        began = clock.now_s()
        value, overdue = self._voter.count_short()
        if overdue:  # Steps have grown longer, so the last frame is no longer fresh.
            self._skips = 0
            self._frame = self._frame or (_FRESH if self._rhythm.regular else _NONE)
        self._look()
        self._sensor.add_quick(began)
        return value

    def _vote_alone(self, step: int) -> bool:
        """True if a ballot has been counted."""
        if self._voter.vote_alone(step):
            self._decide()
            return True
        rhythm = self._rhythm
        if self._voter.in_step and rhythm.regular and self._steps + 1 - self._framed_at >= rhythm.frame_steps:
            self._frame = self._frame or _FRESH
        return False

    def _decide(self) -> None:
        """After a ballot."""
        voter = self._voter
        rhythm = self._rhythm
        applied = self._ledger.applied
        self._voted = True
        if voter.eventful:
            self._settled |= voter.settled
            self._commanding |= voter.compare_due
        frontier = voter.ballot.frontier
        self._framing = rhythm.regular and rhythm.frame_steps == 1
        self._may_fall_due = bool(
            rhythm.regular != self._framing or rhythm.copy_due or frontier > applied or self._frame
        )
        if not (self._may_fall_due or self._framing or voter.asked):
            return
        situation = Situation(
            applied,
            frontier,
            self._unfinished,
            self._steps - self._framed_at,
            self._steps - self._answered_at,
            self._steps - self._commanded_at,
            self._unfinished > 1 and self._ledger.holds_cancellation(frontier),
            voter.asked,
            self._commands.changes != self._changes_shown,
        )
        due = decide(situation, rhythm)
        self._last_due = due.last
        self._commanding |= self._last_due > applied
        self._asked |= due.answers
        if due.frame is not _LASTING or self._gateways:
            self._frame = due.frame or self._frame

    def _look(self) -> None:
        due = self._asked or self._frame is not _NONE or self._duties.looking
        if self._commanding and not due:
            due = self._last_due > self._ledger.applied or self._commands.may_use_objects
        if due and not self.looking:
            self._reopened = True
        self.looking = due

    def _keeps_its_word(self) -> bool:
        """Whether some rank was told that nothing is looking, so that the work must stay due. Collective."""
        with self._sensor.aside(UPKEEP):
            self._comm.minimum(votes := np.array([-float(self._excused)]))
        self._reopened = False
        self.looking = self.looking and not votes[0]
        return bool(votes[0])

    def _take_outside_time(self, cause: int) -> None:
        """What the solver's calls to bind, borrow and edit arrays have taken since the last boundary."""
        publisher = self._publisher
        if publisher.binding_s or publisher.lending_s:
            binding_s = publisher.take_binding_s()
            lending_s = publisher.take_lending_s()
            if not self._binding_clock:
                self._sensor.add(cause if self._lazy else UPKEEP, binding_s)
                self._bound_s += binding_s * self._lazy
                self._sensor.add(UPKEEP, lending_s)
            if editing_s := publisher.take_editing_s():
                self._sensor.add(FRAMES, editing_s)
        if self._binding_clock:
            before, self._binding_s = self._binding_s, self._binding_clock()
            self._sensor.add(UPKEEP, self._binding_s - before)

    def _cause(self, otherwise: int) -> int:
        """Why this boundary looks at the solver's objects."""
        if self._duties.looking:
            return ORDERS
        return ANSWERS if self._answering else (otherwise, FRAMES, COPIES)[self._keeping]

    def _forget_outside_time(self) -> None:
        """Such calls from a handler or a binding's function are part of the time of whatever has called that."""
        publisher = self._publisher
        publisher.binding_s = publisher.lending_s = 0.0
        publisher.take_editing_s()

    def _begin_work(self, step: int, time: float | None, waits: bool, began: float) -> frozenset[str]:
        """The part of a full boundary that is in `apply`. If it `waits`, the work stays due."""
        self._duties.complete_checkpoint(is_published=False)
        self.catch_up()
        self._commands.reach(step, time)
        self._sensor.add_quick(began)
        effects = (
            self._apply_commands(self._ledger.applied if waits else self._last_due) if self._commanding else NOTHING
        )
        if self._commands.pauses.paused and not waits:
            effects = self._stand(step, nan if time is None else time)
        self._effects.begin(bool(effects), sampled=self._settled)
        return effects

    def _stand(self, step: int, time: float) -> frozenset[str]:
        """Until the pause ends. Returns the effects of all of this step's commands. Collective."""
        voter = self._voter
        pauses = self._commands.pauses
        effects = NOTHING
        changed = True
        if voter.under_way:
            voter.finish()
            self._decide()
        with self._unaccounted():
            try:
                while pauses.paused:
                    if changed:
                        self.before_paused_frame()
                    if changed or voter.asked:
                        self._show_paused(step, time, changed)
                    pauses.nap()
                    stays = 0.0 if self._commands.failures.is_exit else pauses.vote()
                    pauses.paused = voter.vote_paused(stays, step, pauses.reduce) > 0
                    if changed := pauses.paused and voter.ballot.frontier > self._ledger.applied:
                        effects = self._apply_commands(voter.ballot.frontier)
            finally:
                self._words[PAUSED] = self._unfinished = 0
                self._voted = self._answering = False
                self._may_fall_due = True
                self._keeping = self._frame = _FRESH if self._rhythm.regular else _NONE
                if self._writer and self._writer.announce(self._writer.ints[APPLIED]):
                    self._writer.folder.ring()
        self._commands.raise_held()
        return effects | self._commands.take_effects()

    def _show_paused(self, step: int, time: float, changed: bool) -> None:
        """As `_show`, for a step that is yet to be published. Orders and persistent questions wait for that."""
        self._words[PAUSED] = int(step) + 1
        self._words[ANSWERING] = 0
        self._keeping = _LASTING if changed else _NONE
        self._objects.prepare_look(self._comm, self._steps, True)
        self._ordinal += 1
        try:
            with self._bindings:
                if self._voter.asked:
                    self._voter.close_batches()
                    self._answer(step, time)
                if changed:
                    self._lane.stand((int(step), time, self._ledger.applied, self._ordinal))
                    self._objects.check()
                    self._show_objects()
                    self._keep_frame(step, time)
                    self._commands.tell_paused()
                    self._show_state(step, time)
        finally:
            self._ordinal -= 1
        self._announce(step, time, True, False)
        self._forget_outside_time()

    @contextmanager
    def _unaccounted(self) -> Iterator[None]:
        """Meanwhile the real sensor's clock stands, and one that nobody reads takes all that is timed."""
        real = self._sensor
        real.stop()
        self._use_sensor(Sensor(self._comm.rank))
        try:
            yield
        finally:
            self._use_sensor(real)
            if self._node:
                real.table = self._node.board.cores
            real.start()

    def _use_sensor(self, sensor: Sensor) -> None:
        self._sensor = self._comm.sensor = sensor
        self._voter.use_sensor(sensor)

    def _apply_commands(self, last: int) -> frozenset[str]:
        commands = self._commands
        sensor = self._sensor
        budget = self.accounts.controller.allowance.budget
        self._take_outside_time(self._cause(COMMANDS if last > self._ledger.applied else UPKEEP))
        sensor.begin()
        if self._voter.compare_due:
            self._voter.compare_due = False
            self._objects.compare(self._comm, self._attempt > 0)
            sensor.end(UPKEEP)
        changes = commands.changes
        due = last > self._ledger.applied
        commands.solver_agrees = self._reduces
        if self._attempt:
            commands.pace = self.accounts.pace
        self._words[ANSWERING] = _AT_COMMANDS
        try:
            with self._bindings:
                effects = commands.apply(last, _BATCH_S * budget)
        finally:
            self._voter.follow_ledger()
        self._duties.follow()
        self._words[ANSWERING] = _AT_COMMANDS * bool(effects)
        if due:
            self._commanded_at = self._steps
            self._unfinished = self._unfinished + 1 if last > self._ledger.applied else 0
            self.accounts.has_backlog = self._unfinished > 1
        self._commanding = self._has_commands()
        self.accounts.commands_step = commands.step  # With no `agree`, the next ballot is cast before `publish`.
        self.accounts.actions_s = commands.actions_s
        self._forget_outside_time()
        commands.note_cost(sensor.end(COMMANDS) if commands.changes != changes else sensor.end_timing())
        return effects

    def _has_commands(self) -> bool:
        return self._commands.busy or self._last_due > self._ledger.applied or self._voter.compare_due

    def _finish_work(self, step: int, time: float) -> None:
        """The part of a full boundary that is in `publish`."""
        self._words[ANSWERING] = 0
        effects_s = self._effects.end()
        self.accounts.commands_step = int(step)
        self.accounts.laps.is_commanded |= self._commanding
        self._take_outside_time(self._cause(UPKEEP))
        self._sensor.begin()
        if news := self._commands.publish(time, effects_s):
            self._commanding = self._has_commands()
            self._voter.follow_ledger()
            self._forget_outside_time()
            self._sensor.end(COMMANDS)
        if self._publisher.redeclared:
            self._publisher.redeclared = False
            self._objects.check()
        self._duties.follow()
        self._show(step, time, news)
        self._duties.complete_checkpoint(is_published=True)

    def _show(self, step: int, time: float, commanded: bool) -> None:
        """Answer, keep a frame and tell the agent. The time since `Sensor.begin` goes to whatever has caused it."""
        sensor = self._sensor
        publisher = self._publisher
        answering = self._answering
        keeping = self._keeping is not _NONE
        if publisher.binding_s or publisher.lending_s:
            self._take_outside_time(self._cause(UPKEEP))
        cause = COMMANDS if commanded else UPKEEP
        with self._bindings:
            served = bool(self._duties.busy) and self._serve(step, time)
            if self._voter.parted:
                self._duties.end(int(step), Publishing.DONE)
            if self._objects.audited and (answering or keeping):
                self._audit_meshes()
            if answering:
                self._answer(step, time)
                cause = ANSWERS
            # This comes first, since an agent may report a frame as soon as it is finished.
            listed = self._objects.unshown and self._show_objects()
            if keeping:
                if answering:
                    sensor.end(ANSWERS)
                cause = COPIES if self._keeping is _LASTING else FRAMES
                aside_s = self._keep_frame(step, time)
        self._announce(step, time, commanded or keeping or answering or served, listed)
        if publisher.binding_s or publisher.lending_s:
            self._forget_outside_time()
        spent_s = sensor.end(cause)
        if keeping:
            self._note_frame(spent_s, aside_s)
        elif answering:  # The wall clock, which times a fetch, runs on if the rank loses its core.
            sensor.note_fetch(min(publisher.fetching_s, spent_s) + self._bound_s)
        self._settled = self._answering = False
        self._keeping = _NONE
        self._bound_s = 0.0

    def _audit_meshes(self) -> None:
        """Like binding, it costs a look the same however much is asked, and is timed apart from a frame's own work."""
        began_s = self._sensor.worked_s()
        self._objects.prepare_look(self._comm, self._steps, self._voter.parted)
        self._bound_s += self._sensor.worked_s() - began_s
        if not self._answering:
            self._sensor.end(COPIES if self._keeping is _LASTING else FRAMES)

    def _serve(self, step: int, time: float) -> bool:
        """True if the monitors have left something for the agent."""
        duties = self._duties
        if not duties.has_work:
            duties.pass_over(int(step))
            return False
        looks = duties.looking and not self._deferring
        for duty in duties.busy:
            duty.step_s = self._rhythm.step_s
        if looks and self._objects.audited:
            duties.audit_meshes(self._steps, self._voter.parted)
        news = self._lane.serve(self._node, (int(step), time, self._ledger.applied, self._ordinal), looks)
        self._sensor.end_monitors()
        return news

    def _answer(self, step: int, time: float) -> None:
        batches = self._voter.take_batches()
        self._asked = self._voter.asked  # A later ballot may have come before this `publish`.
        self._answered_at = self._steps
        self._publisher.fetching_s = 0.0
        if node := self._node:
            self._words[ANSWERING] = _AT_QUERIES
            self._lane.answer(
                node, batches, (int(step), time, self._ledger.applied, self._ordinal), not self._words[PAUSED]
            )
            self._words[ANSWERING] = 0

    def _plan_persistent(self) -> None:
        """After a `publish`, while some node has persistent questions."""
        self._vote_on_persistent()
        is_affordable = self._steps - self._stood_at >= self._rhythm.answer_steps
        if is_affordable and persistent.is_due(self._voter.persistent_least, self._ordinal + 1):
            self._stood_at = self._steps
            self._asked = self._may_fall_due = True
            if self._agreed:
                self._look()

    def _vote_on_persistent(self) -> None:
        node = self._node
        self._voter.persistent = node.persistent.vote(self._ordinal) if node and node.persistent else inf

    def _announce(self, step: int, time: float, news: bool, listed: bool) -> None:
        """Apart from a new list of objects, all ranks have news at the same boundaries, so only the last rings."""
        writer = self._writer
        node = self._node
        regular = self._rhythm.regular
        new_lane = regular != (self._regular_from > 0) and bool(self._regular_from or self._keeping)
        if new_lane:
            self._regular_from = self._voter.published * regular
        if self._settled or new_lane or listed or self._objects.unshown:
            self._show_state(step, time)
            listed |= self._objects.unshown and self._show_objects()
        if news := news or new_lane:
            self._announced += 1
        if writer and (news or listed) and writer.announce(self._ledger.applied):
            if node and news:
                node.finish(self._announced)
            if listed or not node:
                writer.folder.ring()

    def _show_state(self, step: int, time: float) -> None:
        if node := self._node:
            self._follow_agent(node)
            self._words[UNTIMED] = self._commands.timeline.untimed_call
            node.follow_persistent(clock.now_s())
            self._vote_on_persistent()
            if node.speaks:
                allowance = self.accounts.controller.allowance
                node.board.write_state(int(step), time, self._rhythm.step_s, self._regular_from, allowance)

    def _follow_agent(self, node: Node, moved: bool = False) -> None:
        if moved or node.follow_agent():
            self._voter.follow_node(node)
            self._sensor.table = node.board.cores
            self._passed_word = node.ints[PASSED:]

    def _show_objects(self) -> bool:
        """True if there is a board on which to show them."""
        self.catch_up()
        if self._node:
            self._follow_agent(self._node)
        self._objects.show(self._node, self._commands.step)
        return self._node is not None

    def _keep_frame(self, step: int, time: float) -> float:
        """Returns the part of its time that does not recur with every frame."""
        voter = self._voter
        pool = self._writer.pool if self._writer else None
        lasting = self._keeping is _LASTING
        allocating_s = pool.allocating_s if pool else 0.0
        voter.published += 1
        self._publisher.bindings.unfinished = bool(self._words[PAUSED])
        if self._bindings.frames_unpaid and (
            voter.parted or self._words[PAUSED] or self.accounts.controller.allowance.period > STARTING_PERIODS
        ):
            self._bindings.frames_unpaid = False
        kept = self._publisher.publish(
            voter.published, int(step), time, self._ledger.applied, self._objects.own.values(), lasting, self._ordinal
        )
        voter.cramped = not kept
        self._kept_serial = voter.published if kept else self._kept_serial
        self._changes_shown = self._commands.changes
        self._frame = _NONE
        self._framed_at = self._steps
        if lasting:
            self.accounts.note_copy()
        if not self._node:
            self._join_node()
        return pool.allocating_s - allocating_s if pool else 0.0

    def _note_frame(self, spent_s: float, aside_s: float) -> None:
        """Learn what frames take. The first ones, and rare ones, find everything changed and cold, so are no guide."""
        sensor = self._sensor
        early = self._voter.published <= _FIRST_FRAMES or self._bindings.withheld
        if early or (self._keeping is _LASTING and not self._rhythm.regular):
            bound_s = self._bound_s * (self._voter.published > 1)  # Before the first, the solver was setting up.
            sensor.note_frame(self._estimate_s(False, spent_s) + bound_s, afresh=early)
        elif self._keeping is _FRESH:
            sensor.note_frame(spent_s - aside_s + self._bound_s)
        if self._keeping is _LASTING:
            sensor.copy_s = self._estimate_s(True, spent_s) if early else spent_s + self._bound_s

    def _estimate_s(self, lasting: bool, spent_s: float) -> float:
        """What a frame would take, with the solver's functions. They are asked again, as a first call may compile."""
        publisher = self._publisher
        publisher.fetching_s = 0.0
        cost_s = publisher.estimate_s(self._objects.own.values(), lasting)
        if publisher.fetching_s <= EXPENSIVE_FETCH_S:
            return cost_s
        fetch_s = min(publisher.fetching_s, self._sensor.end(COPIES), spent_s)
        return cost_s + fetch_s * (fetch_s > EXPENSIVE_FETCH_S)

    def _join_node(self) -> None:
        writer = self._writer
        comm = self._comm
        if writer and writer.shared:
            try:
                self._node = Node(writer, self._attempt, comm.rank, comm.size, self._gateways)
            except OSError:
                self._voter.follow_node(None)  # The mailbox may be new.
                return
            self._follow_agent(self._node, moved=True)
            self._duties.join(self._node)
            self._objects.unshown = bool(self._objects.own or self._commands.orders.revision)

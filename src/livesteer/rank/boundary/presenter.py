"""What a rank shows at a boundary: answers, a frame, its monitors' readings, and its state for the agent.

The boundary decides what is due, and takes it over in `apply`. In `publish`, `show` of native/step.c answers, calls the
methods here for all else, and charges the time to whatever has caused it.
"""

from __future__ import annotations

from collections.abc import Callable
from math import inf
from typing import Any

from livesteer.budget import clock
from livesteer.budget.rhythm import STARTING_PERIODS
from livesteer.budget.sensor import ANSWERS, COPIES, FRAMES, ORDERS, UPKEEP
from livesteer.frames.board import PASSED
from livesteer.frames.control import ANSWERING, APPLIED, ENDED, PAUSED, PROVED, SAFE, UNTIMED
from livesteer.frames.fence import fence
from livesteer.frames.writer import FrameWriter
from livesteer.rank import persistent
from livesteer.rank.boundary.accounts import Accounts
from livesteer.rank.boundary.due import Frame, Situation
from livesteer.rank.boundary.lane import Lane
from livesteer.rank.boundary.voter import Voter
from livesteer.rank.collectives.comm import Timed
from livesteer.rank.commands.commands import Commands
from livesteer.rank.log.opening import AttemptStart
from livesteer.rank.monitors.early_checkpoints import Publishing
from livesteer.rank.monitors.monitors import Duties
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.publishing.publisher import Publisher

_NONE, _FRESH, _LASTING = Frame
_FIRST_FRAMES = 3  # These frames find everything new and cold, which says nothing of those to come.
AT_COMMANDS = 2  # This is a value of the word ANSWERING.


def _private_words(count: int) -> memoryview:
    return memoryview(bytearray(8 * count)).cast("q")


class Presenter:
    """`keeping` and `answering` are this boundary's work, from `apply` to `show`. The rest is what has been shown."""

    __slots__ = (
        *("_accounts", "_announced", "_attempt", "_binding_clock", "_binding_s", "_bindings", "_comm", "_commands"),
        *("_duties", "_gateways", "_ledger", "_objects", "_publisher", "_regular_from", "_rhythm", "_situation"),
        *("_stood_at", "_voter", "_writer", "answering", "bound_s", "changes_shown", "is_deferring", "is_lazy"),
        *("keeping", "kept_serial", "lane", "node", "ordinal", "passed_word", "sensor", "words"),
    )

    def __init__(
        self,
        comm: Timed,
        opening: AttemptStart,
        writer: FrameWriter | None,
        publisher: Publisher,
        commands: Commands,
        objects: Objects,
        accounts: Accounts,
        voter: Voter,
        duties: Duties,
        situation: Situation,
    ) -> None:
        self._comm = comm
        self._attempt = opening.attempt
        self._gateways = len(opening.cluster.gateways) if opening.cluster else 0
        self._writer = writer
        self._publisher = publisher
        self._bindings = publisher.bindings
        self._bindings.frames_unpaid = True
        self._commands = commands
        self._ledger = commands.ledger
        self._objects = objects
        self._accounts = accounts
        self._rhythm = accounts.rhythm
        self._voter = voter
        self._duties = duties
        self._situation = situation
        self.lane = Lane(objects, publisher.bindings, duties)
        self.sensor = accounts.sensor
        self.node: Node | None = None
        self.words: Any = writer.ints[:] if writer else _private_words(UNTIMED + 1)  # The agent reads these.
        self.passed_word: Any = _private_words(1)  # This is the board's word PASSED.

        # The solver's work to bring its objects up to date.
        self.is_lazy = False  # True if the solver reads `looking`, so that it binds for the sake of whatever is due.
        self._binding_clock: Callable[[], float] | None = None
        self._binding_s = 0.0
        self.bound_s = 0.0  # It has taken so long for this boundary's sake.

        self.keeping = _NONE
        self.answering = False
        self.is_deferring = False  # True if some rank was told that nothing is looking, so the objects may be stale.

        self.ordinal = 0  # So many steps have been published.
        self.kept_serial = 0  # This is the last frame for which there was room.
        self.changes_shown = 0  # The last frame had so many of the commands' changes.
        self._regular_from = 0  # Frames have been fresh from this serial on.
        self._announced = 0
        self._stood_at = 0  # So many boundaries had passed when persistent questions last made the next one answer.
        self._join_node()

    def prepare(self, step: int, time: float) -> bool:
        """What comes before answers and a frame. True if the monitors have left something for the agent."""
        served = bool(self._duties.busy) and self._serve(step, time)
        if self._voter.parted:
            self._duties.end(int(step), Publishing.DONE)
        is_prepared = self._bindings.on_access or self._bindings.staging.has_work
        if (self.keeping and is_prepared) or ((self.answering or self.keeping) and self._objects.audited):
            self._prepare_objects()
        return served

    def keep_frame(self, step: int, time: float) -> float:
        """After any answers. Returns the part of its time that does not recur with every frame."""
        if self.answering:
            self.sensor.end(ANSWERS)
        return self._keep_frame(step, time)

    def charge_frame(self, aside_s: float) -> None:
        spent_s = self.sensor.end(COPIES if self.keeping is _LASTING else FRAMES)
        serial = self._voter.published
        bound_s = self.bound_s * (serial > 1)  # Before the first, the solver was setting up.
        self._publisher.note_frame(spent_s - aside_s + bound_s, afresh=serial <= _FIRST_FRAMES)
        if self.keeping is _LASTING or serial <= _FIRST_FRAMES:  # It may have been withheld, or not be whole.
            self.sensor.note_copy(spent_s + bound_s, self._publisher.expected_s(whole=True))

    def announce(self, step: int, time: float, news: bool, listed: bool, settled: bool) -> None:
        """Apart from a new list of objects, all ranks have news at the same boundaries, so only the last rings."""
        if settled or listed or self._regular_from or self.keeping or self._objects.unshown:
            regular = self._rhythm.regular
            if new_lane := regular != (self._regular_from > 0) and bool(self._regular_from or self.keeping):
                self._regular_from, news = self._voter.published * regular, True
            if settled or new_lane or listed or self._objects.unshown:
                self._show_state(step, time)
                listed |= self._objects.unshown and self.show_objects()
        if news:
            self._announced += 1
        if (news or listed) and self._writer and self._writer.announce(self._ledger.applied):
            if self.node and news:
                self.node.finish(self._announced)
            if listed or not self.node:
                self.wake_agent()

    def show_end(self, step: int, time: float, serial: int, is_safe: bool) -> None:
        """The run ends with the frame of this `serial`. One that is read in place is not safe, and may yet be lost."""
        if writer := self._writer:
            self._show_state(step, time)
            if self._objects.unshown and self._commands.orders.revision:
                self.show_objects()
            # This comes before the end is shown, or commands would seem not to have applied.
            steered = writer.announce(self._ledger.applied)
            fence()
            if is_safe:
                writer.ints[SAFE] = serial
            writer.ints[PROVED] = serial
            writer.ints[ENDED] = 1
            if steered:
                writer.folder.ring()
        if self.node:
            self.node.close()

    def wake_agent(self) -> None:
        if self._writer:
            self._writer.folder.ring()

    def end_pause(self) -> None:
        self.words[PAUSED] = 0
        self.answering = False
        self.keeping = self._situation.due.frame = _FRESH if self._rhythm.regular else _NONE
        if self._writer and self._writer.announce(self._writer.ints[APPLIED]):
            self._writer.folder.ring()

    def plan_persistent(self) -> bool:
        """After a `publish`, while some node has persistent questions. True if the next boundary is to answer them."""
        self._vote_on_persistent()
        steps = self._situation.steps
        is_affordable = steps - self._stood_at >= self._rhythm.answer_steps
        if is_due := is_affordable and persistent.is_due(self._voter.persistent_least, self.ordinal + 1):
            self._stood_at = steps
        return is_due

    def follow_binding(self, spent_s: Callable[[], float]) -> None:
        """`spent_s` gives the seconds that a binding to another language has used."""
        self._binding_clock = spent_s
        self._binding_s = spent_s()

    def take_outside_time(self, otherwise: int = UPKEEP) -> None:
        """Charge what the solver's calls to bind, borrow and edit arrays have taken since the last boundary."""
        publisher = self._publisher
        if publisher.binding_s or publisher.lending_s:
            binding_s = publisher.take_binding_s()
            lending_s = publisher.take_lending_s()
            if not self._binding_clock:
                self.sensor.add(self._cause(otherwise) if self.is_lazy else UPKEEP, binding_s)
                self.bound_s += binding_s * self.is_lazy
                self.sensor.add(UPKEEP, lending_s)
            if editing_s := publisher.take_editing_s():
                # While the ranks answer, only rare lasting frames name the arrays, and resting would save none of this.
                self.sensor.add(FRAMES if self._rhythm.regular else UPKEEP, editing_s)
        if self._binding_clock:
            before, self._binding_s = self._binding_s, self._binding_clock()
            self.sensor.add(UPKEEP, self._binding_s - before)

    def charge_looking(self, held_s: float, cpu_s: float, otherwise: int) -> None:
        """For the solver's work since `looking` was true. Its calls to bind arrays are charged apart."""
        binding_s = self._publisher.binding_s
        self.bound_s += self.sensor.add(self._cause(otherwise), max(cpu_s - binding_s, 0.0), held_s - binding_s)

    def forget_outside_time(self) -> None:
        """Such calls from a handler or a binding's function are part of the time of whatever has called that."""
        publisher = self._publisher
        publisher.binding_s = publisher.lending_s = 0.0
        publisher.take_editing_s()

    def show_paused(self, step: int, time: float, changed: bool, answer: Callable[[int, float], None]) -> None:
        """As `show`, for a step that is yet to be published. Monitors and persistent questions wait for that."""
        self.words[PAUSED] = int(step) + 1
        self.words[ANSWERING] = 0
        self.keeping = _LASTING if changed else _NONE
        self._bindings.update_objects()
        self._objects.prepare_look(self._comm, self._situation.steps, True)
        self.ordinal += 1
        try:
            with self._bindings:
                if self._voter.asked:
                    self._voter.close_batches()
                    answer(step, time)
                if changed:
                    self.lane.stand((int(step), time, self._ledger.applied, self.ordinal))
                    self._objects.check()
                    self.show_objects()
                    self._keep_frame(step, time)
                    self._commands.tell_paused()
                    self._show_state(step, time)
        finally:
            self.ordinal -= 1
        self.announce(step, time, True, False, False)
        self.forget_outside_time()

    def _prepare_objects(self) -> None:
        """It costs the same however much is asked, and is timed apart from a frame's own work. Collective."""
        began_s = self.sensor.worked_s()
        self._bindings.update_objects()
        if self._objects.audited:
            self._objects.prepare_look(self._comm, self._situation.steps, self._voter.parted)
        self.bound_s += self.sensor.worked_s() - began_s
        if not self.answering:
            self.sensor.end(COPIES if self.keeping is _LASTING else FRAMES)

    def _cause(self, otherwise: int) -> int:
        """Why this boundary uses the solver's objects."""
        if self._duties.looking:
            return ORDERS
        return ANSWERS if self.answering else (otherwise, FRAMES, COPIES)[self.keeping]

    def _serve(self, step: int, time: float) -> bool:
        """True if the monitors have left something for the agent."""
        duties = self._duties
        if not duties.has_work:
            duties.pass_over(int(step))
            return False
        looks = duties.looking and not self.is_deferring
        for duty in duties.busy:
            duty.step_s = self._rhythm.step_s
        if looks:
            self._bindings.update_objects()
        if looks and self._objects.audited:
            duties.audit_meshes(self._situation.steps, self._voter.parted)
        news = self.lane.serve(self.node, (int(step), time, self._ledger.applied, self.ordinal), looks)
        self.sensor.end_monitors()
        return news

    def _vote_on_persistent(self) -> None:
        node = self.node
        self._voter.persistent = node.persistent.vote(self.ordinal) if node and node.persistent else inf

    def _show_state(self, step: int, time: float) -> None:
        if node := self.node:
            self._follow_agent(node)
            self.words[UNTIMED] = self._commands.timeline.untimed_call
            node.follow_persistent(clock.now_s())
            self._vote_on_persistent()
            if node.speaks:
                allowance = self._accounts.controller.allowance
                node.board.write_state(int(step), time, self._rhythm.step_s, self._regular_from, allowance)

    def _follow_agent(self, node: Node, moved: bool = False) -> None:
        if moved or node.follow_agent():
            self._voter.follow_node(node)
            self.sensor.table = node.board.cores
            self.passed_word = node.ints[PASSED:]

    def show_objects(self) -> bool:
        """True if there is a board on which to show them."""
        if self.node:
            self._follow_agent(self.node)
        self._objects.show(self.node, self._commands.step)
        return self.node is not None

    def _keep_frame(self, step: int, time: float) -> float:
        """Returns the part of its time that does not recur with every frame."""
        voter = self._voter
        pool = self._writer.pool if self._writer else None
        lasting = self.keeping is _LASTING
        allocating_s = pool.allocating_s if pool else 0.0
        voter.published += 1
        self._publisher.bindings.unfinished = bool(self.words[PAUSED])
        if self._bindings.frames_unpaid and (
            voter.parted or self.words[PAUSED] or self._accounts.controller.allowance.period > STARTING_PERIODS
        ):
            self._bindings.frames_unpaid = False
        kept = self._publisher.publish(
            voter.published, int(step), time, self._ledger.applied, self._objects.own.values(), lasting, self.ordinal
        )
        voter.cramped = not kept
        self.kept_serial = voter.published if kept else self.kept_serial
        self.changes_shown = self._commands.changes
        self._situation.due.frame = _NONE
        self._situation.framed_at = self._situation.steps
        if lasting:
            self._accounts.note_copy()
        if not self.node:
            self._join_node()
        return pool.allocating_s - allocating_s if pool else 0.0

    def _join_node(self) -> None:
        writer = self._writer
        comm = self._comm
        if writer and writer.shared:
            try:
                self.node = Node(writer, self._attempt, comm.rank, comm.size, self._gateways)
            except OSError:
                self._voter.follow_node(None)  # The mailbox may be new.
                return
            self._follow_agent(self.node, moved=True)
            self._duties.join(self.node)
            self._objects.unshown = bool(self._objects.own or self._commands.orders.revision)

"""A rank's part in records and alarms: at each turn it answers those that are due, for its agent to pass on.

Monitors that are always due together share a beat, so a thousand gauges cost a step a few lines of Python. With its
answers, rank 0 gives the roll: which monitors were due, and when each beat was due before.

A beat goes by step numbers, so no resume can shift it. But the solver asks whether anything is looking before it names
its step. So a beat looks at each step that could reach its due one, going by the widest gap between published steps.
If the solver passes that with a gap wider than any before, the next published step stands in.

A turn with no answers costs nearly as much as one with a few. So a step that the budget leaves out takes no turn if the
next roll will soon show the gap. The budget thins only the newest records, and never alarms.
"""

from __future__ import annotations

import math
from itertools import groupby
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from livesteer.budget.laps import Laps
from livesteer.budget.monitors import MonitorsPace
from livesteer.model.beats import always_takes_turn, due_after, intervals_in
from livesteer.model.entries import ALARM, RECORD
from livesteer.model.monitors import Monitor, Monitors
from livesteer.model.view import VIEW_ERRORS, Plan, load_view
from livesteer.model.witnesses import parts_of
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.monitors.duties import Duty, Mark, PiecesOf
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.objects.finer_levels import FinerLevels
from livesteer.views import batch as batches
from livesteer.views import unattended
from livesteer.wire import codec, tree

_WAKE_S, _WAKE_STEPS = 0.06, 12  # Waking the agent costs more than a turn does, so short steps share a wake.
_ROLL = batches.pack(unattended.ROLL, "", unattended.ROLL_PATH, Plan({}))
_LAP = "\n"  # No object's key begins so. A question about such a key has no answer, and shows when it is reached.
_LAPS_PER_E = 16  # A lap costs as much as a gauge, so there are only so many for each factor of e in records' count.


class _Beat(Struct, array_like=True):
    every: int
    phase: int  # of its due steps' numbers
    every_time: float
    count: int = 0  # of its due steps so far
    previous: int = 0
    spacing: int = 0
    first_time: float = 0.0
    intervals: float = 0.0  # how many of `every_time` had passed at the last
    unused: bool = False  # It keeps the place of the next in stored beats.
    widest: int = 0  # `Recording._widest`, in a checkpoint
    due: float = -math.inf  # The first published step from this one on is due.

    def is_told_at_once(self) -> bool:
        """Whether its next due step takes a turn even if it is left out."""
        return self.count < 2 or always_takes_turn(self.every, self.every_time)

    def note(self, step: int) -> tuple[int, int, int]:
        """Count a due step. Returns what the roll says of it."""
        count, previous = self.count, self.previous
        if count:
            self.spacing = min(self.spacing or step - previous, step - previous)
        self.count, self.previous, self.due = count + 1, step, due_after(step, self.phase, self.every)
        return count, previous, self.spacing


class _Members(Struct):
    orders: list[Monitor] = []
    objects: dict[str, bool] = {}  # whether the ranks share the outline of each one's finer levels
    revision: int = -1  # of the list of objects, when that was decided
    basis: list[tuple[str, bytes | None]] = []  # their query keys and finer levels, when the questions were made
    has_laps: bool = False
    questions: bytes = b""
    indices: bytes = b""

    def add(self, order: Monitor) -> None:
        self.orders.append(order)
        self.indices += order.index.to_bytes(8, "little")


class Recording(Duty):
    """Answers records and alarms on one rank. `_beats` groups those that are always due at the same steps."""

    name = "records"

    def __init__(self, orders: Monitors, objects: Objects, comm: Communicator, laps: Laps, pace: MonitorsPace) -> None:
        super().__init__(orders, objects, comm, laps)
        self._pace = pace
        self._beats: dict[str, _Beat] = {}
        self._groups: list[tuple[_Beat, _Members, _Members]] = []  # each beat, its whole ones and its thinned
        self._has_alarms = False
        self._served: list[Monitor] = []
        self._timed: list[int] = []  # the records by time
        self._plans: dict[int, tuple[str, Any]] = {}  # by order, each with its query key
        self._finer = FinerLevels(comm)
        self._is_afforded = True  # True if thinned records are to be taken next. The solver may be told beforehand.
        self._is_short = False  # True if a due step has been left out since the last turn.
        self._published: int | None = None  # The last step that was, if this attempt has had monitors since.
        self._stride = self._widest = 0  # the greatest common divisor of the gaps between those, and the greatest gap
        self._horizon = math.inf  # The next published step is expected no later.
        self.node: Node | None = None  # It has been given the last turn's answers.
        self._turn = 0
        self._told = self._quiet_steps = 0  # the turn at which the agent was last woken, and the steps since

    @property
    def turns(self) -> int:
        """How many this attempt has taken."""
        return self._turn

    def restore(self, saved: bytes) -> None:
        """Call it before the first `follow`."""
        self._beats = codec.decoder(dict[str, _Beat]).decode(saved) if saved else {}
        self._widest = max([it.widest for it in self._beats.values()], default=0)

    def follow(self) -> bool:
        groups: dict[str, tuple[_Beat, _Members, _Members]] = {}
        self._served = served = [it for it in self.orders.live.values() if it.kind in (RECORD, ALARM) and it.is_served]
        for order in served:
            every, every_time = order.args.get("every", 1), order.args.get("every_time", 0.0)
            phase = order.step % every
            key = f"{every_time}@{order.born}" if every_time else f"{every}%{phase}"
            if key not in groups:
                beat = self._beats.get(key) or self._beats.get(f"{every}+{order.born % every}")  # as format 5 has it
                beat = replace(beat, phase=phase) if beat else _Beat(every, phase, every_time)
                if beat.count:
                    beat.due = due_after(beat.previous, phase, every)
                groups[key] = beat, _Members(), _Members()
            _, whole, thinned = groups[key]
            (thinned if self._pace.is_thinned(order) else whole).add(order)
        if not self._groups:
            self._is_afforded, self._published, self._horizon = True, None, math.inf
        self._beats, self._groups = {key: it[0] for key, it in groups.items()}, list(groups.values())
        self._has_alarms = any([it.kind == ALARM for it in served])
        self._timed = [it.index for it in served if it.args.get("every_time")]
        self._plans = {it.index: self._plans[it.index] for it in served if it.index in self._plans}
        return bool(groups)

    def looks(self) -> bool:
        return self._has_alarms or bool(self._due_next())

    def laps_asking_about(self, names: list[str]) -> list[int]:
        return [it.index for members in self._due_next() for it in members.orders if it.object in names]

    def is_idle(self) -> bool:
        for beat in self._beats.values():
            if beat.due <= self._horizon and beat.is_told_at_once():
                return False
        return not self._is_wake_due(self._quiet_steps + 1)

    def pass_over(self, step: int) -> None:
        was_due = False
        for beat in self._beats.values():
            if beat.due <= step and beat.due <= self._horizon:
                beat.note(step)
                was_due = self._is_short = True
        self._note_published(step)
        self._end_step(was_due, False)

    def serve(self, mark: Mark, pieces_of: PiecesOf | None, node: Node | None) -> bool:
        (step, time, _, _), horizon = mark, self._horizon
        self._note_published(step)
        if self._timed:  # Ranks' clocks may differ in their last bits.
            self.comm.minimum(times := np.array([time if math.isfinite(time) else -math.inf], np.float64))
            time = float(times[0])
            self.laps.end(self._timed[0])
        roll: list[Any] = []
        asked: list[_Members] = []
        takes_turn = was_due = False
        for beat, whole, thinned in self._groups:
            if beat.due > step or (beat.due > horizon and not pieces_of):
                continue
            if beat.every_time and not _time_has_come(beat, time):
                continue
            was_due |= bool(thinned.orders)
            asked += [it for it in (whole, thinned)[: 1 + self._is_afforded] if pieces_of and it.orders]
            takes_turn = takes_turn or beat.is_told_at_once()
            due = beat.note(step)
            roll += [(*due, it.indices) for it in (whole, thinned) if it.orders]
        if asked or takes_turn:
            asked.sort(key=lambda it: it.orders[0].index)  # The oldest that needs a field pays for fetching it.
            questions = b"".join([self._ask(it, pieces_of) for it in asked]) if pieces_of else b""
            if node:
                self.node = node
                self._answer(node, mark, questions, roll, pieces_of)
                self.laps.end(asked[0].orders[0].index if asked else 0)
            self._turn += 1
        if roll:
            self._is_short = not pieces_of or (was_due and not self._is_afforded)
        self._end_step(was_due, self._is_afforded)
        if not self._is_wake_due(self._quiet_steps):
            return False
        self._told, self._quiet_steps = self._turn, 0
        return True

    def costs_s(self) -> dict[int, float]:
        return {it.index: self.laps.spent_s[it.index] for it in self._served}

    def miss(self, step: int) -> None:
        """Count the step of the checkpoint, which came before its turn. It is a gap, unless the gateways hold it."""
        for beat in self._beats.values():
            if beat.due <= step and not beat.every_time:
                beat.note(step)

    def lacks_only(self, step: int) -> bool:
        """Whether the counts show that the solver has published every step since a record began, except one."""
        records = [it for it in self._served if it.args.get("every", 1) > 1]
        return any([step - it.step == self.orders.published - it.born for it in records])

    def save(self, step: int, together: bool) -> bytes:
        beats = {key: replace(it, widest=self._widest) for key, it in self._beats.items()}
        return codec.encode(beats) if beats else b""

    def _due_next(self) -> list[_Members]:
        """Those that the next step may have to answer."""
        due = [(whole, thinned) for beat, whole, thinned in self._groups if beat.due <= self._horizon]
        return [it for both in due for it in both[: 1 + self._is_afforded] if it.orders]

    def _note_published(self, step: int) -> None:
        if self._published is not None and (gap := step - self._published) != self._stride:
            self._stride, self._widest = math.gcd(self._stride, gap), max(self._widest, gap)
        self._published, self._horizon = step, step + (self._widest or math.inf)

    def _end_step(self, was_due: bool, is_taken: bool) -> None:
        if was_due:
            self._pace.note_due_step(is_taken)
        self._is_afforded = self._pace.affords
        self._quiet_steps += 1

    def _is_wake_due(self, quiet_steps: int) -> bool:
        return self._turn != self._told and (quiet_steps * self.step_s >= _WAKE_S or quiet_steps >= _WAKE_STEPS)

    def _answer(self, node: Node, mark: Mark, questions: bytes, roll: list[Any], pieces_of: PiecesOf | None) -> None:
        def find(key: str) -> Any:
            if key.startswith(_LAP):
                return self.laps.end(int(key))
            if key and pieces_of:
                return pieces_of(key)
            skipped_from = 0 if self._is_afforded else self._pace.thinned_from
            lacks = {"left_out": pieces_of is None, "records_left_out": skipped_from}
            return {"dues": roll, "stride": self._stride, "is_short": self._is_short} | lacks

        asked = [(tree.EVERY_GATEWAY, 0, self._turn, _ROLL * (self.comm.rank == 0) + questions)]
        batches.answer_staged(node.board, node.outbox, asked, mark, find)

    def _ask(self, members: _Members, pieces_of: PiecesOf) -> bytes:
        if members.revision != self.objects.revision:
            members.revision, members.objects = self.objects.revision, self._which_need_outlines(members.orders)
        basis = []
        for name, is_nested in members.objects.items():
            key = self.objects.query_key(name)
            basis.append((key, self._finer.of(name, pieces_of(key)) if is_nested else None))
        if basis != members.basis or members.has_laps != self.laps.is_weighing:
            members.basis, members.has_laps = basis, self.laps.is_weighing
            by_object, questions = dict(zip(members.objects, basis, strict=True)), []
            for _, placed in groupby(enumerate(members.orders), key=_lap_key):
                timed = [it for _, it in placed]
                for it in timed:
                    questions += [self._question(*part, *by_object[it.object]) for part in parts_of(it.index, it.args)]
                if members.has_laps:
                    questions.append(batches.pack(0, f"{_LAP}{timed[0].index}", unattended.ROLL_PATH, Plan({})))
            members.questions = b"".join(questions)
        if members.has_laps:
            self.laps.end(_first_nested(members).index)
        return members.questions

    def _which_need_outlines(self, orders: list[Monitor]) -> dict[str, bool]:
        """By object. It is the same on all ranks, since it goes by the declarations that they have compared."""
        needs: dict[str, bool] = {}
        specs = {name: self.objects.listed_spec(name) for name in {it.object for it in orders}}
        for order in orders:
            spec, views = specs[order.object], [args["view"] for _, args in parts_of(order.index, order.args)]
            is_needed = any([unattended.needs_outline(spec, it) for it in views]) if spec else "nested" in order.args
            needs[order.object] = needs.get(order.object) or is_needed
        return needs

    def _question(self, index: int, args: dict[str, Any], key: str, covering: bytes | None) -> bytes:
        """Empty if it can't be planned. The gateways find the same, and say why.

        There is no `covering` for a mesh that has gained levels, until the ranks have compared its new declaration.
        """
        if question := unattended.question_in(args, index, key):
            return question
        try:
            if self._plans.get(index, ("", None))[0] != key:
                self._plans[index] = key, unattended.plan_of(self.objects.by_query_key[key].spec, args)
            spec, path, plan = self._plans[index][1]
            needs_outline = unattended.needs_outline(spec, args["view"])
            if needs_outline and covering is None:
                return b""
            plan = load_view(path).in_one_round(spec, plan, covering if covering and needs_outline else b"")
            return batches.pack(unattended.number_of(index, key), key, path, plan)
        except KeyboardInterrupt:
            raise
        except VIEW_ERRORS:
            return b""


def _lap_key(placed: tuple[int, Monitor]) -> int:
    """Equal for monitors that are timed together. An alarm never is, since its stop is final."""
    place, monitor = placed
    return -monitor.index if monitor.kind == ALARM else int(_LAPS_PER_E * math.log1p(place))


def _first_nested(members: _Members) -> Monitor:
    """The oldest for which the ranks must meet, or else the oldest."""
    meeting = [it for it in members.orders if members.objects[it.object]] or members.orders
    return next((it for it in meeting if "nested" in it.args), meeting[0])


def _time_has_come(beat: _Beat, time: float) -> bool:
    if not math.isfinite(time):
        return False
    if not beat.count:
        beat.first_time = time
    before, beat.intervals = beat.intervals, intervals_in(time - beat.first_time, beat.every_time)
    return not beat.count or beat.intervals != before

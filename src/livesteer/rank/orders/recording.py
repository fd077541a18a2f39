"""A rank's part in records and alarms: at each turn it answers those that are due, for its agent to pass on.

Orders that are always due together share a beat, so a thousand gauges cost a step a few lines of Python. With its
answers, rank 0 gives the roll: which orders were due, and when each beat was due before.

A turn with no answers costs nearly as much as one with a few. So a step that the budget leaves out takes no turn if the
next roll will soon show the gap.
"""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from msgspec import Struct

from livesteer.model.beats import always_takes_turn, intervals_in
from livesteer.model.entries import ALARM, RECORD
from livesteer.model.orders import Order, Orders
from livesteer.model.view import VIEW_ERRORS, Plan, load_view
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.node import Node
from livesteer.rank.objects.catalogue import Objects
from livesteer.rank.objects.finer_levels import FinerLevels
from livesteer.rank.orders.duties import Duty, Mark, PiecesOf
from livesteer.views import batch as batches
from livesteer.views import unattended
from livesteer.wire import codec, tree

_WAKE_S, _WAKE_STEPS = 0.06, 12  # Waking the agent costs more than a turn does, so short steps share a wake.
_ROLL = batches.pack(unattended.ROLL, "", unattended.ROLL_PATH, Plan({}))


class _Beat(Struct, array_like=True):
    every: int
    phase: int  # of `Orders.published`
    every_time: float
    count: int = 0  # of its due steps so far
    previous: int = 0
    spacing: int = 0
    first_time: float = 0.0
    intervals: float = 0.0  # how many of `every_time` had passed at the last


class _Members(Struct):
    orders: list[Order] = []
    objects: dict[str, bool] = {}  # whether each has nested levels
    basis: list[tuple[str, bytes]] = []  # their query keys and finer levels, when the questions were made
    questions: bytes = b""
    indices: bytes = b""


class Recording(Duty):
    name = "records"
    kinds = (RECORD, ALARM)

    def __init__(self, orders: Orders, objects: Objects, comm: Communicator, saved: bytes) -> None:
        super().__init__(orders, objects, comm)
        self._beats: dict[str, _Beat] = codec.decoder(dict[str, _Beat]).decode(saved) if saved else {}
        self._members: dict[str, _Members] = {}
        self._plans: dict[int, tuple[str, Any]] = {}  # by order, each with its query key
        self._finer = FinerLevels(comm)
        self._is_timed = False
        self._is_short = False  # True if a due step has been left out since the last turn.
        self._turn = 0
        self._told = self._quiet_steps = 0  # the turn at which the agent was last woken, and the steps since

    def follow(self) -> bool:
        beats: dict[str, _Beat] = {}
        self._members = {}
        served = [it for it in self.orders.live.values() if it.kind in self.kinds and not it.state]
        for order in served:
            every, every_time = order.args.get("every", 1), order.args.get("every_time", 0.0)
            key = f"{every_time}@{order.born}" if every_time else f"{every}+{order.born % every}"
            if key not in beats:
                beats[key] = self._beats.get(key) or _Beat(every, order.born % every, every_time)
                self._members[key] = _Members()
            members = self._members[key]
            members.orders.append(order)
            members.objects[order.object] = members.objects.get(order.object) or "nested" in order.args
        self._beats = beats
        self._is_timed = any([it.every_time for it in beats.values()])
        self._plans = {it.index: self._plans[it.index] for it in served if it.index in self._plans}
        return bool(beats)

    def looks(self) -> bool:
        published = self.orders.published
        return any([published % it.every == it.phase for it in self._beats.values()])

    def serve(self, mark: Mark, pieces_of: PiecesOf | None, node: Node | None) -> bool:
        (step, time, _, _), published = mark, self.orders.published
        if self._is_timed:  # Ranks' clocks may differ in their last bits.
            self.comm.minimum(times := np.array([time if math.isfinite(time) else -math.inf], np.float64))
            time = float(times[0])
        roll, questions = [], []
        takes_turn = False
        for key, beat in self._beats.items():
            if published % beat.every != beat.phase or (beat.count and step <= beat.previous):
                continue
            if beat.every_time and not _time_has_come(beat, time):
                continue
            members = self._members[key]
            if pieces_of:
                questions.append(self._ask(members, pieces_of))
            if pieces_of or beat.count < 2 or always_takes_turn(beat.every, beat.every_time):
                takes_turn = True
            if beat.count:
                beat.spacing = min(beat.spacing or step - beat.previous, step - beat.previous)
            members.indices = members.indices or np.array([it.index for it in members.orders], "<i8").tobytes()
            roll.append((beat.count, beat.previous, beat.spacing, members.indices))
            beat.count += 1
            beat.previous = step
        if takes_turn:
            if node:
                self._answer(node, mark, questions, roll, pieces_of)
            self._turn += 1
        if roll:
            self._is_short = not pieces_of
        self._quiet_steps += 1
        if self._turn == self._told or (self._quiet_steps * self.step_s < _WAKE_S and self._quiet_steps < _WAKE_STEPS):
            return False
        self._told, self._quiet_steps = self._turn, 0
        return True

    def save(self, step: int, together: bool) -> bytes:
        return codec.encode(self._beats) if self._beats else b""

    def _answer(
        self, node: Node, mark: Mark, questions: list[bytes], roll: list[Any], pieces_of: PiecesOf | None
    ) -> None:
        if self.comm.rank == 0:
            questions.insert(0, _ROLL)

        def find(key: str) -> Any:
            if key and pieces_of:
                return pieces_of(key)
            return {"dues": roll, "left_out": pieces_of is None, "is_short": self._is_short}

        asked = [(tree.EVERY_GATEWAY, 0, self._turn, b"".join(questions))]
        batches.answer_staged(node.board, node.outbox, asked, mark, find)

    def _ask(self, members: _Members, pieces_of: PiecesOf) -> bytes:
        basis = []
        for name, is_nested in members.objects.items():
            key = self.objects.query_key(name)
            basis.append((key, self._finer.of(name, pieces_of(key)) if is_nested else b""))
        if basis != members.basis:
            by_object = dict(zip(members.objects, basis, strict=True))
            members.questions = b"".join([self._question(it, *by_object[it.object]) for it in members.orders])
            members.basis = basis
        return members.questions

    def _question(self, order: Order, key: str, covering: bytes) -> bytes:
        """Empty if it can't be planned. The gateways find the same, and say why."""
        if question := unattended.question_in(order.args, order.index, key):
            return question
        try:
            if self._plans.get(order.index, ("", None))[0] != key:
                self._plans[order.index] = key, unattended.plan_of(self.objects.by_query_key[key].spec, order.args)
            spec, path, plan = self._plans[order.index][1]
            plan = load_view(path).in_one_round(spec, plan, covering)
            return batches.pack(unattended.number_of(order.index, key), key, path, plan)
        except KeyboardInterrupt:
            raise
        except VIEW_ERRORS:
            return b""


def _time_has_come(beat: _Beat, time: float) -> bool:
    if not math.isfinite(time):
        return False
    if not beat.count:
        beat.first_time = time
    before, beat.intervals = beat.intervals, intervals_in(time - beat.first_time, beat.every_time)
    return not beat.count or beat.intervals != before

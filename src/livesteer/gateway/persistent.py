"""The queries that this gateway has left persistent on the nodes, and the answers that come for them unasked.

A persistent query is a query with the steps at which it is due. The whole set is sent down when it changes, and
otherwise only renewed. Promise 1 holds as for any batch: a persistent query gets a reply only once every rank has
answered at one step, each once, from a set that had the order. So a reply is always whole, and a due step with no reply
is an exact gap.

Its cost is charged as it is answered. A persistent query lapses if its user runs out of budget, or if its view fails or
needs another round.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Callable

from msgspec import Struct

from livesteer.gateway.admission import Admission
from livesteer.gateway.caller import Caller, Respond
from livesteer.gateway.flight import Flight
from livesteer.gateway.lanes import NEXT_BOUNDARY
from livesteer.gateway.run_state import RunState
from livesteer.gateway.tallies import Tallies
from livesteer.model import bits
from livesteer.model.view import VIEW_ERRORS
from livesteer.tree.children import Children
from livesteer.views import batch as batches
from livesteer.wire import api, tree

Beat = tuple[int, int]  # A period and a phase: it is due where a step's ordinal leaves that remainder.

_QUESTIONS_BYTES_MAX, _PERIODS_MAX = 512 << 10, 32  # of the set
_REPLIES_BYTES_MAX = 16 << 20  # if all were due at once
_OPEN_STEPS_MAX = 16


class PersistentQuery(Struct, eq=False):
    flight: Flight  # It holds the plans, and its `respond` gets each reply.
    beats: frozenset[Beat]
    on_lapse: Callable[[], None]
    questions: bytes
    version: int  # of the first set that has it
    placed_at: float
    is_answered: bool = False  # at least once


class _Step(Struct):
    mark: tree.Mark
    version: int  # the oldest that any rank had
    ranks: int = 0
    answers: dict[int, batches.Answer] = {}


class Persistent:
    """Keeps the nodes' set of persistent queries up to date. `_steps` has the answers that are still incomplete."""

    def __init__(
        self, gateway: int, nodes: int, children: Children, run_state: RunState, tallies: Tallies, admission: Admission
    ) -> None:
        self.orders: dict[PersistentQuery, None] = {}
        self._gateway, self._nodes = gateway, nodes
        self._children, self._run_state, self._tallies, self.admission = children, run_state, tallies, admission
        self._clock = asyncio.get_running_loop().time
        self._version = int(time.time() * 1e6)  # of the set that was last sent. An earlier life's were others
        self._is_changed = False
        self._sent_at = -math.inf
        self._steps: dict[int, _Step] = {}  # that some ranks have answered, by ordinal
        self._periods: set[int] = set()
        self._questions_bytes = self._replies_bytes = 0

    @property
    def is_possible(self) -> bool:
        it = self._run_state
        return it.is_whole and it.vitals.step_s > 0 and not (it.stuck or it.vitals.ended or it.vitals.paused)

    @property
    def is_affordable(self) -> bool:
        return not self.admission.is_short

    def place(
        self,
        caller: Caller,
        query: api.Query | api.QueryAll,
        beats: frozenset[Beat],
        respond: Respond,
        on_lapse: Callable[[], None],
    ) -> PersistentQuery | None:
        """None if the ranks can't answer it, or the set is full. It goes down with the next `send`."""
        flight = Flight(caller, query, respond, now := self._clock(), math.inf, None)
        try:
            flight.plan(self._run_state, self._nodes, self.admission.planner)
        except VIEW_ERRORS:
            return None
        if not flight.builtin or flight.is_large or not self.admission.may_stand(flight, NEXT_BOUNDARY, now):
            return None
        for item in flight.items:
            item.number = next(self._tallies.question_numbers)
        questions = b"".join([batches.pack(it.number, it.key, it.path, it.plan) for it in flight.items])
        periods = self._periods | {period for period, _ in beats}
        sizes = self._questions_bytes + len(questions), self._replies_bytes + flight.reply_bytes
        if len(periods) > _PERIODS_MAX or sizes[0] > _QUESTIONS_BYTES_MAX or sizes[1] > _REPLIES_BYTES_MAX:
            return None
        order = PersistentQuery(flight, beats, on_lapse, questions, self._version + 1, now)
        self.orders[order] = None
        self._periods, (self._questions_bytes, self._replies_bytes) = periods, sizes
        self._is_changed = True
        return order

    def withdraw(self, order: PersistentQuery) -> None:
        del self.orders[order]
        self._questions_bytes -= len(order.questions)
        self._replies_bytes -= order.flight.reply_bytes
        self._is_changed = True
        if not self.orders:
            self._steps.clear()
            self.send()

    def send(self) -> None:
        """Call it about once a second."""
        now, is_short = self._clock(), self.admission.is_short
        self._run_state.note_read(list({field: None for it in self.orders for field in it.flight.fields}), now)
        if self._is_changed or (self.orders and (is_short or now > self._sent_at + tree.STANDS_S / 3)):
            stand = tree.Stand(self._gateway, self._run_state.attempt, self._next_set() if self._is_changed else None)
            stand.short, self._is_changed, self._sent_at = is_short, False, now
            for child in self._children.current:
                child.link.send(stand)

    def take(self, message: tree.Answers) -> None:
        version, mark, steps = -message.asked[0], message.mark, self._steps
        is_ours = message.attempt == self._run_state.attempt and version <= self._version
        if not (self.orders and mark and is_ours and message.answered == message.asked):
            return
        step, ranks = steps.setdefault(mark.ordinal, _Step(mark, version)), bits.unpack_known(message.ranks)
        if ranks & step.ranks or not tree.is_one_step(mark, step.mark):
            return
        step.ranks |= ranks
        step.version = min(step.version, version)
        for number, answer in batches.split(message.records).items():
            if step.answers.setdefault(number, answer) is not answer:
                step.answers[number].add(answer)
        if step.ranks == self._run_state.everyone:
            self._steps = {ordinal: it for ordinal, it in steps.items() if ordinal > mark.ordinal}
            self._finish(step)
        elif len(steps) > _OPEN_STEPS_MAX:
            del steps[min(steps)]

    def _next_set(self) -> tree.PersistentSet:
        self._version += 1
        due: dict[int, dict[int, list[int]]] = {}
        for place, order in enumerate(self.orders):
            for period, phase in order.beats:
                due.setdefault(period, {}).setdefault(phase, []).append(place)
        self._periods = set(due)
        return tree.PersistentSet(self._version, [it.questions for it in self.orders], due)

    def _finish(self, step: _Step) -> None:
        beats = {(period, step.mark.ordinal % period) for period in self._periods}
        due = [it for it in self.orders if it.version <= step.version and not beats.isdisjoint(it.beats)]
        if lapsed := [order for order in due if not self._reply(order, step)]:
            for order in lapsed:
                order.on_lapse()
            self.send()

    def _reply(self, order: PersistentQuery, step: _Step) -> bool:
        """False if the order is to stand no longer."""
        flight, mark, replies = order.flight, step.mark, []
        answers = [answer for item in flight.items if (answer := step.answers.get(item.number))]
        may_stand = self.admission.may_stand(flight, NEXT_BOUNDARY, self._clock())
        self.admission.charge(flight, sum([it.cost_s for it in answers]), sum([it.size for it in answers]))
        if len(answers) < len(flight.items):  # An object has been deleted.
            return False
        for item, answer in zip(flight.items, answers, strict=True):
            try:
                result = batches.finish(item.spec, item.path, item.plan, answer, True)
            except VIEW_ERRORS:
                return False
            if not isinstance(result, dict):
                return False
            when = self._run_state.attempt, mark.step, mark.time, mark.index
            replies.append(api.Reply(0, *when, result, ordinal=mark.ordinal))
        order.is_answered = True
        flight.respond(replies[0] if type(flight.request) is api.Query else api.Replies(0, replies))
        return may_stand

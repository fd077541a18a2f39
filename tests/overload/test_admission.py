"""Admission against a model of the tree: one server that does a unit of cost a second, on a clock of the test's own."""

from __future__ import annotations

import heapq
import math
from collections import defaultdict, deque
from itertools import count
from random import Random

import pytest

from livesteer.gateway.admission import Admission
from livesteer.gateway.caller import Caller
from livesteer.gateway.flight import Flight, Waiter
from livesteer.gateway.pace import Pace
from livesteer.model.errors import Overloaded
from livesteer.model.view import Plan
from livesteer.wire.tree import Vitals

COST_S, TICK_S, BUDGET, SHARE = 2e-3, 2e-3, 0.05, 0.03


class Model:
    """With `shared`, work is done at once, and then paid for by a pause."""

    def __init__(self, shared: bool = False) -> None:
        self.now, self.shared = 0.0, shared
        self.pace = Pace(lambda: self.now, lambda: Vitals(shared=shared), lambda: BUDGET, nodes=4)
        self.queue = Admission(lambda: self.now, self.pace)
        self.waits, self.refusals = defaultdict(list), defaultdict(list)  # by caller
        self._flying, self._booked, self._order = deque(), [], count()
        self._free_at, self._random = 0.0, Random(1)

    def run(self, seconds: float, *loads: tuple[list[Caller], float, float]) -> None:
        """A load is its callers, their rate together, and a query's cost. Records start afresh."""
        self.waits.clear()
        self.refusals.clear()
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for callers, rate, cost_s in loads:
                for _ in range(int(rate * TICK_S + self._random.random())):
                    self.ask(self._random.choice(callers), cost_s)
            self._serve()

    def ask(self, caller: Caller, cost_s: float, path: str | None = None) -> None:
        waiter = Waiter(caller, self.now, None, self.now + 10, path)  # in place of the query, when it came
        flight = Flight(None, None, "view", Plan({}, cost_s=cost_s), [waiter])
        flight.plan, estimate_s = flight.first_plan, self.pace.estimate_s("view", cost_s)
        try:
            self.queue.check(waiter, estimate_s)
            turn_at = self.queue.book(waiter, estimate_s)
        except Overloaded as error:
            assert 0 < error.retry_after < math.inf
            return self.refusals[caller].append(0.0)
        if turn_at is not None:
            return heapq.heappush(self._booked, (turn_at, next(self._order), flight))
        for shed in self.queue.put(flight, estimate_s):
            self.refusals[shed.waiters[0].caller].append(self.now - shed.waiters[0].query)

    def _serve(self) -> None:
        pace = self.pace
        while self._flying and self._flying[0][0] <= self.now:
            _, flight = self._flying.popleft()
            pace.learn(flight, flight.plan.cost_s, 0)
            pace.vacate(flight)
            if self.shared:
                pace.pause(self._free_at - self.now)
            self.waits[flight.waiters[0].caller].append(self.now - flight.waiters[0].query)
        while pace.has_room and self.now >= pace.resume_at:
            if self._booked and self._booked[0][0] <= self.now:
                flight = heapq.heappop(self._booked)[2]
            elif self.queue:
                flight = self.queue.take()
            else:
                return pace.note_idle()
            pace.occupy(flight)
            self._free_at = max(self._free_at, self.now) + flight.plan.cost_s / (SHARE if self.shared else 1)
            self._flying.append((self.now if self.shared else self._free_at, flight))


def callers(number: int) -> list[Caller]:
    return [Caller("user", False) for _ in range(number)]


def of(records: dict[Caller, list[float]], some: list[Caller]) -> list[float]:
    return [value for caller in some for value in records[caller]]


@pytest.mark.parametrize("number", [1, 40, 400])
@pytest.mark.parametrize("times", [1.3, 10])
def test_a_lasting_overload_is_served_at_capacity_quickly_and_evenly(number, times):
    model, crowd = Model(), callers(number)
    load = (crowd, times / COST_S, COST_S)
    model.run(5, load)
    model.run(4, load)
    waits = of(model.waits, crowd)
    assert len(waits) > 0.95 * 4 / COST_S
    assert max(waits) < 0.25
    assert set(of(model.refusals, crowd)) == {0.0}
    if times == 10:
        assert max(len(model.waits[caller]) for caller in crowd) < 2 * len(waits) / number


def test_a_burst_is_delayed_and_not_refused():
    model, crowd = Model(), callers(40)
    model.run(0.08, (crowd, 10 / COST_S, COST_S))
    assert not model.refusals
    model.run(2, (crowd, 0.3 / COST_S, COST_S))
    assert not model.refusals
    assert max(of(model.waits, crowd)) > 0.5


@pytest.mark.parametrize("kind", ["rest", "pause"])
def test_a_second_of_rest_at_half_the_capacity_refuses_nothing(kind):
    model, crowd = Model(), callers(40)
    load = (crowd, 0.5 / COST_S, COST_S)
    for _ in range(3):
        model.run(1, load)
        getattr(model.pace, kind)(1.0)
        model.run(2.5, load)
        assert not model.refusals
        assert max(of(model.waits, crowd)) > 0.95


@pytest.mark.parametrize("shared", [False, True])
def test_a_runaway_gets_only_what_the_others_leave(shared):
    model, light, runaway = Model(shared), callers(39), callers(1)
    cost_s, capacity = (2e-4, SHARE / 2e-4) if shared else (COST_S, 1 / COST_S)
    loads = (light, capacity / 2, cost_s), (runaway, 10 * capacity, 3 * cost_s)
    model.run(4, *loads)
    assert not of(model.refusals, light)
    model.run(10, *loads)
    assert not of(model.refusals, light)
    assert max(of(model.waits, light)) < (0.5 if shared else 0.1)
    assert len(of(model.waits, runaway)) > 10 * capacity / 2 / 3 / 4


def test_very_costly_queries_take_turns_only_while_others_ask():
    model, light, heavy = Model(shared=True), callers(39), callers(1)
    costly = (heavy, 2, SHARE * 0.5)
    model.run(20, costly)
    assert len(model.waits[heavy[0]]) > 25
    model.run(10, (light, 40, 2e-4))
    model.run(30, (light, 40, 2e-4), costly)
    waits = sorted(of(model.waits, light))
    assert not of(model.refusals, light)
    assert waits[len(waits) * 2 // 3] < 0.05 and waits[-1] < 1
    assert len(model.waits[heavy[0]]) >= 2


def test_a_gather_gets_through_a_flood():
    model, crowd = Model(), callers(400)
    for _ in range(20):
        model.ask(crowd[0], 10 * COST_S, path="pin")
        model.run(0.2, (crowd[1:], 10 / COST_S, COST_S))
        assert not model.refusals[crowd[0]]
        if not model.waits[crowd[0]]:
            model.run(1, (crowd[1:], 10 / COST_S, COST_S))
        assert len(model.waits[crowd[0]]) == 1


def test_a_few_costly_queries_at_once_are_delayed_and_not_refused():
    model, light, (heavy,) = Model(shared=True), callers(1), callers(1)
    model.run(3, (light, 10, 2e-4))
    for _ in range(5):
        model.ask(heavy, SHARE * 0.4)
    assert not model.refusals
    model.run(5, (light, 10, 2e-4))
    assert len(model.waits[heavy]) == 5 and not model.refusals


def test_refusals_begin_soon_after_saved_credit_has_run_out():
    model, crowd = Model(), callers(40)
    model.pace = Pace(lambda: model.now, lambda: Vitals(shared=True), lambda: BUDGET, nodes=4)
    model.queue = Admission(lambda: model.now, model.pace)
    load = (crowd, 1.1 / COST_S, COST_S)
    model.run(1, load)  # at a whole core's speed, with no pause
    assert model.pace.capacity > 0.5 and not model.refusals
    model.pace.pause(2.0)
    model.run(0.4, load)
    assert len(of(model.refusals, crowd)) > 100

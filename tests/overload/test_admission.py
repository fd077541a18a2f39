"""Admission against a model of the tree: one server that does a unit of cost a second, on a clock of the test's own."""

from __future__ import annotations

import heapq
import math
from collections import defaultdict, deque
from itertools import count
from random import Random

import pytest

from livesteer.gateway.admission import Admission
from livesteer.gateway.backlog import Backlog
from livesteer.gateway.caller import Caller
from livesteer.gateway.flight import Flight, Waiter
from livesteer.gateway.flights import SWEEP_S
from livesteer.gateway.pace import Pace
from livesteer.model.errors import Overloaded
from livesteer.model.view import Plan
from livesteer.wire.tree import Vitals

COST_S, TICK_S, SHARE = 2e-3, 2e-3, 0.03


class Model:
    """With `shared`, work is done at once, and paid for from an account that saves for `saves_s`, or by a pause."""

    def __init__(self, shared: bool = False, saves_s: float = 1.0) -> None:
        self.now, self.shared, self.saves_s = 0.0, shared, saves_s * shared
        vitals = Vitals(shared=True, income=SHARE, saves_s=saves_s) if shared else Vitals()
        self.pace = Pace(lambda: self.now, lambda: vitals, nodes=4)
        self.queue = Admission(lambda: self.now, self.pace)
        self.waits, self.refusals = defaultdict(list), defaultdict(list)  # by caller
        self._flying, self._booked, self._order = deque(), [], count()
        self.free_at, self._random, self.frame_s = -self.saves_s, Random(1), 0.04
        self.speed = SHARE if shared else 1.0
        self.trip_s, self.recovering = 0.0, False
        self._frame_at, self.ages = 0.0, []  # of the frames that queries were launched at

    def run(self, seconds: float, *loads: tuple[list[Caller], float, float]) -> None:
        """A load is its callers, their rate together, and a query's cost. Records start afresh."""
        self.waits.clear()
        self.refusals.clear()
        self.ages.clear()
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            for callers, rate, cost_s in loads:
                for _ in range(int(rate * TICK_S + self._random.random())):
                    self.ask(self._random.choice(callers), cost_s)
            if (tick := round(self.now / TICK_S)) % round(self.frame_s / TICK_S) == 0:
                self._frame_at = self.now
                self.pace.note_frame()
            for shed in self.queue.shed(self.recovering) if tick % round(SWEEP_S / TICK_S) == 0 else []:
                self.refusals[shed.waiters[0].caller].append(self.now - shed.waiters[0].query)
            self._serve()

    def ask(self, caller: Caller, cost_s: float, path: str | None = None) -> None:
        waiter = Waiter(caller, self.now, None, self.now + 10, path)  # in place of the query, when it came
        flight = Flight(None, None, "view", Plan({}, cost_s=cost_s), [waiter], "view")
        flight.plan, estimate_s = flight.first_plan, self.pace.estimate_s("view", cost_s)
        try:
            self.queue.check(waiter, estimate_s)
            turn_at = self.queue.book(waiter, estimate_s)
        except Overloaded as error:
            assert 0 < error.retry_after < math.inf
            return self.refusals[caller].append(0.0)
        if turn_at is not None:
            return heapq.heappush(self._booked, (turn_at, next(self._order), flight))
        self.queue.put(flight, estimate_s)

    def owe(self, debt_s: float) -> None:
        self.free_at = self.now + debt_s
        self.pace.note_credit(-debt_s)
        self.pace.pause(debt_s)

    def _serve(self) -> None:
        pace = self.pace
        while self._flying and self._flying[0][0] <= self.now:
            _, flight = self._flying.popleft()
            pace.learn(flight, flight.plan.cost_s, 0)
            pace.vacate(flight)
            if self.shared:
                pace.note_credit(self.now - self.free_at)
                pace.pause(self.free_at - self.now)
            self.waits[flight.waiters[0].caller].append(self.now - flight.waiters[0].query)
        while pace.has_room and self.now >= pace.resume_at:
            if self._booked and self._booked[0][0] <= self.now:
                flight = heapq.heappop(self._booked)[2]
            elif not (flight := self.queue.take()):
                return pace.note_idle()
            pace.occupy(flight)
            self.ages.append(self.now - self._frame_at)
            self.free_at = max(self.free_at, self.now - self.saves_s) + flight.plan.cost_s / self.speed
            self._flying.append((self.now if self.shared else self.free_at + self.trip_s, flight))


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


def test_a_second_of_rest_at_half_the_capacity_refuses_nothing():
    model, crowd = Model(), callers(40)
    load = (crowd, 0.5 / COST_S, COST_S)
    for _ in range(3):
        model.run(1, load)
        model.pace.pause(1.0)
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


@pytest.mark.parametrize("number", [1, 40, 400])
@pytest.mark.parametrize("times", [3, 20])
def test_a_flood_on_shared_cores_spends_the_budget_with_short_waits_from_its_start(number, times):
    model, crowd = Model(shared=True, saves_s=2.0), callers(number)
    model.run(5, (crowd, times * SHARE / 2e-4, 2e-4))
    waits, refusals = of(model.waits, crowd), of(model.refusals, crowd)
    assert model.free_at > model.now - 1.1  # a lone caller leaves a reserve
    assert len(waits) > 5 * SHARE / 2.3e-4
    assert max(waits) < 0.45 and sorted(waits)[len(waits) // 2] < 0.25
    assert max(refusals) < 0.4 and refusals.count(0.0) > 0.9 * len(refusals)


def test_a_load_just_over_the_income_is_trimmed_with_short_waits():
    model, crowd = Model(shared=True, saves_s=0.5), callers(40)
    model.run(30, (crowd, 1.05 * SHARE / 2e-4, 2e-4))
    waits = sorted(of(model.waits, crowd))
    assert len(waits) > 0.98 * 30 * SHARE / 2.3e-4
    assert waits[len(waits) * 99 // 100] < 0.3


def test_a_runaway_that_begins_with_dear_queries_leaves_the_others_no_debt_to_wait_for():
    model, light, runaway = Model(shared=True, saves_s=2.0), callers(39), callers(1)
    modest = (light, SHARE / 2 / 2e-4, 2e-4)
    model.run(3, modest)
    model.run(5, modest, (runaway, 1500, 1e-3), (runaway, 500, SHARE * 0.5))
    assert not of(model.refusals, light)
    assert max(of(model.waits, light)) < 0.05
    assert model.waits[runaway[0]]


def test_one_callers_burst_beyond_the_credit_is_delayed_and_holds_nobody_up():
    model, light, (heavy,) = Model(shared=True, saves_s=2.0), callers(10), callers(1)
    modest = (light, 20, 2e-4)
    model.run(1, modest)
    for _ in range(round(2.2 * SHARE / 2.3e-4)):
        model.ask(heavy, 2e-4)
    model.run(4, modest)
    assert not model.refusals and not model.queue
    assert max(model.waits[heavy]) > 0.3 and max(of(model.waits, light)) < 0.05


def test_dear_queries_get_a_share_in_a_flood_of_cheap_ones():
    model, cheap, dear = Model(shared=True, saves_s=2.0), callers(200), callers(200)
    loads = (cheap, 1000, 1e-4), (dear, 1000, 1e-3)
    model.run(3, *loads)
    model.run(10, *loads)
    assert 0.15 < len(of(model.waits, dear)) * 1e-3 / (10 * SHARE) < 0.75


def test_a_flood_is_served_only_from_fresh_frames_unless_none_comes():
    model, crowd = Model(shared=True, saves_s=2.0), callers(40)
    model.frame_s, load = 0.2, (crowd, 10 * SHARE / 2e-4, 2e-4)
    model.run(2, load)
    model.run(5, load)
    assert max(model.ages) < 0.06
    assert len(model.ages) > 0.9 * 5 * SHARE / 2.3e-4
    model.frame_s = 100
    model.run(5, load)
    assert len(model.ages) > 0.9 * 5 * SHARE / 2.3e-4


def test_a_debt_that_a_runaway_caused_by_surprise_only_delays_the_others():
    model, light, runaway = Model(shared=True), callers(39), callers(1)
    loads = (light, SHARE / 3 / 2e-4, 2e-4), (runaway, 2000, 6e-4)
    model.run(3, *loads)
    model.owe(0.7)
    model.run(3, *loads)
    assert not of(model.refusals, light)
    assert max(of(model.waits, light)) > 0.6


def test_a_second_in_which_a_frozen_node_lets_only_a_trickle_land_refuses_nothing():
    model, crowd = Model(), callers(40)
    load = (crowd, 0.4 / COST_S, COST_S)
    model.run(1, load)
    model.speed = 0.03
    model.run(1, load)
    assert model.pace.capacity < 0.1 and not model.refusals
    model.speed = 1.0
    model.run(3, load)
    assert not model.refusals and len(model.queue) < 20


@pytest.mark.parametrize("drains", [False, True])
def test_a_queue_that_grows_beside_second_tries_is_a_flood_only_if_it_does_not_drain_after_them(drains):
    model, crowd = Model(), callers(40)
    model.recovering = True
    model.run(1, (crowd, 1.5 / COST_S, COST_S))
    assert not model.refusals
    model.recovering = False
    model.run(1.5, (crowd, (0.5 if drains else 1.1) / COST_S, COST_S))
    assert bool(model.refusals) != drains and len(model.queue) < 50


def test_a_backlog_is_owed_a_quarter_of_the_work_by_cost_and_the_nearest_deadline_goes_first():
    backlog, taken = Backlog(), []
    backlog.note_passed(100.0)  # it earns nothing while it is empty
    for deadline in Random(1).sample(range(100), 100):
        backlog.put(Flight(None, None, "view", None, [Waiter(None, None, None, deadline, None)], cost_s=2.0))
    for _ in range(299):
        backlog.note_passed(1.0)
        while backlog.is_owed:
            taken.append(backlog.take().waiters[0].deadline)
    assert taken == list(range(50))


def test_trips_that_a_busy_machine_slows_do_not_shrink_the_window_to_nothing():
    model, crowd = Model(), callers(40)
    load = (crowd, 400, 1e-4)
    model.run(1, load)
    model.trip_s = 0.04
    model.run(2, (crowd, 10_000, 1e-4))
    model.run(3, load)
    model.run(2, load)
    assert not model.refusals and len(model.queue) < 20


@pytest.mark.parametrize("before_the_cut", [False, True])
def test_a_newcomer_is_not_refused_for_the_debt_of_a_runaway_that_has_only_been_cut(before_the_cut):
    model, (runaway, newcomer) = Model(shared=True), callers(2)
    for _ in range(400):
        model.ask(runaway, 2e-4)
    model.owe(0.5)
    if not before_the_cut:
        model.run(SWEEP_S)
        assert len(model.refusals[runaway]) > 300 and 0.0 not in model.refusals[runaway]
    model.ask(newcomer, 2e-4)
    assert not model.refusals[newcomer]
    model.run(2)
    assert len(model.waits[newcomer]) == 1


def test_a_newcomer_is_not_refused_for_what_a_runaway_has_in_flight():
    model, (runaway, newcomer) = Model(shared=True), callers(2)
    model.run(3, ([runaway], 1000, 1e-3))
    model.pace.flying_s += 4 * SHARE
    model.ask(newcomer, 2e-4)
    assert not model.refusals[newcomer]


def test_a_crowd_that_floods_beside_a_runaway_is_not_left_waiting_long():
    model, crowd = Model(), callers(400)
    loads = (callers(1), 4 / COST_S, COST_S), (crowd, 3 / COST_S, COST_S)
    model.run(6, *loads)
    model.run(3, *loads)
    waits = of(model.waits, crowd)
    assert len(waits) > 0.9 * 3 / COST_S and max(waits) < 0.3


@pytest.mark.parametrize("number", [40, 4000])
@pytest.mark.parametrize("times", [1.3, 3])
@pytest.mark.parametrize("shared", [False, True])
def test_a_crowd_that_joins_a_runaway_is_told_from_a_burst_before_it_waits_a_second(shared, times, number):
    model, crowd = Model(shared, saves_s=2.0), callers(number)
    cost_s, capacity = (2e-4, SHARE / 2.3e-4) if shared else (COST_S, 1 / COST_S)
    runaway, flood = (callers(1), 3 * capacity, cost_s), (crowd, times * capacity, cost_s)
    model.run(3, runaway)
    model.run(5, runaway, flood)
    assert max(of(model.waits, crowd)) < 1
    model.run(3, runaway, flood)
    waits = sorted(of(model.waits, crowd))
    assert len(waits) > 0.9 * 3 * capacity and waits[len(waits) * 98 // 100] < 0.3


@pytest.mark.parametrize("before", ["another runaway", "a crowd"])
def test_an_earlier_flood_does_not_get_modest_callers_refused_beside_a_runaway(before):
    model, modest = Model(shared=True), callers(39)
    runaway = (callers(1), 1000, 1e-3)
    if before == "a crowd":
        model.run(3, runaway, (callers(400), 3 * SHARE / 2e-4, 2e-4))
        model.run(4, runaway)
    else:
        model.run(3, (callers(1), 1000, 1e-3))
        model.run(0.1, runaway)
    for caller in modest:
        model.ask(caller, 6e-4)
    assert not of(model.refusals, modest)
    model.run(3, runaway)
    assert len(of(model.waits, modest)) == 39 and not of(model.refusals, modest)


def test_cutting_a_full_queue_keeps_its_modest_callers(monkeypatch):
    monkeypatch.setattr("livesteer.gateway.admission.QUEUED_MAX", 400)
    model, (runaway, modest) = Model(shared=True), callers(2)
    model.ask(modest, 2e-4)
    for _ in range(399):
        model.ask(runaway, 2e-4)
    model.owe(0.5)
    model.run(2)
    assert len(model.refusals[runaway]) > 300 and len(model.waits[modest]) == 1


def test_a_burst_of_modest_callers_beside_a_runaway_is_delayed_as_it_would_be_alone():
    model, runaway, modest = Model(shared=True), callers(1), callers(39)
    flood = (runaway, 1000, 1e-3)
    model.run(3, flood)
    for caller in modest:
        model.ask(caller, 1e-3)
    assert not of(model.refusals, modest)
    model.run(2, flood)
    assert len(of(model.waits, modest)) == 39 and not of(model.refusals, modest) and model.refusals[runaway[0]]


def test_a_modest_burst_does_not_become_a_flood_by_spending_the_credit_that_a_runaway_left():
    model, modest = Model(shared=True, saves_s=4.0), callers(39)
    flood = (callers(1), 1000, 1e-3)
    model.run(4, flood)
    for caller in modest:
        model.ask(caller, 3.3 * SHARE / 39)
    assert not of(model.refusals, modest)
    model.run(3, flood)
    assert len(of(model.waits, modest)) == 39 and max(of(model.waits, modest)) > 1


def test_a_crowd_that_only_seems_to_fit_the_income_is_not_left_waiting_long_beside_a_runaway():
    model, crowd = Model(shared=True, saves_s=2.0), callers(400)
    model.speed = 0.7 * SHARE  # the rest goes on waking
    loads = (callers(1), 1000, 6e-4), (crowd, 0.9 * SHARE / 2.3e-4, 2e-4)
    model.run(3, loads[0])
    model.run(15, *loads)
    assert of(model.refusals, crowd) and max(of(model.waits, crowd)) < 1


def test_more_callers_than_can_be_remembered_do_not_all_count_as_modest(monkeypatch):
    """Each asks once, as over HTTP."""
    monkeypatch.setattr("livesteer.gateway.demand._CALLERS_MAX", 4096)
    model, runaway = Model(), (callers(1), 3 / COST_S, COST_S)
    model.run(3, runaway)
    waits = []
    for _ in range(round(10 / TICK_S)):
        for caller in callers(5):
            model.ask(caller, COST_S)
        model.run(TICK_S, runaway)
        waits += of(model.waits, list(model.waits))
    assert len(waits) > 0.9 * 10 / COST_S and max(waits) < 1

"""What a gateway expects a query to cost, and the budget to pay."""

from __future__ import annotations

import math

import pytest

from livesteer.gateway.caller import Caller
from livesteer.gateway.flight import Flight, Waiter, kind_of
from livesteer.gateway.pace import WINDOW_S, Pace
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import Plan
from livesteer.wire.tree import Vitals

WATER = ObjectSpec(
    "water", "mesh", fields={"u": Field(), "v": Field(), "speed": Field(derive="a:b", inputs=("u", "v"))}
)


def window(field) -> Flight:
    plan = Plan({"field": field}, cost_s=1e-3)
    waiter = Waiter(Caller("user", False), None, None, 1.0, None)
    flight = Flight(None, WATER, "window", plan, [waiter], kind_of(WATER, "window", plan))
    flight.plan = plan
    return flight


def test_a_flood_on_a_derived_field_does_not_make_stored_ones_seem_dear():
    pace = Pace(lambda: 0.0, Vitals, nodes=1)
    for field, cost_s, count in (("u", 1e-3, 2), ("speed", 8e-3, 100)):
        for _ in range(count):
            pace.learn(window(field), cost_s, 0)
    for field, cost_s in (("u", 1e-3), ("v", 1e-3), (["no", "name"], 1e-3), ("speed", 8e-3)):
        assert pace.estimate_s(window(field).kind, 1e-3) == pytest.approx(cost_s, abs=2e-4)


def test_a_stuck_step_has_full_credit_but_no_more_in_flight_than_it_could_pay_for_on_going_on():
    said = [Vitals(shared=True, income=0.01, saves_s=2.0)]
    pace = Pace(lambda: 0.0, lambda: said[-1], nodes=1)
    pace.note_credit(-1.0)
    said.append(Vitals(shared=True))
    pace.note_credit(math.inf)
    pace.adjust()
    assert pace.saved_s == 2.0 and pace.window_s < 0.01 * 2.0
    said.append(Vitals(shared=True, ended=True))
    pace.adjust()
    assert pace.income == math.inf and pace.window_s == WINDOW_S

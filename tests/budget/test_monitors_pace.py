"""What tracks and records may take beside a run's other costs."""

from random import Random

import pytest

from livesteer.budget.monitors import MonitorsPace
from livesteer.budget.reading import Spent
from tests.support import unmet

BUDGET, TARGET, KEPT = 0.05, 0.045, 0.0125

REPAYING = unmet("bug 1430: at their floor, records take over 100 s to pay back their credit")


@pytest.mark.parametrize(
    ("upkeep", "answers", "allowed", "periods"),
    [
        (0.005, 0.0, 0.04, 200),
        (0.005, 0.04, 0.025, 200),
        (0.03, 0.0, 0.015, 200),
        (0.02, 0.01, 0.02, 200),
        pytest.param(0.1, 0.0, 0.005, 200, marks=REPAYING),
        (0.1, 0.0, 0.005, 400),
    ],
)
def test_records_that_are_too_expensive_settle_at_what_the_budget_has_left(upkeep, answers, allowed, periods):
    orders = MonitorsPace()
    orders.records_part = 1.0
    for _ in range(periods):
        shares = Spent(upkeep=upkeep, answers=answers, orders=0.08 * orders.pace)
        orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT)
    assert shares.orders == pytest.approx(allowed)


def test_records_leave_room_for_frames_that_are_too_cheap_to_be_given_up():
    orders = MonitorsPace()
    orders.records_part = 1.0
    for _ in range(200):
        shares = Spent(upkeep=0.03, frames=0.004, orders=0.08 * orders.pace)
        orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT)
    assert not orders.needs_frames_time and sum(shares) == pytest.approx(TARGET)


@pytest.mark.parametrize(
    ("periods", "is_thinned"),
    [
        pytest.param([Spent(upkeep=0.01, orders=0.045)] * 10, True, id="a slight excess that lasts"),
        pytest.param([Spent(upkeep=0.01, orders=0.08)] * 7, False, id="a swell"),
        pytest.param([Spent(upkeep=0.01, answers=0.02, orders=0.03)] * 40, False, id="an excess of queries"),
        pytest.param(([Spent(upkeep=0.06)] * 9 + [Spent(upkeep=0.06, orders=0.04)]) * 20, False, id="a rare record"),
    ],
)
def test_records_lose_their_credit_only_by_passing_the_budget_for_seconds_on_end(periods, is_thinned):
    orders, paces = MonitorsPace(), []
    orders.records_part = 1.0
    for shares in periods:
        orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT)
        paces.append(orders.pace)
    assert (min(paces) < 1) == is_thinned


@pytest.mark.parametrize("seed", range(50))
def test_all_else_yields_to_firm_orders_that_fit_and_the_total_stays_in_the_budget(seed):
    random, orders, requests = Random(seed), MonitorsPace(), KEPT
    upkeep = random.uniform(0, 0.03)
    firm, records = random.uniform(0.001, 0.047 - upkeep), random.choice([0, 0.003, 0.1])
    for _ in range(600):
        shares = Spent(upkeep=upkeep, answers=requests, orders=firm + records * orders.pace)
        orders.records_part = 1 - firm / shares.orders
        requests = max(orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT), TARGET - shares.fixed)
        assert orders.firm_fitting == 1
    assert sum(shares) < 1.002 * BUDGET and requests > 0.002


@pytest.mark.parametrize(("seconds", "is_stopped"), [(3.5, False), (5, True)])
def test_firm_orders_are_stopped_for_a_lasting_cost_and_never_for_a_brief_one(seconds, is_stopped):
    orders, shares = MonitorsPace(), Spent(orders=3.0)
    for _ in range(int(2 * seconds)):
        orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT)
    assert (orders.firm_fitting < 1) == is_stopped

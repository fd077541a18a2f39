"""What tracks and records may take beside a run's other costs."""

from random import Random

import pytest

from livesteer.budget.orders import OrdersPace
from livesteer.budget.reading import Spent

BUDGET, TARGET, KEPT = 0.05, 0.045, 0.0125


REPAYING = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="at their floor, repaying the credit takes longer"
)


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
def test_records_that_are_too_dear_settle_at_what_the_budget_has_left(upkeep, answers, allowed, periods):
    orders = OrdersPace()
    orders.records_part = 1.0
    for _ in range(periods):
        shares = Spent(upkeep=upkeep, answers=answers, orders=0.08 * orders.pace)
        orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT)
    assert shares.orders == pytest.approx(allowed)


@pytest.mark.parametrize("seed", range(50))
def test_all_else_yields_to_firm_orders_that_fit_and_the_total_stays_in_the_budget(seed):
    random, orders, requests = Random(seed), OrdersPace(), KEPT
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
    orders, shares = OrdersPace(), Spent(orders=3.0)
    for _ in range(int(2 * seconds)):
        orders.settle(shares, shares, BUDGET, TARGET, 0.5, 5, KEPT)
    assert (orders.firm_fitting < 1) == is_stopped

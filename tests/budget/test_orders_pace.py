"""What tracks and records may take beside a run's other costs."""

import pytest

from livesteer.budget.orders import OrdersPace
from livesteer.budget.reading import Spent

BUDGET = 0.05


@pytest.mark.parametrize(
    ("upkeep", "answers", "allowed"),
    [(0.005, 0.0, 0.04), (0.005, 0.04, 0.025), (0.03, 0.0, 0.02), (0.02, 0.01, 0.02), (0.1, 0.0, 0.0125)],
)
def test_orders_that_are_too_dear_settle_at_what_the_budget_has_left(upkeep, answers, allowed):
    orders = OrdersPace()
    for _ in range(200):
        shares = Spent(upkeep=upkeep, answers=answers, orders=0.08 * orders.pace)
        orders.settle(shares, shares, BUDGET, 0.5, 5)
    assert shares.orders == pytest.approx(allowed)

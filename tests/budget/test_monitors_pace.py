"""What tracks and records may take beside a run's other costs, and which of them yield."""

from itertools import accumulate
from random import Random

import pytest

from livesteer.budget.monitors import MonitorsPace
from livesteer.budget.reading import Reading, Spent
from livesteer.model.entries import ALARM, RECORD, TRACK, Command
from livesteer.model.monitors import Monitor
from tests.support import unmet

BUDGET, TARGET, KEPT = 0.05, 0.045, 0.0125
STEPS = 5


class Ranks:
    """Each monitor is a kind, and its share of a step. They come oldest first."""

    def __init__(self, *monitors):
        self.pace = MonitorsPace()
        self.costs = {index: cost for index, (_, cost) in enumerate(monitors, 1)}
        self.served = [Monitor(index, Command("", kind, {})) for index, (kind, _) in enumerate(monitors, 1)]
        self.floor = KEPT  # what the monitors have left to requests
        self.stopped = []

    def period(self, **others):
        pace = self.pace
        for _ in range(STEPS * bool(pace.thinned_from)):
            pace.note_due_step(pace.affords)
        orders = sum([self.costs[it.index] * (pace.pace if pace.is_thinned(it) else 1) for it in self.served])
        shares = Spent(orders=orders, **others)
        self.floor = pace.settle(Reading(0.5, STEPS), shares, shares, BUDGET, TARGET, KEPT)
        totals = list(accumulate([self.costs[it.index] for it in self.served]))
        if pace.is_choice_due and (stopped := pace.choose(self.served, totals, orders)):
            self.stopped += [it.index for it in stopped]
            self.served = [it for it in self.served if it not in stopped]
            pace.note_change(self.served, True)
        return shares

    def run(self, periods, **others):
        return [self.period(**others) for _ in range(periods)][-1]


@pytest.mark.parametrize(
    ("upkeep", "answers", "allowed"),
    [(0.005, 0.0, 0.04), (0.005, 0.04, 0.025), (0.03, 0.0, 0.015), (0.02, 0.01, 0.02), (0.1, 0.0, 0.005)],
)
def test_records_that_are_too_expensive_soon_settle_at_what_the_budget_has_left(upkeep, answers, allowed):
    assert Ranks((RECORD, 0.08)).run(20, upkeep=upkeep, answers=answers).orders == pytest.approx(allowed)


@unmet("journal/review-put-back.md: records get only what upkeep leaves of the target, or a tenth of the budget")
@pytest.mark.parametrize(("upkeep", "allowed"), [(0.03, 0.02), (0.1, 0.0125)])
def test_records_beside_much_upkeep_get_the_rest_of_the_budget_and_at_least_a_quarter(upkeep, allowed):
    assert Ranks((RECORD, 0.08)).run(200, upkeep=upkeep).orders == pytest.approx(allowed)


def test_records_leave_room_for_frames_that_are_too_cheap_to_be_given_up():
    ranks = Ranks((RECORD, 0.08))
    shares = ranks.run(200, upkeep=0.03, frames=0.004)
    assert not ranks.pace.needs_frames_time and sum(shares) == pytest.approx(TARGET)


@pytest.mark.parametrize(
    ("periods", "is_thinned"),
    [
        pytest.param([Spent(upkeep=0.01, orders=0.045)] * 10, True, id="a slight excess that lasts"),
        pytest.param([Spent(upkeep=0.01, orders=0.08)] * 7, False, id="a swell"),
        pytest.param([Spent(upkeep=0.01, orders=3.0)] * 2, False, id="a stall"),
        pytest.param([Spent(upkeep=0.01, answers=0.02, orders=0.03)] * 40, False, id="an excess of queries"),
        pytest.param(([Spent(upkeep=0.06)] * 9 + [Spent(upkeep=0.06, orders=0.04)]) * 20, False, id="a rare record"),
    ],
)
def test_records_lose_their_credit_only_by_passing_the_budget_for_seconds_on_end(periods, is_thinned):
    ranks, paces = Ranks((RECORD, 0.0)), []
    for shares in periods:
        ranks.costs[1] = shares.orders
        ranks.period(upkeep=shares.upkeep, answers=shares.answers)
        paces.append(ranks.pace.pace)
    assert (min(paces) < 1) == is_thinned


@pytest.mark.parametrize("seed", range(50))
def test_all_else_yields_to_an_alarm_that_fits_and_the_total_stays_in_the_budget(seed):
    random, requests = Random(seed), KEPT
    upkeep = random.uniform(0, 0.03)
    ranks = Ranks((ALARM, random.uniform(0.001, 0.047 - upkeep)), (RECORD, random.choice([0, 0.003, 0.1])))
    for _ in range(600):
        shares = ranks.period(upkeep=upkeep, answers=requests)
        requests = max(ranks.floor, TARGET - shares.fixed)
    assert not ranks.stopped and sum(shares) < 1.002 * BUDGET and requests > 0.002


@pytest.mark.parametrize(("seconds", "is_stopped"), [(3.5, False), (5, True)])
def test_an_alarm_is_stopped_for_a_lasting_cost_and_never_for_a_brief_one(seconds, is_stopped):
    ranks = Ranks((ALARM, 3.0))
    ranks.run(int(2 * seconds))
    assert bool(ranks.stopped) == is_stopped


@pytest.mark.parametrize("seed", range(100))
def test_the_newest_yield_first_and_none_yields_that_fits_beside_its_elders(seed):
    random = Random(seed)
    kinds = [random.choice([RECORD, RECORD, ALARM, TRACK]) for _ in range(random.randint(1, 9))]
    costs = [0.004 * random.expovariate(1) ** 3 for _ in kinds]
    ranks, yielded = Ranks(*zip(kinds, costs, strict=True)), set()
    for _ in range(200):
        shares = ranks.period(upkeep=0.005)
        thinned = [it.index for it in ranks.served if ranks.pace.is_thinned(it)]
        assert all([it.index in thinned for it in ranks.served if it.index > min(thinned, default=len(kinds))])
        assert all([it.kind == RECORD for it in ranks.served if it.index > min(ranks.stopped, default=len(kinds))])
        yielded |= {*thinned, *ranks.stopped}
    assert sum(shares) < BUDGET
    assert all([sum(costs[:index]) > TARGET - 0.005 - 1e-9 for index in yielded])


def test_thinned_records_are_whole_again_soon_after_they_fit():
    ranks = Ranks((RECORD, 0.01), (RECORD, 0.02), (RECORD, 0.1))
    ranks.run(20, upkeep=0.04)
    assert ranks.pace.thinned_from == 1
    ranks.run(3, upkeep=0.005)
    assert ranks.pace.thinned_from == 3

"""The rules of the ledger, the weights, the scheduler and the lines, with no gateway around them."""

from __future__ import annotations

from collections import Counter
from random import Random

import pytest

from livesteer.budget import lines as lines_module
from livesteer.budget.allowance import Allowance
from livesteer.budget.ledger import Ledger
from livesteer.budget.lines import Lines, Turn
from livesteer.budget.scheduler import Income, Job, Scheduler, Tier
from livesteer.budget.weights import Weights
from livesteer.budget.window import Window

RATE, TICK_S, SEEDS = 0.04, 0.02, range(20)


def ask(scheduler: Scheduler, user: str, cost_s: float, connection: object = 0, tier: Tier = Tier.PROMPT) -> bool:
    job = Job(user, connection, cost_s, cost_s, least_tier=tier)
    scheduler.weigh(job, RATE, RATE)
    if has_room := scheduler.has_room(job):
        scheduler.admit(job)
        scheduler.done(job, cost_s, whole=True)
    return has_room


@pytest.mark.parametrize("seed", SEEDS)
def test_a_ledger_loses_nothing_and_keeps_no_entry_for_nothing(seed):
    random, ledger, held = Random(seed), Ledger(3.0), 0.0
    for _ in range(300):
        ledger.add(random.randrange(4), random.randrange(5), amount := random.random())
        held += amount
        if random.random() < 0.4:
            held -= (amount := 3 * random.random()) - ledger.pay(amount)
        assert ledger.total == pytest.approx(held, abs=1e-6) == pytest.approx(sum(ledger.users.values()), abs=1e-6)
    ledger.pay(held + 1)
    assert not ledger.users and ledger.room("anybody") == 3


@pytest.mark.parametrize("seed", SEEDS)
def test_greedy_users_get_equal_work_and_a_modest_one_never_waits(seed):
    random, scheduler, work = Random(seed), Scheduler(3.0, 5.0), Counter()
    greedy = {
        f"user{it}": (random.choice([1, 5, 200]), random.uniform(1e-4, 4e-3)) for it in range(random.randint(1, 5))
    }
    for tick in range(round(60 / TICK_S)):
        scheduler.earn(TICK_S, 0.05)
        for user, (connections, cost_s) in greedy.items():
            while ask(scheduler, user, cost_s, random.randrange(connections)):
                work[user] += cost_s
        assert tick % 5 or ask(scheduler, "modest", 2e-4)
    assert max(work.values()) < 1.15 * min(work.values())
    assert 0.9 * 60 * RATE < work.total() < (60 + 3) * RATE


def test_an_expensive_request_holds_back_only_its_users_next_expensive_one_until_it_is_paid_for():
    scheduler = Scheduler(3.0, 5.0)
    scheduler.earn(0.0, 0.05)
    assert ask(scheduler, "ann", 1.0) and not ask(scheduler, "ann", 1.0)
    assert ask(scheduler, "ann", 1e-3) and scheduler.held_back() == {"ann": pytest.approx(1 / RATE - 5)}
    scheduler.earn(5.0, 0.1)  # twice the budget
    assert scheduler.expensive_wait_s("ann") == pytest.approx(1 / RATE / 2 - 10, abs=0.1)
    assert ask(scheduler, "bo", 0.03)
    scheduler.earn(4.0, 0.1)
    assert ask(scheduler, "ann", 1.0)


def test_many_users_expensive_requests_are_bounded_together():
    scheduler = Scheduler(3.0, 5.0)
    assert sum([ask(scheduler, f"user{it}", 1.0) for it in range(40)]) == 4


@pytest.mark.parametrize(("tier", "cost_s"), [(Tier.PATIENT, 1e-3), (Tier.PROMPT, 0.03)], ids=["patient", "expensive"])
def test_other_work_gets_what_prompt_work_leaves_and_at_least_a_sixth(tier, cost_s):
    for prompt_share, expected in [(0.0, 1.0), (0.5, 0.5), (2.0, 1 / 6)]:
        scheduler, work_s = Scheduler(3.0, 5.0), 0.0
        for tick in range(round(220 / TICK_S)):
            scheduler.earn(TICK_S, 0.05)
            assert ask(scheduler, "ann", prompt_share * RATE * TICK_S) or prompt_share > 1
            while ask(scheduler, "ann", cost_s, tier=tier):
                work_s += cost_s * (tick * TICK_S >= 20)
        assert work_s / 200 / RATE == pytest.approx(expected, rel=0.05)


def test_an_opaque_kind_goes_one_at_a_time_until_it_is_timed_and_a_late_cost_is_still_charged():
    scheduler, jobs = Scheduler(3.0, 5.0), [Job("ann", 0, "fit", 1e-4, opaque=True) for _ in range(2)]
    scheduler.weigh(jobs[0], RATE, RATE)
    scheduler.admit(jobs[0])
    scheduler.weigh(jobs[1], RATE, RATE)
    assert jobs[1].tier is Tier.UNTIMED and not scheduler.has_room(jobs[1])
    scheduler.done(jobs[0])
    scheduler.done(jobs[0], 2.0)
    scheduler.weigh(jobs[1], RATE, RATE)
    assert jobs[1].tier is Tier.EXPENSIVE and scheduler.wait_s(jobs[1]) == pytest.approx(2 / RATE - 5, abs=0.01)


@pytest.mark.parametrize(
    ("costs", "least", "most"),
    [([1, 1, 1, 100], 1, 2), ([1, 1, 100, 100], 20, 100), ([100, 1], 1, 1), ([100, 100, 1], 70, 100)],
    ids=["one hiccup", "two leaps", "a slow first call", "a quick third"],
)
def test_a_weight_follows_its_readings_but_not_one_hiccup(costs, least, most):
    weights = Weights()
    for cost in costs:
        weights.learn("kind", 1.0, cost)
    assert least <= weights.get("kind", 1.0) <= most
    assert weights.get("other", 1.0) is None and weights.get("kind", 16.0) is None


@pytest.mark.parametrize(("stalled", "most_s"), [(False, 5.25), (True, 10.0)])
def test_income_follows_the_ranks_clock_unless_the_step_has_stalled(stalled, most_s):
    """The ranks' clock stops for half of the time."""
    income, earned_s = Income(), 0.0
    for tick in range(500):
        period = 1 + min(tick, 250) * 2 // 25
        earned_s += income.take_s(Allowance(period, clock_s=period / 4), tick * TICK_S, stalled and tick > 300)
    assert earned_s == pytest.approx(most_s, abs=0.05)


def test_users_take_turns_and_then_their_connections_and_one_that_waits_holds_up_no_other():
    lines, served = Lines(), []
    for user, connection in ["a1", "a1", "a1", "a2", "a3", "b1", "b1"]:
        lines.put(user, connection, user + connection, 0.0)
    lines.serve(lambda _, item: Turn.WAIT if item == "a3" else served.append(item) or Turn.GO, 0.0)
    assert served == ["a1", "b1", "a2", "b1", "a1", "a1"] and (lines.size, lines.count) == (1, 1)


def test_full_lines_drop_the_newest_of_the_longest(monkeypatch):
    monkeypatch.setattr(lines_module, "WAITING_MAX", 4)
    lines = Lines()
    assert [lines.put("ann", 0, number, 0.0) for number in range(4)] == [None] * 4
    assert lines.put("bo", 0, "modest", 0.0) == 3 and lines.turns_away("ann", 0, 0.0)
    assert lines.withdraw(lambda item: item in (1, "modest")) == [1, "modest"] and lines.size == 2


@pytest.mark.parametrize(
    ("growing", "since", "first_refused_s"), [(True, -1.0, 0.16), (False, -1.0, None), (True, 0.5, 0.66)]
)
def test_a_backlog_is_cut_soon_if_it_grows_and_not_for_a_burst_or_a_failover(growing, since, first_refused_s):
    lines, refused_at = Lines(), []
    for tick in range(50):
        for _ in range(20 * (growing or not tick)):
            lines.put("ann", 0, None, tick * TICK_S)
        refused_at += [tick * TICK_S] * bool(lines.shed(tick * TICK_S, min(since, tick * TICK_S), 0.0))
    assert next(iter(refused_at), None) == pytest.approx(first_refused_s)


@pytest.mark.parametrize("company", [False, True])
def test_a_busy_users_window_shrinks_only_while_others_ask(company):
    window, in_flight = Window(), 0
    if company:
        window.free("bo", window.take("bo", "bo", 1e-4, 0, 0.0))
    for tick in range(1000):
        window.free("ann", window.take("ann", "ann", 1e-3, 0, tick * 1e-3))
    while window.shares.room("ann") > 0:
        window.take("ann", "ann", 1e-3, 0, 1.0)
        in_flight += 1
    assert in_flight == pytest.approx(2 if company else 30, abs=1) and window.shares.room("bo") > 0.9


def test_a_kind_whose_first_call_was_expensive_gets_one_more_whatever_the_debt():
    scheduler, let_in = Scheduler(3.0, 5.0), []
    for cost_s in (2.0, None, None):  # The second is given up, and so teaches nothing.
        scheduler.weigh(job := Job("ann", 0, "fit", 1e-4, warm_up_s=5.0), RATE, RATE)
        let_in.append(scheduler.has_room(job))
        scheduler.admit(job)
        scheduler.done(job, cost_s)
    assert let_in == [True, True, False]


def test_a_burst_that_proves_ten_times_costlier_holds_up_its_users_cheap_requests_only_briefly():
    scheduler, jobs = Scheduler(5.0, 10.0), [Job("ann", "first", "set", 0.001) for _ in range(81)]
    for job in jobs:
        scheduler.weigh(job, 0.05, 0.05)
    for job in jobs[1:]:
        scheduler.admit(job)
    for job in jobs[1:]:
        scheduler.done(job, 0.01, whole=True)
    assert 0 < scheduler.wait_s(jobs[0]) < 1.2 and scheduler.expensive_wait_s("ann") > 3

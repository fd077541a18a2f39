"""A gateway's fair queue, its window and its share of the grant, each by itself."""

from __future__ import annotations

import math
from collections import Counter

import pytest

from livesteer.grant import pacing, queue, window
from livesteer.grant.grant import Funds
from livesteer.grant.queue import Account, FairQueue, Turn
from livesteer.model.view import Plan

FULL = Funds(1, 0.04, 0.04, 0.04, 0.04)


def serve(fair, count, now=0.0, skipped=()):
    """Each item is its cost. Returns the accounts that were served, in order."""
    served = []

    def offer(account, cost_s):
        if len(served) == count or account in skipped:
            return Turn.SKIP if account in skipped else Turn.STOP
        fair.charge(account, cost_s)
        served.append(account)
        return Turn.GO

    fair.serve(offer, now)
    return served


def filled(*costs_s, users=None, count=200):
    fair, accounts = FairQueue(), [Account(user) for user in users or [""] * len(costs_s)]
    for account, cost_s in zip(accounts, costs_s, strict=True):
        for _ in range(count):
            fair.put(account, cost_s, cost_s, 0.0)
    return fair, accounts


def test_callers_get_equal_work_and_not_equal_numbers_of_queries():
    fair, (cheap, dear) = filled(1e-3, 4e-3)
    assert Counter(serve(fair, 100)) == {cheap: 80, dear: 20}


def test_users_share_first_and_then_their_connections():
    fair, accounts = filled(*[1e-3] * 4, users="aaab")
    assert [Counter(serve(fair, 120))[it] for it in accounts[3:]] == [60]
    assert [len(it.items) for it in accounts[:3]] == [180] * 3


def test_a_caller_that_has_to_wait_holds_up_only_itself():
    fair, (held, other) = filled(1e-3, 1e-3, count=5)
    assert serve(fair, 100, skipped=[held]) == [other] * 5 and fair.size == 5


def test_a_caller_is_heavy_only_for_much_recent_work_and_most_of_it():
    fair, (one, other) = filled(1e-4, 1e-4)
    fair.charge(one, 1e-3)
    assert not fair.is_heavy(one)
    fair.charge(one, 0.1)
    assert fair.is_heavy(one) and not fair.is_heavy(other)
    fair.advance(30.0)
    assert not fair.is_heavy(one)


def test_a_full_queue_drops_the_newest_of_the_longest_backlog(monkeypatch):
    monkeypatch.setattr(queue, "QUEUED_MAX", 10)
    fair, greedy, modest = FairQueue(), Account(""), Account("")
    assert [fair.put(greedy, number, 0.0, 0.0) for number in range(10)] == [None] * 10
    assert fair.turns_away(greedy, 0.0) and not fair.turns_away(modest, 0.0)
    assert fair.put(modest, -1, 0.0, 0.0) == 9 and fair.size == 10


@pytest.mark.parametrize(("growing", "since", "refused_by_s"), [(True, -1, 0.35), (False, -1, 2.05), (True, 1, 1.35)])
def test_a_backlog_is_cut_soon_if_it_grows_late_if_not_and_never_for_a_failover(growing, since, refused_by_s):
    fair, (account,) = filled(1e-3, count=50)
    now = 0.0
    while not fair.shed(now := now + 0.02, since, 0.0, lambda _: False):
        if growing:
            fair.put(account, 1e-3, 1e-3, now)
    assert refused_by_s - 0.06 < now < refused_by_s and account.items


def test_heavy_callers_and_second_tries_leave_part_of_the_window_and_freeing_restores_it():
    shared, taken = window.Window(), []
    for part in (window.HEAVY, window.OLD):
        while shared.has_room(part):
            taken.append((shared.take(3e-4, 100, part, 0.0), part))
    assert shared.has_room(window.MODEST) and shared.is_blocked(1.0)
    shared.note_landed(100, 0.95)
    assert not shared.is_blocked(1.0)
    for share, part in taken:
        shared.free(share, part)
    assert shared.used == 0 and shared.has_room(window.HEAVY)


def test_one_slow_query_leaves_room_and_a_fast_link_gets_more_bytes_ahead():
    shared = window.Window()
    shared.take(100.0, 0, window.MODEST, 0.0)
    assert shared.has_room(window.MODEST)
    slow = shared.take(0.0, 1e5, window.MODEST, 0.0)
    shared.note_landed(10**9, 0.0)
    assert shared.take(0.0, 1e5, window.MODEST, 0.0) < slow / 50
    assert shared.take(0.0, 1e5, window.MODEST, 10.0) == slow


def spent(spending, cost_s, heavy=False, landing=False):
    total_s = 0.0
    while spending.affords(cost_s, spending.saved_s(0.0, 0.025), heavy):
        spending.in_flight_s, total_s = spending.in_flight_s + cost_s, total_s + cost_s
        if landing:
            spending.land(cost_s, True)
    return total_s


@pytest.mark.parametrize(
    ("gateways", "options", "share"),
    [(1, {}, 1), (1, {"heavy": True}, 0.5), (4, {}, 0.25), (1, {"landing": True}, 1), (4, {"landing": True}, 0.25)],
)
def test_a_gateway_spends_its_share_of_the_savings_once_between_two_reports(gateways, options, share):
    spending = pacing.Spending(gateways)
    spending.hear(FULL, 0.0)
    assert spent(spending, 1e-4, **options) == pytest.approx(share * FULL.full_s, rel=0.03)


def test_a_query_that_costs_more_than_the_savings_goes_alone_and_not_during_a_loan():
    spending = pacing.Spending(1)
    spending.hear(FULL, 0.0)
    assert spent(spending, 1.0) == 1.0
    spending.land(1.0, True)
    spending.hear(Funds(2, 0.04, 0.04, 0.04, 0.04, 1.0, lent_s=1.0), 0.0)
    assert spent(spending, 1.0) == 0 < spent(spending, 1e-4)
    assert spending.retry_s(0.04) == pytest.approx(25)


def test_savings_are_not_taken_to_grow_for_long_while_no_report_comes():
    spending = pacing.Spending(1)
    assert spending.saved_s(0.0, 0.025) == math.inf
    spending.hear(Funds(1, 0.04, 0.04, -0.1), 0.0)
    assert -0.1 < spending.saved_s(0.1, 0.025) < spending.saved_s(3600.0, 0.025) < 0


def test_each_kind_of_query_has_its_own_estimate():
    spending, plan = pacing.Spending(1), Plan({}, cost_s=1e-3, reply_bytes=100)
    for kind, cost_s, count in (("stored", 1e-3, 2), ("derived", 8e-3, 100)):
        for _ in range(count):
            spending.learn(kind, plan, cost_s, 50)
    assert [spending.estimate(it, plan) for it in ("stored", "derived", "new")] == [(1e-3, 50), (8e-3, 50), (1e-3, 100)]


def test_batches_go_at_once_on_spare_cores_and_are_spaced_out_as_credit_runs_down():
    assert pacing.frame_gap_s(0.025, False, 0.05, 4, 0.0) == 0
    assert 0 < pacing.frame_gap_s(0.025, True, 0.15, 4, 0.0) < pacing.frame_gap_s(0.025, True, 1.0, 4, 0.0)
    assert pacing.frame_gap_s(0.025, True, 1.0, 4, 0.0) < pacing.frame_gap_s(0.025, True, 1.0, 4, 1.0) < 0.15
    assert pacing.frame_gap_s(600.0, True, 1.0, 1000, 1.0) < 0.15


def test_one_slow_answer_hardly_moves_an_estimate_and_a_second_does():
    spending, plan = pacing.Spending(1), Plan({}, cost_s=1e-4)
    for cost_s in (1e-4, 1e-4, 1e-2):
        spending.learn("kind", plan, cost_s, 50)
    assert spending.estimate("kind", plan)[0] < 2e-4
    spending.learn("kind", plan, 1e-2, 50)
    assert spending.estimate("kind", plan)[0] > 2e-3


def test_an_item_that_has_expired_is_shed_from_behind_one_that_may_wait():
    fair, shared = FairQueue(), Account(None, patient=True)
    for deadline in (60, 4, 5, 30):
        fair.put(shared, deadline, 0.0, 0.0)
    assert fair.shed(6.0, 0.0, 0.0, lambda deadline: deadline < 6) == [4, 5] and fair.size == 2
    assert fair.shed(61.0, 0.0, 0.0, lambda deadline: True) == [60, 30] and not fair.size and not fair.callers


def test_a_loan_holds_back_only_the_queries_that_might_need_another():
    spending = pacing.Spending(1)
    spending.hear(Funds(1, 0.0425, 0.0425, 0.0425, 0.0425, loan_s=0.1, lent_s=0.1), 0.0)
    assert spending.affords(0.015, 0.0425, heavy=False)
    assert not spending.affords(0.03, 0.0425, heavy=False)


def test_a_costly_query_waits_for_others_only_if_they_are_expected_to_cost_something():
    spending = pacing.Spending(1)
    spending.hear(Funds(1, 0.0425, 0.0425, 0.0425, 0.0425), 0.0)
    spending.in_flight_s = 1e-5
    assert spending.affords(0.03, 0.0425, heavy=False)
    spending.in_flight_s = 0.01
    assert not spending.affords(0.03, 0.0425, heavy=False)


def test_a_query_that_will_be_a_loan_keeps_out_costly_ones_but_no_small_one():
    spending, funds = pacing.Spending(1), Funds(ballot=1, income=0.04, queries_s=0.1, full_s=0.1)
    spending.hear(funds, 0.0)
    lent_s = spending.take_off(3.0)
    assert spending.affords(1e-4, 0.1, False) and not spending.affords(3.0, 0.1, False)
    spending.land(3.0, True, lent_s)
    assert spending.in_flight_s == 0

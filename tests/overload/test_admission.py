"""Who is served, who waits and who is refused, when more is asked than the agents or the budget allow."""

from __future__ import annotations

from itertools import pairwise
from random import Random

import pytest

from livesteer.budget.scheduler import Job
from tests.overload.model import PATH, SHARE, STEP_S, TICK_S, Model, callers, of
from tests.support import unmet

COST_S = 2e-3
PAID = ["shared", "boundary"]
CHEAP_S, CHEAP_RATE = 2e-4, SHARE / 2.5e-4  # what the rate pays for, with carrying
whoever_asks = pytest.mark.parametrize("user", ["bo", pytest.param("user", id="the crowd's own")])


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
    assert max(of(model.refusals, crowd)) < 0.25
    if times == 10:
        assert max(len(model.waits[caller]) for caller in crowd) < 2 * len(waits) / number


def test_a_burst_is_delayed_and_not_refused():
    model, crowd = Model(), callers(40)
    model.run(0.08, (crowd, 10 / COST_S, COST_S))
    assert not model.refusals
    model.run(2, (crowd, 0.3 / COST_S, COST_S))
    assert not model.refusals
    assert max(of(model.waits, crowd)) > 0.5


def test_a_second_in_which_nothing_lands_at_half_the_capacity_refuses_nothing():
    model, crowd = Model(), callers(40)
    load = (crowd, 0.5 / COST_S, COST_S)
    for _ in range(3):
        model.run(1, load)
        model.free_at = model.now + 1.0
        model.run(2.5, load)
        assert not model.refusals
        assert max(of(model.waits, crowd)) > 0.95


@pytest.mark.parametrize("lane", ["spare", *PAID])
def test_a_runaway_gets_only_what_the_others_leave(lane):
    model, light, runaway = Model(lane), callers(39), callers(1)
    cost_s, capacity = (COST_S, 1 / COST_S) if lane == "spare" else (CHEAP_S, CHEAP_RATE)
    loads = (light, capacity / 2, cost_s), (runaway, 10 * capacity, 3 * cost_s)
    model.run(4, *loads)
    assert not of(model.refusals, light)
    model.run(10, *loads)
    assert not of(model.refusals, light)
    assert max(of(model.waits, light)) < (0.1 if lane == "spare" else 0.5)
    assert len(of(model.waits, runaway)) > 10 * capacity / 2 / 3 / 4


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("apart_s", [TICK_S, 0.01, 0.03])
def test_many_newcomers_who_ask_once_beside_their_users_runaway_are_not_taken_for_a_crowd(lane, apart_s):
    model, light, refused = Model(lane), callers(39), []
    model.rate, load = SHARE / 10, (callers(1), 1000, 1e-3)
    model.run(1, load)
    for caller in light:
        model.ask(caller, CHEAP_S)
        model.run(apart_s, load)
        refused += of(model.refusals, light)
    model.run(4, load)
    assert not refused + of(model.refusals, light)


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("apart_s", [0.008, 0.02])
def test_nor_are_they_once_its_queries_have_proved_expensive_and_left_their_line(lane, apart_s):
    model, light, runaway, refused = Model(lane), callers(39), callers(1), []
    model.rate, model.surprises[runaway[0]], load = SHARE / 15, 4, (runaway, 1000, 1e-3)
    model.run(1)
    model.run(0.2, load)
    for caller in light:
        model.ask(caller, CHEAP_S / 2)
        model.run(apart_s, load)
        refused += of(model.refusals, light)
    model.run(4, load)
    assert not refused + of(model.refusals, light)


def test_a_user_gets_no_more_by_opening_more_connections():
    model, many, one = Model(), callers(100, "ann"), callers(1, "bo")
    loads = (many, 3 / COST_S, COST_S), (one, 3 / COST_S, COST_S)
    model.run(2, *loads)
    model.run(2, *loads)
    assert len(of(model.waits, one)) == pytest.approx(len(of(model.waits, many)), rel=0.2)


@pytest.mark.parametrize("lane", PAID)
def test_very_costly_queries_take_turns_only_while_others_ask(lane):
    model, light, heavy = Model(lane), callers(39), callers(1)
    costly = (heavy, 2, SHARE * 0.5)
    model.run(20, costly)
    assert len(model.waits[heavy[0]]) > 25
    model.run(10, (light, 40, CHEAP_S))
    model.run(30, (light, 40, CHEAP_S), costly)
    waits = sorted(of(model.waits, light))
    assert not of(model.refusals, light)
    assert waits[len(waits) * 2 // 3] < 0.05 and waits[-1] < 1
    assert len(model.waits[heavy[0]]) >= 2


@pytest.mark.parametrize("lane", PAID)
def test_a_query_that_costs_more_than_can_be_saved_is_answered_and_paid_off(lane):
    model, light, (heavy,) = Model(lane), callers(39), callers(1)
    model.run(1)
    model.ask(heavy, 3 * SHARE)
    model.run(20, (light, 40, CHEAP_S))
    assert len(model.waits[heavy]) == 1 and not model.refusals
    assert max(of(model.waits, light)) < 0.2


def test_a_gather_gets_through_a_crowds_overload():
    model, crowd = Model(), callers(400)
    for _ in range(20):
        model.ask(crowd[0], 10 * COST_S, PATH)
        model.run(0.2, (crowd[1:], 10 / COST_S, COST_S))
        assert not model.refusals[crowd[0]]
        if not model.waits[crowd[0]]:
            model.run(1, (crowd[1:], 10 / COST_S, COST_S))
        assert len(model.waits[crowd[0]]) == 1


@pytest.mark.parametrize("lane", PAID)
def test_a_stream_of_gathers_leaves_modest_queries_their_turns(lane):
    model, light, gatherers = Model(lane), callers(20), callers(10)
    served = refused = gathered = 0
    for tick in range(200):
        model.ask(gatherers[tick % 10], SHARE / 8, PATH)
        model.run(0.05, (light, CHEAP_RATE / 3, CHEAP_S))
        served, refused = served + len(of(model.waits, light)), refused + len(of(model.refusals, light))
        gathered += len(of(model.waits, gatherers))
    assert not refused and served > 0.9 * 10 * CHEAP_RATE / 3 and gathered > 30


@pytest.mark.parametrize("lane", PAID)
def test_a_few_costly_queries_at_once_are_delayed_and_not_refused(lane):
    model, light, (heavy,) = Model(lane), callers(1), callers(1)
    model.run(3, (light, 10, CHEAP_S))
    for _ in range(5):
        model.ask(heavy, SHARE * 0.4)
    assert not model.refusals
    model.run(5, (light, 10, CHEAP_S))
    assert len(model.waits[heavy]) == 5 and not model.refusals


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("number", [1, 40, 400])
@pytest.mark.parametrize("times", [3, 20])
def test_an_overload_spends_the_rate_and_no_more_with_short_waits_from_its_start(lane, number, times):
    model, crowd = Model(lane), callers(number)
    model.run(5, (crowd, times * CHEAP_RATE, CHEAP_S))
    waits, refusals = of(model.waits, crowd), of(model.refusals, crowd)
    assert model.spent_s < 1.02 * SHARE * (5 + 1)
    assert len(waits) > 5 * SHARE / 2.5e-4
    assert max(waits) < 0.45 and sorted(waits)[len(waits) // 2] < 0.25
    assert max(refusals) < 0.4


@pytest.mark.parametrize("lane", PAID)
def test_a_load_just_over_the_income_is_trimmed_with_short_waits(lane):
    model, crowd = Model(lane), callers(40)
    model.run(30, (crowd, 1.05 * CHEAP_RATE, CHEAP_S))
    waits = sorted(of(model.waits, crowd))
    assert len(waits) > 0.98 * 30 * SHARE / 2.5e-4
    assert waits[len(waits) * 99 // 100] < 0.3 + STEP_S * (lane == "boundary")


@pytest.mark.parametrize("lane", PAID)
def test_a_runaway_that_begins_with_expensive_queries_leaves_the_others_no_debt_to_wait_for(lane):
    model, light, runaway = Model(lane), callers(39), callers(1)
    modest = (light, CHEAP_RATE / 2, CHEAP_S)
    model.run(3, modest)
    model.run(5, modest, (runaway, 1500, 1e-3), (runaway, 500, SHARE * 0.5))
    assert not of(model.refusals, light)
    assert max(of(model.waits, light)) < 0.05
    assert model.waits[runaway[0]]


@pytest.mark.parametrize("lane", PAID)
def test_one_callers_burst_beyond_the_credit_is_delayed_and_holds_nobody_up(lane):
    model, light, (heavy,) = Model(lane), callers(10), callers(1)
    modest = (light, 20, CHEAP_S)
    model.run(1, modest)
    for _ in range(round(2.2 * SHARE / 2.5e-4)):
        model.ask(heavy, CHEAP_S)
    model.run(4, modest)
    assert not model.refusals and not model.queries.any_waiting
    assert max(model.waits[heavy]) > 0.3 and max(of(model.waits, light)) < 0.05


@pytest.mark.parametrize("lane", PAID)
@whoever_asks
def test_expensive_queries_get_a_share_beside_an_overload_of_cheap_ones(lane, user):
    model, cheap, expensive = Model(lane), callers(200), callers(200, user)
    loads = (cheap, 1000, 1e-4), (expensive, 1000, 1e-3)
    model.run(3, *loads)
    model.run(10, *loads)
    assert 0.15 < len(of(model.waits, expensive)) * 1e-3 / (10 * SHARE) < 0.75


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("user", ["bo", "user"])
def test_a_debt_that_a_runaway_ran_up_by_surprise_delays_nobody_else(lane, user):
    model, light, runaway = Model(lane), callers(39, user), callers(1)
    loads = (light, CHEAP_RATE / 3, CHEAP_S), (runaway, 2000, 6e-4)
    model.run(3, *loads)
    model.surprises[runaway[0]] = 20
    model.run(3, *loads)
    assert not of(model.refusals, light) and max(of(model.waits, light)) < 0.1


def test_trips_that_a_busy_machine_slows_do_not_shrink_the_window_to_nothing():
    model, crowd = Model(), callers(40)
    load = (crowd, 400, 1e-4)
    model.run(1, load)
    model.trip_s = 0.04
    model.run(2, (crowd, 10_000, 1e-4))
    model.run(3, load)
    model.run(2, load)
    assert not model.refusals and max(of(model.waits, crowd)) < 0.06


@pytest.mark.parametrize("lane", PAID)
@whoever_asks
def test_a_crowd_that_presses_leaves_savings_for_a_newcomers_few_queries(lane, user):
    model, (newcomer,), crowd = Model(lane), callers(1, user), callers(12)
    load = (crowd, 10 * SHARE / 1e-3, 1e-3)
    model.run(10, load)
    began = model.now
    for _ in range(12):
        model.ask(newcomer, 1e-3)
        model.run(TICK_S, load)
        while not model.waits[newcomer]:
            assert not model.refusals[newcomer] and model.now < began + 2
            model.run(TICK_S, load)


@pytest.mark.parametrize("lane", PAID)
def test_where_upkeep_leaves_little_a_burst_that_was_underpriced_stops_nobody_for_long(lane):
    model, crowd = famine(lane), callers(12)
    model.slowness = 2.0
    served = []
    for _ in range(12):
        model.run(2, (crowd, 400, 5e-4))
        served.append(len(of(model.waits, crowd)))
    assert min(map(sum, pairwise(served))) > 3


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize(("number", "rate"), [(40, 200), (60, 100)])
@whoever_asks
def test_a_crowd_of_which_few_wait_at_once_also_leaves_savings_for_a_newcomer(lane, number, rate, user):
    model, (newcomer,), crowd = Model(lane), callers(1, user), callers(number)
    model.rate, load = 0.3 * SHARE, (crowd, rate, 3e-4)
    model.run(10, load)
    for _ in range(4):
        model.ask(newcomer, 2e-3)
        model.run(0.2, load)
        assert model.waits[newcomer]


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("user", ["bo", "user"])
def test_a_large_crowd_that_presses_with_cheap_queries_does_not_hold_up_a_newcomers_costlier_one(lane, user):
    model, (newcomer,), crowd = Model(lane), callers(1, user), callers(100)
    load = (crowd, 5 * CHEAP_RATE, CHEAP_S)
    model.run(10, load)
    model.ask(newcomer, 20 * CHEAP_S)
    model.run(0.3, load)
    assert len(model.waits[newcomer]) == 1


@pytest.mark.parametrize("lane", PAID)
def test_a_caller_that_presses_is_not_starved_by_patient_ones_that_take_all_the_income(lane):
    model, (presser, *patient) = Model(lane), callers(13)
    served, asking = dict.fromkeys([presser, *patient], 0), set()
    for tick in range(round(20 / TICK_S)):
        for caller in [it for it in patient if it not in asking]:
            model.ask(caller, 1e-3)
            asking.add(caller)
        model.run(TICK_S, ([presser], 100, 1e-3))
        asking -= {*model.waits, *model.refusals}
        for caller, waits in model.waits.items():
            served[caller] += len(waits) * (tick * TICK_S > 10)
    assert served[presser] > 0.4 * sum(served.values()) / 13 > 5


@pytest.mark.parametrize("lane", PAID)
def test_a_newcomer_is_not_refused_for_the_debt_of_a_runaway(lane):
    model, (runaway, newcomer) = Model(lane), callers(2)
    model.run(3, ([runaway], 1000, 1e-3))
    model.surprises[runaway] = 15
    model.run(0.2, ([runaway], 1000, 1e-3))
    model.ask(newcomer, CHEAP_S)
    model.run(6, ([runaway], 1000, 1e-3))
    assert len(model.waits[newcomer]) == 1 and model.refusals[runaway]


@pytest.mark.parametrize("number", [40, 4000])
@pytest.mark.parametrize("times", [1.3, 3])
@pytest.mark.parametrize("lane", ["spare", "shared"])
def test_a_crowd_that_joins_a_runaway_is_told_from_a_burst_before_it_waits_a_second(lane, times, number):
    model, crowd = Model(lane), callers(number)
    cost_s, capacity = (COST_S, 1 / COST_S) if lane == "spare" else (CHEAP_S, SHARE / 2.5e-4)
    runaway, joining = (callers(1), 3 * capacity, cost_s), (crowd, times * capacity, cost_s)
    model.run(3, runaway)
    model.run(5, runaway, joining)
    assert max(of(model.waits, crowd)) < 1
    model.run(3, runaway, joining)
    waits = sorted(of(model.waits, crowd))
    assert len(waits) > 0.9 * 3 * capacity and waits[len(waits) * 98 // 100] < 0.3


@pytest.mark.parametrize("before", ["nothing", "another runaway", "a crowd"])
def test_a_burst_of_modest_callers_beside_a_runaway_is_only_delayed_whatever_came_before(before):
    model, modest = Model("shared"), callers(39)
    runaway = (callers(1), 1000, 1e-3)
    if before == "a crowd":
        model.run(3, runaway, (callers(400), 3 * CHEAP_RATE, CHEAP_S))
    elif before == "another runaway":
        model.run(3, (callers(1), 1000, 1e-3))
    model.run(0.1 if before == "another runaway" else 4, runaway)
    for caller in modest:
        model.ask(caller, 3.3 * SHARE / 39)
    model.run(5, runaway)
    assert len(of(model.waits, modest)) == 39 and max(of(model.waits, modest)) > 1


def test_a_full_queue_keeps_its_modest_callers(monkeypatch):
    monkeypatch.setattr("livesteer.budget.lines.WAITING_MAX", 400)
    model, (runaway, early, late) = Model("shared"), callers(3)
    model.run(0.15)
    for caller in (early, *[runaway] * 1000, late):
        model.ask(caller, CHEAP_S)
    assert len(model.refusals[runaway]) >= 402
    model.run(2)
    assert len(model.waits[early]) == len(model.waits[late]) == 1


def test_callers_that_each_ask_once_do_not_all_count_as_modest():
    """As over HTTP, with a connection for each query."""
    model, runaway = Model(), (callers(1), 3 / COST_S, COST_S)
    model.run(3, runaway)
    waits = []
    for _ in range(round(4 / TICK_S)):
        for caller in callers(5):
            model.ask(caller, COST_S)
        model.run(TICK_S, runaway)
        waits += of(model.waits, list(model.waits))
    assert len(waits) > 0.9 * 4 / COST_S and max(waits) < 1


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("slowness", [1, 3])
def test_an_overload_that_costs_far_more_than_was_learnt_is_held_to_the_rate(lane, slowness):
    model, crowd = Model(lane), callers(40)
    model.slowness, load = 0.03, (crowd, 20 * CHEAP_RATE, CHEAP_S)
    model.run(2, load)
    model.slowness = slowness
    model.run(2, load)
    model.run(6, load)
    assert model.spent_s < 1.1 * 6 * SHARE


@pytest.mark.parametrize("number", [1, 40, 400])
def test_most_of_a_great_overload_is_refused_on_arrival_and_so_costs_the_gateway_little(number):
    model, crowd = Model(), callers(number)
    load = (crowd, 20 / COST_S, COST_S)
    model.run(1, load)
    model.run(2, load)
    refusals = of(model.refusals, crowd)
    assert refusals.count(0.0) > 0.7 * len(refusals)
    assert len(of(model.waits, crowd)) > 0.95 * 2 / COST_S


def test_a_burst_is_not_refused_on_arrival_for_the_overload_of_others_or_for_one_that_is_over():
    model, crowd, (modest,) = Model(), callers(400, "ann"), callers(1, "bo")
    load = (crowd, 10 / COST_S, COST_S)
    model.run(2, load)
    for _ in range(12):
        model.ask(modest, COST_S)
    assert not model.refusals[modest]
    model.run(0.5, load)
    assert len(model.waits[modest]) == 12
    model.run(1.5)
    model.refusals.clear()
    for _ in range(100):
        model.ask(crowd[0], COST_S)
    assert not model.refusals[crowd[0]]


def test_an_old_query_that_starts_again_is_not_put_off_for_as_long_as_an_overload_lasts():
    model, crowd, (modest,) = Model("shared"), callers(40), callers(1)
    load = (crowd, 3 * CHEAP_RATE, CHEAP_S)
    model.trip_s, model.unlucky = 0.3, {modest}
    model.run(4, load)
    model.ask(modest, CHEAP_S)
    model.run(3, load)
    assert model.counters["queries_retried"] and len(model.waits[modest]) == 1


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("users", ["one", "many", "a connection for each query"])
@pytest.mark.parametrize("cost_s", [SHARE / 2, 3 * SHARE])
def test_a_costly_query_gets_its_turn_while_cheap_ones_take_all_the_income(lane, users, cost_s):
    model, (asker,) = Model(lane), callers(1, "user" if users == "one" else "bo")
    crowd = [callers(1, "user" if users == "one" else f"user{number}")[0] for number in range(8)]
    load = (callers(5000) if "connection" in users else crowd, 2 * CHEAP_RATE, CHEAP_S)
    model.ask(asker, cost_s)
    model.run(10)
    model.run(5, load)
    model.ask(asker, cost_s)
    model.run(8, load)
    assert len(model.waits[asker]) == 1 and len(of(model.waits, load[0])) > 8 * CHEAP_RATE / 3


def test_a_joining_crowd_is_told_from_a_burst_with_other_arrivals_too(monkeypatch):
    monkeypatch.setattr("tests.overload.model.Random", lambda _: Random(6))
    test_a_crowd_that_joins_a_runaway_is_told_from_a_burst_before_it_waits_a_second("shared", 1.3, 40)


@whoever_asks
def test_a_crowd_leaves_savings_for_a_newcomer_with_other_arrivals_too(monkeypatch, user):
    monkeypatch.setattr("tests.overload.model.Random", lambda _: Random(3))
    test_a_crowd_of_which_few_wait_at_once_also_leaves_savings_for_a_newcomer("shared", 40, 200, user)


def famine(lane, *loads):
    """Upkeep leaves queries next to nothing, so a crowd is served only now and then."""
    model = Model(lane)
    model.rate = SHARE / 4
    model.run(25, *loads)
    return model


@pytest.mark.parametrize("lane", PAID)
def test_where_upkeep_leaves_little_an_overload_is_still_refused_promptly(lane):
    load = (crowd := callers(300), 400, CHEAP_S)
    model = famine(lane, load)
    model.slowness = 3.0
    model.run(20, load)
    waits = of(model.waits, crowd)
    assert len(waits) > 50 and max(waits) < 0.45 and max(of(model.refusals, crowd)) < 0.45


@pytest.mark.parametrize("lane", PAID)
def test_where_upkeep_leaves_little_a_user_who_asks_for_less_than_a_share_is_not_refused(lane):
    loads = (callers(100, "ann"), 400, CHEAP_S), (modest := callers(1, "bo"), 3, CHEAP_S)
    model = famine(lane, *loads)
    model.slowness = 3.0
    model.run(30, *loads)
    assert len(of(model.waits, modest)) > 60 and not of(model.refusals, modest)


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("slowness", [1, 10])
def test_a_stream_of_new_connections_does_not_starve_a_user_who_presses(lane, slowness):
    model, crowd, stream = Model(lane), callers(10, "ann"), callers(5000, "bo")
    model.slowness, served = slowness, []
    for _ in range(4):
        model.run(5, (crowd, 2 * CHEAP_RATE, CHEAP_S), (stream, 2 * CHEAP_RATE, CHEAP_S))
        served.append(len(of(model.waits, crowd)) / sum(map(len, model.waits.values())))
    assert min(served[2:]) > 0.3


@pytest.mark.parametrize("lane", PAID)
@whoever_asks
def test_a_costly_query_gets_its_turn_in_a_lasting_overload(lane, user):
    model, (asker,), crowd = Model(lane), callers(1, user), callers(40)
    load = (crowd, 2 * CHEAP_RATE, CHEAP_S)
    model.run(10, load)
    for _ in range(4):
        model.ask(asker, SHARE / 2)
        model.run(4, load)
        assert len(model.waits[asker]) == 1


@pytest.mark.parametrize("lane", PAID)
def test_a_costlier_query_gets_its_turn_among_connections_that_have_had_nothing(lane):
    """As over HTTP, with a connection for each query."""
    model, (asker,), served = Model(lane), callers(1), 0
    for _ in range(80):
        model.run(0.5, ([asker], 2, 3 * CHEAP_S), (callers(1000), 4 * CHEAP_RATE, CHEAP_S))
        served += len(model.waits[asker]) * (model.now > 10)
    assert served >= 2


@pytest.mark.parametrize("lane", PAID)
def test_gathers_leave_a_crowd_that_presses_most_of_the_income(lane):
    model, crowd, gatherers = Model(lane), callers(40), callers(10)
    served = gathered = 0
    for tick in range(400):
        if tick < 10 or of(model.waits, gatherers):
            model.ask(gatherers[tick % 10], SHARE / 8, PATH)
        model.run(0.05, (crowd, 3 * CHEAP_RATE, CHEAP_S))
        served += len(of(model.waits, crowd)) * (tick >= 200)
        gathered += len(of(model.waits, gatherers)) * (tick >= 200)
    assert served > 0.5 * 10 * CHEAP_RATE and gathered > 10


def test_a_query_that_loses_its_frame_after_a_wait_in_the_queue_is_not_put_off():
    model, crowd, (modest,) = Model("shared"), callers(40), callers(1, "bo")
    load = (crowd, 3 * CHEAP_RATE, CHEAP_S)
    model.run(3, load)
    model.queries.admission.scheduler.admit(Job("bo", modest, "a burst", 0.0, cost_s=0.75))
    model.unlucky = {modest}
    model.ask(modest, CHEAP_S)
    model.run(3, load)
    assert model.counters["queries_retried"] and 0.25 < model.waits[modest][0] < 1.2


@pytest.mark.parametrize("lane", PAID)
@pytest.mark.parametrize("number", [12, 40, 100])
def test_a_connection_that_asks_for_half_an_equal_part_is_not_refused_for_its_own_users_crowd(lane, number):
    model, (modest, *crowd) = Model(lane), callers(1 + number)
    load = (crowd, 5 * CHEAP_RATE, CHEAP_S)
    model.run(5, load)
    for _ in range(20):
        model.ask(modest, CHEAP_S)
        assert not model.refusals[modest]
        model.run(2 * number / CHEAP_RATE, load)
        assert not model.refusals[modest]


@pytest.mark.parametrize("lane", ["spare", *PAID])
def test_an_overload_of_many_users_has_short_waits_too(lane):
    model, crowd = Model(lane), [callers(1, f"user{it}")[0] for it in range(400)]
    load = (crowd, 10 / COST_S, COST_S) if lane == "spare" else (crowd, 10 * CHEAP_RATE, CHEAP_S)
    model.run(3, load)
    model.run(2, load)
    assert max(of(model.waits, crowd)) < 0.45 and max(of(model.refusals, crowd)) < 0.45


@pytest.mark.parametrize("lane", PAID)
def test_a_query_that_is_refused_for_its_users_debt_does_not_stop_a_heavy_caller(lane):
    model, (asker, heavy) = Model(lane), callers(2)
    model.run(1)
    model.ask(asker, 10 * SHARE)
    model.run(12, load := ([heavy], CHEAP_RATE / 2, CHEAP_S))
    model.ask(asker, 30 * SHARE)
    model.run(0.5, load)
    model.ask(asker, 10 * SHARE)
    assert model.refusals[asker]
    model.run(3, load)
    model.run(3, load)
    assert len(model.waits[heavy]) > CHEAP_RATE


@pytest.mark.parametrize("lane", PAID)
def test_a_client_of_cheap_queries_is_not_refused_for_its_own_users_crowd_of_expensive_ones(lane):
    """It is served more often than any of them, and yet has far less work done."""
    model, (modest, *crowd) = Model(lane), callers(41)
    loads = ([modest], 2, CHEAP_S), (crowd, 100, SHARE / 2)
    model.run(10, *loads)
    model.run(20, *loads)
    assert len(model.waits[modest]) > 25 and not model.refusals[modest]


@unmet("bug 1034: a query waits for the one that an agent is working on")
def test_anothers_expensive_queries_lengthen_no_wait():
    model, modest = Model(), callers(1, "bo")
    model.trip_s, load = 0.002, (modest, 50, CHEAP_S)
    model.run(2, load)
    calm_s = max(of(model.waits, modest))
    model.run(3, load, flood := (callers(40, "ann"), 500, 5 * COST_S))
    model.run(3, load, flood)
    assert max(of(model.waits, modest)) < 2 * calm_s


@pytest.mark.parametrize("lane", PAID)
def test_a_modest_client_is_served_beside_its_own_users_connections_that_each_ask_once(lane):
    model, modest = Model(lane), callers(1)
    for seconds in (5, 10):
        model.run(seconds, (modest, 2, 2 * CHEAP_S), (callers(50_000), 3 * CHEAP_RATE, CHEAP_S))
    assert len(of(model.waits, modest)) > 10 and not of(model.refusals, modest)


ONE_OF_THEM = unmet("bug 1330: a connection that keeps asking gets no more than each of the crowd's")


@pytest.mark.parametrize("user", ["bo", pytest.param("user", id="the crowd's own", marks=ONE_OF_THEM)])
def test_a_client_that_keeps_asking_beside_a_crowd_is_answered_four_times_a_second(user):
    model, eager = Model(), callers(1, user)
    loads = (eager, 20, 5e-3), (callers(200), 2000, 5e-3)
    model.run(10, *loads)
    model.run(10, *loads)
    assert len(of(model.waits, eager)) >= 40

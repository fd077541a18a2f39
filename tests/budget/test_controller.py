"""The controller and the rhythm, in a closed loop with a made-up run whose gateways hear of each rate a period late."""

from __future__ import annotations

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livesteer.budget import controller
from livesteer.budget.controller import Controller
from livesteer.budget.queries import RESTING_RATE, follow
from livesteer.budget.reading import Reading, Signals, Spent
from livesteer.budget.rhythm import FRESH_S, PERIOD_S, Rhythm
from tests.support import unmet

BUDGET = 0.05
seeded = settings(derandomize=True, max_examples=100, deadline=None)
LATER_CUT = unmet("a load that is no flood has more credit, and is held to the ceiling: journal/review-one-account.md")


class Run:
    """A second of queries' reported work costs the step `weight` seconds."""

    def __init__(self, weight: float = 1.0, upkeep: float = 0.005, step_s: float = 0.1) -> None:
        self.weight, self.upkeep, self.step_s = weight, upkeep, step_s
        self.budget = BUDGET
        self.controller, self.rhythm = Controller(BUDGET), Rhythm()
        self.heard = self.controller.allowance

    def period(self, demand: float, signals: Signals = Signals(), **more: float) -> tuple[float, float]:
        """Returns the share that was added, and the part of the demand that was served."""
        work = min(demand, self.heard.rate)
        steps = max(round(PERIOD_S / self.step_s), 1)
        own_s = steps * self.step_s
        kinds = {name: more.pop(name) for name in Spent._fields if name in more}
        spent = Spent(**{"upkeep": self.upkeep * own_s, "answers": self.weight * work * own_s} | kinds)
        signals = signals._replace(short=demand > self.heard.rate, flooded=demand > 1.25 * self.heard.rate)
        reading = Reading(own_s + sum(spent), steps, steps, spent, signals, **more)
        self.heard = self.controller.allowance
        self.controller.settle(reading, self.budget)
        self.rhythm.settle(reading, self.controller)
        return sum(spent) / own_s, work / demand if demand else 1.0

    def run(self, periods: int, demand: float, **more: object) -> list[tuple[float, float]]:
        return [self.period(demand, **more) for _ in range(periods)]  # type: ignore[arg-type]


weights = st.floats(0.01, 8)
steps_s = st.sampled_from([0.002, 0.025, 0.1, 0.8, 10.0])


@seeded
@given(weights, st.floats(0, 0.02), steps_s, st.floats(2, 1000))
def test_any_overload_settles_under_the_budget_and_uses_most_of_it(weight, upkeep, step_s, times):
    run = Run(weight, upkeep, step_s)
    added = [share for share, _ in run.run(60, times * BUDGET / weight)[30:]]
    assert min(added) > 0.6 * BUDGET and max(added) < 0.92 * BUDGET
    assert run.controller.allowance.share == pytest.approx(added[-1], abs=0.002)


@seeded
@given(weights, steps_s, st.floats(0, 1))
def test_a_load_that_fits_is_served_whole_from_the_first_period(weight, step_s, part):
    demand = part * min(0.025 / weight, RESTING_RATE * BUDGET)
    assert {served for _, served in Run(weight, step_s=step_s).run(40, demand)} == {1.0}


@seeded
@given(weights, st.lists(st.floats(0, 1), min_size=60, max_size=60))
def test_bursts_of_a_load_that_fits_never_cut_the_rate(weight, bursts):
    run = Run(weight / 8)
    run.run(10, 0.0)
    for burst in bursts:
        for part in (1 - burst, 1 + burst):
            run.period(min(part * 0.03 / run.weight, RESTING_RATE * BUDGET))
            assert run.controller.allowance.rate >= RESTING_RATE * BUDGET


def check_cut(weight: float, times: float, periods: int) -> None:
    made, fits = Controller(BUDGET), 0.04 / weight
    spent = Spent(answers=times * 0.04 * PERIOD_S)
    for _ in range(periods):
        made.settle(Reading(PERIOD_S + spent.answers, 5, 5, spent, admitted_s=times * fits * PERIOD_S), BUDGET)
    assert (0.85 if times < 1.25 else 0.45) * fits < made.allowance.rate < 1.15 * fits


@seeded
@given(st.floats(0.3, 8), st.floats(1.21, 3))
def test_a_cut_stops_near_the_rate_that_fits_while_gateways_savings_still_hide_it(weight, times):
    beyond_s = (times * 0.04 - controller.CEILING * BUDGET) * PERIOD_S
    check_cut(weight, times, max(10, math.ceil(2 * BUDGET / beyond_s) + 1))  # until it is 2 s of the budget ahead


@pytest.mark.parametrize("times", [1.6, pytest.param(1.25, marks=unmet("bug 1522: queries may first owe 40 ms"))])
def test_that_cut_comes_within_ten_periods(times):
    check_cut(1.0, times, 10)


@pytest.mark.parametrize("times", [3, *[pytest.param(it, marks=LATER_CUT) for it in (1.15, 1.25)]])
def test_that_cut_comes_once_queries_are_a_second_of_the_budget_ahead_of_the_target(times):
    beyond_s = (times * 0.04 - controller.TARGET * BUDGET) * PERIOD_S
    check_cut(1.0, times, max(10, math.ceil(BUDGET / beyond_s)))


@pytest.mark.parametrize("views", [2, 3])
def test_slow_views_in_a_row_leave_room_for_small_queries(views):
    run = Run()
    run.run(10, 0.01)
    for _ in range(views):
        assert {served for _, served in [run.period(0.01, views=0.6), *run.run(5, 0.01)]} == {1.0}


@unmet("bugs 167 and 282: upkeep that takes the whole budget leaves requests little")
def test_a_run_whose_upkeep_takes_the_budget_still_pays_for_ten_commands_a_second():
    run = Run(upkeep=0.04)
    run.run(100, 0.005, commands=0.01 * PERIOD_S, frames=0.015 * PERIOD_S)
    assert run.heard.command_rate >= 0.01


def test_a_short_swell_may_use_the_margin_and_a_lasting_one_may_not():
    run = Run()
    run.run(40, 0.03)
    assert {served for _, served in run.run(8, 0.045)} == {1.0}
    assert run.controller.allowance.rate >= RESTING_RATE * BUDGET
    assert sum([added for added, _ in run.run(200, 0.045)[100:]]) / 100 < controller.CEILING * BUDGET * 1.02


@pytest.mark.parametrize("limit", [1.0, pytest.param(controller.TARGET * 1.02, marks=LATER_CUT)])
def test_a_swell_is_held_within_a_minute(limit):
    run = Run()
    run.run(40, 0.03)
    assert run.run(128, 0.045)[-1][0] < limit * BUDGET


@seeded
@given(weights, st.integers(40, 400))
def test_a_calm_after_cheap_overload_leaves_the_rate_at_rest(weight, calm):
    run = Run(weight / 100)
    run.run(40, 100.0)
    run.run(calm, 0.001)
    assert run.controller.allowance.rate == pytest.approx(RESTING_RATE * BUDGET)


def test_the_rate_rises_by_at_most_double_in_a_period_and_falls_in_proportion():
    resting = RESTING_RATE * BUDGET
    assert follow(resting, resting, 0.0, 100.0, short=True) == 2 * resting
    assert follow(resting, resting, 3.0, PERIOD_S, short=True) == resting / 2
    assert follow(resting, resting, 1.0, PERIOD_S, short=True) == resting


@seeded
@given(st.sampled_from(["commands", "views", "transfers", "copies"]), st.floats(0.02, 5))
def test_one_regrid_or_slow_view_takes_nothing_from_modest_queries(kind, cost_s):
    run = Run()
    run.run(10, 0.02)
    run.period(0.02, **{kind: cost_s})
    assert {served for _, served in run.run(40, 0.02)} == {1.0}


@seeded
@given(st.sampled_from(Spent._fields), st.floats(0.5, 1000))
def test_a_rank_that_was_paused_in_a_call_is_forgotten_within_seconds(kind, pause_s):
    run = Run()
    run.run(10, 0.015)
    run.period(0.015, **{kind: pause_s})
    assert {served for _, served in run.run(20, 0.015)[4:]} == {1.0}
    run.run(100, 0.015)
    assert run.controller.allowance.share == pytest.approx(0.02, abs=0.002)


def test_upkeep_beyond_the_budget_still_leaves_something_for_each_kind_of_request():
    run = Run(upkeep=0.2)
    assert run.run(40, 0.005)[-1][1] == 1
    allowance = run.controller.allowance
    assert allowance.command_rate > 0.003 and allowance.background_rate > 0.0015
    assert allowance.shares[0] == pytest.approx(0.2)


def test_modest_commands_fit_beside_orders_at_their_most_and_a_flood_of_queries():
    run = Run(upkeep=0.008)
    added, _ = run.run(60, 10.0, orders=0.025 * PERIOD_S, commands=0.006 * PERIOD_S)[-1]
    assert run.heard.command_rate > 0.007 and added < 0.92 * BUDGET


@pytest.mark.parametrize("share", [0.02, 0.035])
def test_a_flood_of_queries_yields_to_scheduled_actions_which_cannot_wait(share):
    run = Run()
    added, _ = run.run(80, 10.0, commands=share * PERIOD_S, actions_s=share * PERIOD_S)[-1]
    assert 0.8 * BUDGET < added < 0.92 * BUDGET


def test_floods_of_all_three_kinds_fit_the_budget_together_and_each_is_served():
    run, added = Run(), 0.0
    for _ in range(100):
        heard = run.heard
        commands_s, background_s = PERIOD_S * heard.command_rate, PERIOD_S * heard.pace
        added, _ = run.period(10.0, Signals(pressed=True), commands=commands_s, transfers=background_s)
    recent = run.controller.recent
    assert added < 0.92 * BUDGET and min(recent.quick, recent.commands, recent.background) > 0.005


@pytest.mark.parametrize("nodes", [1, 16, 128])
def test_a_gather_whose_nodes_each_hold_up_other_steps_is_held_to_its_part(nodes):
    run, added = Run(), 0.0
    for _ in range(60):
        added, served = run.period(0.03, Signals(pressed=True), transfers=nodes * PERIOD_S * run.heard.pace)
    assert 0.8 * BUDGET < added < 0.92 * BUDGET and served == 1


def test_slow_views_never_stop_a_gather():
    run = Run()
    for _ in range(60):
        run.period(0.0, Signals(pressed=True), views=PERIOD_S * BUDGET, transfers=PERIOD_S * run.heard.pace)
    assert run.heard.pace > BUDGET / 6


def test_a_new_budget_moves_every_rate_at_once():
    run = Run()
    run.run(40, 10.0)
    before, run.budget = run.controller.allowance, 10 * BUDGET
    run.period(10.0)
    after = run.controller.allowance
    assert after.rate > 10 * before.rate and after.command_rate > 10 * before.command_rate


readings = st.builds(
    Reading,
    st.just(0.0) | st.floats(1e-9, 1e4),  # the clock counts nanoseconds
    st.integers(0, 10**5),
    st.integers(0, 10**5),
    st.builds(Spent._make, st.lists(st.floats(0, 1e3), min_size=len(Spent._fields), max_size=len(Spent._fields))),
    st.builds(Signals._make, st.lists(st.booleans(), min_size=len(Signals._fields), max_size=len(Signals._fields))),
    *[st.floats(0, 100)] * 6,
    admitted_s=st.floats(0, 100),
    marginal=st.floats(0, 1),
)


@seeded
@given(st.lists(st.tuples(readings, st.floats(1e-4, 1)), min_size=1, max_size=12))
def test_no_reading_gives_a_rate_or_a_spacing_that_stops_service(periods):
    run = Run()
    for reading, budget in periods:
        run.controller.settle(reading, budget)
        run.rhythm.settle(reading, run.controller)
        it, rhythm = run.controller.allowance, run.rhythm
        assert all([0 < rate < math.inf for rate in (it.rate, it.command_rate, it.background_rate, it.pace)])
        assert all([0 <= share < math.inf for share in it.shares])
        assert min(rhythm.frame_steps, rhythm.answer_steps, rhythm.command_steps) >= 1
        assert min(rhythm.skipped_steps, rhythm.span_steps) >= 0


@pytest.mark.parametrize(
    ("step_s", "frame_s", "signals", "frame_steps"),
    [
        (0.1, 0.0015, Signals(watched=True), 1),
        (0.1, 0.0033, Signals(watched=True), 1),
        (0.1, 0.0015, Signals(watched=True, sharing=True), 1),
        (0.1, 0.0038, Signals(watched=True), None),
        (0.1, 0.006, Signals(watched=True), None),
        (0.1, 0.0015, Signals(), None),
        (0.1, 0.0001, Signals(), 1),
        (0.1, 0.0001, Signals(watched=True, frameless=True), None),
        (0.025, 0.0004, Signals(watched=True), 1),
        (0.025, 0.001, Signals(watched=True), None),
        (0.005, 0.00001, Signals(watched=True), round(FRESH_S / 0.005)),
    ],
)
def test_frames_are_kept_at_every_step_if_they_fit_their_share(step_s, frame_s, signals, frame_steps):
    run = Run(step_s=step_s)
    run.run(10, 0.0, signals=signals, frame_s=frame_s, frames=frame_s * PERIOD_S / step_s)
    assert (run.rhythm.frame_steps if run.rhythm.regular else None) == frame_steps


@pytest.mark.parametrize(("upkeep", "demand"), [(0.05, 0.0), (0.01, 10.0)])
def test_frames_that_fit_their_share_outlast_any_pressure_if_agents_have_cores(upkeep, demand):
    run = Run(upkeep=upkeep)
    for _ in range(40):
        run.period(demand, Signals(watched=True), frame_s=0.0025, frames=0.0125)
        assert run.rhythm.regular and run.rhythm.frame_steps == 1


def test_a_slow_period_now_and_then_changes_no_lane():
    run = Run()
    for period in range(200):
        run.period(0.0, Signals(watched=True), frame_s=0.001 if period % 8 else 0.004)
        assert run.rhythm.regular


def _lanes(run: Run, periods: int, by_agents: float, by_ranks: float, frame_s: float = 0.0005) -> list[bool]:
    """Whether frames were kept in each period, if queries take these shares. One that is not kept seems cheap."""
    lanes = []
    for _ in range(periods):
        lanes.append(run.rhythm.regular)
        spent = {"agents": by_agents * PERIOD_S, "frames": frame_s * PERIOD_S / run.step_s}
        spent = spent if lanes[-1] else {"answers": by_ranks * PERIOD_S}
        run.period(0.0, Signals(watched=True, sharing=True), frame_s=frame_s if lanes[-1] else 0.0005, **spent)
    return lanes


@pytest.mark.parametrize(("by_agents", "by_ranks", "frame_s"), [(0.08, 0.03, 5e-4), (0.08, 0.002, 5e-4), (0, 0, 4e-3)])
def test_frames_that_prove_too_expensive_are_tried_ever_more_rarely(by_agents, by_ranks, frame_s):
    lanes = _lanes(Run(), 2400, by_agents, by_ranks, frame_s)
    assert not lanes[8] and sum(lanes) < 0.02 * len(lanes) and sum(lanes[1200:]) <= 8


def test_agents_on_the_ranks_cores_answer_while_slack_hides_them_and_again_once_the_load_eases():
    run = Run()
    assert all(_lanes(run, 100, 0.02, 0.02))
    assert not any(_lanes(run, 100, 0.08, 0.03)[6:])
    assert all(_lanes(run, 100, 0.01, 0.004)[30:])


@pytest.mark.parametrize(("step_s", "skipped"), [(0.1, 0), (0.011, 0), (0.0009, 10), (1e-6, 200)])
def test_ballots_are_skipped_where_they_would_take_over_their_share(step_s, skipped):
    run = Run(step_s=step_s)
    run.run(10, 0.0, ballot_s=5e-5)
    assert run.rhythm.skipped_steps == skipped


@pytest.mark.parametrize(("fetch_s", "answer_steps"), [(0.001, 1), (0.0055, 3), (0.06, 20), (10.0, 2841)])
def test_an_expensive_fetch_is_shared_by_the_queries_of_several_steps(fetch_s, answer_steps):
    run = Run()
    run.run(10, 0.001, fetch_s=fetch_s)
    assert run.rhythm.answer_steps == answer_steps


@unmet("journal/review-put-back.md: answers are as far apart as the budget needs")
def test_a_fetch_of_ten_seconds_still_leaves_an_answer_every_twenty_steps():
    run = Run()
    run.run(10, 0.001, fetch_s=10.0)
    assert run.rhythm.answer_steps == 20


@unmet("journal/audits.md: auditing a million triangles at each look is too expensive for that")
def test_a_look_of_58_ms_still_leaves_an_answer_each_second():
    run = Run()
    run.run(10, 0.001, fetch_s=0.058)
    assert run.rhythm.answer_steps * run.step_s <= 1


def test_a_copy_is_made_at_once_on_request_and_the_next_when_that_is_paid_for():
    run, copies = Run(), []
    run.run(10, 0.0, frame_s=0.4, copy_s=0.4)
    run.rhythm.note_copy()
    run.rhythm.note_copy()
    for period in range(100):
        if copying := run.rhythm.copy_due:
            run.rhythm.note_copy()
            copies.append(period)
        run.period(0.0, Signals(wanted=True), frame_s=0.4, copy_s=0.4, copies=0.4 * copying)
    assert copies[0] == 1 and 3 < len(copies) < 1 + BUDGET * 100 * PERIOD_S / 0.4


def test_a_backlog_of_expensive_commands_is_slowed_until_each_batch_is_paid_for():
    run, gaps = Run(), []
    for _ in range(8):
        run.period(0.0, commands=0.1)
        gaps.append(run.rhythm.backlog_steps)
    assert gaps[0] == 1 and 3 < gaps[4] < gaps[-1] and 2 / 3 * BUDGET < 0.1 / (gaps[-1] * run.step_s) < 0.9 * BUDGET


@unmet("bug 167: a backlog now slows down early, so that it never has to stop")
def test_a_backlog_keeps_a_batch_a_period_until_it_owes_half_a_second():
    run = Run()
    run.run(5, 0.0, commands=0.1)
    assert run.rhythm.backlog_steps < 6


@pytest.mark.parametrize("batch_s", [0.06, 0.26, 2.0])
@pytest.mark.parametrize("stall_s", [0.0, 10.0])
def test_a_backlog_keeps_to_the_budget_and_waits_for_no_older_debt(batch_s, stall_s):
    run, waits_s, waited_s = Run(), [], 0.0
    run.period(0.0, commands=stall_s)
    run.period(0.0, commands=batch_s)
    while len(waits_s) < 40:
        waited_s += PERIOD_S
        if is_due := waited_s >= run.rhythm.backlog_steps * run.step_s:
            waits_s, waited_s = [*waits_s, waited_s], 0.0
        run.period(0.0, commands=batch_s * is_due)
    assert batch_s / min(waits_s[10:]) < BUDGET and max(waits_s) < batch_s / (2 / 3 * BUDGET) + PERIOD_S


def test_a_loads_partial_first_period_does_not_put_off_shared_boundaries():
    run = Run()
    run.run(10, 0.0)
    run.period(0.01, marginal=0.5)
    run.run(6, 0.05, marginal=0.5)
    assert run.rhythm.answer_steps == 2

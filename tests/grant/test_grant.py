"""The ranks' grant, settled by hand."""

from __future__ import annotations

import pytest

from livesteer.grant.grant import Funds, Grant, Usage

BUDGET, STEP_US, STEPS = 0.05, 25_000, 8


def settle(grant: Grant, periods: int = 1, step_us: int = STEP_US, steps: int = STEPS, commands: int = 0, **usage: int):
    for _ in range(periods):
        grant.settle(Usage(steps * step_us, **usage), steps, steps, commands)
    return grant


@pytest.fixture
def grant() -> Grant:
    return settle(Grant(BUDGET), 10)


@pytest.mark.parametrize("upkeep", [0.0, 0.005, 0.02, 0.03])
@pytest.mark.parametrize("kinds", [["answers_us"], ["agents_us"], ["commands_us"], ["answers_us", "commands_us"]])
def test_those_who_spend_all_that_they_may_get_most_of_the_budget_and_never_more(grant, kinds, upkeep):
    spent_us, upkeep_us = dict.fromkeys(kinds, 0), int(upkeep * STEPS * STEP_US)
    for _ in range(500):
        usage = {it: max(grant.commands_us if it == "commands_us" else grant.queries_us, 0) for it in kinds}
        settle(grant, upkeep_us=upkeep_us, **usage)
        spent_us = {it: spent_us[it] + usage[it] for it in kinds}
    assert 0.8 * BUDGET < upkeep + sum(spent_us.values()) / (500 * STEPS * STEP_US) < BUDGET
    assert min(spent_us.values()) > 0.3 * sum(spent_us.values())
    assert sum(grant.shares) == pytest.approx(0.85 * BUDGET, rel=0.05)


def test_it_counts_in_whole_numbers_so_that_all_ranks_agree(grant):
    settle(grant, 7, step_us=33_333, commands=3, upkeep_us=77, commands_us=1001, answers_us=90_001, lasting_us=9999)
    amounts = (grant.queries_us, grant.commands_us, grant.loan_us, grant.step_us, grant.commands_affordable)
    assert {type(it) for it in amounts} == {int}


@pytest.mark.parametrize("step_s", [0.001, 0.025, 60])
def test_a_run_starts_with_full_savings_and_a_calm_adds_nothing_to_them(step_s):
    grant = settle(Grant(BUDGET), 1, int(1e6 * step_s), steps=1)
    for _ in range(2):
        funds = Funds(*grant.funds())
        assert (
            funds.queries_s == funds.commands_s == funds.full_s == pytest.approx(0.0425 * max(1, 4 * step_s), rel=0.01)
        )
        settle(grant, 1000, int(1e6 * step_s), steps=1)


def test_setting_up_is_no_part_of_a_step_and_rejected_trials_are():
    grant = Grant(BUDGET)
    grant.settle(Usage(60_000_000), 0, 1, 0)
    assert settle(grant).step_us == pytest.approx(STEP_US, abs=2)
    for _ in range(50):
        grant.settle(Usage(100_000), 0, 4, 0)
        grant.settle(Usage(100_000), 1, 4, 0)
    assert grant.step_us == pytest.approx(200_000, rel=0.01)


def test_a_pause_earns_next_to_nothing(grant):
    settle(grant, 3, answers_us=grant.full_us)  # the savings, a loan and a debt
    grant.settle(Usage(3_600_000_000), 1, 1, 0)
    assert grant.queries_us < 0 and grant.step_us < 4 * STEP_US


@pytest.mark.parametrize("kind", ["answers_us", "commands_us", "lasting_us"])
def test_a_charge_beyond_all_savings_stops_nobody_and_is_repaid_in_full(grant, kind):
    settle(grant, **{kind: 1_000_000})
    assert grant.loan_us == 1_000_000 and min(grant.queries_us, grant.commands_us) > 0 and not grant.rich
    periods = 0
    while grant.loan_us:
        settle(grant)
        periods += 1
    assert 0.8 * BUDGET < 1_000_000 / (periods * STEPS * STEP_US) < BUDGET


@pytest.mark.parametrize("copy_us", [0, 20_000])
@pytest.mark.parametrize("savings", [0.3, 0.6, 0.99, 1.01, 20])
def test_a_costly_query_leaves_others_no_debt_to_wait_for_but_a_run_of_them_does(grant, savings, copy_us):
    settle(grant, answers_us=grant.full_us * 9 // 10, lasting_us=copy_us)
    settle(grant, upkeep_us=5000, answers_us=int(savings * grant.full_us))
    assert grant.queries_us > 0 and grant.loan_us > savings * grant.full_us - 1
    assert settle(grant, 3, upkeep_us=5000, answers_us=int(savings * grant.full_us)).queries_us < 0


def test_commands_are_let_through_by_what_they_have_cost_and_one_always_is(grant):
    settle(grant, 30, commands=2, commands_us=2000)
    assert grant.commands_affordable == pytest.approx(grant.commands_us / 1000, abs=1.5)
    grant.note_commands(10_000)
    assert grant.commands_affordable == 1


def test_the_lane_follows_what_a_frame_costs_and_does_not_flap_at_the_limit(grant):
    def regular(frame_us: float, **usage: int) -> bool:
        return settle(grant, frame_us=int(frame_us), **{"watched": 1} | usage).regular

    limit_us = next(cost_us for cost_us in range(100, 10_000, 10) if not regular(cost_us))
    assert limit_us < BUDGET * 50_000 / 2
    assert [regular(part * limit_us) for part in (0.95, 0.9, 0.7, 0.9, 0.95)] == [False, False, True, True, True]
    assert not regular(1, cramped=1) and regular(1) and not regular(0.7 * limit_us, watched=0)


@pytest.mark.parametrize(("wanted", "least", "most"), [(0, 0.02, 0.05), (1, 0.1, 1.0)])
def test_copies_that_are_too_dear_to_keep_fresh_are_still_made_now_and_then(grant, wanted, least, most):
    spent_us = 0
    for _ in range(2000):
        if copy_us := 20_000 * grant.lasting_due:
            grant.note_lasting_frame()
        settle(grant, frame_us=20_000, lasting_us=copy_us, watched=1, wanted=wanted)
        spent_us += copy_us
    assert not grant.regular and least < spent_us / (2000 * STEPS * STEP_US * BUDGET) < most


def test_boundaries_are_skipped_only_while_steps_are_too_short_to_pay_for_a_ballot_each(grant):
    def skipped(step_us: int, periods: int = 60) -> int:
        steps = max(200_000 // step_us, 1)
        for _ in range(periods):
            ballots = steps // (grant.skipped_steps + 1) + 1
            grant.settle(Usage(steps * step_us, upkeep_us=50 * ballots), steps, ballots, 0)
        return grant.skipped_steps

    assert skipped(STEP_US) == 0
    assert 50 / (500 * (skipped(500) + 1)) < 0.15 * BUDGET and 500 * grant.skipped_steps <= 20_000
    assert skipped(1_000_000, periods=1) == 0


def test_queries_get_most_of_the_income_while_commands_have_savings_and_spend_little(grant):
    settle(grant, commands_us=grant.full_us // 2, answers_us=grant.full_us)
    settle(grant, 4, commands_us=500)
    income_us = 4 * STEPS * STEP_US * BUDGET * 0.85
    assert 0.75 * income_us < grant.queries_us < income_us
    assert grant.commands_us > grant.full_us // 2


def test_a_run_that_has_to_copy_makes_its_first_two_copies_at_once():
    grant, made = Grant(BUDGET), []
    for _ in range(6):
        made.append(grant.lasting_due)
        if grant.lasting_due:
            grant.note_lasting_frame()
        settle(grant, frame_us=20_000)
    assert made == [True, True, False, False, False, False]


def short_steps(grant: Grant, ballot_us: int, periods: int = 40, pause_us: int = 0, **usage: int) -> Grant:
    for _ in range(periods):
        ballots = 1000 // (grant.skipped_steps + 1) + 1
        grant.settle(Usage(200_000 + pause_us, upkeep_us=ballot_us * ballots, **usage), 1000, ballots, 0)
    return grant


def test_a_pause_that_is_over_brings_no_more_ballots_but_longer_steps_do(grant):
    usual = short_steps(grant, 400, last_step_us=200).skipped_steps
    assert short_steps(grant, 400, 1, pause_us=600_000, last_step_us=200).skipped_steps > 0.85 * usual
    assert short_steps(grant, 400, 1, pause_us=600_000, last_step_us=5000).skipped_steps < 0.3 * usual


@pytest.mark.parametrize(("ballot_us", "regular"), [(150, True), (450, False)])
def test_fresh_frames_give_way_where_short_steps_make_upkeep_dear(grant, ballot_us, regular):
    assert short_steps(grant, ballot_us, frame_us=500, watched=1).regular is regular


def test_a_ballot_that_spans_several_calls_is_not_taken_for_dear_upkeep(grant):
    for _ in range(40):
        grant.settle(Usage(180_000, upkeep_us=3 * 500, frame_us=500, watched=1), 20, 3, 0)
    assert grant.skipped_steps and grant.regular


def test_a_second_charge_beyond_the_savings_is_a_debt_that_stops_queries(grant):
    settle(grant, 2, answers_us=1_000_000)
    assert grant.loan_us <= 1_000_000 and grant.queries_us < -900_000


def test_slow_views_are_all_lent_and_shown_but_a_second_charge_for_the_agents_other_work_is_a_debt(grant):
    settle(grant, 5, views_us=600_000)
    assert 2_950_000 < grant.loan_us <= 3_000_000 and grant.queries_us > 0 and grant.shares[-1] > 0.5
    lent_us = grant.loan_us
    assert settle(grant, agents_us=600_000).queries_us < -500_000
    assert grant.loan_us <= lent_us


def test_a_long_step_pays_for_the_agents_work_in_it_and_status_counts_its_time(grant):
    grant.settle(Usage(20_000_000, agents_us=400_000), 1, 1, 0)
    assert not grant.loan_us and grant.queries_us > 0 and sum(grant.shares) == pytest.approx(0.02, rel=0.1)


def test_dear_frames_among_cheap_ones_are_held_to_the_budget(grant):
    spent_us = 0
    for _ in range(1000):
        frames_us = 40_000 * grant.regular
        settle(grant, frames_us=frames_us, frame_us=100, watched=1)
        spent_us += frames_us
    assert 0.2 * BUDGET < spent_us / (1000 * STEPS * STEP_US) < BUDGET


@pytest.mark.parametrize("lasting_us", [500, 2000, 20_000])
def test_frames_are_still_kept_where_upkeep_leaves_too_little_for_the_agents_reports(grant, lasting_us):
    period_us, kept, answered = STEPS * STEP_US, [], []
    usage = {"upkeep_us": int(0.035 * period_us), "frames_us": int(0.008 * period_us), "watched": 1, "wanted": 1}
    for _ in range(3000):
        kept.append(grant.lasting_due)
        if grant.lasting_due:
            grant.note_lasting_frame()
        answered.append(max(grant.queries_us, 0))
        settle(grant, **usage, cramped=1, answers_us=answered[-1], lasting_us=lasting_us * kept[-1])
    kept_us, answered_us = sum(kept[-1000:]) * lasting_us, sum(answered[-1000:])
    assert 0 < kept_us < answered_us and 0.035 + 0.008 + (kept_us + answered_us) / (1000 * period_us) < BUDGET


def test_spare_frames_do_not_keep_queries_in_debt_where_upkeep_leaves_little():
    grant, frames = Grant(0.05), 0
    grant.queries_us = -4000
    for _ in range(20):
        kept, frames = grant.lasting_due, frames + grant.lasting_due
        if kept:
            grant.note_lasting_frame()
        usage = Usage(250_000, 8000, 900, 1100, lasting_us=1000 * kept, watched=1, wanted=1, cramped=1)
        grant.settle(usage, 20, 5, 1)
    assert frames >= 10 and grant.queries_us > 0

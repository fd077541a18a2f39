"""Short steps whose reductions carry no ballot, on one rank and a clock that the test moves."""

import numpy as np
import pytest

import livesteer
from livesteer.budget import cores
from livesteer.budget.controller import Controller
from livesteer.frames import control
from livesteer.frames.board import Board
from tests.support.rank.boundary.quiet import (
    SHAPE,
    run,  # noqa: F401
)

# ruff: noqa: F811


@pytest.fixture
def periods(run, monkeypatch):
    settled, settle = [], Controller.settle
    monkeypatch.setattr(Controller, "settle", lambda self, *it: (settled.append(it[0]), settle(self, *it)))
    return settled


@pytest.mark.parametrize("trials", [1, 3])
def test_most_reductions_are_short_and_frames_still_stay_fresh(run, trials):
    run.widths.clear()
    for _ in range(200):
        run.advance(trials=trials)
        frame = run.newest()
        assert run.step - frame.mark.step <= (0.05 + 0.02) / 0.004
        assert (frame.pieces("water#0").parts[0].fields["level"] == frame.mark.step).all()
    assert run.widths.count(4) >= 0.74 * len(run.widths)  # a ballot comes at least every 20 ms
    assert max(run.widths) > 4


def test_a_command_applies_within_two_steps_and_the_gap_between_ballots_wherever_in_a_period_it_arrives(run):
    for gain in range(1, 30):
        run.stage(float(gain))
        for _ in range(2 + round(0.02 / 0.004)):
            run.advance()
        assert run.knobs["gain"] == gain
        for _ in range(gain):
            run.advance()
    assert run.newest().mark.index == 29


@pytest.mark.parametrize("trials", [1, 0])
@pytest.mark.parametrize("step_s", [0.007, 0.025, 0.1])
def test_each_period_is_settled_with_its_own_steps(run, periods, step_s, trials):
    for _ in range(1000):
        run.advance(step_s, trials)
    assert len(periods) >= 10
    for reading in periods[3:]:
        assert round(reading.elapsed_s / step_s - sum(reading.spent) / step_s) == pytest.approx(reading.steps, rel=0.03)


@pytest.mark.parametrize("agrees", [1, 2, 3])
def test_an_agree_between_apply_and_publish_delays_no_news_and_shows_nothing_unbound(run, agrees):
    for gain in range(300):
        if gain % 17 == 0:
            run.stage(float(gain))
        run.advance(0.001 * (1 + gain % 3), agrees_after=agrees)
        frame = run.newest()
        assert run.frames.least(control.APPLIED) == run.steering.index
        assert run.step - frame.mark.step <= 25
        assert (frame.pieces("water#0").parts[0].fields["level"] == frame.mark.step).all()
    assert run.steering.index == run.index


def test_the_steps_until_a_later_publish_are_not_charged_to_commands(run, periods):
    for gain in range(1, 30):
        for _ in range(gain):
            run.advance()
        run.stage(float(gain))
        while run.knobs["gain"] != gain:
            run.advance(publishes=False)
        run.advance()
    assert max(reading.spent.commands for reading in periods) < 0.002


def test_every_step_shows_the_agent_that_the_run_has_not_stalled(run):
    for _ in range(20):
        before = run.frames.least(control.BALLOTS)
        run.advance()
        assert run.frames.least(control.BALLOTS) > before


def test_steps_that_suddenly_grow_long_are_all_kept(run):
    for _ in range(2):
        run.advance(1.0)
    for _ in range(5):
        run.advance(1.0)
        assert run.newest().mark.step == run.step


def test_ranks_at_different_steps_are_found_at_the_next_ballot(run):
    run.minimum = lambda values: len(values) > 4 and np.put(values, 3, values[3] - (1 << 16))
    with pytest.raises(livesteer.UsageError, match="ranks gave apply steps from"):
        for _ in range(10):
            run.advance()


def test_an_array_that_no_frame_saw_is_lent_again_only_in_its_own_form(run):
    steering, first = run.steering, run.steering.empty(SHAPE)
    steering.release(first)
    steering.release(first)
    again, other = steering.empty(SHAPE), steering.empty(SHAPE)
    assert np.shares_memory(first, again) and again is not first
    assert not np.shares_memory(again, other)
    steering.release(again)
    assert steering.empty(SHAPE, np.float32).dtype == np.float32
    steering.release(other)
    assert steering.empty((2, 8)).shape == (2, 8)


def test_a_bindings_own_time_is_charged_as_upkeep_apart_from_starting_up(run, periods):
    def upkeep_share():
        for _ in range(4000):
            run.advance()
        return sum(it.spent.upkeep for it in periods[-5:]) / sum(it.elapsed_s for it in periods[-5:])

    plain = upkeep_share()
    run.steering.charge_binding(lambda: 1000 + 0.01 * run.now)
    assert upkeep_share() - plain == pytest.approx(0.01, abs=0.002)


def test_with_no_reduction_waits_after_commands_count_as_theirs_and_leave_ballots_as_they_are(run, periods):
    ballots, meetings = [], []

    def minimum(values):
        if len(values) > 40:
            ballots.append(run.step)
        else:  # the ranks compare a batch's outcomes
            meetings.append(run.step)
            run.now += 0.005

    run.minimum = minimum
    for _ in range(200):
        run.advance(0.04, trials=0)
    ballots.clear()
    for gain in range(300):
        if gain % 10 == 0:
            run.stage(float(gain))
        run.advance(0.04, trials=0)
    assert len(ballots) == 300 and run.knobs["gain"] == 290
    assert sum(it.spent.meetings for it in periods) == pytest.approx(0.005 * len(meetings), rel=0.1)


def test_no_time_passes_and_nothing_is_counted_while_the_clock_is_stopped(run, periods):
    table = Board(run.cluster.node_dir("n"), 1, 1).cores
    for _ in range(300):
        run.advance(0.025)
        run.steering.stop_clock()
        run.now += 1.0
        table[cores.ELSEWHERE] += 0.5
        table[cores.QUERIES] += 0.5
        run.steering._publisher.lending_s += 0.5
        run.steering.stop_clock()
        run.steering.start_clock()
    assert sum(it.elapsed_s for it in periods) == pytest.approx(300 * 0.025, rel=0.06)
    assert not any(it.spent.agents > 1e-9 for it in periods)
    assert sum(it.spent.upkeep for it in periods) < 0.5

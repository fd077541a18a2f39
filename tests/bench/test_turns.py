"""The arithmetic of turns, on made-up step logs whose true overhead is known."""

import numpy as np
import pytest

from bench.overhead import Turns, added_time, turn_means
from bench.waits import Steps
from bench.workload import Grid, Load, Order, Schedule
from saltmarsh.turns import Timetable, Turn

TURNS = Turns.fitted(0.1, 20)


def logged(added, noise=0.0, seed=0):
    """Regrids are dear, the machine slows steadily, and the step after each switch is much slower."""
    random, times, flags = np.random.default_rng(seed), [0.0], [1]
    speeds = 1 + noise * random.normal(size=30)
    while (now := times[-1]) < TURNS.length_s:
        turn = int(now // TURNS.turn_s)
        flags.append(1 - turn % 2)
        step_s = 0.09 * (1 + 0.4 * (len(times) % 4 == 0)) * (1 + now / 3000) * speeds[turn]
        times.append(now + step_s * (1 + added * flags[-1]) + 0.04 * (flags[-1] != flags[-2]))
    return Steps(np.arange(len(times)), np.array(times), np.zeros(len(times)), np.array(flags))


def figure(steps):
    return added_time(turn_means(steps, 4, TURNS.spans(0.0), steered=True))


@pytest.mark.parametrize("added", [0.0, 0.05])
def test_drift_regrids_and_the_switch_cancel(added):
    assert figure(logged(added))["added"] == pytest.approx(added * 100, abs=0.1)


def test_the_interval_holds_the_truth_about_95_times_in_100():
    rows = [figure(logged(0.05, 0.03, seed)) for seed in range(300)]
    assert 0.92 < np.mean([abs(row["added"] - 5) <= row["within"] for row in rows]) < 0.99


def test_a_turn_with_nothing_to_time_is_counted_as_lost():
    means = turn_means(logged(0.05), 4, TURNS.spans(0.0), steered=True)
    means[4] = np.nan
    assert added_time(means)["turns_lost"] == 2
    with pytest.raises(ValueError, match="too few turns"):
        added_time(np.full(17, np.nan))


def test_a_run_that_never_switched_gives_no_figure():
    steps = logged(0.0)
    steps.steered[:] = 1
    with pytest.raises(ValueError, match="did not switch"):
        figure(steps)


def test_the_solver_takes_its_turns_from_any_origin():
    origin = 1_799_213_456.789
    timetable = Timetable(TURNS.seconds_from(origin))
    for number, span in enumerate(TURNS.spans(origin)):
        assert {timetable.turn_at(moment) for moment in span} == {Turn.STEERED if number % 2 else Turn.BARE}


def test_the_load_keeps_to_steered_turns_and_refines_only_if_asked():
    grid, load = Grid((0.0, 0.0, 12000.0, 8000.0), (384, 256)), Load(1, 16, 2, turn_s=3, rest_s=1, refine=False)
    timed = [pair for client in range(40) for pair in Schedule(load, grid, client).requests()]
    assert max(at % 6 for at, _ in timed) < 2
    assert {at // 6 for at, _ in timed} == set(range(9))
    assert {what.kind for _, what in timed if isinstance(what, Order)} == {"add", "set", "breach"}

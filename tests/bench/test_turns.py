"""The arithmetic of turns, on made-up step logs whose true overhead is known."""

import numpy as np
import pytest

from bench.cycles import added_time, check_turns, kept_cycles
from bench.turns import Plan
from bench.waits import Steps
from bench.workload import Grid, Order, Schedule

PLAN = Plan(1, 4, turns=8, lead_in=1).fitted(50)


def logged(added, noise=0.0, seed=0):
    """Regrids are dear, the machine slows steadily, and the first half second after each switch is twice as slow."""
    random, times, steered, switched = np.random.default_rng(seed), [0.0], True, 0.0
    speeds = 1 + noise * random.normal(size=30)
    while (now := times[-1]) < 20 * PLAN.turn_s:
        turn = int(now // PLAN.turn_s)
        if (len(times) - 1) % 4 == 0 and steered != (turn % 2 == 0):
            steered, switched = not steered, now
        step_s = 0.04 * (1 + (len(times) % 4 == 0)) * (1 + now / 300) * speeds[turn]
        times.append(now + step_s * (1 + added * steered) * (1 + (steered and now < switched + 0.5)))
    return Steps(np.arange(len(times)), np.array(times), np.zeros(len(times)))


def turns_of(steps):
    return [kept_cycles(steps, 4, *PLAN.span(0.0, turn), PLAN.settle_s) for turn in range(1, 18)]


@pytest.mark.parametrize("added", [0.0, 0.05])
def test_drift_regrids_and_the_switch_cancel(added):
    assert added_time(turns_of(logged(added)))["added"] == pytest.approx(added * 100, abs=0.05)


def test_the_interval_holds_the_truth_about_95_times_in_100():
    rows = [added_time(turns_of(logged(0.05, 0.03, seed))) for seed in range(300)]
    assert 0.92 < np.mean([abs(row["added"] - 5) <= row["within"] for row in rows]) < 0.99


def test_a_turn_with_nothing_to_time_is_counted_as_lost():
    turns = turns_of(logged(0.05))
    turns[4] = None
    assert added_time(turns)["turns_lost"] == 2
    with pytest.raises(ValueError, match="--turn longer"):
        added_time([None] * 17)


def test_a_run_that_never_switched_gives_no_figure():
    steps = logged(0.0)
    steps.steered = np.ones(len(steps.step))
    check_turns(steps, turns_of(steps)[1::2], steered=True)
    with pytest.raises(ValueError, match="not bare"):
        check_turns(steps, turns_of(steps)[::2], steered=False)


def test_the_load_keeps_to_steered_turns_and_refines_only_if_asked():
    grid = Grid((0.0, 0.0, 12000.0, 8000.0), (384, 256))
    timed = [pair for client in range(40) for pair in Schedule(PLAN.load("standard"), grid, client).requests()]
    assert max(at % (2 * PLAN.turn_s) for at, _ in timed) < PLAN.turn_s - PLAN.rest_s
    assert {at // (2 * PLAN.turn_s) for at, _ in timed} == set(range(9))
    assert {what.kind for _, what in timed if isinstance(what, Order)} == {"add", "set", "breach"}

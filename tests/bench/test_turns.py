"""The arithmetic of turns, on made-up step logs whose true overhead is known, and the two ends of a switch."""

import asyncio
import math
import time
from itertools import groupby
from unittest.mock import Mock

import numpy as np
import pytest

from bench.gatherer import Gatherer
from bench.overhead import added_time
from bench.phases import service, without_bare_turns
from bench.record import Asked, Header, Planned, Record
from bench.turns import Follower, LoadClock, Plan, Switch, TurnTaker, following
from bench.waits import Steps
from bench.workload import Grid, Load, Question


def logged(added, left_over=0.0, noise=0.0, seed=0):
    """Regrids are slow, and the machine's speed drifts. Of what a steered step costs, a share falls in the next."""
    random, steered = np.random.default_rng(seed), np.array([True, *Plan(seed, 1200, 4).order()])
    step = np.arange(len(steered))
    took_s = 0.09 * (1 + 0.4 * (step % 4 == 0)) * (1 + 0.1 * np.sin(step / 200)) * random.normal(1, noise, len(step))
    took_s += 0.099 * added * ((1 - left_over) * steered + left_over * np.roll(steered, 1))
    switches = [Switch(it, steered[it], 0.0) for it in np.flatnonzero(np.diff(steered)) + 1]
    return added_time(Steps(step, took_s.cumsum(), np.zeros(len(step))), switches, 4, 0, len(step))


@pytest.mark.parametrize("added", [0.0, 0.05])
@pytest.mark.parametrize("left_over", [0.0, 1.0])
def test_drift_and_regrids_cancel_and_left_over_work_counts(added, left_over):
    assert logged(added, left_over)["added"] == pytest.approx(added * 100, abs=0.1)


def test_the_interval_holds_the_truth_about_95_times_in_100():
    rows = [logged(0.05, noise=0.05, seed=seed) for seed in range(300)]
    assert 0.92 < np.mean([abs(row["added"] - 5) <= row["within"] for row in rows]) < 0.99


def test_a_run_that_never_switched_gives_no_figure():
    with pytest.raises(ValueError, match="too few turns"):
        added_time(Steps(np.arange(99), np.arange(99.0), np.zeros(99)), [Switch(0, True, 0.0)], 4, 0, 99)


@pytest.mark.parametrize("control", [False, True])
def test_the_load_hears_of_each_turn_and_the_budget_stops_in_bare_ones(control):
    plan, steering, steers = Plan(7, 60, 4, control), Mock(**{"_boundary.plain_steps": 0}), []
    with following() as follower:
        taker = TurnTaker(follower.address, Mock(rank=0))
        for step in range(100, 170):
            taker.passed(step, plan._asdict(), steering)
            steers.append(taker.steers)
        order = [*plan.order(), *[True] * 10]
        turns = [list(steps) for _, steps in groupby(range(101, 171), lambda step: order[step - 101])]
        while len(follower.switches) <= len(turns):
            time.sleep(0.01)
    assert [it[:2] for it in follower.switches[1:]] == [(it[0], order[it[0] - 101]) for it in turns]
    assert steers == ([False] * 60 + [True] * 10 if control else order)
    assert steering.stop_clock.call_count == steers.count(False)
    assert steering.start_clock.call_count == (1 if control else len(turns) // 2)


def test_the_load_hears_what_share_of_a_plans_steered_steps_were_native():
    plan, steering, native = Plan(7, 60, 4), Mock(**{"_boundary.plain_steps": 1000}), []
    with following() as follower:
        taker = TurnTaker(follower.address, Mock(rank=0))
        for step in range(100, 161):
            if taker.steers:
                native.append(step % 3 > 0)
                steering._boundary.plain_steps += native[-1]
            taker.passed(step, plan._asdict(), steering)
        follower.ended.get(timeout=60)
    assert follower.native_share == pytest.approx(np.mean(native[1:])) and 0.5 < follower.native_share < 0.9


async def test_nothing_is_due_in_a_bare_turn():
    clock = LoadClock()
    clock.follow(Switch(1, False, 0.0))
    reading = clock.now() + 0.001
    waiting = asyncio.create_task(clock.until(reading))
    await asyncio.sleep(0.05)
    assert not waiting.done()
    clock.follow(Switch(5, True, 0.05))
    assert await waiting == reading + 0.05


@pytest.mark.parametrize(
    ("done", "step", "wait_ms"),
    [(12.5, 2, 600), (17.1, 7, 1200), (18.2, 2, math.inf)],
    ids=["answered in the bare turn", "answered after it", "stale"],
)
def test_only_whole_bare_turns_are_cut_from_a_wait(done, step, wait_ms):
    follower = Follower()
    follower.hear(Switch(3, False, 0.0), 12.0)
    follower.hear(Switch(7, True, 4.0), 16.0)
    header = Header(Load(0, duration_s=5, warm_up_s=0), Grid((0, 0, 1, 1), (1, 1)), 10.0)
    asked = Asked(0, Question("probe", "level", (0, 0, 1, 1)), 11.9, 11.9, done, step=step)
    record, steps = Record(header, [Planned(1, 0)], [asked]), Steps(np.arange(10), 10 + np.arange(10.0), np.zeros(10))
    row = service(*without_bare_turns(record, steps, follower), header.measured, Gatherer(False))
    assert row["p99"] == pytest.approx(wait_ms)

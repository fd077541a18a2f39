"""Ranks with no reduction of their own, whose steps differ in length."""

from __future__ import annotations

import pytest

from tests.races.support import outcome
from tests.simulator.ranks import StartingComm
from tests.support import unmet
from tests.support.races.drift import APART, Lopsided, Swaying
from tests.support.races.schedules import Timed, actions, run_to, widen_at


def longest_wait_s(world):
    user, waits = world.user("ann").ready(), []
    for _ in range(6):
        outcome(world, sent := user.send(), 100)
        waits.append(sent.confirmed_at - sent.began)
        world.run(20)
    return max(waits)


def test_commands_apply_within_their_timeout_if_one_rank_is_always_the_slowest(boot):
    world = boot(toy=Lopsided, step_s=0.32, unevenness=0, **APART)
    for _ in range(3):  # a hiccup of the other is no reason for long ballots
        thaw = world.freeze("rank1")
        world.run(3)
        thaw()
        world.run(40)
    assert longest_wait_s(world) < 10


BLOCKING = unmet("bug 163: ballots that block must be far apart, or uneven ranks would wait")


@pytest.mark.parametrize(("overlaps", "longest_s"), [(True, 10), (False, 90), pytest.param(False, 10, marks=BLOCKING)])
def test_uneven_ranks_keep_the_budget_and_commands_apply_soon_unless_ballots_block(boot, overlaps, longest_s):
    world = boot(step_s=0.4, unevenness=0.9, overlaps=overlaps, **APART | {"ranks": 4})
    world.run(150)
    assert longest_wait_s(world) < longest_s
    assert world.user("bo").call(lambda run: run.status()).overhead < 0.05


@pytest.mark.parametrize("overlaps", [True, False])
def test_ranks_that_take_turns_to_lag_wait_little_and_status_counts_that(boot, overlaps):
    world = boot(toy=Swaying, step_s=0.02, unevenness=0, overlaps=overlaps, **APART)
    world.run(20)
    began, first, user, claims = world.now, world.job.step, world.user("ann").ready(), []
    for _ in range(30):
        world.run(2)
        claims.append(user.call(lambda run: run.status()).overhead)
    lost = 1 - (world.job.step - first) * 0.0225 / (world.now - began)
    assert sum(claims) / len(claims) == pytest.approx(lost, abs=0.015)
    assert lost < 0.05 or not overlaps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 582: they keep a frame only at each ballot")
def test_replies_are_fresh_while_ranks_drift(boot):
    world = boot(toy=Swaying, step_s=0.02, unevenness=0, **APART)
    user, ages = world.user("ann").ready(), []
    for _ in range(100):
        world.run(0.23)
        step = min([it.step for it in world.job.ranks])
        ages.append(step - user.call(lambda run: run["row"].sum("level")).step)
    assert max(ages) <= 3


class TimedSwaying(Swaying, Timed):
    pass


def test_status_counts_the_waits_of_ranks_that_must_meet_for_a_model_time(boot, monkeypatch):
    monkeypatch.setattr(StartingComm, "independent", False)
    world = boot(toy=TimedSwaying, step_s=0.02, unevenness=0, **APART)
    widen_at(user := world.user("ann").ready(), at_time=1e9)
    world.run(30)
    began, first, claims = world.now, world.job.step, []
    for _ in range(20):
        world.run(2)
        claims.append(user.call(lambda run: run.status()).overhead)
    lost = 1 - (world.job.step - first) * 0.0225 / (world.now - began)
    assert sum(claims) / len(claims) == pytest.approx(lost, abs=0.015)
    assert user.call(lambda run: run.status()).shares["upkeep"] > 0.05


MEETING = unmet("bug 244: ranks meet if their own communicator can't overlap")


@pytest.mark.parametrize("offer", ["independent", "overlaps", pytest.param("one at a time", marks=MEETING)])
def test_a_schedule_for_a_model_time_leaves_ranks_apart_and_runs_at_its_step(boot, monkeypatch, offer):
    monkeypatch.setattr(StartingComm, "independent", offer == "independent")
    world = boot(toy=TimedSwaying, step_s=0.02, unevenness=0, **APART | {"like_mpi": offer != "overlaps"})
    world.run(20)
    user, step = world.user("ann").ready(), world.job.step + 3000
    plan = widen_at(user, at_time=world.job.ranks[0].time_of(step)[0])
    world.run(10)
    began, first = world.now, world.job.step
    world.run(40)
    assert 1 - (world.job.step - first) * 0.0225 / (world.now - began) < 0.05
    world.run(15)
    run_to(world, step + 100)
    assert actions(user) == [(plan.index, "applied", step)]
    assert all((rank.seen[step - 1], rank.seen[step]) == (0, 1) for rank in world.job.ranks)

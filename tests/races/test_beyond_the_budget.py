"""The edges of the 5%, and how soon service comes back within it, on virtual time."""

from __future__ import annotations

import asyncio
from contextlib import suppress

import pytest

from livesteer.model.errors import SteeringError
from tests.races.support import steer
from tests.simulator.toy import Toy
from tests.support import unmet
from tests.support.races.accounts import Binding, allowance_of, share_of_binding
from tests.support.races.commands import Heavy
from tests.support.races.drift import APART, Swaying
from tests.support.races.expensive_commands import SMALL, Toiling, applied, schedule, time_as_cheap

ALONE = {"nodes": 1, "ranks": 1, "stations": 1, "unevenness": 0, "checkpoint_every": 10**6}


def added(world, step_s, seconds):
    began, first = world.now, world.job.step
    world.run(seconds)
    return (world.now - began) / (world.job.step - first) / step_s - 1


@unmet("bugs 165, 166 and 426: what no clock shows, such as cold caches, is not charged")
def test_queries_that_disturb_the_solver_more_than_their_price_are_held_to_the_budget(boot):
    class Disturbed(Toy):
        seen = 0

        def between_steps(self):
            self.process.sleep(2e-4 * (len(replies) - self.seen))
            self.seen = len(replies)

    async def ask():
        while True:
            replies.append(await user.run["row"].sum("level"))

    replies = []
    world = boot(toy=Disturbed, step_s=0.025, **ALONE)
    user = world.user("ann").ready()
    user.process.create_task(ask())
    assert added(world, 0.025, 5) < 0.05


@unmet("bug 157: the solver's own binding is charged, but can't be refused")
def test_a_solver_that_binds_at_every_step_is_within_the_budget(boot):
    assert share_of_binding(boot(toy=type("Eager", (Binding,), {"eager": True}), step_s=0.025, **ALONE), 5) < 0.05


def test_drifting_ranks_whose_ballots_block_are_within_the_budget(boot):
    world = boot(
        toy=type("Quicker", (Swaying,), {"turn_steps": 100}), step_s=0.02, unevenness=0, overlaps=False, **APART
    )
    world.run(20)
    assert added(world, 0.0225, 60) < 0.05


def test_they_are_within_it_if_their_steps_are_short(boot):
    toy = type("Quicker", (Swaying,), {"turn_steps": 150})
    world = boot(toy=toy, step_s=0.008, unevenness=0, overlaps=False, **APART)
    world.run(20)
    assert added(world, 0.009, 25) < 0.05


def write(world, user, cost_s, rate):
    """It doesn't wait for answers. Returns when each command was sent and acked, in a list that grows."""
    acks = []

    async def send():
        began = world.now
        with suppress(SteeringError):
            await user.run["row"].toil(cpu_s=cost_s)
            acks.append((began, world.now))

    def tick():
        user.process.create_task(send())
        user.process.call_later(1 / rate, tick)

    user.ready().process.call_soon(tick)
    return acks


def test_writers_keep_their_rate_within_the_budget_while_the_gateway_is_killed_again_and_again(boot):
    world = boot(toy=Heavy, step_s=0.01, **ALONE)
    world.run(1)
    writers, began = [write(world, world.user(f"writer{number}"), 1e-3, 6) for number in range(4)], world.now
    most = 0.0
    for _ in range(8):
        world.run(2.5)
        most = max(most, allowance_of(world.job.ranks[0]).share)
        world.kill("gateway0")
        world.run(0.5)
        world.start("gateway0")
    world.run(2)
    assert sum(map(len, writers)) > 0.95 * 24 * (world.now - began) and most < 0.05


def test_commands_that_have_piled_up_are_acked_within_a_second_of_the_healing(boot):
    world = boot(toy=Heavy, step_s=0.01, **ALONE)
    steer(world.user("ann"), "row", "toil", cpu_s=1e-3)
    writers = [write(world, world.user(f"writer{number}"), 1e-3, 8) for number in range(4)]
    world.run(3)
    thaw = world.freeze("gateway0")
    world.run(2.5)
    thaw()
    healed_at = world.now
    world.run(10)
    assert max(acked - max(sent, healed_at) for acks in writers for sent, acked in acks) < 1


def test_a_series_of_an_expensive_handler_that_has_never_run_is_within_the_budget(boot):
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": 0.2, "declared_s": None}), **SMALL)
    world.run(1)
    schedule(world.user("ann"), "compute", range(200, 1000, 40))
    world.run(25)
    assert world.job.ranks[0].spent.total() < 0.05 * 25 + 0.2


@pytest.mark.parametrize("has_run", [False, True])
def test_a_series_of_a_handler_far_above_its_price_runs_whole_and_is_charged_to_its_user(boot, has_run):
    world = boot(toy=type("Expensive", (Toiling,), {"cost_s": 0.2}), **SMALL)
    world.run(1)
    user = world.user("ann").ready()
    if has_run:
        time_as_cheap(world, user, "compute")
    schedule(user, "compute", steps := range(200, 1000, 40))
    world.run(26)
    assert list(world.job.ranks[0].spent) == list(steps)
    assert user.call(lambda run: run.status()).held_back["user"] > 0.2 * len(steps) / 0.05 / 2
    assert applied(user, "set", timeout_s=1, gain=2)
    assert [it.status for it in schedule(user, "set", [10**6], gain=3)] == ["applied"]


def test_a_burst_is_spread_after_its_handler_has_grown_expensive(boot):
    world = boot(toy=type("Cheap", (Toiling,), {"cost_s": 1e-5}), **SMALL)
    user = world.user("ann").ready()
    world.run(1)
    assert applied(user, "compute")
    for rank in world.job.ranks:
        rank.cost_s = 0.1
    user.call(lambda run: asyncio.gather(*[run["knobs"].compute() for _ in range(20)], return_exceptions=True))
    world.run(3)
    assert max(world.job.ranks[0].spent.values()) < 0.25
    assert world.job.ranks[0].spent.total() < 1.5  # the rest wait, once the accounts have shown the debt


@unmet("bug 1004: a command applies whole at one step")
def test_no_single_step_is_longer_by_more_than_the_budget(boot):
    world = boot(toy=Toiling, **SMALL)
    applied(world.user("ann").ready(), "wait")
    assert max(world.job.ranks[0].spent.values()) < 0.05 * SMALL["step_s"]

"""More commands than the ranks can apply, on virtual time."""

from __future__ import annotations

import asyncio
from collections import Counter

import pytest

from livesteer.front import tokens
from livesteer.gateway.command_bills import EXPENSIVE_DEPTH_S
from livesteer.model.entries import BACKLOG_MAX, WAIT_FOR_TURN_S
from livesteer.model.errors import Overloaded
from tests.races.support import acked, outcome, steer
from tests.simulator.checks import logged
from tests.simulator.toy import Knobbed
from tests.support import unmet
from tests.support.races.commands import Heavy

COST_S = 2e-4  # the budget pays for about six a step


def storm(user, depth, timeout_s=60.0):
    """Keep `depth` commands unanswered. Returns the counts of how they ended, and a function that stops."""
    ends, going = Counter(), [True]

    async def press():
        while going:
            try:
                await user.run["row"].toil(cpu_s=COST_S, timeout=timeout_s)
                ends["acked"] += 1
            except Overloaded:
                ends["refused"] += 1
                await asyncio.sleep(0.05)

    tasks = [user.ready().process.create_task(press()) for _ in range(depth)]

    def stop():
        going.clear()
        user.world.until(lambda: all(task.done() for task in tasks), "the storm has not ended", 60)
        for task in tasks:
            task.result()

    return ends, stop


@pytest.mark.parametrize(("gateways", "seed"), [(1, 0), (3, 0), (3, 3), (3, 8), (3, 12)])
def test_a_storm_delays_a_modest_client_by_only_a_few_steps(boot, gateways, seed):
    world = boot(seed, toy=Heavy, gateways=gateways)
    modest = world.user("ann").ready()
    storms = [storm(world.user(f"stormer{n}", (n % gateways,)), depth=3 + 5 * n) for n in range(6)]
    world.run(3)
    before = [ends["acked"] for ends, _ in storms]
    for _ in range(10):
        step, sent = world.job.step, modest.send()
        assert outcome(world, sent).step <= step + 5
        assert sent.acked_at - sent.began < world.shape.step_s / 2
        world.run(0.2)
    served = [ends["acked"] - count for (ends, _), count in zip(storms, before, strict=True)]
    assert min(served) > max(served) / (1.5 if gateways == 1 else 3) > 10
    for _, stop in storms:
        stop()


def test_a_user_gets_no_more_commands_by_opening_more_connections(boot):
    world = boot(toy=Heavy)
    lone = storm(world.user("ann", token=tokens.issue(world.folder, "ann", can_steer=True)), depth=30)
    storms = [lone, *(storm(world.user(f"stormer{n}"), depth=30) for n in range(5))]
    world.run(2)
    before = [ends["acked"] for ends, _ in storms]
    world.run(3)
    alone, *others = [ends["acked"] - count for (ends, _), count in zip(storms, before, strict=True)]
    assert 1 / 1.5 < alone / sum(others) < 1.5, (alone, others)
    for _, stop in storms:
        stop()


def test_the_first_user_to_storm_is_not_shut_out_while_later_ones_catch_up(boot):
    world = boot(toy=Heavy)
    first, *later = [world.user(it, token=tokens.issue(world.folder, it, can_steer=True)) for it in "abcdef"]
    storms = [storm(first, depth=10)]
    world.run(1)
    storms += [storm(it, depth=10) for it in later]
    world.run(1)
    before = [ends["acked"] for ends, _ in storms]
    world.run(3)
    served = [ends["acked"] - count for (ends, _), count in zip(storms, before, strict=True)]
    assert min(served) > max(served) / 2 > 10
    for _, stop in storms:
        stop()


def test_stormers_with_short_deadlines_are_refused_and_not_left_in_doubt(boot):
    world = boot(toy=Heavy)
    storms = [storm(world.user(f"stormer{n}"), depth=60, timeout_s=1.0) for n in range(4)]
    world.run(5)
    for _, stop in storms:
        stop()
    ends = sum((ends for ends, _ in storms), Counter())
    assert ends["refused"] > 100 and ends["acked"] == len(logged(world)) > 300


def test_a_pipeline_longer_than_the_logs_backlog_applies_whole_and_in_order(boot):
    world = boot(toy=Knobbed, step_s=1.0, nodes=1, ranks=1, stations=1)
    count = 3 * BACKLOG_MAX

    async def send_all(run):
        tickets = await asyncio.gather(*[run["knobs"].set(gain=number, timeout=50) for number in range(count)])
        return tickets, await tickets[-1].wait(5)

    tickets, last = world.user("ann").call(send_all)
    assert [it.index for it in tickets] == list(range(1, count + 1)) and last.status == "applied"


@pytest.mark.parametrize("timed", [False, True])
@pytest.mark.parametrize("timeout_s", [2.5, pytest.param(0.9, marks=unmet("bug 1522: the stall is not yet known"))])
def test_while_the_step_is_stuck_a_pressing_client_leaves_room_for_others(boot, timed, timeout_s):
    world = boot()
    pressing, modest = world.user("ann").ready(), world.user("bob").ready()
    if timed:
        outcome(world, pressing.send())
        world.run(1)
    thaw = world.freeze("rank0")
    flood = [pressing.send(timeout_s=timeout_s) for _ in range(200 + 3000 * timed)]
    world.run(timeout_s + 0.5)
    count = sum(bool(it.index) for it in flood)
    assert 107 <= count < (len(flood) if timed else 180) and all(it.index for it in flood[:count])
    assert all(isinstance(it.error, Overloaded) for it in flood[count:])
    sent = acked(world, modest.send())
    assert sent.acked_at - sent.began < WAIT_FOR_TURN_S / 10
    thaw()
    outcome(world, sent)


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_silent_station_delays_no_ack_of_clients_that_pipeline_within_the_budget(boot, gateways):
    world = boot(toy=Heavy, nodes=4, step_s=0.025, gateways=gateways)
    users, waits = [world.user(f"writer{n}", (n % gateways,)).ready() for n in range(4)], []

    async def write(user):
        began = world.now
        await user.run["row"].toil(cpu_s=COST_S, timeout=0.6)
        waits.append(world.now - began)

    for turn in range(96):  # 160 commands a second, which take three quarters of the income
        user = users[turn % 4]
        for _ in range(5):
            user.process.create_task(write(user))
        world.run(1 / 32)
        if turn == 32:
            world.freeze("station0")
    assert len(waits) == 480 and max(waits) < WAIT_FOR_TURN_S / 10


def test_with_long_steps_two_rare_costs_hold_up_no_later_command(boot):
    world = boot(toy=Heavy, step_s=0.35)
    user = world.user("ann").ready()
    for _ in range(2):
        steer(user, "row", "toil", cpu_s=0.3)
        world.run(1.5)
    for _ in range(4):
        step, burst = world.job.step, [user.send(), user.send()]
        assert all(outcome(world, sent).step <= step + 2 for sent in burst)
        assert all(sent.acked_at - sent.began < WAIT_FOR_TURN_S / 10 for sent in burst)


def test_with_long_steps_expensive_commands_are_still_held_to_the_budget(boot):
    world = boot(toy=Heavy, step_s=0.35)
    user, began, count = world.user("ann").ready(), world.now, 40
    for _ in range(count):
        steer(user, "row", "toil", cpu_s=0.05, timeout=30)
    assert count * 0.05 < world.cluster.budget * (world.now - began + EXPENSIVE_DEPTH_S)

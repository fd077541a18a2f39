"""Requests that are old, or about old commands."""

import asyncio
from contextlib import nullcontext

import pytest

from livesteer import Unauthorized
from livesteer.gateway import Caller
from livesteer.log import history
from livesteer.log.memory import MemoryStore
from livesteer.wire import api
from tests.races.support import acked, outcome


@pytest.mark.parametrize("earlier", [0, 2])
def test_a_budget_that_a_paused_gateway_held_does_not_undo_a_later_one(boot, earlier):
    world = boot(gateways=3)
    user = world.owner()
    for _ in range(earlier):
        user.call(lambda run: run.set_budget(0.05))
    world.run(3)
    name = user.call(lambda run: run.status()).gateway
    thaw = world.freeze(name)
    for budget in (0.5, 0.05):
        user.call(lambda run, budget=budget: run.set_budget(budget))
    thaw()
    world.run(5)
    assert [world.roles[f"gateway{number}"].log.budget for number in range(3)] == [0.05] * 3


def test_anybody_who_steers_may_raise_the_budget_and_only_the_owner_may_lower_it(boot):
    world = boot(gateways=3)
    owner, bo = world.owner((0,)), world.user("bo", (1,)).ready()
    for user, budget, is_taken in [(bo, 0.01, False), (bo, 0.1, True), (owner, 0.3, True), (bo, 0.2, False)]:
        with nullcontext() if is_taken else pytest.raises(Unauthorized, match="lower the budget"):
            user.call(lambda run, budget=budget: run.set_budget(budget))
    assert owner.call(lambda run: run.status()).budget == 0.3
    owner.call(lambda run: run.set_budget(0.01))


def test_a_budget_with_no_number_is_dropped_once_its_sender_has_gone(boot):
    world = boot()
    gateway, answers, callers = world.roles["gateway0"], [], [Caller("ann", True) for _ in range(2)]

    async def ask():
        for caller, budget in zip(callers, (0.2, 0.5), strict=True):
            gateway.handle(caller, api.SetBudget(0, budget), answers.append)
        await asyncio.sleep(0)
        callers[1].gone = True

    world.processes["gateway0"].create_task(ask())
    world.until(lambda: len(answers) == 2, "there is no answer")
    assert gateway.log.budget == 0.2


def test_old_commands_are_looked_up_one_at_a_time_and_callers_take_turns(boot, monkeypatch):
    monkeypatch.setattr(history, "CACHED_MAX", 4)
    world = boot()
    ann, bob = world.user("ann").ready(), world.user("bob").ready()
    for _ in range(60):
        last = acked(world, ann.send())
    outcome(world, last)
    read, reading, counts, answered = MemoryStore.read, [0], [], []

    async def counted(store, *args):
        reading[0] += 1
        counts.append(reading[0])
        try:
            return await read(store, *args)
        finally:
            reading[0] -= 1

    async def ask(user, index):
        assert (await user.run.outcome(index)).index == index
        answered.append(user)

    monkeypatch.setattr(MemoryStore, "read", counted)
    for user, indices in ((ann, range(1, 51)), (bob, [7])):
        for index in indices:
            user.process.create_task(ask(user, index))
    world.until(lambda: len(answered) == 51, "some waits have no answer")
    assert max(counts) == 1 and len(counts) < 10 and answered.index(bob) < 25

"""A gateway that has read no log and heard no rank doesn't guess the budget."""

import asyncio
from unittest.mock import patch

from livesteer.log import CommandLog
from livesteer.log.memory import MemoryStore
from livesteer.model.errors import Unavailable


def test_the_status_has_the_confirmed_budget_or_none(boot):
    world, has_quorum = boot(gateways=3), []
    world.owner((0,)).call(lambda run: run.set_budget(0.2))

    async def vet():
        await asyncio.sleep(0.01)
        if not has_quorum:
            raise Unavailable("no quorum")

    async def open_later(process, number):
        store = MemoryStore(world.disk, lambda: 1e-3)
        store.shared = True
        return CommandLog.open_later(store, world.cluster.run_id, number, "no quorum", vet)

    thaws = [world.freeze(f"station{number}") for number in range(2)]
    world.kill("gateway0")
    with patch.object(world, "_open_log", open_later):
        world.start("gateway0")
        world.run(0.5)
    gateway = world.roles["gateway0"]

    async def budget():
        return gateway.status().budget

    def shown():
        task = world.processes["gateway0"].create_task(budget())
        world.until(task.done, "there is no status")
        return task.result()

    assert shown() is None
    has_quorum.append(True)
    world.run(1)
    assert shown() == 0.2
    for thaw in thaws:
        thaw()

"""Sequences of faults that chance alone would hardly ever put together."""

from __future__ import annotations

from tests.simulator.users import Sent
from tests.simulator.world import World


def split_history(world: World, name: str = "latecomer") -> tuple[Sent, Sent | None]:
    """Stage one command on node0 and, after a rollback of the lone log, another at the same index on the rest.

    The ranks are held meanwhile, or they would relay the first. It needs a connected user, and returns both commands.
    """
    others = [role for role in world.names if role != "agent0"]
    thaws = [world.freeze(rank.process.name) for rank in world.job.ranks]
    thaws += [world.freeze(role) for role in others if role.startswith("agent")]
    position = len(world.disk.records)
    first = world.users[0].send()
    world.run(0.3)
    thaws.append(world.cut("node0"))
    for role in others:
        world.kill(role)
    world.roll_back(position)
    thaws += [world.cut(user.name) for user in world.users]  # they would tell the gateway of their acks
    for role in others:
        world.start(role)
    latecomer = world.user(name)
    world.scheduler.run(3, lambda: latecomer.run)
    second = latecomer.send() if latecomer.run else None
    world.run(0.3)
    for thaw in thaws:
        thaw()
    return first, second

"""Moves that several races share."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from livesteer.agent.answers import Answerer
from livesteer.model.entries import Outcome
from livesteer.model.view import Abort
from livesteer.wire import tree
from tests.simulator.seams import watch
from tests.simulator.users import Asked, Sent, User
from tests.simulator.world import World


def acked(world: World, sent: Sent) -> Sent:
    world.until(lambda: sent.index, f"command {sent.number} has no ack")
    return sent


def outcome(world: World, sent: Sent, timeout_s: float = 20.0) -> Outcome:
    world.until(lambda: sent.outcome, f"command {sent.number} has no outcome", timeout_s)
    return sent.outcome


def answered(world: World, asked: Asked) -> Asked:
    world.until(lambda: asked.finished, "the query has not ended")
    return asked


def losing(world: World, when: Callable[[tree.Batch], bool]) -> Any:
    """A patch by which agent1 finds a frame overwritten, for the batches that `when` picks."""

    def lose(answerer: Answerer, batch: tree.Batch) -> None:
        if answerer is world.roles["agent1"].answerer and when(batch):
            raise Abort

    return watch(Answerer, "frame_of", before=lose)


def steer(user: User, name: str, command: str, **args: Any) -> Outcome:
    """Send any command, and wait for its outcome."""

    async def act(run: Any) -> Outcome:
        return await (await run[name].command(command, **args)).wait()

    return user.call(act)


def objects(user: User) -> set[str]:
    return set(user.call(lambda run: run.objects()))


def restart_ranks(world: World, *args: Any, **options: Any) -> None:
    """Kill the ranks with their agents, so that nothing remembers the attempt, and start the next."""
    agents = [name for name in world.names if name.startswith("agent")]
    world.job.kill()
    for name in agents:
        world.kill(name)
    job = world.launch(*args, **options)
    world.until(lambda: job.attempt or job.refusal, "the ranks have not started")
    for name in agents:
        world.start(name)

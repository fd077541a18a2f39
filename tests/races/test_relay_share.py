"""While an agent is silent, relays are paid for from the account of the commands that they bring."""

from statistics import median
from typing import Any

from livesteer.rank.boundary.ballot import Ballot
from livesteer.rank.commands.applier import Applier
from tests.simulator.seams import watch
from tests.simulator.toy import Knobbed
from tests.simulator.world import Shape, World

SECONDS = 12


def trial(collective_s: float, cpu_s: float, rate: int) -> tuple[list[float], float]:
    """The waits of commands, and the share that was added to the step. Each relay and command takes `cpu_s`."""
    waits = []

    def spend(*_: Any) -> None:
        world.scheduler.running.cpu_s += cpu_s

    async def steer(run: Any) -> None:
        began = world.now
        await (await run["knobs"].set(gain=2.0, timeout=60)).wait(60)
        waits.append(world.now - began)

    def step_s(seconds: int, rate: int) -> float:
        began, first = world.now, world.job.step
        for _ in range(seconds * rate):
            user.process.create_task(steer(user.run))
            world.run(1 / rate)
        return (world.now - began) / (world.job.step - first)

    shape = Shape(1, 1, 4, 4, step_s=0.01, collective_s=collective_s, toy=Knobbed, checkpoint_every=1 << 30)
    with World(shape, 1) as world, watch(Applier, "run", before=spend), watch(Ballot, "relay", before=spend):
        world.boot()
        user = world.user("ann").ready()
        quiet_s = step_s(5, 1)
        thaw = world.freeze("agent1")
        added = step_s(SECONDS, rate) / quiet_s - 1
        thaw()
        world.run(30)
    return waits, added


def test_relays_leave_enough_for_the_commands_themselves():
    waits, added = trial(collective_s=1e-3, cpu_s=4e-4, rate=36)
    assert len(waits) > 36 * SECONDS
    assert median(waits) < 0.3 and max(waits) < 1.0
    assert added < 0.05

"""Relays and the commands that they bring share one account: `python -m experiments.relay.share`.

The real roles run in the simulator, with 10 ms steps and one agent frozen.
"""

from __future__ import annotations

from itertools import product
from typing import Any

import numpy as np

from livesteer.rank.applier import Applier
from livesteer.rank.ballot import Ballot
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


if __name__ == "__main__":
    for collective_ms, cpu_ms, rate in product((0.3, 1, 3), (0.1, 0.4), (4, 36)):
        waits, added = trial(collective_ms / 1e3, cpu_ms / 1e3, rate)
        median_s, worst_s = np.percentile(waits, [50, 100])
        print(f"{collective_ms} ms a collective, {cpu_ms} ms of CPU, {rate} a second:", end=" ")
        print(f"median {median_s:.2f} s, worst {worst_s:.2f} s, {added:+.1%}")

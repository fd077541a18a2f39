"""The case being measured, and the clients that load it. They run unchanged in real and in virtual time."""

from __future__ import annotations

import asyncio
import contextlib
from random import Random
from typing import NamedTuple

import numpy as np

from livesteer import aio
from livesteer.model.errors import SteeringError

STEP_S = 0.025
CLIENTS = 4
TIMED_PER_S = 20  # the rest of a storm is only acked
NETWORKS = {"fast": 5e-5, "slow": 2.4e-3}  # what each collective takes


class Case(NamedTuple):
    policy: str
    network: str
    rate: int  # commands a second
    dead: str  # an agent's name, or empty
    seconds: float


class Figures(NamedTuple):
    step_ms: float
    cpu_ms: float  # of rank 0, in a step; all of it is steering or the communicator
    relays_per_step: float
    acked_per_s: float
    latencies_ms: list[float]  # from sending to hearing "applied"; infinite if that never came

    def percentile(self, percent: float) -> float:
        return float(np.percentile(self.latencies_ms or [np.nan], percent, method="higher"))


async def drive(runs: list[aio.Run], case: Case, random: Random) -> tuple[int, list[float]]:
    """Send commands at random times, whatever the answers. Returns the number acked, and the latencies."""
    clock, latencies, acked = asyncio.get_running_loop().time, [], 0

    async def send(timed: bool) -> None:
        nonlocal acked
        began, took_s = clock(), np.inf
        with contextlib.suppress(SteeringError):
            ticket = await random.choice(runs)["knobs"].set(gain=random.random(), timeout=2)
            acked += 1
            if timed:
                await ticket.wait(2)
                took_s = clock() - began
        if timed:
            latencies.append(1e3 * took_s)

    due = began = clock()
    async with asyncio.TaskGroup() as group:
        while case.rate and (due := due + random.expovariate(case.rate)) < began + case.seconds:
            await asyncio.sleep(due - clock())
            group.create_task(send(random.random() < TIMED_PER_S / case.rate))
        await asyncio.sleep(began + case.seconds - clock())
    return acked, latencies

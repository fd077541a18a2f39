"""How many small writes Saltmarsh takes: `python -m experiments.speed.write_rates 200 2000 schedules`.

Each number is a rate of adds to boxes of 100 m, sent open loop by eight clients for 10 s. Two MPI ranks with 488
patches each have a core each, and all else shares the other cores. A refusal is an infinite wait.
"""

from __future__ import annotations

import asyncio
import math
import os
import random
import sys
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

import livesteer
from bench.fairness import _plan_and_cancel
from livesteer.launch import LocalCluster

RANKS, CLIENTS, SECONDS = int(os.environ.get("RANKS", "2")), 8, 10


async def write(run: Any, due: float) -> tuple[float, float]:
    """Returns the waits for the ack and for the outcome."""
    acked, x, y = math.inf, random.uniform(0, 3000), random.uniform(0, 3000)
    with suppress(livesteer.SteeringError):
        ticket = await run["water"].add("inflow", 0.01, region=(x, y, x + 100, y + 100), timeout=3)
        acked = time.monotonic() - due
        await ticket.wait()
        return acked, time.monotonic() - due
    return acked, math.inf


async def press(connection: Path, load: str) -> str:
    async with AsyncExitStack() as stack:
        runs = [await stack.enter_async_context(livesteer.aio.connect(connection)) for _ in range(CLIENTS)]
        await write(runs[0], 0.0)
        await asyncio.sleep(3)
        if load == "schedules":
            return await _plan_and_cancel(runs[0])
        before = await runs[0].status()
        due, tasks = time.monotonic(), []
        for _ in range(SECONDS * int(load)):
            due += random.expovariate(int(load))
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            tasks.append(asyncio.create_task(write(random.choice(runs), due)))
        status = await runs[0].status()
        waits = 1e3 * np.array(await asyncio.gather(*tasks))
    (ack, confirmed), (ack_p99, confirmed_p99) = np.quantile(waits, [0.5, 0.99], axis=0, method="higher")
    return (
        f"{load} a second: {np.isfinite(waits[:, 1]).mean():.1%} served; acks {ack:.0f}/{ack_p99:.0f} ms, outcomes "
        f"{confirmed:.0f}/{confirmed_p99:.0f} ms; steps of {1e3 * before.step_s:.0f} ms and then "
        f"{1e3 * status.step_s:.0f}, status {status.overhead:.1%}: "
        + ", ".join(f"{name} {100 * share:.1f}" for name, share in status.shares.items())
    )


def main(*loads: str) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[RANKS:])
    options = ["--steps", "0", "--patches", str(488 * RANKS), "--work", "4", "--frames", "copied"]
    options += ["--pin", ",".join(map(str, cores[:RANKS]))]
    command = ["mpiexec", "-n", str(RANKS), sys.executable, "-m", "saltmarsh", *options]
    with (
        tempfile.TemporaryDirectory() as name,
        LocalCluster(Path(name), command=command, nodes=1, ranks=RANKS),
    ):
        for load in loads:
            print(uvloop.run(press(Path(name, "connection.json"), load)))


if __name__ == "__main__":
    main(*sys.argv[1:])

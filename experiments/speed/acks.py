"""How long commands wait for their acks and outcomes: `python -m experiments.speed.acks --help`.

It also runs at 61162b4. Two ranks get the last two cores. The disk's sync is timed beside the log, in the same
seconds. With `--kill`, that process is killed every 3 s, and the slowest command and query after each kill are shown.
"""

from __future__ import annotations

import asyncio
import os
import random
import tempfile
import time
from pathlib import Path
from typing import Any

import click
import numpy as np

import livesteer.aio
from livesteer.launch import LocalCluster, Pins


def spread(waits: list[float]) -> str:
    return " / ".join(f"{it * 1e3:.1f}" for it in np.percentile(waits, [50, 90, 99], method="higher"))


def sync_s(file: int) -> float:
    began = time.perf_counter()
    os.write(file, bytes(4096))
    os.fdatasync(file)
    return time.perf_counter() - began


async def measure(cluster: LocalCluster, rate: float, seconds: float, kill: str) -> None:
    acks, outcomes, queries, syncs, kills, clock = [], [], [], [], [], time.perf_counter
    file = os.open(cluster.folder / "synced", os.O_WRONLY | os.O_CREAT)

    async def command(run: Any) -> None:
        x, y, began = random.uniform(0, 11000), random.uniform(0, 7000), clock()
        ticket = await run["water"].add("inflow", 0.01, region=(x, y, x + 500, y + 500))
        acks.append(clock() - began)
        await ticket.wait()
        outcomes.append((began, clock() - began))
        if random.random() < 0.3:
            syncs.append(await asyncio.to_thread(sync_s, file))

    async def query(run: Any) -> None:
        began = clock()
        await run["water"].probe("level", (6000, 4000))
        queries.append((began, clock() - began))

    async with livesteer.aio.connect(cluster.folder) as run, asyncio.TaskGroup() as tasks:
        await query(run)
        await asyncio.sleep(2)
        started = clock()
        while clock() < started + seconds:
            await asyncio.sleep(random.expovariate(rate))
            tasks.create_task(command(run))
            if kill:
                tasks.create_task(query(run))
            if kill and clock() > started + 3 * len(kills) + 1:
                kills.append(clock())
                cluster.signal(kill, 9)
        step_s = (await run.status()).step_s
        await asyncio.sleep(3 * bool(kill))
    print(f"step {step_s * 1e3:.1f} ms; {len(acks)} commands; p50 / p90 / p99, ms:")
    print(f"sync {spread(syncs)}, ack {spread(acks)}, outcome {spread([it[1] for it in outcomes])}")
    for name, waits in (("command", outcomes), ("query", queries)) if kill else ():
        worst = [max((wait for began, wait in waits if at - 0.2 < began < at + 2), default=0) for at in kills]
        print(f"slowest {name} after each kill, ms:", *[round(it * 1e3) for it in worst])


@click.command()
@click.option("--work", default=1.0)
@click.option("--rate", default=20.0, help="Commands a second.")
@click.option("--seconds", default=15.0)
@click.option("--shared/--spare", default=True, help="Whether agents run on their ranks' cores.")
@click.option("--kill", default="", help="Such as gateway0, station0 or agent1.")
def main(work: float, shared: bool, **load: Any) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-2])
    pins, options = Pins(ranks=cores[-2:], agents="ranks" if shared else ()), ["--patches=976", f"--work={work}"]
    size = {"nodes": 2, "ranks": 2, "cell_size": 1, "settings": {"shared_cores": shared}}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), saltmarsh=options, pins=pins, **size) as it,
    ):
        asyncio.run(measure(it, **load))


if __name__ == "__main__":
    main()

"""Commands' waits while queries saturate the gateway: `python -m experiments.speed.acks_overloaded --help`.

Queries are written straight to the clients' links, which costs so little that one core can saturate a gateway. The
commands go through the public client, on the same links. Three cores give the rank, the gateway and the load one each.
"""

from __future__ import annotations

import asyncio
import os
import random
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any

import click
import uvloop

import livesteer.aio
from experiments.speed.acks import spread
from livesteer.launch import LocalCluster, Pins
from livesteer.wire import api


async def measure(cluster: LocalCluster, rate: float, seconds: float) -> None:
    acks, outcomes, answers, clock = [], [], Counter[str](), time.perf_counter

    async def command(run: Any, due: float) -> None:
        ticket = await run["water"].add("inflow", 0.01, region=(0, 0, 500, 500), timeout=60)
        acks.append(clock() - due)
        await ticket.wait(60)
        outcomes.append(clock() - due)

    def count(link: Any, response: Any, receive: Any) -> None:
        answers.update([type(response).__name__]) if response.id < 0 else receive(link, response)

    async with AsyncExitStack() as stack:
        runs = [await stack.enter_async_context(livesteer.aio.connect(cluster.folder)) for _ in range(40)]
        for pipeline in [run.session.pipeline for run in runs]:
            pipeline.receive = lambda link, response, receive=pipeline.receive: count(link, response, receive)
        began, sent, commands = clock(), 0, []
        while (now := clock()) < began + seconds:
            while sent < rate * (now - began):
                sent += 1
                place = {"field": "level", "at": (random.uniform(0, 11000), random.uniform(0, 7000))}
                random.choice(runs).session.gateways.link.send(api.Query(-sent, "water", "probe", place))
            if len(commands) < 10 * (now - began - 1):
                commands.append(asyncio.ensure_future(command(random.choice(runs), now)))
            await asyncio.sleep(0.002)
        counts = ", ".join(f"{kind} {number / seconds:.0f}/s" for kind, number in sorted(answers.items()))
        await asyncio.gather(*commands)
    print(f"{counts}; p50 / p90 / p99, ms: ack {spread(acks)}, outcome {spread(outcomes)}")


@click.command()
@click.option("--rate", default=20_000.0, help="Queries a second.")
@click.option("--seconds", default=6.0)
@click.option("--frames", default="lent", help="Or `copied`, which the ranks answer for.")
def main(frames: str, **load: Any) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-1:])
    pins = Pins(ranks=cores[:1], agents=cores[:1], gateways=cores[len(cores) // 2 :][:1])
    options = ["--patches=976", "--pace-ms=25", f"--frames={frames}"]
    size = {"nodes": 1, "ranks": 1, "settings": {"shared_cores": False}}
    with (
        tempfile.TemporaryDirectory() as folder,
        LocalCluster(Path(folder), saltmarsh=options, pins=pins, **size) as it,
    ):
        uvloop.run(measure(it, **load))


if __name__ == "__main__":
    main()

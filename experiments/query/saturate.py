"""A saturated gateway's CPU time a query, for two checkouts side by side.

    python experiments/query/saturate.py OLD/src NEW/src

Both gateways share one core at once, so a noisy host slows them alike. Each has Desk's mesh on four nodes, with the
water standing still. One light client keeps 40 connections busy with the standard load's queries, and decodes nothing.
"""

import asyncio
import contextlib
import itertools
import os
import sys
from pathlib import Path

import uvloop

import livesteer.aio
from bench.desk import confined, scratch
from bench.load import ask
from bench.usage import Usage
from bench.workload import Grid, Load, Question, Schedule
from livesteer.launch import LocalCluster, Pins
from livesteer.wire import link


async def requests(cluster):
    async with livesteer.aio.connect(cluster.connection) as run:
        water, frames, send = run["water"], [], run.session.gateways.link.send
        run.session.gateways.link.send = lambda message: (frames.append(bytes(link.frame(message))), send(message))
        grid = Grid(tuple(water.spec.domain), tuple(water.spec.cells))
        for client in range(40):
            for _, what in Schedule(Load(1, duration_s=3), grid, client).requests():
                if isinstance(what, Question):
                    await ask(water, what, 10)
    return [it for it in frames if b"Query" in it]


async def press(cluster, frames):
    def ask_again(source, _):
        source.transport.write(next(frames))

    runs = [await livesteer.aio.connect(cluster.connection) for _ in range(41)]
    await asyncio.sleep(0.2)
    for run in runs[1:]:
        busy = run.session.gateways.link
        busy.decode, busy.on_message = len, ask_again
        ask_again(busy, None)
    return runs


async def compare(clusters):
    frames = [itertools.cycle(await requests(it)) for it in clusters]
    runs = [await press(*it) for it in zip(clusters, frames, strict=True)]

    async def read():
        counts = [(await it[0].status()).counters["queries_answered"] for it in runs]
        return [(Usage.of(it.pid("gateway0")).cpu_s, count) for it, count in zip(clusters, counts, strict=True)]

    for _ in range(4):
        before = await read()
        await asyncio.sleep(3)
        pairs = [(new[0] - old[0], new[1] - old[1]) for old, new in zip(before, await read(), strict=True)]
        print(*[f"{1e6 * cpu_s / count:4.0f} µs at {count / 3:5.0f}/s   " for cpu_s, count in pairs], flush=True)


if __name__ == "__main__":
    rank, gateway, agent, client = sorted(os.sched_getaffinity(0))[:4]
    pins = Pins(ranks=[rank], agents=[agent, rank], stations=[rank], gateways=[gateway])
    solver = ["--patches=7800", "--frames=lent", "--regrid-every=1000000", "--pace-ms=100"]
    with contextlib.ExitStack() as stack:
        clusters = []
        for source in sys.argv[1:]:
            os.environ["PYTHONPATH"] = f"{Path(source).absolute()}:{Path(__file__).parent.absolute() / 'still'}"
            folder = stack.enter_context(scratch(None))
            cluster = LocalCluster(folder, saltmarsh=solver, pins=pins, budget=1.0, nodes=4, ranks=4)
            clusters.append(stack.enter_context(cluster))
        with confined([client]):
            uvloop.run(compare(clusters))

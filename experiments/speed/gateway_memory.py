"""Drive a gateway past the bounds of all that it remembers: `python -m experiments.speed.gateway_memory --help`.

Clients come and go, and each sends a few commands and a query. A soak would need days to see as many.
"""

from __future__ import annotations

import asyncio
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import click
import psutil

from livesteer import Overloaded, aio
from livesteer.launch import LocalCluster


async def _visit(connection: Path, commands: int, visits: int) -> None:
    for _ in range(visits):
        run = await aio.connect(connection, timeout=60)
        with suppress(Overloaded):
            tickets = await asyncio.gather(*[run["breach"].set(width=200.0) for _ in range(commands)])
            await tickets[-1].wait()
            await run["water"].window("level", shape=(40, 60))
        await run.close()


async def _drive(cluster: LocalCluster, rounds: int, commands: int) -> None:
    gateway, began = psutil.Process(cluster.pid("gateway0")), time.monotonic()
    for number in range(1, rounds + 1):
        await asyncio.gather(*[_visit(cluster.connection, commands, 100) for _ in range(40)])
        memory = gateway.memory_info()
        megabytes = (memory.rss - memory.shared) / 1e6
        print(f"{time.monotonic() - began:4.0f} s, {number * 4000:6} clients: {megabytes:.1f} MB", flush=True)


@click.command()
@click.option("--rounds", default=15, help="Of 4,000 clients.")
@click.option("--commands", default=8, help="From each client.")
def main(rounds: int, commands: int) -> None:
    options = ["--patches", "256", "--patch-size", "16", "--work", "5"]
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalCluster(Path(scratch), nodes=1, ranks=1, saltmarsh=options, budget=1.0, keep_checkpoints=False) as cluster,
    ):
        asyncio.run(_drive(cluster, rounds, commands))


if __name__ == "__main__":
    main()

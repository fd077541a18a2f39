"""How many parameter sets a second one client gets applied, twice over: `python -m experiments.speed.pipelined`."""

from __future__ import annotations

import asyncio
import os
import tempfile
import time
from pathlib import Path

import livesteer.aio
from livesteer.launch import LocalCluster, Pins

COUNT = 8000
CASES = [(1, False, 1), (8, False, 1), (8, False, 3), (8, True, 1), (40, False, 1), (150, False, 1)]


async def rate(connection: Path) -> str:
    async with livesteer.aio.connect(connection, timeout=60) as run:
        began = time.time()
        try:
            tickets = await asyncio.gather(*[run["breach"].set(inflow=number % 5000) for number in range(COUNT)])
        except livesteer.Overloaded as error:
            return f"refused ({error})"
        await tickets[-1].wait()
        assert [it.index - tickets[0].index for it in tickets] == list(range(COUNT))
        return f"{COUNT / (time.time() - began):.0f}/s in steps of {(await run.status()).step_s * 1e3:.0f} ms"


if __name__ == "__main__":
    for work, shared, gateways in CASES:
        size = {"nodes": 2, "ranks": 2, "gateways": gateways, "saltmarsh": f"--patches 976 --work {work}".split()}
        placed = {"pins": Pins(ranks=sorted(os.sched_getaffinity(0))[-2:]), "settings": {"shared_cores": shared}}
        with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), **size, **placed) as cluster:
            rates = [asyncio.run(rate(cluster.connection)) for _ in range(2)]
        print(f"{gateways} gateways, agents {'charged' if shared else 'free'}:", *rates, sep="  ", flush=True)

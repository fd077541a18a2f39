"""Work that takes far more than the default 5%, by the solver's own clock."""

from __future__ import annotations

import asyncio
import math
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import livesteer
from livesteer.launch import LocalCluster
from tests.support import SOLVERS

Start = Callable[..., LocalCluster]

STEP_S = 0.025


def start(start_cluster: Start, folder: Path, count: int, side: int) -> LocalCluster:
    """Each rank has `count` x `count` patches of `side` x `side` cells."""
    program = SOLVERS / "self_timed.py"
    command = [sys.executable, program, str(count), str(side), str(STEP_S)]
    return start_cluster(nodes=2, ranks=2, mpi=True, budget=0.05, command=command)


def reach(run: livesteer.Run, step: int) -> Any:
    deadline = time.monotonic() + 120
    while (status := run.status()).step < step:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return status


def added(run: livesteer.Run, first: int, steps: int) -> float:
    before, after = reach(run, first), reach(run, first + steps)
    return (after.time - before.time) / ((after.step - before.step) * STEP_S)


def rain(catchment: int) -> tuple[str, str, dict[str, Any]]:
    turns = [k * math.pi / 6 for k in range(12)]
    ring = [(1024 + 900 * math.cos(it), 512 + (500 - catchment) * math.sin(it)) for it in turns]
    region = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    return "sea", "add", {"field": "level", "value": 0.001, "region": region}


def test_large_scheduled_writes_are_rejected_or_fit(start_cluster: Start, tmp_path: Path) -> None:
    with start(start_cluster, tmp_path, 32, 32).connect() as run:
        first = reach(run, 100).step + 150
        for step in range(first, first + 600, 50):
            run.schedule([rain(it) for it in range(5)], at_step=step).wait()
        assert added(run, first - 10, 600) < 0.1


def test_a_burst_of_dear_calls_is_spread_after_a_cheap_one(start_cluster: Start, tmp_path: Path) -> None:
    """Each takes 0.1 s, which is over twice the savings."""
    cluster = start(start_cluster, tmp_path, 2, 4)

    async def burst() -> None:
        async with livesteer.aio.connect(cluster.folder, timeout=3) as other:
            await asyncio.gather(*[other["sea"].smooth(sweeps=100) for _ in range(50)], return_exceptions=True)

    with cluster.connect() as run:
        reach(run, 100)
        run["sea"].smooth(sweeps=0).wait()
        before = reach(run, run.status().step + 40)
        asyncio.run(burst())
        assert reach(run, before.step + 200).time - before.time < 1.5

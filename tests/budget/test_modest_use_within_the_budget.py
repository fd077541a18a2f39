"""Modest use at the default budget, on two ranks whose steps take 25 ms."""

from __future__ import annotations

import asyncio
import sys
import time
from collections.abc import Callable
from pathlib import Path

import livesteer
from livesteer.launch import LocalCluster
from tests.support import SOLVERS

Start = Callable[..., LocalCluster]


def start(start_cluster: Start, folder: Path, case: str = "plain") -> LocalCluster:
    program = SOLVERS / "dear_handlers.py"
    return start_cluster(nodes=2, ranks=2, mpi=True, budget=0.05, command=[sys.executable, program, case])


def reach(run: livesteer.Run, step: int) -> int:
    deadline = time.monotonic() + 90
    while (now := run.status().step) < step:
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return now


def test_the_solvers_own_output_is_not_charged_to_commands(start_cluster: Start, tmp_path: Path) -> None:
    """Six parameter changes, 2 s apart, fall on steps at which the first rank writes output."""
    with start(start_cluster, tmp_path, "output").connect() as run:
        first = (reach(run, 10) // 40 + 3) * 40
        for step in range(first, first + 240, 40):
            assert run.schedule("breach", "set", {"inflow": step}, at_step=step).wait().status == "applied"
        reach(run, first + 230)
        assert run["breach"].set(inflow=0).wait().status == "applied"


def test_ten_gauges_can_be_read_after_one_costly_query(start_cluster: Start, tmp_path: Path) -> None:
    with start(start_cluster, tmp_path, "points").connect() as run:
        reach(run, 100)
        curve = [("particles", "mean", {"field": "depth", "where": f"depth > {k / 64}"}) for k in range(64)]
        run.query_all(curve, timeout=60)
        time.sleep(1)
        assert 0 < run["gauges"].mean("depth").value < 1


def test_an_acked_cancel_needs_no_credit(start_cluster: Start, tmp_path: Path) -> None:
    """It is acked over 10 s before the action is due."""
    cluster = start(start_cluster, tmp_path)

    async def rebuild() -> None:
        async with livesteer.aio.connect(cluster.folder, timeout=3) as other:
            await asyncio.gather(*[other["breach"].rebuild() for _ in range(8)], return_exceptions=True)

    with cluster.connect() as run:
        plan = run.schedule("breach", "set", {"inflow": 99}, at_step=reach(run, 100) + 600)
        assert plan.wait().status == "applied"
        asyncio.run(rebuild())
        outcome = run.cancel(plan).wait(timeout=120)
        assert (outcome.status, run["breach"].values().value) == ("applied", {"inflow": 1.0})


def test_a_slow_first_call_does_not_price_later_schedules(start_cluster: Start, tmp_path: Path) -> None:
    """The manual says to send a command once so that it is timed. These take microseconds, 5 s apart."""
    with start(start_cluster, tmp_path).connect() as run:
        first = reach(run, 100) + 1000
        for _ in range(2):
            assert run["breach"].nudge().wait().status == "applied"
        plans = [run.schedule("breach", "nudge", {}, at_step=first + 200 * k) for k in range(20)]
        assert [it.wait().error for it in plans] == [""] * 20

"""What the budget lets through and holds back, with real processes."""

from __future__ import annotations

import asyncio
import math
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import livesteer
from livesteer import Overloaded
from livesteer.launch import LocalCluster
from tests.support import SOLVERS
from tests.support.slow_links import model, until

# Modest use at the default budget, on two ranks whose steps take 25 ms.


Start = Callable[..., LocalCluster]


def start(start_cluster: Start, folder: Path, case: str = "plain") -> LocalCluster:
    program = SOLVERS / "expensive_handlers.py"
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


# Work that takes far more than the default 5%, by the solver's own clock.


STEP_S = 0.025


def start_timed(start_cluster: Start, folder: Path, count: int, side: int) -> LocalCluster:
    """Each rank has `count` x `count` patches of `side` x `side` cells."""
    program = SOLVERS / "self_timed.py"
    command = [sys.executable, program, str(count), str(side), str(STEP_S)]
    return start_cluster(nodes=2, ranks=2, mpi=True, budget=0.05, command=command)


def status_at(run: livesteer.Run, step: int) -> Any:
    deadline = time.monotonic() + 120
    while (status := run.status()).step < step:
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return status


def added(run: livesteer.Run, first: int, steps: int) -> float:
    before, after = status_at(run, first), status_at(run, first + steps)
    return (after.time - before.time) / ((after.step - before.step) * STEP_S)


def rain(catchment: int) -> tuple[str, str, dict[str, Any]]:
    turns = [k * math.pi / 6 for k in range(12)]
    ring = [(1024 + 900 * math.cos(it), 512 + (500 - catchment) * math.sin(it)) for it in turns]
    region = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    return "sea", "add", {"field": "level", "value": 0.001, "region": region}


def test_large_scheduled_writes_are_rejected_or_fit(start_cluster: Start, tmp_path: Path) -> None:
    with start_timed(start_cluster, tmp_path, 32, 32).connect() as run:
        first = status_at(run, 100).step + 150
        for step in range(first, first + 600, 50):
            run.schedule([rain(it) for it in range(5)], at_step=step).wait()
        assert added(run, first - 10, 600) < 0.1


def test_a_burst_of_expensive_calls_is_spread_after_a_cheap_one(start_cluster: Start, tmp_path: Path) -> None:
    """Each takes 0.1 s, which is over twice the savings."""
    cluster = start_timed(start_cluster, tmp_path, 2, 4)

    async def burst() -> None:
        async with livesteer.aio.connect(cluster.folder, timeout=3) as other:
            await asyncio.gather(*[other["sea"].smooth(sweeps=100) for _ in range(50)], return_exceptions=True)

    with cluster.connect() as run:
        status_at(run, 100)
        run["sea"].smooth(sweeps=0).wait()
        before = status_at(run, run.status().step + 40)
        asyncio.run(burst())
        assert status_at(run, before.step + 200).time - before.time < 1.5


# A user uploads an array for each of 60 tiles, at the default budget, to a solver whose steps take 0.25 s.


@pytest.mark.parametrize("side", [pytest.param(120, id="113KiB"), pytest.param(136, id="145KiB")])
def test_an_acked_cancel_is_not_held_up_by_uploads(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, side: int
) -> None:
    """The uploads come to 9 MB. Another client then cancels an action, long before it is due."""
    program = SOLVERS / "tiled_bed.py"
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, budget=0.05, command=[sys.executable, program])
    with cluster.connect() as uploader, cluster.connect() as run:
        assert uploader["water"].scatter("bed", np.zeros((side, side)), region=(0, 0, 4, 8)).wait().status == "applied"
        due = run.status().step + 50
        plan = run.schedule("breach", "set", {"inflow": 99}, at_step=due)
        assert plan.wait().status == "applied"
        tickets = []
        for tile in range(60):
            x, y = 4 * (tile % 16), 8 * (tile // 16)
            values = np.full((side, side), tile + 1.0)
            tickets.append(uploader["water"].scatter("bed", values, region=(x, y, x + 4, y + 8), timeout=60))
        cancel = run.cancel(plan)
        status = run.status()
        outcome = cancel.wait(timeout=120)
        print([it.wait().step for it in tickets], status.step, status.problems, run.status().overhead, outcome)
        assert outcome.step - status.step <= 25
        if status.step < due - 25:  # unless the machine was too busy to upload them in time
            assert (outcome.status, run["breach"].values().value) == ("applied", {"inflow": 1.0})


def test_only_a_few_very_large_arrays_are_acked_ahead_and_closing_applies_them(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    """The solver waits for a file, so that nothing applies, and then closes."""
    program, go = SOLVERS / "tiled_bed.py", tmp_path / "go"
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, budget=1.0, command=[sys.executable, program, go])
    with cluster.connect() as uploader, cluster.connect() as run:
        while run.status().step < 8:
            time.sleep(0.05)
        tickets = []
        with pytest.raises(Overloaded):
            for tile in range(12):
                values = np.full((1024, 1024), tile + 1.0)
                tickets.append(uploader["water"].scatter("bed", values, region=(0, 0, 4, 8), timeout=5))
        assert len(tickets) == 2
        tickets.append(run["breach"].set(inflow=2))
        go.touch()
        assert [it.wait(timeout=60).status for it in tickets] == ["applied"] * 3


@pytest.mark.parametrize("early", [False, True])
def test_a_raised_budget_holds_while_an_agent_is_lost(start_cluster: Callable[..., LocalCluster], early: bool) -> None:
    """A change of the budget reaches the ranks while one agent is lost, as commands do.

    The agent is lost before the change, or after it. The low budget pays for about one command a second.
    """
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(1504, 0.02))
    with cluster.connect() as run:
        run.set_budget(0.001)
        time.sleep(2)
        if early:
            cluster.hold("agent1")
        run.set_budget(1.0)
        until(lambda: run.status().budget == 1.0, "the new budget")
        if not early:
            time.sleep(2)
            cluster.hold("agent1")
        applied, deadline = 0, time.monotonic() + 30
        while applied < 80 and time.monotonic() < deadline:
            with suppress(livesteer.Overloaded, livesteer.Unavailable):
                run["water"].add("level", 1.0).wait()
                applied += 1
        assert applied == 80

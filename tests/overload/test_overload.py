"""How a real run behaves when it is asked for more than its budget allows. Nothing here depends on speed."""

from __future__ import annotations

import asyncio
import itertools
import math
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any

import pytest

import livesteer
import livesteer.aio
from livesteer.launch import LocalCluster
from tests.support import wait_until

BUDGET, PATIENCE_S = 0.05, 60.0
IN_FLIGHT = 400  # more than a gateway queues for one client


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    options = ["--patches", "256", "--patch-size", "16", "--witness"]
    settings = {"shared_cores": True, "silence_s": 5.0}
    folder = tmp_path_factory.mktemp("overload")
    with LocalCluster(folder, ranks=2, saltmarsh=options, budget=BUDGET, settings=settings) as started:
        yield started


@dataclass
class Runaway:
    refusals: list[livesteer.Overloaded] = field(default_factory=list)
    answered: int = 0

    async def refused(self, more: int) -> None:
        count = len(self.refusals) + more
        async with asyncio.timeout(PATIENCE_S):
            while len(self.refusals) < count:
                await asyncio.sleep(0.01)


@asynccontextmanager
async def runaway(cluster: LocalCluster) -> AsyncIterator[Runaway]:
    """One client that keeps many distinct windows in flight, and soon asks again when it is refused."""
    seen, edges = Runaway(), itertools.count()

    async def ask(water: Any) -> None:
        while True:
            try:
                reply = await water.window("age", region=(next(edges) / 1e3, 0, 12000, 8000), timeout=PATIENCE_S)
                assert (reply.value == reply.step).all()
                seen.answered += 1
            except livesteer.Overloaded as refusal:
                seen.refusals.append(refusal)
                await asyncio.sleep(0.2)

    async with livesteer.aio.connect(cluster.connection, timeout=PATIENCE_S) as run, asyncio.TaskGroup() as group:
        tasks = [group.create_task(ask(run["water"])) for _ in range(IN_FLIGHT)]
        await seen.refused(1)
        yield seen
        for task in tasks:
            task.cancel()


async def patient_probe(cluster: LocalCluster, x: float) -> None:
    """A modest client. It may have to wait, but is never refused."""
    async with livesteer.aio.connect(cluster.connection, timeout=PATIENCE_S) as run:
        reply = await run["water"].probe("age", at=(x, 100))
    assert reply.value == reply.step


def from_admission(refusal: livesteer.Overloaded) -> bool:
    """Not from the port, nor one that the client has repeated."""
    return "than can be served" in str(refusal) and not str(refusal).startswith("not sent")


def test_refusals_say_why_and_when_to_retry_and_service_comes_back(cluster: LocalCluster) -> None:
    async def scenario() -> list[livesteer.Overloaded]:
        async with runaway(cluster) as seen, asyncio.timeout(PATIENCE_S):
            while sum(map(from_admission, seen.refusals)) < 200:  # the port's own refusals prove no admission
                await seen.refused(1)
        return seen.refusals

    refusals = asyncio.run(scenario())
    for refusal in refusals:
        assert 0 < refusal.retry_after < math.inf
        causes = "raise the budget", "faster than they are read", "faster than the nodes", "unread replies"
        assert any(it in str(refusal) for it in causes)
    with cluster.connect(timeout=PATIENCE_S) as run:
        assert run.status().counters.get("queries_overloaded", 0) >= sum(map(from_admission, refusals))
    asyncio.run(patient_probe(cluster, 100))


def test_a_runaway_client_starves_nobody(cluster: LocalCluster) -> None:
    async def scenario() -> None:
        async with runaway(cluster) as seen:
            await asyncio.gather(*(patient_probe(cluster, 200 + 50 * number) for number in range(39)))
            await seen.refused(1)

    asyncio.run(scenario())


def test_commands_apply_in_order_while_queries_are_refused(cluster: LocalCluster) -> None:
    async def scenario() -> None:
        async with runaway(cluster) as seen, livesteer.aio.connect(cluster.connection, timeout=PATIENCE_S) as run:
            tickets = await asyncio.gather(*[run["breach"].set(inflow=value) for value in range(101, 111)])
            outcomes = [await ticket.wait() for ticket in tickets]
            await seen.refused(1)
            assert [outcome.status for outcome in outcomes] == ["applied"] * 10
            assert [ticket.index for ticket in tickets] == sorted(ticket.index for ticket in tickets)
            assert [record.command.args["inflow"] for record in await run.history(limit=10)] == [*range(101, 111)]

    asyncio.run(scenario())


def test_the_budget_can_be_set_and_seen_and_outlasts_the_gateway(cluster: LocalCluster) -> None:
    with cluster.connect(timeout=PATIENCE_S) as run:
        assert run.status().budget == BUDGET
        wait_until(lambda: run.status().overhead > 0)
        for wrong in (0, -0.1, 5):
            with pytest.raises(livesteer.BadRequest, match="share of step time"):
                run.set_budget(wrong)
        run.set_budget(0.2)
        cluster.kill("gateway0")
        cluster.wait_ready()
        assert run.status().budget == 0.2
        run.set_budget(BUDGET)

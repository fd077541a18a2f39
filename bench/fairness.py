"""Does anybody pay for another's request? Ten modest users are timed alone, and then beside one who asks for much.

    python -m bench.fairness --help

The modest users each have a token, and together send 100 small queries and 4 commands a second in an open loop. The
other user runs in a process of its own.
"""

from __future__ import annotations

import asyncio
import math
import multiprocessing
import os
import random
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click
import numpy as np

import livesteer.aio
from bench.desk import confined, fresh_seed, local_cluster, scratch
from bench.setting import Setting, flags, warm_up
from livesteer import Overloaded, SteeringError
from livesteer.front import tokens

USERS, QUERY_RATE, COMMAND_RATE = 10, 100.0, 4.0
SCHEDULES = 1000
_CONNECTING_S, _RESTING_S = 3.0, 4.0


def box(run: Any, draw: random.Random, share: float) -> tuple[float, ...]:
    x0, y0, x1, y1 = run["water"].spec.domain
    x, y = draw.uniform(0, 1 - share), draw.uniform(0, 1 - share)
    wide, high = x1 - x0, y1 - y0
    return x0 + x * wide, y0 + y * high, x0 + (x + share) * wide, y0 + (y + share) * high


def _window(run: Any, draw: random.Random) -> Awaitable[Any]:
    return run["water"].window("age", region=box(run, draw, 0.3), shape=(200, 320))


def _huge_window(run: Any, draw: random.Random) -> Awaitable[Any]:
    return run["water"].window("speed", region=box(run, draw, 0.99), shape=(1000, 2000))


def _write(run: Any, draw: random.Random) -> Awaitable[Any]:
    return run["water"].add("inflow", draw.random(), region=box(run, draw, 0.05))


def _small_query(run: Any, draw: random.Random) -> Awaitable[Any]:
    if draw.random() < 0.5:
        return run["water"].probe("age", at=box(run, draw, 0.01)[:2])
    return run["water"].window("age", region=box(run, draw, 0.05), shape=(32, 32))


@dataclass(frozen=True)
class Greed:
    """Each connection keeps `depth` requests unanswered, and heeds no time to retry. No request means schedules."""

    request: Callable[[Any, random.Random], Awaitable[Any]] | None
    connections: int = 1
    depth: int = 1
    pause_s: float = 0.05  # after a refusal


CASES = {
    "pool": Greed(_window, connections=200),
    "deep": Greed(_window, depth=64),
    "expensive": Greed(_huge_window),
    "storm": Greed(_write, connections=20, depth=8),
    "schedules": Greed(None),
}


async def _press(greed: Greed, urls: list[str], token: str, begin: float, end: float) -> str:
    counts = {"served": 0, "refused": 0}

    async def ask(run: Any, draw: random.Random) -> None:
        assert greed.request
        while time.time() < end:
            try:
                await greed.request(run, draw)
                counts["served"] += 1
            except Overloaded:
                counts["refused"] += 1
                await asyncio.sleep(greed.pause_s)

    async with AsyncExitStack() as stack:
        runs = [await stack.enter_async_context(livesteer.aio.connect(urls, token)) for _ in range(greed.connections)]
        await asyncio.sleep(begin - time.time())
        if not greed.request:
            return await _plan_and_cancel(runs[0])
        await asyncio.gather(*[ask(run, random.Random()) for run in runs for _ in range(greed.depth)])
    return ", ".join(f"{count / (end - begin):.1f} {name} a second" for name, count in counts.items())


async def _plan_and_cancel(run: Any) -> str:
    began = time.monotonic()
    moments = [1e9 + 300 * number for number in range(SCHEDULES)]
    plans = await asyncio.gather(
        *[run.schedule("breach", "set", {"inflow": 100}, at_time=it, timeout=60) for it in moments]
    )
    kept = sum([(await it.wait()).status == "applied" for it in plans])
    loaded = time.monotonic()
    await (await asyncio.gather(*[run.cancel(it, timeout=60) for it in plans]))[-1].wait()
    return f"{kept} schedules loaded in {loaded - began:.1f} s, and cancelled in {time.monotonic() - loaded:.1f} s"


def _be_greedy(case: str, *where: Any) -> str:
    return asyncio.run(_press(CASES[case], *where))


async def be_modest(urls: list[str], own_tokens: list[str], begin: float, end: float) -> tuple[Any, Any, float]:
    """Returns the waits of queries and of acks, and the status's overhead at the end. A refusal is an infinite wait."""
    waits: dict[Any, list[float]] = {_small_query: [], _write: []}
    draw = random.Random(fresh_seed())

    async def send(request: Any, run: Any, due: float) -> None:
        await asyncio.sleep(due - time.time())
        waits[request].append(math.inf)
        place = len(waits[request]) - 1
        with suppress(SteeringError):
            if getattr(await request(run, draw), "complete", True):
                waits[request][place] = time.time() - due

    async with AsyncExitStack() as stack:
        runs = [await stack.enter_async_context(livesteer.aio.connect(urls, it, timeout=5)) for it in own_tokens]
        rates = {_small_query: QUERY_RATE, _write: COMMAND_RATE}
        requests = [request for request, rate in rates.items() for _ in range(round(rate * (end - begin)))]
        await asyncio.gather(*[send(it, draw.choice(runs), draw.uniform(begin, end)) for it in requests])
        return np.array(waits[_small_query]), np.array(waits[_write]), (await runs[0].status()).overhead


def _row(name: str, queries: Any, acks: Any, overhead: float, calm_s: float, other: str = "") -> str:
    query_s, ack_s = (np.quantile(it, 0.99, method="inverted_cdf") for it in (queries, acks))
    served = np.isfinite(np.concatenate([queries, acks])).mean()
    return (
        f"{name:10} served {served:7.2%}  p99 {1e3 * query_s:6.1f} ms ({query_s / (calm_s or query_s):.2f} of calm)  "
        f"ack p99 {1e3 * ack_s:5.1f} ms  status {overhead:.1%}  {other}"
    )


@click.command()
@click.option("--case", "cases", type=click.Choice(list(CASES)), multiple=True, help="By default, all.")
@click.option("--tuned", is_flag=True, help="Lent memory and a spare core for each agent.")
@click.option("--seconds", default=10.0, show_default=True, help="Of each case.")
@click.option("--nodes", default=2, show_default=True)
@click.option("--ranks-per-node", default=2, show_default=True)
@click.option("--cores-per-node", default=0, help="That its ranks share; by default a core each.")
@click.option("--patches", default=1950, show_default=True)
@click.option("--work", default=4.0, show_default=True, help="Saltmarsh's, to set the step time.")
def fairness(cases: tuple[str, ...], tuned: bool, seconds: float, **size: Any) -> None:
    """Time modest users beside a greedy one."""
    layout = {"placement": "spare", "frames": "lent"} if tuned else {"placement": "shared", "frames": "copied"}
    setting = Setting(**layout, **size)
    cores = setting.cores()
    spare = cores["load"]
    solver = setting.solver(fresh_seed(), witness=True)
    options = flags({name: value for name, value in solver.items() if name not in ("ranks", "pin")})
    warm_up()
    with scratch(None) as folder, local_cluster(setting, folder, saltmarsh=options) as cluster:
        urls = [f"http://{it.public}" for it in cluster.cluster.gateways]
        *modest, greedy = [tokens.issue(Path(folder), f"user{number}", True) for number in range(USERS + 1)]

        def span(length_s: float) -> tuple[float, float]:
            return (begin := time.time() + _CONNECTING_S), begin + length_s

        with confined(spare[:1]), ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            pool.submit(os.sched_setaffinity, 0, spare[1:] or spare).result()
            asyncio.run(be_modest(urls, modest, *span(_RESTING_S)))
            queries, acks, overhead = asyncio.run(be_modest(urls, modest, *span(seconds)))
            calm_s = np.quantile(queries, 0.99, method="inverted_cdf")
            with cluster.connect() as run:
                click.echo(f"{1e3 * run.status().step_s:.0f} ms steps, {run.status().lane} lane")
            click.echo(_row("calm", queries, acks, overhead, calm_s))
            for case in cases or CASES:
                during = span(seconds)
                other = pool.submit(_be_greedy, case, urls, greedy, *during)
                click.echo(_row(case, *asyncio.run(be_modest(urls, modest, *during)), calm_s, other.result()))


if __name__ == "__main__":
    fairness()

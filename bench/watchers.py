"""Do watchers get their updates, and does any researcher pay for them?

    python -m bench.watchers --help

Each watcher has a token and a connection of its own, and uses the public asyncio client. Every update is checked
against the witness field, which holds the step. The researchers are those of `bench.fairness`.
"""

from __future__ import annotations

import asyncio
import gc
import multiprocessing
import os
import random
import resource
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import click
import numpy as np
import uvloop

import livesteer.aio
from bench.desk import confined, fresh_seed, local_cluster, scratch
from bench.fairness import USERS, be_modest, box
from bench.setting import Setting, flags, warm_up
from bench.usage import Usage, private_mb
from livesteer.front import tokens
from livesteer.model.cluster import split_address

ROUND_TRIP_S, LINK_BYTES_PER_S = 0.1, 10e6 / 8
_SETTLING_S, _CONNECTING_S = 5.0, 0.002  # for all, and for each connection


@dataclass(frozen=True)
class Crowd:
    watchers: int
    views: int
    period_s: float = 0.0  # between updates, or 0 for every step
    shape: tuple[int, int] = (32, 32)
    is_distant: bool = False


CASES = {
    "views": Crowd(2000, 200, period_s=1.0),
    "one": Crowd(2000, 1),
    "distant": Crowd(1, 1, is_distant=True),
    "distant-fitting": Crowd(1, 1, shape=(100, 100), is_distant=True),
    "distant-large": Crowd(1, 1, shape=(200, 320), is_distant=True),
}


class SlowLink:
    """A relay with a long way and a low rate. Like a forwarded port, it takes bytes faster than it can deliver them."""

    def __init__(self, target: str) -> None:
        self.delivered: list[tuple[float, int]] = []  # to the client: when, and how many bytes
        self._target = split_address(target.removeprefix("http://"))

    async def start(self) -> str:
        self._server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        return f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    async def _relay(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*self._target)
        with suppress(asyncio.CancelledError):
            await asyncio.gather(self._copy(reader, far_writer, []), self._copy(far_reader, writer, self.delivered))

    @staticmethod
    async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delivered: list[Any]) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver() -> None:
            while True:
                due_at, data = await chunks.get()
                await asyncio.sleep(due_at - time.time())
                writer.write(data)
                delivered.append((due_at, len(data)))

        delivering, free_at = asyncio.create_task(deliver()), 0.0
        while data := await reader.read(16 << 10):
            free_at = max(free_at, time.time()) + len(data) / LINK_BYTES_PER_S
            chunks.put_nowait((free_at + ROUND_TRIP_S / 2, data))
        delivering.cancel()


async def _watch(crowd: Crowd, url: str, own: dict[int, str], every: int, seed: int, span: Any) -> tuple[Any, float]:
    """Returns each watcher's updates as rows of step and time, and the share of a slow link that they have taken."""
    link, logs = SlowLink(url), {number: [] for number in own}
    url = await link.start() if crowd.is_distant else url

    async def follow(run: Any, number: int) -> None:
        draw = random.Random(f"{seed} {number % crowd.views}")
        region = box(run, draw, 0.9 if crowd.is_distant else 0.1)
        await asyncio.sleep(draw.random() + random.random())
        async for reply in run["water"].subscribe("window", "age", region=region, shape=crowd.shape, every=every):
            if np.count_nonzero(reply.value != reply.step):
                raise ValueError(f"the update for step {reply.step} has values from another")
            logs[number] += reply.step, time.time()

    runs = {number: await livesteer.aio.connect([url], token, timeout=60) for number, token in own.items()}
    tasks = [asyncio.create_task(follow(run, number)) for number, run in runs.items()]
    gc.disable()  # or a full collection would stop thousands of watchers at once
    for task in (await asyncio.wait(tasks, timeout=span[1] + 2 - time.time(), return_when=asyncio.FIRST_EXCEPTION))[0]:
        task.result()
    carried = sum([size for at, size in link.delivered if span[0] < at <= span[1]])
    return [np.reshape(it, (-1, 2)) for it in logs.values()], carried / LINK_BYTES_PER_S / (span[1] - span[0])


def _work(core: int, *watching: Any) -> tuple[Any, float]:
    os.sched_setaffinity(0, {core})
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return uvloop.run(_watch(*watching))


async def _research(urls: list[str], own: list[str], gateway: int, span: Any) -> dict[str, Any]:
    """The researchers' figures, the steps at the span's ends, and the share of a core that the gateway has used."""

    async def reading(at: float) -> tuple[int, float]:
        await asyncio.sleep(at - time.time())
        cpu_s = Usage.of(gateway).cpu_s
        return (await run["breach"].values()).step, cpu_s

    async with livesteer.aio.connect(urls, own[0]) as run:
        (waits, _, overhead), first, last = await asyncio.gather(be_modest(urls, own, *span), *map(reading, span))
        lane = (await run.status()).lane
    p99_s, cores = np.quantile(waits, 0.99, method="inverted_cdf"), (last[1] - first[1]) / (span[1] - span[0])
    return {"p99_s": p99_s, "overhead": overhead, "lane": lane, "steps": (first[0], last[0]), "cores": cores}


def _row(logs: list[Any], every: int, calm: dict[str, Any], busy: dict[str, Any], span: Any) -> str:
    """A watcher's lag is against a steady clock through the span's ends, and so is good to about a step."""
    first, last = busy["steps"]
    step_s = (span[1] - span[0]) / (last - first)
    last -= (last - first) % every
    inside = [it[(first < it[:, 0]) & (it[:, 0] <= last)] for it in logs]
    shares = np.array([len(it) * every / (last - first) for it in inside])
    steps, times = np.concatenate(inside).T
    lag_s = np.median(times - span[0] - (steps - first) * step_s)
    return (
        f"{1e3 * step_s:3.0f} ms, {busy['lane']:8}  updates {shares.mean():7.2%} (least {shares.min():4.0%}), "
        f"lag {lag_s:4.1f} s  researchers' p99 {1e3 * calm['p99_s']:5.1f} -> {1e3 * busy['p99_s']:5.1f} ms  "
        f"status {calm['overhead']:.1%} -> {busy['overhead']:.1%}  "
        f"gateway {calm['cores']:.2f} -> {busy['cores']:.2f} cores"
    )


@click.command(context_settings={"show_default": True})
@click.option("--case", "cases", type=click.Choice(list(CASES)), multiple=True, help="By default, all.")
@click.option("--tuned", is_flag=True, help="Lent memory and a spare core for each agent.")
@click.option("--seconds", default=15.0, help="Of each case.")
@click.option("--watchers", default=2000, help="In a crowd.")
@click.option("--nodes", default=4)
@click.option("--ranks-per-node", default=4)
@click.option("--cores-per-node", default=0, help="That its ranks share; by default a core each.")
@click.option("--patches", default=7800)
@click.option("--work", default=7.0, help="Saltmarsh's, to set the step time.")
def watchers(cases: tuple[str, ...], tuned: bool, seconds: float, watchers: int, **size: Any) -> None:
    """Count the updates that crowds and distant subscribers get, and time researchers beside them."""
    layout = {"placement": "spare", "frames": "lent"} if tuned else {"placement": "shared", "frames": "copied"}
    setting = Setting(**layout, **size)
    cores = setting.cores()
    spare = sorted(os.sched_getaffinity(0) - {*cores["ranks"], *cores["agents"], *cores["gateways"]}) or cores["load"]
    crowd_cores = spare[1:7] or spare  # Their processes all start on one core, so more would join late.
    solver = setting.solver(fresh_seed(), witness=True)
    options = flags({name: value for name, value in solver.items() if name not in ("ranks", "pin")})
    warm_up()
    with scratch(None) as folder, local_cluster(setting, folder, saltmarsh=options) as cluster, confined(spare[:1]):
        urls, gateway = [f"http://{it.public}" for it in cluster.cluster.gateways], cluster.pid("gateway0")
        issued = [tokens.issue(Path(folder), f"user{number}", number < USERS) for number in range(USERS + watchers)]

        def span_after(wait_s: float) -> tuple[float, float]:
            return (begin := time.time() + wait_s), begin + seconds

        for case in cases or CASES:
            crowd = CASES[case] if CASES[case].is_distant else replace(CASES[case], watchers=watchers)
            calm = uvloop.run(_research(urls, issued[:USERS], gateway, span_after(2.0)))
            every = max(round(crowd.period_s * (calm["steps"][1] - calm["steps"][0]) / seconds), 1)
            count, seed = min(len(crowd_cores), crowd.watchers), fresh_seed()
            groups = [{it: issued[USERS + it] for it in range(at, crowd.watchers, count)} for at in range(count)]
            span = span_after(_SETTLING_S + _CONNECTING_S * crowd.watchers)
            with ProcessPoolExecutor(count, multiprocessing.get_context("spawn")) as pool:
                jobs = [
                    pool.submit(_work, core, crowd, urls[0], own, every, seed, span)
                    for core, own in zip(crowd_cores, groups, strict=False)
                ]
                busy = uvloop.run(_research(urls, issued[:USERS], gateway, span))
                memory_mb, results = private_mb(gateway), [it.result() for it in jobs]
            row = _row([log for logs, _ in results for log in logs], every, calm, busy, span)
            link = f"  link {results[0][1]:.0%} full" if crowd.is_distant else ""
            click.echo(f"{case:15} {row}, {memory_mb:.0f} MB{link}")


if __name__ == "__main__":
    watchers()

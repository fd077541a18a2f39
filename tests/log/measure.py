"""The log's own figures: `python tests/log/measure.py SCRATCH_FOLDER commit|failover|space`. Not a test."""

from __future__ import annotations

import asyncio
import multiprocessing
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import uvloop
from members import Members

from livesteer.log import CommandLog, Submission, log_path, open_log
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Command, Outcome
from livesteer.model.errors import Unavailable

SECONDS = 4.0


def typical(client: str, born: int, seq: int) -> Submission:
    args = {"field": "inflow", "value": random.random(), "region": [random.random() * 8000 for _ in range(4)]}
    body = msgspec.msgpack.encode(Command("water#1", "add", args, "alice", client, seq, time.time()))
    return Submission(client, born, seq, os.urandom(16), body)


def new_client() -> str:
    return f"alice/{os.urandom(16).hex()}"


async def report_steps(log: CommandLog) -> None:
    """As a simulation with 25 ms steps would."""
    while True:
        await asyncio.sleep(0.025)
        with suppress(Unavailable):
            await log.save_outcomes(1, [Outcome(index + 1, index, pieces=40) for index in range(log.saved, log.head)])


async def offer(cluster: Cluster, folder: Path, gateway: int, rate: float, begin: float) -> list[float]:
    """Open loop. Each wait runs from the scheduled time, and a failure counts as infinite."""
    log, client, waits = await open_log(cluster, folder, gateway), new_client(), []
    reporter, born, due, futures = asyncio.create_task(report_steps(log)), log.position, begin, []
    while (due := due + random.expovariate(rate)) < begin + SECONDS:
        while due > time.monotonic():
            await asyncio.sleep(max(due - time.monotonic(), 0.001))
        futures.append(log.submit(typical(client, born, len(futures) + 1)))
        futures[-1].add_done_callback(
            lambda future, due=due: waits.append(np.inf if future.exception() else time.monotonic() - due)
        )
    await asyncio.gather(*futures, return_exceptions=True)
    reporter.cancel()
    await log.close()
    return waits


def run_gateway(*args: object) -> list[float]:
    return uvloop.run(offer(*args))


async def commit(members: Members) -> None:
    sqlite = Cluster("run", "", [], [], [])
    with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as pool:
        for name, cluster, gateways in (
            ("sqlite", sqlite, 1),
            ("etcd", members.cluster, 1),
            ("etcd", members.cluster, 3),
        ):
            for rate in (30, 2400, 12000):
                begin = time.monotonic() + 1.5
                jobs = [(cluster, members.folder, index, rate / gateways, begin) for index in range(gateways)]
                results = await asyncio.gather(*(asyncio.wrap_future(pool.submit(run_gateway, *job)) for job in jobs))
                waits = np.concatenate(results) * 1000
                p50, p99, most = np.percentile(waits, [50, 99, 100], method="higher")
                print(
                    f"{name}, {gateways} gateways, {rate}/s: p50 {p50:.1f} p99 {p99:.1f} max {most:.1f} ms", flush=True
                )


async def failover(members: Members) -> None:
    for number in (signal.SIGKILL, signal.SIGSTOP):
        waits = []
        for _ in range(12):
            leader = await members.leader()
            logs = [await open_log(members.cluster, members.folder, index) for index in range(3)]
            members.signal(leader, number)
            began = time.monotonic()
            await asyncio.gather(*(log.submit(typical(new_client(), log.position, 1)) for log in logs))
            waits.append(round(time.monotonic() - began, 2))
            if number == signal.SIGSTOP:
                members.signal(leader, signal.SIGCONT)
            await asyncio.gather(*(log.close() for log in logs))
        print(number.name, "until all three gateways ack, s:", sorted(waits), flush=True)


async def space(members: Members, count: int = 10_000) -> None:
    """The worst small case: a client per command, and a record each for the command and its outcome."""
    for cluster in (Cluster("run", "", [], [], []), members.cluster):
        log = await open_log(cluster, members.folder)
        for step in range(count):
            submission = typical(new_client(), log.position, 1)
            await log.save_outcomes(1, [Outcome(await log.submit(submission), 10 * step, pieces=40)])
        await log.close()
        began = time.monotonic()
        log = await open_log(cluster, members.folder)
        opened = time.monotonic()
        await log.entries(count // 3, 100)
        print(f"reopened in {opened - began:.3f} s; 100 old entries in {time.monotonic() - opened:.3f} s")
        await log.close()
        if not cluster.log.endpoints:
            size = log_path(cluster, members.folder).stat().st_size
            print(f"sqlite: {size / count:.0f} bytes a command, for bodies of {len(submission.body)}")
    packs = (await members.ask(0, "kv/range", {"key": b"livesteer/run/p/", "range_end": b"livesteer/run/p0"}))["kvs"]
    packed = int(msgspec.convert(packs[-1]["key"], bytes).rpartition(b"/")[2]) / 2
    print(
        f"etcd: {sum(len(pack['value']) for pack in packs) * 0.75 / packed:.0f} bytes a command in {len(packs)} packs"
    )
    status = await members.ask(0, "maintenance/status")
    await members.ask(0, "kv/compaction", {"revision": status["header"]["revision"], "physical": True})
    await members.ask(0, "kv/put", {"key": b"touch", "value": b"1"})
    await asyncio.sleep(1)
    print(
        "etcd file:",
        status["dbSize"],
        "in use once compacted:",
        (await members.ask(0, "maintenance/status"))["dbSizeInUse"],
    )


async def main() -> None:
    members = Members(Path(tempfile.mkdtemp(dir=sys.argv[1])))
    try:
        members.start(0, 1, 2)
        await members.whole()
        await {"commit": commit, "failover": failover, "space": space}[sys.argv[2]](members)
    finally:
        members.close()
        shutil.rmtree(members.folder)


if __name__ == "__main__":
    uvloop.run(main())

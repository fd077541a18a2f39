"""Acks through three gateways as one member's syncs begin to take 300 ms. It needs strace, which delays them.

python -m experiments.log_disk_turns_slow FOLDER leader leader follower all
"""

from __future__ import annotations

import asyncio
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

import livesteer
from livesteer.log.etcd_client import connect
from livesteer.model.cluster import load_cluster
from tests.support.deployment import deployment

RATE, CALM_S, SLOW_S, CLIENTS = 4.0, 6.0, 6.0, 24
SLOWLY = (
    "strace",
    "-f",
    "-o",
    "/dev/null",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_enter=300000",
)


async def leader_of(folder: Path) -> int:
    etcd = connect(load_cluster(folder))
    statuses = [json.loads(await etcd.call_one(it, "maintenance/status", b"{}")) for it in etcd.endpoints]
    await etcd.close()
    return [it["header"]["member_id"] for it in statuses].index(statuses[0]["leader"])


def main(home: Path, cases: list[str]) -> None:
    home.mkdir()
    with deployment(home) as site, ThreadPoolExecutor(CLIENTS) as pool:
        site.init("--gateway-hosts", ",".join(["127.0.0.1"] * 3), "--budget", 0.5)
        keepers = [site.role("log", "--index", it, name=f"log{it}") for it in range(3)]
        for index in range(3):
            site.role("gateway", "--index", index, name=f"gateway{index}")
        site.role("station", "--index", 0), site.role("agent"), site.solver()
        place = json.loads((site.folder / "connection.json").read_text())
        with site.connect(timeout=120) as run:
            run["tally"].command("note", number=0).wait()
        time.sleep(8)  # for the third member to join
        runs = [livesteer.connect(place["gateways"][it % 3], token=place["token"]) for it in range(CLIENTS)]
        tallies = [run["tally"] for run in runs]

        def send(number: int, due: float) -> float:
            tallies[number % CLIENTS].command("note", number=number)
            return time.monotonic() - due

        def load(seconds: float) -> np.ndarray:
            due, sent = time.monotonic(), []
            for number in range(round(RATE * seconds)):
                due += random.expovariate(RATE)
                time.sleep(max(due - time.monotonic(), 0))
                sent.append(pool.submit(send, number, due))
            return np.round([1000 * it.result() for it in sent]).astype(int)

        for case in cases:
            load(CALM_S)
            leader = asyncio.run(leader_of(site.folder))
            hurt = {"leader": [leader], "follower": [(leader + 1) % 3], "all": range(3)}[case]
            pids = [f"-p{psutil.Process(keepers[it].pid).children()[0].pid}" for it in hurt]
            tracer = site.start("tracer", *SLOWLY, *pids)
            waits_ms = load(SLOW_S)
            site.end(tracer)
            moved = asyncio.run(leader_of(site.folder)) != leader
            print(f"RESULT {case}: moved {moved}; most {waits_ms.max()} ms; in order", *waits_ms, flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])

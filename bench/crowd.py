"""The crowd: full counts of ranks, nodes and patches on one machine, for answers, messages and memory. Not for timing.

A run is measured with no clients, and then under each load. Each prints one line of JSON, for `crowd-plot` to draw.
"""

from __future__ import annotations

import json
import os
import signal
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click
import psutil

import saltmarsh
from bench import flood
from bench.check import Verdict, check
from bench.load import run_load
from bench.record import Record
from bench.setting import flags
from bench.usage import ROLES, pids_by_role, shared_segments, usage_by_role
from bench.waits import Waits
from bench.workload import Load
from livesteer.launch import LocalCluster
from livesteer.launch.plan import CELL_SIZE_DEFAULT

FREE_BYTES_MIN = 8 << 30
IDLE_S, TIMEOUT_S = 5.0, 60.0
READINGS_MAX = 10
PSS_SAMPLE = 8  # processes of each role; reading it walks their page tables
COUNT = click.IntRange(1)


@contextmanager
def memory_guard() -> Iterator[list[int]]:
    """Interrupt this process if the machine is about to run out. Yields a list that holds the most bytes taken."""
    before, done, taken = psutil.virtual_memory().available, threading.Event(), [0]

    def watch() -> None:
        while not done.wait(0.2):
            available = psutil.virtual_memory().available
            taken[0] = max(taken[0], before - available)
            if available < min(FREE_BYTES_MIN, before // 4):
                click.echo("The machine is nearly out of memory; choose fewer --ranks or --nodes.", err=True)
                return os.kill(os.getpid(), signal.SIGINT)

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield taken
    finally:
        done.set()


class Reading:
    """Totals so far, for a mean process of each role. A station's links are the agents' and the gateway's."""

    def __init__(self, cluster: LocalCluster, pids: dict[str, list[int]]) -> None:
        with cluster.connect(timeout=TIMEOUT_S) as run:
            for _ in range(READINGS_MAX):  # A starved agent may not answer in time.
                self.status = run.status(nodes=True)
                if all(node.detail for node in self.status.nodes):
                    break
        self.dials = sum(node.detail["dials"] for node in self.status.nodes)  # since the agents started
        self.at, self.usage = time.monotonic(), usage_by_role(pids)
        self.totals = {(role, "cpu_ms"): 1e3 * sum(it.cpu_s for it in self.usage[role]) for role in ROLES}
        for what in ("messages", "bytes"):
            below = sum(node.detail[f"{what}_{way}"] for node in self.status.nodes for way in ("in", "out"))
            above = sum(self.status.counters[f"tree_{way}_{what}"] for way in ("sent", "received"))
            self.totals |= {("agent", what): below, ("station", what): below + above, ("gateway", what): above}
        self.totals["gateway", "registry_bytes"] = self.status.counters["registry_bytes"]

    def since(self, before: Reading) -> dict[str, Any]:
        seconds, steps = self.at - before.at, self.status.step - before.status.step
        roles: dict[str, dict[str, float]] = {role: {} for role in self.usage}
        for (role, what), total in self.totals.items():
            each = (total - before.totals[role, what]) / len(self.usage[role])
            roles[role][f"{what}_per_s"] = round(each / seconds, 2)
        for role, usages in self.usage.items():
            sample = usages[:: -(-len(usages) // PSS_SAMPLE)]
            roles[role]["pss_mb"] = round(statistics.fmean(_pss_mb(it.pid) for it in sample), 1)
            roles[role]["anonymous_mb"] = round(max(it.anonymous_mb for it in usages), 1)
            roles[role]["descriptors"] = max(it.descriptors for it in usages)
        events = {name: count - before.status.counters.get(name, 0) for name, count in self.status.counters.items()}
        dials = {"dials_before": before.dials, "dials": self.dials - before.dials}
        queries = {name: count for name, count in events.items() if name.startswith(("queries", "stations"))}
        return {"seconds": round(seconds, 1), "steps": steps, "roles": roles} | dials | queries


def _pss_mb(pid: int) -> float:
    return psutil.Process(pid).memory_full_info().pss / 1e6


def _load(seed: int, duration_s: float, rate: float, clients: int) -> Load:
    return Load(seed, duration_s, rate=rate, clients=clients, command_rate=1, witness=True, timeout_s=TIMEOUT_S)


def _under_load(cluster: LocalCluster, pids: dict[str, list[int]], load: Load) -> tuple[dict[str, Any], Record]:
    readings = []

    def watch(header: Any) -> None:
        for moment in header.measured:
            time.sleep(max(moment - time.time(), 0.0))
            readings.append(Reading(cluster, pids))

    with tempfile.TemporaryDirectory() as folder:
        record = run_load(cluster.connection, load, Path(folder), meanwhile=watch)
    waits = Waits().add(record).summary()
    return readings[1].since(readings[0]) | {"waits": waits["waits"]["queries"], "failures": waits["failures"]}, record


@click.command()
@click.option("--nodes", type=COUNT, default=1000)
@click.option("--ranks", type=COUNT, default=4096)
@click.option("--patches", type=click.IntRange(32), default=2_000_000)
@click.option("--ownership", type=click.Choice(["curve", "scattered"]), default="curve")
@click.option("--clients", "client_counts", type=COUNT, multiple=True, default=[40], help="A load for each.")
@click.option("--rate", type=click.FloatRange(0, min_open=True), default=40.0, help="Queries a second, in all.")
@click.option("--duration", "duration_s", type=click.FloatRange(1), default=15.0, help="Seconds of each load.")
@click.option("--flood", "flood_s", type=click.FloatRange(0), default=0.0, help="Seconds of upheavals, after those.")
@click.option("--replay-ranks", type=click.IntRange(0), default=16, help="Of the replay that checks answers; 0: none.")
@click.option("--seed", type=click.IntRange(0), default=1)
def crowd(
    nodes: int, ranks: int, client_counts: list[int], flood_s: float, replay_ranks: int, seed: int, **given: Any
) -> None:
    """Start the crowd, load it, check every answer, and print what each role uses. The defaults take about 95 GB."""
    problem = {"patches": given["patches"], "patch_size": 4, "witness": True, "seed": seed}
    size = {"nodes": nodes, "ranks": ranks, "patches": given["patches"], "ownership": given["ownership"]}
    records, began = [], time.monotonic()

    def say(phase: str, **figures: Any) -> None:
        print(json.dumps({"phase": phase} | size | figures), flush=True)

    with tempfile.TemporaryDirectory(prefix="crowd-") as scratch, memory_guard() as taken:
        log = Path(scratch, "steps")
        options = flags(problem | {"placement": given["ownership"], "step_log": log})
        sizes = {"nodes": nodes, "ranks": ranks, "cell_size": CELL_SIZE_DEFAULT}
        with LocalCluster(Path(scratch), **sizes, saltmarsh=options, keep_checkpoints=False) as it:
            say("ready", seconds=round(time.monotonic() - began, 1))
            pids = pids_by_role(it)
            before = Reading(it, pids)
            time.sleep(IDLE_S)
            say("idle", clients=0, **Reading(it, pids).since(before))
            for number, clients in enumerate(client_counts):
                figures, record = _under_load(
                    it, pids, _load(seed + number, given["duration_s"], given["rate"], clients)
                )
                say("load", clients=clients, rate=given["rate"], **figures)
                records.append(record)
            if flood_s:
                figures, record = flood.measure(it, _load(seed + 1000, flood_s, given["rate"], 40), log, pause_s=0)
                say("flood", **figures)
                records.append(record)
            shared_mb, ended = round(shared_segments(it)[1]), it.end_simulation()
            say("ended", machine_gb=round(taken[0] / 1e9, 1), shared_mb=shared_mb, saltmarsh=ended)
        verdict = Verdict()
        replay = saltmarsh.Options(**problem, ranks=replay_ranks or 1, replay=it.log_path, frames="copied")
        for record in records:
            verdict.add(check(record, replay if replay_ranks else None, owners=False))
    say("checked", **verdict.summary(), faults=verdict.faults[:5])
    if verdict.faults:
        raise SystemExit(1)

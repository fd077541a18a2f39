"""Keep one small run under changing load for a long time, and see whether any role grows.

The load comes in spells, which repeat in cycles. Every spell has new connections, and is checked. Each cycle ends with
gathers, subscriptions and a large scatter, some of them abandoned, and then with one reading of every role.
"""

from __future__ import annotations

import json
import os
import tempfile
import time
from itertools import islice
from pathlib import Path
from typing import Any

import click
import numpy as np

from bench.check import Verdict, check
from bench.load import run_load
from bench.usage import pids_by_role, shared_segments, usage_by_role
from bench.workload import Load
from livesteer import SteeringError
from livesteer.launch import LocalCluster

SPELLS: list[dict[str, Any]] = [
    {"mix": "standard", "rate": 200, "witness": True},
    {"mix": "costly", "rate": 40},
    {"mix": "storm", "rate": 50, "command_rate": 100},
    {"mix": "runaway", "rate": 100, "runaway_rate": 500},
]
SALTMARSH = ["--patches", "2000", "--patch-size", "16", "--witness", "--upheaval-every", "100", "--work", "2"]


def _other_uses(cluster: LocalCluster, random: np.random.Generator) -> None:
    with cluster.connect(timeout=60) as run:
        water = run["water"]
        water.gather("level")
        next(iter(water.stream("speed")))
        list(islice(water.subscribe("window", field="speed"), 10))
        water.volume(region="estuary")
        water.scatter("u", random.uniform(-0.01, 0.01, (512, 512)), region=(0, 0, 1000, 1000)).wait()
        run.status(nodes=True)


def _reading(cluster: LocalCluster) -> dict[str, Any]:
    figures: dict[str, Any] = {}
    for role, usages in usage_by_role(pids_by_role(cluster)).items():
        for name in ("anonymous_mb", "descriptors", "threads"):
            figures[f"{role} {name}"] = round(max(getattr(usage, name) for usage in usages), 1)
        figures[f"{role} pids"] = [usage.pid for usage in usages]
    figures["shared files"], figures["shared mb"] = shared_segments(cluster)
    return figures


@click.command()
@click.option("--minutes", type=click.FloatRange(0, min_open=True), default=30.0)
@click.option("--spell", "spell_s", type=click.FloatRange(0, min_open=True), default=15.0, help="Seconds.")
@click.option("--seed", type=click.IntRange(0), default=1)
def soak(minutes: float, spell_s: float, seed: int) -> None:
    """Run a small mesh under varied load. Prints each role's memory, descriptors and segments after each cycle."""
    verdict, readings, began = Verdict(), [], time.monotonic()
    random = np.random.default_rng(seed)
    with (
        tempfile.TemporaryDirectory(prefix="soak-") as scratch,
        LocalCluster(Path(scratch), nodes=2, ranks=2, saltmarsh=SALTMARSH, keep_checkpoints=False) as cluster,
    ):
        while time.monotonic() - began < minutes * 60:
            for spell in SPELLS:
                load = Load(int(random.integers(1 << 30)), spell_s, processes=1, **spell)
                with tempfile.TemporaryDirectory(dir=scratch) as folder:
                    verdict.add(check(run_load(cluster.connection, load, Path(folder))))
            try:
                _other_uses(cluster, random)
            except SteeringError as error:
                click.echo(f"Not served: {error}", err=True)
            readings.append({"minute": round((time.monotonic() - began) / 60, 1)} | _reading(cluster))
            print(json.dumps(readings[-1] | verdict.summary()), flush=True)
    print(f"{len(os.sched_getaffinity(0))} cores. After the first cycle, at the middle and at the end:")
    for name in readings[0]:
        print(f"{name:24}", *(f"{readings[at][name]!s:>20}" for at in (0, len(readings) // 2, -1)))
    print(verdict)
    if verdict.faults:
        raise SystemExit(1)

"""The flood: does moving many patches cost the tree more than moving a few?

Under one unbroken load, bouts of three regrids alternate between moving a thousandth of an upheaval and all of one:
300 and 300,000 patches of 2 million. Each bout starts with an `upheaval` command.
"""

from __future__ import annotations

import json
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Any

import click

from bench.check import Verdict, check
from bench.load import run_load
from bench.record import Header, Record
from bench.waits import Steps, Waits, spread
from bench.workload import Load
from livesteer.launch import LocalCluster

FRACTIONS = {"few": 0.00015, "many": 0.15}
REGRIDS, REGRID_EVERY = 3, 4


@dataclass(frozen=True)
class Bout:
    kind: str
    steps: range  # whose frames the gateway heard of between the two readings
    registry_bytes: float
    retried: float


def _bouts(run: Any, until: float, pause_s: float) -> Iterator[Bout]:
    for kind in cycle(FRACTIONS):
        if time.time() > until:
            return
        before = run.status()
        step = run["water"].upheaval(fraction=FRACTIONS[kind], regrids=REGRIDS).wait().step
        last = (step // REGRID_EVERY + REGRIDS) * REGRID_EVERY
        while (after := run.status()).step < last:
            time.sleep(min(after.step_s / 4, 0.2))
        grown = (after.counters.get(it, 0) - before.counters.get(it, 0) for it in ("registry_bytes", "queries_retried"))
        if time.time() < until:
            yield Bout(kind, range(before.step + 1, after.step + 1), *grown)
        time.sleep(pause_s)


def _traffic(bouts: list[Bout], record: Record) -> dict[str, float]:
    """Fast steps don't all become frames, so frames are counted as the steps that replies came from."""
    shown = {asked.step for asked in record.answered}
    frames = sum(len(shown.intersection(bout.steps)) for bout in bouts)
    total = sum(bout.registry_bytes for bout in bouts)
    return {
        "bouts": len(bouts),
        "steps": (steps := sum(len(bout.steps) for bout in bouts)),
        "frames": frames,
        "bytes_per_step": round(total / max(steps, 1)),
        "bytes_per_frame": round(total / max(frames, 1)),
        "retried": sum(bout.retried for bout in bouts),
    }


def measure(cluster: LocalCluster, load: Load, step_log: Path, pause_s: float) -> tuple[dict[str, Any], Record]:
    """Run bouts on a cluster whose Saltmarsh writes `step_log`, for as long as the load lasts."""
    bouts: list[Bout] = []

    def stir(header: Header) -> None:
        with cluster.connect(timeout=120) as run:
            time.sleep(load.warm_up_s)
            bouts.extend(_bouts(run, header.measured[1], pause_s))

    with tempfile.TemporaryDirectory() as folder:
        record = run_load(cluster.connection, load, Path(folder), meanwhile=stir)
    steps = Steps.read(step_log)
    waits, upheavals = Waits().add(record, steps), steps.time[steps.moved > 0.1]
    steady = [wait for due, wait in waits.timed if not ((upheavals <= due) & (due < upheavals + 1)).any()]
    figures = {kind: _traffic([bout for bout in bouts if bout.kind == kind], record) for kind in FRACTIONS}
    figures |= {"steady": spread(steady), "after upheaval": spread(waits.by_kind["after upheaval"])}
    return figures | {"failures": dict(waits.failures.most_common(4))}, record


@click.command()
@click.option("--nodes", type=click.IntRange(1), default=4)
@click.option("--ranks", type=click.IntRange(2), default=16)
@click.option("--patches", type=click.IntRange(32), default=2_000_000)
@click.option("--patch-size", type=click.IntRange(4), default=4)
@click.option("--work", type=click.FloatRange(1), default=1.0)
@click.option("--rate", type=click.FloatRange(1), default=400.0, help="Queries a second.")
@click.option("--duration", "duration_s", type=click.FloatRange(1), default=40.0, help="Seconds for each ownership.")
@click.option("--seed", type=click.IntRange(0), default=1)
def flood(nodes: int, ranks: int, rate: float, duration_s: float, seed: int, **solver: float) -> None:
    """Move 15% of the patches at three regrids running, and compare registry traffic and waits with moving 0.015%."""
    verdict = Verdict()
    for ownership in ("curve", "scattered"):
        with tempfile.TemporaryDirectory(prefix="flood-") as scratch:
            log = Path(scratch, "steps")
            options = [f"--{name.replace('_', '-')}={value}" for name, value in solver.items()]
            options += ["--witness", f"--placement={ownership}", f"--step-log={log}", f"--seed={seed}"]
            with LocalCluster(Path(scratch), nodes=nodes, ranks=ranks, saltmarsh=options, keep_checkpoints=False) as it:
                figures, record = measure(it, Load(seed, duration_s, rate=rate, witness=True), log, pause_s=1.5)
                ended = it.end_simulation()
        verdict.add(check(record))
        print(json.dumps({"ownership": ownership} | figures | {"saltmarsh": ended}), flush=True)
    print(verdict)
    if verdict.faults:
        raise SystemExit(1)

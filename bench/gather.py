"""Measure gathers under load: their rate, the gateways' memory, step time and the other clients' waits.

    python -m bench.gather --gb 2 --witness
    python -m bench.gather --connection run/connection.json --step-log steps --witness

Spans of gathers back to back alternate with pauses, within one run and one load. The load has no commands, since those
would change the solver's work. `bench.spans` has the arithmetic for step time. Every gather is checked: its patches
must tile the domain, and with --witness every cell must hold the number of the gather's step.
"""

from __future__ import annotations

import asyncio
import json
import os
import secrets
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

import livesteer
import livesteer.aio
from bench.desk import livesteer_system
from bench.gatherer import RETRY_S, Gatherer
from bench.load import CONNECT_S, run_load
from bench.overhead import Span
from bench.record import Header
from bench.setting import WARM_UP_STEPS, Setting
from bench.spans import lost_time
from bench.waits import Steps, Waits, spread
from bench.workload import Load

WARM_UP_S = 3.0
SCATTER_SHAPE, SCATTER_S_MAX = (4096, 8192), 600.0


@dataclass
class Trial:
    """`does` is "gather", "scatter", or "nothing", which should measure no added time."""

    connection: Path
    gatherer: Gatherer
    does: str
    span_s: float
    pause_s: float
    quiet: list[Span] = field(default_factory=list)
    busy: list[Span] = field(default_factory=list)
    charged: dict[str, float] = field(default_factory=dict)  # as the budget had it at the end of the last span

    async def alternate(self, rounds: int, until: float) -> None:
        """Begins and ends with a pause. Stops early if the load would end before another round does."""
        async with livesteer.aio.connect(self.connection, timeout=30) as run:
            await self._pause()
            for _ in range(rounds):
                begin = time.time()
                while time.time() < begin + self.span_s:
                    await self._once(run["water"])
                self.busy.append((begin, time.time()))
                self.charged = {name: round(it, 4) for name, it in (await run.status()).shares.items()}
                await self._pause()
                if 2 * time.time() - begin > until:
                    break

    async def _once(self, water: Any) -> None:
        if self.does == "gather":
            await self.gatherer.once(water)
        elif self.does == "scatter":
            array = np.full(SCATTER_SHAPE, 1e-3 * len(self.busy))  # equal arrays would be stored once
            await (await water.scatter("inflow", array)).wait(timeout=SCATTER_S_MAX)
        else:
            await asyncio.sleep(self.span_s)

    async def _pause(self) -> None:
        begin = time.time()
        await asyncio.sleep(self.pause_s)
        self.quiet.append((begin, time.time()))


def warm_up(connection: Path, budget: float | None) -> None:
    """A run's first steps make its buffers, and would flatter those that follow."""
    with livesteer.connect(connection, timeout=CONNECT_S) as run:
        if budget:
            run.set_budget(budget)
        while run["water"].layout(limit=1).step <= WARM_UP_STEPS:
            time.sleep(RETRY_S)


@contextmanager
def peak_memory(pids: dict[str, list[int]]) -> Iterator[dict[str, int]]:
    """The greatest resident size of any one gateway, and of any one station, and the growth of /dev/shm, in MB."""
    peaks = {role: 0 for role in ("gateway", "station") if pids.get(role)}
    done, roles, shared = threading.Event(), list(peaks), shutil.disk_usage("/dev/shm").used

    def watch() -> None:
        while not done.wait(0.1):
            peaks["shared"] = max(peaks.get("shared", 0), (shutil.disk_usage("/dev/shm").used - shared) // 10**6)
            for role in roles:
                peaks[role] = max(peaks[role], *(psutil.Process(pid).memory_info().rss // 10**6 for pid in pids[role]))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield peaks
    finally:
        done.set()
        watcher.join()


def cpu_seconds(pids: list[int]) -> float:
    return round(sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids), 1)


def rates(gatherer: Gatherer) -> dict[str, Any]:
    each = [round(it["bytes"] / it["seconds"] / 1e9, 3) for it in gatherer.whole]
    if not each:
        return {}
    size, seconds = (sum(it[name] for it in gatherer.whole) for name in ("bytes", "seconds"))
    return {
        "gathers": len(each),
        "gb": round(gatherer.whole[-1]["bytes"] / 1e9, 3),
        "gb_per_s": {"in_all": round(size / seconds / 1e9, 3), "first": each[0], "median": float(np.median(each))},
        "least_gb_per_s": min(each),
        "pin_s": [round(it["pin_s"], 1) for it in gatherer.whole[:8]],
        "streams_resumed": sum(it["resumed"] for it in gatherer.whole),
    }


def summarise(trial: Trial, steps: Steps, waits: Waits, cycle: int) -> dict[str, Any]:
    spans = {"quiet": trial.quiet, "busy": trial.busy}
    return rates(trial.gatherer) | {
        "span_s": round(float(np.median([end - begin for begin, end in trial.busy])), 2),
        "steps": lost_time(steps, trial.quiet, trial.busy, cycle),
        "charged": trial.charged,
        "other_clients": {
            name: spread([wait for due, wait in waits.timed if any(begin <= due < end for begin, end in some)])
            for name, some in spans.items()
        },
        "failures": dict(waits.failures.most_common(4)),
        "faults": trial.gatherer.faults[:8],
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--connection", type=click.Path(exists=True, path_type=Path), help="A running Saltmarsh, not a new one.")
@click.option("--step-log", type=click.Path(path_type=Path), help="Its --step-log. Without, replies time the steps.")
@click.option("--witness", is_flag=True, help="Gather `age`, and check every cell.")
@click.option("--gb", type=click.FloatRange(0.001), default=2.0, help="The field's size.")
@click.option("--one-field", is_flag=True, help="Store only `level`, for the largest sizes.")
@click.option("--nodes", type=click.IntRange(1), default=4)
@click.option("--ranks-per-node", type=click.IntRange(1), default=4)
@click.option("--gateways", type=click.IntRange(1), default=1)
@click.option("--placement", type=click.Choice(["spare", "shared"]), default="spare", help="Agents' cores.")
@click.option("--frames", type=click.Choice(["lent", "copied"]), default="lent", help="Saltmarsh's memory.")
@click.option(
    "--by-nodes", type=click.Path(exists=True, resolve_path=True), help="The run's --gather-dir, to write in."
)
@click.option("--regrid-every", type=click.IntRange(1), default=4)
@click.option("--work", type=click.FloatRange(1), default=1.0, help="Saltmarsh's. At 1 it is bound by memory.")
@click.option("--streams", type=click.IntRange(1), help="By default the client chooses.")
@click.option("--budget", type=click.FloatRange(0.001, 1), help="At 1, the gather is as fast as its path allows.")
@click.option("--rate", type=click.FloatRange(1), default=400.0, help="The other clients' queries a second.")
@click.option("--span", "span_s", type=click.FloatRange(0.1), default=4.0, help="The least seconds in a span.")
@click.option("--pause", "pause_s", type=click.FloatRange(0.1), help="Seconds between spans. By default --span.")
@click.option(
    "--do", type=click.Choice(["gather", "scatter", "nothing"]), default="gather", help="A scatter is 268 MB."
)
@click.option("--patch-size", type=click.IntRange(8), default=64)
@click.option("--rounds", type=click.IntRange(1), default=3)
@click.option("--duration", "duration_s", type=float, help="Of the load. Raise it for gathers that outlast a span.")
def main(connection: Path | None, step_log: Path | None, gb: float, one_field: bool, **options: Any) -> None:
    sizes = {
        name: options[name] for name in ("nodes", "ranks_per_node", "gateways", "placement", "regrid_every", "work")
    }
    side, seed = options["patch_size"], secrets.randbits(31)
    setting = Setting(
        patches=max(32, round(gb * 1e9 / (side * side * 8))), patch_size=side, frames=options["frames"], **sizes
    )
    span_s, pause_s = options["span_s"], options["pause_s"] or options["span_s"]
    duration_s = options["duration_s"] or (1.3 * span_s + pause_s) * options["rounds"] + pause_s + 1
    load = Load(
        seed,
        duration_s,
        WARM_UP_S,
        rate=options["rate"],
        witness=options["witness"],
        processes=2,
        command_rate=0.0,
    )
    with ExitStack() as stack:
        folder, pids, cores = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}, []
        if connection is None:
            step_log = folder / "steps"
            solver = setting.solver(seed, witness=options["witness"], one_field=one_field, step_log=step_log)
            served = stack.enter_context(livesteer_system(setting, solver, folder / "run"))
            connection, pids, spare = served.connection, served.pids, setting.cores()["load"]
            cores = spare[:2]
            os.sched_setaffinity(0, spare[2:] or spare)
        gatherer = Gatherer(options["witness"], options["streams"], folder=options["by_nodes"])
        trial = Trial(connection, gatherer, options["do"], span_s, pause_s)

        def meanwhile(header: Header) -> None:
            begin, end = header.measured
            time.sleep(max(begin - time.time(), 0))
            asyncio.run(trial.alternate(options["rounds"], end))

        warm_up(connection, options["budget"])
        with peak_memory(pids) as peaks:
            record = run_load(connection, load, folder / "load", cores, meanwhile)
        cpu_s = {role: cpu_seconds(pids[role]) for role in ("agent", "gateway") if role in pids}
        cpu_s["client"] = cpu_seconds([os.getpid()])
        steps = Steps.read(step_log) if step_log else Steps.seen(record)
    if one_field:  # questions about the fields that it lacks were refused at once, and say nothing
        record.asked = [it for it in record.asked if it.question.field not in ("speed", "inflow")]
        record.planned = []
    result = summarise(trial, steps, Waits().add(record, steps), setting.regrid_every) | {
        "memory_mb": peaks,
        "cpu_s": cpu_s,
    }
    click.echo(json.dumps(result))
    if trial.gatherer.faults:
        raise click.ClickException("a gather was wrong")


if __name__ == "__main__":
    main()

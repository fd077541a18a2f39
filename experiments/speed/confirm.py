"""How long commands take to be confirmed, on a small local cluster: `python -m experiments.speed.confirm --help`.

Forty clients send the benchmark's commands, and in a storm one more sets a parameter every 0.3 s. Each node's ranks
share one of the last cores. With `--uneven`, the first node has two, and reaches each ballot early.
`BOXES=4` in the environment makes the sides of the load's boxes four times as long.
"""

from __future__ import annotations

import math
import os
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

from bench.load import run_load
from bench.record import Header
from bench.waits import Steps
from bench.workload import Load, Schedule
from livesteer import SteeringError
from livesteer.launch import LocalCluster, Pins

_box, _SCALE = Schedule._box, float(os.environ.get("BOXES", 1))
Schedule._box = lambda self, *sides: _box(self, *[it * _SCALE for it in sides])  # the generators import this too


def _spread(waits: list[float]) -> str:
    return "/".join(f"{it * 1e3:.0f}" for it in np.percentile(waits or [math.nan], [50, 90, 99], method="higher"))


def _stand_by(run: Any, begin: float, end: float, waits: list[list[float]]) -> None:
    """Each command's waits for its ack and its confirmation."""
    time.sleep(max(begin - time.time(), 0.0))
    while (began := time.time()) < end:
        waits.append([math.inf, math.inf])
        with suppress(SteeringError):
            ticket = run["breach"].set(width=200.0)
            waits[-1][0] = time.time() - began
            ticket.wait()
            waits[-1][1] = time.time() - began
        time.sleep(0.3)


@click.command()
@click.option("--nodes", default=3)
@click.option("--ranks-per-node", default=4)
@click.option("--work", default=8.0)
@click.option("--gateways", default=1)
@click.option("--shared/--spare", default=True, help="Whether agents run on their ranks' cores.")
@click.option("--uneven", is_flag=True)
@click.option("--mix", type=click.Choice(["standard", "storm"]), default="standard")
@click.option("--command-rate", default=4.0)
@click.option("--rate", default=20.0, help="Queries a second.")
@click.option("--duration", default=30.0)
@click.option("--seed", default=1)
def main(
    nodes: int, ranks_per_node: int, work: float, gateways: int, shared: bool, uneven: bool, **load: float
) -> None:
    usable, ranks = sorted(os.sched_getaffinity(0)), nodes * ranks_per_node
    taken = usable[-nodes - uneven :]
    cores = np.repeat(taken[-nodes:], ranks_per_node).tolist()
    cores[:ranks_per_node:2] = [taken[0]] * len(cores[:ranks_per_node:2])
    os.sched_setaffinity(0, set(usable) - set(taken))
    given = Load(duration_s=load.pop("duration"), processes=2, **load)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        options = f"--patches {488 * ranks} --work {work} --step-log {folder / 'steps'}".split()
        pins = Pins(ranks=cores, agents="ranks" if shared else ())
        size = {"nodes": nodes, "ranks": ranks, "gateways": gateways, "settings": {"shared_cores": shared}}
        with (
            LocalCluster(folder, saltmarsh=options, pins=pins, keep_checkpoints=False, **size) as cluster,
            cluster.connect() as run,
        ):
            bystander, agent, used, shares = [], psutil.Process(cluster.pid("agent1")), [], {}

            def meanwhile(header: Header) -> None:
                with ThreadPoolExecutor() as pool:
                    if given.mix == "storm":
                        pool.submit(_stand_by, run, *header.measured, bystander)
                    for moment in header.measured:
                        time.sleep(max(moment - time.time(), 0.0))
                        used.append([agent.num_ctx_switches().voluntary, sum(agent.cpu_times()[:2])])
                shares.update(run.status(nodes=True).nodes[0].detail)
                run.set_budget(1.0)  # to clear the backlog

            record = run_load(cluster.connection, given, folder / "load", meanwhile=meanwhile)
        steps, (begin, end) = Steps.read(folder / "steps"), record.header.measured
    ordered = [it for it in record.ordered if begin <= it.due < end]
    confirmed = [it for it in record.ordered if it.confirmed and begin <= it.confirmed < end]
    wakes, cpu_s = np.diff(used, axis=0)[0] / (end - begin)
    print(f"step {steps.mean_ms(*steps.between(begin, end)):.0f} ms; {dict(Counter(it.status for it in ordered))}")
    print(f"confirmed {len(confirmed) / (end - begin):.0f}/s; an agent woke {wakes:.1f}/s, for {cpu_s:.2%} of a core")
    print("charged:", *[f"{name[:-6]} {it:.2%}" for name, it in shares.items() if name.endswith("_share")])
    print("p50/p90/p99, ms: ack", _spread([it.acked - it.due for it in ordered if it.acked]), end="; ")
    print("confirmed", _spread([it.confirmed - it.due for it in confirmed]), end="; ")
    print("after its step", _spread([it.confirmed - np.interp(it.step, steps.step, steps.time) for it in confirmed]))
    boundaries = [it.step - int(np.interp(it.acked, steps.time, steps.step)) for it in confirmed]
    print("boundaries from ack to applying:", dict(sorted(Counter(boundaries).most_common(8))))
    if bystander:
        print("the bystander: ack {}; confirmed {}".format(*map(_spread, zip(*bystander, strict=True))))


if __name__ == "__main__":
    main()

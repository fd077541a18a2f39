"""`python -m bench roofline`: the comparison on one machine."""

from __future__ import annotations

import os
import secrets
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

from bench import report
from bench.check import check
from bench.desk import confined, fresh_seed, livesteer_system, scratch
from bench.options import COUNT, POSITIVE, size_options, take
from bench.overhead import Span
from bench.phases import Driver, wait_until_whole
from bench.roofline import boundary, compare, tree
from bench.roofline.demand import Demand
from bench.roofline.limits import Limits
from bench.setting import Calibration, Served, Setting, warm_up
from bench.usage import Usage
from bench.waits import Steps
from bench.workload import Load
from saltmarsh import Options

SAMPLE_EVERY_S = 0.25


@click.command()
@click.option("--rate", "rates", type=COUNT, multiple=True, default=[400, 4000], help="Queries a second.")
@click.option("--rounds", type=click.IntRange(2), default=18, help="Each is a turn of Livesteer and one of the tree.")
@click.option("--turn", "turn_s", type=POSITIVE, default=10.0, help="Seconds in a turn.")
@click.option("--commands", "commands_s", type=click.FloatRange(0), default=15.0, help="Seconds to time commands for.")
@click.option("--boundary", "boundary_s", type=click.FloatRange(0), default=6.0, help="Seconds to time boundaries for.")
@click.option("--step-ms", type=POSITIVE, default=25.0)
@click.option("--unix", is_flag=True, help="Link the bare tree by Unix sockets, as Livesteer is on one machine.")
@click.option("--json", "out", type=click.File("a"), help="Add each rate's figures to this file.")
@size_options
def roofline(rates: list[int], rounds: int, turn_s: float, out: Any, **given: Any) -> None:
    """Set tuned Livesteer against this machine's limits, and against a bare tree that runs in turn on the same cores.

    Livesteer keeps its default budget, and is frozen during the tree's turns. Ratios have 95% intervals.
    """
    print(limits := Limits.measure(), flush=True)
    if given["boundary_s"]:
        print(boundary.line(boundary.cold_boundaries(given["boundary_s"])), flush=True)
    warm_up()
    setting, seed = Setting(**take(Setting, given)), fresh_seed()
    if not given["work"]:
        setting = replace(setting, work=Calibration.measure(setting).work_for(given["step_ms"]))
    with _comparison(setting, seed, given["unix"]) as comparison:
        commands = _commands(comparison, limits, given["commands_s"]) if given["commands_s"] else {}
        for rate in rates:
            row = comparison.run(rate, rounds, turn_s)
            for name, limit in _stage_limits(comparison.demand, limits).items():
                row["stages"][name]["limit"] = limit
            row["stages"], commands = row["stages"] | commands, {}
            print(*compare.lines(row), sep="\n", flush=True)
            if out:
                print(report.as_json(row | {"limits": asdict(limits), "setting": setting}), file=out, flush=True)
    print(comparison.verdict)
    if comparison.verdict.faults:
        raise SystemExit(1)


def _stage_limits(demand: Demand, limits: Limits) -> dict[str, float]:
    """A query makes six hops, and its bytes three. Each end of a stream is charged half of the time that it takes."""
    size, nodes = demand.bytes.sum(axis=1), (demand.bytes > 0).sum(axis=1).mean()
    stream_us, reading_us = size / limits.stream_gb_s / 1e3, demand.lines * limits.line_ns / 1e3
    waits_ms = (6 * limits.hop_us + 3 * stream_us + reading_us.max(axis=1)) / 1e3
    cpu_us = {
        "gateway CPU": 2 * limits.message_us + stream_us.mean(),
        "station CPU": (1 + nodes) * limits.message_us + stream_us.mean(),
        "agent CPU": nodes * limits.message_us + stream_us.mean() / 2 + reading_us.sum(axis=1).mean(),
    }
    waits = {"median wait": np.median(waits_ms), "p99 wait": np.quantile(waits_ms, 0.99)}
    return {name: float(it) for name, it in (waits | cpu_us | {"tree CPU": sum(cpu_us.values())}).items()}


def _commands(comparison: compare.Comparison, limits: Limits, seconds: float) -> dict[str, Any]:
    """An ack needs two hops and a sync. A confirmation needs half a step, six hops and two syncs."""
    phase, hop_ms = comparison.driver.steady("standard", seconds), limits.hop_us / 1e3
    comparison.verdict.add(check(phase.record))
    row = phase.row
    print(f"Steps take {row['step_ms']:.1f} ms.", flush=True)
    return {
        "median ack": {"limit": 2 * hop_ms + limits.sync_ms, "cost": row["ack_p50"]},
        "median confirm": {"limit": row["step_ms"] / 2 + 6 * hop_ms + 2 * limits.sync_ms, "cost": row["confirm_p50"]},
    }


@contextmanager
def _comparison(setting: Setting, seed: int, unix: bool) -> Iterator[compare.Comparison]:
    cores, token = setting.cores(), secrets.token_hex(16)
    with ExitStack() as stack:
        folder = stack.enter_context(scratch(None))
        solver = setting.solver(seed, step_log=folder / "steps")
        served = stack.enter_context(livesteer_system(setting, solver, folder / "run"))
        gateway, station = (str(folder / name) if unix else _free_address() for name in ("gateway", "station"))
        jobs = [("gateway", cores["gateways"][0], [0, setting.nodes, gateway, "-"])]
        jobs += [("station", cores["stations"][0], [0, setting.nodes, station, gateway])]
        jobs += [("agent", core, [node, 1, "-", station]) for node, core in enumerate(cores["agents"])]
        pids = {role: served.pids[role] for role in compare.ROLES}
        for role, core, words in jobs:
            command = ["taskset", "-c", str(core), sys.executable, "-m", tree.__name__, *map(str, words)]
            process = subprocess.Popen(
                command, cwd=Path(__file__).parents[2], env=os.environ | {tree.TOKEN_NAME: token}
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            pids.setdefault(f"bare {role}", []).append(process.pid)
        stack.enter_context(confined(cores["load"]))
        base, meter = Load(seed, processes=len(cores["load"])), stack.enter_context(_metered(pids))
        driver = Driver(served.connection, lambda: Steps.read(folder / "steps"), folder, base, 1, cores["load"])
        options = Options(patches=setting.patches, patch_size=setting.patch_size, seed=seed)
        yield compare.Comparison(
            driver, options, setting.nodes, gateway, token.encode(), meter, partial(_frozen, served)
        )


def _free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return "{}:{}".format(*probe.getsockname())


@contextmanager
def _frozen(served: Served) -> Iterator[None]:
    pids = [pid for role in compare.ROLES for pid in served.pids[role]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    time.sleep(1)  # for its links to notice their silence, and be made again
    wait_until_whole(served.connection)


@contextmanager
def _metered(pids: dict[str, list[int]]) -> Iterator[Any]:
    """Gives a function from a span to each role's CPU time in it."""
    samples, done = [], threading.Event()

    def sample() -> None:
        samples.append([time.time(), *(sum(Usage.of(pid).cpu_s for pid in some) for some in pids.values())])

    def keep_sampling() -> None:
        while not done.wait(SAMPLE_EVERY_S):
            sample()

    def used_s(span: Span) -> dict[str, float]:
        sample()
        times, *columns = np.transpose(sorted(samples))
        return {role: float(np.ptp(np.interp(span, times, it))) for role, it in zip(pids, columns, strict=True)}

    (thread := threading.Thread(target=keep_sampling)).start()
    try:
        yield used_s
    finally:
        done.set()
        thread.join()

"""Is the budget kept under overload? One table, of each load at each step time, kind of frame and placement.

A bare twin runs at the same time as the steered simulation, and the two swap cores four times a second, so that drift
and uneven cores cancel. Neither is ever frozen, which would give the budget idle time to save up. Each load's span is
cut into blocks; the interval is over the blocks. Work that commands cause in the solver is included. What steering
costs both twins alike, such as memory bandwidth, is left out.
"""

from __future__ import annotations

import json
import math
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from itertools import pairwise, product
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np

from bench.check import Verdict, check
from bench.desk import interval
from bench.load import run_load
from bench.record import Header, Record
from bench.setting import Setting, flags, run_alone
from bench.usage import pids_by_role, usage_by_role
from bench.waits import Steps, Waits, percentile
from bench.workload import STORM_RATE, Load
from livesteer import SteeringError
from livesteer.launch import LocalCluster, Pins

SWAP_S, BLOCKS, STEPS_MIN = 0.25, 6, 12
PATIENCE_S = 6.0  # after which the bystander's command counts as an infinite wait
# The storm is last, since its backlog outlasts it.
LOADS: dict[str, dict[str, Any]] = {
    "standard": {},
    "tenfold": {"clients": 400},
    "gathers": {"clients": 400},
    "costly": {"mix": "costly", "rate": 1500},
    "runaway": {"mix": "runaway", "clients": 39, "rate": 100, "runaway_rate": 2000},
    "storm": {"mix": "storm", "rate": 100, "command_rate": STORM_RATE},
}
COLUMNS = ("step_ms", "frames", "placement", "load", "bare_ms", "added", "within", "shown", "offered", "served")
COLUMNS += ("stale", "served_p99", "refusal_p99", "ack_max", "applied_max", "applied", "gather_mb_s", "memory_mb")


@dataclass(frozen=True)
class Case:
    step_ms: float
    setting: Setting
    ranks: list[int]  # the cores of the steered ranks, at first
    twin: list[int]
    seed: int
    favour: bool


def _pin(pid: int, cores: list[int]) -> None:
    for task in os.listdir(f"/proc/{pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task), cores)


@contextmanager
def _repeating(action: Callable[[], None], pause_s: float) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> None:
        while not done.wait(pause_s):
            action()

    (thread := threading.Thread(target=repeat, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextmanager
def _twin(case: Case, pids: dict[str, list[int]], folder: Path) -> Iterator[None]:
    pid_file, cores = folder / "bare-pids", [case.ranks, case.twin]
    changes = {"steering": False, "steps": 0, "step_log": folder / "bare", "pid_file": pid_file}
    options = flags(case.setting.solver(case.seed, pin=tuple(case.twin), **changes))

    def swap() -> None:
        cores.reverse()
        for pid, core in zip(pids["rank"] + bare, cores[0] + cores[1], strict=True):
            _pin(pid, [core])
        if case.setting.placement == "shared":
            for pid, own in zip(pids["agent"], np.array_split(cores[0], case.setting.nodes), strict=True):
                _pin(pid, own.tolist())

    # In a session of its own, as the steered one is: the kernel may share cores out by session.
    command = [sys.executable, "-m", "saltmarsh", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True) as process:
        try:
            while not (pid_file.exists() and (folder / "bare").exists()):
                if process.poll() is not None:
                    raise click.ClickException("the bare twin did not start; its error is above")
                time.sleep(0.02)
            bare = [rank["pid"] for rank in json.loads(pid_file.read_text())]
            if case.favour:
                for pid in bare + pids["rank"] + pids["agent"] * (case.setting.placement == "shared"):
                    Path(f"/proc/{pid}/autogroup").write_text("-20")
            with _repeating(swap, SWAP_S):
                yield
        finally:
            process.kill()  # its ranks die with it


class Bystander:
    """One more client, which sends a command now and then, and may gather."""

    def __init__(self, run: Any) -> None:
        self._run = run
        self.acks: list[float] = []
        self.applied: list[float] = []
        self.gathered_bytes = 0

    def command(self) -> None:
        began, acked, applied = time.time(), math.inf, math.inf
        with suppress(SteeringError):
            ticket = self._run["breach"].set(width=200.0)
            acked = time.time()
            ticket.wait(timeout=PATIENCE_S)
            applied = time.time()
        self.acks.append(acked - began)
        self.applied.append(applied - began)

    def gather(self, until: float) -> None:
        while time.time() < until:
            try:
                for chunk in self._run["water"].stream("level", timeout=max(until - time.time(), 0.1)):
                    if time.time() > until:
                        break
                    self.gathered_bytes += chunk.value.nbytes
            except SteeringError:
                time.sleep(0.1)


def _added(folder: Path, span: tuple[float, float]) -> dict[str, Any]:
    edges = np.linspace(*span, BLOCKS + 1)
    steered, bare = (
        np.interp(edges, it.time, it.step) for it in map(Steps.read, (folder / "steered", folder / "bare"))
    )
    blocks = [((d - c) / (b - a) - 1) * 100 for (a, b), (c, d) in zip(pairwise(steered), pairwise(bare), strict=True)]
    return {
        "bare_ms": round((span[1] - span[0]) / (bare[-1] - bare[0]) * 1e3, 1),
        "added": round(((bare[-1] - bare[0]) / (steered[-1] - steered[0]) - 1) * 100, 1),
        "within": interval(blocks)["within"],
    }


def _service(record: Record, steps: Steps) -> dict[str, Any]:
    """Served means whole and fresh. A runaway's own queries count only among the refusals."""
    waits, (begin, end) = Waits().add(record, steps), record.header.measured
    queries, seconds = waits.by_kind["queries"], end - begin
    served = [wait for wait in queries if wait < math.inf]
    refusals = [it.done - it.sent for it in record.asked if it.status == "overloaded" and it.due >= begin]
    return {
        "offered": round(len(queries) / seconds),
        "served": round(len(served) / seconds, 1),
        "stale": waits.failures["stale"],
        "served_p99": round(percentile(served, 0.99) * 1e3, 1),
        "refusal_p50": round(percentile(refusals, 0.5) * 1e3, 1),
        "refusal_p99": round(percentile(refusals, 0.99) * 1e3, 1),
        "applied": round(sum(begin <= (it.confirmed or 0) < end for it in record.ordered) / seconds),
        "failures": dict(waits.failures.most_common(3)),
    }


def _one_load(cluster: LocalCluster, name: str, load: Load, verdict: Verdict) -> dict[str, Any]:
    with cluster.connect(timeout=10) as run, tempfile.TemporaryDirectory() as scratch:
        bystander, memory, shown = Bystander(run), {}, []

        def meanwhile(header: Header) -> None:
            begin, end = header.measured
            time.sleep(max(begin - time.time(), 0.0))
            with _repeating(bystander.command, 0.3):
                if name == "gathers":
                    bystander.gather(end)
                time.sleep(max(end - time.time(), 0.0))
                shown.append(run.status().overhead)
            usage = usage_by_role(pids_by_role(cluster))
            memory.update({role: round(max(it.anonymous_mb for it in usage[role])) for role in usage if role != "rank"})
            run.set_budget(1.0)  # to clear the backlog

        run.set_budget(cluster.budget)
        record = run_load(cluster.connection, load, Path(scratch), meanwhile=meanwhile)
        run.set_budget(cluster.budget)
    verdict.add(check(record))
    return (
        _added(cluster.folder, record.header.measured)
        | _service(record, Steps.read(cluster.folder / "steered"))
        | {
            "shown": round(shown[0] * 100, 1),
            "ack_max": round(max(bystander.acks, default=math.nan) * 1e3, 1),
            "applied_max": round(max(bystander.applied, default=math.nan) * 1e3, 1),
            "gather_mb_s": round(bystander.gathered_bytes / load.duration_s / 1e6),
            "memory_mb": "/".join(str(memory[role]) for role in ("agent", "station", "gateway")),
        }
    )


def _run_case(case: Case, names: list[str], duration_s: float, rate: float, verdict: Verdict) -> Iterator[dict]:
    setting = case.setting
    others = sorted(os.sched_getaffinity(0) - {*case.ranks, *case.twin})
    pins = Pins(ranks=case.ranks, agents="ranks" if setting.placement == "shared" else ())
    duration_s = max(duration_s, STEPS_MIN * case.step_ms / 1e3)
    with tempfile.TemporaryDirectory(prefix="overload-") as scratch:
        folder = Path(scratch)
        options = flags(setting.solver(case.seed, pin=tuple(case.ranks), step_log=folder / "steered"))
        size = {"nodes": setting.nodes, "ranks": setting.ranks, "saltmarsh": options, "keep_checkpoints": False}
        with LocalCluster(folder, pins=pins, **size) as cluster, _twin(case, pids_by_role(cluster), folder):
            with cluster.connect() as run:  # agents' first queries fault their pages in
                run.set_budget(1.0)
                run_load(cluster.connection, Load(case.seed, 0.5, 0.5, command_rate=0), folder / "warm-up")
            for number, name in enumerate(names):
                given = {"rate": rate} if name in ("tenfold", "gathers") else {}
                warm_up_s = max(1.0, 2 * case.step_ms / 1e3)
                load = Load(case.seed + number, duration_s, warm_up_s, processes=min(len(others), 6))
                row = _one_load(cluster, name, msgspec.structs.replace(load, **given | LOADS[name]), verdict)
                yield {
                    "step_ms": case.step_ms,
                    "frames": setting.frames,
                    "placement": setting.placement,
                    "load": name,
                } | row


def _sized(setting: Setting, step_ms: float, cores: list[int]) -> Setting:
    """Desk's 488 patches a rank, or fewer if the step must be shorter than that allows."""

    def bare_ms(work: float, steps: int) -> float:
        options = setting.solver(0, steering=False, pin=tuple(cores), steps=steps + 4, warm_up=4, work=work)
        return run_alone(options)[1]["mean_step_ms"]

    least_ms = bare_ms(1, 100)
    if least_ms >= step_ms:
        return replace(setting, patches=round(setting.patches * step_ms / least_ms))
    return replace(setting, work=round(1 + 10 * (step_ms - least_ms) / (bare_ms(11, 20) - least_ms), 2))


def _print_row(values: Any) -> None:
    print(*(f"{value!s:>{max(len(name), 8)}}" for name, value in zip(COLUMNS, values, strict=True)), flush=True)


def _each(name: str, kind: Any, *default: Any, help: str = "") -> Any:
    return click.option(name, type=kind or click.Choice(default), multiple=True, default=default, help=help)


@click.command()
@_each("--step-ms", click.FloatRange(1), 5, 25, 100, 800)
@_each("--frames", None, "lent", "copied")
@_each("--placement", None, "spare", "shared", help="Whether agents have cores of their own.")
@_each("--load", None, *LOADS)
@click.option("--ranks-per-node", type=click.IntRange(1), default=2, help="Of two nodes. Ranks take the last cores.")
@click.option("--rate", type=click.FloatRange(1), default=8000.0, help="Queries a second of tenfold and gathers.")
@click.option("--duration", "duration_s", type=click.FloatRange(1), default=6.0, help="Seconds, or 12 steps if longer.")
@click.option("--out", type=click.File("a"), help="Add each row to this file too, as JSON with more figures.")
@click.option("--favour", is_flag=True, help="Give the ranks' cores to this run first, on a busy machine. Needs root.")
@click.option("--seed", type=click.IntRange(0), default=1)
def overload(ranks_per_node: int, rate: float, duration_s: float, out: Any, seed: int, **each: Any) -> None:
    """Overload a run in every way, beside a bare twin. Waits are in ms, overheads in percent, rates a second."""
    usable = sorted(os.sched_getaffinity(0))
    taken = usable[-4 * ranks_per_node :]
    if len(usable) < len(taken) + 4:
        raise click.UsageError("this needs a core for each rank of both twins, and four more; lower --ranks-per-node")
    os.sched_setaffinity(0, set(usable) - set(taken))  # inherited by all that isn't pinned
    ranks, twin, verdict = taken[: len(taken) // 2], taken[len(taken) // 2 :], Verdict()
    base = Setting(nodes=2, ranks_per_node=ranks_per_node, patches=488 * len(ranks))
    _print_row(COLUMNS)
    for step_ms in each["step_ms"]:
        sized = _sized(base, step_ms, ranks)
        for frames, placement in product(each["frames"], each["placement"]):
            case = Case(step_ms, replace(sized, frames=frames, placement=placement), ranks, twin, seed, each["favour"])
            for row in _run_case(case, each["load"], duration_s, rate, verdict):
                _print_row(row[name] for name in COLUMNS)
                if out:
                    print(json.dumps(row), file=out, flush=True)
    print(verdict)
    if verdict.faults:
        raise SystemExit(1)

"""Measure a system under load: waits, added step time, CPU and memory, with every answer checked.

Overhead comes from whole runs, in rounds. Each round has a fresh seed and three runs on the same cores:

- steered: the system under load;
- bare: Saltmarsh with no steering layer, in ordinary memory;
- replayed: Saltmarsh in ordinary memory, applying the steered run's commands with no network.

All three are timed over the same step numbers, so they hold the same regrids. `added` is steered over bare. It
splits into `solver`, the work that the commands cause (replayed over bare), and `steering` (steered over replayed).
`bench.turns` is far quieter, but leaves out what idle steering processes cost, and the solver's work for commands.
"""

from __future__ import annotations

import math
import secrets
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import psutil

import saltmarsh
from bench.check import Verdict, check
from bench.load import run_load
from bench.record import Header, Record
from bench.setting import Served, Setting, flags, run_alone
from bench.waits import Steps, Waits
from bench.workload import Load
from livesteer.launch import LocalCluster, Pins

# Given a setting, Saltmarsh's options and an empty folder, runs until it is left.
System = Callable[[Setting, dict[str, Any], Path], AbstractContextManager[Served]]

CAPACITY_P99_MS, CAPACITY_OVERHEAD_PERCENT, CAPACITY_CLIENTS = 50.0, 5.0, 400
RATE_MIN, RATE_MAX = 50.0, 51_200.0


@contextmanager
def livesteer_system(setting: Setting, solver: dict[str, Any], folder: Path) -> Iterator[Served]:
    cores = setting.cores()
    agents = cores["agents"] if setting.placement == "spare" else "ranks"
    pins = Pins(ranks=cores["ranks"], agents=agents, stations=cores["stations"], gateways=cores["gateways"])
    options = flags({name: value for name, value in solver.items() if name not in ("ranks", "pin")})
    with LocalCluster(
        folder,
        nodes=setting.nodes,
        ranks=setting.ranks,
        gateways=setting.gateways,
        saltmarsh=options,
        pins=pins,
        keep_checkpoints=False,
    ) as cluster:
        roles = ("rank", "agent", "station", "gateway", "log")
        pids = {role: [cluster.pid(name) for name in cluster.names(role)] for role in roles}
        served = Served(cluster.connection, pids)
        yield served
        served.replay["replay"] = str(cluster.export_log())


def interval(values: list[float]) -> dict[str, float | None]:
    """The mean, and the half-width of its 95% confidence interval by Student's t."""
    freedom = len(values) - 1
    half = None
    if freedom:
        t = {1: 12.71, 2: 4.30, 3: 3.18}.get(freedom, 1.96 + 2.4 / freedom + 3.3 / freedom**2)
        half = round(t * statistics.stdev(values) / math.sqrt(len(values)), 2)
    return {"mean": round(statistics.fmean(values), 2), "within": half}


@dataclass
class Result:
    setting: Setting
    load: Load
    waits: Waits = field(default_factory=Waits)
    verdict: Verdict = field(default_factory=Verdict)
    seeds: list[int] = field(default_factory=list)
    step_ms: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))  # by kind of run
    roles: dict[str, list[tuple[float, float, float]]] = field(default_factory=lambda: defaultdict(list))

    def overhead(self) -> dict[str, dict[str, float | None]]:
        """In percent."""
        pairs = {"added": ("steered", "bare"), "solver": ("replayed", "bare"), "steering": ("steered", "replayed")}
        return {
            name: interval([(a / b - 1) * 100 for a, b in zip(self.step_ms[over], self.step_ms[under], strict=True)])
            for name, (over, under) in pairs.items()
            if self.step_ms.get(under) and self.step_ms.get(over)
        }

    def within_limits(self) -> bool:
        overhead = self.overhead().get("steering", {}).get("mean") or 0.0
        return self.waits.p99_ms <= CAPACITY_P99_MS and overhead <= CAPACITY_OVERHEAD_PERCENT

    def summary(self) -> dict[str, Any]:
        roles = {
            role: {
                "cpu_percent": round(statistics.fmean(row[0] for row in rows), 1),
                "anonymous_mb": round(max(row[1] for row in rows)),
                "pss_mb": round(max(row[2] for row in rows)),
            }
            for role, rows in self.roles.items()
        }
        return self.waits.summary() | {
            "rate": self.load.rate,
            "clients": self.load.clients,
            "mix": self.load.mix,
            "step_ms": {kind: [round(ms, 2) for ms in times] for kind, times in self.step_ms.items()},
            "overhead_percent": self.overhead(),
            "roles": roles,
            "check": self.verdict.summary(),
            "setting": asdict(self.setting),
            "ranks_per_core": self.setting.ranks / len(set(self.setting.cores()["ranks"])),
            "seeds": self.seeds,
        }


def _watch(pids: dict[str, list[int]], header: Header, result: Result) -> None:
    """Each process's CPU over the measured span, and its memory at the end (shared pages split among their users)."""
    processes = [(role, psutil.Process(pid)) for role, some in pids.items() for pid in some]
    readings = []
    for moment in header.measured:
        time.sleep(max(0.0, moment - time.time()))
        readings.append([sum(process.cpu_times()[:2]) for _, process in processes])
    time.sleep(0.1)  # reading a process's memory can stall it
    for (role, process), before, after in zip(processes, *readings, strict=True):
        memory = process.memory_full_info()
        cpu_percent = (after - before) / header.load.duration_s * 100
        result.roles[role].append((cpu_percent, (memory.rss - memory.shared) / 1e6, memory.pss / 1e6))


def _time_others(result: Result, served: Served, record: Record, span: tuple[int, int], folder: Path) -> None:
    setting, seed = result.setting, record.header.load.seed
    options = setting.solver(seed, steps=span[1], frames="copied")

    def bare() -> Steps:
        return run_alone(options | {"steering": False})[0]

    def replayed() -> Steps:
        if served.steer is None:
            return run_alone(options | served.replay)[0]
        log = folder / "replayed-steps"
        saltmarsh.launch(saltmarsh.Options(**options, **served.replay, step_log=log), served.steer(record))
        return Steps.read(log)

    for run in (bare, replayed) if len(result.seeds) % 2 else (replayed, bare):
        result.step_ms[run.__name__].append(run().mean_ms(*span))


def _round(system: System, result: Result, seed: int, overhead: bool, folder: Path) -> None:
    setting, load = result.setting, msgspec.structs.replace(result.load, seed=seed)
    result.seeds.append(seed)
    with system(setting, setting.solver(seed, step_log=folder / "steps"), folder / "run") as served:
        cores = setting.cores()["load"]
        record = run_load(served.connection, load, folder / "record", cores, lambda at: _watch(served.pids, at, result))
    steps = Steps.read(folder / "steps")
    result.waits.add(record, steps)
    span = steps.between(*record.header.measured)
    result.step_ms["steered"].append(steps.mean_ms(*span))
    if overhead:
        _time_others(result, served, record, span, folder)
    # The result doesn't depend on --work, so the oracle leaves it out.
    options = saltmarsh.Options(**setting.solver(seed, work=1.0, frames="copied", pin=()), **served.replay)
    result.verdict.add(check(record, options, steer=served.steer and served.steer(record)))


def measure(
    system: System, setting: Setting, load: Load, rounds: int, overhead: bool = True, keep: Path | None = None
) -> Result:
    """Round n has the seed `load.seed + n`. With `keep`, each round's records and logs stay in that folder."""
    result = Result(setting, load)
    for number in range(rounds):
        with tempfile.TemporaryDirectory(prefix="round-") as scratch:
            folder = keep / f"{load.rate:g}-{load.seed + number}" if keep else Path(scratch)
            folder.mkdir(parents=True, exist_ok=True)
            _round(system, result, load.seed + number, overhead, folder)
        times = ", ".join(f"{kind} {times[-1]:.2f} ms" for kind, times in result.step_ms.items())
        so_far = f"p99 {result.waits.p99_ms:.1f} ms and {len(result.verdict.faults)} faults so far"
        print(f"{load.rate:g}/s, round {number + 1} of {rounds}: {times}; {so_far}", file=sys.stderr)
    return result


def fresh_seed() -> int:
    return secrets.randbelow(1 << 30)


def at_rate(load: Load, rate: float) -> Load:
    """Clients grow with the rate, at 10 requests a second each, from the standard 40 up to 400."""
    clients = int(min(max(rate / 10, 40), CAPACITY_CLIENTS))
    return msgspec.structs.replace(load, rate=rate, clients=clients, seed=fresh_seed())


def search_capacity(attempt: Callable[[float], Result], start: float, refinements: int = 2) -> list[Result]:
    """Double or halve the rate until the limit is bracketed, then narrow it. Returns all that were tried, by rate."""
    results, good, bad, rate = [], 0.0, math.inf, start
    while RATE_MIN <= rate <= RATE_MAX and refinements >= 0:
        results.append(attempt(rate))
        good, bad = (rate, bad) if results[-1].within_limits() else (good, rate)
        bracketed = good > 0 and bad < math.inf
        refinements -= bracketed
        rate = round(math.sqrt(good * bad)) if bracketed else rate * 2 if good else rate / 2
    return sorted(results, key=lambda result: result.load.rate)

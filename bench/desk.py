"""One case on one machine: start a system, send it loads, watch its processes, and check every answer."""

from __future__ import annotations

import os
import secrets
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import psutil

import saltmarsh
from bench import oracle
from bench.check import Verdict, check
from bench.overhead import Span, interval
from bench.phases import CONTROLS, Driver, Phase
from bench.promises import describe
from bench.record import Record
from bench.setting import Served, Setting, run_bare, solver_command
from bench.turns import following
from bench.usage import Usage, folder_mb, private_mb, unlink_mpi_memory
from bench.waits import Steps
from bench.workload import Load
from livesteer.launch import LocalCluster, Pins, process_list
from livesteer.launch.system import ONE_THREAD

# Given a setting, Saltmarsh's options and an empty folder, runs until it is left.
System = Callable[[Setting, dict[str, Any], Path], AbstractContextManager[Served]]

MEMORY_EVERY_S = 0.5
_STEADY = ("served", "p50", "p99", "ack_p99", "confirm_p99", "status")  # that are kept beside those of turns


def local_cluster(setting: Setting, folder: Path, **simulation: Any) -> LocalCluster:
    cores = setting.cores()
    agents = cores["agents"] if setting.placement == "spare" else "ranks"
    pins = Pins(ranks=cores["ranks"], agents=agents, stations=cores["stations"], gateways=cores["gateways"])
    sizes = {"nodes": setting.nodes, "ranks": setting.ranks, "gateways": setting.gateways, "budget": setting.budget}
    return LocalCluster(folder, pins=pins, keep_checkpoints=False, **sizes, **{"mpi": setting.mpi} | simulation)


@contextmanager
def serving(cluster: LocalCluster) -> Iterator[Served]:
    with cluster:
        roles = ("rank", "agent", "station", "gateway", "log")
        pids = {role: [pid for name in cluster.names(role) if (pid := cluster.pid(name))] for role in roles}
        unlink_mpi_memory(pids["rank"])
        served = Served(cluster.connection, pids, shared_folder=Path(cluster.cluster.shm_dir))
        try:
            yield served
        finally:
            cluster.check()  # a simulation that has failed is the cause of whatever else went wrong
        served.replay["replay"] = str(cluster.export_log())


def livesteer_system(setting: Setting, solver: dict[str, Any], folder: Path) -> AbstractContextManager[Served]:
    place = {"nodes": setting.nodes, "steps": 0, "pid_file": folder / process_list.FOLDER / process_list.RANKS}
    command = ["env", *(f"{name}={value}" for name, value in ONE_THREAD.items()), *solver_command(place | solver)]
    return serving(local_cluster(setting, folder, command=command))


def fresh_seed() -> int:
    return secrets.randbelow(1 << 30)


@contextmanager
def scratch(keep: Path | None) -> Iterator[Path]:
    """A new folder, which stays only if it is made inside `keep`."""
    if keep:
        keep.mkdir(parents=True, exist_ok=True)
        yield Path(tempfile.mkdtemp(prefix="run-", dir=keep)).absolute()
    else:
        with tempfile.TemporaryDirectory(prefix="bench-") as name:
            yield Path(name)


@contextmanager
def confined(cores: Sequence[int]) -> Iterator[None]:
    """Keep this process off the ranks' cores."""
    usable = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, usable)


@dataclass
class Watch:
    """Each role's CPU time over a load's measured span, and the most memory that was seen."""

    served: Served
    cpu_s: dict[str, float] = field(default_factory=dict)
    memory_mb: dict[str, float] = field(default_factory=dict)

    def __call__(self, span: Span) -> None:
        begin, end = span
        time.sleep(max(begin - time.time(), 0))
        before = self._cpu_s()
        while (left_s := end - time.time()) > 0:
            self._note_memory()
            time.sleep(min(left_s, MEMORY_EVERY_S))
        self.cpu_s = {role: after - before[role] for role, after in self._cpu_s().items()}

    def _cpu_s(self) -> dict[str, float]:
        """Ranks spin, so theirs says nothing."""
        others = {role: some for role, some in self.served.pids.items() if some and role != "rank"}
        return {role: sum(Usage.of(pid).cpu_s for pid in some) for role, some in others.items()}

    def _note_memory(self) -> None:
        for role, some in self.served.pids.items():
            size = (sum if role == "rank" else max)([0.0, *map(private_mb, some)])
            if role == "rank" and self.served.shared_folder:
                with suppress(FileNotFoundError):
                    size += folder_mb(self.served.shared_folder)
            if size:
                self.memory_mb[role] = round(max(self.memory_mb.get(role, 0), size))

    def figures(self, row: dict[str, Any], seconds: float) -> dict[str, Any]:
        """The memory of `rank` is that of all ranks and the shared files. Other roles give their largest process."""
        queries = row["queries"] + row.get("runaway_per_s", 0) * seconds
        cpu_us = {role: round(used / queries * 1e6) for role, used in self.cpu_s.items() if queries}
        percent = {role: round(used / seconds * 100, 1) for role, used in self.cpu_s.items()}
        return {"cpu_us": cpu_us, "cpu_percent": percent, "memory_mb": self.memory_mb}


@dataclass(frozen=True)
class Trial:
    """What to do with each run."""

    loads: Sequence[str]
    steady_s: float
    turns_s: float
    replay: bool = True  # or check only what can be foreseen
    solver: str = "saltmarsh"
    keep: Path | None = None


def run_case(system: System, setting: Setting, trial: Trial, step_ms: float, seed: int) -> list[dict[str, Any]]:
    """One run, and a row for each load."""
    cores, phases = setting.cores()["load"], []
    ranks_per_core = setting.ranks_per_core  # before this process is confined to fewer cores
    rows: list[dict[str, Any]] = [{"load": name} for name in trial.loads]
    base = Load(seed, warm_up_s=max(1.0, 0.003 * step_ms), processes=len(cores), solver=trial.solver)
    cycle = setting.regrid_every if trial.solver == "saltmarsh" else 1
    began, stolen_s = time.monotonic(), psutil.cpu_times().steal
    with scratch(trial.keep) as folder, following() as follower:
        solver = setting.solver(seed, step_log=folder / "steps", follower=follower.address, pad_ms=setting.pad_ms)
        with system(setting, solver, folder / "run") as served, confined(cores):
            read_steps = partial(Steps.read, folder / "steps")
            driver = Driver(served.connection, read_steps, folder, base, cycle, cores, follower, ranks_per_core)
            for row in (row for row in rows if trial.steady_s and row["load"] not in CONTROLS):
                phases.append((row, phase := driver.steady(row["load"], trial.steady_s, watch := Watch(served))))
                row |= phase.row | watch.figures(phase.row, trial.steady_s) | {"last_step": int(read_steps().step[-1])}
            for row in rows if trial.turns_s else ():
                phases.append((row, phase := driver.by_turns(row["load"], trial.turns_s)))
                row.update(phase.row, steady={name: row[name] for name in _STEADY if name in row})
        stolen = round((psutil.cpu_times().steal - stolen_s) / (time.monotonic() - began), 2)
        _check(phases, _replayed(setting, served, seed, [phase for _, phase in phases]) if trial.replay else None)
    return [row | {"cores_stolen": stolen} for row in rows]


def _replayed(setting: Setting, served: Served, seed: int, phases: list[Phase]) -> dict[int, str]:
    """What is wrong with each wrong answer, by the answer's id. One replay serves all of a run's loads."""
    last = phases[-1].record
    whole = Record(last.header, asked=[it for phase in phases for it in phase.record.answered], logged=last.logged)
    if served.judge:
        return {id(asked): symptom for asked, symptom in served.judge(whole)}
    # The result depends on none of these, so the replay takes the quickest.
    quickest = setting.solver(seed, work=1.0, frames="copied", pin=())
    options = saltmarsh.Options(**{name: it for name, it in quickest.items() if name != "in_place"}, **served.replay)
    wrong = oracle.replay(options, last.header.grid, whole.asked, steer=served.steer and served.steer(whole))
    return {id(asked): symptom for asked, symptom in wrong}


def _check(phases: list[tuple[dict[str, Any], Phase]], wrong: dict[int, str] | None) -> None:
    verdicts: dict[int, Verdict] = {}
    for row, phase in phases:
        found, verdict = check(phase.record), verdicts.setdefault(id(row), Verdict())
        found.faults += phase.faults
        if wrong is not None:
            found.checked, found.weakly = found.answers, 0
            found.faults += [f"{describe(it)}: {wrong[id(it)]}" for it in phase.record.answered if id(it) in wrong]
        verdict.add(found)
        row |= {"check": verdict.summary(), "faults": verdict.faults[:10]}


def whole_runs(system: System, setting: Setting, seconds: float, rounds: int) -> dict[str, Any]:
    """Added step time from whole runs in turn, steered under the standard load and bare, over the same steps.

    This is far noisier than turns, but it leaves nothing out: neither idle roles, nor what a switch disturbs.
    """
    cores, times = setting.cores()["load"], []
    for _ in range(rounds):
        seed = fresh_seed()
        with tempfile.TemporaryDirectory(prefix="round-") as name:
            log, base = Path(name, "steps"), Load(seed, processes=len(cores), refine=False)
            with system(setting, setting.solver(seed, step_log=log), Path(name, "run")) as served, confined(cores):
                driver = Driver(served.connection, lambda log=log: Steps.read(log), Path(name), base, 1, cores)
                phase = driver.steady("standard", seconds)
            span = Steps.read(log).between(*phase.span)
        times.append((phase.row["step_ms"], run_bare(setting, seed, steps=span[1])[0].mean_ms(*span)))
    figure = interval([(steered / bare - 1) * 100 for steered, bare in times])
    rounded = [[round(ms, 2) for ms in pair] for pair in times]
    return {"whole_added": figure["mean"], "whole_within": figure["within"], "whole_runs_ms": rounded}

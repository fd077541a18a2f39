"""Where each role's CPU time goes, in microseconds a step, by sampling. It needs CPython 3.11 on x86-64.

    python -m experiments.speed.account CASE RATE [SECONDS] [RANKS] [CORES]

CASE is one of `bench table`'s or `stencil`, on NODES nodes, with the budget lifted. A RATE of 0 means no client.
Unlike timers, samples add nothing to small functions. Kernel time goes to the place that entered the kernel.
SEALED=1 makes the links as they are between machines. ROLES, SHOWN_US_MIN and BY_LINE say what to print.
COMMAND_RATE, MIX and REACH are as in the load, and PAD_MS and WORK as in the solver.
TREES lists built copies of src/, which MPICH's ranks use in turn, so that one run compares them under the same noise.
"""

from __future__ import annotations

import os
import signal
import subprocess
import sys
import sysconfig
import time
from bisect import bisect_right
from collections import Counter
from functools import cache
from pathlib import Path

from msgspec.structs import replace

from bench.desk import confined, livesteer_system, scratch
from bench.load import run_load
from bench.setting import Setting, warm_up
from bench.stencil import stencil_system
from bench.table import ALIASES, CASES
from bench.waits import Steps
from bench.workload import Load

HERE = Path(__file__).with_name("sampler")
PERIOD_NS = 200_000
NODES = int(os.environ.get("NODES", "1"))
SHOWN_US_MIN = float(os.environ.get("SHOWN_US_MIN", "3"))
COMMAND_RATE, REACH = float(os.environ.get("COMMAND_RATE", "4")), float(os.environ.get("REACH", "1"))
PAD_MS, WORK = float(os.environ.get("PAD_MS", "22.5")), float(os.environ.get("WORK", "3.6"))


@cache
def symbols(path: str) -> tuple[list[int], list[str]]:
    listed = [subprocess.run(["nm", *it, path], capture_output=True, text=True).stdout for it in ([], ["-D"])]
    found = sorted((int(it[0], 16), it[2]) for it in map(str.split, "".join(listed).splitlines()) if len(it) == 3)
    return [it[0] for it in found], ["?"] + [it[1].partition("@")[0] for it in found]


def mapped(pid: int) -> list[tuple[int, int, str]]:
    """Each mapping's start, the start of its file, and that file's path."""
    rows, bases = [], {}
    for words in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
        start, path = int(words[0].partition("-")[0], 16), "".join(words[5:6])
        rows.append((start, bases.setdefault(path, start), path))
    return rows


def native_place(maps: list[tuple[int, int, str]], address: int) -> str:
    _, base, path = maps[bisect_right(maps, (address, 1 << 64)) - 1]
    name = Path(path).name.partition(".")[0]
    if name not in ("_native", "libc"):
        return f"[{name}]"
    starts, names = symbols(path)
    return f"[{name} {names[bisect_right(starts, address - base)]}]"


def tree_of(maps: list[tuple[int, int, str]]) -> Path:
    return next(Path(path).parents[1] for _, _, path in maps if "/livesteer/_native" in path)


def show(counts: Counter[tuple[str, ...]], each_us: float, depth: int = 0) -> None:
    inner: dict[str, Counter[tuple[str, ...]]] = {}
    for stack, count in counts.items():
        if stack:
            inner.setdefault(stack[0], Counter())[stack[1:]] += count
    for name, below in sorted(inner.items(), key=lambda it: -it[1].total()):
        if below.total() * each_us >= SHOWN_US_MIN and name != "[libpython3]":
            print(f"{below.total() * each_us:6.0f} {'  ' * depth}{name}")
            show(below, each_us, depth + 1)


def main(case: str, rate: str, seconds: str = "12", ranks: str = "4", cores: str = "0") -> None:
    warm_up()
    sizes = {
        "nodes": NODES,
        "ranks_per_node": int(ranks),
        "patches": 488 * NODES * int(ranks),
        "work": WORK,
        "budget": 0.1 if float(rate) else 0.05,
    }
    setting = Setting(
        **sizes, cores_per_node=int(cores), plate_size=3, **CASES[(ALIASES | {"stencil": "own-shared"}).get(case, case)]
    )
    with scratch(None) as folder:
        build = ["cc", "-O2", "-shared", "-fPIC", "-I", sysconfig.get_path("include"), HERE / "sampler.c"]
        subprocess.run([*build, "-o", folder / "sampler.so"], check=True)
        os.environ.update(SAMPLES=str(folder), SAMPLES_NS=str(PERIOD_NS), PYTHONPATH=str(HERE))
        solver = setting.solver(1, step_log=folder / "steps", pad_ms=PAD_MS, follower="")
        system = stencil_system if case == "stencil" else livesteer_system
        with system(setting, solver, folder / "run") as served, confined(setting.cores()["load"]):
            maps = {pid: mapped(pid) for pids in served.pids.values() for pid in pids}
            for pid in maps:
                os.kill(pid, signal.SIGRTMIN + 4)
            if float(rate):
                load = Load(1, float(seconds), warm_up_s=4, rate=float(rate), exact=False)
                load = replace(load, processes=1 + int(rate) // 600, clients=max(int(rate) // 10, 40))
                load = replace(load, command_rate=COMMAND_RATE, reach=REACH, mix=os.environ.get("MIX", "standard"))
                load = replace(load, solver=case) if case == "stencil" else load
                span = run_load(served.connection, load, folder / "load").header.measured
            else:
                span = time.time() + 4, time.time() + 4 + float(seconds)
                time.sleep(span[1] - time.time())
            maps = {pid: mapped(pid) for pid in maps}
        first, last = Steps.read(folder / "steps").between(*span)
        print(f"{last - first} steps of {float(seconds) / (last - first) * 1e3:.1f} ms")
        for role in os.environ.get("ROLES", "rank agent").split():
            counts: Counter[tuple[str, ...]] = Counter()
            by_process: Counter[int] = Counter()
            trees = {pid: tree_of(maps[pid]) for pid in served.pids[role]}
            for pid in trees:
                for at, address, *stack in map(str.split, (folder / str(pid)).read_text().splitlines()):
                    ours = [it[1:] for it in reversed(stack) if it[0] == "*"]
                    ours = ours[ours.index("_run") + 2 :] if "_run" in ours else ours  # from a role's event loop on
                    if span[0] <= float(at) < span[1] and (ours or role != "rank") and "Mpi.minimum" not in str(ours):
                        by_process[pid] += 1
                        counts[f"{role} of {trees[pid]}", *ours, native_place(maps[pid], int(address, 16))] += 1
            print("each:", *[round(by_process[pid] * PERIOD_NS / 1e3 / (last - first)) for pid in trees])
            show(counts, PERIOD_NS / 1e3 / (last - first) / len(trees) * len({*trees.values()}))


if __name__ == "__main__":
    main(*sys.argv[1:])

"""What one node of 484 pays for the standard load: 8 ranks on one core, five gateways, and steps of about 570 ms.

    python -m experiments.speed.one_of_many PLACE [SECONDS] [RATE]

The ranks hold Saltmarsh's whole coast, but declare it as one square of a mesh that is 22 times as wide. PLACE is `hot`,
where most queries fall, or `cold`. Steps are paced, and as uneven as on 479 machines. See account.py for the output.
With WIDE=1 it is one node of 121: 32 ranks on all but two cores, three gateways, and steps of about 250 ms.
With SIDE=8 it is one core of 64, and with SIDE=32 one of 1,024: four ranks, three gateways, and the same steps.
"""

from __future__ import annotations

import itertools
import os
import signal
import subprocess
import sys
import sysconfig
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np

SIDE, RANKS, GATEWAYS, PACE = (11, 32, 3, 0.44) if os.environ.get("WIDE") else (22, 8, 5, 1.0)
SIDE, RANKS, GATEWAYS, PACE = (
    (int(side), 4, 3, 0.44) if (side := os.environ.get("SIDE")) else (SIDE, RANKS, GATEWAYS, PACE)
)
STEPS_MS = (391, 510, 411, 772, 524, 500, 407, 785, 485, 520, 605, 777, 517, 465, 492, 814, 371, 513, 491, 1104)


def widen(place: str) -> None:
    """Make the mesh that Saltmarsh declares one square of a wider one."""
    import livesteer

    hottest = np.random.default_rng([1, 0]).uniform(0.15, 0.85, 2)
    square = (hottest * SIDE).astype(int) if place == "hot" else np.array([1, 1])
    declare, set_layout = livesteer.Steering.mesh, livesteer.Mesh.set_layout

    def declare_wider(self: Any, name: str, cells: Any, **rest: Any) -> Any:
        square[:] *= cells
        return declare(self, name, cells=tuple(SIDE * it for it in cells), **rest)

    def set_moved(self: Any, level: Any, lo: Any, hi: Any, row: Any = None) -> None:
        shift = square << np.asarray(level, int)[:, None]
        set_layout(self, level, np.reshape(lo, (-1, 2)) + shift, np.reshape(hi, (-1, 2)) + shift, row=row)

    livesteer.Steering.mesh, livesteer.Mesh.set_layout = declare_wider, set_moved


def solve(place: str, *options: str) -> None:
    from saltmarsh import cli, simulation

    widen(place)
    pace, steps_ms = simulation._Clock.pace, itertools.cycle(STEPS_MS)
    simulation._Clock.pace = lambda self, _: pace(self, PACE * next(steps_ms) / 1e3)
    cli.main(options, "saltmarsh")


def usage(pid: int) -> np.ndarray:
    """Microseconds of CPU time, and wakes."""
    ns = int(Path(f"/proc/{pid}/schedstat").read_text().split()[0])
    return np.array(
        [ns / 1e3, int(Path(f"/proc/{pid}/status").read_text().split("voluntary_ctxt_switches:")[1].split()[0])]
    )


def main(place: str, seconds: str = "17", rate: str = "400") -> None:
    from bench.desk import confined, scratch, serving
    from bench.load import run_load
    from bench.setting import ROOT, Setting, flags, warm_up
    from bench.waits import Steps
    from bench.workload import Load
    from experiments.speed.account import HERE, PERIOD_NS, mapped, native_place, show
    from livesteer.launch import LocalCluster, Pins, process_list

    warm_up()
    cores, apart = sorted(os.sched_getaffinity(0)), -2 if RANKS > 8 else 1
    own, others = cores[:apart], cores[apart:]
    setting = Setting(1, RANKS, len(own), RANKS * 488, 36, frames="copied")
    with scratch(None) as folder:
        build = ["cc", "-O2", "-shared", "-fPIC", "-I", sysconfig.get_path("include"), HERE / "sampler.c"]
        subprocess.run([*build, "-o", folder / "sampler.so"], check=True)
        os.environ.update(SAMPLES=str(folder), SAMPLES_NS=str(PERIOD_NS), SEALED="1", LIVESTEER_LANE="boundary")
        os.environ["PYTHONPATH"] = os.pathsep.join([str(HERE), *os.environ.get("PYTHONPATH", "").split()])
        pid_file = folder / "run" / process_list.FOLDER / process_list.RANKS
        options = setting.solver(
            1, nodes=1, steps=0, pace_ms=570, witness=True, step_log=folder / "steps", pid_file=pid_file
        )
        command = ["env", "-C", str(ROOT), sys.executable, "-m", __spec__.name, "solve", place, *flags(options)]
        pins = Pins(ranks=setting.cores()["ranks"], agents="ranks", stations=others[:1], gateways=others[:1] * GATEWAYS)
        cluster = LocalCluster(
            folder / "run",
            pins=pins,
            nodes=1,
            ranks=RANKS,
            gateways=GATEWAYS,
            budget=0.2,
            command=command,
            mpi=False,
            keep_checkpoints=False,
        )
        with serving(cluster) as served, confined(others[-1:]):
            for pid in served.pids["log"]:
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), others)
            (agent,) = served.pids["agent"]
            for pid in [agent, *served.pids["rank"]]:
                os.kill(pid, signal.SIGRTMIN + 4)
            load = Load(1, float(seconds), 3, float(rate), processes=1, exact=False, refine=False, witness=True)
            before, began = usage(agent), time.time()
            record = run_load(served.connection, load, folder / "load")
            used = (usage(agent) - before) / (time.time() - began)
            maps = {pid: mapped(pid) for pid in [agent, *served.pids["rank"]]}
        span = record.header.measured
        first, last = Steps.read(folder / "steps").between(*span)
        step_s = float(seconds) / (last - first)
        print(f"{last - first} steps of {step_s * 1e3:.0f} ms; {len(record.answered)} of {len(record.asked)} answered")
        print("the agent's us and wakes a step, start and end included:", (used * step_s).round(1))
        for role in os.environ.get("ROLES", "rank agent").split():
            counts: Counter[tuple[str, ...]] = Counter()
            for pid in served.pids[role]:
                for at, address, *stack in map(str.split, (folder / str(pid)).read_text().splitlines()):
                    ours = [it[1:] for it in reversed(stack) if it[0] == "*"]
                    ours = ours[ours.index("_run") + 2 :] if "_run" in ours else ours
                    if (
                        span[0] <= float(at) < span[1]
                        and (ours or role != "rank")
                        and "SocketCommunicator.minimum" not in str(stack)
                    ):
                        counts[role, *ours, native_place(maps[pid], int(address, 16))] += 1
            show(counts, PERIOD_NS / 1e3 / (last - first) / len(served.pids[role]))


if __name__ == "__main__":
    solve(*sys.argv[2:]) if sys.argv[1] == "solve" else main(*sys.argv[1:])

"""The conditions of a benchmark on one machine: the simulation's size, and which cores each role gets."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from bench.usage import private_mb
from bench.waits import Steps

try:
    from livesteer.launch.mpi import under_mpi
except ImportError:  # `versus` also runs commits from before the function moved.
    from livesteer.launch.simulation import under_mpi

ROOT = Path(__file__).parents[1]
WARM_UP_STEPS = 4
UPHEAVAL_REGRIDS = 2


@dataclass(frozen=True)
class Setting:
    """The defaults are the Desk size."""

    nodes: int = 4
    ranks_per_node: int = 4
    cores_per_node: int = 0  # that its ranks share; 0 for a core each
    patches: int = 7800
    patch_size: int = 32
    plate_size: float = 1.0  # of the stencil example
    gateways: int = 1
    placement: str = "spare"  # or "shared": agents run on their ranks' cores
    ownership: str = "curve"
    frames: str = "lent"
    bounds: bool = True
    in_place: bool = False
    regrid_every: int = 4
    upheaval_every: int = 0
    budget: float = 0.05
    work: float = 1.0
    pad_ms: float = 0.0  # the CPU time to which each rank's stencil is padded, for lockstep
    collective_ms: float = 0.0  # added to each collective of the ranks, in a stage
    three_calls: bool = False  # Saltmarsh ends its steps with agree, apply and publish, in a stage

    @property
    def ranks(self) -> int:
        return self.nodes * self.ranks_per_node

    @property
    def mpi(self) -> bool:
        """MPI spins while it waits, so ranks that share cores use Saltmarsh's sockets."""
        return len(set(self.cores()["ranks"])) == self.ranks

    @property
    def ranks_per_core(self) -> float:
        return self.ranks / len(set(self.cores()["ranks"]))

    @property
    def field_mb(self) -> float:
        return self.patches * self.patch_size**2 * 8 / 1e6

    def cores(self) -> dict[str, list[int]]:
        """One for each process. Where there are too few, the other roles share those that the ranks leave."""
        usable, each = sorted(os.sched_getaffinity(0)), self.cores_per_node or self.ranks_per_node
        places = [node * each + rank % each for node in range(self.nodes) for rank in range(self.ranks_per_node)]
        dealt = {"ranks": [usable[place % len(usable)] for place in places]}
        left = [core for core in usable if core not in dealt["ranks"]] or usable
        counts = {"agents": self.nodes * (self.placement == "spare"), "stations": 1, "gateways": self.gateways}
        counts["load"] = max(1, min(8, len(left) - sum(counts.values())))
        taken = 0
        for role, count in counts.items():
            dealt[role] = [left[(taken + one) % len(left)] for one in range(count)]
            taken += count
        return dealt

    def solver(self, seed: int, **changes: Any) -> dict[str, Any]:
        """Saltmarsh's options. Newer ones are named only if they are used, so that older commits can be timed."""
        options = {
            "ranks": self.ranks,
            "patches": self.patches,
            "patch_size": self.patch_size,
            "placement": self.ownership,
            "frames": self.frames,
            "regrid_every": self.regrid_every,
            "upheaval_every": self.upheaval_every,
            "upheaval_regrids": UPHEAVAL_REGRIDS,
            "work": self.work,
            "seed": seed,
            "pin": tuple(self.cores()["ranks"]),
        }
        options |= {"in_place": True} if self.in_place else {}
        return options | ({} if self.bounds else {"bounds": False}) | changes


@dataclass
class Served:
    """A running simulation that clients can reach."""

    connection: Path
    pids: dict[str, list[int]]  # by role
    replay: dict[str, Any] = field(default_factory=dict)  # the options with which Saltmarsh repeats the run
    steer: Callable[[Any], Callable[[Any], None]] | None = None  # for a peer: a record -> the hook that repeats it
    judge: Callable[[Any], list[tuple[Any, str]]] | None = None  # for another solver: a record -> its wrong answers
    shared_folder: Path | None = None


def flags(options: dict[str, Any]) -> list[str]:
    """Saltmarsh's options as a command line."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if name in ("steering", "bounds"):
            words += [] if value else [f"--no-{name}"]
        elif isinstance(value, bool):
            words += [flag] * value
        else:
            words += [flag, ",".join(map(str, value)) if isinstance(value, tuple) else str(value)]
    return words


def solver_command(options: dict[str, Any]) -> list[str]:
    """Runs bench.solver. Beside Saltmarsh's options there may be its own two, `follower` and `pad_ms`."""
    options = dict(options)
    own = [options.pop("follower", ""), str(options.pop("pad_ms", 0)), "0"]
    return ["env", "-C", str(ROOT), sys.executable, "-m", "bench.solver", *own, *flags(options)]


def run_bare(setting: Setting, seed: int, **changes: Any) -> tuple[Steps, float]:
    """Run Saltmarsh with no steering layer. Returns when each step finished, and the MB that its ranks held."""
    with tempfile.TemporaryDirectory() as name:
        log, pids, output = (Path(name, file) for file in ("steps", "pids", "output"))
        options = setting.solver(seed, steering=False, step_log=log, pid_file=pids, **changes)
        command, memory_mb = [sys.executable, "-m", "saltmarsh", *flags(options)], 0.0
        command = under_mpi(command, setting.ranks, ["node0"]) if setting.mpi else command
        with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as process:
            while process.poll() is None:
                time.sleep(0.2)
                ranks = json.loads(pids.read_text()) if pids.exists() else []
                memory_mb = max(memory_mb, sum(private_mb(rank["pid"]) for rank in ranks))
        if process.returncode:
            raise ValueError(f"{' '.join(command)} failed:\n{output.read_text()[-2000:]}")
        return Steps.read(log), memory_mb


def warm_up() -> None:
    """Have one process compile Saltmarsh's kernels, or every rank would, in the middle of a measurement."""
    tiny = ["--ranks=1", "--patches=32", "--steps=1", "--no-steering"]
    subprocess.run([sys.executable, "-m", "saltmarsh", *tiny], check=True, stdout=subprocess.DEVNULL)


@dataclass(frozen=True)
class Calibration:
    """A bare step takes `least_ms` at --work 1."""

    setting: Setting
    least_ms: float

    @classmethod
    def measure(cls, setting: Setting) -> Calibration:
        return cls(setting, _bare_step_ms(setting, 1.0, 24))

    def work_for(self, step_ms: float) -> float:
        """Step time is linear in the work, so one more run settles it. It is 1 if even that is too slow."""
        if step_ms <= self.least_ms:
            return 1.0
        guess = max(step_ms / self.least_ms, 3.0)
        slow_ms = _bare_step_ms(self.setting, guess, int(np.clip(500 / step_ms, 1, 10)))
        return round(1 + (guess - 1) * (step_ms - self.least_ms) / max(slow_ms - self.least_ms, self.least_ms / 4), 2)


def _bare_step_ms(setting: Setting, work: float, cycles: int) -> float:
    """In the median regrid cycle."""
    steps, _ = run_bare(setting, 0, work=work, steps=(cycles + 1) * setting.regrid_every)
    ends = steps.time[steps.step % setting.regrid_every == 0]
    return float(np.median(np.diff(ends))) / setting.regrid_every * 1e3

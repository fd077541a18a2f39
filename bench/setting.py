"""The conditions of a benchmark: the simulation's size, and which cores each role gets."""

from __future__ import annotations

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.waits import Steps

CALIBRATIONS_MAX, CALIBRATION_S, CALIBRATION_TOLERANCE = 5, 1.5, 0.05
WARM_UP_STEPS = 4


@dataclass(frozen=True)
class Setting:
    """The defaults are the Desk size."""

    nodes: int = 4
    ranks_per_node: int = 4
    patches: int = 7800
    patch_size: int = 32
    gateways: int = 1
    placement: str = "spare"  # or "shared": agents run on their ranks' cores
    ownership: str = "curve"
    frames: str = "lent"
    regrid_every: int = 4
    upheaval_every: int = 0
    work: float = 1.0

    @property
    def ranks(self) -> int:
        return self.nodes * self.ranks_per_node

    def cores(self) -> dict[str, list[int]]:
        """Dealt out in order. On a machine that has too few, they wrap around and are shared."""
        usable = sorted(os.sched_getaffinity(0))
        agents = self.nodes if self.placement == "spare" else 0
        counts = {"ranks": self.ranks, "agents": agents, "stations": 1, "gateways": self.gateways}
        counts["load"] = max(2, min(8, len(usable) - sum(counts.values())))
        dealt, taken = {}, 0
        for role, count in counts.items():
            dealt[role] = [usable[(taken + one) % len(usable)] for one in range(count)]
            taken += count
        return dealt

    def solver(self, seed: int, **changes: Any) -> dict[str, Any]:
        """Saltmarsh's options."""
        return {
            "ranks": self.ranks,
            "patches": self.patches,
            "patch_size": self.patch_size,
            "placement": self.ownership,
            "frames": self.frames,
            "regrid_every": self.regrid_every,
            "upheaval_every": self.upheaval_every,
            "work": self.work,
            "seed": seed,
            "pin": tuple(self.cores()["ranks"]),
        } | changes


@dataclass
class Served:
    """A running simulation that clients can reach."""

    connection: Path
    pids: dict[str, list[int]]  # by role
    replay: dict[str, Any] = field(default_factory=dict)  # the options with which Saltmarsh repeats the run
    steer: Callable[[Any], Callable[[Any], None]] | None = None  # for a peer: a record -> the hook that repeats it


def flags(options: dict[str, Any]) -> list[str]:
    """Saltmarsh's options as a command line."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if name == "steering":
            words += [] if value else ["--no-steering"]
        elif isinstance(value, bool):
            words += [flag] * value
        else:
            words += [flag, ",".join(map(str, value)) if isinstance(value, tuple) else str(value)]
    return words


def run_alone(options: dict[str, Any]) -> tuple[Steps, dict[str, Any]]:
    """Run Saltmarsh with no steering network. Returns when each step finished, and its last line."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("LIVESTEER_")}
    with tempfile.TemporaryDirectory() as folder:
        log = Path(folder, "steps")
        command = [sys.executable, "-m", "saltmarsh", *flags(options | {"step_log": log})]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        if done.returncode:
            raise ValueError(f"{' '.join(command)} failed:\n{done.stderr[-2000:]}")
        return Steps.read(log), json.loads(done.stdout.splitlines()[-1])


def calibrate(setting: Setting, step_ms: float, seed: int) -> float:
    """The --work at which a bare step takes `step_ms`. It is 1 if even that is slower."""

    def measure(work: float, expected_ms: float) -> float:
        cycle = setting.regrid_every or 1
        last = WARM_UP_STEPS + cycle * max(1, round(CALIBRATION_S * 1e3 / expected_ms / cycle))
        steps, _ = run_alone(setting.solver(seed, steering=False, work=work, steps=last))
        return steps.mean_ms(WARM_UP_STEPS, last)

    least_ms = measure(1.0, 20.0)
    work = step_ms / least_ms
    for _ in range(CALIBRATIONS_MAX):
        if work <= 1 + CALIBRATION_TOLERANCE:
            return 1.0
        took_ms = measure(work, step_ms)
        if abs(took_ms / step_ms - 1) <= CALIBRATION_TOLERANCE:
            break
        # Step time is linear in the work. The limit on the change keeps one noisy reading from throwing it far.
        work = 1 + (work - 1) * min((step_ms - least_ms) / max(took_ms - least_ms, 1e-3), 4.0)
    return round(work, 2)

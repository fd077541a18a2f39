"""Overhead from two simulations that take turns on the same cores: one steered and under load, and its bare twin.

Whole runs are the plainer measure, but a machine's speed drifts from one run to the next. Here the ranks of one
simulation are frozen while the other's run, for a fraction of a second each, and the load is sent only in the steered
one's turns. Each is timed by its own turns, over the same step numbers, so slow drift cancels.

What this leaves out: idle steering processes also run in the bare twin's turns, and work left over from a steered turn
falls in the next. The budget sees one long step in each turn, and so allows agents a little more than it otherwise
would. The solver's work for commands is included. Waits mean little here, and are not reported.
"""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from bench.check import Verdict, check
from bench.desk import System
from bench.load import run_load
from bench.record import Header
from bench.setting import Setting, flags
from bench.waits import Steps
from bench.workload import Load

WAIT_S = 120.0


class Runner:
    """A simulation's ranks, and the times at which they were let run and frozen."""

    def __init__(self, pids: list[int], log: Path) -> None:
        self.pids, self.log = pids, log
        self.turns: list[tuple[float, float]] = []

    def signal(self, number: int) -> None:
        for pid in self.pids:
            os.kill(pid, number)

    def run_until(self, end: float) -> None:
        began = time.time()
        self.signal(signal.SIGCONT)
        time.sleep(max(0.0, end - time.time()))
        self.signal(signal.SIGSTOP)
        self.turns.append((began, time.time()))

    def run_to_step(self, step: int) -> None:
        deadline = time.monotonic() + WAIT_S
        self.signal(signal.SIGCONT)
        while self.steps_done() < step:
            if time.monotonic() > deadline:
                raise ValueError(f"the simulation did not reach step {step} in {WAIT_S:g} s")
            time.sleep(0.005)
        self.signal(signal.SIGSTOP)

    def steps_done(self) -> int:
        return self.log.read_bytes().count(b"\n") if self.log.exists() else 0

    def own_steps(self) -> Steps:
        """The steps of its turns, on a clock that stands still between them."""
        steps, edges = Steps.read(self.log), np.array(self.turns)
        lengths = edges[:, 1] - edges[:, 0]
        clock = np.column_stack([lengths.cumsum() - lengths, lengths.cumsum()])
        inside = (steps.time > edges[0, 0]) & (steps.time < edges[-1, 1])
        own = np.interp(steps.time[inside], edges.reshape(-1), clock.reshape(-1))
        return Steps(steps.step[inside], own, steps.moved[inside])


@contextmanager
def _bare_twin(setting: Setting, seed: int, folder: Path) -> Iterator[Runner]:
    log, pid_file = folder / "bare-steps", folder / "bare-pids"
    options = setting.solver(seed, steering=False, steps=0, step_log=log, pid_file=pid_file)
    with subprocess.Popen([sys.executable, "-m", "saltmarsh", *flags(options)], stdout=subprocess.DEVNULL) as process:
        try:
            while not pid_file.exists():
                if process.poll() is not None:
                    raise ValueError("the bare twin did not start; its error is above")
                time.sleep(0.02)
            twin = Runner([rank["pid"] for rank in json.loads(pid_file.read_text())], log)
            twin.run_to_step(1)
            yield twin
        finally:
            process.kill()  # its ranks die with it


def twin_round(system: System, setting: Setting, load: Load, folder: Path) -> tuple[float, float, Verdict]:
    """The steered and the bare mean step in milliseconds, and the verdict on all that needs no replay."""
    solver = setting.solver(load.seed, step_log=folder / "steps")
    with _bare_twin(setting, load.seed, folder) as bare, system(setting, solver, folder / "run") as served:
        steered = Runner(served.pids["rank"], folder / "steps")

        def catch_up() -> None:
            steered.signal(signal.SIGSTOP)
            bare.run_to_step(steered.steps_done())
            steered.signal(signal.SIGCONT)

        def take_turns(header: Header) -> None:
            time.sleep(max(0.0, header.start - time.time()))
            for turn in range(2 * round((load.warm_up_s + load.duration_s) / load.turn_s)):
                (steered, bare)[turn % 2].run_until(header.start + (turn + 1) * load.turn_s)
            steered.signal(signal.SIGCONT)

        record = run_load(served.connection, load, folder / "record", setting.cores()["load"], take_turns, catch_up)
    both = steered.own_steps(), bare.own_steps()
    spans = [steps.between(load.warm_up_s, np.inf) for steps in both]
    first, last = max(span[0] for span in spans), min(span[1] for span in spans)
    if last <= first:
        raise ValueError("the two simulations have no steps in common; make the load longer")
    return both[0].mean_ms(first, last), both[1].mean_ms(first, last), check(record)

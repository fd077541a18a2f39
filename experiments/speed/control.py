"""What `twin.py` reads when there is no steering: two bare twins, and arithmetic loops on other cores.

    python -m experiments.speed.control WORK ROUNDS

The loops touch no memory and share no core with a rank, as far as this system knows. They run in the first twin's
turns only, as busy as the roles whose cores they take are at 3,000 requests a second.
"""

from __future__ import annotations

import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench.setting import Setting
from experiments.speed.twin import Runner, _bare_twin

BUSY = {"agents": 0.4, "stations": 0.6, "gateways": 0.9, "load": 0.3}
CASES = {"nothing": (), "agents": ("agents",), "the rest": ("stations", "gateways", "load")}
TURN_S, TURNS = 0.25, 12
SPIN = """
import sys, time
while True:
    end = time.perf_counter() + 2e-3 * float(sys.argv[1])
    while time.perf_counter() < end:
        pass
    time.sleep(2e-3 * (1 - float(sys.argv[1])))
"""


def added_percent(setting: Setting, roles: tuple[str, ...], seed: int) -> float:
    with ExitStack() as stack:
        folders = [Path(stack.enter_context(tempfile.TemporaryDirectory())) for _ in range(2)]
        first, second = (stack.enter_context(_bare_twin(setting, seed, folder)) for folder in folders)
        for role in roles:
            for core in setting.cores()[role]:
                loop = stack.enter_context(subprocess.Popen([sys.executable, "-S", "-c", SPIN, str(BUSY[role])]))
                stack.callback(loop.kill)
                os.sched_setaffinity(loop.pid, {core})
                first.pids.append(loop.pid)
        first.signal(signal.SIGSTOP)
        for turn in range(2 * TURNS):
            (first, second)[turn % 2].run_until(time.time() + TURN_S)
        both = [Runner.own_steps(twin) for twin in (first, second)]
    span = max(steps.step[0] for steps in both) + 4, min(steps.step[-1] for steps in both)
    return (both[0].mean_ms(*span) / both[1].mean_ms(*span) - 1) * 100


if __name__ == "__main__":
    desk = Setting(work=float(sys.argv[1]))
    for name, busy in CASES.items():
        print(name, *(f"{added_percent(desk, busy, seed):+.1f}%" for seed in range(int(sys.argv[2]))), flush=True)

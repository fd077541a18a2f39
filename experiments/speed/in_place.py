"""Waits for the stencil example, as it is and read in place: `python -m experiments.speed.in_place [SIZE] [RANKS]`.

One client asks for small windows, 40 a second at random moments, for ten seconds.
"""

from __future__ import annotations

import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import livesteer

RATE, SECONDS = 40, 10


def measure(run: livesteer.Run) -> str:
    def ask(due: float) -> float:
        x, y = random.uniform(0, 1.5), random.uniform(0, 0.7)
        run["plate"].window("temperature", region=(x, y, x + 0.4, y + 0.25), shape=(100, 160))
        return time.perf_counter() - due

    while not run.status().step:
        time.sleep(0.1)
    with ThreadPoolExecutor(16) as pool:
        waits, due = [], time.perf_counter()
        for _ in range(RATE * (SECONDS + 2)):
            due += random.expovariate(RATE)
            time.sleep(max(due - time.perf_counter(), 0))
            waits.append(pool.submit(ask, due))
    median, p90, p99 = np.percentile([it.result() * 1e3 for it in waits[2 * RATE :]], [50, 90, 99])
    status = run.status()
    waited = f"median {median:.1f}, p90 {p90:.1f}, p99 {p99:.1f} ms"
    return f"steps of {status.step_s * 1e3:.0f} ms, lane {status.lane}: {waited}; steering {status.overhead:.1%}"


def main(size: str = "4", ranks: str = "2") -> None:
    for options in ([], ["--in-place"]):
        with tempfile.TemporaryDirectory() as folder:
            solver = [sys.executable, "examples/stencil.py", "--size", size, *options]
            command = ["livesteer", "run", "--dir", folder, "--ranks", ranks, "--", *solver]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as job:
                try:
                    while "is ready" not in job.stdout.readline():
                        pass
                    with livesteer.connect(Path(folder), timeout=10) as run:
                        print("in place:" if options else "ordinary:", measure(run))
                finally:
                    job.send_signal(signal.SIGINT)


if __name__ == "__main__":
    main(*sys.argv[1:])

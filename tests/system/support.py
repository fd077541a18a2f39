"""What the tests of the whole system share."""

from __future__ import annotations

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from livesteer import Incomplete, Overloaded, Unavailable
from tests.support import wait_until

# A regrid at every step, which moves a fifth of the patches to ranks anywhere.
PROBLEM = ["--patches", "96", "--patch-size", "8", "--regrid-every", "1", "--witness"]
CHURN = [*PROBLEM, "--move-fraction", "0.2", "--placement", "scattered"]
# The tests share a few cores with each other, and a node that is starved of CPU is rightly reported as silent.
PATIENT = {"silence_s": 10.0, "shared_cores": False}
TIMEOUT_S = 60.0
LIVESTEER = [sys.executable, "-m", "livesteer"]


def saltmarsh(*options: object) -> dict:
    """The summary of a run on one rank, with no steering network."""
    argv = [sys.executable, "-m", "saltmarsh", "--ranks", "1", *PROBLEM, *map(str, options)]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=500)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def witnessed_step(run) -> int:
    """Asks for the whole domain, and checks that every sample comes from the step that the reply names."""
    reply = run["water"].window("age", shape=(40, 60))
    assert reply.complete and np.all(reply.value == reply.step), (reply.step, np.unique(reply.value))
    return reply.step


def wait_for_step(run, step: int = 0) -> int:
    """Until a whole answer comes from `step` or later. A wrong answer fails at once."""

    def reached() -> list[int]:
        try:
            found = witnessed_step(run)
        except (Incomplete, Overloaded, Unavailable):
            return []
        return [found] if found >= step else []

    return wait_until(reached, 180.0, f"a whole answer at step {step}")[0]


def ps(folder: Path) -> dict[str, dict]:
    listed = subprocess.check_output([*LIVESTEER, "ps", "--dir", str(folder), "--json"], timeout=TIMEOUT_S)
    return {process["name"]: process for process in json.loads(listed)}


@contextmanager
def running(argv: list, output: Path, **options) -> Iterator[subprocess.Popen]:
    """A process that is ended with the block. What it printed is shown if the test fails."""
    with output.open("w") as file:
        process = subprocess.Popen(list(map(str, argv)), stdout=file, stderr=file, start_new_session=True, **options)
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(TIMEOUT_S)
        finally:
            process.kill()
            print(f"{output.name}:\n{output.read_text()}")

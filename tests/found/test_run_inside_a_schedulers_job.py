"""A scheduler ends a job with SIGTERM to all of its processes. docs/operating.md lets the solver take its time."""

from __future__ import annotations

import sys

import psutil
import pytest

from tests.found.deployment_support import deployment, until

SOLVER = """
import pathlib, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
try:
    pathlib.Path("ready").touch()
    while True:
        time.sleep(0.01)
finally:
    time.sleep(5)
    pathlib.Path("saved").touch()
"""
RUN = ("livesteer", "run", "--dir", "run", "--")


@pytest.mark.parametrize("launcher", [RUN, ()])
def test_a_solver_saves_when_its_whole_job_gets_sigterm(tmp_path, launcher):
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        job = site.start("run", *launcher, sys.executable, "solver.py")
        until((site.home / "ready").exists, "the solver")
        for process in [*psutil.Process(job.pid).children(recursive=True), psutil.Process(job.pid)]:
            process.terminate()
        code = job.wait(90)
        assert (site.home / "saved").exists(), f"the save was cut short, and the exit status is {code}"

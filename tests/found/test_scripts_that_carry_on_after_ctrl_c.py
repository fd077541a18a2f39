"""docs/operating.md: a script with no trap is paused until its commands have ended, so "its next line never starts"."""

from __future__ import annotations

import sys

import pytest

from tests.found.deployment_support import deployment, until

SOLVER = """
import os, pathlib, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: (time.sleep(1), os._exit(3)))  # its save fails
pathlib.Path(f"ready{os.getpid()}").touch()
while True:
    time.sleep(0.01)
"""


@pytest.mark.parametrize(
    ("line", "ranks"),
    [
        ("exec > >(tee log) 2>&1; {}", 2),
        ("result=$({})", 1),
        ("exec > >(tee log) 2>&1; {}", 1),
        ("{}", 2),
    ],
)
def test_a_script_does_not_go_on_after_its_solver_has_failed_to_save(tmp_path, line, ranks):
    with deployment(tmp_path) as site:
        (site.home / "solver.py").write_text(SOLVER)
        (site.home / "job.sh").write_text(line.format(f"{sys.executable} solver.py") + "\ntouch finished\n")
        job = site.start("run", "livesteer", "run", "--ranks", ranks, "--shm-dir", site.shm, "--", "bash", "job.sh")
        until(lambda: len(list(site.home.glob("ready*"))) == ranks, "the solver")
        job.terminate()
        assert (job.wait(90), (site.home / "finished").exists()) == (1, False)

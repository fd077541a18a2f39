"""docs/operating.md: after Ctrl-C or SIGTERM the solver "may take as long as it needs to save its state"."""

from __future__ import annotations

import subprocess
import sys
from contextlib import suppress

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
    for block in range(3000):
        print("saving block", block, "." * 60)
    time.sleep(4)
    pathlib.Path("saved").touch()
"""
PLAIN = f"{sys.executable} solver.py\ndate\n"
FIFO = f'mkfifo lines\n{sys.executable} solver.py > lines &\nwhile read line; do echo "$line"; done < lines\nwait $!\n'


def saves(home, script: str, *before: object) -> bool:
    with deployment(home) as site:
        (home / "solver.py").write_text(SOLVER)
        (home / "job.sh").write_text(script)
        job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", *before, "bash", "job.sh")
        until((home / "ready").exists, "the solver")
        job.terminate()
        with suppress(subprocess.TimeoutExpired):
            job.wait(40)
        return (home / "saved").exists()


@pytest.mark.parametrize("before", [("timeout", "1h"), ()])
def test_a_solver_saves_in_a_script_with_a_time_limit(tmp_path, before):
    """`timeout` signals its whole group, and ends with the script. The solver is then taken for one passed over."""
    assert saves(tmp_path, PLAIN, *before)


@pytest.mark.parametrize("script", [FIFO, PLAIN], ids=["fifo", "plain"])
def test_a_solver_saves_while_its_script_reads_its_output(tmp_path, script):
    assert saves(tmp_path, script)


def test_a_solver_saves_when_its_scripts_time_limit_ends(tmp_path):
    with deployment(tmp_path) as site:
        (tmp_path / "solver.py").write_text(SOLVER)
        (tmp_path / "job.sh").write_text(PLAIN)
        job = site.start("run", "livesteer", "run", "--shm-dir", site.shm, "--", "timeout", "5", "bash", "job.sh")
        assert (job.wait(90), (tmp_path / "saved").exists()) == (1, True)

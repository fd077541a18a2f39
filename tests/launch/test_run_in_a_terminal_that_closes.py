"""docs/operating.md: "A full disk or a closed terminal loses some of its output, and doesn't stop it.\""""

from __future__ import annotations

import os
import pty
import subprocess
import sys

import pytest

import livesteer
from tests.support.deployment import SOLVER, deployment, until

# Makes its standard input the controlling terminal, as a login does.
LOGIN = (
    "import os, signal, sys; os.login_tty(0); signal.signal(1, signal.SIG_DFL); os.execvp(sys.argv[1], sys.argv[1:])"
)


@pytest.mark.parametrize("prefix", ["env", "nohup"])
def test_a_closed_terminal_does_not_stop_the_solver(tmp_path, prefix):
    with deployment(tmp_path) as site:
        terminal, inside = pty.openpty()
        command = [prefix, "livesteer", "run", "--dir", site.folder, "--shm-dir", site.shm, "--", *SOLVER]
        job = subprocess.Popen([sys.executable, "-c", LOGIN, *map(str, command)], stdin=inside, cwd=tmp_path)
        site.jobs.append(job)
        os.close(inside)
        until((site.folder / "connection.json").exists, "the run to start")
        with site.connect() as run:
            step = run.status().step
            os.close(terminal)
            until(lambda: job.poll() is not None or has_passed(run, step + 500), "the solver to go on or end")
        assert job.poll() is None


def has_passed(run, step: int) -> bool:
    try:
        return (run.status(timeout=2).step or 0) > step
    except livesteer.Unavailable:
        return False

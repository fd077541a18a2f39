"""conda-forge's Python 3.12.3 has no `fcntl.F_SETPIPE_SZ`. Here the launcher's Python is made to lack it too."""

from __future__ import annotations

import subprocess
import sys

import pytest

SOLVER = "import livesteer; livesteer.attach().close(); print('the solver ran')"
LACKING = "vars(fcntl).pop('F_SETPIPE_SZ', None)"


@pytest.mark.parametrize("change", ["pass", LACKING])
def test_livesteer_run_starts_the_solver(tmp_path, change):
    launcher = f"import fcntl, runpy; {change}; runpy.run_module('livesteer', run_name='__main__')"
    words = [sys.executable, "-c", launcher, "run", "--", sys.executable, "-c", SOLVER]
    ran = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert "the solver ran" in ran.stdout, ran.stderr

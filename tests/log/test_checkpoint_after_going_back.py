"""A chain of jobs that goes back to an earlier copy of its log, as docs/log.md describes."""

from __future__ import annotations

import shutil
import sys

import pytest

from tests.support import SOLVERS
from tests.support.deployment import deployment


@pytest.mark.parametrize("attempts", [9, 10])
def test_the_only_job_can_take_a_checkpoint(tmp_path, attempts):
    with deployment(tmp_path) as site:
        site.init()
        roles = site.roles()
        site.must(sys.executable, SOLVERS / "chained_attempts.py", 2)
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        older = (site.home / "checkpoint").read_bytes()
        site.must(sys.executable, SOLVERS / "chained_attempts.py", attempts - 2)
        site.end(*roles)

        (log,) = site.folder.glob("runs/*/gateway0/log-*.sqlite")
        shutil.copyfile(site.home / "commands.sqlite", log)
        (site.home / "checkpoint").write_bytes(older)
        for mark in (*site.folder.glob("log-marks/*"), *log.parent.glob("*-mark")):
            mark.unlink()
        site.roles()
        code, said = site.call(sys.executable, SOLVERS / "chained_attempts.py", 1)
        assert code == 0, said

"""A chain of jobs that goes back to an earlier copy of its log, as docs/log.md describes."""

from __future__ import annotations

import shutil
import sys

import pytest

from tests.support.deployment import deployment

SOLVER = """
import pathlib, sys
import livesteer

saved = pathlib.Path("checkpoint")
for _ in range(int(sys.argv[1])):
    with livesteer.attach(folder="run", resume=saved.read_bytes() if saved.exists() else None) as steering:
        steering.parameters("breach", inflow=livesteer.Param(1.0))
        first = max(steering.step, 0) + 1
        for step in range(first, first + 5):
            steering.agree(1.0)
            steering.apply(step, float(step))
            steering.publish(step, float(step))
        saved.write_bytes(steering.checkpoint())
"""


@pytest.mark.parametrize("attempts", [9, 10])
def test_the_only_job_can_take_a_checkpoint(tmp_path, attempts):
    with deployment(tmp_path) as site:
        site.init()
        roles = site.roles()
        site.must(sys.executable, "-c", SOLVER, 2)
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        older = (site.home / "checkpoint").read_bytes()
        site.must(sys.executable, "-c", SOLVER, attempts - 2)
        site.end(*roles)

        (log,) = site.folder.glob("runs/*/gateway0/log-*.sqlite")
        shutil.copyfile(site.home / "commands.sqlite", log)
        (site.home / "checkpoint").write_bytes(older)
        for mark in (*site.folder.glob("log-marks/*"), *log.parent.glob("*-mark")):
            mark.unlink()
        site.roles()
        code, said = site.call(sys.executable, "-c", SOLVER, 1)
        assert code == 0, said

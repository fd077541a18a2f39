"""docs/log.md: lost commands are given up by deleting the marks, and restarting all roles."""

from __future__ import annotations

import shutil

import pytest

from tests.support.deployment import deployment


@pytest.mark.parametrize("agent", ["stays", "restarts"])
def test_a_run_resumes_from_an_older_export_once_the_marks_are_deleted(tmp_path, agent):
    """The solver has ended, and its checkpoint is older than the export."""
    with deployment(tmp_path) as site:
        site.init()
        gateway, *others = site.roles()
        site.solver("--last", 20, "--save", "checkpoint").wait(90)
        solver = site.solver("--resume", "checkpoint")
        with site.connect(attempt=2) as run:
            run["tally"].note(1).wait()
            site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
            step = run["tally"].note(2).wait().step
        site.end(solver, gateway)

        (log,) = site.folder.glob("runs/*/gateway0/log-*.sqlite")
        shutil.copyfile(site.home / "commands.sqlite", log)
        for mark in (*site.folder.glob("log-marks/*"), *log.parent.glob("*-mark")):
            mark.unlink()
        if agent == "restarts":
            site.end(*others)
        else:
            gateway = site.role("gateway")
            assert site.solver("--resume", "checkpoint", name="refused").wait(120)
            assert "stop all roles, and start them again" in site.output("refused")
            site.end(gateway, *others)
        site.roles()
        code = site.solver("--resume", "checkpoint", "--last", step + 50, name="resumed").wait(120)
        assert code == 0, site.output("resumed")

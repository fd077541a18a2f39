"""A run begins under release 8e7a9b2 and is resumed under this one. Its replay must end as it did."""

from __future__ import annotations

import sys

import pytest

from tests.support import PROGRAMS, SOLVERS
from tests.support.deployment import deployment, until
from tests.upgrades.test_upgrade_from_format_2 import release, running  # noqa: F401


@pytest.mark.parametrize("compared", ["bed", "table"])
@pytest.mark.parametrize("upgrades", [False, True])
def test_the_replay_ends_as_the_run_did(tmp_path, release, upgrades, compared):  # noqa: F811
    with deployment(tmp_path) as site:

        def attempt(client: str, *options: str, env: dict[str, str] | None = None) -> dict[str, object]:
            job = site.start(
                "solver", *running(site, *options, "--", sys.executable, SOLVERS / "leaping_clock.py"), env=env
            )
            status = ("livesteer", "status", "--dir", site.folder)
            until(lambda: "running" in site.call(*status, env=env)[1], "the run to start")
            site.must(sys.executable, PROGRAMS / client, env=env)
            (site.home / "stop").touch()
            job.wait(90)
            (site.home / "stop").unlink()
            return site.summary()

        first = attempt("schedule_survey.py", env=release if upgrades else None)
        (site.home / "leap").write_text(str(first["step"]))
        ran = attempt("set_tide.py", "--resume")
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, SOLVERS / "leaping_clock.py", "commands.sqlite", ran["step"]).wait(120)
        assert ran["bed"] and site.summary("replay")[compared] == ran[compared]
        assert (ran["table"] == [0.1, 0.2]) == upgrades  # that release rounded nothing to the solver's float32


def test_an_old_command_that_first_runs_after_the_upgrade_fails_alike_in_the_replay(tmp_path, release):  # noqa: F811
    with deployment(tmp_path) as site:
        job = site.start("solver", *running(site, "--", sys.executable, SOLVERS / "full_gauge.py"), env=release)
        status = ("livesteer", "status", "--dir", site.folder)
        until(lambda: "running" in site.call(*status, env=release)[1], "the run to start")
        site.must(sys.executable, PROGRAMS / "send_rain.py", env=release)
        (site.home / "halt").unlink()
        job.wait(90)

        job = site.start("solver", *running(site, "--resume", "--", sys.executable, SOLVERS / "full_gauge.py"))
        until(lambda: "failed" in site.call("livesteer", "history", "--dir", site.folder)[1], "the command to run")
        (site.home / "stop").touch()
        job.wait(90)
        ran = site.summary()
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, SOLVERS / "full_gauge.py", "commands.sqlite", ran["step"]).wait(120)
        assert site.summary("replay") == ran

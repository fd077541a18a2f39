"""What earlier releases made of a command, when this one repeats it."""

from __future__ import annotations

import sys

import pytest

from tests.support import SOLVERS
from tests.support.deployment import deployment, earlier_release, until
from tests.upgrades.test_upgrade_from_format_2 import release, running  # noqa: F401


def test_a_resume_keeps_the_outcome_of_a_format_1_write_that_touched_nothing(tmp_path):
    """That release had no `missed`, so its client was told `applied`."""
    with deployment(tmp_path) as site:
        program, folder = earlier_release(site.home), {"LIVESTEER_DIR": str(site.folder)}
        site.init(program=program)
        roles = [site.role(kind, program=program) for kind in ("gateway", "station", "agent")]
        env = folder | {"PYTHONPATH": str(site.home / "earlier" / "src")}
        solver = site.start("solver", sys.executable, SOLVERS / "periodic_image.py", 0, env=env)
        until(lambda: "running" in site.call(program, "status", "--dir", site.folder)[1], "its kernels", 400)
        write = ("dust", "set", "charge", 1, "region=0.3,0,0.6,1")
        site.must(program, "command", "--dir", site.folder, "--timeout", 100, *write)
        (site.home / "stop").touch()
        solver.wait(90)
        site.end(*roles)

        site.must("livesteer", "token", "adopt", "--dir", site.folder)
        site.roles()
        site.start("again", sys.executable, SOLVERS / "periodic_image.py", site.summary()["step"], env=folder).wait(120)
        assert site.summary("again") == site.summary()
        history = site.must("livesteer", "history", "--dir", site.folder, "--timeout", 60)
        assert "applied" in history, history
        assert "missed" not in history + site.output("again")


UNMARKED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 386: old logs don't say what closing applied"
)


@pytest.mark.parametrize("ran_under", [pytest.param("that", marks=UNMARKED), "this"])
def test_a_replay_gives_no_step_the_effects_of_closing(tmp_path, release, ran_under):  # noqa: F811
    env = release if ran_under == "that" else {}
    with deployment(tmp_path) as site:
        job = site.start("solver", *running(site, "--", sys.executable, SOLVERS / "counted_regrids.py"), env=env)
        where = ("--dir", site.folder, "--timeout", 60)
        until(lambda: "running" in site.call("livesteer", "status", *where, env=env)[1], "the run to start")
        (site.home / "last").touch()
        until((site.home / "output").exists, "the last step")
        site.must("livesteer", "command", *where, "--no-wait", "mesh", "set", "tolerance=2", env=env)
        (site.home / "stop").touch()
        job.wait(90)

        ran = site.summary()
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, SOLVERS / "counted_regrids.py", "commands.sqlite", ran["step"]).wait(120)
        assert site.summary("replay") == ran

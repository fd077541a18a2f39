"""Thousands of schedules apply, and their actions run, while no gateway can save what became of them."""

from __future__ import annotations

import signal
import sys
from contextlib import suppress

import livesteer
from tests.support import SOLVERS, wait_until
from tests.support.deployment import deployment, until


def test_a_long_step_takes_hundreds_of_schedules_after_as_many_other_commands(tmp_path):
    with deployment(tmp_path) as site:
        site.init("--budget", "1")
        site.roles()
        site.start("solver", sys.executable, SOLVERS / "leaping.py", env={"LIVESTEER_DIR": str(site.folder)})
        with site.connect(timeout=60) as run:
            for _ in range(10):  # so that both kinds have a price
                run["tally"].set(level=1.0)
                run.schedule("tally", "note", {}, at_step=10**6).wait()
            (tmp_path / "pause").touch()
            until((tmp_path / "paused").exists, "the solver to pause")
            for _ in range(300):
                run["tally"].set(level=1.0)
            last = [run.schedule("tally", "note", {}, at_step=10**6) for _ in range(200)][-1]
            (tmp_path / "pause").unlink()
            assert last.wait().status == "applied"


def test_the_history_shows_that_each_has_run(tmp_path):
    with deployment(tmp_path) as site:
        site.init("--budget", "1")
        gateway, *_ = site.roles()
        site.start("solver", sys.executable, SOLVERS / "leaping.py", env={"LIVESTEER_DIR": str(site.folder)})
        with site.connect(timeout=120) as run:
            [run.schedule("tally", "note", {}, at_step=10**6) for _ in range(1000)][-1].wait()
            (tmp_path / "pause").touch()
            until((tmp_path / "paused").exists, "the solver to pause")
            with suppress(livesteer.Overloaded, livesteer.Unavailable):  # as many as the gateway takes
                for _ in range(700):
                    run.schedule("tally", "note", {}, at_step=2 * 10**7, timeout=5)
            gateway.send_signal(signal.SIGSTOP)
            (tmp_path / "leap").touch()
            (tmp_path / "pause").unlink()
            until((tmp_path / "past").exists, "all actions to run")
            site.kill(gateway)
            site.role("gateway")
            run["tally"].set(level=1.0).wait()
            wait_until(lambda: not run.schedules(), 60, "no schedule to be listed")

"""A command for an object that has just been declared must find it in a resume, however late the gateway's step is."""

from __future__ import annotations

import sys
import time

import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import patiently
from tests.support import SOLVERS
from tests.support.deployment import deployment, until


@pytest.mark.parametrize("delay_s", [0, 3])
def test_an_acked_command_for_a_new_object_applies_after_a_crash(tmp_path, delay_s):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, SOLVERS / "late_pump.py", "start", env=env)
        until((tmp_path / "checkpoint").exists, "the checkpoint")
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            (tmp_path / "go").touch()
            until(lambda: "pump" in run.objects(), "the pump")
            time.sleep(delay_s)
            ticket = run["pump"].set(rate=5.0)
            site.kill(first)
            if site.start("second", sys.executable, SOLVERS / "late_pump.py", "resume", env=env).wait(120):
                raise RuntimeError(site.output("second"))
            assert (ticket.wait().status, site.summary("second")) == ("applied", {"rate": 5.0})

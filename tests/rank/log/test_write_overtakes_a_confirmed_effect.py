"""A command that was sent after another had been confirmed must not share that one's step in a resume."""

from __future__ import annotations

import sys
import time

import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import Job, applied, connect, patiently
from tests.support import SOLVERS
from tests.support.deployment import deployment, until


@pytest.mark.parametrize("side", [2048, 16])
def test_a_write_after_a_confirmed_drain_is_not_drained(tmp_path, side):
    with deployment(tmp_path) as site:
        site.init("--budget", 0.05 if side > 16 else 1)
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, SOLVERS / "draining.py", "start", side, env=env)
        until((tmp_path / "running").exists, "the run")
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            applied(drain := run["water"].command("drain"))
            time.sleep(2)
            fill = run["water"].set("level", 5.0, region=(0, 0, 4 / side, 4 / side))
            site.kill(first)
            if site.start("second", sys.executable, SOLVERS / "draining.py", "resume", side, env=env).wait(120):
                raise RuntimeError(site.output("second"))
            assert (site.summary("second"), applied(fill).step > drain.wait().step) == ({"level": 5.0}, True)


@pytest.mark.parametrize("sent_at", [20, 70])
def test_a_write_that_is_sent_while_a_resume_catches_up_is_not_drained(tmp_path, sent_at):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        first = Job(site, "first", last=100, pauses=[30, 60], checkpoints=[10])
        first.reach(30)
        with connect(site) as run:
            drain = run["job"].command("drain")  # the solver halves the level when it gets this effect
            first.leave(30)
            applied(drain)
            site.kill(first.process)
            second = Job(site, "second", last=100, resume="step10", pauses=[sent_at])
            second.reach(sent_at)
            # Quiet steps are reported only now and then, so status may stay at any step after the checkpoint's.
            until(lambda: (it := run.status()).attempt == 2 and (it.step or 0) > 10, "the gateway to follow")
            fill = run["water"].add("level", 1000.0)
            second.leave(sent_at)
            assert second.state()["level"] > 1000, (applied(drain), applied(fill))

"""A command for an object that has just been declared must find it in a resume, however late the gateway's step is."""

from __future__ import annotations

import sys
import time

import pytest

import livesteer
from tests.rank.log.test_closings_resumes_and_replays import patiently
from tests.support.deployment import deployment, until

# Its field is too large to copy at every step, as in most solvers. The pump appears at step 150.
SOLVER = """
import sys, time
from pathlib import Path
import numpy as np
import livesteer

resumed = sys.argv[1] == "resume"
steering = livesteer.attach(resume=Path("checkpoint").read_bytes() if resumed else None)
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(2048, 2048), fields={"level": "m"})
water.set_layout(0, (0, 0), (2048, 2048))
water["level"] = lambda array=np.ones((2048, 2048)): array
for step in range(max(steering.step, 0) + 1, 201):
    time.sleep(0.02)
    if step == 150:
        pump = steering.parameters("pump", rate=livesteer.Param(0.0))
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        Path("checkpoint").write_bytes(steering.checkpoint())
        while not Path("go").exists():
            time.sleep(0.01)
    if step == 150 and not resumed:
        time.sleep(600)  # a long piece of output, in which the job dies
steering.close()
print('{"rate": %s}' % pump["rate"])
"""


@pytest.mark.parametrize("delay_s", [0, 3])
def test_an_acked_command_for_a_new_object_applies_after_a_crash(tmp_path, delay_s):
    with deployment(tmp_path) as site:
        site.init()
        site.roles()
        (tmp_path / "model.py").write_text(SOLVER)
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, "model.py", "start", env=env)
        until((tmp_path / "checkpoint").exists, "the checkpoint")
        with patiently(lambda: livesteer.connect(site.folder, timeout=60)) as run:
            (tmp_path / "go").touch()
            until(lambda: "pump" in run.objects(), "the pump")
            time.sleep(delay_s)
            ticket = run["pump"].set(rate=5.0)
            site.kill(first)
            if site.start("second", sys.executable, "model.py", "resume", env=env).wait(120):
                raise RuntimeError(site.output("second"))
            assert (ticket.wait().status, site.summary("second")) == ("applied", {"rate": 5.0})

"""If a group fails at another of its commands after a repair, the history must say what the resumed run did."""

from __future__ import annotations

import sys

import pytest

import livesteer
from tests.found.deployment_support import deployment, until
from tests.found.test_closings_resumes_and_replays import patiently

TWO_HANDLERS = """
import json, sys, time
from pathlib import Path
import numpy as np
import livesteer

file = Path("checkpoint")
steering = livesteer.attach(resume=file.read_bytes() if file.exists() else None)
water = steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"level": "m"})
water.set_layout(0, (0, 0), (4, 4))
level = np.zeros((4, 4))
water["level"] = lambda: level

def declare(name):
    def handler(target):
        if name == sys.argv[1]:
            raise ValueError(f"{name} is broken")

    water.command(handler, name=name)

declare("dredge")
declare("survey")
for step in range(max(steering.step, 0) + 1, 60):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 10:
        file.write_bytes(steering.checkpoint())
        while not Path("go").exists():
            time.sleep(0.01)
steering.close()
print(json.dumps({"level": level.max()}))
"""


@pytest.mark.parametrize("broken", ["survey", "dredge"])
def test_the_history_says_whether_the_group_was_taken_back(tmp_path, broken):
    with deployment(tmp_path) as site:
        site.init("--budget", 0.5)
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, "-c", TWO_HANDLERS, "dredge", env=env)
        until((site.home / "checkpoint").exists, "step 10")
        with patiently(lambda: livesteer.connect(site.folder, timeout=30)) as run:
            patiently(lambda: run["water"])
            add = ("water", "add", {"field": "level", "value": 5.0})
            run.command_all([add, ("water", "dredge", {}), ("water", "survey", {})])
            (site.home / "go").touch()
            first.wait(120)
            site.start("second", sys.executable, "-c", TWO_HANDLERS, broken, env=env).wait(120)
            error = patiently(run.history)[0].outcome.error
        assert ("taken back" in error) == (site.summary("second")["level"] == 0), error

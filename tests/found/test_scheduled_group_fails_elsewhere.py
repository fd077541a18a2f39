"""If a scheduled group fails at another of its commands after a repair, the history must say what the resume did."""

from __future__ import annotations

import sys

import pytest

import livesteer
from tests.found.deployment_support import deployment, until
from tests.found.test_closings_resumes_and_replays import applied, patiently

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
step = max(steering.step, 0)
while not (Path("planned").exists() and step >= 2000):
    step += 1
    time.sleep(0.001 if Path("planned").exists() else 0.1)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 2:
        file.write_bytes(steering.checkpoint())
steering.close()
print(json.dumps({"level": level.max()}))
"""


@pytest.mark.parametrize("broken", ["survey", "dredge"])
def test_the_history_says_whether_the_action_was_taken_back(tmp_path, broken):
    with deployment(tmp_path) as site:
        site.init("--budget", 0.5)
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, "-c", TWO_HANDLERS, "dredge", env=env)
        until((site.home / "checkpoint").exists, "step 2")
        with patiently(lambda: livesteer.connect(site.folder, timeout=30)) as run:
            patiently(lambda: run["water"])
            add = ("water", "add", {"field": "level", "value": 5.0})
            applied(run.schedule([add, ("water", "dredge", {}), ("water", "survey", {})], at_step=1900))
            (site.home / "planned").touch()
            first.wait(120)
            site.start("second", sys.executable, "-c", TWO_HANDLERS, broken, env=env).wait(120)
            error = patiently(run.history)[-1].outcome.error
        assert ("taken back" in error) == (site.summary("second")["level"] == 0), error

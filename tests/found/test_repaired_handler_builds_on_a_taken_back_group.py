"""A repaired handler that gets further, edits a field and then fails must keep the stock commands that it built on."""

from __future__ import annotations

import sys

import pytest

import livesteer
from tests.found.deployment_support import deployment, until
from tests.found.test_closings_resumes_and_replays import patiently

DREDGER = """
import json, sys, time
from pathlib import Path
import numpy as np
import livesteer

file = Path("checkpoint")
steering = livesteer.attach(resume=file.read_bytes() if file.exists() else None)
water = steering.mesh("water", domain=(0, 0, 4, 4), cells=(4, 4), fields={"level": "m", "bed": "m"})
water.set_layout(0, (0, 0), (4, 4))
level = np.zeros((4, 4))
water["level"] = lambda: level
bed = np.zeros((4, 4))
water["bed"] = lambda: bed

@water.command
def dredge(target):
    if sys.argv[1] == "early":
        raise ValueError("fails early")
    target.edit("bed")
    bed[...] -= level
    raise ValueError("fails late")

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
print(json.dumps({"level": level.max(), "bed": bed.max()}))
"""


@pytest.mark.parametrize("at_first", ["early", "late"])
def test_the_write_stays_and_the_history_has_the_new_error(tmp_path, at_first):
    with deployment(tmp_path) as site:
        site.init("--budget", 0.5)
        site.roles()
        env = {"LIVESTEER_DIR": str(site.folder)}
        first = site.start("first", sys.executable, "-c", DREDGER, at_first, env=env)
        until((site.home / "checkpoint").exists, "step 10")
        with patiently(lambda: livesteer.connect(site.folder, timeout=30)) as run:
            patiently(lambda: run["water"])
            run.command_all([("water", "add", {"field": "level", "value": 5.0}), ("water", "dredge", {})])
            (site.home / "go").touch()
            first.wait(120)
            site.start("second", sys.executable, "-c", DREDGER, "late", env=env).wait(120)
            error = patiently(run.history)[0].outcome.error
        assert (site.summary("second"), "fails late" in error) == ({"level": 5, "bed": -5}, True), error

"""A run begins under release 8e7a9b2 and is resumed under this one. Its replay must end as it did."""

from __future__ import annotations

import sys

import pytest

from tests.support.deployment import deployment, until
from tests.upgrades.test_upgrade_from_format_2 import release, running  # noqa: F401

MODEL = """
import json, pathlib, sys, time
import numpy as np
import livesteer

saved, replay = pathlib.Path("checkpoint"), sys.argv[1:]
resume = saved.read_bytes() if saved.exists() and not replay else None
steering = livesteer.attach(resume=resume, replay=replay[0] if replay else None)
leap = int(pathlib.Path("leap").read_text()) if pathlib.Path("leap").exists() else 10**9
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(50, 50), fields={"bed": "m"})
water.set_layout(0, (0, 0), (50, 50))
bed = np.zeros((50, 50))
water["bed"] = lambda: bed
tide = steering.parameters("tide", table=livesteer.Param(type="array"))
if tide["table"] is None:
    tide["table"] = np.zeros(2, np.float32)

step = max(steering.step, 0)
while step < int(replay[1]) if replay else not pathlib.Path("stop").exists():
    time.sleep(0 if replay else 0.01)
    step += 1
    now = step + 1e9 * (step > leap)  # the scheduled moment comes straight after the resume
    steering.apply(step, now)
    steering.publish(step, now)
steering.close()
if not replay:
    saved.write_bytes(steering.checkpoint())
print(json.dumps({"step": step, "bed": bed.sum(), "table": tide["table"].tolist()}))
"""
SCHEDULE = """
import numpy as np, livesteer
with livesteer.connect("run", timeout=60) as run:
    survey = np.arange(10_000.0).reshape(100, 100)  # twice as fine as the mesh
    run.schedule("water", "scatter", {"field": "bed", "values": survey, "region": (0, 0, 1, 1)}, at_time=1e9).wait()
"""
SET = """
import numpy as np, livesteer
with livesteer.connect("run", timeout=60) as run:
    run["tide"].set(table=np.array([0.1, 0.2])).wait()
"""


@pytest.mark.parametrize("compared", ["bed", "table"])
@pytest.mark.parametrize("upgrades", [False, True])
def test_the_replay_ends_as_the_run_did(tmp_path, release, upgrades, compared):  # noqa: F811
    with deployment(tmp_path) as site:
        (site.home / "model.py").write_text(MODEL)

        def attempt(client: str, *options: str, env: dict[str, str] | None = None) -> dict[str, object]:
            job = site.start("solver", *running(site, *options, "--", sys.executable, "model.py"), env=env)
            status = ("livesteer", "status", "--dir", site.folder)
            until(lambda: "running" in site.call(*status, env=env)[1], "the run to start")
            site.must(sys.executable, "-c", client, env=env)
            (site.home / "stop").touch()
            job.wait(90)
            (site.home / "stop").unlink()
            return site.summary()

        first = attempt(SCHEDULE, env=release if upgrades else None)
        (site.home / "leap").write_text(str(first["step"]))
        ran = attempt(SET, "--resume")
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, "model.py", "commands.sqlite", ran["step"]).wait(120)
        assert ran["bed"] and site.summary("replay")[compared] == ran[compared]
        assert (ran["table"] == [0.1, 0.2]) == upgrades  # that release rounded nothing to the solver's float32


HALTING = """
import json, os, pathlib, sys, time
import numpy as np
import livesteer

replay, total, step = sys.argv[1:], np.zeros(1), 0
steering = livesteer.attach(replay=replay[0] if replay else None)

@steering.parameters("rain").command
def fall(target, millimetres: np.ndarray):
    millimetres /= 1000
    total[0] += millimetres.sum()
    raise ValueError("the gauge is full")

while step < int(replay[1]) if replay else not pathlib.Path("stop").exists():
    time.sleep(0 if replay else 0.01)
    if pathlib.Path("halt").exists():
        pathlib.Path("halted").touch()
        while pathlib.Path("halt").exists():
            time.sleep(0.01)
        os._exit(1)
    step += 1
    steering.apply(step)
    steering.publish(step, step)
steering.close()
print(json.dumps({"step": step, "total": total[0]}))
"""
FALL = """
import pathlib, time, numpy as np, livesteer
with livesteer.connect("run", timeout=60) as run:
    rain = run["rain"]
    pathlib.Path("halt").touch()
    while not pathlib.Path("halted").exists():
        time.sleep(0.01)
    rain.command("fall", millimetres=np.ones(100_000))
"""


def test_an_old_command_that_first_runs_after_the_upgrade_fails_alike_in_the_replay(tmp_path, release):  # noqa: F811
    with deployment(tmp_path) as site:
        (site.home / "model.py").write_text(HALTING)
        job = site.start("solver", *running(site, "--", sys.executable, "model.py"), env=release)
        status = ("livesteer", "status", "--dir", site.folder)
        until(lambda: "running" in site.call(*status, env=release)[1], "the run to start")
        site.must(sys.executable, "-c", FALL, env=release)
        (site.home / "halt").unlink()
        job.wait(90)

        job = site.start("solver", *running(site, "--resume", "--", sys.executable, "model.py"))
        until(lambda: "failed" in site.call("livesteer", "history", "--dir", site.folder)[1], "the command to run")
        (site.home / "stop").touch()
        job.wait(90)
        ran = site.summary()
        site.must("livesteer", "history", "--dir", site.folder, "--export", "commands.sqlite")
        site.start("replay", sys.executable, "model.py", "commands.sqlite", ran["step"]).wait(120)
        assert site.summary("replay") == ran

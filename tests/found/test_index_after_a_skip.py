"""An action reads `steering.index`, as Saltmarsh does for a gauge's id, and the command after it is then skipped."""

from __future__ import annotations

import json
import subprocess
import sys

import pytest

import livesteer
from livesteer.model.entries import SCHEDULE, Command, Progress
from livesteer.wire import codec
from tests.found.deployment_support import until

SOLVER = """
import json, pathlib, sys, time
import livesteer

mode, saved = sys.argv[1], pathlib.Path(__file__).with_name("checkpoint")
steering = livesteer.attach(
    resume=saved.read_bytes() if mode == "resume" else None,
    skip=[2] if mode == "resume" else [],
    replay=sys.argv[2] if mode == "replay" else None,
)
gauge = steering.parameters("gauge", id=livesteer.Param(0), level=livesteer.Param(0.0))


@gauge.command
def create(target):
    target["id"] = steering.index


for step in range(max(steering.step, 0) + 1, 20_000 if mode == "first" else 5100):
    time.sleep(0.02 * (mode == "first" and (not steering.index or saved.exists())))
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if gauge["id"] and mode == "first" and not saved.exists():
        saved.write_bytes(steering.checkpoint())
    if gauge["level"]:
        break
steering.close()
print(json.dumps({"id": gauge["id"]}))
"""

STEPPING = """
import json, os, pathlib, sys, time
import livesteer

mode, folder = sys.argv[1], pathlib.Path(__file__).parent
saved, seen = folder / "checkpoint", {}
steering = livesteer.attach(
    resume=saved.read_bytes() if mode in ("resume", "again") else None,
    skip=json.loads(sys.argv[2]) if mode == "resume" else [],
    replay=sys.argv[2] if mode == "replay" else None,
)
gauge = steering.parameters("gauge", level=livesteer.Param(0.0))
step = saved_at = steering.step
while step < saved_at + 2 if mode == "resume" else step < 5000 and not (mode == "first" and gauge["level"]):
    step += 1
    time.sleep(0.02 * (mode == "first"))
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if mode != "first" or not saved.exists():
        seen[step] = steering.index
    if mode == "first" and (folder / "save").exists() and not saved.exists():
        saved.write_bytes(steering.checkpoint())
if mode == "resume":
    saved.write_bytes(steering.checkpoint())
steering.close()
print(json.dumps(seen))
"""

SOONER = pytest.mark.xfail(strict=False, raises=AssertionError, reason="bugs 497, 519: a replay counts it sooner")


@SOONER
def test_a_replay_gives_an_action_the_index_that_the_run_did(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, "first"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run.schedule("gauge", "create", {}, at_step=5000).wait().status == "applied"
        until((tmp_path / "checkpoint").exists, "the action to run")
        assert run["gauge"].set(level=5).wait().status == "applied"
    assert cluster.wait_simulation() == {"id": 1}
    cluster.start_command([sys.executable, program, "resume"])
    assert cluster.wait_simulation() == {"id": 1}
    replay = subprocess.check_output([sys.executable, program, "replay", cluster.export_log()], timeout=60)
    assert json.loads(replay) == {"id": 1}


@SOONER
@pytest.mark.parametrize("skip", [[3], [2, 3]])
def test_the_index_at_every_step_is_the_same_in_a_replay(start_cluster, tmp_path, skip):
    """The checkpoint has commands 1 and 2 waiting. The run is resumed again before the step of command 3."""
    (program := tmp_path / "solver.py").write_text(STEPPING)
    cluster = start_cluster(command=[sys.executable, program, "first"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        for _ in range(2):
            assert run.schedule("gauge", "set", {"level": 1}, at_step=10**6).wait().status == "applied"
        (tmp_path / "save").touch()
        until((tmp_path / "checkpoint").exists, "the checkpoint")
        step = run.status().step
        until(lambda: run.status().step > step + 20, "later steps")
        assert run["gauge"].set(level=5).wait().status == "applied"
    seen = cluster.wait_simulation()
    for words in (["resume", json.dumps(skip)], ["again"]):
        cluster.start_command([sys.executable, program, *words])
        seen |= cluster.wait_simulation()
    replay = subprocess.check_output([sys.executable, program, "replay", cluster.export_log()], timeout=60)
    assert json.loads(replay) == seen
    assert seen["5000"] == 3


@pytest.mark.parametrize(("skip", "level"), [([], 5), ([1], 0)])
def test_a_resume_with_no_steering_leaves_out_a_waiting_action_that_is_skipped(monkeypatch, skip, level):
    monkeypatch.delenv("LIVESTEER_DIR", raising=False)
    action = Command("gauge#0", "set", {"level": 5.0}, stock=True)
    waiting = {1: Command("", SCHEDULE, {"at_step": 3}, parts=(action,), after_step=0)}
    with livesteer.attach(resume=codec.encode(Progress("run", 2, 1, b"", schedules=waiting)), skip=skip) as steering:
        gauge = steering.parameters("gauge", level=livesteer.Param(0.0))
        steering.apply(3, 3.0)
        steering.publish(3, 3.0)
    assert gauge["level"] == level

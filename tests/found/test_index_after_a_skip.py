"""An action reads `steering.index`, as Saltmarsh does for a gauge's id, and the command after it is then skipped."""

from __future__ import annotations

import json
import subprocess
import sys

import pytest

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


for step in range(max(steering.step, 0) + 1, 10_000 if mode == "first" else 400):
    time.sleep(0.02 * (mode == "first"))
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


@pytest.mark.xfail(reason="bug 497: a replay passes a skipped command sooner than the resumed run did")
def test_a_replay_gives_an_action_the_index_that_the_run_did(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, "first"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run.schedule("gauge", "create", {}, at_step=300).wait().status == "applied"
        until((tmp_path / "checkpoint").exists, "the action to run")
        assert run["gauge"].set(level=5).wait().status == "applied"
    assert cluster.wait_simulation() == {"id": 1}
    cluster.start_command([sys.executable, program, "resume"])
    assert cluster.wait_simulation() == {"id": 1}
    replay = subprocess.check_output([sys.executable, program, "replay", cluster.export_log()], timeout=60)
    assert json.loads(replay) == {"id": 1}

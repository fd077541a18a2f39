"""A solver whose log was written while it gave the time only to `publish` now gives it to `apply` too."""

from __future__ import annotations

import json
import subprocess
import sys

import pytest

from tests.found.deployment_support import until

SOLVER = """
import json, sys, time
import livesteer

timed, replay, seen = sys.argv[1] == "timed", sys.argv[2] if sys.argv[2:] else None, []
steering = livesteer.attach(replay=replay)
gate = steering.parameters("gate", opening=livesteer.Param(0.0))
for step in range(1, 41):
    time.sleep(0 if replay else 0.3)
    steering.agree(1.0)
    steering.apply(step, float(step) if timed else None)
    steering.publish(step, float(step))
    seen.append(gate["opening"])
steering.close()
print(json.dumps({"seen": seen}))
"""


@pytest.mark.xfail(strict=False, reason="bug 525: the log doesn't say which ran first")
def test_a_replay_keeps_a_timed_action_after_the_commands_of_its_step(start_cluster, tmp_path):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, "untimed"], nodes=1, ranks=1, budget=1.0)
    with cluster.connect(timeout=60) as run:
        for moment in range(25, 35):
            run.schedule("gate", "set", {"opening": float(moment)}, at_time=float(moment))
        until(lambda: run.status().step >= 25, "the first action")
        run["gate"].set(opening=-1.0).wait()
    ran = cluster.wait_simulation()
    replay = subprocess.check_output([sys.executable, program, "timed", cluster.export_log()], timeout=60)
    assert json.loads(replay) == ran

"""A float64 clock in whole seconds, in the tenth year of a run with steps of a day."""

from __future__ import annotations

import sys

import pytest

from tests.support import wait_until

SOLVER = """
import itertools, pathlib, sys, time
import livesteer

steering = livesteer.attach()
gate = steering.parameters("gate", opened=livesteer.Param(False), at=livesteer.Param(0.0))
days, now = 3650, 0.0
for step in itertools.count(1):
    time.sleep(0.02)
    days += pathlib.Path(__file__).with_name("go").exists()
    now = 86400.0 * days + float(sys.argv[1])
    steering.agree(1.0)
    steering.apply(step, now)
    if gate["opened"] and not gate["at"]:
        gate["at"] = now
    steering.publish(step, now)
"""


@pytest.mark.parametrize("offset", [0.1, 0])
def test_an_action_for_a_minute_past_midnight_does_not_run_at_midnight(start_cluster, tmp_path, offset):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, offset], nodes=1, ranks=1, budget=0.5)
    moment = 86400 * 3660 + 60
    with cluster.connect(timeout=60) as run:
        assert run.schedule("gate", "set", {"opened": True}, at_time=moment).wait().status == "applied"
        (tmp_path / "go").touch()
        wait_until(lambda: run["gate"].values().value["at"])
        assert run["gate"].values().value["at"] >= moment

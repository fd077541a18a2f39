"""A branch from the beginning whose solver has another input than its parent's had."""

from __future__ import annotations

import sys
from contextlib import suppress

from livesteer.launch import LaunchError, LocalCluster
from tests.support import unmet, wait_until
from tests.system.support import PATIENT, TIMEOUT_S

SOLVER = """
import itertools, sys, time
import numpy as np
import livesteer

steering = livesteer.attach()
water = steering.mesh("water", domain=(0, 0, 4, 2), cells=(4, 2), fields={"v": "m"})
water.set_layout(0, (0, 0), (4, 2))
v = np.zeros((2, 4))
water["v"] = lambda: v
for step in itertools.count(1):
    time.sleep(0.02)
    if step == 3:
        v += float(sys.argv[1])
    steering.end_step(step, float(step), lambda: 1.0)
"""


@unmet("bug 1868")
def test_one_with_an_input_that_acts_after_the_first_step_is_refused(tmp_path):
    (script := tmp_path / "solver.py").write_text(SOLVER)
    with LocalCluster(tmp_path / "run", nodes=1, ranks=1, saltmarsh=None, settings=PATIENT) as cluster:
        cluster.start_command([sys.executable, str(script), "1"])
        with cluster.connect(timeout=TIMEOUT_S) as run:
            wait_until(lambda: (run.status().step or 0) > 40)
            what_if = run.branch(tmp_path / "branch", until_step=40)
    has_run = False
    with suppress(LaunchError), what_if.start([sys.executable, script, "2"], timeout=TIMEOUT_S):
        has_run = True
    assert not has_run

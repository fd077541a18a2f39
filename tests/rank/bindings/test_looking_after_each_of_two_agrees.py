"""What a solver has left unbound, since nothing was looking, must not be read because it has asked again."""

from __future__ import annotations

import sys
import time

import pytest

from tests.support.deployment import until

SOLVER = """
import sys
import time

import numpy as np

import livesteer

steering = livesteer.attach()
parts = [steering.mesh(name, domain=(0, 0, 4, 4), cells=(4, 4), fields={"level": "m"}) for name in ("sea", "river")]
levels = [np.zeros((4, 4)), np.zeros((4, 4))]
for part, level in zip(parts, levels):
    part.set_layout([0], [(0, 0)], [(4, 4)])
    part["level"] = lambda level=level: level

for step in range(1, 10**6):
    for at, part in enumerate(parts):
        time.sleep(0.005)
        levels[at] = levels[at] + 1
        steering.agree(1.0)
        if (at == 0 and sys.argv[1] == "once") or sys.argv[1] == "each":
            looking = steering.looking
        if looking:
            part["level"] = lambda array=levels[at]: array
    steering.apply(step, float(step))
    steering.publish(step, float(step))
"""


@pytest.mark.parametrize("asks", ["each", "once"])
def test_confirmed_writes_reach_the_part_that_was_computed_first(start_cluster, tmp_path, asks):
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, str(program), asks], nodes=1)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 20, "twenty steps")
        sea, applied = run["sea"], 0
        for number in range(40):
            time.sleep(0.05 + 0.001 * number)  # so that they arrive at all moments of a step
            applied += (outcome := sea.add("level", 1e6).wait()).status == "applied"
        until(lambda: run.status().step > outcome.step + 5, "five more steps")
        assert sea.query("max", field="level").value // 1e6 == applied

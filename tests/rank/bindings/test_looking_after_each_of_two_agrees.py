"""What a solver has left unbound, since nothing was looking, must not be read because it has asked again."""

from __future__ import annotations

import sys
import time

import pytest

from tests.support import SOLVERS
from tests.support.deployment import until


@pytest.mark.parametrize("asks", ["each", "once"])
def test_confirmed_writes_reach_the_part_that_was_computed_first(start_cluster, tmp_path, asks):
    program = SOLVERS / "two_agrees.py"
    cluster = start_cluster(command=[sys.executable, str(program), asks], nodes=1)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 20, "twenty steps")
        sea, applied = run["sea"], 0
        for number in range(40):
            time.sleep(0.05 + 0.001 * number)  # so that they arrive at all moments of a step
            applied += (outcome := sea.add("level", 1e6).wait()).status == "applied"
        until(lambda: run.status().step > outcome.step + 5, "five more steps")
        assert sea.query("max", field="level").value // 1e6 == applied

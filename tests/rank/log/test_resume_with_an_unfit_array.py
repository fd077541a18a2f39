"""One start whose array can't take a repeated write, and then a right one."""

from __future__ import annotations

import shutil
import sys
from contextlib import suppress

import numpy as np
import pytest

from livesteer.launch.folder import LaunchError
from tests.support import SOLVERS


@pytest.mark.parametrize("style", ["loaded", "mapped"])
def test_it_loses_no_confirmed_write(start_cluster, tmp_path, style):
    np.save(tmp_path / "bed.npy", np.zeros((8, 8)))
    program = shutil.copy(SOLVERS / "mapped_bed.py", tmp_path)
    cluster = start_cluster(command=[sys.executable, program, "loaded", 0], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run["water"].set("bed", 3).wait().status == "applied"
    ran = cluster.wait_simulation()
    cluster.start_command([sys.executable, program, style, ran["step"]])
    with suppress(LaunchError):
        cluster.wait_simulation()
    cluster.start_command([sys.executable, program, "loaded", ran["step"]])
    assert cluster.wait_simulation() == ran

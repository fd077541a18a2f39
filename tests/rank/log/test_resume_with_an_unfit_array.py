"""One start whose array can't take a repeated write, and then a right one."""

from __future__ import annotations

import sys
from contextlib import suppress

import numpy as np
import pytest

from livesteer.launch.folder import LaunchError

SOLVER = """
import itertools, json, pathlib, sys, time
import numpy as np
import livesteer

style, last, here = sys.argv[1], int(sys.argv[2]), pathlib.Path(__file__).parent
steering = livesteer.attach()
water = steering.mesh("water", domain=(0, 0, 8, 8), cells=(8, 8), fields={"bed": livesteer.Field(static=True)})
water.set_layout(0, (0, 0), (8, 8))
bed = water["bed"] = np.load(here / "bed.npy", mmap_mode="r" if style == "mapped" else None)
for step in itertools.count(1):
    time.sleep(0 if last else 0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == last or (not last and bed.any()):
        break
steering.close()
print(json.dumps({"step": step, "bed": bed.max()}))
"""


@pytest.mark.parametrize("style", ["loaded", "mapped"])
def test_it_loses_no_confirmed_write(start_cluster, tmp_path, style):
    np.save(tmp_path / "bed.npy", np.zeros((8, 8)))
    (program := tmp_path / "solver.py").write_text(SOLVER)
    cluster = start_cluster(command=[sys.executable, program, "loaded", 0], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as run:
        assert run["water"].set("bed", 3).wait().status == "applied"
    ran = cluster.wait_simulation()
    cluster.start_command([sys.executable, program, style, ran["step"]])
    with suppress(LaunchError):
        cluster.wait_simulation()
    cluster.start_command([sys.executable, program, "loaded", ran["step"]])
    assert cluster.wait_simulation() == ran

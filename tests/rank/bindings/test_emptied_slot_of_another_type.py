"""A solver frees a patch by putting an empty array in its slot of the bound list, which no row then names."""

from __future__ import annotations

import pytest

from tests.support import wait_until
from tests.support.still_solver import start_solver

SOLVER = """
water = steering.mesh("water", domain=(0, 0, 8, 8), cells=(8, 8), fields={{"level": Field("m", dtype="float32")}})
patches = [np.ones((8, 4), "float32"), np.ones((8, 4), "float32")]
water["level"] = lambda: patches
water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 8), (8, 8)])
job = steering.parameters("job", merge=Param(False))


def advance(step, effects):
    if job["merge"] and patches[1].size:
        patches[:] = np.hstack(patches), {emptied}
        water.set_layout([0], [(0, 0)], [(8, 8)], row=[0])
"""


@pytest.mark.parametrize("emptied", ["np.empty(0, 'float32')", "np.empty(0)"])
def test_the_field_is_still_read_and_written(start_cluster, tmp_path, emptied):
    with start_solver(start_cluster, tmp_path, SOLVER.format(emptied=emptied)).connect(timeout=60) as run:
        assert run["water"].sum("level").value == 64
        merged = run["job"].set(merge=True).wait().step + 1
        wait_until(lambda: run["job"].values().step > merged)
        assert run["water"].sum("level").value == 64
        assert run["water"].add("level", 1).wait().status == "applied"
        assert run["water"].sum("level").value == 128

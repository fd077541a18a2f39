"""Mistakes in a solver that the manual says a rank finds, after which replies are right again."""

from __future__ import annotations

import time

import numpy as np
import pytest

from livesteer.rank.publishing.tripwire import Tripwire
from tests.support.still_solver import start_solver

BOUNDS = """
water = steering.mesh("water", domain=(0, 0, 64, 8), cells=(64, 8), fields={{"level": "m"}})
water.set_layout([0] * 8, [(8 * it, 0) for it in range(8)], [(8 * it + 8, 8) for it in range(8)])
level = np.ones((8, 8, 8)) * np.arange(8)[:, None, None]
water["level"] = lambda: level
level[0, 3, 3] = float("{cell}")


def advance(step, effects):
    water.set_bounds("level", high=np.nanmax(level, (1, 2), where=np.isfinite(level), initial=0))
"""


@pytest.mark.parametrize("cell", ["inf", "nan", "-inf"])
def test_a_bound_that_hides_a_cell_which_has_blown_up(start_cluster, tmp_path, cell):
    with start_solver(start_cluster, tmp_path, BOUNDS.format(cell=cell)).connect(timeout=60) as run:
        until = run["water"].max("level").step + 300
        while not (top := run["water"].max("level")).nonfinite and top.step < until:
            time.sleep(0.05)
        assert top.nonfinite == run["water"].sum("level").nonfinite == 1


STATIC = """
water = mesh("water", (0, 0, 8, 8), (2048, 2048), {{"bed": Field("m", static=True)}})
bed = water["bed"] = np.ones((1, 2048, 2048))
solver = steering.parameters("solver", erode=Param(False), top=Param(1.0))


def advance(step, effects):
    if step == 20 and {clamps}:
        np.maximum(bed, 0, out=bed)  # which changes nothing
    if step > 40 and solver["erode"]:
        bed[0, 1900, 777] = solver["top"] = 5.0
"""


@pytest.mark.skipif(not Tripwire.across(np.ones(1 << 17)), reason="the kernel can't tell of writes")
@pytest.mark.parametrize("clamps", [False, True])
def test_a_small_write_to_a_static_array_is_found_at_once(start_cluster, tmp_path, clamps):
    with start_solver(start_cluster, tmp_path, STATIC.format(clamps=clamps)).connect(timeout=60) as run:
        while True:
            top, solver = run.query_all([("water", "max", {"field": "bed"}), ("solver", "values", {})])
            assert top.value == solver.value["top"]
            if top.value == 5:
                break
            if top.step > 60 and not solver.value["erode"]:
                run["solver"].set(erode=True).wait()
            time.sleep(0.02)

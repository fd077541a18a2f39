"""Mistakes in a solver that the manual says a rank finds, after which replies are right again."""

from __future__ import annotations

import time

import numpy as np
import pytest

from livesteer.rank.publishing.tripwire import Tripwire
from tests.support.still_solver import start_file


@pytest.mark.parametrize("cell", ["inf", "nan", "-inf"])
def test_a_bound_that_hides_a_cell_which_has_blown_up(start_cluster, tmp_path, cell):
    with start_file(start_cluster, "blown_up_cell.py", cell).connect(timeout=60) as run:
        until = run["water"].max("level").step + 300
        while not (top := run["water"].max("level")).nonfinite and top.step < until:
            time.sleep(0.05)
        assert top.nonfinite == run["water"].sum("level").nonfinite == 1


@pytest.mark.skipif(not Tripwire.across(np.ones(1 << 17)), reason="the kernel can't tell of writes")
@pytest.mark.parametrize("clamps", [False, True])
def test_a_small_write_to_a_static_array_is_found_at_once(start_cluster, tmp_path, clamps):
    with start_file(start_cluster, "eroding_bed.py", clamps).connect(timeout=60) as run:
        while True:
            top, solver = run.query_all([("water", "max", {"field": "bed"}), ("solver", "values", {})])
            assert top.value == solver.value["top"]
            if top.value == 5:
                break
            if top.step > 60 and not solver.value["erode"]:
                run["solver"].set(erode=True).wait()
            time.sleep(0.02)

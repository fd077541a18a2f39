"""What the solver gets for an array parameter with no default doesn't depend on what an earlier client sent."""

from __future__ import annotations

import numpy as np
import pytest

from tests.support.bound_arrays import start_solver

BODY = """
given = steering.parameters("given", weights=Param(type="array"))
run(lambda: None, lambda: 0 if given["weights"] is None else (given["weights"] * 2).max())
"""


@pytest.mark.parametrize("earlier", ["uint8", "float64"])
def test_whole_floats_are_not_given_the_type_of_an_earlier_mask(start_cluster, tmp_path, earlier):
    with start_solver(start_cluster, tmp_path, BODY).connect(timeout=60) as run:
        run["given"].set(weights=np.array([0, 1], earlier)).wait()
        run["given"].set(weights=np.array([50.0, 200.0])).wait()
        assert run["solver"].query("values").value["own"] == 400

"""What the solver gets for an array parameter with no default doesn't depend on what an earlier client sent."""

from __future__ import annotations

import numpy as np
import pytest

from tests.support.still_solver import start_file


@pytest.mark.parametrize("earlier", ["uint8", "float64"])
def test_whole_floats_are_not_given_the_type_of_an_earlier_mask(start_cluster, tmp_path, earlier):
    with start_file(start_cluster, "doubled_weights.py").connect(timeout=60) as run:
        run["given"].set(weights=np.array([0, 1], earlier)).wait()
        run["given"].set(weights=np.array([50.0, 200.0])).wait()
        assert run["solver"].query("values").value["own"] == 400

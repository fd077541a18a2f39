"""Real ranks whose fields are in another library's arrays."""

import sys
from importlib.util import find_spec

import numpy as np
import pytest

from livesteer import BadRequest
from tests.rank.bindings.device.libraries import LIBRARIES
from tests.support import ROOT, wait_until


@pytest.mark.parametrize("library", LIBRARIES)
def test_clients_see_and_change_the_solvers_own_values(start_cluster, library):
    ranks = 1 if find_spec("cupy") else 2  # A GPU needs no MPI.
    command = [
        "env",
        "-C",
        ROOT,
        sys.executable,
        "-m",
        "tests.rank.bindings.device.solver",
        library,
    ]
    cluster = start_cluster(command=[*command, str(ranks)], nodes=ranks, ranks=ranks, mpi=ranks > 1, budget=0.5)
    first = np.arange(1e6).reshape(1000, 1000)
    with cluster.connect(timeout=120) as run:
        plate, wells = run["plate"], run["wells"]
        assert run["counts"].values().value["early_fetches"] == 0
        with pytest.raises(BadRequest, match="bed"):
            plate.set("bed", 0)
        assert not run.history()

        assert plate.add("heat", 1e7, region=(10, 490, 20, 510)).wait().status == "applied"
        first[490:510, 10:20] += 1e7
        group = [("plate", "set", {"field": "heat", "value": 0, "region": (0, 0, 9, 900)}), ("plate", "fail", {})]
        outcome = run.command_all(group).wait()
        assert (outcome.status, outcome.undone) == ("failed", True)

        most, total = plate.max("heat"), plate.sum("heat", where="bed < -5")
        assert (most.value - most.step, most.position) == (first.max(), [19.5, 509.5])
        assert total.value == (first + total.step).ravel()[6:].sum()
        probes = run.query_all([("plate", "probe", {"field": "heat", "at": (15, y)}) for y in range(0, 1000, 100)])
        assert [it.value - it.step for it in probes] == list(first[::100, 15])
        window, whole = plate.window("heat", shape=(200, 200)), plate.gather("heat")
        assert np.array_equal(window.value - window.step, first[2::5, 2::5])
        assert np.array_equal(whole.value.reshape(first.shape) - whole.step, first)

        assert plate.track("peak", "heat + bed", shape=(10, 10)).wait().status == "applied"
        peak = wait_until(lambda: np.isfinite((it := plate.tracked("peak")).value).all() and it)
        assert np.array_equal(peak.value, peak.when) and peak.value.min() >= whole.step

        assert wells.set("flow", 3, ids=[1]).wait().status == "applied"
        assert wells.sum("flow").value == 3

"""A group whose first stock write fails, since its field's function refills one buffer at each call."""

from __future__ import annotations

import pytest

from tests.found.still_solver_support import start_solver

SOLVER = """
water = mesh("water", (0, 0, 8, 8), (8, 8), {{"level": "m"}})
state, buffer = np.zeros((8, 8)), np.zeros((8, 8))
water["level"] = lambda: {function}
pump = steering.parameters("pump", rate=Param(0.0))
pump.command(lambda target: target.__setitem__("rate", 1.0), name="start")
"""
REFILLING = pytest.param(
    "np.positive(state, out=buffer)",
    marks=pytest.mark.xfail(strict=True, reason="bug 384: the rest of the group runs", raises=AssertionError),
)


@pytest.mark.parametrize("function", ["state.copy()", "state", REFILLING])
@pytest.mark.parametrize("second", [("pump", "set", {"rate": 1}), ("pump", "start", {})], ids=["stock", "own"])
def test_it_applies_whole_or_not_at_all(start_cluster, tmp_path, function, second):
    with start_solver(start_cluster, tmp_path, SOLVER.format(function=function)).connect(timeout=60) as run:
        outcome = run.command_all([("water", "add", {"field": "level", "value": 1}), second]).wait()
        found = run["water"].sum("level").value, run["pump"].values().value["rate"]
        assert found == ((64, 1) if outcome.status == "applied" else (0, 0))

"""A group whose stock write fails, since its field's function refills one buffer at each call."""

from __future__ import annotations

import pytest

from tests.support.still_solver import start_solver

SOLVER = """
water = mesh("water", (0, 0, 8, 8), (8, 8), {{"level": "m"}})
state, buffer = np.zeros((8, 8)), np.zeros((8, 8))
water["level"] = lambda: {function}
pump = steering.parameters("pump", rate=Param(0.0))
pump.command(lambda target: target.__setitem__("rate", 1.0), name="start")
"""


@pytest.mark.parametrize("function", ["state.copy()", "state", "np.positive(state, out=buffer)"])
@pytest.mark.parametrize("second", [("pump", "set", {"rate": 1}), ("pump", "start", {})], ids=["stock", "own"])
@pytest.mark.parametrize("order", [1, -1], ids=["write first", "write last"])
def test_it_applies_whole_or_not_at_all(start_cluster, tmp_path, function, second, order):
    with start_solver(start_cluster, tmp_path, SOLVER.format(function=function)).connect(timeout=60) as run:
        outcome = run.command_all([("water", "add", {"field": "level", "value": 1}), second][::order]).wait()
        found = run["water"].sum("level").value, run["pump"].values().value["rate"]
        ran_first = outcome.status == "failed" and order < 0
        stays = ran_first and second[1] == "start"  # a solver's own command is never taken back
        assert found == ((64, 1) if outcome.status == "applied" else (0, int(stays)))
        assert ("taken back" in outcome.error) == (ran_first and not stays)

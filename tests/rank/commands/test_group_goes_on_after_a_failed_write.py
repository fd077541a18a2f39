"""A group whose stock write fails, since its field's function refills one buffer at each call."""

from __future__ import annotations

import pytest

from tests.support.still_solver import start_file


@pytest.mark.parametrize("function", ["copy", "own", "refilled"])
@pytest.mark.parametrize("second", [("pump", "set", {"rate": 1}), ("pump", "start", {})], ids=["stock", "own"])
@pytest.mark.parametrize("order", [1, -1], ids=["write first", "write last"])
def test_it_applies_whole_or_not_at_all(start_cluster, tmp_path, function, second, order):
    with start_file(start_cluster, "refilled_buffer.py", function).connect(timeout=60) as run:
        outcome = run.command_all([("water", "add", {"field": "level", "value": 1}), second][::order]).wait()
        found = run["water"].sum("level").value, run["pump"].values().value["rate"]
        ran_first = outcome.status == "failed" and order < 0
        stays = ran_first and second[1] == "start"  # a solver's own command is never taken back
        assert found == ((64, 1) if outcome.status == "applied" else (0, int(stays)))
        assert ("taken back" in outcome.error) == (ran_first and not stays)

"""A group whose own command fails after its stock commands have run."""

from __future__ import annotations

import pytest

from tests.support.still_solver import start_file


@pytest.mark.parametrize("reaction", ["idle", "levels"])
def test_its_stock_commands_are_taken_back_whole_or_not_at_all(start_cluster, tmp_path, reaction):
    pour = ("water", "add", {"field": "level", "value": 2, "region": (0, 0, 4, 8)})
    with start_file(start_cluster, "levelling.py", reaction).connect(timeout=60) as run:
        outcome = run.command_all([pour, ("water", "divide", {})]).wait()
        assert outcome.status == "failed"
        assert run["water"].sum("level").value == (0 if "taken back" in outcome.error else 64)

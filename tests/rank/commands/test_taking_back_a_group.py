"""A group whose own command fails after its stock commands have run."""

from __future__ import annotations

import pytest

from tests.support.still_solver import start_solver

LEVELLING = """
water = mesh("water", (0, 0, 8, 8), (8, 8), {{"level": Field("m", effects=("settle",))}})
water.set_layout([0, 0], [(0, 0), (4, 0)], [(4, 8), (8, 8)])
level = np.zeros((2, 8, 4))
water["level"] = lambda: level
steering.react("settle", lambda: {reaction})
water.command(lambda target: 1 / 0, name="divide")
"""


@pytest.mark.parametrize("reaction", ["None", "level.fill(level.mean())"])
def test_its_stock_commands_are_taken_back_whole_or_not_at_all(start_cluster, tmp_path, reaction):
    pour = ("water", "add", {"field": "level", "value": 2, "region": (0, 0, 4, 8)})
    with start_solver(start_cluster, tmp_path, LEVELLING.format(reaction=reaction)).connect(timeout=60) as run:
        outcome = run.command_all([pour, ("water", "divide", {})]).wait()
        assert outcome.status == "failed"
        assert run["water"].sum("level").value == (0 if "taken back" in outcome.error else 64)

"""A user uploads an array for each of 60 tiles, at the default budget, to a solver whose steps take 0.25 s."""

from __future__ import annotations

import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from livesteer import Overloaded
from livesteer.launch import LocalCluster
from tests.support import SOLVERS


@pytest.mark.parametrize("side", [pytest.param(120, id="113KiB"), pytest.param(136, id="145KiB")])
def test_an_acked_cancel_is_not_held_up_by_uploads(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, side: int
) -> None:
    """The uploads come to 9 MB. Another client then cancels an action, long before it is due."""
    program = SOLVERS / "tiled_bed.py"
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, budget=0.05, command=[sys.executable, program])
    with cluster.connect() as uploader, cluster.connect() as run:
        assert uploader["water"].scatter("bed", np.zeros((side, side)), region=(0, 0, 4, 8)).wait().status == "applied"
        due = run.status().step + 50
        plan = run.schedule("breach", "set", {"inflow": 99}, at_step=due)
        assert plan.wait().status == "applied"
        tickets = []
        for tile in range(60):
            x, y = 4 * (tile % 16), 8 * (tile // 16)
            values = np.full((side, side), tile + 1.0)
            tickets.append(uploader["water"].scatter("bed", values, region=(x, y, x + 4, y + 8), timeout=60))
        cancel = run.cancel(plan)
        status = run.status()
        outcome = cancel.wait(timeout=120)
        print([it.wait().step for it in tickets], status.step, status.problems, run.status().overhead, outcome)
        assert outcome.step - status.step <= 25
        if status.step < due - 25:  # unless the machine was too busy to upload them in time
            assert (outcome.status, run["breach"].values().value) == ("applied", {"inflow": 1.0})


def test_only_a_few_very_large_arrays_are_acked_ahead_and_closing_applies_them(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    """The solver waits for a file, so that nothing applies, and then closes."""
    program, go = SOLVERS / "tiled_bed.py", tmp_path / "go"
    cluster = start_cluster(nodes=2, ranks=2, mpi=True, budget=1.0, command=[sys.executable, program, go])
    with cluster.connect() as uploader, cluster.connect() as run:
        while run.status().step < 8:
            time.sleep(0.05)
        tickets = []
        with pytest.raises(Overloaded):
            for tile in range(12):
                values = np.full((1024, 1024), tile + 1.0)
                tickets.append(uploader["water"].scatter("bed", values, region=(0, 0, 4, 8), timeout=5))
        assert len(tickets) == 2
        tickets.append(run["breach"].set(inflow=2))
        go.touch()
        assert [it.wait(timeout=60).status for it in tickets] == ["applied"] * 3

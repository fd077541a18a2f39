"""A resumed solver may have dropped a parameter that no command has named."""

from __future__ import annotations

import sys

import pytest

from tests.support import SOLVERS, wait_until


@pytest.mark.parametrize("with_table", [True, False])
def test_a_confirmed_set_of_another_parameter_survives(start_cluster, tmp_path, with_table):
    program = SOLVERS / "optional_table.py"
    command = [sys.executable, program, saved := tmp_path / "checkpoint"]
    options = {"folder": tmp_path / "run", "nodes": 1, "ranks": 1, "budget": 0.5}
    first = start_cluster(command=[*command, "True"], **options)
    wait_until(saved.exists)
    with first.connect(timeout=60) as run:
        outcome = run["breach"].set(inflow=900).wait()
    assert outcome.status == "applied"
    first.close()

    with start_cluster(command=[*command, str(with_table)], resume=True, **options).connect(timeout=60) as run:
        wait_until(lambda: run["breach"].values().step > outcome.step + 5)
        assert run["breach"].values().value["inflow"] == 900
        assert run["breach"].set(inflow=1).wait().status == "applied"

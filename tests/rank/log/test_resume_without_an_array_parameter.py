"""A resumed solver may have dropped a parameter that no command has named."""

from __future__ import annotations

import sys

import pytest

from tests.support import wait_until

SOLVER = """
import itertools
import sys
import time
from pathlib import Path

import numpy as np

import livesteer
from livesteer import Param

saved, with_table = Path(sys.argv[1]), sys.argv[2] == "True"
steering = livesteer.attach(resume=saved.read_bytes() if saved.exists() else None)
table = {"hydrograph": Param(type="array")} if with_table else {}
breach = steering.parameters("breach", inflow=Param(0.0), **table)
if with_table and breach["hydrograph"] is None:
    breach["hydrograph"] = np.zeros(20_000)

for step in itertools.count(max(steering.step, 0) + 1):
    time.sleep(0.02)
    steering.agree(1.0)
    steering.apply(step, float(step))
    steering.publish(step, float(step))
    if step == 3:
        (part := saved.with_suffix(".part")).write_bytes(steering.checkpoint())
        part.rename(saved)
"""


@pytest.mark.parametrize("with_table", [True, False])
def test_a_confirmed_set_of_another_parameter_survives(start_cluster, tmp_path, with_table):
    (program := tmp_path / "solver.py").write_text(SOLVER)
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

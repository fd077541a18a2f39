"""Between machines each collective makes all ranks wait for the slowest, so the standard load must add none."""

import json
import sys
from pathlib import Path

from bench.load import ask, send
from bench.workload import COMMAND_SHARES, Action, Grid, Load, Schedule
from tests.support import wait_until

ROOT = Path(__file__).parents[2]


def test_the_standard_load_and_writes_that_change_dt_add_no_collective(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT))
    command = [sys.executable, "-m", "tests.solvers.counted_marsh", str(noted := tmp_path / "collectives")]
    with start_cluster(nodes=1, ranks=3, command=command, budget=1.0).connect(timeout=60) as run:
        water = run["water"]
        first = water.max("level").step
        load = Load(seed=1, clients=1, rate=10, command_rate=10, duration_s=8, warm_up_s=0)
        requests = [it for _, it in Schedule(load, Grid(water.spec.domain, water.spec.cells), 0).requests()]
        assert {it.kind for it in requests} > COMMAND_SHARES.keys()
        tickets = []
        for request in requests:
            if isinstance(request, Action):
                tickets += [send(run, request, 60), water.add("level", 0.01, region=request.box)]
            else:
                ask(water, request, 60)
        outcomes = [it.wait(60) for it in tickets]
        wait_until(lambda: water.max("level").step > outcomes[-1].step + 2)
        steps = dict(map(json.loads, noted.read_text().splitlines()[:-1]))
    assert {it.status for it in outcomes} <= {"applied", "missed"} and outcomes[-1].step in steps
    assert {step: causes for step, causes in steps.items() if step > first + 1 and len(causes) != 1} == {}

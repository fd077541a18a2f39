"""Closing a branch keeps the step at which it stood, though its solver dies of SIGTERM."""

from __future__ import annotations

import signal
import sys

import pytest

import livesteer
from livesteer.launch import LocalCluster
from tests.support import wait_until
from tests.system.support import PATIENT, TIMEOUT_S

SOLVER = """
import itertools, sys, time
import numpy as np
import livesteer
from mpi4py.MPI import COMM_WORLD as comm

steering = livesteer.attach(comm)
water = steering.mesh("water", domain=(0, 0, 4, 2), cells=(4, 2), fields={"v": livesteer.Field("m", writable=True)})
width = 4 // comm.size
water.set_layout(0, (comm.rank * width, 0), ((comm.rank + 1) * width, 2))
v = np.zeros((2, width))
water["v"] = lambda: v
for step in itertools.count(1):
    time.sleep(0.02)
    v[:] = step
    if sys.argv[1] == "end_step":
        steering.end_step(step, float(step), lambda: 1.0)
    else:
        steering.apply(step, float(step))
        steering.publish(step, float(step))
"""


def reach(run, step):
    wait_until(lambda: (run.status().step or 0) >= step)


@pytest.fixture
def parent(tmp_path):
    (script := tmp_path / "solver.py").write_text(SOLVER)
    settings = PATIENT | {"allow_pause": True}
    with LocalCluster(tmp_path / "run", nodes=1, ranks=1, saltmarsh=None, settings=settings, budget=0.5) as cluster:
        cluster.start_command([sys.executable, str(script), "end_step"])
        with cluster.connect(timeout=TIMEOUT_S) as run:
            reach(run, 2)
            yield cluster, run, [sys.executable, script]


@pytest.mark.parametrize(("ranks", "calls"), [(1, "end_step"), (2, "end_step"), (2, "apply")])
def test_the_step_at_which_a_branch_stood_is_its_last(parent, tmp_path, ranks, calls):
    _, run, solver = parent
    run["water"].track("peak", "v", shape=(2, 4), keep_every=10).wait()
    run["water"].track("plain", "v", shape=(2, 4)).wait()
    end = run.record("top", "water", "max", {"field": "v"}).wait().step // 10 * 10 + 20
    with run.branch(tmp_path / "branch", until_step=end).start([*solver, calls], ranks, timeout=TIMEOUT_S) as other:
        other["water"].write("v", 1e6).wait()
    with livesteer.open(tmp_path / "branch") as ended:
        series = ended.series("top")
        assert (series.steps[-1], series.values[-1]) == (end, 1e6)
        for kept in (ended["water"].kept("peak", at_step=end), ended["water"].kept("plain")):
            assert (kept.step, kept.max().value, kept.complete) == (end, 1e6, True)


@pytest.mark.parametrize("goes_on", [False, True])
def test_the_solver_still_dies_of_the_signal_in_a_pause_and_after_one(parent, goes_on):
    cluster, run, _ = parent
    step = run.pause(3600).wait().step
    if goes_on:
        run.proceed().wait()
        reach(run, step + 2)
    cluster.signal_simulation(signal.SIGTERM)
    wait_until(lambda: cluster.exit_code() is not None)
    assert cluster.exit_code() == -signal.SIGTERM
    if not goes_on:
        wait_until(lambda: run.status().state in ("dead", "ended"))
        assert (run.status().state, run.status().step) == ("ended", step)

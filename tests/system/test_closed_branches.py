"""Closing a branch keeps the step at which it stood, though its solver dies of SIGTERM."""

from __future__ import annotations

import itertools
import signal
import sys

import pytest

import livesteer
from livesteer.launch import LaunchError, LocalCluster
from tests.support import wait_until
from tests.system.support import PATIENT, TIMEOUT_S

SOLVER = """
import itertools, os, signal, sys, time
import numpy as np
import livesteer
from mpi4py.MPI import COMM_WORLD as comm

if sys.argv[2:]:
    signal.signal(signal.SIGTERM, lambda *_: eval(sys.argv[2]))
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


@pytest.mark.parametrize(
    ("ranks", "options"),
    [
        (1, ["end_step"]),
        (2, ["end_step"]),
        (2, ["apply"]),
        (1, ["apply", "sys.exit(0)"]),
        (2, ["end_step", "sys.exit(143)"]),
        (2, ["end_step", "os._exit(1)"]),
    ],
)
def test_the_step_at_which_a_branch_stood_is_its_last(parent, tmp_path, ranks, options):
    _, run, solver = parent
    run["water"].track("peak", "v", shape=(2, 4), keep_every=10).wait()
    run["water"].track("plain", "v", shape=(2, 4)).wait()
    end = run.record("top", "water", "max", {"field": "v"}).wait().step // 10 * 10 + 20
    with run.branch(tmp_path / "branch", until_step=end).start([*solver, *options], ranks, timeout=TIMEOUT_S) as other:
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


@pytest.mark.parametrize("searched", [1000, 1])
def test_a_second_start_of_one_that_was_advanced_is_refused(parent, tmp_path, monkeypatch, searched):
    """If the advance is among the commands that are searched, the solver is not even started."""
    monkeypatch.setattr("livesteer.launch.what_if._SEARCHED_MAX", searched)
    _, run, solver = parent
    end = run.record("top", "water", "max", {"field": "v"}).wait().step + 5
    what_if, looks = run.branch(tmp_path / "branch", until_step=end), itertools.count()

    def give_up(status):
        assert next(looks) < 600, "start has not returned"

    with what_if.start([*solver, "end_step"], timeout=TIMEOUT_S) as other:
        other.advance(3).wait()
        wait_until(lambda: (it := other.status()).state == "paused" and it.step == end + 3)
        other["water"].write("v", 1e6).wait()
    with pytest.raises(LaunchError, match="can't stand at its end"):
        what_if.start([*solver, "end_step"], progress=give_up)
    if searched > 1:
        with livesteer.open(tmp_path / "branch") as ended:
            assert (ended.series("top").steps[-1], ended.series("top").values[-1]) == (end + 3, 1e6)


def test_one_of_a_parent_with_no_monitor_is_compared_with_it_too(parent, tmp_path):
    _, run, _ = parent
    (other := tmp_path / "other.py").write_text(SOLVER.replace("v[:] = step", "v[:] = -step"))
    what_if = run.branch(tmp_path / "branch", until_step=2)
    with pytest.raises(LaunchError, match="differs from the parent"), what_if.start([sys.executable, other, "apply"]):
        pass

"""What the ranks' checks and comparisons before a command do to solvers that were right without them."""

from __future__ import annotations

import sys
import time

import numpy as np
import pytest

import livesteer
from tests.support import SOLVERS, wait_until


@pytest.fixture
def start_solver(start_cluster, tmp_path):
    def start(*words, **options):
        command = [sys.executable, "-m", "mpi4py", SOLVERS / "two_ranks.py", *words]
        return start_cluster(command=command, nodes=1, ranks=2, mpi=True, **options)

    return start


@pytest.mark.parametrize("moment", ["at_step", "at_time"])
def test_a_schedule_that_waits_does_not_slow_ranks_that_never_meet(start_solver, tmp_path, moment):
    path = tmp_path / "steps"

    def step_s():
        first = len(path.read_text().split())
        while len(times := path.read_text().split()[first:]) < 122:
            time.sleep(0.2)
        return np.diff(np.array(times[:121:20], float)).min() / 20  # a busy machine only adds

    with start_solver("uneven", path).connect(timeout=60) as run:
        before = step_s()
        plan = run.schedule("clock", "set", {"gate": 1.0}, **{moment: 10**9})
        assert plan.wait().status == "applied"
        waiting = step_s()
        assert waiting < 1.25 * before


def test_drifting_ranks_run_an_action_at_the_step_whose_clocks_jump_past_its_time(start_solver, tmp_path):
    (folder := tmp_path / "marks").mkdir()
    with start_solver("apart", folder).connect(timeout=60) as run:
        assert run.schedule("clock", "set", {"gate": 1.0}, at_time=100.0).wait().status == "applied"
        step = run["clock"].set(go=True).wait().step + 30  # One rank's clock is then short by its rounding.
        wait_until(lambda: len(list(folder.glob("closed*"))) == 2)
    assert [it.read_text() for it in folder.glob("opened*")] == [str(step + 1)] * 2


@pytest.mark.parametrize("first", [np.float64, np.float32])
def test_an_array_is_not_rounded_to_the_type_of_an_earlier_clients(start_solver, first):
    with start_solver("array_parameter").connect(timeout=60) as run:
        run["breach"].set(times=np.array([0, 60], first)).wait()
        times = [1_700_000_000.0, 1_700_000_030.0, 1_700_000_060.0]
        assert run["breach"].set(times=np.array(times)).wait().status == "applied"
        assert run["breach"].values().value["times"].tolist() == times


@pytest.mark.parametrize("locked", [False, True])
def test_on_edit_may_make_a_read_only_array_writable(start_solver, locked):
    with start_solver("unlocking", locked).connect(timeout=60) as run:
        outcome = run["water"].set("bed", 2.0).wait()
        assert outcome.status == "applied", outcome
        assert run["water"].min("bed").value == 2


def test_a_fraction_for_a_whole_parameter_is_refused_before_the_run_begins():
    control = livesteer.attach().parameters("control", dt=livesteer.Param(15, "s"))
    with pytest.raises(livesteer.UsageError, match=r"cannot hold 7\.5.*give it a default such as 1\.0"):
        control["dt"] /= 2


@pytest.mark.parametrize("default", [60, 60.0])
def test_a_solver_may_halve_a_parameter_whatever_its_default(start_solver, default):
    with start_solver("halving", default).connect(timeout=60) as run:
        applied = run["control"].set(rough=True).wait().step
        while (reply := run["control"].values()).step < applied + 10:
            assert run.status().state != "dead"
        assert reply.value["dt"] == 7.5
        assert run["control"].set(dt=2.5).wait().status == "applied" and run["control"].values().value["dt"] == 2.5


@pytest.mark.parametrize("caught", [True, False])
def test_a_command_whose_reaction_ends_the_run_is_failed(start_solver, caught):
    with start_solver("failing_reaction", caught).connect(timeout=60) as run:
        assert run["grid"].set(levels=2).wait().status == "failed"

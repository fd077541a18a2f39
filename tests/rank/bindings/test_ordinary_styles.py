"""Python solvers that keep to the manual, in styles that real codes have."""

from __future__ import annotations

import shutil
import sys
import time

import numpy as np
import pytest

from livesteer.launch.folder import LaunchError
from tests.support import SOLVERS, wait_until
from tests.support.deployment import until
from tests.support.still_solver import start_file


@pytest.fixture
def start_solver(start_cluster, tmp_path):
    def start(*words, ranks=1):
        program = shutil.copy(SOLVERS / "ordinary_styles.py", tmp_path)
        command = [sys.executable, "-m", "mpi4py", program, *words]
        return start_cluster(command=command, nodes=1, ranks=ranks, mpi=True, budget=0.5)

    return start


def wait_for_step(run, step):
    while (run.status().step or 0) < step:
        time.sleep(0.05)


@pytest.mark.parametrize("width", [9, 1])
def test_any_command_ends_the_bounds_of_all_ranks(start_solver, width):
    views = [("water", "max", {"field": "level"}), ("water", "probe", {"field": "level", "at": (14, 1)})]
    with start_solver("bounded", ranks=2).connect(timeout=60) as run:
        for _ in range(50):
            run["water"].set("level", 2, region=(0, 0, width, 1)).wait()
            highest, sample = run.query_all(views)
            if sample.value == 50:  # the reply is of the command's step
                break
        assert (highest.value, sample.value) == (50, 50)


@pytest.mark.parametrize(
    "level",
    ["np.array", "steering.share"],
)
def test_a_static_list_may_have_a_free_slot(start_cluster, tmp_path, level):
    program = shutil.copy(SOLVERS / "ordinary_styles.py", tmp_path)
    cluster = start_cluster(
        command=[sys.executable, program, "free_slot", level], nodes=1, ranks=1, budget=0.5, wait=False
    )
    assert cluster.wait_simulation(120) == {"level": 20}


@pytest.mark.parametrize("writer", [0, 1])
def test_any_rank_may_write_the_checkpoint(start_solver, tmp_path, writer):
    cluster = start_solver("one_writer", writer, ranks=2)
    with cluster.connect(timeout=60) as run:
        assert run["breach"].set(inflow=5).wait().status == "applied"
    (tmp_path / "stop").touch()
    assert cluster.wait_simulation() == {"inflow": 5}
    cluster.start_command(cluster.command, ranks=2)
    assert cluster.wait_simulation() == {"inflow": 5}


@pytest.mark.parametrize("errors", ["ignore", "raise"])
def test_a_scatter_applies_whole_in_a_solver_that_raises_on_floating_point_errors(start_solver, errors):
    plume = np.tile(np.exp(-(np.arange(16.0) ** 2)), (8, 1))  # its tail is too small for float32
    with start_solver("strict", errors, ranks=2).connect(timeout=60) as run:
        outcome = run["water"].scatter("dye", plume).wait()
        assert outcome.status == "applied", outcome.error
        assert (run["water"].window("dye", shape=(8, 16)).value == plume.astype(np.float32)).all()


@pytest.mark.parametrize(
    "style",
    ["output", "output_reuses_name", "at_rest", "at_rest_reuses_name", "coupled", "coupled_in_turns"],
)
def test_an_array_that_is_updated_in_place_is_never_refused(start_solver, style):
    with start_solver(style).connect(timeout=60) as run:
        wait_for_step(run, 40)
        outcome = run["water"].add("u", 1.0).wait()
        assert outcome.status == "applied", outcome.error
        assert run["water"].max("u").value > 0


@pytest.mark.parametrize("declared", [True, False])
def test_a_resume_at_the_start_of_a_cycle_has_that_cycles_parameters(start_solver, tmp_path, declared):
    cluster = start_solver("cycles", declared)
    with cluster.connect(timeout=60) as run:
        assert run["cycle"].set(gain=5).wait().status == "applied"
    assert cluster.wait_simulation() == {"gain": 1}
    cluster.start_command(cluster.command, ranks=1)
    if declared:
        assert cluster.wait_simulation() == {"gain": 1}
    else:  # a start-up that clears the name makes the same calls, and must have the checkpoint's gain
        with pytest.raises(LaunchError, match="declare 'cycle' before deleting it"):
            cluster.wait_simulation()


@pytest.mark.parametrize("kind", ["float64", "float32"])
def test_an_action_runs_at_the_step_that_reaches_its_time_but_for_rounding(start_solver, tmp_path, kind):
    with start_solver("clock", kind).connect(timeout=60) as run:
        run.schedule("breach", "set", {"inflow": 1}, at_time=0.7).wait()
        (tmp_path / "go").touch()
        while (outcome := run.history()[-1].outcome).status == "scheduled" or not outcome.action:
            time.sleep(0.05)
        assert outcome.time == pytest.approx(0.7)


@pytest.mark.parametrize("emptied", ["float32", "float64"])
def test_a_field_with_an_emptied_slot_is_still_read_and_written(start_cluster, tmp_path, emptied):
    """A solver frees a patch by putting an empty array in its slot of the bound list, which no row then names."""
    with start_file(start_cluster, "emptied_slot.py", emptied).connect(timeout=60) as run:
        assert run["water"].sum("level").value == 64
        merged = run["job"].set(merge=True).wait().step + 1
        wait_until(lambda: run["job"].values().step > merged)
        assert run["water"].sum("level").value == 64
        assert run["water"].add("level", 1).wait().status == "applied"
        assert run["water"].sum("level").value == 128


@pytest.mark.parametrize("asks", ["each", "once"])
def test_confirmed_writes_reach_the_part_that_was_computed_first(start_cluster, tmp_path, asks):
    """What a solver has left unbound, since nothing was looking, must not be read because it has asked again."""
    program = SOLVERS / "two_agrees.py"
    cluster = start_cluster(command=[sys.executable, str(program), asks], nodes=1)
    with cluster.connect(timeout=60) as run:
        until(lambda: run.status().step > 20, "twenty steps")
        sea, applied = run["sea"], 0
        for number in range(40):
            time.sleep(0.05 + 0.001 * number)  # so that they arrive at all moments of a step
            applied += (outcome := sea.add("level", 1e6).wait()).status == "applied"
        until(lambda: run.status().step > outcome.step + 5, "five more steps")
        assert sea.query("max", field="level").value // 1e6 == applied

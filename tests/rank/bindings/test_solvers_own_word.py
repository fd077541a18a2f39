"""What the library takes on the solver's word: bounds, ids, and copies of a device's memory."""

from __future__ import annotations

import time
from typing import Any

import pytest

import livesteer
from tests.support import wait_until
from tests.support.still_solver import start_file


def look(run: Any, field: str, after: int) -> tuple[int, float, float]:
    """A step well after this one, the field's maximum then, and the solver's own number."""
    while True:
        top, solver = run.query_all([("water", "max", {"field": field}), ("solver", "values", {})])
        if top.step >= after + 10:
            return top.step, top.value, solver.value["own"]


@pytest.mark.parametrize("high", ["true", "a_step_old", "other_order", "one_too_low"])
@pytest.mark.parametrize("lane", ["", "boundary"])
def test_bounds_that_are_not_true_spoil_no_maximum(start_cluster, tmp_path, monkeypatch, high, lane):
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    with start_file(start_cluster, "stated_bounds.py", high).connect(timeout=60) as run:
        while (seen := look(run, "h", 0))[0] % 2:
            pass
        assert seen[1] == seen[2]


@pytest.mark.parametrize(("ids", "lasting"), [("state.names", True), ("range(3)", None)])
def test_a_command_by_id_reaches_its_point_or_is_refused(start_cluster, tmp_path, ids, lasting):
    """The solver sorts its points afresh at every step."""
    with start_file(start_cluster, "sorted_points.py", ids, lasting).connect(timeout=60) as run:
        wait_until(lambda: (run.status().step or 0) > 3)
        outcome = run["dust"].set("mass", 5.0, ids=[1]).wait()
        assert outcome.status == ("applied" if lasting else "rejected")
        if not lasting:
            with pytest.raises(livesteer.BadRequest, match="ids=True"):
                run["dust"].values("mass", ids=[1])
            assert "ids=True" in outcome.error and run["dust"].sum("mass").value == 0
        else:
            check_that_the_mass_stays(run)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 339: renumbered points look like ones that moved")
def test_a_command_by_id_stays_with_its_point_when_the_ids_are_wrongly_said_to_last(start_cluster, tmp_path):
    with start_file(start_cluster, "sorted_points.py", "range(3)", True).connect(timeout=60) as run:
        wait_until(lambda: (run.status().step or 0) > 3)
        run["dust"].set("mass", 5.0, ids=[1]).wait()
        check_that_the_mass_stays(run)


def check_that_the_mass_stays(run):
    steps = set()
    while len(steps) < 3:
        steps.add((reply := run["dust"].values("mass", ids=[1])).step % 3)
        assert reply.value.tolist() == [5]


def test_a_write_to_a_copy_that_the_solver_keeps_is_refused_with_the_cure(start_cluster, tmp_path):
    with start_file(start_cluster, "kept_copy.py").connect(timeout=60) as run:
        with pytest.raises(livesteer.BadRequest, match=r"h cannot be written.*writable=True"):
            run["water"].set("h", 5.0)
        assert not run.history()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1090: a copy that is kept looks like the real array")
def test_a_write_to_a_copy_that_is_wrongly_said_to_be_writable_is_not_called_applied(start_cluster, tmp_path):
    with start_file(start_cluster, "kept_copy.py", "writable").connect(timeout=60) as run:
        outcome = run["water"].set("h", 5.0).wait()
        assert outcome.status != "applied" or look(run, "h", outcome.step)[2] == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 836: a sound solver could make the same calls")
def test_a_function_that_returns_the_wrong_array_spoils_no_reply(start_cluster):
    with start_file(start_cluster, "wrong_array.py").connect(timeout=60) as run:
        _, top, own = look(run, "u", 0)
        assert top == own


def test_a_handler_may_change_a_device_whose_function_gives_copies(start_cluster, tmp_path):
    with start_file(start_cluster, "fresh_copies.py").connect(timeout=60) as run:
        outcome = run["water"].command("lift").wait()
        step, top, own = look(run, "h", outcome.step)
        assert (outcome.status, top, own) == ("applied", step + 1000, step + 1000)


# Mistakes in a solver that the manual says a rank finds, after which replies are right again.


@pytest.mark.parametrize("cell", ["inf", "nan", "-inf"])
def test_a_bound_that_hides_a_cell_which_has_blown_up(start_cluster, tmp_path, cell):
    with start_file(start_cluster, "blown_up_cell.py", cell).connect(timeout=60) as run:
        until = run["water"].max("level").step + 300
        while not (top := run["water"].max("level")).nonfinite and top.step < until:
            time.sleep(0.05)
        assert top.nonfinite == run["water"].sum("level").nonfinite == 1


@pytest.mark.parametrize("clamps", [False, True])
def test_a_small_write_to_a_static_array_is_found_at_once(start_cluster, tmp_path, clamps):
    with start_file(start_cluster, "eroding_bed.py", clamps).connect(timeout=60) as run:
        while True:
            top, solver = run.query_all([("water", "max", {"field": "bed"}), ("solver", "values", {})])
            assert top.value == solver.value["top"]
            if top.value == 5:
                break
            if top.step > 60 and not solver.value["erode"]:
                run["solver"].set(erode=True).wait()
            time.sleep(0.02)

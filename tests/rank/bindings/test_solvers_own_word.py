"""What the library takes on the solver's word: bounds, ids, and copies of a device's memory."""

from __future__ import annotations

import pytest

import livesteer
from tests.support import wait_until
from tests.support.bound_arrays import look, start_solver

BOUNDED = """
    water = steering.mesh("water", domain=(0, 0, 64, 8), cells=(64, 8), fields={{"h": ""}})
    water.set_layout([0] * 8, [(8 * at, 0) for at in range(8)], [(8 * at + 8, 8) for at in range(8)])
    h = np.zeros((8, 8, 8))
    water["h"] = lambda: h
    rates = np.arange(8.0)[:, None, None] + 1

    def advance():
        before = h.max((1, 2))
        h[...] += rates
        h[2, 3, 3] = h[7].max() + 1000 * (len(steps) % 2)
        steps.append(1)
        water.set_bounds("h", high={high})

    steps = []
    run(advance, h.max)
"""
SORTED = """
    dust = steering.points("dust", domain=(0, 0, 8, 8), fields={{"name": "", "mass": ""}}, ids={lasting})
    state.names, state.mass = np.arange(3), np.zeros(3)
    dust["name"] = lambda: state.names * 1.0
    dust["mass"] = lambda: state.mass

    def advance():
        state.names, state.mass = np.roll(state.names, 1), np.roll(state.mass, 1)
        dust.set_rows({ids}, np.random.uniform(0, 8, (3, 2)))

    run(advance, lambda: 0)
"""


@pytest.mark.parametrize(
    "high",
    [
        pytest.param("h.max((1, 2))", id="true"),
        pytest.param("np.where(np.arange(8) == 2, 0, before)", id="a_step_old"),
        pytest.param("np.sort(h.max((1, 2)))", id="other_order"),
        pytest.param("np.where(np.arange(8) == 2, 0, h.max((1, 2)))", id="one_too_low"),
    ],
)
@pytest.mark.parametrize("lane", ["", "boundary"])
def test_bounds_that_are_not_true_spoil_no_maximum(start_cluster, tmp_path, monkeypatch, high, lane):
    monkeypatch.setenv("LIVESTEER_LANE", lane)
    with start_solver(start_cluster, tmp_path, BOUNDED.format(high=high)).connect(timeout=60) as run:
        while (seen := look(run, "h", 0))[0] % 2:
            pass
        assert seen[1] == seen[2]


@pytest.mark.parametrize(("ids", "lasting"), [("state.names", True), ("range(3)", None)])
def test_a_command_by_id_reaches_its_point_or_is_refused(start_cluster, tmp_path, ids, lasting):
    """The solver sorts its points afresh at every step."""
    with start_solver(start_cluster, tmp_path, SORTED.format(ids=ids, lasting=lasting)).connect(timeout=60) as run:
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
    with start_solver(start_cluster, tmp_path, SORTED.format(ids="range(3)", lasting=True)).connect(timeout=60) as run:
        wait_until(lambda: (run.status().step or 0) > 3)
        run["dust"].set("mass", 5.0, ids=[1]).wait()
        check_that_the_mass_stays(run)


def check_that_the_mass_stays(run):
    steps = set()
    while len(steps) < 3:
        steps.add((reply := run["dust"].values("mass", ids=[1])).step % 3)
        assert reply.value.tolist() == [5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 338: a copy that is kept looks like the real array")
def test_a_write_to_a_copy_that_the_solver_keeps_is_not_called_applied(start_cluster, tmp_path):
    body = """
    water, device, host = mesh("h"), np.zeros((1, 8, 8)), np.zeros((1, 8, 8))
    water["h"] = lambda: host
    run(lambda: np.copyto(host, device), device.max)
    """
    with start_solver(start_cluster, tmp_path, body).connect(timeout=60) as run:
        outcome = run["water"].set("h", 5.0).wait()
        assert outcome.status != "applied" or look(run, "h", outcome.step)[2] == 5


def test_a_handler_may_change_a_device_whose_function_gives_copies(start_cluster, tmp_path):
    body = """
    water, device = mesh("h"), [0.0]

    def to_host():
        return np.full((1, 8, 8), device[0])

    water["h"] = to_host

    @water.command
    def lift(target):
        device[0] += 1000

    def advance():
        device[0] += 1

    run(advance, lambda: device[0])
    """
    with start_solver(start_cluster, tmp_path, body).connect(timeout=60) as run:
        outcome = run["water"].command("lift").wait()
        step, top, own = look(run, "h", outcome.step)
        assert (outcome.status, top, own) == ("applied", step + 1000, step + 1000)

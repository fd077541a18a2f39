"""Each contract, broken on one rank of two, and kept by a solver that looks much the same. There is no cluster."""

import logging
import re
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Barrier

import numpy as np
import pytest

import livesteer
from livesteer import Field, Param, UsageError
from livesteer.model.entries import FORMAT, Command, Script
from livesteer.rank.checking.findings import Contract
from livesteer.rank.checking.steering import CheckedSteering
from livesteer.rank.log.opening import AttemptStart, LogSource
from tests.support import ROOT
from tests.support.rank.checking.breaches import builtin, expect, water
from tests.support.rank.log.ledger import chained
from tests.support.rank.misuse import Threads

SIDE = 600  # The ordinary audits would take many steps to read so many cells.


def run(solver, *commands, steps=6):
    """`solver` declares a rank's objects, and returns its step. Commands apply at step 2. Gives the error of both."""
    slots, barrier = [None] * 2, Barrier(2, timeout=60)

    def rank_main(rank):
        opening = AttemptStart(Script("run", chained(commands), [2] * len(commands)), revise=[1, 2, 3])
        try:
            with CheckedSteering(Threads(rank, slots, barrier), opening, LogSource(None, None), "node") as steering:
                advance = solver(steering, rank)
                for step in range(1, steps + 1):
                    after_apply = advance(step) if advance else None
                    steering.agree(1.0)
                    steering.apply(step, float(step), last=step == steps)
                    if callable(after_apply):
                        after_apply()
                    steering.publish(step, float(step))
        except UsageError as error:
            return str(error)
        return ""

    with ThreadPoolExecutor(2) as threads:
        (error,) = set(threads.map(rank_main, range(2)))
    return error


def test_the_manual_has_a_row_for_each_contract():
    rows = re.findall(r"^\| \*\*(.+?)\.\*\*", (ROOT / "docs/how-to/instrumenting.md").read_text(), re.M)
    assert {it.title for it in Contract} <= {it.lower() for it in rows}


@pytest.mark.parametrize("order", ["announced", "for all", "late", "never", "ghost", "spare row"])
def test_one_write_to_a_shared_array(order):
    def solver(steering, rank):
        h = steering.share(np.zeros((3, SIDE + 2, SIDE + 2)))
        water(steering, rank, SIDE, ghosts=1)["h"] = lambda: h

        def advance(step):
            if (step, rank) == (5, 1):
                if order in ("announced", "for all"):
                    steering.writing(*[h] * (order == "announced"))
                h[{"ghost": (1, 0, 9), "spare row": (2, 9, 9)}.get(order, (1, 333, 222))] = 1
                if order == "late":
                    steering.writing(h)

        return advance

    expect(run(solver), Contract.ANNOUNCED_WRITES if order in ("late", "never") else None, "water['h'] on rank 1")


@pytest.mark.parametrize(("rows", "is_sound"), [(None, True), ([1], True), ([0], False), ("no edit", False)])
@pytest.mark.parametrize("static", [False, True])
def test_one_write_to_a_lent_array(rows, is_sound, static):
    def solver(steering, rank):
        (h := steering.empty((2, SIDE, SIDE)))[...] = 0
        (mesh := water(steering, rank, SIDE, h=Field(static=static)))["h"] = lambda: h

        def advance(step):
            if (step, rank) == (5, 1):
                (h if rows == "no edit" else mesh.edit("h", rows))[1, 333, 222] = 1

        return advance

    expect(run(solver), None if is_sound else Contract.ANNOUNCED_WRITES)


@pytest.mark.parametrize("releases", [True, False])
def test_a_lent_array_is_not_written_again_two_steps_later(releases):
    def solver(steering, rank):
        arrays = [steering.empty((2, 4, 4)) for _ in range(2)]
        water(steering, rank)["h"] = lambda: arrays[0]

        def advance(step):
            arrays.reverse()
            if releases:
                steering.release(arrays[0])
                arrays[0] = steering.empty((2, 4, 4))
            arrays[0][...] = step

        return advance

    expect(run(solver), None if releases else Contract.ANNOUNCED_WRITES)


@pytest.mark.parametrize("field", ["h", "twice"])
@pytest.mark.parametrize("cell", [1.0, 7.0, np.nan])
def test_a_bound_that_is_false_for_one_step(field, cell):
    def solver(steering, rank):
        h = np.zeros((2, SIDE, SIDE))
        (mesh := water(steering, rank, SIDE, h="m", twice=Field(derive="2 * h")))["h"] = lambda: h

        def advance(step):
            h[1, 500, 500] = cell * ((step, rank) == (5, 1)) if step == 5 and rank else 0
            return lambda: mesh.set_bounds(field, high=np.full(2, 2.0))

        return advance

    expect(run(solver), None if cell == 1 else Contract.TRUE_BOUNDS, "on rank 1", "row 1", "step 5")


@pytest.mark.parametrize(
    ("patch", "nested", "contract"),
    [
        ((0, (8, 0), (12, 4)), False, None),  # It leaves a hole.
        ((0, (0, 0), (4, 4)), False, Contract.ONE_OWNER),  # It is a copy, beside a hole that is as large.
        ((1, (0, 0), (4, 4)), False, Contract.ONE_OWNER),
        ((1, (0, 0), (4, 4)), True, None),
        ((0, (3, 0), (7, 4)), True, Contract.ONE_OWNER),
        ((0, (14, 0), (18, 4)), False, Contract.FITTING_ARRAYS),
    ],
)
def test_a_patch_that_moves_onto_another_ranks(patch, nested, contract):
    def solver(steering, rank):
        mesh = steering.mesh("water", domain=(0, 0, 4, 1), cells=(16, 4), fields={"h": "m"}, levels=2, nested=nested)
        mesh["h"] = lambda: np.zeros((4, 4))
        return lambda step: mesh.set_layout(*patch if (step, rank) == (4, 1) else (0, (4 * rank, 0), (4 * rank + 4, 4)))

    expect(run(solver), contract, "step 4")


@pytest.mark.parametrize("how", ["alike", "assigned", "in place"])
def test_parameters_that_differ_for_one_step(how):
    def solver(steering, rank):
        knobs = steering.parameters("knobs", rate=Param(1.0), weights=Param(np.zeros(3)))

        def advance(step):
            own = rank * (step == 3)
            knobs["rate"] = step + own * (how == "assigned")
            knobs["weights"][1] = own * (how == "in place")

        return advance

    name = "rate" if how == "assigned" else "weights"
    expect(run(solver), None if how == "alike" else Contract.EQUAL_PARAMETERS, f"knobs['{name}']", "step 3")


@pytest.mark.parametrize(
    ("getter", "contract"),
    [
        (lambda h: h, None),
        (lambda h: h[:1], Contract.FITTING_ARRAYS),
        (lambda h: 1 / 0, Contract.FITTING_ARRAYS),
        (lambda h: h.copy(), Contract.OWN_MEMORY),
        (lambda h: np.broadcast_to(h, h.shape), Contract.OWN_MEMORY),
    ],
)
def test_a_field_that_goes_wrong_on_one_rank(getter, contract):
    def solver(steering, rank):
        h = np.zeros((2, 4, 4))
        water(steering, rank)["h"] = lambda: getter(h) if rank and steering.step > 3 else h

    expect(run(solver), contract, "water['h'] on rank 1")


@pytest.mark.parametrize("region", [[0, 0, 4, 1], [0, 0, 0.25, 1]])
@pytest.mark.parametrize("is_copy", [False, True])
def test_a_write_to_a_copy_that_the_solver_keeps(region, is_copy, caplog):
    def solver(steering, rank):
        device, host = np.zeros((2, 2, 4, 4))
        water(steering, rank)["h"] = lambda: host if is_copy else device
        return lambda step: np.copyto(host, np.add(device, 0.01, out=device))

    is_whole = region[2] == 4
    error = run(solver, builtin("add", value=5.0, region=region))
    expect(error, Contract.OWN_MEMORY if is_copy and is_whole else None, "64 of the 64 values of water['h']")
    assert ('"own memory" may be broken' in caplog.text) == (is_copy and not is_whole)


def test_bounds_may_leave_out_masked_cells():
    def solver(steering, rank):
        wet = np.arange(32).reshape(2, 4, 4) > 0
        mesh, h = water(steering, rank, h=Field(valid="wet"), wet=Field(dtype="bool")), np.where(wet, 1.0, 1e30)
        mesh["h"], mesh["wet"] = lambda: h, lambda: wet
        return lambda step: mesh.set_bounds("h", high=np.ones(2))

    expect(run(solver), None)


def test_a_write_to_one_time_level_of_a_leapfrog_is_not_taken_for_lost(caplog):
    def solver(steering, rank):
        q = {"old": np.zeros((2, 4, 4)), "h": np.zeros((2, 4, 4))}
        water(steering, rank)["h"] = lambda: q["h"]
        return lambda step: q.update(old=q["h"], h=q["old"] + (np.roll(q["h"], 1, 2) - np.roll(q["h"], -1, 2)) / 4)

    expect(run(solver, builtin("add", value=5.0, region=[0, 0, 4, 1])), None)
    assert "be broken" not in caplog.text


@pytest.mark.parametrize("how", ["edit", "row", "alias", "diagnostic", "regrid", "no edit", "other row", "fails"])
def test_a_handler_that_writes(how, caplog):
    def solver(steering, rank):
        h, shown = np.zeros((2, 2, 4, 4))
        mesh = water(steering, rank, h=Field(writable=True), same=Field(writable=True), shown="m")
        mesh["h"], mesh["same"], mesh["shown"] = lambda: h, lambda: h[:, ::-1], lambda: shown

        @mesh.command
        def lift(target):
            if how in ("edit", "row", "other row", "alias"):
                target.edit("same" if how == "alias" else "h", {"row": [1], "other row": [0]}.get(how))
            if how == "regrid":
                target.set_layout([0], [(8 * rank, 0)], [(8 * rank + 4, 4)], row=[1])
            (shown if how == "diagnostic" else h)[1, 2, 2] += rank
            if how == "fails":
                raise ValueError

    is_sound = how not in ("no edit", "other row", "fails")
    error = run(solver, Command("water#0", "lift", {}, format=FORMAT))
    expect(error, None if is_sound else Contract.WRITES_THROUGH_EDIT, "on rank 1", "water.lift", "row 1")
    assert ('"writes through edit" may be broken' in caplog.text) == (how == "diagnostic")


@pytest.mark.parametrize(
    ("cells", "ghosts", "association", "shape"),
    [((8,), 1, "element", (6,)), ((8, 2), 2, "face_x", (6, 9)), ((8, 2, 2), (1, 1, 0), "vertex", (3, 5, 7))],
)
@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("edits", [True, False])
def test_handlers_are_checked_on_every_kind_of_grid(cells, ghosts, association, shape, is_listed, edits):
    def solver(steering, rank):
        h, fields = steering.share(np.zeros(shape)), {"h": Field(writable=True, association=association)}
        mesh = steering.mesh("water", coordset=[np.arange(it + 1) for it in cells], ghosts=ghosts, fields=fields)
        mesh.set_layout(0, (4 * rank, *[0] * (len(cells) - 1)), (4 * rank + 4, *cells[1:]))
        mesh["h"] = lambda: [h] if is_listed else h

        @mesh.command
        def lift(target):
            if edits:
                target.edit("h", [0])
            h[...] += 1

    expect(run(solver, Command("water#0", "lift", {}, format=FORMAT)), None if edits else Contract.WRITES_THROUGH_EDIT)


def test_a_parameter_that_follows_a_series_by_each_ranks_clock_may_differ():
    def solver(steering, rank):
        knobs = steering.parameters("knobs", rate=Param(1.0))
        knobs.let_differ("rate", True)
        knobs["rate"] = 1.0 + rank

    expect(run(solver), None)


@pytest.mark.parametrize("how", ["delete first", "tidy up", "declare again"])
def test_a_name_that_is_used_again_after_a_checkpoint(how, caplog):
    def solver(steering, rank):
        steering.parameters("cycle")

        def advance(step):
            if step == 3:
                if how == "delete first":
                    steering.delete("cycle")
                steering.checkpoint()
                if how != "delete first":
                    steering.delete("cycle")
            if step == 5 and how != "tidy up":
                steering.parameters("cycle")

        return advance

    expect(run(solver), None)  # A resume may well repeat that delete, and the first run can't tell.
    warning = (
        "\"delete before saving\" may be broken at step 4: 'cycle' was deleted just after the checkpoint of step 2"
    )
    assert (warning in caplog.text) == (how == "declare again")


def squares(left, right, bottom, top):
    xs, ys = np.meshgrid(np.arange(left, right + 1.0), np.arange(bottom, top + 1.0))
    firsts = np.arange(xs.size).reshape(xs.shape)[:-1, :-1].ravel()
    return np.column_stack([xs.ravel(), ys.ravel()]), firsts[:, None] + [0, 1, xs.shape[1] + 1, xs.shape[1]]


@pytest.mark.parametrize("how", ["flagged", "exact copy", "deep inexact copy", "no owner"])
def test_ghost_flags(how, caplog):
    def solver(steering, rank):
        mesh = steering.unstructured("bay", domain=(-1, -1, 21, 21), fields={"h": "m"})
        xy, cells = squares(0, 11, 0, 20) if rank == 0 else squares(9, 20, 0, 20)
        x = xy[cells].mean(1)[:, 0]
        ghost = (x > (9 if how == "no owner" else 11 if how == "exact copy" else 10)) if rank == 0 else x < 10
        if how == "deep inexact copy":
            xy, cells = squares(0, 20, 0, 20) if rank == 0 else squares(8, 12, 8, 12)
            xy, ghost = xy + 1e-9 * rank, np.zeros(len(cells), bool)
        mesh.set_topology(xy, cells, ghost=ghost)
        mesh["h"] = lambda: np.zeros(len(cells))

    expect(run(solver), Contract.ONE_OWNER if "copy" in how else None, "in bay, the cell at")
    assert ("no rank owns the cell at [9.5, 0.5]" in caplog.text) == (how == "no owner")


@pytest.mark.parametrize("how", ["lasting", "renumbered", "repeated"])
def test_ids_that_are_said_to_last(how, caplog):
    def solver(steering, rank):
        dust = steering.points("dust", domain=(0, 0, 8, 8), fields={}, ids=True)

        def advance(step):
            names = np.roll(np.arange(3), step)
            positions = np.column_stack([(7.5 + 3 * names + 0.2 * step) % 8, [rank] * 3])  # One crosses the edge.
            dust.set_rows((np.arange(3) if how == "renumbered" else names) + 3 * rank * (how != "repeated"), positions)

        return advance

    expect(run(solver), Contract.ONE_OWNER if how == "repeated" else None, "two points with the id 0")
    assert caplog.text.count('"lasting ids" may be broken') == (how == "renumbered")


@pytest.mark.parametrize("call", ["agree", "close", "checkpoint"])
def test_a_call_that_only_one_rank_makes(call):
    def solver(steering, rank):
        calls = {"agree": partial(steering.agree, 1.0), "checkpoint": partial(steering.checkpoint, together=True)}
        return lambda step: calls.get(call, steering.close) if (step, rank) == (3, 1) else None

    expect(run(solver), Contract.SAME_CALLS, f"rank 1 calls {call}", "rank 0 publish(3)")


@pytest.mark.parametrize("last", [True, False])
def test_a_close_with_no_last(monkeypatch, caplog, last):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    steering = livesteer.attach()
    steering.apply(1, 1.0, last=last)
    steering.publish(1, 1.0)
    if last:
        steering.close()
    else:
        with pytest.raises(UsageError, match='"last step" is broken'):
            steering.close()
    assert ("found no breach in 1 steps" in caplog.text) == last


@pytest.mark.parametrize("asks_at_the_end", [True, False])
def test_looking_at_the_last_step(caplog, asks_at_the_end):
    def solver(steering, rank):
        return lambda step: (step == 6 and not asks_at_the_end) or steering.looking

    expect(run(solver), None)
    assert caplog.text.count('"current objects" may be broken') == asks_at_the_end


@pytest.mark.parametrize(("savers", "together"), [((0, 1), True), ((0, 1), False), ((0,), False)])
def test_a_checkpoint_that_leaves_its_tracks_in_files(caplog, savers, together):
    def solver(steering, rank):
        return lambda step: step > 1 and rank in savers and steering.checkpoint(together=together)

    expect(run(solver), None)
    assert caplog.text.count('"saving together" may be broken') == (not together)


def test_an_exit_with_no_last(monkeypatch):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    with pytest.raises(UsageError, match='"last step" is broken'), livesteer.attach() as steering:
        steering.apply(1, 1.0)
        raise SystemExit(0)


def test_closing_after_an_error_does_not_hide_it(monkeypatch):
    monkeypatch.setenv("LIVESTEER_CHECK", "1")
    steering = livesteer.attach()
    steering.apply(1, 1.0)
    with pytest.raises(ZeroDivisionError):
        try:
            steering.publish(1, 1 / 0)
        finally:
            steering.close()


@pytest.mark.parametrize("value", ["", "0"])
def test_it_is_off_unless_it_is_asked_for(monkeypatch, caplog, value):
    monkeypatch.setenv("LIVESTEER_CHECK", value)
    with caplog.at_level(logging.DEBUG), livesteer.attach() as steering:
        assert type(steering) is livesteer.Steering
    assert "LIVESTEER_CHECK" not in caplog.text

"""What the solver states is audited: its bounds, its static and shared arrays, and its ids."""

import itertools

import numpy as np
import pytest

import livesteer
from livesteer import Field
from livesteer.frames import control
from livesteer.model.entries import Command
from livesteer.rank.objects import audit, objects
from livesteer.rank.publishing import publisher
from livesteer.views.points import matching
from tests.frames.scene import KEY, Scene, field
from tests.support.rank.publishing.last_step import Run

BOUNDS = np.array([np.nan, 1, 1, 1, 1, 1])  # the first patch holds a NaN


def bounds_shown(scene, **bounds):
    scene.water.set_bounds("level", **bounds)
    pieces = scene.publish().pieces(KEY)
    return any(pieces.bounds("level", side)[0] is not None for side in (0, 1))


def make(tmp_path, monkeypatch, cells, listed=False):
    monkeypatch.setattr(objects, "monotonic", itertools.count(1).__next__)
    scene = Scene(tmp_path, ghosts=1, cells=cells)
    level = np.full(scene.shape, 99.0)
    level[:, 1:-1, 1:-1] = 1
    level[0, 2, 2] = np.nan
    scene.water["level"] = lambda array=(list(level) if listed else level): array
    return scene, level


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize(("side", "cell"), [("high", 2), ("low", 0)])
def test_a_bound_that_stays_untrue_is_found_within_a_lap(tmp_path, monkeypatch, side, cell, listed):
    scene, level = make(tmp_path, monkeypatch, 256, listed)
    assert all(bounds_shown(scene, **{side: BOUNDS}) for _ in range(8)) and not scene.frames.problem()
    level[5, -2, -2] = cell
    for _ in range(7):
        bounds_shown(scene, **{side: BOUNDS})
    level[5, -2, -2] = 1
    assert not bounds_shown(scene, **{side: BOUNDS})
    assert f"a cell of {cell}.0 in row 5" in scene.frames.problem()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 338: it is used until the audit comes to its patch")
def test_a_bound_that_turns_untrue_is_never_used(tmp_path, monkeypatch):
    scene, level = make(tmp_path, monkeypatch, 256)
    bounds_shown(scene, high=BOUNDS)
    level[5, -2, -2] = 2
    assert not bounds_shown(scene, high=BOUNDS)


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize("cells", [4, 256])
def test_bounds_that_are_not_true_at_first_are_never_used(tmp_path, monkeypatch, cells, listed):
    scene, level = make(tmp_path, monkeypatch, cells, listed)
    level[5, -2, -2] = 2
    assert not bounds_shown(scene, high=BOUNDS)


@pytest.mark.parametrize("cells", [4, 256])
@pytest.mark.parametrize("late", [False, True])
def test_a_derived_fields_bounds_are_audited_too(tmp_path, monkeypatch, cells, late):
    monkeypatch.setattr(objects, "monotonic", itertools.count(1).__next__)
    fields = {
        "u": Field("m/s", writable=True),
        "v": Field("m/s", writable=True),
        "speed": Field(derive="numpy:hypot", inputs=("u", "v")),
    }
    mesh = livesteer.attach().mesh("sea", domain=(0, 0, 2, 1), cells=(2 * cells, cells), fields=fields)
    mesh.set_layout([0, 0], [(0, 0), (cells, 0)], [(cells, cells), (2 * cells, cells)])
    u, v = np.full((2, cells, cells), 3.0), np.full((2, cells, cells), 4.0)
    mesh["u"] = lambda: u
    mesh["v"] = lambda: v

    def is_used():
        mesh.set_bounds("speed", high=np.full(2, 5.0))
        return mesh.audited_bounds("speed", 1) is not None

    assert all(is_used() for _ in range(8 * late))
    v[1, -1, -1] = 4.1
    assert not all(is_used() for _ in range(4 if late else 1))


@pytest.fixture
def read(monkeypatch):
    """The bytes that each audit has read."""
    sizes, kernel = [], audit.audit

    def counted(*args):
        found = kernel(*args)
        sizes.append(8 * found[1])
        return found

    monkeypatch.setattr(audit, "audit", counted)
    return sizes


def test_a_later_audit_reads_only_a_part_and_then_rests(tmp_path, monkeypatch, read):
    scene, _ = make(tmp_path, monkeypatch, 256)
    monkeypatch.setattr(objects, "monotonic", lambda: 100 + scene.serial / 100)
    bounds_shown(scene, high=BOUNDS)
    read.clear()
    for _ in range(200):
        assert bounds_shown(scene, high=BOUNDS)
    assert sum(read) == 2 << 20


@pytest.mark.parametrize("sharers", [1, 4.5])
@pytest.mark.parametrize(("count", "cells"), [(600, 36), (6, 420)])
def test_audits_of_small_and_large_patches_keep_to_a_megabyte_a_second_a_core(read, count, cells, sharers):
    mesh = livesteer.attach().mesh(
        "sea", domain=(0, 0, count, 1), cells=(count * cells, cells), fields={"level": Field("m", writable=True)}
    )
    lo = np.arange(count)[:, None] * [cells, 0]
    mesh.set_layout(np.zeros(count), lo, lo + cells)
    mesh["level"] = lambda level=np.zeros((count, cells, cells)): level
    it = audit.Audit(mesh.spec, "level", 1)
    it.due_at = 100.0
    for now in np.arange(100, 100 + 40 * sharers, 0.1):
        if now >= it.due_at:
            assert not it.find_fault(now, mesh.part(), np.ones(count), sharers)
    assert sum(read) / 40 == pytest.approx(1 << 20, rel=0.1)


@pytest.mark.parametrize("cell", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("side", ["low", "high"])
def test_a_finite_bound_is_untrue_of_a_cell_that_is_not_finite(tmp_path, monkeypatch, side, cell):
    scene, level = make(tmp_path, monkeypatch, 4)
    level[0, 2, 2] = cell
    assert not bounds_shown(scene, **{side: np.ones(6)})


@pytest.mark.parametrize("form", [np.array, np.asfortranarray, list])
def test_any_write_to_a_small_static_field_is_right_in_the_next_frame(tmp_path, monkeypatch, form):
    monkeypatch.setattr(publisher.Sweep, "advance", lambda *_: None)
    for number, cell in enumerate([(0, 1, 1), (3, 40, 7), (5, 70, 70)]):
        (folder := tmp_path / str(number)).mkdir()
        scene = Scene(folder, ghosts=1, cells=70)
        bed = scene.water["bed"] = form(np.zeros(scene.shape))
        for _ in range(11):
            bed[2][0, 5] += 1
            scene.advance()
        assert not scene.frames.problem()
        bed[cell[0]][cell[1:]] = 7
        shown = field(scene.advance(), "bed")
        assert (np.asarray(getattr(shown, "flat", shown)) == 7).sum() == 1 and not scene.frames.problem()


@pytest.mark.parametrize("announced", [True, False])
def test_one_cell_that_each_step_writes_before_writing_is_found_at_the_first(tmp_path, monkeypatch, announced):
    monkeypatch.setattr(publisher.Sweep, "advance", lambda *_: None)
    scene = Scene(tmp_path, cells=256)
    level = scene.filled(0.0, in_place=True)
    scene.water["level"] = lambda: level
    scene.publish()
    level[4, 101, 207] += 1000
    if announced:
        scene.publisher.writing((level,))
    frame = scene.publish()
    level[4, 101, 207] += 1000
    assert field(frame, "level").max() == 1000 and "no call of steering.writing" in scene.frames.problem()


STAYS = [([1, 2], [(1, 0), (2, 0)]), ([2, 1, 3], [(2, 0), (1, 0), (3, 0)]), ([3, 2], [(3, 0), (2, 0)])]
MOVES = [([1, 2], [(1, 0), (2, 0)]), ([1, 2], [(2, 0), (1, 0)]), ([1, 2], [(2, 0), (1, 0)])]
ARRIVES_AND_MOVES = [([1, 2], [(1, 0), (2, 0)]), ([0, 1, 2], [(1, 0), (2, 0), (3, 0)])]


@pytest.mark.parametrize("ids", [None, True])
@pytest.mark.parametrize("tables", [STAYS, MOVES, ARRIVES_AND_MOVES])
def test_requests_by_id_for_points_that_move_need_the_solvers_word(tmp_path, monkeypatch, tables, ids):
    def add(**where):
        return Command(
            "dust#0",
            "add",
            {"field": "mass", "value": 1.0, "region": None, "ids": None} | where,
            builtin=True,
            after_step=-1,
        )

    run = Run(tmp_path, monkeypatch, last=[add(region=[0, -1, 4, 1]), add(ids=[2])])
    run.water["level"] = lambda: np.zeros((4, 4))
    dust = run.steering.points("dust", domain=(0, -1, 4, 1), fields={"mass": Field("kg", writable=True)}, ids=ids)
    for table in tables:
        dust.set_rows(*table)
    mass = np.zeros(len(dust.rows.ids))
    dust["mass"] = lambda: mass
    run.close()
    pieces = run.frames.frame(1, run.frames.least(control.NEWEST)).pieces("dust#0")
    assert len(pieces.select()) == len(mass)
    if ids or tables is STAYS:
        assert pieces.take("mass", pieces.select(ids=[2])) == 2
        return
    assert (mass == 1).all() and "ids=True" in run.steering._writer.control.receipts.read(0, 2).error
    for ask in (lambda: pieces.select(ids=[2]), lambda: matching(pieces, {"region": None, "ids": [2]})):
        with pytest.raises(livesteer.BadRequest, match="ids=True"):
            ask()


def test_machines_that_were_started_at_different_times_audit_together(monkeypatch):
    mesh = livesteer.attach().mesh(
        "sea", domain=(0, 0, 1, 1), cells=(4, 4), fields={"level": Field("m", writable=True)}
    )
    mesh.set_layout([0], [[0, 0]], [[4, 4]])
    mesh["level"] = lambda level=np.zeros((1, 4, 4)): level
    monkeypatch.setattr("time.time", lambda: 1e9 + 0.125)
    for up_s in (7.3, 1234.05):
        monkeypatch.setattr(audit.clock, "now_s", lambda up_s=up_s: up_s)
        it = audit.Audit(mesh.spec, "level", 1)
        it.find_fault(up_s, mesh.part(), np.ones(1))
        assert it.due_at - up_s == pytest.approx(0.375)

"""Writes that the solver doesn't announce, and that are too small for a sample to find."""

from itertools import count, takewhile
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import Field
from livesteer._native import digest
from livesteer.frames import copying
from livesteer.rank.objects import sweep
from livesteer.rank.publishing import publisher, showing
from tests.frames.scene import Scene, field

CELLS, FRAME_S = 160, 0.05
FORMS = {"stack": np.array, "Fortran": np.asfortranarray, "list": list, "strided": lambda it: it.repeat(2, 2)[..., ::2]}


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1.0)
    monkeypatch.setattr(publisher, "monotonic", lambda: clock.now)
    return clock


def frames(clock, seconds, gap_s=FRAME_S):
    end = clock.now + seconds
    while clock.now < end:
        clock.now += gap_s
        yield


def settled(tmp_path, clock, form, cells=CELLS):
    scene = Scene(tmp_path, ghosts=1, cells=cells)
    scene.water["level"] = lambda array=np.zeros(scene.shape): array
    bed = scene.water["bed"] = scene.filled(0.0) if form == "lent" else FORMS[form](np.zeros(scene.shape))
    for _ in frames(clock, 2.2):
        scene.publish()
    return scene, bed


def total(frame, name):
    shown = field(frame, name)
    return shown[:, 1:-1, 1:-1].sum() if isinstance(shown, np.ndarray) else shown.flat.sum()


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(("row", "y", "x"), [(0, 1, 1), (3, 77, 5), (5, CELLS, CELLS)])
def test_one_write_to_one_static_cell_is_right_in_the_next_frame(tmp_path, clock, form, row, y, x):
    scene, bed = settled(tmp_path, clock, form)
    bed[row][y, x] = 7
    assert total(scene.publish(), "bed") == 7
    bed[2][9, 9] = 1
    assert total(scene.publish(), "bed") == 8 and not scene.frames.problem()


@pytest.mark.parametrize("sharers", [1, 4.5])
def test_ranks_that_share_a_core_divide_its_sweep_between_them(tmp_path, clock, monkeypatch, sharers):
    scene, _ = settled(tmp_path, clock, "lent", 2 * CELLS)
    scene.writer.sharers, costs, note = sharers, [], showing.Showing._note_stretch
    monkeypatch.setattr(showing.Showing, "_note_stretch", lambda *given: costs.append(note(*given)) or costs[-1])
    for _ in frames(clock, 10 * sharers):  # until the lap that has begun is over
        scene.publish()
    costs.clear()
    for _ in frames(clock, 10 * sharers):
        scene.publish()
    assert sum(costs) / 10 == pytest.approx(1e6, rel=0.1)


@pytest.mark.parametrize("cells", [4, 32])
def test_a_small_static_field_is_right_in_the_next_frame(tmp_path, clock, cells):
    scene, bed = settled(tmp_path, clock, "stack", cells)
    bed[4, 2, 3] = 7
    clock.now += FRAME_S
    assert total(scene.publish(), "bed") == 7


@pytest.mark.parametrize("written", [range(1000, 2000), [0], [511], [512], [1999]], ids=str)
def test_a_write_to_a_static_list_of_small_patches_is_right_in_the_next_frame(tmp_path, clock, written):
    scene, lo = Scene(tmp_path, cells=400), np.indices((50, 40)).reshape(2, -1).T * 8
    scene.water.set_layout(np.zeros(2000), lo, lo + 8)
    scene.water["level"] = lambda array=np.zeros((2000, 8, 8)): array
    bed = scene.water["bed"] = list(np.zeros((2000, 8, 8)))
    for _ in frames(clock, 1.0):
        scene.publish()
    for row in written:
        bed[row] += 1
    frame = scene.publish()
    assert total(frame, "bed") == 64 * len(written)


def test_one_write_to_a_large_static_field_is_right_in_the_next_frame(tmp_path, clock):
    scene, bed = settled(tmp_path, clock, "stack", 400)
    bed[5, 390, 7] = 7
    clock.now += FRAME_S
    assert total(scene.publish(), "bed") == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 69: only reading every cell could show the write")
def test_one_unannounced_write_to_a_shared_array_spoils_no_frame(tmp_path, clock):
    scene, _ = settled(tmp_path, clock, "stack")
    level = scene.filled(0.0, in_place=True)
    scene.water["level"] = lambda: level
    frame = scene.publish()
    level[5, 100, 101] = 7
    assert not frame.intact() or total(frame, "level") == 0


def test_one_write_to_a_lent_static_field_is_reported(tmp_path, clock):
    scene, bed = settled(tmp_path, clock, "lent")
    bed[5, 3, 3] = 7
    for _ in frames(clock, 6 * sweep.STRETCH_BYTES / 1e6 + 0.5):
        assert total(scene.publish(), "bed") == 7
    assert "after it was published" in scene.frames.problem()


@pytest.mark.parametrize(
    ("patch", "problem"), [(np.ones((CELLS + 2, CELLS + 2)), ""), (np.ones((999, 999)), "shape"), (None, "has 5 rows")]
)
def test_a_static_list_whose_patch_is_replaced_is_right_or_refused_in_the_next_frame(tmp_path, clock, patch, problem):
    scene, bed = settled(tmp_path, clock, "list")
    bed[5:] = [] if patch is None else [patch]
    frame = scene.publish()
    assert problem in scene.frames.problem() if problem else total(frame, "bed") == CELLS**2


@pytest.mark.parametrize("form", [*FORMS, "lent"])
def test_ghosts_spare_rows_nans_and_edits_raise_no_alarm(tmp_path, clock, form):
    scene, _ = settled(tmp_path, clock, form)
    scene.water.set_layout(np.zeros(4), scene.lo[:4], scene.lo[:4] + CELLS, [5, 0, 3, 1])
    wells = scene.points("wells", depth=Field(static=True))
    wells.set_rows(range(9), np.zeros((9, 2)), np.arange(9) == 4)
    depth = np.zeros((9, 2))
    wells["depth"] = lambda: depth
    for step, _ in enumerate(frames(clock, 4.0)):
        if not step % 30:
            scene.water.edit("bed", [3])[3][5, 5:7] = np.nan, step
        bed = scene.water["bed"]
        bed[2][...] = bed[4][...] = bed[0][0] = bed[5][:, -1] = depth[4] = step
        scene.advance()
    assert not scene.frames.problem()


@pytest.mark.parametrize("kind", ["lent", "shared", "shared, never announced"])
def test_the_same_small_write_at_every_step_is_found_within_the_stated_time(tmp_path, clock, kind):
    scene = Scene(tmp_path, cells=CELLS)
    scene.water["bed"] = np.zeros(scene.shape)
    level = scene.filled(0.0, in_place=kind != "lent")
    scene.water["level"] = lambda: level
    for _ in frames(clock, 1.0):
        scene.publish()
    for _ in frames(clock, 6 * sweep.STRETCH_BYTES / 1e6 + 0.5):
        scene.water["level"][5, 100, 100] += 1
        if kind == "lent":
            scene.compute()
        elif kind == "shared":
            scene.publisher.writing((level,))
        frame = scene.publish()
    assert "water['level'] on rank 0 was written to" in scene.frames.problem()
    before = field(frame, "level").copy()
    scene.water["level"][5, 100, 100] += 1
    assert np.array_equal(field(frame, "level"), before) and frame.intact()


def test_the_sweep_reads_no_more_than_its_rate_and_its_time_is_set_apart(tmp_path, clock, monkeypatch):
    scene, _ = settled(tmp_path, clock, "stack")
    read, spent_s = [], scene.writer.pool.allocating_s
    monkeypatch.setattr(showing, "digest", lambda cells, rows: read.append(cells.nbytes) or 0)
    for _ in frames(clock, 5.0, 0.01):
        scene.advance()
    assert 1e6 * 5 < sum(read) <= 2 * 1e6 * 5 and scene.writer.pool.allocating_s > spent_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 69: a private static array is compared whole")
@pytest.mark.parametrize("sharers", [1, 4.5])
def test_a_core_compares_no_more_than_4_mb_of_static_fields_a_second(tmp_path, clock, monkeypatch, sharers):
    scene, _ = settled(tmp_path, clock, "stack", 2 * CELLS)
    scene.writer.sharers, read, real = sharers, [], copying.digest
    monkeypatch.setattr(copying, "digest", lambda *given: read.append(given[0].nbytes) or real(*given))
    for _ in frames(clock, 10 * sharers):
        scene.publish()
    assert sum(read) / 10 <= 1.1 * 4e6


@pytest.mark.parametrize("shape", [(1,), (70_000,), (70_000, 3), (3, 300, 301), (1, 2, 40_000), (900, 9, 9, 2)])
@pytest.mark.parametrize("order", "CF")
def test_stretches_cover_each_cell_once(shape, order):
    array = np.zeros(shape, order=order)
    for index in takewhile(bool, (sweep.stretch(array, number) for number in count())):
        array[index] += 1
        assert array[index].nbytes <= sweep.STRETCH_BYTES
    assert (array == 1).all()


@pytest.mark.parametrize("dtype", ["f8", "f4", "i2", "u1"])
@pytest.mark.parametrize("shape", [(6,), (6, 1), (6, 3), (6, 2, 5)])
def test_a_digest_shows_any_change_or_move_in_its_rows_whatever_the_strides(dtype, shape):
    array, rows = np.arange(np.prod(shape), dtype=dtype).reshape(shape), bytes([1, 1, 0, 1, 1, 1])
    expected = digest(array, rows)
    assert digest(np.asfortranarray(array), rows) == digest(array[::-1].copy()[::-1], rows) == expected
    assert digest(array[[1, 0, 2, 3, 4, 5]], rows) != expected
    for cell in np.ndindex(shape):
        for changed in (array.copy("C"), array.copy("F")):
            changed[cell] += 1
            assert (digest(changed, rows) == expected) == (cell[0] == 2)

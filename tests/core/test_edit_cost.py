"""A large lent static field that keeps being edited: what that costs, and that frames and the solver stay right."""

import os
import time
from time import thread_time
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import Field
from livesteer.rank import publisher
from tests.core.scene import Scene, field

CELLS = 256  # which makes a field 3 MB


def edited(tmp_path, ghosts=0):
    scene = Scene(tmp_path, ghosts, CELLS)
    for _ in range(6):
        scene.advance()
        scene.water.edit("bed", [0])[0] = 0
    scene.advance()
    return scene, scene.water["bed"]


@pytest.mark.parametrize("every", [1, 4])
def test_an_edit_of_one_row_costs_far_less_than_a_copy(tmp_path, every):
    scene, count = Scene(tmp_path), 4000
    wells = scene.points("wells", bed=Field(static=True))
    wells.set_rows(np.arange(count), np.zeros((count, 2)))
    wells["bed"] = bed = np.add(np.zeros((count, 1000)), 0, out=scene.publisher.empty((count, 1000), float))
    edits_s, copies_s, other = [], [], np.ones_like(bed)
    for turn in range(12):
        began = thread_time()
        wells.edit("bed", np.array([turn]))[turn] = 1
        scene.serial += 1
        scene.compute()
        scene.publisher.publish(scene.serial, scene.step, 0.0, 0, scene.objects, False)
        edits_s.append(thread_time() - began)
        for _ in range(every - 1):
            scene.advance()
    for _ in range(12):  # apart, since each empties the caches
        began = thread_time()
        other[...] = bed
        copies_s.append(thread_time() - began)
    assert min(edits_s[1:]) < min(copies_s) / 4
    assert scene.advance().pieces("wells#0")["bed"].sum() == 12 * 1000


def test_an_edit_of_one_of_millions_of_points_costs_far_less_than_a_copy(tmp_path):
    scene, count = Scene(tmp_path), 2_000_000
    wells = scene.points("wells", bed=Field(static=True))
    wells.set_rows(np.arange(count), np.zeros((count, 2)))
    wells["bed"] = bed = np.add(np.zeros(count), 0, out=scene.publisher.empty(count, float))
    edits_s, copies_s, other = [], [], np.ones(count)
    for _ in range(6):
        for _ in range(4):
            scene.advance()
        began = thread_time()
        wells.edit("bed", np.array([0]))[0] = 1
        edits_s.append(thread_time() - began)
        began = thread_time()
        other[...] = bed
        copies_s.append(thread_time() - began)
    assert min(edits_s) < min(copies_s) / 4


@pytest.mark.parametrize("seed", range(4))
def test_frames_hold_their_own_step_through_any_edits_layouts_and_bindings(tmp_path, seed):
    (scene, bed), random = edited(tmp_path, ghosts=seed % 2), np.random.default_rng(seed)
    expected, owned, frame = bed.copy(), np.arange(6), scene.advance()
    forms = [np.asarray, list, set, tuple, lambda it: np.isin(range(6), it), lambda it: None, lambda it: "some"]
    for value in range(150):
        shown = field(frame, "bed")
        before = shown.copy()
        for event in random.choice(12, random.integers(3)):
            rows = random.choice(6, random.integers(3), replace=False)
            if event < len(forms):
                scene.water.edit("bed", forms[event](rows))[rows] = expected[rows] = value
            elif event < 10:
                owned = random.choice(6, 4, replace=False)
                scene.water.set_layout(np.zeros(4), scene.lo[:4], scene.lo[:4] + CELLS, owned)
            elif event == 10:
                scene.water["bed"] = bed
            elif value % 3 == 0:
                scene.publisher.release(bed)
                bed = scene.water["bed"] = scene.filled(-value)
                expected[...] = -value
        assert np.array_equal(bed, expected)
        newer = scene.advance() if random.random() < 0.8 else scene.publish()
        assert np.array_equal(shown, before) and frame.intact()
        frame = newer
        assert np.array_equal(field(frame, "bed")[owned], expected[owned]) and not scene.frames.problem()


def test_a_row_that_was_filled_before_the_rank_owned_it_is_shown(tmp_path):
    scene, bed = edited(tmp_path)
    scene.water.set_layout(np.zeros(5), scene.lo[:5], scene.lo[:5] + CELLS)
    scene.advance()
    bed[5, 3, 3] = 7
    scene.water.set_layout(np.zeros(6), scene.lo, scene.lo + CELLS)
    assert field(scene.advance(), "bed")[5, 3, 3] == 7


def test_a_row_that_was_freed_and_filled_between_two_frames_is_shown(tmp_path):
    scene, bed = edited(tmp_path)
    scene.water.set_layout(np.zeros(5), scene.lo[:5], scene.lo[:5] + CELLS)
    bed[5, 3, 3] = 7
    scene.water.set_layout(np.zeros(6), scene.lo, scene.lo + CELLS)
    assert field(scene.advance(), "bed")[5, 3, 3] == 7 and not scene.frames.problem()


def test_an_edit_through_another_field_is_shown(tmp_path):
    scene, bed = edited(tmp_path)
    wells = scene.points("wells", bed=Field(static=True))
    wells.set_rows(range(6), np.zeros((6, 2)))
    wells["bed"] = bed[::-1, 0, 0]
    for value in range(4):
        wells.edit("bed", [1])[1] = value
        assert field(scene.advance(), "bed")[4, 0, 0] == value


def test_a_large_write_to_rows_that_were_not_named_is_right_at_once(tmp_path):
    scene, bed = edited(tmp_path)
    scene.water.edit("bed", [0])[...] = 5
    assert (field(scene.advance(), "bed") == 5).all() and (bed == 5).all()


def test_a_small_one_is_kept_and_is_found_in_the_stated_time_though_edits_go_on(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=time.monotonic())
    monkeypatch.setattr(publisher, "monotonic", lambda: clock.now)
    scene, bed = edited(tmp_path)
    bed[5, 200, 7] = 7
    for _ in range(round((0.5 + bed.nbytes / 4e6) / 0.05) + 1):
        clock.now += 0.05
        scene.water.edit("bed", [0])[0] = scene.step
        frame = scene.advance()
        assert bed[5, 200, 7] == 7
    assert field(frame, "bed")[5, 200, 7] == 7 and "no call of water.edit" in scene.frames.problem()


def test_the_copies_are_bounded_and_are_given_up_when_edits_cease(tmp_path):
    scene, bed = edited(tmp_path)
    for _ in range(60):
        scene.water.edit("bed", [1])[1] = scene.step
        scene.advance()
    assert sum([pages >= bed.nbytes for pages in scene.writer.control.pages]) <= 3 + 3
    for _ in range(40):
        frame = scene.advance()
    assert np.array_equal(field(frame, "bed"), bed)
    bed[2, 2, 2] = 9  # it shows only if frames name the array itself again
    assert field(frame, "bed")[2, 2, 2] == 9


def test_with_no_room_for_a_copy_frames_name_the_array(tmp_path, monkeypatch):
    scene = Scene(tmp_path, cells=CELLS)
    scene.water["level"] = lambda: scene.water["bed"]
    allocate = os.posix_fallocate
    scene.publish()
    scene.water.edit("bed", [1])[1] = 1
    scene.publish()

    def nearly_full(fd, offset, size):
        if size > 1 << 20:
            raise OSError(28, "No space left on device")
        allocate(fd, offset, size)

    monkeypatch.setattr(os, "posix_fallocate", nearly_full)
    for value in range(5):
        scene.prove()
        scene.water.edit("bed", [1])[1] = value
        assert (field(scene.publish(), "bed")[1] == value).all()

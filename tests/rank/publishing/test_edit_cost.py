"""A large lent static field that keeps being edited: what that costs, and that frames and the solver stay right."""

import multiprocessing
import os
import random
import time
from collections import Counter
from contextlib import suppress
from time import thread_time

import numpy as np
import pytest

from livesteer import Field
from livesteer.agent.bulk.holds import Hold
from livesteer.agent.frames import NodeFrames
from livesteer.frames.control import NEWEST
from livesteer.frames.reader import FrameLost
from tests.frames.scene import KEY, Scene, field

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
        was_owned = owned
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
        assert np.array_equal(shown, before) or not frame.intact()
        again = frame.apart()
        for read in (field(again, "bed"), again.pieces(KEY).storages("bed")[0]):
            assert np.array_equal(np.asarray(read)[was_owned], before[was_owned]) and again.intact()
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
    assert "after it was published" in scene.frames.problem()


def test_a_small_one_is_kept_and_shown(tmp_path):
    scene, bed = edited(tmp_path)
    bed[5, 200, 7] = 7
    scene.water.edit("bed", [0])[0] = scene.step
    assert bed[5, 200, 7] == field(scene.advance(), "bed")[5, 200, 7] == 7


@pytest.mark.parametrize("edits", [1, 5, 6, 100])
def test_the_last_frame_of_a_run_that_hangs_outlasts_any_edits_in_bounded_memory(tmp_path, edits):
    scene, bed = edited(tmp_path)
    before, pages = bed.copy(), sum(scene.writer.control.pages)
    for value in range(edits):
        scene.water.edit("bed", [value % 6])[value % 6] = value + 1
    assert np.array_equal(scene.read(scene.serial, "bed"), before)
    assert sum(scene.writer.control.pages) - pages < 2.5 * bed.nbytes


@pytest.mark.parametrize("edited_first", [False, True])
def test_a_gather_keeps_its_step_through_later_edits(tmp_path, edited_first):
    scene, bed = edited(tmp_path)
    frame, before = scene.advance(), bed.copy()
    field(frame, "bed")
    if edited_first:
        scene.water.edit("bed", [2])[2] = 9
    hold = Hold(frame, KEY, ["bed"], 600.0)
    hold.pin()
    held = field(hold.frame, "bed")
    for value in range(20):
        scene.water.edit("bed", [value % 6])[value % 6] = value + 10
        scene.advance()
    with hold.reading():
        assert np.array_equal(held, before)


@pytest.mark.parametrize("edits", [1, 30])
def test_a_pin_keeps_the_rows_that_were_saved_before_it(tmp_path, edits):
    scene = Scene(tmp_path)
    wells = scene.points("wells", bed=Field(static=True))
    wells.set_rows(np.arange(200), np.zeros((200, 2)))
    wells["bed"] = np.add(np.zeros((200, 1000)), 0, out=scene.publisher.empty((200, 1000), float))
    frame = scene.advance().apart()
    for turn in range(12):
        for row in range(edits):
            wells.edit("bed", [row])[row] += 1
        if not turn:
            frame.pin(wells.key, 600.0)
        scene.advance()
    assert not frame.pieces(wells.key)["bed"].any() and frame.intact()
    frame.unpin(wells.key)
    assert not any(scene.writer.control.pins)


def test_one_readers_end_leaves_anothers_pin(tmp_path):
    scene, bed = edited(tmp_path)
    first, second, before = scene.advance().apart(), scene.advance().apart(), bed.copy()
    first.pin(KEY, 300.0)
    held = field(first, "bed")
    second.pin(KEY, 600.0)
    second.unpin(KEY)
    scene.water.edit("bed", [2])[2] = 9
    assert first.reads.have_moved() and not first.intact()
    for _ in range(12):
        scene.water.edit("bed")[...] = 8
        scene.advance()
    assert np.array_equal(field(again := first.apart(), "bed"), before) and again.intact()
    assert np.array_equal(held, before)


def test_a_frame_whose_former_rows_are_gone_is_lost(tmp_path):
    scene, _ = edited(tmp_path)
    frame = scene.advance().apart()
    scene.water.edit("bed", [1])[1] = 1
    reading = frame.apart()
    assert (reading.pieces(KEY).storages("bed")[0][1] == -1).all() and reading.intact()
    for _ in range(8):
        scene.advance()
    taken = [scene.publisher.empty((CELLS, CELLS), float) for _ in range(10)]
    assert taken and not reading.intact()
    with pytest.raises(FrameLost):
        field(frame, "bed")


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


def _edit_in_turn(folder, stop):
    """Step n writes n into row n % 6."""
    scene = Scene(folder, cells=CELLS // 2)
    while not stop.is_set():
        scene.compute()
        scene.water.edit("bed", [scene.step % 6])[scene.step % 6] = scene.step
        time.sleep(random.random() * 4e-4)
        scene.publish()
        time.sleep(random.random() * 4e-4)
    assert not scene.frames.problem()


def test_a_reader_that_races_edits_is_right_or_knows_that_it_lost(tmp_path):
    context, frames, seen = multiprocessing.get_context("fork"), NodeFrames(tmp_path / "node"), Counter()
    stop, deadline = context.Event(), time.monotonic() + 120
    (tmp_path / "node").mkdir(mode=0o700)
    solver = context.Process(target=_edit_in_turn, args=(tmp_path, stop))
    solver.start()
    try:
        while min(seen[list], seen[np.ndarray], seen["wrong, and known to be"]) < 50:
            assert time.monotonic() < deadline and solver.is_alive(), seen
            frames.scan()
            if frame := frames.frame(1, frames.least(NEWEST) - random.randrange(5)):
                with suppress(FrameLost):
                    frame = frame.apart()
                    bed = field(frame, "bed") if random.getrandbits(1) else frame.pieces(KEY).storages("bed")[0]
                    time.sleep(random.random() * 6e-4)
                    step = frame.mark.step
                    right = [it[-1, -1] for it in bed] == [max(step - (step - row) % 6, 0) or -1 for row in range(6)]
                    intact = frame.intact()
                    assert right or not intact
                    seen[type(bed) if intact else "lost" if right else "wrong, and known to be"] += 1
    finally:
        stop.set()
        solver.join()
    assert solver.exitcode == 0


def test_a_paused_frame_does_not_name_rows_that_the_solver_may_still_write(tmp_path):
    scene, bed = edited(tmp_path)
    scene.water.edit("bed", [2])[2] = 5
    scene.publisher.bindings.unfinished = True
    scene.publish(lasting=True)
    bed[2] = -7
    assert (scene.read(scene.serial, "bed")[2] == 5).all()

"""One rank's frames, read as an agent reads them."""

import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

import livesteer
from livesteer.frames import arena, control, pool
from livesteer.frames.folder import NodeFolder, sweep
from livesteer.frames.reader import FrameLost
from tests.frames.scene import KEY, Scene, field
from tests.support import ROOT
from tests.support.frames.frames import full


def test_a_kept_frame_never_changes_and_an_overwritten_one_says_so(tmp_path):
    scene = Scene(tmp_path)
    first = scene.advance()
    level = field(first, "level")
    scene.advance()
    assert first.intact() and (level == 1).all()
    for _ in range(3):
        scene.advance()
    assert not first.intact()


def test_a_pin_keeps_a_field_until_its_lease_ends(tmp_path, monkeypatch):
    scene = Scene(tmp_path)
    first = scene.advance()
    level = field(first, "level")
    first.pin(KEY, 1000.0, ["level"])
    for _ in range(20):
        scene.advance()
    assert first.intact() and (level == 1).all()
    monkeypatch.setattr(pool, "monotonic", lambda: time.monotonic() + 2000)
    held = [scene.filled(0.0) for _ in range(40)]
    assert held and not first.intact()


@pytest.mark.parametrize("ghosts", [0, 1])
def test_edits_of_a_static_field_reach_only_later_frames(tmp_path, ghosts):
    scene, random = Scene(tmp_path, ghosts), np.random.default_rng(5)
    expected = np.full(scene.shape, -1.0)
    frame = scene.advance()
    for value in range(60):
        before, shown = expected.copy(), field(frame, "bed")
        for _ in range(random.integers(3)):
            rows = random.choice(6, 2, replace=False)
            scene.water.edit("bed", rows)[rows] = expected[rows] = value
        assert np.array_equal(scene.water["bed"], expected)
        assert np.array_equal(shown, before) or not frame.intact()
        assert np.array_equal(field(again := frame.apart(), "bed"), before) and again.intact()
        assert np.array_equal(shown, before)
        frame = scene.advance()
        assert np.array_equal(field(frame, "bed"), expected)


@pytest.mark.parametrize("lent", [True, False])
def test_an_edit_reaches_another_objects_field_in_the_same_memory(tmp_path, lent):
    scene = Scene(tmp_path)
    if not lent:
        scene.water["bed"] = scene.water["bed"].copy()
    wells = scene.points("wells", bed=livesteer.Field(static=True))
    wells.set_rows(range(6), np.zeros((6, 2)))
    wells["bed"] = scene.water["bed"][:, 0, 0]
    expected = [-1.0] * 6
    for value in range(12):
        scene.advance()
        scene.water.edit("bed", [1])[1] = expected[1] = value
        if value % 2:
            wells.edit("bed", [4])[4] = expected[4] = -value
        for _ in range(3):
            frame = scene.advance()
            assert wells["bed"].tolist() == frame.pieces("wells#0")["bed"].tolist() == expected
            assert field(frame, "bed")[:, 0, 0].tolist() == expected


def test_buffers_are_reused(tmp_path):
    scene = Scene(tmp_path)
    (path,) = tmp_path.glob("*/rank-1-0")
    for _ in range(20):
        scene.water.edit("bed", [1])[1] = scene.step
        scene.advance()
    blocks = path.stat().st_blocks
    for _ in range(300):
        scene.water.edit("bed", [1])[1] = scene.step
        scene.advance()
    assert path.stat().st_blocks <= blocks


def test_ordinary_arrays_and_lists_are_copied(tmp_path):
    scene = Scene(tmp_path, ghosts=1)
    level = np.asfortranarray(np.random.default_rng(1).random(scene.shape))
    scene.water["level"] = lambda: level
    scene.water["bed"] = [np.full(scene.shape[1:], float(row)) for row in range(6)]
    scene.step, before = 1, level.copy()
    frame = scene.publish()
    level[...] = 0
    assert np.array_equal(field(frame, "level"), before)
    assert field(frame, "bed").flat.tolist() == np.repeat(np.arange(6.0), 32 * 32).tolist()


def test_full_shared_memory_costs_frames_but_not_the_run_nor_its_last_frame(tmp_path, monkeypatch):
    scene = Scene(tmp_path)
    scene.advance()
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", full)
        for _ in range(3 * control.FRAME_RING):
            assert scene.advance() is None and (scene.water["level"] == scene.step).all()
        assert "no room" in scene.frames.problem() and (scene.read(1, "level") == 1).all()
    assert (field(scene.advance(), "level") == scene.step).all() and not scene.frames.problem()


def test_a_rank_that_found_shared_memory_full_says_so_and_appears_once_there_is_room(tmp_path, monkeypatch):
    allocate = os.posix_fallocate

    def full_here(fd, *span):
        return (full if os.readlink(f"/proc/self/fd/{fd}").startswith(str(tmp_path)) else allocate)(fd, *span)

    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", full_here)
        scene = Scene(tmp_path)
        scene.writer.announce(7)
        assert scene.advance() is None and not scene.frames.readers
        assert "rank 0 can't use shared memory" in scene.frames.problem() and "No space" in scene.frames.problem()
    assert (field(scene.advance(), "level") == 2).all()
    assert scene.frames.least(control.APPLIED) == 7 and not scene.frames.problem()


def test_a_rank_and_its_agent_need_little_address_space(tmp_path):
    script = f"""
import pathlib, resource, psutil
from tests.frames.scene import Scene, field
limit = psutil.Process().memory_info().vms + (128 << 20)
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
scene = Scene(pathlib.Path({str(tmp_path)!r}), cells=300)
for _ in range(20):
    assert (field(scene.advance(), "level") == scene.step).all()
"""
    subprocess.run([sys.executable, "-c", script], check=True, cwd=ROOT)


@pytest.mark.parametrize("in_place", [False, True])
def test_a_forked_child_has_arrays_of_its_own(tmp_path, in_place):
    scene, context = Scene(tmp_path), multiprocessing.get_context("fork")
    level = scene.filled(1.0, in_place)
    scene.water["level"] = lambda: level
    bed, overwritten = scene.water["bed"], context.Event()

    def save():
        assert overwritten.wait(60) and (level == 1).all()
        bed[...] = scene.filled(5.0)

    child = context.Process(target=save)
    child.start()
    level[...], next_lent = 2, scene.filled(3.0)
    overwritten.set()
    child.join()
    assert child.exitcode == 0 and (bed == -1).all() and (next_lent == 3).all()


@pytest.mark.parametrize("lasting", [True, False])
def test_a_rank_holds_two_copied_frames_and_the_older_lasts_until_the_newer_is_proved(tmp_path, lasting):
    scene = Scene(tmp_path, cells=160)
    level = np.zeros(scene.shape)
    scene.water["level"] = lambda: level
    for scene.step in range(1, 30):
        level[...] = scene.step
        scene.prove()
        scene.publish(lasting)
        assert scene.step == 1 or (scene.read(scene.step - 1, "level") == scene.step - 1).all()
    assert scene.copies == 2 + 1  # and the bed


def test_small_frames_stay_whole_until_the_third_after_them_is(tmp_path):
    scene = Scene(tmp_path)
    for _ in range(20):
        scene.water.edit("bed", [1])[1] = scene.step + 1
        scene.advance()
        for serial in range(max(scene.serial - 3, 1), scene.serial + 1):
            assert (scene.read(serial, "level") == serial).all() and (scene.read(serial, "bed")[1] == serial).all()


def test_the_last_proved_frame_outlasts_any_number_that_another_rank_missed(tmp_path):
    scene = Scene(tmp_path, cells=160)
    level = np.zeros(scene.shape)
    scene.water["level"] = lambda: level
    for scene.step in range(1, 40):
        level[...] = scene.step
        scene.writer.ints[control.PROVED] = min(scene.serial, 5)
        scene.publish()
    assert (scene.read(5, "level") == 5).all() and scene.copies == 3 + 1


@pytest.mark.parametrize("every", [1, 3])
def test_lent_frames_take_one_buffer_beyond_the_solvers_two_and_none_for_an_edited_static_field(tmp_path, every):
    scene = Scene(tmp_path, cells=160)
    for _ in range(60):
        scene.compute()
        scene.water.edit("bed", [1])[1] = scene.step
        if scene.serial:
            assert (scene.read(scene.serial, "level") == (scene.step - 1) // every * every).all()
        if not scene.step % every:
            scene.publish(lasting=every > 1)
    assert sum([it >= scene.water["bed"].nbytes for it in scene.writer.control.pages]) == 3 + 1


@pytest.mark.parametrize("levels", [1, 2])
def test_a_static_field_has_a_second_copy_only_once_its_mesh_regrids(tmp_path, levels):
    scene = Scene(tmp_path, cells=160, levels=levels)
    scene.water["level"] = lambda array=np.zeros(scene.shape): array
    scene.water["bed"] = np.ones(scene.shape)
    for frames in range(1, 7):
        if frames > 2 and levels > 1:
            scene.water.set_layout(np.zeros(6), scene.lo, scene.lo + 160)
        scene.prove()
        assert field(scene.publish(lasting=True), "bed").all()
        copies = 3 + (frames > 2 and levels > 1)
        assert frames < 2 or scene.copies == 1 + copies  # the first is the lent bed that a scene starts with


def test_buffers_that_lie_idle_lose_their_pages(tmp_path, monkeypatch):
    scene = Scene(tmp_path, cells=160)
    for array in [scene.filled(0.0) for _ in range(9)]:
        scene.publisher.release(array)
    for minute in range(100):
        monkeypatch.setattr(pool, "monotonic", lambda minute=minute: time.monotonic() + 60 * minute)
        assert (field(scene.advance(), "level") == scene.step).all()
    [path] = tmp_path.glob("*/rank-1-0")
    assert scene.copies == 3 + 1 and path.stat().st_blocks * 512 < control.CONTROL_BYTES + 5 * 8 * np.prod(scene.shape)


@pytest.mark.parametrize(
    ("name", "lent", "cause"),
    [("level", True, "after it was published"), ("bed", True, "after it was"), ("bed", False, "")],
)
@pytest.mark.parametrize("cells", [4, 32])
def test_a_write_that_was_not_told_of_is_reported_and_later_frames_are_right(tmp_path, name, lent, cause, cells):
    scene = Scene(tmp_path, ghosts=1, cells=cells)
    scene.compute()
    array = scene.filled(0.0) if lent else np.zeros(scene.shape)
    scene.water[name] = lambda array=array: array
    for _ in range(3):
        scene.publish()
        array[:, 0] += 1  # ghosts are the solver's
    assert not scene.frames.problem()
    for value in range(1, 5):
        array[...] = value
        frame = scene.publish()
        array[...] = -value
        assert (field(frame, name) == value).all() and frame.intact()
        assert (f"water[{name!r}] on rank 0" in scene.frames.problem()) == lent and cause in scene.frames.problem()


def test_a_binding_that_goes_wrong_in_mid_run_is_the_clients_error_until_it_is_mended(tmp_path):
    scene = Scene(tmp_path)
    scene.advance()
    scene.water["level"] = lambda array=np.zeros((6, 5, 5)): array
    frame = scene.publish()
    for look in (lambda: field(frame, "level"), lambda: scene.water.live_part().fields["level"]):
        with pytest.raises(livesteer.UsageError, match=r"has patches of shape \(5, 5\)"):
            look()
    assert (field(frame, "bed") == -1).all() and "has patches of shape" in scene.frames.problem()
    assert (field(scene.advance(), "level") == 2).all() and not scene.frames.problem()
    assert scene.water.live_part().fields["level"] is scene.water["level"]


def test_a_quiet_frame_is_read_from_one_rank_and_the_others_only_when_a_query_needs_them(tmp_path):
    scenes = [Scene(tmp_path, rank=rank) for rank in range(2)]

    def advance():
        return [scene.advance() for scene in scenes][-1]

    first, quiet = advance(), advance()
    assert list(quiet.by_rank) == [0] and quiet.inventory is first.inventory
    assert [part.fields["level"].max() for part in quiet.pieces(KEY).parts] == [2, 2]
    scenes[1].water.set_layout([0], scenes[1].lo[:1], scenes[1].lo[:1] + 32)
    assert advance().pieces(KEY).count == 7
    unread = advance()
    for _ in range(control.FRAME_RING):
        scenes[1].advance()
    with pytest.raises(FrameLost):
        unread.pieces(KEY).storages("level")[1]
    assert scenes[1].frames.frame(1, 4).pieces(KEY).owners == [0]


def test_a_header_that_was_overwritten_before_it_was_needed_is_a_lost_frame(tmp_path):
    scene = Scene(tmp_path)
    scene.advance()
    unread = scene.advance()
    for _ in range(control.FRAME_RING):
        scene.advance()
    with pytest.raises(FrameLost):
        field(unread, "bed")


def test_an_array_that_does_not_fit_the_layout_is_an_error_in_the_first_frame(tmp_path):
    scene = Scene(tmp_path)
    scene.water["level"] = lambda array=np.zeros((6, 5, 5)): array
    with pytest.raises(livesteer.UsageError, match="shape"):
        scene.publish()


def test_leftovers_are_swept_and_live_folders_are_not(tmp_path):
    live = NodeFolder(tmp_path / "livesteer-live-n")
    (dead := tmp_path / "livesteer-dead-n").mkdir()
    os.mkfifo(dead / "doorbell")
    for path in (live.path, dead):
        os.utime(path, (0, 0))
    sweep(str(tmp_path), "another")
    assert live.path.exists() and not dead.exists()
    live.leave()
    assert not live.path.exists()


@pytest.mark.parametrize("advice", [arena._MADV_COLLAPSE, 9999])
def test_large_buffers_are_aligned_and_shared_whether_or_not_huge_pages_are_granted(advice, monkeypatch):
    monkeypatch.setattr(arena, "_MADV_COLLAPSE", advice)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        scene = Scene(Path(folder), cells=4)
        for rows in (20_000, 36_000, 80_000, 6):
            scene.shape = (rows, 4, 4)
            level = field(scene.advance(), "level")
            assert level.shape == scene.shape and (level == scene.step).all() and not level.flags.writeable
            assert rows == 6 or level.ctypes.data % arena.HUGE_BYTES == 0
            assert rows == 6 or scene.water["level"].ctypes.data % arena.HUGE_BYTES == 0

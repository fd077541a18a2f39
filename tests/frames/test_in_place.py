"""Arrays that are read where the solver computes in them."""

import multiprocessing
import os
import random
import time
from collections import Counter

import numpy as np
import pytest

from livesteer.agent.frames import NodeFrames
from livesteer.frames import control
from livesteer.frames.reader import FrameLost
from tests.frames.scene import KEY, Scene, field
from tests.support.frames.frames import full


class WithUnits(np.ndarray):
    """NumPy leaves a longer chain of bases behind a subclass's views."""


def test_a_lent_array_is_given_back_through_a_view_of_a_subclass(tmp_path):
    scene = Scene(tmp_path)
    lent = scene.filled(0.0)
    scene.publisher.release(lent[:, 1:].view(WithUnits)[:2])
    assert id(lent) not in scene.writer.pool.lent


def shared_scene(folder, **options):
    scene = Scene(folder, **options)
    level = scene.publisher.share(np.zeros(scene.shape))
    scene.water["level"] = lambda: level
    return scene, level


def update(scene, level, **options):
    scene.step += 1
    scene.publisher.writing((level,))
    level[...] = scene.step
    scene.prove()
    return scene.publish(**options)


@pytest.mark.parametrize(
    "write",
    [
        lambda scene, level: scene.publisher.writing(()),
        lambda scene, level: scene.publisher.writing((level.T[0],)),
        lambda scene, level: scene.publisher.writing((level[:, 1:].view(WithUnits)[:2],)),
        lambda scene, level: scene.water.edit("level", [2]),
        lambda scene, level: scene.water.handlers[scene.water.command(lambda target: None).__name__].apply(scene.water),
    ],
    ids=["all", "view", "view of a subclass", "built-in command", "own command"],
)
def test_a_frame_reads_the_solvers_own_array_until_it_is_about_to_be_written(tmp_path, write):
    scene, level = shared_scene(tmp_path, ghosts=1, cells=160)
    for _ in range(12):
        frame = update(scene, level)
        level[:, 0] = level[:, :, -1] = np.nan  # ghosts
        assert frame.in_place and np.isnan(field(frame, "level")[:, 0]).all() and frame.intact()
        write(scene, level)
        assert not frame.intact() and scene.water["level"] is level
        with pytest.raises(FrameLost):
            scene.read(scene.serial, "level")
        assert (scene.read(scene.serial, "bed") == -1).all()
    assert scene.copies == 2 and not scene.frames.problem()


def test_with_two_arrays_a_frame_lasts_through_the_next_step(tmp_path):
    scene, old = shared_scene(tmp_path)
    new, frames = scene.filled(0.0, in_place=True), []
    for step in range(1, 9):
        scene.water["level"] = lambda new=new: new
        frames.append(update(scene, new))
        field(frames[-1], "level")
        assert [frame.intact() for frame in frames] == [False] * (step - 2) + [True] * min(step, 2)
        old, new = new, old


def test_the_last_copied_frame_outlasts_those_that_are_read_in_place(tmp_path):
    scene, level = shared_scene(tmp_path, cells=160)
    for _ in range(4):
        assert not update(scene, level, lasting=True).in_place
        lasting = scene.serial
        for _ in range(3 * control.FRAME_RING):
            scene.water.set_layout(np.zeros(6), scene.lo, scene.lo + 160)
            update(scene, level)
        assert (scene.read(lasting, "level") == lasting).all()
    assert scene.copies == 2 + 2
    assert not scene.copied()  # Naming an array costs next to nothing, so frames never leave it out.


@pytest.mark.parametrize("late_call", [False, True])
def test_a_write_with_no_call_before_it_gives_no_answer_and_ends_reading_in_place(tmp_path, late_call):
    scene, level = shared_scene(tmp_path)
    frame = update(scene, level)
    assert not scene.copied()
    field(frame, "level")
    level[3:] += 1
    assert not frame.intact()
    if late_call:
        scene.publisher.writing(())
    frame = scene.publish()
    level[...] = 9
    assert field(frame, "level")[:, 0, 0].tolist() == [1, 1, 1, 2, 2, 2] and frame.intact() and not frame.in_place
    assert "no call of steering.writing" in scene.frames.problem()
    assert scene.copied() == ["level"]


@pytest.mark.parametrize("dtype", ["f8", "f4", "i2", "?"])
@pytest.mark.parametrize("order", "CF")
def test_a_shared_array_is_like_the_original_whether_or_not_there_is_room(tmp_path, monkeypatch, dtype, order):
    scene, array = Scene(tmp_path), np.arange(24).reshape(2, 3, 4).astype(dtype, order=order)
    shared = scene.publisher.share(array)
    monkeypatch.setattr(os, "posix_fallocate", full)
    private = scene.publisher.share(array)
    assert scene.writer.pool.find(shared) and not scene.writer.pool.find(private)
    for it in (shared, private):
        scene.publisher.writing((it,))
        assert np.array_equal(it, array) and (it.dtype, it.strides) == (array.dtype, array.strides)


@pytest.mark.parametrize("kind", ["shared", "listed", "lent", "no room"])
def test_a_static_field_is_shown_afresh_after_a_call_of_writing(tmp_path, monkeypatch, kind):
    scene = Scene(tmp_path, cells=4)
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", full if kind == "no room" else os.posix_fallocate)
        bed = scene.filled(0.0, in_place=kind != "lent")
    scene.water["bed"] = list(bed) if kind == "listed" else bed
    for value in range(1, 5):
        scene.publisher.writing((bed,))
        bed[0, 0, 0] = value
        shown = field(scene.advance(), "bed")
        assert (shown.flat if kind == "listed" else shown.ravel())[0] == value
    assert not scene.frames.problem()


def _solve(folder, stop):
    """Each patch holds 1000 times the step, plus its place along x. Writes touch few cells, to get past the samples."""
    scene, level = shared_scene(folder)
    chance, rows = random.Random(1), np.arange(6)
    while not stop.is_set():
        scene.step += 1
        event = chance.choice(["step", "command", "rollback", "regrid", "new array"])
        if event == "new array":
            scene.publisher.release(level)
            level = scene.filled(-1.0, in_place=True)
            scene.water["level"] = lambda level=level: level
        scene.water.edit("level", rows) if event == "command" else scene.publisher.writing(())
        if event == "rollback":
            level[0, 0, 0] = -1
            time.sleep(1e-4)
        if event in ("regrid", "new array"):
            chance.shuffle(rows)
            scene.water.set_layout(np.zeros(6), scene.lo, scene.lo + 32, rows)
        for place, row in enumerate(rows):
            level[row, 0, :2] = 1000 * scene.step + place
        scene.prove()
        scene.publish(lasting=chance.random() < 0.1)
        time.sleep(chance.random() * 4e-4)
    assert not scene.frames.problem()


def test_a_reader_that_races_writes_commands_rollbacks_and_regrids_is_right_or_knows_that_it_lost(tmp_path):
    context, frames, seen = multiprocessing.get_context("fork"), NodeFrames(tmp_path / "node"), Counter()
    stop, deadline = context.Event(), time.monotonic() + 60
    (tmp_path / "node").mkdir(mode=0o700)
    solver = context.Process(target=_solve, args=(tmp_path, stop))
    solver.start()
    try:
        while min(seen["right"], seen["wrong, and known to be"]) < 300:
            assert time.monotonic() < deadline and solver.is_alive(), seen
            frames.scan()
            if frame := frames.frame(1, frames.least(control.NEWEST)):
                try:
                    [part] = frame.pieces(KEY).parts
                    level = part.fields["level"]
                except FrameLost:
                    continue
                time.sleep(random.random() * 3e-4)
                right = (level[part.layout.row, 0, 0] == 1000 * frame.mark.step + np.arange(6)).all()
                intact = frame.intact()
                assert right or not intact
                seen["right" if intact else "lost" if right else "wrong, and known to be"] += 1
    finally:
        stop.set()
        solver.join()
    assert solver.exitcode == 0

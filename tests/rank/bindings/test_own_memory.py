"""The solver's memory changes only as a command says, and a command's write arrives or is refused."""

import ctypes
import gc
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from livesteer import Field, Region, UsageError
from livesteer.frames.arena import Arena
from livesteer.model.pieces import make_pieces
from tests.frames.scene import DOMAIN, Scene, field
from tests.support.frames.frames import full
from tests.support.rank.commands.writes import scene as steered


def add_one(mesh, name="level", box=DOMAIN):
    mesh.handlers["add"].apply(mesh, field=name, value=1.0, region=Region.parse(box))


def floored(depth):
    depth[depth < 1] = 1
    return depth


def test_a_derived_function_that_works_in_its_argument_gets_a_copy(tmp_path):
    wells = Scene(tmp_path).points("wells", depth="m", safe=Field(derive=f"{__name__}:floored", inputs=("depth",)))
    wells.set_rows([1, 2], np.zeros((2, 2)))
    depth = np.array([0.0, 2.0])
    wells["depth"] = lambda: depth
    pieces = make_pieces(wells.spec, [wells.live_part()], 0, 0.0)
    assert pieces.column(pieces.parts[0], "safe").tolist() == [1, 2] and depth.tolist() == [0, 2]


@pytest.mark.parametrize("cells", [4, 400])
@pytest.mark.parametrize("bind", [lambda it: it, lambda it: lambda: it, lambda it: it[:, ::-1], list])
def test_a_command_reaches_the_lent_array_that_the_solver_holds_and_no_kept_frame(tmp_path, cells, bind):
    scene = Scene(tmp_path, cells=cells)
    bed = scene.water["bed"]
    scene.water["bed"] = bind(bed)
    for commands in range(8):
        frame = scene.advance()
        add_one(scene.water, "bed")
        assert (bed == commands).all() and frame.intact() and not scene.frames.problem()
        kept = field(frame, "bed")
        assert (np.asarray(getattr(kept, "flat", kept)) == commands - 1).all() and frame.intact()


def test_an_array_that_a_command_has_written_to_is_not_lent_again(tmp_path):
    scene = Scene(tmp_path)
    first = level = scene.filled(0.0)
    scene.water["level"] = lambda: level
    scene.publish()
    add_one(scene.water, box=(0, 0, 1, 1))
    level = scene.filled(0.0)
    for _ in range(10):
        scene.advance()
        assert not np.shares_memory(scene.water["level"], first) and not first[1:].any()


def test_with_no_room_for_a_copy_the_write_arrives_and_the_frame_is_lost(tmp_path, monkeypatch):
    scene = Scene(tmp_path)
    bed, frame = scene.water["bed"], scene.advance()
    field(frame, "bed")
    monkeypatch.setattr(os, "posix_fallocate", full)
    add_one(scene.water, "bed")
    assert not bed.any() and not frame.intact()


@pytest.mark.parametrize("rows", [[0, 2], (0, 2), {0, 2}])
def test_an_edit_of_some_rows_keeps_what_the_solver_has_written_to_others(tmp_path, rows):
    scene = Scene(tmp_path)
    for step in range(1, 12):
        for _ in range(5):
            scene.advance()
        scene.water["bed"][5, 1, step] = step
        scene.water.edit("bed", rows)[0] = step
        assert scene.water["bed"][5, 1, 1 : step + 1].tolist() == list(range(1, step + 1))


def test_a_command_keeps_the_ghost_rows_that_the_solver_has_filled(tmp_path):
    scene = Scene(tmp_path)
    wells = scene.points("wells", bed=Field(static=True, writable=True))
    wells.set_rows([0, 1, 0], np.zeros((3, 2)), ghost=[False, False, True])
    wells["bed"] = np.add(np.zeros(3), 0, out=scene.publisher.empty(3, float))
    for step in range(1, 12):
        for _ in range(5):
            scene.advance()
        wells["bed"][2] = step
        wells.handlers["add"].apply(wells, field="bed", value=1.0, region=None, ids=np.array([1]))
        assert wells["bed"].tolist() == [0, step, step] and not scene.frames.problem()


@pytest.mark.parametrize("lent", [False, True])
@pytest.mark.parametrize(("written", "shown"), [(list, list), (list, np.asarray), (np.asarray, list)])
def test_a_write_shows_in_a_static_field_whose_patches_share_its_memory(tmp_path, lent, written, shown):
    scene = Scene(tmp_path)
    cells = scene.filled(0.0) if lent else np.zeros(scene.shape)
    scene.water["level"] = lambda: written(cells)
    scene.water["bed"] = shown(cells)
    for _ in range(3):
        scene.publish()
    add_one(scene.water, box=(5.9, 0.9, 6, 1))
    bed = field(scene.publish(), "bed")
    assert np.sum(getattr(bed, "flat", bed)) == cells.sum() == 9 and not scene.frames.problem()


def test_a_reaction_ends_bounds_on_a_rank_that_its_command_has_missed(tmp_path):
    steering, meshes = steered(tmp_path, ("mud", "add", "a", 5.0), elsewhere=(0,))
    steering.react("applied", lambda: meshes["water"]["a"].fill(5))
    steering.apply(0)
    meshes["water"].set_bounds("a", high=np.zeros(1))
    steering.apply(1)
    assert meshes["water"]["a"].max() == 5 and not meshes["water"].live_part().bounds


@pytest.mark.parametrize("copy", [np.copy, lambda it: [patch.copy() for patch in it]])
def test_no_command_is_applied_to_a_copy_that_a_function_has_made(tmp_path, copy):
    scene = Scene(tmp_path)
    water, level = scene.water, np.zeros(scene.shape)
    water["level"] = lambda: copy(level)
    water.command(lambda target: target.edit("level")[0].fill(1), name="edit")
    water.command(lambda target: target["level"][0].fill(1), name="fetch")
    water.command(lambda target: int(target["level"][0].max()), name="read")
    for write in (add_one, water.handlers["edit"].apply):
        with pytest.raises(UsageError, match="returns a copy"):
            write(water)
    with pytest.raises(UsageError, match=r"read-only.*target.edit"):
        water.handlers["fetch"].apply(water)
    assert water.handlers["read"].apply(water) == 0
    water["level"] = lambda: list(level)
    add_one(water)
    assert level.all()


@pytest.mark.parametrize("builtin", [True, False])
def test_a_command_ends_the_bounds_of_every_object(tmp_path, builtin):
    steering, meshes = steered(tmp_path, *[("mud", "add", "a", 5.0)] * builtin)
    level = meshes["mud"]["a"]
    meshes["water"]["a"] = lambda: level
    job = steering.parameters("job")
    job.command(lambda target: level.fill(5) or 0, name="surge")
    steering.apply(0)
    meshes["water"].set_bounds("a", high=np.zeros(1))
    steering.apply(1) if builtin else job.handlers["surge"].apply(job)
    assert level.max() == 5 and not meshes["water"].live_part().bounds


def test_threads_may_borrow_and_release_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(Arena, "has_room", lambda *_: not time.sleep(0.002))  # other threads run during system calls
    publisher = Scene(tmp_path).publisher

    def work(number):
        arrays = [publisher.empty((1 << 17) + 1000 * turn, float) for turn in range(4)]
        for array in arrays:
            array[...] = number
        right = all([(array == number).all() for array in arrays])
        for array in arrays:
            publisher.release(array)
        return right

    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(work, range(64)))


def test_a_list_may_have_empty_slots_that_the_layout_does_not_use(tmp_path):
    scene = Scene(tmp_path)
    patches = list(np.ones(scene.shape))
    scene.water["level"] = lambda: patches
    scene.publish()
    patches[0] = None
    scene.water.set_layout([0] * 5, scene.lo[1:], scene.lo[1:] + 32, row=range(1, 6))
    for _ in range(2):
        assert field(scene.publish(), "level").flat.all() and scene.copied() == ["level"]
        add_one(scene.water)


def test_a_function_that_comes_to_return_a_number_fails_only_queries(tmp_path):
    scene = Scene(tmp_path)
    level = np.ones(scene.shape)
    scene.water["level"] = lambda: level
    scene.publish()
    level = np.ones(())
    with pytest.raises(UsageError, match="has 0 rows"):
        field(scene.publish(), "level")


@pytest.mark.parametrize("write", [lambda water: water.edit("bed"), lambda water: water["bed"]])
def test_no_write_after_closing_reaches_the_last_frame(tmp_path, write):
    scene = Scene(tmp_path)
    frame = scene.advance()
    scene.publisher.close()
    write(scene.water)[...] *= 1000
    assert (scene.water["bed"] == -1000).all() and (field(frame, "bed") == -1).all() and frame.intact()


@pytest.mark.parametrize("closed", [True, False])
def test_a_child_has_its_own_arrays_after_the_run_is_over(tmp_path, closed):
    scene = Scene(tmp_path)
    level = scene.publisher.share(np.ones((4, 4)))
    if closed:
        scene.publisher.close()
    del scene
    gc.collect()
    child = multiprocessing.get_context("fork").Process(target=level.fill, args=(7,))
    child.start()
    child.join()
    assert child.exitcode == 0 and (level == 1).all()


@pytest.mark.parametrize("edited", [False, True])
def test_a_fork_that_python_does_not_see_copies_arrays_too(tmp_path, edited):
    scene = Scene(tmp_path)
    bed, (waiting, told) = scene.water["bed"], os.pipe()
    scene.advance()
    if edited:
        scene.water.edit("bed")
    if not (child := ctypes.PyDLL(None).fork()):
        os.read(waiting, 1)
        unchanged, bed[1] = (bed == -1).all(), 7
        os._exit(not unchanged)
    bed[0] = 3
    os.write(told, b".")
    assert os.waitpid(child, 0)[1] == 0 and (bed[1] == -1).all()
    os.close(waiting), os.close(told)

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
from tests.core.scene import DOMAIN, Scene, field
from tests.core.test_frames import full
from tests.core.test_last_step import ADD, Run
from tests.core.test_writes import scene as steered


def add_one(mesh, name="level", box=DOMAIN):
    mesh.handlers["add"].apply(mesh, field=name, value=1.0, region=Region.parse(box))


def floored(depth):
    depth[depth < 1] = 1
    return depth


def test_a_derived_function_that_works_in_its_argument_gets_a_copy(tmp_path):
    wells = Scene(tmp_path).points("wells", depth="m", safe=Field(derive=f"{__name__}:floored", inputs=("depth",)))
    wells.set_rows([1, 2], np.zeros((2, 2)))
    depth = wells["depth"] = np.array([0.0, 2.0])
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
    first = scene.water["level"] = scene.filled(0.0)
    scene.publish()
    add_one(scene.water, box=(0, 0, 1, 1))
    scene.water["level"] = scene.filled(0.0)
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
    wells = scene.points("wells", bed=Field(static=True))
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
    scene.water["level"], scene.water["bed"] = written(cells), shown(cells)
    for _ in range(3):
        scene.publish()
    add_one(scene.water, box=(5.9, 0.9, 6, 1))
    bed = field(scene.publish(), "bed")
    assert np.sum(getattr(bed, "flat", bed)) == cells.sum() == 9 and not scene.frames.problem()


@pytest.mark.parametrize("where", ["handler", "loop"])
@pytest.mark.parametrize("patches", [1, 6])
def test_adding_to_a_field_in_place_keeps_its_function(tmp_path, where, patches):
    scene = Scene(tmp_path)
    water = scene.water
    water.set_layout([0] * patches, scene.lo[:patches], scene.lo[:patches] + 32)
    level, new = np.zeros((2, *scene.shape[patches == 1 :]))
    water["level"] = lambda: level

    @water.command
    def rain(target):
        target["level"] += 1

    for step in range(1, 5):
        new[...] = level
        level, new = new, level
        (water.handlers["rain"].apply if where == "handler" else rain)(water)
        assert (level == step).all() and (field(scene.publish(), "level") == step).all()


ASSIGNMENTS = {
    "array": lambda old, values: old + 1,
    "view": lambda old, values: (old.T + 1).T,
    "list": lambda old, values: [it + 1 for it in old],
    "list of views": lambda old, values: list(old + 1),
    "upload": lambda old, values: values,
}


@pytest.mark.parametrize("new", ASSIGNMENTS)
@pytest.mark.parametrize("bind", ["function", "once", "often"])
def test_a_handlers_new_array_that_the_solver_cannot_be_given_fails_and_changes_nothing(tmp_path, bind, new):
    scene = Scene(tmp_path)
    water, level = scene.water, np.zeros(scene.shape)

    @water.command
    def rain(target, values: np.ndarray):
        target["level"] = ASSIGNMENTS[new](target["level"], values)

    for step in range(1, 9):
        if step == 1 or bind == "often":
            water["level"] = (lambda held=level: held) if bind == "function" else np.broadcast_to(level, scene.shape)
        with pytest.raises(UsageError, match="knows nothing of"):
            water.handlers["rain"].apply(water, values=np.ones(scene.shape))
        level += 1
        assert (level == step).all() and (field(scene.publish(), "level") == step).all()


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize("way", ["function", "kept", "fetched", "only shown"])
def test_a_handlers_new_array_is_bound_if_the_solver_gets_it_and_the_old_is_left_alone(tmp_path, way, listed):
    scene = Scene(tmp_path)
    water, state = scene.water, {"level": np.zeros(scene.shape)}
    if way == "function":
        water["level"] = lambda: state["level"]
    else:
        water["level"] = state.pop("level") if way == "only shown" else state["level"]

    @water.command
    def rain(target):
        new = [it + 1 for it in target["level"]] if listed else target["level"] + 1
        target["level"] = new
        if way in ("function", "kept"):
            state["level"] = new

    for step in range(1, 9):
        old = water["level"] if way == "fetched" else state.get("level", step - 1)
        water.handlers["rain"].apply(water)
        level = field(scene.publish(), "level")
        assert (np.asarray(old) == step - 1).all() and (np.asarray(getattr(level, "flat", level)) == step).all()
    assert ("level" in water.functions) == (way == "function")


def test_a_handler_that_raises_after_an_assignment_leaves_the_function(tmp_path):
    scene = Scene(tmp_path)
    water, level = scene.water, np.zeros(scene.shape)
    water["level"] = lambda: level

    @water.command
    def rain(target):
        target["level"] = new = target["level"] + 1
        raise ValueError(new.shape)

    with pytest.raises(ValueError):
        water.handlers["rain"].apply(water)
    level = level + 5
    assert (field(scene.publish(), "level") == 5).all()


@pytest.mark.parametrize("write", ["stock", "fetch", "fetch twice"])
def test_a_write_to_a_buffer_that_its_function_fills_afresh_fails(tmp_path, write):
    scene = Scene(tmp_path)
    water, (level, shown) = scene.water, np.zeros((2, *scene.shape))
    water["level"] = lambda: np.multiply(level, 2, out=shown)
    water.command(lambda target: target["level"].fill(1), name="fetch")
    water.command(lambda target: target["level"].fill(1) or len(target["level"]), name="fetch_twice")
    water.command(lambda target: np.add(level, target["level"] + 1, out=level).size + len(target["level"]), name="own")
    for _ in range(2):
        water.handlers["own"].apply(water)
        with pytest.raises(UsageError, match="returns a copy"):
            add_one(water) if write == "stock" else water.handlers[write.replace(" ", "_")].apply(water)


def test_no_doubt_about_a_binding_holds_back_a_command_that_has_run_before(tmp_path):
    steering, meshes = steered(tmp_path, ("mud", "add", "a", 5.0))
    steering.apply(0)
    cells = meshes["mud"]["a"]
    meshes["mud"].disown("a", "is in doubt")
    steering.apply(1)
    assert cells.max() == 5
    with pytest.raises(UsageError, match="is in doubt"):
        meshes["mud"].live_array("a")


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
    with pytest.raises(ValueError, match="read-only"):
        water.handlers["fetch"].apply(water)
    assert water.handlers["read"].apply(water) == 0
    water["level"] = lambda: list(level)
    add_one(water)
    assert level.all()


def test_a_check_does_not_vouch_for_an_array_that_the_solver_has_dropped(tmp_path):
    scene = Scene(tmp_path)
    water, level = scene.water, np.zeros(scene.shape)
    water["level"] = level
    water.command(lambda target: None, name="rain", check=lambda target: target["level"].max())
    scene.publish()
    level = level.ravel() + 1
    with pytest.raises(UsageError, match="let go of"):
        water.handlers["rain"].check(water)
    with pytest.raises(UsageError, match="let go of"):
        field(scene.publish(), "level")


@pytest.mark.parametrize("stock", [True, False])
def test_a_command_ends_the_bounds_of_every_object(tmp_path, stock):
    steering, meshes = steered(tmp_path, *[("mud", "add", "a", 5.0)] * stock)
    level = meshes["water"]["a"] = meshes["mud"]["a"]
    job = steering.parameters("job")
    job.command(lambda target: level.fill(5) or 0, name="surge")
    steering.apply(0)
    meshes["water"].set_bounds("a", high=np.zeros(1))
    steering.apply(1) if stock else job.handlers["surge"].apply(job)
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
    patches = scene.water["level"] = list(np.ones(scene.shape))
    scene.publish()
    patches[0] = None
    scene.water.set_layout([0] * 5, scene.lo[1:], scene.lo[1:] + 32, row=range(1, 6))
    for _ in range(2):
        assert scene.publisher.estimate_s(scene.objects) > 0 and field(scene.publish(), "level").flat.all()
        add_one(scene.water)
        scene.water["level"] = patches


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


@pytest.mark.xfail(strict=True, reason="bug 213: a solver that fetches a field is taken to compute in what it gets")
def test_a_handlers_new_array_fails_for_a_solver_that_fetches_only_to_look(tmp_path):
    scene = Scene(tmp_path)
    water = scene.water
    water["level"] = level = np.zeros(scene.shape)
    water.command(lambda target: target.__setitem__("level", target["level"] + 1), name="rain")
    scene.publish()
    assert water["level"].max() == level.max()
    with pytest.raises(UsageError, match="knows nothing of"):
        water.handlers["rain"].apply(water)


def test_a_handler_may_bind_a_new_array_to_a_field_that_is_only_shown(tmp_path):
    wells = Scene(tmp_path).points("wells", flow=Field(writable=False))
    wells.set_rows([1], [(0, 0)])
    wells["flow"] = flow = np.zeros(1)
    wells.command(lambda target: target.__setitem__("flow", flow + 1), name="open")
    wells.handlers["open"].apply(wells)
    assert wells["flow"] == 1 and flow == 0


def test_a_reactions_new_array_that_the_solver_lacks_fails_its_command_and_leaves_the_function(tmp_path, monkeypatch):
    run, level = Run(tmp_path, monkeypatch, first=[ADD]), np.zeros((4, 4))
    run.water["level"] = lambda: level
    run.steering.react("applied", lambda: run.water.__setitem__("level", run.water["level"] + 1000))
    for step in range(1, 6):
        run.boundary(step)
        level = level + 1
    receipt = run.steering._writer.control.receipts.read(0, 1)
    assert receipt.fate == "failed" and "knows nothing of" in receipt.error and run.water["level"].max() == 10


@pytest.mark.parametrize(("function", "old"), [(False, True), (True, True), (True, False)])
def test_a_repeated_command_that_leaves_the_solver_behind_runs_as_it_did_and_is_not_shown(tmp_path, function, old):
    scene = Scene(tmp_path)
    water, level = scene.water, np.zeros(scene.shape)
    water["level"] = (lambda: level) if function else level
    water.command(lambda target: target.__setitem__("level", target["level"] + 1), name="rain")
    water.repeating, water.old_rules = True, old
    water.handlers["rain"].apply(water)
    add_one(water)
    water.repeating = water.old_rules = False
    with pytest.raises(UsageError, match="knows nothing of"):
        field(scene.publish(), "level")
    assert not level.any() and (water["level"] == 2).all() and (field(scene.publish(), "level") == 2).all()


def test_a_repeated_command_reaches_the_solvers_own_array_as_it_did(tmp_path):
    scene = Scene(tmp_path)
    water, level = scene.water, np.zeros(scene.shape)
    water["level"] = level
    water.command(lambda target: target.__setitem__("level", target["level"] + 1), name="rain")
    water.repeating = True
    water.handlers["rain"].apply(water)
    add_one(water)
    water.repeating = False
    assert (level == 2).all() and (field(scene.publish(), "level") == 2).all()


@pytest.mark.parametrize("stock", [True, False])
def test_a_command_calls_functions_that_read_another_field_only_a_few_times(tmp_path, stock):
    wells, calls = Scene(tmp_path).points("wells", level="m", depth="m", head="m"), []
    wells.set_rows([1], [(0, 0)])
    wells["level"] = level = np.zeros(1)
    wells["depth"] = wells["head"] = lambda: calls.append(1) or (-wells["level"] if len(calls) < 100 else level)
    wells.command(lambda target: target["level"].fill(1), name="fill")
    if stock:
        wells.handlers["add"].apply(wells, field="level", value=1.0, region=None, ids=np.array([1]))
    else:
        wells.handlers["fill"].apply(wells)
    assert level == 1 and len(calls) < 20

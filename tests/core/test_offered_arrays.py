"""A handler's new array, which the solver may fetch when it hears of the command, or else finds in its own."""

from contextlib import nullcontext

import numpy as np
import pytest

from livesteer import UsageError
from livesteer.rank import places
from tests.core.scene import Scene, field
from tests.core.test_own_memory import ASSIGNMENTS


@pytest.mark.parametrize(("writable", "at_once"), [(False, False), (False, True), (True, True)])
def test_it_is_shown_only_once_the_solver_has_fetched_it(tmp_path, writable, at_once):
    scene = Scene(tmp_path)
    water = scene.water
    water["level"] = level = np.zeros(scene.shape)
    level.flags.writeable = writable
    water.command(lambda target: target.__setitem__("level", target["level"] + 1), name="rain", effects=["reload"])
    scene.publish()
    water.handlers["rain"].apply(water)
    if not at_once:
        water.touched()
        with pytest.raises(UsageError, match="knows nothing of"):
            field(scene.publish(), "level")
    level = water["level"]
    water.touched()
    assert level.all() and field(scene.publish(), "level").all()


@pytest.mark.parametrize("effects", [[], ["reload"]])
@pytest.mark.parametrize("rest", [0, 5])
@pytest.mark.parametrize("takes", [False, True])
def test_a_solver_that_goes_on_in_the_old_array_gets_errors_though_it_fetches_the_new(tmp_path, effects, rest, takes):
    scene = Scene(tmp_path)
    water, told = scene.water, []
    water["level"] = level = np.zeros(scene.shape)
    water.command(lambda target: target.__setitem__("level", target["level"] + 100), name="rain", effects=effects)
    scene.publish()
    water["level"].max()
    water.handlers["rain"].apply(water)
    for step in range(12):
        level = water["level"] if takes else (water["level"].max(), level)[1]
        level += step > rest
        water.touched()
        try:
            told.append(field(scene.publish(), "level").max() == level.max())
        except UsageError as error:
            told.append("knows nothing of" in str(error) and "error")
    assert told == [True] * 12 if takes else told[rest + 3 :] == ["error"] * (9 - rest)
    water["level"] = level
    assert field(scene.publish(), "level").max() == level.max()


def raining(scene, effects=(), new="array"):
    def rain(target, values: np.ndarray):
        target["level"] = ASSIGNMENTS[new](np.asarray(target["level"]), values)

    scene.water.command(rain, effects=effects)
    return lambda step: scene.water.handlers["rain"].apply(scene.water, values=np.full(scene.shape, step + 0.0))


def shown(scene, name="level"):
    cells = field(scene.publish(), name)
    return np.asarray(getattr(cells, "flat", cells))


@pytest.mark.parametrize("new", ASSIGNMENTS)
@pytest.mark.parametrize("effects", [[], ["dt"]])
@pytest.mark.parametrize("bind", ["once", "often", "listed", "shared"])
def test_a_solver_that_never_fetches_finds_the_values_in_its_own_array(tmp_path, bind, effects, new):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene, effects, new)
    level = scene.filled(0.0, in_place=True) if bind == "shared" else np.zeros(scene.shape)
    for step in range(1, 17, 2):
        if step == 1 or bind == "often":
            water["level"] = list(level) if bind == "listed" else level
        rain(step)
        assert (level == step).all() and (shown(scene) == step).all()
        scene.publisher.writing(())
        level += 1
        assert (shown(scene) == step + 1).all()


@pytest.mark.parametrize("commands", [1, 2])
@pytest.mark.parametrize("effects", [[], ["reload"]])
def test_a_solver_that_fetches_at_once_still_has_its_earlier_state(tmp_path, effects, commands):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene, effects)
    water["level"] = level = np.zeros(scene.shape)
    for step in range(1, 4):
        scene.publish()
        for _ in range(commands):
            rain(step)
        before, level = level, water["level"]
        assert (level - before == commands).all() and (shown(scene) == step * commands).all()


def test_a_function_that_reads_the_field_is_not_taken_for_a_solver_that_fetches_it(tmp_path):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene)
    water["level"] = level = np.zeros(scene.shape)
    water["bed"] = lambda: -water["level"]
    for step in range(1, 4):
        scene.publish()
        rain(step)
        assert (shown(scene, "bed") == -step).all() and (level == step).all()


@pytest.mark.parametrize("trouble", ["swapped", "bound to another field", "released", "on_edit raises"])
def test_an_array_that_is_no_longer_the_fields_own_is_not_written_to(tmp_path, trouble):
    scene = Scene(tmp_path)
    water, spare = scene.water, np.zeros(scene.shape)
    water["level"] = level = scene.filled(0.0) if trouble == "released" else np.zeros(scene.shape)
    old = [level]

    @water.command
    def flood(target):
        if trouble == "bound to another field":
            target["bed"] = old[0]
        elif trouble == "released":
            scene.publisher.release(old[0])
        target["level"] = np.ones(scene.shape)

    for _ in range(12):
        scene.publish()
    if trouble == "swapped":
        level, spare = spare, level
    elif trouble == "on_edit raises":
        water.on_edit = lambda field, rows: 1 / 0
    with pytest.raises(UsageError, match="knows nothing of"):
        water.handlers["flood"].apply(water)
    assert not old[0].any() and not level.any() and not spare.any()


@pytest.mark.parametrize("fetches", [False, True])
def test_a_command_at_the_first_boundary_serves_a_solver_that_has_fetched_only_to_set_up(tmp_path, fetches):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene)
    water["level"] = first = level = np.zeros(scene.shape)
    water["level"][...] = 5
    for step in range(1, 4):
        level = water["level"] if fetches else level
        level += 1
        if step == 1:
            rain(step)
        assert (shown(scene) == 6 + step).all()
    assert (level == 9).all() and (first == (6 if fetches else 9)).all()


def test_a_solver_that_has_worked_on_the_values_keeps_them_when_it_fetches(tmp_path):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene)
    water["level"] = level = np.zeros(scene.shape)
    scene.publish()
    rain(1)
    level *= 3
    assert (water["level"] == 3).all() and (level == 3).all()


@pytest.mark.parametrize("lent", [False, True])
def test_a_solver_that_responds_to_an_effect_after_publishing_has_its_earlier_state(tmp_path, lent):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene, ["reload"])
    water["level"] = level = scene.filled(0.0) if lent else np.zeros(scene.shape)
    scene.publish()
    rain(1)
    frame = scene.publish()
    assert (water["level"] == 1).all() and not level.any()
    assert (field(frame, "level") == 1).all() and frame.intact()


@pytest.mark.parametrize("since", ["no effect", "a step", "a write and a command"])
def test_a_later_fetch_leaves_the_values_in_the_solvers_array(tmp_path, since):
    scene = Scene(tmp_path)
    water, rain = scene.water, raining(scene, ["dt"] * (since != "no effect"))
    water["level"] = level = np.zeros(scene.shape)
    water.command(lambda target: None, name="save")
    scene.publish()
    rain(1)
    scene.publish()
    if since == "a step":
        scene.publish()
    elif since == "a write and a command":
        level += 1
        water.handlers["save"].apply(water)
    assert water["level"].all() and level.all()


def test_a_fetch_before_the_first_boundary_reads_none_of_the_solvers_code(tmp_path, monkeypatch):
    water = Scene(tmp_path).water
    water["level"] = level = np.zeros(water["bed"].shape)
    monkeypatch.setattr(places, "_statement", None)
    assert water["level"] is level


@pytest.mark.parametrize("raises", [False, True])
def test_a_list_with_some_new_patches_reaches_the_solver(tmp_path, raises):
    scene = Scene(tmp_path)
    water, level = scene.water, [np.zeros(scene.shape[1:]) for _ in range(scene.shape[0])]
    water["level"] = level

    @water.command
    def fill(target):
        target["level"] = [*target["level"][:-1], np.ones(scene.shape[1:])]
        if raises:
            raise ValueError("it has flooded")

    scene.publish()
    with pytest.raises(ValueError) if raises else nullcontext():
        water.handlers["fill"].apply(water)
    assert [it.max() for it in level] == [0] * (len(level) - 1) + [1]


def test_a_model_at_rest_may_keep_its_last_state_in_the_array_that_a_handler_has_replaced(tmp_path):
    scene = Scene(tmp_path)
    water, state = scene.water, {"level": np.zeros(scene.shape)}
    water["level"] = state["level"]

    @water.command
    def fill(target):
        target["level"] = new = np.ones(scene.shape)
        state["last"], state["level"] = state["level"], new

    scene.publish()
    water.handlers["fill"].apply(water)
    for _ in range(6):
        assert shown(scene).all()
        state["last"][...] = state["level"]


@pytest.mark.xfail(strict=True, reason="bug 464: a stored array can't be told from one that the solver has been given")
def test_a_stored_array_reaches_a_solver_that_never_fetches(tmp_path):
    scene = Scene(tmp_path)
    water, flood = scene.water, np.ones(scene.shape)
    water["level"] = level = np.zeros(scene.shape)
    water.command(lambda target: target.__setitem__("level", flood), name="fill")
    scene.publish()
    water.handlers["fill"].apply(water)
    assert level.all()


EASED = pytest.mark.xfail(strict=True, raises=UsageError, reason="bug 516: it looks like an array that is only stored")


@pytest.mark.parametrize("style", ["fetches", "static", pytest.param("given", marks=EASED)])
def test_a_solver_may_use_a_steady_new_array_and_still_update_the_old(tmp_path, style):
    scene = Scene(tmp_path)
    water, name = scene.water, "bed" if style == "static" else "level"
    water["level"] = np.zeros(scene.shape)
    water[name] = measured = np.zeros(scene.shape)
    steady = np.ones(scene.shape)
    water.command(lambda target: target.__setitem__(name, steady), name="switch")
    scene.publish()
    if style == "fetches":
        water[name]
    water.handlers["switch"].apply(water)
    for _ in range(12):
        measured += 2
        water.touched()
        assert (shown(scene, name) == 1).all()


FORGOTTEN = pytest.mark.xfail(strict=True, reason="bug 459: a resume forgets that the solver fetches the field")


@pytest.mark.parametrize("fetched", [True, pytest.param(False, marks=FORGOTTEN)])
def test_a_handler_may_build_twice_on_the_array_that_was_bound_at_first(tmp_path, fetched):
    scene = Scene(tmp_path)
    water = scene.water
    water["level"] = base = np.zeros(scene.shape)
    water.command(lambda target: target.__setitem__("level", base + 1), name="rain", effects=["reload"])
    scene.publish()
    if fetched:
        water["level"]
    for _ in range(2):
        water.handlers["rain"].apply(water)
    assert (water["level"] == 1).all()

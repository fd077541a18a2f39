"""A mesh as a rank answers from it: what lasts from step to step must never outlast what it stands for."""

import weakref

import numpy as np
import pytest

from livesteer import BadRequest, Field, Param, UsageError
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import load_view
from livesteer.rank.objects.live import LiveMesh
from livesteer.rank.objects.parameters import Parameters
from livesteer.views import batch
from tests.frames.scene import KEY, Scene


@pytest.fixture
def scene(tmp_path):
    made = Scene(tmp_path)
    made.water["level"] = lambda array=made.filled(1.0): array
    made.live = LiveMesh(made.water, 0)
    return made


def ask(scene, view, **args):
    spec = scene.water.spec
    path = spec.views[view].path
    plan = load_view(path).plan(spec, {"field": "level"} | args, 1)
    answers = batch.answer(batch.pack(1, KEY, path, plan), lambda _: scene.live.at(scene.step, 0.0))
    scene.publisher.bindings.end_bounds()
    return batch.finish(spec, path, plan, batch.split([answers])[1], whole=True)["value"]


def test_answers_follow_new_arrays_values_and_layouts_and_keep_no_array_alive(scene):
    first = np.arange(6.0)[:, None, None] * np.ones(scene.shape)
    scene.water["level"] = lambda: first
    assert (ask(scene, "max"), ask(scene, "probe", at=(0.5, 0.5))) == (5, 0)
    first += 1
    assert ask(scene, "max") == 6
    scene.water.set_layout(np.zeros(6), scene.lo, scene.lo + 32, row=np.arange(6)[::-1])
    assert ask(scene, "probe", at=(0.5, 0.5)) == 6
    gone, first = weakref.ref(first), np.zeros(scene.shape)
    scene.water["level"] = lambda: first
    assert gone() is None and ask(scene, "max") == 0
    scene.water["level"] = lambda array=first[:5]: array
    with pytest.raises(BadRequest, match="has 5 rows, and the layout needs 6"):
        ask(scene, "max")


def test_bounds_from_a_function_are_fetched_only_by_what_needs_them(scene):
    calls = []
    for view, args, expected in (("probe", {"at": (1, 0.5)}, 0), ("min", {}, 0), ("max", {}, 1)):
        scene.water.set_bounds("level", high=lambda: calls.append(1) or np.ones(6))
        assert ask(scene, view, **args) == 1 and len(calls) == expected
    scene.water.set_bounds("level", high=lambda: np.arange(1, 7))
    assert list(scene.publish().pieces(KEY).bounds("level", 1)[0]) == [1, 2, 3, 4, 5, 6]
    scene.water.set_bounds("level", high=lambda: 1 / 0)
    with pytest.raises(BadRequest, match="bounds from a function that failed: ZeroDivisionError"):
        ask(scene, "max")


def test_a_buffer_that_is_lent_again_for_a_field_of_another_type_is_described_anew(scene):
    counts = scene.points("counts", value="m", number=Field(dtype="int64"))
    counts.set_rows(np.arange(4096), np.zeros((4096, 2)))
    for step in range(12):
        for name in ("value", "number")[:: 1 if step % 5 else -1]:
            old = counts[name] if name in counts.bound else None
            counts[name] = lambda array=scene.publisher.empty(4096, counts.dtypes[name]): array
            counts[name][...] = step
            if old is not None:
                scene.publisher.release(old)
        pieces = scene.advance().pieces("counts#0")
        assert (pieces["value"] == step).all() and (pieces["number"] == step).all()


def test_frames_show_each_change_of_a_parameter_even_inside_an_array(scene):
    kinds = {"gain": Param(0.0, type="float")}, {"gains": Param(np.zeros(2), type="array")}
    scalar, array = (
        Parameters(ObjectSpec(name, "parameters", params=it), 0, scene.publisher)
        for name, it in zip("ab", kinds, strict=True)
    )
    scene.objects += [scalar, array]
    for step in range(4):
        if step % 2:
            scalar["gain"] = float(step)
        array["gains"][0] = step
        frame = scene.advance()
        assert frame.pieces("a#0").values["gain"] == max(step - 1 + step % 2, 0)
        assert frame.pieces("b#0").values["gains"][0] == step


def test_a_whole_layout_is_kept_only_until_the_next_regrid(scene):
    def listed():
        spec = scene.water.spec
        path = spec.views["layout"].path
        plan = load_view(path).plan(spec, {}, 1)
        answers = batch.answer(batch.pack(1, KEY, path, plan), lambda _: scene.live.at(scene.step, 0.0))
        return batch.finish(spec, path, plan, batch.split([answers])[1], whole=True)["value"]["lo"].tolist()

    for count in (6, 4, 5):
        scene.water.set_layout(np.zeros(count), scene.lo[:count], scene.lo[:count] + 32)
        assert sorted(listed()) == sorted(listed()) == sorted(scene.lo[:count].tolist())


@pytest.mark.parametrize(("lo", "rows", "problem"), [(0, 7, "the layout needs 7"), (1, 6, "has patches of shape")])
def test_an_array_that_fitted_the_last_layout_is_checked_against_the_new_one(scene, lo, rows, problem):
    assert ask(scene, "max") == 1
    scene.water.set_layout(np.zeros(6), scene.lo + lo, scene.lo + 32, row=np.arange(rows - 6, rows))
    with pytest.raises(UsageError, match=problem):
        scene.water.array("level")


def test_the_audit_that_a_query_makes_finds_a_false_bound_before_the_query_uses_it(scene):
    level = scene.filled(1.0)
    level[4] = 7
    scene.water["level"] = lambda: level
    scene.water.set_bounds("level", high=np.ones(6))
    assert ask(scene, "max") == 7
    scene.water.set_bounds("level", high=np.full(6, 9.0))
    assert scene.water.audited_bounds("level", 1) is None

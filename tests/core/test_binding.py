"""Solvers that move on to new arrays."""

from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import Region, UsageError
from tests.core.scene import DOMAIN, Scene, field


def live(scene):
    return scene.water.live_part().fields["level"]


def add_one(mesh):
    mesh.handlers["add"].apply(mesh, field="level", value=1.0, region=Region.parse(DOMAIN))


@pytest.mark.parametrize("lent", [False, True])
def test_a_function_is_asked_for_the_array_by_frames_queries_and_commands(tmp_path, lent):
    scene, state = Scene(tmp_path), SimpleNamespace()
    scene.water["level"] = lambda: state.q
    for step in range(1, 5):
        state.q = scene.filled(step) if lent else np.full(scene.shape, float(step))
        assert scene.water.live_part().fields["level"] is scene.water["level"] is state.q
        assert (field(scene.publish(), "level") == step).all()
        add_one(scene.water)
        assert (state.q == step + 1).all() and (field(scene.publish(), "level") == step + 1).all()
    assert not scene.frames.problem()


def test_a_static_field_that_a_function_returns_is_copied_only_when_it_is_another_array(tmp_path):
    scene = Scene(tmp_path)
    aux = np.ones((2, *scene.shape))
    scene.water["bed"] = lambda: aux[0]
    first, second = (scene.advance().refs("water#0", ["bed"]) for _ in range(2))
    aux = aux * 2
    assert first == second and (field(scene.advance(), "bed") == 2).all()


def test_a_function_that_fails_in_mid_run_fails_queries_and_commands_but_not_the_run(tmp_path):
    scene = Scene(tmp_path)
    state = {"q": np.zeros(scene.shape)}
    scene.water["level"] = lambda: state["q"]
    scene.publish()
    old = state.pop("q")
    for use in (lambda: field(scene.publish(), "level"), lambda: live(scene), lambda: add_one(scene.water)):
        with pytest.raises(UsageError, match="function that failed: KeyError"):
            use()
    state["q"] = old
    assert not field(scene.publish(), "level").any() and not scene.frames.problem()


@pytest.mark.parametrize("quiet_steps", [0, 3])
@pytest.mark.parametrize("component", [False, True])
def test_an_array_that_the_solver_has_dropped_is_neither_read_nor_written(tmp_path, quiet_steps, component):
    scene = Scene(tmp_path)
    u = np.zeros((2, *scene.shape) if component else scene.shape)
    scene.water["level"] = u[0] if component else u
    for _ in range(quiet_steps):
        scene.publish()
    u = u + 1
    for use in (lambda: field(scene.publish(), "level"), lambda: live(scene), lambda: add_one(scene.water)):
        with pytest.raises(UsageError, match="let go of"):
            use()
    assert "let go of" in scene.frames.problem()
    scene.water["level"] = u[0] if component else u
    assert (field(scene.publish(), "level") == 1).all() and not scene.frames.problem()


def test_arrays_that_the_solver_never_meant_to_keep_are_not_taken_for_dropped(tmp_path):
    scene = Scene(tmp_path)
    wells = scene.points("wells", **dict.fromkeys("abcdef", "m"))
    wells.set_rows([1], [(1, 0.5)])

    def set_up():
        ones = np.ones(scene.shape)
        scene.water["level"] = ones

    wells["a"] = np.ones(1)
    wells["b"] = np.ones((1, 1))[0]
    for name in "cde":
        values = np.ones(1)
        wells[name] = values
    fetched = np.zeros(1)
    wells["f"] = fetched
    set_up()
    del fetched
    wells["f"][0] = 1
    for _ in range(3):
        frame = scene.publish()
        assert [frame.pieces("wells#0")[name].item() for name in "abcdef"] == [1] * 6
        assert field(frame, "level").all() and not scene.frames.problem()

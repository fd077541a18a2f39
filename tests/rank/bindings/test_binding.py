"""The solver says where each field is now, and whatever could go stale or lose a write is refused."""

import weakref
from collections import Counter
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

import livesteer
from livesteer import Field, Region, UsageError
from livesteer.model.entries import Command
from livesteer.rank.bindings.binding import Binding
from tests.frames.scene import DOMAIN, Scene, field
from tests.rank.bindings.solver_styles import STYLES
from tests.support.rank.publishing.last_step import Run

ADD = Command("water#0", "add", {"field": "level", "value": 5.0, "region": [0, 0, 1, 1]}, builtin=True, after_step=-1)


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


def wells_in(tmp_path, **fields):
    wells = Scene(tmp_path).points("wells", **fields)
    wells.set_rows([1], [(0, 0)])
    return wells


def receipt(run, number=0):
    return run.steering._writer.control.receipts.read(number, 1)


@pytest.mark.parametrize("style", STYLES)
def test_every_style_of_solver_gets_its_commands_and_is_shown_as_it_is(tmp_path, monkeypatch, style):
    run = Run(tmp_path, monkeypatch, first=[ADD] * 3)
    steering, solver = run.steering, style(run.steering)
    run.water["level"] = solver.present
    for step in range(1, 41):
        solver.advance()
        steering.agree(1.0)
        steering.apply(step, 0.0)
        solver.after_apply()
        steering.publish(step, 0.0)
        assert (np.asarray(run.water["level"][0]) == step + 5 * steering.index).all()
    solver.advance()
    step, shown = run.close()
    assert steering.index == 3 and (np.asarray(getattr(shown, "flat", shown)) == step + 15).all()


@pytest.mark.parametrize("kind", ["plain", "list", "lent", "shared"])
@pytest.mark.parametrize("earlier", [False, True])
def test_a_bare_array_is_refused_at_once_unless_its_field_is_static(tmp_path, kind, earlier):
    scene = Scene(tmp_path)
    plain = np.ones(scene.shape)
    given = {"plain": plain, "list": list(plain), "lent": scene.filled(1), "shared": scene.filled(1, True)}[kind]
    if earlier:
        scene.compute()
    with pytest.raises(UsageError, match=r"water\['level'\] = lambda: u"):
        scene.water["level"] = given
    scene.water["bed"] = given
    assert np.all(scene.water["bed"]) and ("level" in scene.water.bound) == earlier


ASSIGNED = {
    "array": lambda old: old + 1,
    "view": lambda old: (old.T + 1).T,
    "some new patches": lambda old: [old[0] + 1, *old[1:]],
    "function": lambda old: partial(np.add, old, 1),
}


@pytest.mark.parametrize("new", ASSIGNED)
@pytest.mark.parametrize("name", ["level", "bed"])
@pytest.mark.parametrize("role", ["apply", "check"])
def test_a_handlers_assignment_raises_and_changes_nothing(tmp_path, new, name, role):
    scene = Scene(tmp_path)
    water = scene.water
    scene.advance()
    before = water[name]

    def rain(target):
        target[name] = ASSIGNED[new](target[name])

    water.command(rain, check=rain)
    with pytest.raises(UsageError, match=rf"target.edit\('{name}'\)"):
        getattr(water.handlers["rain"], role)(water)
    assert water[name] is before and (abs(field(scene.publish(), name)) == 1).all()


def test_a_handler_that_writes_without_edit_is_told_so_before_anything_changes(tmp_path):
    scene = Scene(tmp_path)
    scene.advance()

    @scene.water.command
    def rain(target):
        target["level"] += 1

    with pytest.raises(UsageError, match=r"read-only.*target.edit"):
        scene.water.handlers["rain"].apply(scene.water)
    assert (scene.water["level"] == 1).all()


def test_a_handler_may_bind_an_object_that_it_declares(tmp_path):
    scene = Scene(tmp_path)

    @scene.water.command
    def drill(target):
        wells = scene.points("wells", flow="m3/s")
        wells.set_rows([1], [(0, 0)])
        wells["flow"] = partial(np.ones, 1)

    scene.water.handlers["drill"].apply(scene.water)
    assert scene.advance().pieces("wells#0")["flow"] == 1


@pytest.mark.parametrize("patches", [1, 6])
def test_a_solver_that_adds_to_a_field_in_place_keeps_its_function(tmp_path, patches):
    scene = Scene(tmp_path)
    water = scene.water
    water.set_layout([0] * patches, scene.lo[:patches], scene.lo[:patches] + 32)
    level, new = np.zeros((2, *scene.shape[patches == 1 :]))
    water["level"] = lambda: level
    for step in range(1, 5):
        new[...] = level
        level, new = new, level
        water["level"] += 1
        assert (level == step).all() and (field(scene.publish(), "level") == step).all()


@pytest.mark.parametrize("mover", ["handler", "reaction", "on_edit"])
def test_a_write_follows_a_solver_that_moves_to_another_array_in_the_middle_of_a_batch(tmp_path, monkeypatch, mover):
    def move(*_):
        state.u, old = state.u.copy(), state.u
        old.fill(-1)

    run = Run(tmp_path, monkeypatch, first=[ADD, Command("water#0", "move", {}, after_step=-1), ADD])
    state = SimpleNamespace(u=np.zeros((4, 4)))
    run.water["level"] = lambda: state.u
    run.water.command(lambda target: move() if mover == "handler" else None, name="move")
    if mover == "reaction":
        run.steering.react("applied", move)
    run.water.on_edit = move if mover == "on_edit" else None
    assert (run.close()[1] == 10).all() and (state.u == 10).all()


def test_functions_that_a_loop_makes_alike_are_refused(tmp_path):
    scene = Scene(tmp_path)
    q = {name: np.full(1, float(at)) for at, name in enumerate("abc")}
    wells, springs = (scene.points(name, a="m", b="m", c="m") for name in ("wells", "springs"))
    with pytest.raises(UsageError, match=r"wells\['b'\].*same array as wells\['a'\].*name=name"):
        for name in q:
            wells[name] = lambda: q[name]  # noqa: B023
    with pytest.raises(UsageError, match=r"springs\['c'\].*same array as wells\['c'\]"):
        for owner, name in ((wells, "c"), (springs, "b")):
            owner["c"] = lambda: q[name]  # noqa: B023


def test_functions_from_one_line_are_accepted_if_they_can_differ_or_are_one(tmp_path):
    wells = wells_in(tmp_path, a="m", b="m")
    q = {"a": np.zeros(1), "b": np.ones(1)}
    springs = livesteer.attach().points(
        "springs", domain=DOMAIN, fields={"a": Field("m", writable=True), "b": Field("m", writable=True)}
    )
    for name in q:
        wells[name] = lambda name=name: q[name]
        springs[name] = lambda array=q["b"]: array
    assert (wells["a"], wells["b"]) == (0, 1)
    for arrays in (q.values(), reversed(q.values())):
        for name, array in zip(q, arrays, strict=True):
            wells[name] = lambda array=array: array
    assert (wells["a"], wells["b"]) == (1, 0)
    for _ in range(2):
        wells["a"] = wells["b"] = lambda: q["b"]
    assert (wells["a"], wells["b"]) == (1, 1)


@pytest.mark.parametrize("write", ["builtin", "edit", "edit and look", "edit twice"])
def test_a_write_to_a_buffer_that_its_function_fills_afresh_fails(tmp_path, write):
    scene = Scene(tmp_path)
    water, (level, shown) = scene.water, np.zeros((2, *scene.shape))
    water["level"] = lambda: np.multiply(level, 2, out=shown)

    @water.command
    def rain(target):
        target.edit("level").fill(1)
        return {"edit": len, "edit and look": target.__getitem__, "edit twice": target.edit}[write]("level") is None

    water.command(lambda target: np.add(level, target["level"] + 1, out=level).size, name="own")
    for _ in range(2):
        water.handlers["own"].apply(water)
        with pytest.raises(UsageError, match="returns a copy"):
            add_one(water) if write == "builtin" else water.handlers["rain"].apply(water)


@pytest.mark.parametrize(
    ("convert", "why"),
    [(np.array, "returns a copy"), (lambda it: np.broadcast_to(it, it.shape), "read-only")],
)
def test_a_write_to_a_devices_array_is_rejected_and_never_lost(tmp_path, monkeypatch, convert, why):
    run, device = Run(tmp_path, monkeypatch, first=[ADD]), np.zeros((4, 4))
    run.water["level"] = lambda: convert(device)
    for step in range(1, 6):
        run.boundary(step)
    assert receipt(run).fate == "rejected" and why in receipt(run).error and not device.any()


def test_a_binding_of_another_kind_is_told_of_each_write(tmp_path, monkeypatch):
    class Device(Binding):
        memory = np.zeros((1, 4, 4))

        def read(self):
            return self.memory.copy()

        def begin_write(self, values, rows):
            return lambda: self.memory.__setitem__(rows, values[rows])

    run = Run(tmp_path, monkeypatch, first=[ADD, ADD])
    run.water.bind("level", Device())
    assert (run.close()[1] == 10).all() and (Device.memory == 10).all()


def test_a_function_is_asked_only_if_its_field_is_needed_and_then_once(tmp_path):
    scene, asked = Scene(tmp_path), Counter()
    arrays = {"level": np.zeros(scene.shape), "bed": np.zeros(scene.shape)}
    for name in arrays:
        scene.water[name] = lambda name=name: asked.update([name]) or arrays[name]
    with scene.publisher.bindings:
        assert live(scene) is live(scene) and asked == {"level": 1}
        scene.publish()
    assert asked == {"level": 1, "bed": 1}
    add_one(scene.water)
    asked.clear()
    with scene.publisher.bindings:
        for _ in range(10):
            add_one(scene.water)
    assert asked == {"level": 2}  # The second answer shows that the first was no copy.


def test_a_batch_of_writes_asks_three_times_in_all(tmp_path, monkeypatch):
    """The second answer shows that the first was no copy, and the third that the first write has lasted."""
    run, level, asked = Run(tmp_path, monkeypatch, last=[ADD] * 20), np.zeros((4, 4)), []
    run.water["level"] = lambda: asked.append(1) or level
    run.steering.apply(1, 0.0, last=True)
    assert (level == 100).all() and len(asked) == 3


def test_no_array_is_kept_alive_between_boundaries(tmp_path, monkeypatch):
    run, state = Run(tmp_path, monkeypatch, first=[ADD]), SimpleNamespace()
    run.water["level"] = lambda: state.u
    for step in range(1, 6):
        state.u = np.zeros((4, 4))
        run.boundary(step)
        gone = weakref.ref(state.u)
        del state.u
        assert gone() is None
    assert receipt(run).fate == "applied"


class Quantity(np.ndarray):
    """As unyt's arrays are. Astropy's attribute is `unit`."""


@pytest.mark.parametrize("attribute", ["units", "unit"])
@pytest.mark.parametrize("static", [False, True])
@pytest.mark.parametrize(
    ("carried", "declared", "fits"),
    [("cm", "m", False), ("m s", "ms", False), ("m", "m", True), ("m**3 / s", "m3/s", True), ("cm", "", True)],
)
def test_an_array_in_another_unit_is_refused(tmp_path, attribute, static, carried, declared, fits):
    def add():
        wells["depth"] = depth if static else lambda: depth
        wells.handlers["add"].apply(wells, field="depth", value=1.0, region=None, ids=np.array([1]))

    wells = wells_in(tmp_path, depth=Field(declared, static=static, writable=True))
    depth = np.full(1, 150.0).view(Quantity)
    setattr(depth, attribute, carried)
    if fits:
        add()
    else:
        with pytest.raises(UsageError, match=f"is in '{carried}', and is declared in '{declared}'"):
            add()
    assert depth[0] == 150 + fits

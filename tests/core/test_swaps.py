"""Solvers that take turns between arrays, and solvers that only look as if they did.

Each solver is a program in which every cell of the current array holds the step. `show(step)` is its boundary.
"""

import gc
import weakref
from collections import deque
from textwrap import dedent, indent
from types import SimpleNamespace

import numpy as np
import pytest

from livesteer import Region, UsageError
from livesteer.rank import places, swaps, turns
from tests.core.scene import DOMAIN, Scene, field

STEPS = 24
LOOP = "for step in range(1, STEPS + 1):"


class Slotted:
    __slots__ = ("h", "h_new")


class Hiding(type("Base", (), {"__slots__": ("_data",)})):
    """It is laid out as xarray's classes are, with slots that hide those of its base."""

    __slots__ = ("_data",)

    def __init__(self, array):
        self._data = array


class Dataset:
    def __init__(self, array):
        self._variables = {"depth": Hiding(array)}

    def __getitem__(self, name):
        return self._variables[name]._data


class Plain:
    def __getattr__(self, name):
        raise AssertionError("the solver's code was run")


def run(tmp_path, set_up, each_step, where="function", used=lambda step: True, lane="frames"):
    """What a client is told at each step that uses the field: "right", "stale" or "error"."""
    scene, seen = Scene(tmp_path, cells=4), {}

    def show(step):
        scene.step = step
        try:
            if used(step):
                part = scene.water.live_part() if lane == "live" else None
                level = part.fields["level"] if part else field(scene.publish(), "level")
                seen[step] = "right" if (np.asarray(getattr(level, "flat", level)) == step).all() else "stale"
        except UsageError as error:
            assert "water['level'] = lambda" in str(error)
            seen[step] = "error"
        if lane == "live" or not used(step):
            scene.water.touched()

    program = "\n".join([*set_up, LOOP, *[f"    {line}" for line in (*each_step, "show(step)")]])
    if where == "function":
        program = f"def main():\n{indent(program, '    ')}\nmain()"
    names = {"np": np, "deque": deque, "Space": SimpleNamespace, "Slotted": Slotted, "Plain": Plain, "STEPS": STEPS}
    names["Dataset"] = Dataset
    names |= {"water": scene.water, "scene": scene, "show": show, "new": lambda *more: np.zeros((*more, *scene.shape))}
    exec(dedent(program), names)
    return list(seen.values())


def pair(a, b, *first, bind="{}", make="new()"):
    """Binds `a`, and swaps it with `b` at each step."""
    set_up = [*first, f"{a}, {b} = {make}, {make}", f"water['level'] = {bind.format(a)}"]
    return set_up, [f"{b}[...] = {a} + 1", f"{a}, {b} = {b}, {a}"]


SWAP = pair("h", "h_new")[1]
SWAPPING = {
    "variables": pair("h", "h_new"),
    "attributes": pair("s.h", "s.h_new", "s = Plain()"),
    "deep attributes": pair("a.b['c'].h", "a.b['c'].g", "a = Space(b={'c': Space()})"),
    "slots": pair("s.h", "s.h_new", "s = Slotted()"),
    "items": pair("d['h']", "d['new']", "d = {}"),
    "list": pair("u[0]", "u[1]", "u = [0, 0]"),
    "shared": pair("h", "h_new", make="scene.filled(0.0, in_place=True)"),
    "foreign memory": pair("h", "h_new", make="np.ndarray(scene.shape, float, bytearray(768))"),
    "component": pair("q", "q_new", bind="{}[1]", make="new(3)"),
    "transposed": pair("q", "q_new", bind="{}.T", make="new().T.copy()"),
    "views of one array": (["u = new(2)", "h, h_new = u", "water['level'] = h"], SWAP),
    "interleaved": (["u = np.zeros((6, 4, 4, 2))", "h, h_new = u[..., 0], u[..., 1]", "water['level'] = h"], SWAP),
    "with aliases": (["both = [new(), new()]", "first = h = both[0]", "h_new = both[1]", "water['level'] = h"], SWAP),
    "made later": (["h = new()", "water['level'] = h", "h_new = new()"], SWAP),
    "assigned first": (["h = water['level'] = new()", "h_new = new()"], SWAP),
    "assigned last": (["water['level'] = h = new()", "h_new = new()"], SWAP),
    "bound twice": (["water['level'] = new()", "h, h_new = new(), new()", "water['level'] = h"], SWAP),
    "filled through the mesh": ([*pair("h", "h_new")[0], "water['level'][...] = 0"], SWAP),
    "by a helper": (["def bind(a):", "    water['level'] = a", "h, h_new = new(), new()", "bind(h)"], SWAP),
    "in a loop": (
        [
            "wells = scene.points('wells', a='m', b='m')",
            "h, h_new = new(), new()",
            "fields = [(wells, 'a', np.zeros(0)), (water, 'level', h), (wells, 'b', np.zeros(0))]",
            "while fields:",
            "    owner, name, array = fields.pop()",
            "    owner[name] = array",
        ],
        SWAP,
    ),
    "by a set-up function": (
        ["def make():", "    h = new()", "    water['level'] = h", "    return h, new()", "h, h_new = make()"],
        SWAP,
    ),
    "by a constructor": (
        [
            "class Model:",
            "    def __init__(self):",
            *indent("\n".join(pair("self.h", "self.g")[0]), " " * 8).split("\n"),
            "m = Model()",
        ],
        pair("m.h", "m.g")[1],
    ),
    "in a closure": (
        [
            "def make():",
            *[f"    {line}" for line in pair("h", "h_new")[0]],
            "    def advance():",
            *[f"        {line}" for line in ("nonlocal h, h_new", *SWAP)],
            "    return advance",
            "advance = make()",
        ],
        ["advance()"],
    ),
    "states": (
        ["old, nxt = Space(h=new()), Space(h=new())", "water['level'] = old.h"],
        ["nxt.h[...] = step", "old, nxt = nxt, old"],
    ),
    "ring of three": (
        ["old, h, nxt = new(), new(), new()", "water['level'] = h"],
        ["nxt[...] = step", "h *= 0.5", "old, h, nxt = h, nxt, old"],
    ),
    "deque": (["u = deque(new(4))", "water['level'] = u[0]"], ["u.rotate()", "u[0][...] = step"]),
    "picked": (["u = [new(), new()]", "h = u[0]", "water['level'] = h"], ["h = u[step % 2]", "h[...] = step"]),
    "new arrays, and the first is kept": (["first = h = new()", "water['level'] = h"], ["h = h + 1"]),
    "a wider type, and the first is kept": (["first = h = new()", "water['level'] = h"], ["h = h + 1j"]),
    "behind private names, and the first is kept": (
        ["s = Dataset(new())", "water['level'] = s['depth']", "first = s"],
        ["s = Dataset(s['depth'] + 1)"],
    ),
    "lists of patches": (
        ["h, h_new = list(new()), list(new())", "water['level'] = h"],
        ["for patch in h_new: patch[...] = step", SWAP[1]],
    ),
    "in each patch": (
        ["patches = [Space(h=a, g=b) for a, b in zip(*new(2))]", "water['level'] = [it.h for it in patches]"],
        ["for p in patches: p.g[...], p.h, p.g = step, p.g, p.h"],
    ),
}


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("solver", SWAPPING)
def test_a_solver_that_swaps_gives_an_error_from_its_first_step(tmp_path, solver, where):
    assert run(tmp_path, *SWAPPING[solver], where) == ["error"] * STEPS


@pytest.mark.parametrize("lane", ["frames", "live"])
@pytest.mark.parametrize("parity", [0, 1])
@pytest.mark.parametrize("solver", ["variables", "by a constructor", "ring of three"])
def test_it_does_so_whenever_clients_begin_to_look(tmp_path, solver, parity, lane):
    seen = run(tmp_path, *SWAPPING[solver], used=lambda step: step > 14 and step % 2 == parity, lane=lane)
    assert seen == ["error"] * 5


def test_a_solver_that_begins_to_swap_in_mid_run_is_never_stale(tmp_path):
    each_step = ["if step > 14: h, h_new = h_new, h", "h[...] = step"]
    assert run(tmp_path, pair("h", "h_new")[0], each_step) == ["right"] * 14 + ["error"] * 10


def test_a_solver_that_binds_only_when_it_regrids_is_right_only_then(tmp_path):
    regrid = "if not step % 6: h, h_new = h.copy(), new(); water['level'] = h"
    assert run(tmp_path, pair("h", "h_new")[0], [*SWAP, regrid]) == (["error"] * 5 + ["right"]) * 4


IN_TURNS = {
    "list": (["u = [new(), new()]", "water['level'] = u[0]"], ["u[step % 2][...] = step"]),
    "first axis": (["u = new(2)", "water['level'] = u[0]"], ["u[step % 2] = step"]),
    "last axis": (["u = np.zeros((6, 4, 4, 2))", "water['level'] = u[..., 0]"], ["u[..., step % 2] = step"]),
    "with variables": (["q = new(2, 3)", "water['level'] = q[0, 1]"], ["q[step % 2] = step"]),
    "interior": (["u = np.zeros((2, 6, 6, 6))", "water['level'] = u[0, :, 1:-1, 1:-1]"], ["u[step % 2] = step"]),
    "components in a list": (["u = [new(3), new(3)]", "water['level'] = u[0][1]"], ["u[step % 2][...] = step"]),
    "three": (["u = new(3)", "water['level'] = u[0]"], ["u[step % 3] = step"]),
    "other names": (["a, b = new(), new()", "water['level'] = a", "h, h_new = a, b"], SWAP),
    "renamed": (["def make():", "    a = water['level'] = new()", "    return a, new()", "h, h_new = make()"], SWAP),
    "fetched at each step": (pair("h", "h_new")[0], [*SWAP, "water['level'].max()"]),
}


@pytest.mark.parametrize("solver", IN_TURNS)
def test_turns_that_no_name_shows_at_once_are_found_within_five_steps(tmp_path, solver):
    assert run(tmp_path, *IN_TURNS[solver])[5:] == ["error"] * (STEPS - 5)


@pytest.mark.parametrize("rest", [2, 3, 9])
def test_turns_are_found_after_a_rest(tmp_path, rest):
    seen = run(tmp_path, IN_TURNS["list"][0], [f"u[step % 2][...] = step * (step > {rest})"])
    assert seen[rest + 9 :] == ["error"] * (STEPS - rest - 9)


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("first", [[], ["water['level'] = h"]])
@pytest.mark.parametrize(
    "each_step", [[SWAP[0], "water['level'] = h", SWAP[1]], ["water['level'] = h", "h = h + 1"]], ids=["swap", "new"]
)
def test_a_solver_that_binds_before_it_moves_on_is_found_within_three_steps(tmp_path, where, first, each_step):
    assert run(tmp_path, ["h, h_new = new(), new()", *first], each_step, where)[3:] == ["error"] * (STEPS - 3)


BOUND = pair("h", "h_new")[0]
RIGHT = {
    "in place": (BOUND, ["h += 1"]),
    "copied back": (BOUND, ["h_new[...] = h + 1", "h[...] = h_new"]),
    "swapped twice": (BOUND, ["h_new[...] = h + 0.5", SWAP[1], "h_new[...] = h + 0.5", SWAP[1]]),
    "bound after the swap": (BOUND, [*SWAP, "water['level'] = h"]),
    "bound before the swap": (BOUND, [SWAP[0], "water['level'] = h_new", SWAP[1]]),
    "first bound before the swap": (BOUND[:1], [SWAP[0], "water['level'] = h_new", SWAP[1]]),
    "a function": ([BOUND[0], "water['level'] = lambda: h"], SWAP),
    "a function later": ([*BOUND, "water['level'] = lambda: h"], SWAP),
    "an alias that moves on": (["old = h = new()", "water['level'] = h"], ["old = h.copy()", "h += 1"]),
    "an alias that alternates": (
        ["it = h = new()", "g = new()", "water['level'] = h"],
        ["it = (h, g)[step % 2]", "h += 1"],
    ),
    "an alias of its owner": (
        ["it, other = owners = [Space(data=new()), Space(data=new())]", "water['level'] = owners[0].data"],
        ["it = owners[step % 2]", "owners[0].data += 1"],
    ),
    "scratch arrays that swap": ([*BOUND, "a, b = new(), new()"], ["a, b = b, a", "a += 1", "h += 1"]),
    "components": (["q = new(2)", "water['level'] = q[0]"], ["q[0] += 1", "q[1] += step % 2"]),
    "a new view": (["q = new(3)", "h = q[0]", "water['level'] = h"], ["h = q[0]", "h += 1"]),
    "a variable of another shape": (["h = keep = new()", "water['level'] = h"], ["h = np.zeros(3)", "keep += 1"]),
    "fetched": (["water['level'] = new()"], ["h = water['level']", "h += 1", "if step % 2: h = h * 2"]),
    "one variable for each field": (
        [
            "wells, kept = scene.points('wells', a='m', b='m'), []",
            "wells.set_rows(range(6), np.zeros((6, 2)))",
            "for owner, name in (wells, 'a'), (wells, 'b'), (water, 'level'):",
            "    array = new()",
            "    owner[name] = array",
            "    kept.append(array)",
        ],
        ["for array in kept[::-1]: array += 1"],
    ),
    "returned with another": (
        ["def make():", "    h, g = new(), new()", "    water['level'] = h", "    return g, h", "g, h = make()"],
        ["h += 1"],
    ),
    "stored after it is bound": (
        [
            "class Model:",
            "    def __init__(self):",
            "        water['level'], other = self.h, self.g = new(), new()",
            "m = Model()",
        ],
        ["m.h += 1"],
    ),
    "called something else as it is made": (
        ["def make():", "    h = water['level'] = new()", "    return h", "level, h = make(), new()"],
        ["level += 1"],
    ),
    "a set-up loop's variable that is used again": (
        ["q = {'level': new(), 'age': new()}", "for name, c in q.items():", "    if name == 'level': water[name] = c"],
        ["for name, c in q.items(): c += 1 + (name == 'age')"],
    ),
    "regrids": (BOUND, ["h += 1", "if not step % 3: h, h_new = h.copy(), h; water['level'] = h"]),
    "a lent array that is edited": (
        ["h = water['level'] = scene.filled(0.0)"],
        ["water.edit('level')[...] = step"],
    ),
}


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("solver", RIGHT)
def test_a_solver_that_is_right_raises_no_alarm(tmp_path, solver, where):
    assert run(tmp_path, *RIGHT[solver], where) == ["right"] * STEPS


def test_a_variable_that_only_shares_a_name_is_excused_after_a_step(tmp_path):
    set_up = ["def make():", "    h = water['level'] = new()", "    return h", "dye, h = make(), new()"]
    assert "error" not in run(tmp_path, set_up, ["h += 1"])[2:]


MAKE = ["def make():", "    h = new()", "    water['level'] = h", "    return h"]
MODEL = ["class Model:", "    def __init__(self):", "        self.h = new()", "        water['level'] = self.h"]
DROPPING = {
    "returned": ([*MAKE, "h = make()"], ["h = h + 1"]),
    "renamed": ([*MAKE, "state = make()"], ["state = state + 1"]),
    "replaced once": ([*MAKE, "h = make()"], ["if step == 1: h = h.copy()", "h += 1"]),
    "by a constructor": ([*MODEL, "m = Model()"], ["m.h = m.h + 1"]),
}


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("solver", DROPPING)
def test_an_array_that_the_first_step_drops_is_found_within_two_steps(tmp_path, solver, where):
    assert run(tmp_path, *DROPPING[solver], where)[2:] == ["error"] * (STEPS - 2)


@pytest.mark.parametrize(("kept", "name"), [("h.copy()", "h"), ("h + 1", "state"), ("new()", "state")])
def test_a_constant_that_a_set_up_function_leaves_behind_raises_no_alarm(tmp_path, kept, name):
    each_step = ["state = state + 1" if name == "state" else "pass"]
    assert "error" not in run(tmp_path, [*MAKE[:3], f"    return {kept}", f"{name} = make()"], each_step)


def test_a_solver_that_binds_only_when_it_is_looked_at_raises_no_alarm_and_is_never_read(tmp_path, monkeypatch):
    monkeypatch.setattr(turns, "digest", None)
    each_step = [*SWAP, "if step % 5 == 1: water['level'] = h", "assert step < 12 or not water.swaps"]
    assert run(tmp_path, BOUND, each_step, used=lambda step: step % 5 == 1) == ["right"] * 5


def test_a_variable_that_is_reused_is_excused_once_the_array_is_seen_to_change(tmp_path):
    seen = run(tmp_path, ["h = out = new()", "water['level'] = h"], ["h = h + 1", "out[...] = h"])
    assert seen[3:] == ["right"] * (STEPS - 3) and "stale" not in seen


@pytest.mark.parametrize("use", ["stock", "edit", "fetch"])
def test_no_command_writes_to_an_array_that_was_swapped_and_a_new_binding_mends_it(tmp_path, use):
    scene = Scene(tmp_path, cells=4)
    water, h, h_new = scene.water, np.zeros(scene.shape), np.zeros(scene.shape)
    water.command(lambda target: target.edit("level").fill(1), name="edit")
    water.command(lambda target: target["level"].fill(1), name="fetch")
    arguments = {"field": "level", "value": 1.0, "region": Region.parse(DOMAIN)} if use == "stock" else {}
    apply = water.handlers["add" if use == "stock" else use].apply
    water["level"] = h
    for _ in range(3):
        h, h_new = h_new, h
        with pytest.raises(UsageError, match="was in `h`"):
            apply(water, **arguments)
        scene.publish()
    assert not h.any() and not h_new.any() and "was in `h`" in scene.frames.problem()
    water["level"] = lambda: h
    apply(water, **arguments)
    assert h.all() and field(scene.publish(), "level").all() and not scene.frames.problem()


def test_watching_keeps_nothing_of_the_solvers_alive(tmp_path):
    scene = Scene(tmp_path, cells=4)
    state = SimpleNamespace(h=np.zeros(scene.shape), spare=np.zeros(scene.shape))
    scratch = np.zeros(scene.shape)
    scene.water["level"] = state.h
    scene.publish()
    held = [weakref.ref(it) for it in (state.h, state.spare, scratch)]
    gc.disable()
    try:
        del state, scratch
        scene.water["level"] = np.zeros(scene.shape)
        assert [it() for it in held] == [None] * 3
    finally:
        gc.enable()


@pytest.mark.parametrize("solver", ["in place", "bound after the swap", "components"])
def test_a_steady_solver_is_neither_searched_nor_read_again(tmp_path, monkeypatch, solver):
    set_up, each_step = RIGHT[solver]
    forbid = "if step == 11: scene.water.forbid()"

    def forbidden():
        monkeypatch.setattr(turns, "digest", None)
        monkeypatch.setattr(swaps.Swaps, "_judge", None)

    monkeypatch.setattr("livesteer.rank.objects.Mesh.forbid", staticmethod(forbidden), raising=False)
    assert run(tmp_path, set_up, [*each_step, forbid]) == ["right"] * STEPS


@pytest.fixture
def compiled(monkeypatch):
    monkeypatch.setattr(places, "_solver_frames", list)


@pytest.mark.parametrize("every", [1, 2, 3, STEPS + 1])
def test_a_compiled_solver_whose_array_changes_at_every_other_step_is_refused_unless_it_binds(
    tmp_path, compiled, every
):
    scene = Scene(tmp_path, cells=4)
    h = scene.water["level"] = np.zeros(scene.shape)
    for step in range(1, STEPS + 1):
        h[3, 2, 1] += not step % every
        if every == 2 and step > 9:
            with pytest.raises(UsageError, match="every other step"):
                scene.water.handlers["set"].apply(scene.water, field="level", value=1.0, region=Region.parse(DOMAIN))
            with pytest.raises(UsageError, match="every other step"):
                field(scene.publish(), "level")
        else:
            assert field(scene.publish(), "level").sum() == step // every
    assert ("every other step" in scene.frames.problem()) == (every == 2)
    for _ in range(3):
        scene.water["level"] = h
        assert field(scene.publish(), "level").sum() == STEPS // every and not scene.frames.problem()


@pytest.mark.parametrize("rest", [3, 20, 200])
@pytest.mark.parametrize("listed", [False, True])
def test_a_compiled_solver_that_swaps_is_found_after_a_rest_and_through_regrids(tmp_path, compiled, rest, listed):
    scene = Scene(tmp_path, cells=4)
    h, h_new = np.zeros((2, *scene.shape))
    for step in range(rest + rest // 4 + 30):
        h_new[5] = h[5] + (step > rest)
        h, h_new = h_new, h
        if step in (0, 2, rest):
            scene.water.unbind("level")
            scene.water["level"] = list(h) if listed else h
        frame = scene.publish()
    with pytest.raises(UsageError, match="every other step"):
        field(frame, "level")


def test_commands_at_every_other_step_are_not_taken_for_a_compiled_solvers_swaps(tmp_path, compiled):
    scene = Scene(tmp_path, cells=4)
    scene.water["level"] = np.zeros(scene.shape)
    for step in range(60):
        if step % 2:
            scene.water.handlers["add"].apply(scene.water, field="level", value=1.0, region=Region.parse(DOMAIN))
        assert (field(scene.publish(), "level") == (step + 1) // 2).all()


@pytest.mark.parametrize("in_python", [False, True])
def test_no_array_is_read_at_a_boundary_that_is_not_looking(tmp_path, monkeypatch, in_python):
    if not in_python:
        monkeypatch.setattr(places, "_solver_frames", list)
    monkeypatch.setattr(turns, "digest", None)
    scene = Scene(tmp_path, cells=4)
    u = np.zeros((2, *scene.shape))
    scene.water["level"] = u[0]
    for _ in range(STEPS):
        scene.water.touched(readable=False)


def test_a_bound_array_can_be_resized_in_place(tmp_path):
    scene = Scene(tmp_path)
    scene.compute()
    dust, mass = scene.points("dust", mass="kg"), np.ones(5)
    for count in range(5, 9):
        mass.resize(count, refcheck=False)
        dust.set_rows(range(count), np.zeros((count, 2)))
        dust["mass"] = mass
        for _ in range(3):
            assert scene.publish().pieces("dust#0")["mass"].sum() == 5


def test_two_fields_that_are_written_in_turns_raise_no_alarm(tmp_path):
    scene = Scene(tmp_path, cells=4)
    scene.compute()
    wells, velocity = scene.points("wells", u="m/s", v="m/s"), np.zeros((2, 6))
    wells.set_rows(range(6), np.zeros((6, 2)))
    wells["u"], wells["v"] = velocity
    for step in range(STEPS):
        velocity[step % 2] += 1
        pieces = scene.publish().pieces("wells#0")
        assert pieces["u"][0] + pieces["v"][0] == step + 1


def test_swaps_are_found_where_the_first_patch_is_fine_and_takes_two_steps_in_each(tmp_path):
    scene = Scene(tmp_path, cells=4, levels=2)
    scene.water.set_layout([1, 0], [(0, 0), (4, 0)], [(4, 4), (8, 4)])
    patches = [SimpleNamespace(h=np.zeros((4, 4)), new=np.zeros((4, 4))) for _ in range(2)]
    scene.water["level"] = [it.h for it in patches]
    for _ in range(3):
        patches[1].h, patches[1].new = patches[1].new, patches[1].h
        with pytest.raises(UsageError, match="swapped it"):
            field(scene.publish(), "level")


@pytest.mark.parametrize("array", ["new()", "np.zeros((0, 4, 4))"])
def test_binding_arrays_that_no_place_holds_leads_to_few_and_short_searches(tmp_path, monkeypatch, array):
    visits = []
    monkeypatch.setattr(places.Solver, "find", lambda self, wanted, most, *_: visits.append(most) or [])
    each_step = [f"if step % 2: water['level'] = {array}", "for _ in range(20): show(step)"]
    run(tmp_path, ["water['level'] = new()"], each_step, used=lambda step: False)
    assert sum(visits) < 11_000


@pytest.mark.xfail(strict=True, reason="bug 64: the evidence takes seven steps")
def test_a_compiled_solver_that_swaps_is_never_stale(tmp_path, compiled):
    assert "stale" not in run(tmp_path, *pair("h", "h_new"))


@pytest.mark.xfail(strict=True, reason="bug 66: it looks like a solver with a scratch array")
def test_turns_are_found_in_a_scheme_that_writes_to_both_arrays(tmp_path):
    each_step = ["u[step % 2][...] = step", "u[1 - step % 2] *= 0.5"]
    assert "stale" not in run(tmp_path, IN_TURNS["list"][0], each_step)[12:]


@pytest.mark.xfail(strict=True, reason="bug 68: it looks like a solver that has moved its state elsewhere")
def test_a_constant_whose_variable_is_deleted_raises_no_alarm(tmp_path):
    assert "error" not in run(tmp_path, ["h = new()", "water['level'] = h", "del h"], ["pass"])


@pytest.mark.parametrize("where", ["function", "module"])
def test_a_deleted_variable_is_no_mistake_in_a_solver_that_fetches_the_array_later(tmp_path, where):
    set_up, each_step = ["h = new()", "water['level'] = h", "del h"], ["if step == 9: water['level'].sum()"]
    assert "error" not in run(tmp_path, set_up, each_step, where)


@pytest.mark.parametrize("moved", ["state = {'level': h + 0}; del h", "h = h + 0; state = {'level': h}"])
def test_it_is_one_if_the_state_has_moved_elsewhere(tmp_path, moved):
    assert set(run(tmp_path, ["h = new()", "water['level'] = h", moved], ["state['level'][...] = step"])) == {"error"}


ALIAS = ["state = Space(h=new())", "h = water['level'] = state.h"]


@pytest.mark.parametrize("every", [2, 5, 15])
def test_a_variable_that_holds_a_temporary_at_some_steps_is_doubted_only_at_the_first(tmp_path, every):
    each_step = ["h = state.h", "h[...] = step", f"if step % {every} == 0: h = h.astype('f4')"]
    told = run(tmp_path, ALIAS, each_step)
    assert told[: every - 1] + told[every:] == ["right"] * (STEPS - 1)


@pytest.mark.parametrize("copied", [False, True])
@pytest.mark.parametrize(("rest", "known"), [(14, 20), (100, 130)])
def test_a_model_that_leaves_its_rest_shows_whether_it_copies_its_state_back(
    tmp_path, monkeypatch, copied, rest, known
):
    monkeypatch.setitem(globals(), "STEPS", rest + 40)
    told = run(tmp_path, ALIAS, [f"h = new() + step * (step > {rest})", *["state.h[...] = h"] * copied])
    assert set(told[known:]) == {"right" if copied else "error"} and set(told) <= {"right", "error"}


@pytest.mark.parametrize("where", ["function", "module"])
@pytest.mark.parametrize("parity", [0, 1])
def test_a_temporary_that_holds_the_state_at_every_other_step_is_found(tmp_path, where, parity):
    each_step = [f"if step % 2 == {parity}: h = h + 1", "else: state.h[...] = h + 1; h = state.h"]
    assert run(tmp_path, ALIAS, each_step, where)[8:] == ["error"] * (STEPS - 8)


@pytest.mark.parametrize("every", [3, 4, 10])
def test_a_field_with_a_longer_step_is_seldom_read(tmp_path, compiled, monkeypatch, every):
    scene, reads, digest = Scene(tmp_path, cells=4), [], turns.digest
    monkeypatch.setattr(turns, "digest", lambda *given: reads.append(step) or digest(*given))
    h = scene.water["level"] = np.zeros(scene.shape)
    for step in range(1, 1000):
        h += not step % every
        scene.water.touched()
    assert sum([it > 10 for it in reads]) < 35


def test_a_copy_for_output_between_a_fields_steps_is_no_twin(tmp_path):
    each_step = ["h = state.h", "if step % 2: h = h.astype('f4')", "else: h[...] = step"]
    assert "error" not in run(tmp_path, ALIAS, each_step)[1:]

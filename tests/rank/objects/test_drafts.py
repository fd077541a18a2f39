"""With a setter, each write of a handler reaches the solver, or the command fails."""

import pickle
from functools import partial

import numpy as np
import pytest

from livesteer import Field
from tests.commands.ranks import Ranks
from tests.support import unmet


def run(*moves):
    q = {"age": np.array([5.0, 5.0, 5.0]), "ids": [0, 1, 2], "edits": []}

    def declare(steering, rank):
        floats = steering.points("floats", domain=(0, 0, 9, 9), fields={"age": "s"}, ids=True)
        floats.set_rows(q["ids"], np.ones((3, 2)))
        floats["age"] = lambda: q["age"], lambda new: q.update(age=new)
        floats.command(lambda target: [it(target, q) for it in moves] and None, name="go")
        return floats

    return Ranks(declare).run("go"), q["age"].tolist()


def edit(target, q):
    q["edits"].append(target.edit("age"))
    q["edits"][-1][1] += 1


def write_through_first_edit(target, q):
    q["edits"][0][1] += 10


def move(target, q):
    target.set_rows(q["ids"], np.full((len(q["ids"]), 2), 2.0))


def change_another(target, q):
    q["age"] = q["age"] + np.array([0, 0, 2])


def double(target, q):
    q["age"] = q["age"] * 2


def double_through_the_target(target, q):
    q["age"] = target["age"] * 2


def rotate(target, q):
    q.update(age=np.roll(q["age"], 1), ids=[2, 0, 1])


def grow(target, q):
    q.update(age=np.append(q["age"], 0), ids=[0, 1, 2, 3])


@pytest.mark.parametrize(
    ("moves", "ages"),
    [
        ((edit, move), [5, 6, 5]),
        ((edit, change_another), [5, 6, 7]),
        ((edit, change_another, move), [5, 6, 7]),
        ((edit, edit, write_through_first_edit), [5, 17, 5]),
        ((edit, double_through_the_target, edit), [10, 13, 10]),
        ((grow, move, edit), [5, 6, 5, 0]),
    ],
)
def test_every_write_arrives(moves, ages):
    result, found = run(*moves)
    assert (result.fate, found) == ("applied", ages)


@pytest.mark.parametrize("moves", [(double,), (rotate, move), (move, rotate, move), (grow, move)])
def test_an_edit_that_the_handlers_own_array_lacks_is_not_placed_by_a_guess(moves):
    result, _ = run(edit, *moves)
    assert result.fate == "failed" and "call edit last" in result.error


@pytest.mark.parametrize("rows", [None, 1, [1], (1, 2), [-2, 7], slice(1, 2), np.array([False, True, False])])
def test_an_edit_is_put_back_through_the_setter_however_it_names_its_rows(rows):
    def stumble(target, q):
        target.edit("age", rows)[1] = 0
        raise ValueError

    result, found = run(stumble)
    assert (result.fate, result.changed, found) == ("failed", (), [5, 5, 5])


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 700: a bare write leaves no trace")


@pytest.mark.parametrize(
    "write",
    [
        lambda ages: ages.__setitem__(0, 5),
        lambda ages: ages[::-1].__setitem__([2], 5),
        lambda ages: ages.__setitem__(np.arange(3) < ages - 4, 5),
        lambda ages: ages[:1].fill(5),
        pytest.param(lambda ages: memoryview(ages).__setitem__(0, 5.0), marks=UNSEEN),
    ],
)
def test_an_edit_to_the_old_value_of_a_cell_that_the_handler_has_changed_is_not_dropped(write):
    def push(target, q):
        ages = target.edit("age")
        double(target, q)
        write(ages)

    result, found = run(push)
    assert "call edit last" in result.error or found == [5, 10, 10]


def test_a_handler_may_make_its_own_array_from_an_edit_that_it_leaves_alone():
    def renew(target, q):
        ages = target.edit("age")
        assert type(ages * 2) is np.ndarray and type(ages.sum()) is np.float64
        q["age"] = ages.copy()
        q["age"][0] = 1

    result, found = run(renew)
    assert (result.fate, found) == ("applied", [1, 5, 5])


@pytest.mark.parametrize("has_setter", [True, False])
@pytest.mark.parametrize("is_listed", [True, False])
def test_an_array_that_is_made_from_an_edit_is_a_field_like_any_other(has_setter, is_listed):
    q = {"h": np.ones((1, 1, 2)), "rain": np.ones((1, 1, 2))}

    def declare(steering, rank):
        sea = steering.mesh("sea", domain=(0, 0, 2, 1), cells=(2, 1), fields={"h": "m", "rain": Field(writable=True)})
        sea.set_layout(0, (0, 0), (2, 1))
        rain = lambda: list(q["rain"]) if is_listed else q["rain"], lambda new: q.update(rain=new)
        sea["h"] = lambda: q["h"], lambda new: q.update(h=new)
        sea["rain"] = rain if has_setter else rain[0]
        sea.command(lambda target: q.update(rain=np.zeros_like(target.edit("h"))), name="dry")
        return sea

    ranks = Ranks(declare)
    ranks.run("dry")
    assert b"livesteer" not in pickle.dumps(q)
    assert ranks.run("add", field="rain", value=3).fate == "applied" and np.ravel(q["rain"]).tolist() == [3, 3]


def test_a_rank_with_no_patches_may_edit_its_empty_list():
    def declare(steering, rank):
        sea = steering.mesh("sea", domain=(0, 0, 1, 1), cells=(1, 1), fields={"u": ""})
        sea["u"] = list, lambda new: None
        sea.command(lambda target: len(target.edit("u")), name="count")
        return sea

    assert Ranks(declare).run("count").fate == "applied"


GETTERS = {
    "own": lambda q: q["age"],
    "new copy": lambda q: q["age"].copy(),
    "refilled": lambda q: np.copyto(q["host"], q["age"]) or q["host"],
    "kept": lambda q: q["host"],
}


def react(getter, *moves, has_setter=True):
    q = {"age": np.full(3, 5.0), "host": np.full(3, 5.0), "ids": [0, 1, 2], "edits": []}
    q["set"] = lambda new: q.update(age=new.copy()) or np.copyto(q["host"], new)

    def declare(steering, rank):
        floats = steering.points("floats", domain=(0, 0, 9, 9), fields={"age": "s"}, ids=True)
        floats.set_rows(q["ids"], np.ones((3, 2)))
        get = partial(GETTERS[getter], q)
        floats["age"] = (get, q["set"]) if has_setter else get
        floats.command(lambda target: None, name="go", effects=("aged",))
        steering.react("aged", lambda: [it(floats, q) for it in moves])
        return floats

    ranks = Ranks(declare)
    assert ranks.run("go").fate == "applied"
    return q["age"].tolist()


def look(target, q):
    target["age"]


def announce(target, q):
    target.edit("age")


def store(target, q):
    q["set"](q["edits"][-1])


LOST = unmet("bug 1268: a sound solver makes the same calls")
ARRIVING = [
    ((edit,), [5, 6, 5]),
    ((edit, edit, write_through_first_edit), [5, 17, 5]),
    ((edit, look, write_through_first_edit), [5, 16, 5]),
    ((edit, look, edit, look), [5, 7, 5]),
    ((edit, move), [5, 6, 5]),
    ((edit, double), [10, 12, 10]),
]


@pytest.mark.parametrize("getter", ["own", pytest.param("new copy", marks=LOST)])
@pytest.mark.parametrize(("moves", "ages"), ARRIVING)
def test_every_write_of_a_reaction_arrives(getter, moves, ages):
    assert react(getter, *moves) == ages


@LOST
@pytest.mark.parametrize("getter", ["refilled", "kept"])
def test_a_reactions_edit_of_a_buffer_arrives(getter):
    assert react(getter, edit) == [5, 6, 5]


@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_still_edits_the_solvers_own_array_in_place(has_setter):
    assert react("own", edit, double, has_setter=has_setter) == [10, 12, 10]
    assert react("own", edit, grow, move, has_setter=has_setter) == [5, 6, 5, 0]


@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_may_make_its_own_array_from_its_edit(has_setter):
    assert react("new copy", edit, store, has_setter=has_setter) == [5, 6, 5]
    assert react("new copy", edit, store, double, has_setter=has_setter) == [10, 12, 10]
    assert react("new copy", edit, store, grow, move, has_setter=has_setter) == [5, 6, 5, 0]
    assert react("new copy", edit, store, rotate, move, has_setter=has_setter) == [5, 5, 6]


@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_that_clamps_its_edit_back_is_not_overruled(has_setter):
    def clamp(target, q):
        q["age"] = np.minimum(q["age"], 5)

    assert react("new copy", edit, store, clamp, has_setter=has_setter) == [5, 5, 5]


@pytest.mark.parametrize("getter", ["own", "new copy"])
@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_may_announce_a_change_of_its_own_array(getter, has_setter):
    assert react(getter, announce, double, look, double, has_setter=has_setter) == [20, 20, 20]


def test_a_reaction_that_edits_the_solvers_own_array_calls_no_setter():
    def spoil_the_setter(target, q):
        q["host"] = None

    assert react("own", spoil_the_setter, edit) == [5, 6, 5]


def test_a_reaction_that_fills_the_buffer_itself_is_not_overruled():
    def fill_and_halve(target, q):
        q["age"] = GETTERS["refilled"](q) / 2

    assert react("refilled", announce, double, fill_and_halve) == [5, 5, 5]

"""With a setter, each write of a handler or a reaction reaches the solver, or its command fails."""

import pickle
from contextlib import nullcontext
from functools import partial

import numpy as np
import pytest

from livesteer import Field, UsageError
from livesteer.model.entries import FORMAT
from tests.commands.ranks import Ranks
from tests.support import unmet


def run(*moves, rules=FORMAT):
    q = {"age": np.array([5.0, 5.0, 5.0]), "ids": [0, 1, 2], "edits": []}

    def declare(steering, rank):
        floats = steering.points("floats", domain=(0, 0, 9, 9), fields={"age": "s"}, ids=True)
        floats.set_rows(q["ids"], np.ones((3, 2)))
        floats["age"] = lambda: q["age"], lambda new: q.update(age=new)
        floats.command(lambda target: [it(target, q) for it in moves] and None, name="go")
        return floats

    ranks = Ranks(declare)
    return ranks.apply(ranks.command("go"), rules=rules), q["age"].tolist()


def edit(target, q):
    q["edits"].append(target.edit("age"))
    q["edits"][-1][1] += 1


def block(target, q):
    with target.editing("age") as ages:
        ages[1] += 1


def look(target, q):
    target["age"]


def announce(target, q):
    q["edits"].append(target.edit("age"))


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


def assign_the_old_value(target, q):
    q["edits"][0][::-1][0] = 5


def keep_a_copy(target, q):
    q["age"] = q["edits"][0].copy()


def rotate(target, q):
    q.update(age=np.roll(q["age"], 1), ids=[2, 0, 1])


def grow(target, q):
    q.update(age=np.append(q["age"], 0), ids=[0, 1, 2, 3])


@pytest.mark.parametrize(
    ("moves", "ages"),
    [
        ((edit, move), [5, 6, 5]),
        ((edit, edit, write_through_first_edit), [5, 17, 5]),
        ((edit, look, write_through_first_edit), [5, 16, 5]),
        ((double, edit), [10, 11, 10]),
        ((grow, move, edit), [5, 6, 5, 0]),
        ((block, move), [5, 6, 5]),
        ((block, change_another), [5, 6, 7]),
        ((block, change_another, move), [5, 6, 7]),
        ((block, double, block), [10, 13, 10]),
        ((block, double_through_the_target, edit), [10, 13, 10]),
        ((block, rotate, move), [5, 5, 6]),
        ((block, grow, move, block), [5, 7, 5, 0]),
    ],
)
def test_every_write_arrives(moves, ages):
    result, found = run(*moves)
    assert (result.fate, found) == ("applied", ages)


CURE = "with target.editing(field) as values"


@pytest.mark.parametrize("moves", [(double,), (change_another,), (rotate, move), (move, rotate, move), (grow, move)])
@pytest.mark.parametrize("first", [edit, announce])
def test_an_edit_that_the_handlers_own_array_lacks_is_not_placed_by_a_guess(first, moves):
    result, _ = run(first, *moves)
    if first is announce and rotate in moves:  # The field has the copy's values, so nothing is lost.
        assert result.fate == "applied"
    else:
        assert result.fate == "failed" and CURE in result.error


@pytest.mark.parametrize(
    ("moves", "fate", "ages"),
    [
        ((edit, change_another), "applied", [5, 6, 7]),
        ((edit, change_another, move), "applied", [5, 6, 7]),
        ((edit, double_through_the_target, edit), "applied", [10, 13, 10]),
        ((announce, double), "applied", [10, 10, 10]),
        ((edit, double), "failed", [5, 5, 5]),
        ((announce, keep_a_copy, look), "applied", [5, 5, 5]),
        ((edit, assign_the_old_value), "applied", [5, 6, 5]),
        ((edit, change_another, assign_the_old_value), "failed", [5, 5, 5]),
    ],
)
def test_a_command_of_format_5_replays_as_it_ran(moves, fate, ages):
    result, found = run(*moves, rules=5)
    assert (result.fate, found) == (fate, ages)


def test_a_block_that_raises_writes_nothing():
    def stumble(target, q):
        with pytest.raises(ZeroDivisionError), target.editing("age") as ages:
            ages[0] = 1
            ages[1] = 1 / 0

    result, found = run(stumble)
    assert (result.fate, found) == ("applied", [5, 5, 5])


def test_a_block_is_put_back_if_its_handler_fails():
    result, found = run(block, block, lambda target, q: 1 / 0)
    assert (result.fate, result.changed, found) == ("failed", (), [5, 5, 5])


@pytest.mark.parametrize("rows", [None, 1, [1], (1, 2), [-2, 7], slice(1, 2), np.array([False, True, False])])
def test_an_edit_is_put_back_through_the_setter_however_it_names_its_rows(rows):
    def stumble(target, q):
        target.edit("age", rows)[1] = 0
        raise ValueError

    result, found = run(stumble)
    assert (result.fate, result.changed, found) == ("failed", (), [5, 5, 5])


@pytest.mark.parametrize(
    "write",
    [
        lambda ages: ages.__setitem__(0, 5),
        lambda ages: ages[::-1].__setitem__([2], 5),
        lambda ages: ages.__setitem__(np.arange(3) < ages - 4, 5),
        lambda ages: ages[:1].fill(5),
        lambda ages: memoryview(ages).__setitem__(0, 5.0),
    ],
)
@pytest.mark.parametrize("in_a_block", [False, True])
def test_an_edit_to_the_old_value_of_a_cell_that_the_handler_has_changed_is_not_dropped(write, in_a_block):
    def push(target, q):
        with target.editing("age") if in_a_block else nullcontext(target.edit("age")) as ages:
            double(target, q)
            write(ages)

    result, _ = run(push)
    assert result.fate == "failed" and CURE in result.error


def test_a_handler_may_make_its_own_array_from_an_edit():
    def renew(target, q):
        ages = target.edit("age")
        assert type(ages) is np.ndarray
        ages[0] = 1
        q["age"] = ages.copy()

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


def solver(getter, moves=(), has_setter=True):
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

    return Ranks(declare), q


def react(getter, *moves, has_setter=True, fate="applied", rules=FORMAT):
    """`Ranks` raises whatever would end the job."""
    ranks, q = solver(getter, moves, has_setter)
    result = ranks.apply(ranks.command("go"), rules=rules)
    assert result.fate == fate and (fate == "applied" or (result.cause == "reaction" and CURE in result.error))
    return q["age"].tolist()


def store(target, q):
    q["set"](q["edits"][-1])


def clamp(target, q):
    q["age"] = np.minimum(q["age"], 5)


ARRIVING = [
    ((edit,), [5, 6, 5]),
    ((edit, edit, write_through_first_edit), [5, 17, 5]),
    ((edit, look, write_through_first_edit), [5, 16, 5]),
    ((edit, look, edit, look), [5, 7, 5]),
    ((edit, move), [5, 6, 5]),
    ((edit, double), [10, 12, 10]),
]


@pytest.mark.parametrize(("moves", "ages"), ARRIVING)
def test_a_reactions_bare_edit_arrives_or_fails_its_command(moves, ages):
    assert react("own", *moves) == ages
    assert react("new copy", *moves, fate="failed") == react("new copy", *moves, rules=5)


@pytest.mark.parametrize("getter", GETTERS)
@pytest.mark.parametrize(
    ("moves", "ages"),
    [
        ((block,), [5, 6, 5]),
        ((block, block), [5, 7, 5]),
        ((block, look, block, look), [5, 7, 5]),
        ((block, move), [5, 6, 5]),
        ((block, double), [10, 12, 10]),
        ((block, clamp), [5, 5, 5]),
        ((block, rotate, move), [5, 5, 6]),
        ((block, grow, move), [5, 6, 5, 0]),
    ],
)
def test_every_write_in_a_block_arrives_from_a_reaction_and_from_the_solver(getter, moves, ages):
    assert react(getter, *moves) == ages
    ranks, q = solver(getter)
    for it in moves:
        it(ranks.targets[0], q)
    assert q["age"].tolist() == ages


def test_a_block_also_writes_to_a_field_with_no_setter():
    assert react("own", block, double, has_setter=False) == [10, 12, 10]


def test_a_change_inside_a_block_fails_a_reactions_command_and_raises_in_the_solver():
    def meddle(target, q):
        with target.editing("age") as ages:
            ages[0] = 1
            change_another(target, q)

    assert react("own", meddle, double, fate="failed") == [10, 10, 14]
    ranks, q = solver("own")
    with pytest.raises(UsageError, match="before or after that block"):
        meddle(ranks.targets[0], q)


@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_still_edits_the_solvers_own_array_in_place(has_setter):
    assert react("own", edit, double, has_setter=has_setter) == [10, 12, 10]
    assert react("own", edit, grow, move, has_setter=has_setter) == [5, 6, 5, 0]


@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_may_make_its_own_array_from_its_edit(has_setter):
    """A reaction that then changes it again looks like one that has lost its edit, so only its values are assured."""
    doubted = partial(react, has_setter=has_setter, fate="failed" if has_setter else "applied")
    assert react("new copy", edit, store, has_setter=has_setter) == [5, 6, 5]
    assert doubted("new copy", edit, store, double) == [10, 12, 10]
    assert doubted("new copy", edit, store, grow, move) == [5, 6, 5, 0]
    assert doubted("new copy", edit, store, rotate, move) == [5, 5, 6]
    assert doubted("new copy", edit, store, clamp) == [5, 5, 5]


@pytest.mark.parametrize("getter", ["own", "new copy"])
@pytest.mark.parametrize("has_setter", [True, False])
def test_a_reaction_that_announces_a_change_of_its_own_array_is_not_overruled(getter, has_setter):
    fate = "failed" if has_setter and getter == "new copy" else "applied"
    assert react(getter, announce, double, look, double, has_setter=has_setter, fate=fate) == [20, 20, 20]


def test_a_reaction_that_edits_the_solvers_own_array_calls_no_setter():
    def spoil_the_setter(target, q):
        q["host"] = None

    assert react("own", spoil_the_setter, edit) == [5, 6, 5]


def fill_and_halve(target, q):
    q["age"] = GETTERS["refilled"](q) / 2


def test_a_reaction_that_fills_the_buffer_itself_is_not_overruled():
    assert react("refilled", announce, double, double, fill_and_halve) == [10, 10, 10]
    assert react("refilled", announce, double, fill_and_halve, fate="failed") == [5, 5, 5]
    assert react("refilled", announce, double, fill_and_halve, rules=6) == [5, 5, 5]


@unmet("bug 2320: it leaves the same bytes as a reaction that has lost its edit")
def test_nor_is_it_failed_if_it_ends_with_the_old_values():
    assert react("refilled", announce, double, fill_and_halve) == [5, 5, 5]


def test_a_reaction_may_edit_the_solvers_own_array_and_clamp_it_into_a_new_one():
    """So does evaporation where all cells are dry."""
    assert react("own", edit, clamp) == [5, 5, 5]


def test_an_edit_of_a_reused_buffer_fails_its_command_from_format_7():
    assert react("refilled", edit, fate="failed") == react("refilled", edit, rules=6) == [5, 5, 5]

"""A BMI model gets what a command has written and nothing else, and a command that has failed leaves no trace."""

import numpy as np
import pytest

from livesteer.bmi.variables import declare
from tests.bmi.models import DEPTHS, raster
from tests.commands.ranks import Ranks
from tests.support import unmet

WEST = (495, 195, 505, 225)  # the first node of each row


def commanded(model):
    def declared(steering, rank):
        declare(steering, model, print, crs=None, time_unit="s")
        steering._commands.applying = True
        (target,) = steering._commands.targets.values()
        return target

    return Ranks(declared)


def with_inputs(held, **habits):
    """The model's variables are those of `held`."""
    functions = {"value": lambda name, _: held[name].copy(), "input_var_names": lambda: list(held)}
    return raster(output_var_names=tuple, **functions | habits)


@pytest.mark.parametrize("has_indices", [False, True])
@pytest.mark.parametrize("location", ["node", "none"])
@pytest.mark.parametrize(("rules", "is_put_back"), [(7, True), (6, False)])
def test_a_failed_write_does_not_wait_for_the_next_update(rules, is_put_back, location, has_indices):
    coming = DEPTHS.copy()
    model = with_inputs({"depth": DEPTHS}, var_location=lambda _: location)
    model.set_value = lambda _, new: np.copyto(coming, new)
    if has_indices:
        model.set_value_at_indices = lambda _, indices, new: coming.put(indices, new)
    ranks = commanded(model)
    if location == "node":
        assert ranks.apply(ranks.command("add", field="depth", value=10, region=WEST), rules=rules).fate == "failed"
    else:
        with pytest.raises(Exception, match="did not take depth"):
            ranks.apply(ranks.command("set", depth=DEPTHS + 10), rules=rules)
    assert np.array_equal(coming, DEPTHS) == is_put_back


def test_one_refused_value_takes_back_the_others_of_its_command():
    held = {"depth": DEPTHS.copy(), "fixed": DEPTHS}
    model = with_inputs(held, var_location=lambda _: "none")
    model.set_value = lambda name, new: name == "fixed" or np.copyto(held[name], new)
    with pytest.raises(Exception, match="did not take fixed"):
        commanded(model).run("set", depth=DEPTHS + 1, fixed=DEPTHS + 1)
    assert np.array_equal(held["depth"], DEPTHS)


@pytest.mark.parametrize(("rules", "hidden"), [(7, 12), (6, -9999)])
def test_a_mark_that_get_value_shows_is_not_written_back(rules, hidden):
    held = DEPTHS.copy()
    model = with_inputs({"depth": held}, value=lambda *_: np.append(held[:-1], -9999))
    model.set_value = lambda _, new: np.copyto(held, new)
    model.set_value_at_indices = lambda _, indices, new: held.put(indices, new)
    ranks = commanded(model)
    assert ranks.apply(ranks.command("add", field="depth", value=100, region=WEST), rules=rules).fate == "applied"
    assert held.tolist() == [101, 2, 3, 4, 105, 6, 7, 8, 109, 10, 11, hidden]


@unmet("bug 1912: set_value takes only whole arrays")
def test_a_model_with_no_setter_by_indices_keeps_what_lies_under_its_marks():
    held = DEPTHS.copy()
    model = with_inputs({"depth": held}, value=lambda *_: np.append(held[:-1], -9999))
    model.set_value = lambda _, new: np.copyto(held, new)
    commanded(model).run("add", field="depth", value=100, region=WEST)
    assert held[-1] == 12


@pytest.mark.parametrize(
    "has_pointer", [True, pytest.param(False, marks=unmet("bug 2283: nothing shows that get_value has no marks"))]
)
def test_a_write_reaches_what_only_set_value_updates(has_pointer):
    held, squares = DEPTHS.copy(), DEPTHS**2
    model = with_inputs({"depth": held}, **({"value_ptr": lambda _: held.reshape(3, 4)} if has_pointer else {}))
    model.set_value = lambda _, new: (np.copyto(held, new), np.copyto(squares, new**2))
    model.set_value_at_indices = lambda _, indices, new: held.put(indices, new)
    assert commanded(model).run("add", field="depth", value=100, region=WEST).fate == "applied"
    assert (held[0], squares[0]) == (101, 101**2)


@pytest.mark.parametrize("pointer", ["own", "copy", "unimplemented"])
def test_a_pointer_that_does_not_rule_marks_out_leaves_them_unsent(pointer):
    def shown(*_):
        return np.append(held[:-1], -9999)

    held = DEPTHS.copy()
    pointers = {"own": lambda _: held, "copy": shown, "unimplemented": unimplemented}
    model = with_inputs({"depth": held}, value=shown, value_ptr=pointers[pointer])
    model.set_value = lambda _, new: np.copyto(held, new)
    model.set_value_at_indices = lambda _, indices, new: held.put(indices, new)
    assert commanded(model).run("add", field="depth", value=100, region=WEST).fate == "applied"
    assert (held[0], held[-1]) == (101, 12)


def unimplemented(*_):
    raise NotImplementedError


@pytest.mark.parametrize("stub", [lambda *_: None, unimplemented])
def test_a_model_whose_setter_by_indices_is_a_stub_gets_whole_arrays(stub):
    held = DEPTHS.copy()
    model = with_inputs({"depth": held})
    model.set_value, model.set_value_at_indices = lambda _, new: np.copyto(held, new), stub
    assert commanded(model).run("add", field="depth", value=100, region=WEST).fate == "applied"
    assert held[::4].tolist() == [101, 105, 109]


@pytest.mark.parametrize("kind", ["uniform_rectilinear", "points"])
@pytest.mark.parametrize(("rules", "fate"), [(7, "rejected"), (6, "applied")])
def test_a_grid_that_has_moved_takes_no_write_for_its_old_place(kind, rules, fate):
    held, west = DEPTHS.copy(), [500.0]
    places = {"grid_x": lambda *_: west[0] + np.arange(12) % 4 * 10, "grid_y": lambda *_: 200.0 + np.arange(12) // 4}
    places |= {"grid_origin": lambda *_: np.array([200, west[0]]), "grid_size": lambda _: 12}
    model = with_inputs({"depth": held}, grid_type=lambda _: kind, **places)
    model.set_value = lambda _, new: np.copyto(held, new)
    ranks = commanded(model)
    west[0] = 480
    result = ranks.apply(ranks.command("add", field="depth", value=100, region=WEST), rules=rules)
    assert result.fate == fate and ("grid 0 has moved" in result.error) == (held.max() < 100) == (fate == "rejected")

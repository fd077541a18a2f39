"""The one-call check of plain arguments must agree with the general one."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livesteer.model.errors import BadRequest
from livesteer.model.params import check
from livesteer.model.spec import Field, ObjectSpec
from livesteer.model.view import load_view
from livesteer.views import basis, builtin_views

FIELDS = {"level": Field(), "wet": Field(dtype="bool")}
SPECS = [
    ObjectSpec("flat", "mesh", domain=(0, 0, 4, 2), cells=(8, 4), fields=FIELDS, regions={"bay": [0, 0, 1, 1]}),
    ObjectSpec("solid", "mesh", domain=(0, 0, 0, 4, 2, 1), cells=(8, 4, 2), fields=FIELDS),
    ObjectSpec("bare", "mesh", domain=(0, 0, 4, 2), cells=(8, 4)),
]
VIEWS = [load_view(it.path) for it in builtin_views("mesh").values() if "regions" not in it.params]
EDGES = [
    0,
    1,
    2,
    -1,
    1448,
    1449,
    16384,
    65536,
    65537,
    200_000,
    200_001,
    2**63,
    1.0,
    2.5,
    1e100,
    2e100,
    math.inf,
    math.nan,
]
NUMBERS = st.sampled_from(EDGES) | st.floats(-5, 5) | st.booleans()
WORDS = st.sampled_from(["level", "wet", "bay", "x", "z", "exact", "float32", "level > 1", "3", ""])
VALUES = NUMBERS | WORDS | st.none() | st.lists(NUMBERS, max_size=7) | st.lists(WORDS, max_size=2)


def sound(spec, view):
    point = [0.5] * spec.dim
    usual = {"field": "level", "at": point, "start": point, "end": point, "region": list(spec.domain), "shape": [2, 3]}
    usual |= {"x": "level", "y": "level"}
    return {name: value for name, value in usual.items() if name in view.params}


def outcome(checker, *arguments):
    try:
        return repr(checker(*arguments))
    except BadRequest as error:
        return str(error)


@settings(max_examples=1500, deadline=None)
@given(st.sampled_from(SPECS), st.sampled_from(VIEWS), st.data())
def test_both_checks_give_the_same_arguments_or_the_same_error(spec, view, data):
    args = sound(spec, view)
    for name in data.draw(st.lists(st.sampled_from([*view.params, "other"]), max_size=2)):
        if isinstance(args.get(name), list) and args[name] and data.draw(st.booleans()):
            args[name] = list(args[name])
            args[name][data.draw(st.integers(0, len(args[name]) - 1))] = data.draw(NUMBERS)
        elif data.draw(st.integers(0, 5)):
            args[name] = data.draw(VALUES)
        else:
            args.pop(name, None)
    assert outcome(basis.basis_of(spec).check, view, args) == outcome(check, spec, view.params, args)


@pytest.mark.parametrize("spec", SPECS[:2], ids=lambda it: it.name)
def test_plain_arguments_need_no_general_check(spec, monkeypatch):
    expected = [check(spec, view.params, sound(spec, view)) for view in VIEWS]
    monkeypatch.setattr(basis, "check", None)
    assert [basis.basis_of(spec).check(view, sound(spec, view)) for view in VIEWS] == expected

"""A derived field is whatever its function returns when it is asked for, so that all views of it agree."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.spec import Field
from tests.views.meshes import Mesh, ask, on_nodes

DATUM = {"height": 0.0}


def above_datum(u):
    return u - DATUM["height"]


def in_place_through_an_alias(u):
    doubled = u * 2
    alias = doubled
    alias += 1
    return doubled


def capped_for_arrays(u):
    return np.minimum(u * 100, 1e3) if isinstance(u, np.ndarray) else u * 100


def clipped_if_possible(u):
    try:
        return u.clip(-10, 10)
    except AttributeError:
        return u


def refusing_overflow(u):
    with np.errstate(over="raise"):
        return u * 1e307


def deal(function):
    """A mesh with one high cell, and the function as its field `derived`."""
    mesh = Mesh(0)
    mesh.patches[0].fields["u"][0, 0] = 50.0
    derived = Field(derive=f"{__name__}:{function.__name__}", inputs=("u",))
    return mesh, replace(mesh.spec, fields=mesh.spec.fields | {"derived": derived}), mesh.deal(3)


@pytest.mark.parametrize("function", [in_place_through_an_alias, capped_for_arrays, clipped_if_possible])
def test_a_maximum_is_of_what_the_function_makes_of_arrays(function):
    mesh, spec, parts = deal(function)
    assert ask(on_nodes(spec, parts, 2), "max", field="derived")["value"] == function(mesh.cells("u", None)[0]).max()


def test_a_maximum_follows_what_the_function_reads(monkeypatch):
    _, spec, parts = deal(above_datum)
    for height in (1.0, 7.0):
        monkeypatch.setitem(DATUM, "height", height)
        assert ask(on_nodes(spec, parts, 2), "max", field="derived")["value"] == 50 - height


def test_a_maximum_raises_what_the_function_does():
    _, spec, parts = deal(refusing_overflow)
    with pytest.raises(BadRequest, match="FloatingPointError"):
        ask(on_nodes(spec, parts, 2), "max", field="derived")

"""A maximum is the same to the last bit whether a kernel or the simulation's own function derives the field."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.spec import Field
from livesteer.views import reductions
from livesteer.views.formula import formula_of
from tests.views.meshes import Mesh, ask, on_nodes

FUNCTIONS = {
    "speed": lambda u, v: np.sqrt(u * u + v**2),
    "length": np.hypot,
    "ratio": lambda u, v: -abs(3 - u) / (np.float64(0.1) * v + np.square(u)),
    "root": lambda u, v: np.sqrt(u) / (v - v),
    "first": lambda u, v: (u + v, u)[1],
}
UNTRACEABLE = {
    "chosen": lambda u, v: np.where(u > 0, v, 0.0),
    "cubed": lambda u, v: u**3,
    "in_place": lambda u, v: np.add(u, v, out=u),
    "converted": lambda u, v: np.asarray(u) + v,
    "two_faced": lambda u, v: u + v if isinstance(u, np.ndarray) else u - v,
    "long": lambda u, v: sum([u] * 40, v),
}
globals().update(FUNCTIONS | UNTRACEABLE)


def declare(mesh, name):
    derived = {
        "inner": Field(derive=f"{__name__}:{name}", inputs=("wild", "v")),
        "outer": Field(derive="numpy:subtract", inputs=("kind", "inner")),
    }
    return replace(mesh.spec, fields=mesh.spec.fields | derived)


@pytest.mark.parametrize("name", FUNCTIONS)
@pytest.mark.parametrize("seed", range(3))
def test_a_formula_gives_what_its_function_does(name, seed, monkeypatch):
    mesh = Mesh(seed)
    spec, parts, regions = declare(mesh, name), mesh.deal(3), [None, mesh.box(), mesh.polygon()]
    assert formula_of(spec, "inner") and formula_of(spec, "outer")

    def answers():
        nodes, questions = on_nodes(spec, parts, 2), [("max", "inner"), ("min", "inner"), ("max", "outer")]
        return [ask(nodes, view, field=field, region=region) for view, field in questions for region in regions]

    traced = answers()
    monkeypatch.setattr(reductions, "formula_of", lambda spec, field: None)
    assert traced == answers()


@pytest.mark.parametrize("name", UNTRACEABLE)
def test_other_functions_have_no_formula(name):
    spec = declare(Mesh(0), name)
    assert formula_of(spec, "inner") is None and formula_of(spec, "outer") is None

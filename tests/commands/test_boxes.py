"""A write to a box of floats is native, and must give the very bits that NumPy gives for the same cells."""

import copy

import numpy as np
import pytest

from livesteer.commands import handlers
from livesteer.model.spec import Field
from tests.commands.staging import one_patch, write
from tests.support.views.commands import as_bound
from tests.views.meshes import Mesh


def both_ways(spec, parts, name, **args):
    plain = copy.deepcopy(parts)
    found = write(spec, parts, name, **args)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(handlers, "_SWEPT", {})
        assert write(spec, plain, name, **args) == found
    for one, other in zip(parts, plain, strict=True):
        for row in one.layout.row:
            assert one.fields[args["field"]][row].tobytes() == other.fields[args["field"]][row].tobytes()
    return found


@pytest.mark.parametrize("shape", [{}, {"uniform": False}, {"dim": 3}, {"ratio": 3}])
def test_on_any_mesh(shape):
    mesh = Mesh([7, len(shape)], **shape)
    parts, corners = as_bound(mesh.spec, mesh.deal(3)), np.reshape(mesh.spec.domain, (2, -1))
    pieces = 0
    for name in ("add", "set") * 10:
        box = np.sort(mesh.rng.uniform(*corners, corners.shape), axis=0).ravel().tolist()
        pieces += both_ways(mesh.spec, parts, name, field="u", value=mesh.rng.normal(), region=box)[0]
    assert pieces > 20


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("order", "CF")
def test_with_limits_rounding_and_cells_that_are_not_finite(dtype, order):
    random, partial = np.random.default_rng(3), 0
    for _ in range(150):
        cells = np.array(random.normal(size=(9, 7)), dtype, order=order)
        cells[tuple(random.integers(7, size=2))] = random.choice([np.nan, np.inf, -np.inf, -0.0, 4.9, 7])
        box = np.sort(random.uniform(0, 1000, (2, 2)), axis=0).ravel().tolist()
        value = float(random.choice([0.0, 1e-9, 0.1, -0.3, 4.0]))
        mesh = one_patch(cells, field=Field(dtype=dtype, low=-5, high=5))
        partial += bool(both_ways(*mesh, str(random.choice(["add", "set"])), field="f", value=value, region=box)[1])
    assert 5 < partial < 75


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("odd", [np.nan, 4.9, -4.9])
def test_an_odd_cell_is_noticed_at_every_place_in_a_long_line(dtype, order, odd):
    for place in np.ndindex(3, 7):
        cells = np.zeros((3, 7), dtype, order=order)
        cells[place] = odd
        mesh = one_patch(cells, field=Field(dtype=dtype, low=-5, high=5))
        assert both_ways(*mesh, "add", field="f", value=-1.0 if odd < 0 else 1.0, region=[0, 0, 1000, 1000])[1]

"""The units and shapes of what a solver's own view is given."""

import numpy as np
import pytest

from livesteer.model.parts import PointsPart, Rows
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec
from tests.commands.staging import one_patch
from tests.support import unmet
from tests.views.meshes import ask, on_nodes


@pytest.mark.parametrize("crs", ["EPSG:27700", pytest.param("EPSG:4326", marks=unmet("bug 944: square degrees"))])
def test_a_sum_by_cell_area_is_the_stock_sum(crs):
    spec, parts = one_patch(np.ones((8, 2)), (0, 0, 20, 80), crs=crs)
    own = sum((it["f"] * it.cell_area).sum() for it in make_pieces(spec, parts, 1, 0.0).stacks())
    assert own == pytest.approx(ask(on_nodes(spec, parts, 1), "sum", field="f")["value"])


@pytest.mark.parametrize("ids", [[1], pytest.param([], marks=unmet("bug 945: only a row shows the components"))])
def test_any_rows_of_a_vector_field_have_its_components(ids):
    spec = ObjectSpec("floats", "points", 0, (0, 0, 1, 1), fields={"velocity": Field("m/s")})
    part = PointsPart(0, Rows(np.arange(2), np.full((2, 2), 0.5), np.zeros(2, bool)), {"velocity": np.ones((2, 3))})
    pieces = make_pieces(spec, [part], 1, 0.0)
    assert pieces.take("velocity", pieces.select(ids=ids)).shape == (len(ids), 3)

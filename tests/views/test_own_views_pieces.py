"""The units and shapes of what a solver's own view is given."""

from typing import ClassVar

import numpy as np
import pytest

from livesteer.model.errors import UsageError
from livesteer.model.parts import PointsPart, Rows
from livesteer.model.pieces import make_pieces
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.view import View, load_view
from livesteer.wire import codec
from tests.commands.staging import one_patch
from tests.views.meshes import ask, on_nodes


class Integral(View):
    params: ClassVar = {"by": Param("true_area")}

    def evaluate(self, pieces, args):
        assert list(args) == ["by"]
        return sum(float((it["f"] * getattr(it, args["by"])).sum()) for it in pieces.stacks())

    def merge(self, partials, args):
        assert list(args) == ["by"]
        return sum(partials)


def integrals(crs, by):
    """By a solver's own view, and by the built-in one."""
    spec, parts = one_patch(np.arange(16.0).reshape(8, 2), (0, 0, 20, 80), crs=crs)
    view, nodes = load_view(f"{__name__}:Integral"), on_nodes(spec, parts, 1)
    args = codec.decode(codec.encode(view.plan(spec, {"by": by}, 1).args))
    partial = view.merge([view.answer(nodes[0], args)[0]], args)
    return view.conclude(spec, [partial], args, 0, True)["value"], ask(nodes, "sum", field="f")["value"]


@pytest.mark.parametrize(
    ("crs", "by"), [("EPSG:27700", "cell_area"), ("EPSG:27700", "true_area"), ("EPSG:4326", "true_area")]
)
def test_a_sum_by_cells_areas_is_the_builtin_sum(crs, by):
    own, builtin = integrals(crs, by)
    assert own == pytest.approx(builtin, rel=1e-12)


def test_a_globe_gives_no_area_in_square_degrees():
    with pytest.raises(UsageError, match="true_area"):
        integrals("EPSG:4326", "cell_area")


@pytest.mark.parametrize("ids", [[1], []])
def test_any_rows_of_a_vector_field_have_its_components(ids):
    spec = ObjectSpec("floats", "points", 0, (0, 0, 1, 1), fields={"velocity": Field("m/s")})
    part = PointsPart(0, Rows(np.arange(2), np.full((2, 2), 0.5), np.zeros(2, bool)), {"velocity": np.ones((2, 3))})
    pieces = make_pieces(spec, [part], 1, 0.0)
    assert pieces.take("velocity", pieces.select(ids=ids)).shape == (len(ids), 3)

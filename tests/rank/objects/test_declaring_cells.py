"""A solver's mistakes in declaring an unstructured mesh are refused, with the cause."""

import numpy as np
import pytest

import livesteer
from livesteer import Field, UsageError
from tests.examples.support import blocks

SQUARE, HALVES = [[0, 0], [1, 0], [1, 1], [0, 1]], [[0, 1, 2], [0, 2, 3]]
FIELDS = {"depth": "m", "heat": Field(association="vertex")}


def declared():
    return livesteer.attach().unstructured("bay", domain=(0, 0, 1, 1), fields=FIELDS)


def test_an_array_must_fit_its_own_fields_association():
    bay = declared()
    bay.set_topology(SQUARE, HALVES)
    bay["depth"], bay["heat"] = lambda: np.zeros(2), lambda: np.ones(2)
    assert bay.array("depth").shape == (2,)
    with pytest.raises(UsageError, match=r"'heat'.* for each of the 4 vertices, not of shape \(2,\)"):
        bay.array("heat")


def test_a_rank_among_others_must_say_what_it_owns():
    bay = declared()
    bay.is_shared = True
    bay.set_topology([], [])
    with pytest.raises(UsageError, match="cells of bay on rank 0: give ghost"):
        bay.set_topology(SQUARE, HALVES)
    with pytest.raises(UsageError, match="give vertex_ghost"):
        bay.set_topology(SQUARE, HALVES, ghost=False)
    assert bay.is_empty


def test_what_blueprint_has_and_livesteer_lacks_is_refused():
    steering = livesteer.attach()
    with pytest.raises(UsageError, match="only flat meshes"):
        steering.unstructured("rock", domain=(0, 0, 0, 1, 1, 1), fields={})
    with pytest.raises(UsageError, match="association of 'flow' must be element or vertex, not 'edge'"):
        steering.unstructured("bay", domain=(0, 0, 1, 1), fields={"flow": Field(association="edge")})
    with pytest.raises(UsageError, match="must be element, not 'vertex'"):
        steering.points("gauges", domain=(0, 0, 1, 1), fields=FIELDS)


def test_the_manuals_solver_runs():
    exec(blocks("how-to/meshes.md", "python solver"), found := {})
    assert found["bay"].array("level").shape == (5,)


@pytest.mark.parametrize(
    "padded", [[[0, 0, 1, 2]], [[0, 1, 1, 2]], [[0, 1, 2, 2]], [[0, 1, 2, 0]], np.ma.masked_equal([[0, 1, 2, 3]], 3)]
)
def test_a_triangle_among_quadrilaterals_is_one_however_it_is_padded(padded):
    bay = declared()
    bay.set_topology(SQUARE, padded)
    assert bay.topology.positions(False).tolist() == [[2 / 3, 1 / 3]]


def test_a_cell_across_the_seam_is_refused_only_on_a_globe():
    steering, across = livesteer.attach(), ([(179, 0), (-179, 0), (179, 1)], [(0, 1, 2)])
    steering.unstructured("flat", domain=(-180, -90, 180, 90), fields=FIELDS, unit="m").set_topology(*across)
    globe = steering.unstructured("globe", domain=(-180, -90, 182, 90), fields=FIELDS, crs="EPSG:4326")
    with pytest.raises(UsageError, match=r"cell 0, .* crosses the seam"):
        globe.set_topology(*across)
    globe.set_topology([(179, 0), (181, 0), (179, 1), (-179, 0), (-170, 0), (-170, 1)], [(0, 1, 2), (3, 4, 5)])

"""Sums, means and areas of a mesh in longitude and latitude, against PROJ's geodesic areas."""

import numpy as np
import pyproj
import pytest
from msgspec.structs import replace

from livesteer.model.parts import Layout, MeshPart
from livesteer.model.spec import Field, ObjectSpec
from tests.views.meshes import Mesh, ask, on_nodes

WGS_84 = pyproj.Geod(ellps="WGS84")


def true_area(west, south, east, north, geod=WGS_84):
    x = np.linspace(west, east, 2000)
    return abs(geod.polygon_area_perimeter([*x, *x[::-1]], [south] * len(x) + [north] * len(x))[0])


def sea(domain=(0, 0, 20, 80), **declared):
    """Its surge is 1 in the northern half."""
    spec = ObjectSpec("sea", "mesh", 0, domain, (20, 80), fields={"surge": Field("m")}, **declared)
    layout = Layout(*map(np.array, ([0], [(0, 0)], [(20, 80)], [0])))
    return on_nodes(spec, [MeshPart(0, layout, {"surge": np.repeat([0.0, 1.0], 800).reshape(1, 80, 20)})], 1)


@pytest.mark.parametrize(
    ("declared", "geod"),
    [
        ({"crs": "EPSG:4326"}, WGS_84),
        ({"unit": "degrees"}, WGS_84),
        ({"unit": "degrees_east"}, WGS_84),
        ({"crs": "+proj=longlat +R=6371000"}, pyproj.Geod(a=6371000, f=0)),
    ],
)
def test_cells_are_weighted_by_their_true_areas(declared, geod):
    nodes, whole, north = sea(**declared), true_area(0, 0, 20, 80, geod), true_area(0, 40, 20, 80, geod)
    total, area = ask(nodes, "sum", field="surge"), ask(nodes, "area", where="surge < 1")
    assert (total["value"], total["unit"], total["plain"]) == (pytest.approx(north), "m3", 800)
    assert (area["value"], area["unit"]) == (pytest.approx(whole - north), "m2")
    assert ask(nodes, "mean", field="surge")["value"] == pytest.approx(north / whole)
    assert ask(nodes, "area", region=[3, 50, 7, 61])["value"] == pytest.approx(true_area(3, 50, 7, 61, geod))


@pytest.mark.parametrize("declared", [{}, {"crs": "EPSG:27700"}, {"crs": "the site's own grid"}])
def test_a_flat_mesh_is_not(declared):
    assert ask(sea(**declared), "mean", field="surge")["value"] == 0.5


def test_cells_that_are_centred_on_the_poles_end_there():
    assert ask(sea((0, -91, 360, 91), crs="EPSG:4326"), "area")["value"] == pytest.approx(5.100656217e14)


@pytest.mark.parametrize("shape", [{}, {"nested": True}, {"uniform": False}, {"dim": 3}])
def test_levels_and_placement_make_no_difference(shape):
    mesh, dim = Mesh(3, **shape), shape.get("dim", 2)
    domain = (10, 30, 0)[:dim] + (40, 70, 2)[:dim]
    spec = replace(mesh.spec, domain=domain, crs="EPSG:4326")
    first, second = (ask(on_nodes(spec, mesh.deal(ranks), 2), "sum", field="u") for ranks in (2, 7))
    assert first == second
    assert first["area"] == pytest.approx(true_area(10, 30, 40, 70) * (dim - 1))

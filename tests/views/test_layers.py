"""No part of a user's layer is dropped or misread in silence, and what a GIS leaves in one refuses nothing."""

import json
import math
from types import SimpleNamespace

import numpy as np
import pyproj
import pytest

from livesteer import BadRequest, Field, Region, commands
from livesteer.client import arguments
from livesteer.model import params
from livesteer.model.geojson import naming
from livesteer.model.spec import Param
from livesteer.rank.objects.declare import spatial_spec
from livesteer.rank.objects.objects import Mesh
from livesteer.rank.publishing.publisher import Publisher


def mesh(domain=(0, 0, 100, 100), **options):
    spec = spatial_spec("land", "mesh", domain, {"bed": Field("m", writable=True)}, None, cells=(100, 100), **options)
    return Mesh(spec, 0, Publisher(None)).spec


def line(*vertices):
    return {"type": "LineString", "coordinates": [list(it) for it in vertices]}


def box(x0, y0, x1, y1):
    return {"type": "Polygon", "coordinates": [[[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]]}


def layer(*shapes):
    return {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": it} for it in shapes]}


def logged(spec, region, value=4.0):
    """The region that a write would log, by way of the client and the gateway."""
    args = arguments.for_command(
        SimpleNamespace(spec=spec, command_params=lambda name: spec.commands[name].params),
        "write",
        ("bed", value),
        {"region": region},
    )
    return commands.prepare(spec, "write", args)[0]["region"]


BANK, LEVEE = box(40, 80, 60, 90), line((50, 0), (50, 80))


@pytest.mark.parametrize("value", [4.0, [[1.0, 2.0]]])
@pytest.mark.parametrize("form", ["JSON", "a file", "a Region"])
def test_a_write_is_refused_for_a_line_that_its_polygons_do_not_hold(tmp_path, form, value):
    (path := tmp_path / "defences.geojson").write_text(json.dumps(mixed := layer(BANK, LEVEE)))
    region = {"JSON": mixed, "a file": path, "a Region": Region.load(path)}[form]
    with pytest.raises(BadRequest, match=r"line from \[50.0, 0.0\].*separate"):
        logged(mesh(), region, value)
    assert Region.parse(arguments.region(mesh(), region)).bounds == (40, 80, 60, 90)  # A query has no use for lines.


def test_a_line_within_the_polygons_or_along_their_edge_is_no_obstacle():
    inner = layer(BANK, line((45, 85), (55, 85)), line((40, 80), (60, 80)), line((5, 5), (5, 5)), line())
    assert logged(mesh(), inner) == logged(mesh(), BANK)


@pytest.mark.parametrize("height", [math.nan, None, "unknown", math.inf])
def test_heights_are_not_read(height):
    assert logged(mesh(), line((50, 0, 4.0), (50, 80, height))) == logged(mesh(), LEVEE)
    raised = {"type": "Polygon", "coordinates": [[[*it, height] for it in BANK["coordinates"][0]]]}
    assert logged(mesh(), raised) == logged(mesh(), BANK)


def test_a_stub_is_passed_over_unless_it_is_all_there_is():
    stub = line((7, 7, 1.0), (7, 7, 2.0))
    assert logged(mesh(), layer(stub, LEVEE)) == logged(mesh(), LEVEE)
    with pytest.raises(BadRequest, match="2 different vertices"):
        logged(mesh(), layer(stub))


X, Y = pyproj.Transformer.from_crs(4326, 3460, always_xy=True).transform(180, -16.8)
FIJI = [
    mesh((X - 5000, Y - 5000, X + 5000, Y + 5000), crs="EPSG:3460"),
    mesh((179.95, -16.85, 180.05, -16.75), crs="EPSG:4326"),
    mesh((-180.05, -16.85, -179.95, -16.75), crs="EPSG:4326"),
]


@pytest.mark.parametrize("spec", FIJI)
@pytest.mark.parametrize("system", ["", "EPSG:4326"])
@pytest.mark.parametrize("draw", [lambda a, b: line((a, -16.8), (b, -16.8)), lambda a, b: box(a, -16.81, b, -16.79)])
def test_an_edge_across_longitude_180_is_refused_with_a_cure_that_works(spec, system, draw):
    with pytest.raises(BadRequest, match=r"179\.99 to -179\.99.*180\.01"):
        logged(spec, draw(179.99, -179.99) | naming(system))
    x0, _, x1, _ = Region.from_wire(logged(spec, draw(179.99, 180.01) | naming(system))).bounds
    assert (x1 - x0) / (spec.domain[2] - spec.domain[0]) == pytest.approx(0.2, abs=0.02)


@pytest.mark.parametrize("seed", range(5))
def test_a_wide_polygon_is_taken_as_drawn_unless_its_short_way_meets_a_small_mesh(seed):
    west, east = np.random.default_rng(seed).uniform(100, 179, 2) * [-1, 1]
    for spec, wide in [
        (mesh((-180, -80, 180, 80), crs="EPSG:4326"), box(west, -50, east, 50)),
        (mesh((-10, -10, 10, 10), crs="EPSG:4326"), box(west, -50, east, 50)),
        (FIJI[0], box(-180, -50, 180, 50)),
        (mesh((175, -20, 179, -15), crs="EPSG:4326"), box(-180, -50, 180, 50)),
        (mesh((175, -20, 181, -15), crs="EPSG:4326"), box(-180, -50, 179.99999999999994, 50)),
        (mesh((0, 0, 300, 90), crs="EPSG:3857"), box(10, 10, 290, 80)),
    ]:
        placed = Region.from_wire(params.check(spec, {"region": Param(type="region")}, {"region": wide})["region"])
        assert placed.contains(sum(spec.domain[::2]) / 2 + 0.5, sum(spec.domain[1::2]) / 2)

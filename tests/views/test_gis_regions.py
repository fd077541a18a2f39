"""Regions as a GIS leaves them: invalid, clipped, and in other coordinate reference systems."""

import json
import subprocess
import sys
import time

import numpy as np
import pytest
import shapely

from livesteer import BadRequest, Region
from livesteer.client.arguments import from_text
from livesteer.model import params
from livesteer.model.geojson import naming
from livesteer.model.spec import ObjectSpec, Param

X, Y = np.meshgrid(np.arange(40) + 0.5, np.arange(40) + 0.5)
REGION = Param(type="region")
# The Ordnance Survey's grid has its true origin at 2° W, 49° N on its own datum, EPSG:4277.
GRID = ObjectSpec("m", "mesh", domain=(390_000, -110_000, 410_000, -90_000), crs="EPSG:27700")


def ring(x0, y0, x1, y1):
    return [[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]


def polygon(*rings, crs=""):
    return {"type": "Polygon", "coordinates": list(rings)} | naming(crs)


def layer(*shapes):
    return {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": it} for it in shapes]}


def checked(spec, value):
    return Region.from_wire(params.check(spec, {"region": REGION}, {"region": value})["region"])


BOW = [[0, 0], [20, 20.2], [20, 0], [0, 20.2], [0, 0]]
LEFTOVERS = [
    None,
    polygon(),
    polygon([]),
    polygon([[30, 30], [35, 35], [30, 30]]),
    polygon([[30, 30], [35, 35], [38, 38], [30, 30]]),
    {"type": "MultiPolygon", "coordinates": [[]]},
    {"type": "Point", "coordinates": [30, 30]},
    {"type": "GeometryCollection", "geometries": [{"type": "LineString", "coordinates": [[20, 0], [20, 9]]}]},
]


@pytest.mark.parametrize(
    ("shape", "cells"),
    [
        (layer(polygon(ring(0, 0, 35, 35)), polygon(BOW)), 1225),
        (polygon(ring(2, 2, 30, 30), ring(8, 8, 16, 16), ring(12, 12, 20, 20)), 672),
        (polygon(ring(2, 2, 20, 20), ring(15, 8, 25, 16)), 284),
        (polygon(ring(0, 0, 20, 20), ring(5, 5, 9, 9), ring(5, 5, 9, 9), []), 384),
        (polygon(ring(0, 0, 10, 10) * 2), 100),
        (polygon(BOW), 2 * 100),
        *((layer(polygon(ring(0, 0, 10, 10)), it), 100) for it in LEFTOVERS),
    ],
)
def test_rings_that_cross_and_what_clipping_leaves_select_the_right_cells(shape, cells):
    assert Region.parse(shape).contains(X, Y).sum() == cells
    declared = ObjectSpec("m", "mesh", regions={"town": Region.parse(shape, repair=False).to_wire()})
    assert checked(declared, "town").contains(X, Y).sum() == cells


@pytest.mark.parametrize("seed", range(20))
def test_an_invalid_polygon_takes_no_cell_from_another(seed):
    random = np.random.default_rng(seed)
    scribble, valid = polygon(*random.uniform(0, 40, (2, 7, 2)).tolist()), polygon(ring(5, 5, 25, 25))
    both, each = Region.parse(layer(scribble, valid)), [Region.parse(it).contains(X, Y) for it in (scribble, valid)]
    assert (both.contains(X, Y) == each[0] | each[1]).all()
    assert (
        both.contains(X, Y)
        == shapely.contains_xy(shapely.union_all(shapely.geometry.shape(both.to_wire()).geoms), X, Y)
    ).all()


def test_a_closed_line_beside_a_polygon_is_not_passed_over():
    with pytest.raises(BadRequest, match="LineString"):
        Region.parse(layer(polygon(ring(0, 0, 9, 9)), {"type": "LineString", "coordinates": ring(20, 20, 30, 30)}))


def test_a_scribble_is_refused_quickly():
    points, began = np.random.default_rng(0).uniform(0, 40, (900, 2)), time.process_time()
    with pytest.raises(BadRequest, match="crosses itself too often"):
        Region.parse(polygon(points.tolist()))
    assert time.process_time() - began < 0.5


def test_ranks_and_agents_need_no_geometry_library():
    code = f"import sys, livesteer as ls; ls.Region.from_wire(ls.Region.parse({polygon(BOW)}, repair=False).to_wire())"
    code += "; import livesteer.rank.steering, livesteer.agent; assert not {'shapely', 'pyproj'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize(
    "member",
    [
        naming("EPSG:4277")["crs"],
        naming("urn:ogc:def:crs:EPSG::4277")["crs"],
        {"type": "EPSG", "properties": {"code": 4277}},
    ],
)
def test_another_system_is_converted(member):
    region = checked(GRID, layer(polygon(ring(-2, 49, -1.99, 49.01))) | {"crs": member})
    assert region.bounds == pytest.approx((400_000, -100_000, 400_731, -98_888), abs=1)


def test_a_change_of_datum_is_made_whether_or_not_the_file_names_its_system():
    named, unnamed = (checked(GRID, polygon(ring(-2, 49, -1.99, 49.01), crs=it)) for it in ("OGC:CRS84", ""))
    assert named == unnamed and 50 < named.bounds[0] - 400_000 < 150


def test_a_table_of_shapes_brings_its_own_system():
    class Table:
        __geo_interface__, crs = layer(polygon(ring(-2, 49, -1.99, 49.01))), "EPSG:4277"

    assert checked(GRID, Region.parse(Table()).to_wire()).bounds[:2] == pytest.approx((400_000, -100_000))


@pytest.mark.parametrize(
    ("own", "named"),
    [("EPSG:27700", "urn:ogc:def:crs:EPSG::27700"), ("", "EPSG:27700"), ("", "OGC:CRS84"), ("EPSG:27700", "")],
)
def test_the_models_own_coordinates_are_left_exactly_as_they_are(own, named):
    spec = ObjectSpec("m", "mesh", domain=(0, 0, 9000, 9000), crs=own)
    assert checked(spec, polygon(ring(0.1, 0.1, 4000, 3000), crs=named)).bounds == (0.1, 0.1, 4000, 3000)


@pytest.mark.parametrize(
    ("own", "shape", "message"),
    [
        ("", polygon(ring(1, 51, 2, 52), crs="OGC:CRS84"), "m declares no crs"),
        ("", polygon(ring(8e5, 6e6, 9e5, 7e6), crs="EPSG:3857"), "m declares no crs"),
        ("EPSG:27700", polygon(ring(0, 0, 4000, 3000), crs="OGC:CRS84"), "can't be converted"),
        ("EPSG:27700", polygon(ring(0, 0, 4000, 3000), crs="my grid"), "'my grid' is not a coordinate reference"),
        ("EPSG:27700", polygon(ring(1, 51, 2, 52)), "both as longitudes"),
        ("EPSG:27700", polygon(ring(1, 51, 2, 52)) | {"crs": {"type": "link"}}, "must name a system"),
        ("EPSG:27700", polygon(ring(1, 51, 2, 52)) | {"crs": np.zeros(2)}, "must name a system"),
        ("EPSG:27700", layer(*(polygon(ring(1, 2, 3, 4), crs=it) for it in ("EPSG:4326", "EPSG:3857"))), "mixes"),
    ],
)
def test_what_cannot_be_converted_is_refused_with_the_cause(own, shape, message):
    with pytest.raises(BadRequest, match=message):
        checked(ObjectSpec("m", "mesh", domain=(0, 0, 7e5, 13e5), crs=own), shape)


@pytest.mark.parametrize("name", ["100", "007", "2.10", "1e3", "true", "inf", "zone 3"])
def test_a_region_may_be_named_by_a_number(name):
    spec = ObjectSpec("m", "mesh", regions={name: [0, 0, 2, 2], "100": [0, 0, 2, 2]})
    assert checked(spec, from_text(name, REGION)).bounds == checked(spec, 100).bounds == (0, 0, 2, 2)
    assert from_text("0,0,2,.5", REGION) == [0, 0, 2, 0.5]


def test_a_file_may_have_properties_that_are_not_numbers(tmp_path):
    shapes = layer(polygon(ring(0, 0, 10, 10)))
    shapes["features"][0]["properties"] = {"depth": float("nan")}
    (tmp_path / "a.geojson").write_text(json.dumps(shapes))
    assert Region.load(tmp_path / "a.geojson").bounds == (0, 0, 10, 10)

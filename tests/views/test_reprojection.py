"""A polygon in another system selects the cells whose centres it holds, by pyproj's account of each centre."""

import contextlib

import numpy as np
import pyproj
import pytest
import shapely
from msgspec.structs import replace

from livesteer import BadRequest, Region, commands
from livesteer.model import params
from livesteer.model.geojson import naming
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.views.flux import Flux
from livesteer.views.reductions import Max, Sum
from livesteer.views.window import Window

DEGREES = "OGC:CRS84"
ROTATED = "+proj=ob_tran +o_proj=longlat +o_lon_p=0 +o_lat_p=39.25 +lon_0=18 +datum=WGS84"
UTM, POLAR = ("EPSG:32631", (2e5, 55e5, 8e5, 61e5)), (-3e6, -3e6, 3e6, 3e6)
EUROPE, GLOBE, PACIFIC = (ROTATED, (-28, -23, 18, 21)), ("EPSG:4326", (0, -90, 360, 90)), (-2e7, -1e7, 2e7, 1e7)
box = shapely.box


def mesh(system, domain, kind="mesh"):
    return ObjectSpec(
        "m", kind, domain=domain, cells=(201, 201) * (kind == "mesh"), crs=system, fields={"f": Field(writable=True)}
    )


def placed(spec, shape, source):
    given = {"region": shape.__geo_interface__ | naming(source)}
    return Region.from_wire(params.check(spec, {"region": Param(type="region")}, given)["region"])


@pytest.mark.parametrize("kind", ["mesh", "points"])
@pytest.mark.parametrize(
    ("system", "domain", "source", "shape"),
    [
        (*UTM, DEGREES, box(0, 51, 6, 51.1)),
        (*UTM, "", box(0, 51, 6, 53).difference(box(1, 51.5, 5, 52))),
        (*UTM, DEGREES, box(-180, 52, 180, 90)),
        (*UTM, DEGREES, box(359, 51, 362, 52)),
        (*UTM, "EPSG:3035", box(37e5, 31e5, 40e5, 33e5)),
        ("EPSG:3031", POLAR, DEGREES, box(-180, -90, 180, -70)),
        ("EPSG:3031", POLAR, DEGREES, box(150.1, -80, 210.1, -70)),
        ("EPSG:3413", POLAR, DEGREES, box(0, 70, 360, 80)),
        ("EPSG:3832", PACIFIC, DEGREES, box(-60, -20, 0, 20)),
        ("EPSG:3857", PACIFIC, DEGREES, box(170, -20, 190, 20)),
        (*EUROPE, "", box(8, 48, 12, 52)),
        (*EUROPE, DEGREES, box(-180, 55, 180, 90)),
        (ROTATED, (-180, -90, 180, 90), DEGREES, box(-180, 60, 180, 90)),
        (*GLOBE, DEGREES, box(-20, 0.1, 20, 10)),
        (*GLOBE, "", box(-40, 0.1, -20, 10)),
        (*GLOBE, "EPSG:32630", box(3e5, 40e5, 12e5, 60e5)),
        (*GLOBE, "EPSG:3031", box(-2e6, -2e6, 2e6, 1e6)),
        ("EPSG:4326", (-10, 40, 10, 55), DEGREES, box(355, 45, 359, 50)),
        ("EPSG:4258", (-10, 40, 10, 55), "", box(-5, 45, 1, 50)),
        ("EPSG:4807", (-5, 52, 5, 58), "", box(1, 47.5, 3, 49)),
    ],
)
def test_each_centre_is_in_or_out_as_pyproj_says(system, domain, source, shape, kind):
    x, y = np.meshgrid(*(a + (np.arange(201) + 0.5) * (b - a) / 201 for a, b in (domain[::2], domain[1::2])))
    u, v = pyproj.Transformer.from_crs(system, source or DEGREES, always_xy=True).transform(x, y)
    turns = (-360, 0, 360) if source in ("", DEGREES) else (0,)
    wanted = np.any([shapely.intersects_xy(shape, u + it, v) for it in turns], axis=0)
    got = placed(mesh(system, domain, kind), shape, source).contains(x, y)
    assert wanted.sum() > 100 and (got != wanted).sum() <= 1


def test_a_thin_region_across_a_seam_does_not_become_a_band():
    spec, strip = mesh("EPSG:3857", (-5e6, -1e7, 2e7, 1e7)), box(170, 1, 190, 1.2)
    with contextlib.suppress(BadRequest):
        assert not placed(spec, strip, DEGREES).contains(0, 122_000)


def test_a_grid_with_no_datum_takes_its_own_coordinates():
    spec = mesh("+proj=tmerc +lat_0=52 +lon_0=5 +R=6370000", (0, 0, 100, 100))
    assert placed(spec, box(20, 10, 40, 30), "").bounds == (20, 10, 40, 30)


def test_a_region_elsewhere_selects_nothing():
    assert not placed(mesh(*UTM), box(20, 10, 21, 11), DEGREES).contains(5e5, 58e5)


@pytest.mark.parametrize(
    ("system", "domain", "shape", "message"),
    [
        (ROTATED.replace("+datum=WGS84", "+R=6371229"), EUROPE[1], box(8, 50, 10, 52), "PROJ knows no way"),
        ("+proj=tmerc +lat_0=52 +lon_0=5 +R=6370000", (0, 0, 100, 100), box(4, 51, 6, 53), "PROJ knows no way"),
        (ROTATED, (-28, -23, 18, 60), box(8, 50, 10, 52), "both as longitudes"),
    ],
)
def test_plain_geojson_that_cannot_be_placed_is_refused(system, domain, shape, message):
    with pytest.raises(BadRequest, match=message):
        placed(mesh(system, domain), shape, "")


@pytest.mark.parametrize(("place", "shape"), [(GLOBE, box(-20, 0, 20, 10)), (UTM, box(-180, 52, 180, 90))])
def test_no_array_is_stretched_over_a_region_that_was_cut_or_split(place, shape):
    spec = mesh(*place)
    spec.commands.update({name: it[0] for name, it in commands.builtin_commands(spec).items()})
    with pytest.raises(BadRequest, match="stretched"):
        commands.prepare(spec, "scatter", {"field": "f", "values": np.ones((2, 2)), "region": shape.__geo_interface__})


def test_a_simulations_own_polygons_are_on_its_own_datum():
    spec, bay = mesh("EPSG:4277", (-3, 51, -2.8, 51.2)), box(-2.95, 51.05, -2.9, 51.1)
    spec.regions["bay"] = Region.parse(bay).to_wire()
    spec.commands.update({name: it[0] for name, it in commands.builtin_commands(spec).items()})
    by_default = params.check(spec, {"region": params.typed(Param(bay, type="region"))}, {})
    by_name = commands.prepare(spec, "scatter", {"field": "f", "values": np.ones((2, 2)), "region": "bay"})[0]
    assert [Region.from_wire(it["region"]).bounds for it in (by_default, by_name)] == [bay.bounds] * 2


@pytest.mark.parametrize("kind", ["mesh", "points"])
@pytest.mark.parametrize(("west", "x"), [(0, -8), (0, -30), (-180, 175), (-180, 350)])
def test_a_globe_that_names_no_system_has_a_seam_too(kind, west, x):
    spec = replace(mesh("", (west, -90, west + 360, 90), kind), unit="degrees")
    longitudes = west + np.arange(0.5, 360)
    assert placed(spec, box(x, 50, x + 10, 59), "").contains(longitudes, 55).sum() == 10


@pytest.mark.parametrize("kind", ["mesh", "points"])
@pytest.mark.parametrize("system", ["", "EPSG:4326"])
def test_a_box_is_refused_if_it_would_miss_what_is_beyond_the_seam(kind, system):
    spec, declared = replace(mesh(system, GLOBE[1], kind), unit="degrees"), {"region": Param(type="region")}
    for west, east in [(-8, 2), (-30, -20), (350, 370), (-180, 180)]:
        with pytest.raises(BadRequest, match="would miss"):
            params.check(spec, declared, {"region": [west, 50, east, 59]})
        assert params.check(spec, declared | {"shape": Param((2, 2), type="shape")}, {"region": [west, 50, east, 59]})
    for west, east in [(0, 10), (350, 360), (-5, 365), (-1e30, 10)]:
        assert params.check(spec, declared, {"region": [west, 50, east, 59]})
    assert params.check(replace(spec, domain=(0, 40, 20, 60)), declared, {"region": [-8, 50, 2, 59]})


@pytest.mark.parametrize("view", [Sum(), Max()])
@pytest.mark.parametrize(("west", "east"), [(-8, 2), (-30, -20), (350, 370)])
def test_a_builtin_view_with_plain_arguments_minds_the_seam(view, west, east):
    spec, args = mesh(*GLOBE), {"field": "f", "region": [west, 50, east, 59]}
    with pytest.raises(BadRequest, match="would miss"):
        view.plan(spec, args, 1)
    assert Window().plan(spec, args, 1) and view.plan(replace(spec, crs=""), args, 1)


def test_a_box_that_begins_on_a_centre_beyond_the_seam_is_refused():
    spec = replace(mesh(*GLOBE), cells=(360, 180), levels=1)
    with pytest.raises(BadRequest, match="would miss"):
        Sum().plan(spec, {"field": "f", "region": [-0.5, 50, 2, 59]}, 1)
    assert Sum().plan(spec, {"field": "f", "region": [350, 50, 360.5, 59]}, 1)
    assert Sum().plan(replace(spec, domain=(-0.5, -90, 359.5, 90)), {"field": "f", "region": [0, 50, 360, 59]}, 1)


def test_a_line_may_not_pass_the_seam_by_part_of_a_cell():
    spec, args = mesh(*GLOBE), {"x": "f", "y": "f", "start": [355, 31]}
    with pytest.raises(BadRequest, match="would miss"):
        Flux().plan(spec, args | {"end": [360.3, 31]}, 1)
    assert Flux().plan(spec, args | {"end": [360 + 1e-9, 31]}, 1)

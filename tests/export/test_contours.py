import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from livesteer.export.contours import contours
from livesteer.model.errors import BadRequest
from livesteer.model.spec import Field, ObjectSpec

SPEC = ObjectSpec("it", "mesh", domain=(-2, -2, 2, 2), cells=(4, 4))
AT = np.arange(-1.99, 2, 0.02)
RADIUS = np.hypot(AT, AT[:, None])


def shapes(values, levels, lines=False, spec=SPEC, **more):
    found = contours(spec, {"value": values, "extent": spec.domain, **more}, levels, lines, {})
    return [shapely.geometry.shape(it["geometry"]) for it in found["features"]]


def test_polygons_have_holes_and_reach_the_edges():
    everything, outside, nothing = shapes(RADIUS, [-1, 1, 9])
    assert everything.equals(shapely.box(*SPEC.domain)) and nothing.is_empty
    assert outside.area == pytest.approx(16 - np.pi, 1e-4) and outside.geoms[0].exterior.is_ccw
    assert [it.length for it in shapes(RADIUS, [1, 9], lines=True)] == pytest.approx([2 * np.pi, 0], 1e-4)


def test_missing_samples_are_in_no_polygon():
    assert shapes(RADIUS, -1, mask=np.broadcast_to(AT < 0, RADIUS.shape))[0].bounds == pytest.approx((0, -2, 2, 2))


def test_polygons_are_valid_where_samples_equal_the_level():
    values = np.random.default_rng(0).choice([0, 1, 2, np.nan, np.inf], (30, 30))
    assert all(it.is_valid and it.area for it in shapes(values, [0, 1]))


@pytest.mark.parametrize(("west", "expected"), [(200, -160), (178, 178)])
def test_longitudes_wrap_unless_that_would_tear_them(west, expected):
    spec = replace(SPEC, domain=(west, 0, west + 4, 4), crs="EPSG:4326")
    assert shapes(RADIUS, 1, spec=spec)[0].bounds == (expected, 0, expected + 4, 4)


@pytest.mark.parametrize("levels", [[], None, [np.nan], [[1]], list(range(65)), "deep"])
def test_bad_levels_are_refused(levels):
    with pytest.raises(BadRequest, match="levels"):
        shapes(RADIUS, levels)


@pytest.mark.parametrize("seed", range(10))
def test_a_sample_beside_a_missing_one_fills_its_pixel(seed):
    rng = np.random.default_rng(seed)
    values, mask = rng.uniform(1, 3, (10, 16)), rng.random((10, 16)) < (seed + 0.5) / 11
    x, y = np.meshgrid(np.arange(-1.875, 2, 0.25), np.arange(-1.8, 2, 0.4))
    wet, deep = shapes(values, [0.05, 2], mask=mask)
    assert wet.is_valid and deep.is_valid and wet.area == pytest.approx(0.1 * (~mask).sum())
    np.testing.assert_array_equal(shapely.contains_xy(deep, x, y), ~mask & (values > 2))
    assert shapes(values, 0.05, lines=True, mask=mask)[0].is_empty


def test_a_level_beside_a_float32_field_is_a_float32():
    film, spec = np.full((4, 4), float(np.float32(0.001))), replace(SPEC, fields={"h": Field(dtype="float32")})
    track = {"spec": spec, "field": "h", "how": "max"}
    assert [it.area for it in shapes(film, [0.001, 0.0009, 1e60, -1e60], **track)] == [0, 16, 0, 16]
    assert shapes(0 * film, -1e-60, **track)[0].area == shapes(film, 0.001, **track | {"how": "first"})[0].area == 16
    [found] = contours(spec, {"value": film, "extent": SPEC.domain}, 0.001, False, {"field": "h"})["features"]
    assert found["properties"]["level"] == 0.001 and not found["geometry"]["coordinates"]


def test_so_is_one_beside_a_window_that_was_asked_for_as_float32():
    assert [it.area for it in shapes(np.full((4, 4), 0.001, np.float32), [0.001, 0.0009])] == [0, 16]

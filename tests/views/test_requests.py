"""Regions and parameters: what they select, and how bad ones are refused."""

from __future__ import annotations

import json
from typing import Annotated, Literal

import numpy as np
import pytest
from matplotlib.path import Path as Outline

from livesteer.model import cover, params
from livesteer.model.errors import BadRequest, UsageError
from livesteer.model.geojson import VERTICES_MAX
from livesteer.model.region import Point, Region
from livesteer.model.spec import Field, ObjectSpec, Param
from livesteer.model.view import load_view
from livesteer.views import builtin_views, describe

SQUARE = [[0, 0], [4, 0], [4, 4], [0, 4], [0, 0]]
HOLE = [[1, 1], [2, 1], [2, 2], [1, 2], [1, 1]]
SPEC = ObjectSpec(
    "water", "mesh", 0, (0, 0, 8, 4), (8, 4), 2, fields={"level": Field("m")}, regions={"bay": [0, 0, 1, 1]}
)


def polygon(*rings):
    return {"type": "Polygon", "coordinates": list(rings)}


def circle(vertices):
    angles = np.linspace(0, 2 * np.pi, vertices, endpoint=False)
    return np.column_stack([np.cos(angles), np.sin(angles)])


def test_a_polygon_selects_what_matplotlib_does():
    rng = np.random.default_rng(0)
    outer = circle(60) * rng.uniform(0.5, 1, (60, 1))
    x, y = np.linspace(-1.1, 1.1, 83), np.linspace(-1.1, 1.1, 71)[:, None]
    points = np.stack(np.broadcast_arrays(x, y), -1).reshape(-1, 2)
    expected = Outline(outer).contains_points(points) & ~Outline(outer * 0.4).contains_points(points)
    for outer_way, hole_way in [(1, 1), (1, -1), (-1, 1), (-1, -1)]:
        region = Region.parse(polygon(outer[::outer_way].tolist(), (outer * 0.4)[::hole_way].tolist()))
        assert region.contains(x, y).ravel().tolist() == expected.tolist()
        assert region.contains(*points.T).tolist() == expected.tolist()
        assert Region.parse(json.loads(json.dumps(region.to_wire()))) == region


def test_regions_that_share_an_edge_share_no_point():
    x, y = np.arange(0, 4, 0.5), np.arange(0, 4, 0.5)[:, None]
    halves = polygon([[0, 0], [4, 0], [4, 4]]), polygon([[0, 0], [4, 4], [0, 4]])
    for pair in (halves, ([0, 0, 2, 4], [2, 0, 4, 4])):
        assert (sum(Region.parse(half).contains(x, y).astype(int) for half in pair) == 1).all()


def test_features_are_united_where_they_overlap():
    shifted = polygon((np.array(SQUARE[::-1]) + 1.5).tolist())
    features = [{"type": "Feature", "geometry": shape} for shape in (polygon(SQUARE, HOLE), None, shifted)]
    region = Region.parse({"type": "FeatureCollection", "features": features})
    assert region.contains([3, 1.2, 1.7, 5, 5], [3, 1.2, 1.7, 5, 1]).tolist() == [True, False, True, True, False]
    assert region.bounds == (0, 0, 5.5, 5.5)


def test_a_file_from_a_gis_on_windows_loads(tmp_path):
    geometry = {"type": "MultiPolygon", "coordinates": [[[[*at, 12.5] for at in ring] for ring in (SQUARE, HOLE)]]}
    feature = {"type": "Feature", "properties": {"name": "Île"}, "geometry": geometry}
    text = json.dumps({"type": "FeatureCollection", "crs": {}, "features": [feature]}, indent=1, ensure_ascii=False)
    path = tmp_path / "bay.geojson"
    path.write_text(text, "utf-8-sig", newline="\r\n")
    assert Region.load(path) == Region.parse(polygon(SQUARE, HOLE))
    path.write_text(text, "utf-16")
    with pytest.raises(BadRequest, match="not UTF-8"):
        Region.load(path)
    path.write_text(text[:-5])
    with pytest.raises(BadRequest, match=r"bay\.geojson"):
        Region.load(path)


ZIGZAG = [[index, index % 2] for index in range(2000)] + [[2000, -1], [0, -1]]


@pytest.mark.parametrize(
    ("view", "args", "cause"),
    [
        ("max", {"field": None}, "field is required"),
        ("max", {"field": "depth"}, "no field 'depth'; the fields are level"),
        ("max", {"field": ["level"]}, "no field"),
        ("max", {"regoin": None}, "no parameter 'regoin'"),
        ("max", {"region": "sea"}, "named regions are bay"),
        ("max", {"region": 3}, "must be a box"),
        ("max", {"region": [0, 0, 1]}, "4 or 6 numbers"),
        ("max", {"region": [2, 0, 1, 1]}, "x0 must be below x1"),
        ("max", {"region": [0, 0, 0, 1, 1, 1]}, "is 2-D"),
        ("max", {"region": [0, 0, float("nan"), 1]}, "finite"),
        ("max", {"region": [0, 0, 10**400, 1]}, "finite"),
        ("max", {"region": [0, 0, "1", 1]}, "must hold numbers"),
        ("max", {"region": [0, 0, True, 1]}, "must hold numbers"),
        ("max", {"region": {}}, "type"),
        ("max", {"region": {"type": "LineString"}}, "LineString"),
        ("max", {"region": {"type": "Polygon"}}, "must be a list"),
        ("max", {"region": {"type": "Polygon", "coordinates": SQUARE}}, "vertex must be a list"),
        ("max", {"region": {"type": "FeatureCollection", "features": []}}, "no polygon"),
        ("max", {"region": polygon(SQUARE[:2])}, "at least 3"),
        ("max", {"region": polygon([[0, 0], [1, 0], [2, 0]])}, "no area"),
        ("max", {"region": polygon(circle(VERTICES_MAX + 1).tolist())}, "4096 vertices"),
        ("max", {"region": polygon(ZIGZAG)}, "crosses the outline"),
        ("probe", {"at": [9, 1]}, "outside the domain"),
        ("probe", {"at": [1, 1, 1]}, "list of 2 numbers"),
        ("line", {"start": [0, 0], "end": [1, 1], "samples": 1}, "at least 2"),
        ("line", {"start": [0, 0], "end": [1, 1], "samples": 2.5}, "whole number"),
        ("line", {"start": [0, 0], "end": [1, 1], "samples": 10**9}, "at most 65536"),
        ("line", {"start": [0, 0], "end": [1, 1], "via": [[1, 2, 3]]}, "2 numbers each"),
        ("line", {"start": [0, 0], "end": [1, 1], "via": [[1, 1e200]]}, "finite numbers within"),
        ("line", {"start": [0, 0], "end": [1, 1], "via": [[1, 2]] * 4097}, "4096 points"),
        ("max", {"where": "level = 1"}, "write '=='"),
        ("max", {"where": "level > 0,5"}, "needs an operator at character 10"),
        ("max", {"where": "level > nan"}, "no field 'nan'"),
        ("max", {"where": "depth > 1"}, "no field 'depth'"),
        ("max", {"where": " and ".join(["level > 1"] * 129)}, "256 operations"),
        ("window", {"dtype": "float16"}, "choices are exact, float32"),
        ("window", {"shape": [0, 5]}, "at least one row"),
        ("window", {"shape": [10**4, 10**4]}, "over the limit of 2097152"),
        ("window", {"shape": [1, 10**5]}, "on a side"),
        ("window", {"shape": 5}, r"\[rows, columns\]"),
        ("window", {"axis": "x"}, "is 2-D"),
        ("window", {"offset": float("inf")}, "finite"),
    ],
)
def test_a_bad_query_is_refused_with_its_cause(view, args, cause):
    with pytest.raises(BadRequest, match=cause):
        load_view(builtin_views("mesh")[view].path).plan(SPEC, {"field": "level"} | args, 4)


def test_a_handler_declares_its_parameters_by_its_signature():
    def handler(
        target: NotImported,  # noqa: F821
        at: Point,
        region: Region,
        levels: Annotated[int, Param(low=1, high=4)] = 1,
        hold: Annotated[int, Param(low=0)] | None = None,
        mode: Literal["a", "b"] = "a",
        table: np.ndarray | None = None,
        rate=0.5,
    ): ...

    declared = params.declare(handler)
    wire = params.check(SPEC, declared, {"at": (1, 2), "levels": 2.0, "table": [[1, 2], [3, 4]], "rate": 1})
    bound = params.bind(SPEC, declared, wire)
    assert bound.pop("table").tolist() == [[1, 2], [3, 4]]
    assert bound == {
        "at": (1, 2),
        "region": Region.parse(SPEC.domain),
        "levels": 2,
        "hold": None,
        "mode": "a",
        "rate": 1,
    }
    assert bound["at"].y == 2
    assert params.check(SPEC, declared, {"at": (1, 2), "region": "bay"})["region"] == [0, 0, 1, 1]
    for args, cause in [
        ({"levels": 5}, "levels must be at most 4"),
        ({"hold": -1}, "hold must be at least 0"),
        ({"mode": "c"}, "choices are a, b"),
        ({"table": [[1], [2, 3]]}, "differ in length"),
        ({"table": [1, "2"]}, "array of numbers"),
        ({"table": [[[[[1]]]]]}, "1 to 4 dimensions"),
        ({"table": [[0] * 2000] * 2000}, "limit for a list"),
        ({"table": [[1, float("nan")]]}, r"table\[0, 1\] is nan"),
        ({"rate": True}, "must be a number"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            params.check(SPEC, declared, {"at": (1, 2)} | args)


def test_a_bad_declaration_is_the_simulations_mistake():
    with pytest.raises(UsageError, match="annotate what"):
        params.declare(lambda target, what: None)
    with pytest.raises(UsageError, match="at most 1"):
        params.typed(Param(2.0, high=1))
    with pytest.raises(UsageError, match="cannot load the view"):
        describe("livesteer.views:Nothing")


def test_a_cover_maps_back_to_a_box():
    assert cover.bounds(SPEC, cover.rectangle(8, 16, 15, 63)) == (1, 1, 2, 4)
    assert cover.bounds(SPEC, 0) is None


def test_a_long_line_asks_few_nodes():
    args = {"field": "level", "start": [0, 0], "end": [8, 4], "samples": 800}
    spec = ObjectSpec("water", "mesh", 0, SPEC.domain, (4096, 4096), fields=SPEC.fields)
    assert load_view(builtin_views("mesh")["line"].path).plan(spec, args, 1000).cover.bit_count() < 4096 // 12

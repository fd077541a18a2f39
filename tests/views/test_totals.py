"""Each row of `totals` is what its view says of that polygon alone."""

import numpy as np
import pytest
from msgspec.structs import replace

from livesteer.model.errors import BadRequest
from livesteer.model.spec import Field
from tests.support.views.mesh_cases import plain
from tests.views.meshes import Mesh, ask, on_nodes


def layer(*geometries):
    features = [{"type": "Feature", "geometry": it, "properties": {"ward": f"w{n}"}} for n, it in enumerate(geometries)]
    return {"type": "FeatureCollection", "features": features}


@pytest.mark.parametrize("how", ["sum", "mean", "max", "min", "area"])
@pytest.mark.parametrize("shape", [{}, {"nested": True}, {"dim": 3}])
@pytest.mark.parametrize("silent", [(), [{1}] * 6], ids=["whole", "partial"])
def test_rows_equal_single_views(how, shape, silent):
    mesh = Mesh(3, **shape)
    nodes, polygons = on_nodes(mesh.spec, mesh.deal(6), 3), [mesh.polygon() for _ in range(8)]
    args = {"where": "wild > u", "silent": silent} | ({} if how == "area" else {"field": "level * speed"})
    found = ask(nodes, "totals", regions=layer(*polygons, None), how=how, by="ward", **args)["value"]
    singles = [ask(nodes, how, region=it, **args) for it in (*polygons, [1e3, 1e3, 2e3, 2e3])]
    assert found.pop("name") == [f"w{n}" for n in range(9)]
    for key, column in found.items():
        blank = [None] * mesh.spec.dim if key == "position" else None
        np.testing.assert_array_equal(
            column, np.array([blank if it[key] is None else it[key] for it in singles], float)
        )


@pytest.mark.parametrize(
    ("args", "message"),
    [
        ({"regions": [0, 0, 1, 1]}, "must be a GeoJSON FeatureCollection"),
        ({"regions": "{"}, "not GeoJSON"),
        ({"regions": layer()}, "there are 0 features"),
        ({"regions": layer(*[None] * 2001)}, "there are 2001 features"),
        ({"regions": layer(None, {"type": "Point", "coordinates": [0, 0]})}, "feature '1': .*made of polygons"),
        ({"by": "name"}, r"no property 'name'; it has \['ward'\]"),
        ({"field": "salt"}, "^water has no field 'salt'"),
        ({"field": None, "how": "max"}, "field is required"),
    ],
)
def test_refusals(args, message):
    mesh = Mesh(0)
    with pytest.raises(BadRequest, match=message):
        ask(on_nodes(mesh.spec, mesh.deal(1), 1), "totals", **{"regions": layer(None), "field": "u"} | args)


def test_a_whole_number_is_never_rounded():
    spec, parts = plain(8, 2, 1)
    parts[0].fields["level"] = parts[0].fields["level"].astype(np.int64) + 2**60
    nodes = on_nodes(replace(spec, fields={"level": Field(dtype="int64")}), parts, 1)
    ward = {"type": "Polygon", "coordinates": [[[0, 0], [8, 0], [8, 8], [0, 0]]]}
    with pytest.raises(BadRequest, match="would round whole numbers"):
        ask(nodes, "totals", regions=layer(ward), field="level", how="max")


@pytest.mark.parametrize("domain", [(0, -90, 360, 90), (-98, 18, -80, 31)])
def test_totals_are_served_on_a_globe(domain):
    spec, parts = plain(8, 2, 2)
    nodes, (x0, y0, x1, y1) = on_nodes(replace(spec, domain=domain, crs="EPSG:4326"), parts, 1), domain
    ward = {"type": "Polygon", "coordinates": [[[x0, y0], [(2 * x0 + x1) / 3, y0], [x0, y1], [x0, y0]]]}
    rows = ask(nodes, "totals", regions=layer(ward, None))["value"]["value"]
    assert rows.tolist() == [ask(nodes, "area", region=ward)["value"], 0] != [0, 0]

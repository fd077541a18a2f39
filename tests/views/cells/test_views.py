"""The built-in views of unstructured meshes, against Shapely and exact integrals, however the mesh is cut up."""

import numpy as np
import pyproj
import pytest
import shapely

from livesteer.model import topology
from livesteer.model.blueprint import topology_of
from livesteer.model.errors import BadRequest
from livesteer.model.parts import CellsPart
from tests.support.views.cells.views import drawn, outlines
from tests.views.cells.meshes import Mesh, Run, make_mesh, plane


def sample_places(result):
    (x0, y0, x1, y1), (rows, columns) = result["extent"], result["value"].shape
    xs, ys = x0 + np.arange(0.5, columns) * ((x1 - x0) / columns), y0 + np.arange(0.5, rows) * ((y1 - y0) / rows)
    return np.stack(np.meshgrid(xs, ys), -1)


@pytest.mark.parametrize("seed", range(36))
def test_a_window_shows_the_cell_under_each_sample(seed):
    mesh, random = drawn(seed)
    run, (low, high) = Run(mesh, 1 + seed % 4, random), np.reshape(mesh.domain, (2, 2))
    region = (low + (high - low) * np.sort(random.uniform(-0.2, 1.2, (2, 2)), 0)).ravel().tolist()
    args = {"region": region, "shape": random.integers(1, 70, 2).tolist(), "packed": bool(seed % 2)}
    numbers, heat = run.ask("window", field="number", **args), run.ask("window", field="heat", **args)
    at, expected = sample_places(numbers), np.full(args["shape"], -1)
    samples, cells = shapely.STRtree(outlines(mesh)).query(shapely.points(at.reshape(-1, 2)), "intersects")
    expected.ravel()[samples] = cells
    assert numbers["extent"] == region and "unreachable" not in numbers
    np.testing.assert_array_equal(np.where(numbers.get("mask", False), -1, numbers["value"]), expected)
    np.testing.assert_allclose(heat["value"], np.where(expected < 0, np.nan, plane(at)), rtol=1e-13, atol=1e-13)
    rounded = run.ask("window", field="heat", tolerance=0.01, **args)
    np.testing.assert_allclose(rounded["value"], heat["value"], rtol=0, atol=0.01)
    mixed = run.ask("window", field="heat * 2 - number", **args)
    np.testing.assert_array_equal(mixed["value"], heat["value"] * 2 - expected)


@pytest.mark.parametrize("seed", range(24))
def test_a_point_on_an_edge_or_a_vertex_has_one_answer_however_the_mesh_is_cut(seed):
    mesh, random = drawn(seed)
    runs, shapes = [Run(mesh, ranks, random) for ranks in (1, 2, 5)], outlines(mesh)
    for row in random.integers(len(mesh.cells), size=10):
        start, end = mesh.vertices[np.roll(mesh.cells[row], random.integers(4))[:2]].tolist()
        lines = [run.ask("line", field="number", start=start, end=end, samples=7) for run in runs]
        assert all("mask" not in it and it["value"].tolist() == lines[0]["value"].tolist() for it in lines)
        away = shapely.distance(shapes[lines[0]["value"]], shapely.points(np.linspace(start, end, 7)))
        assert away.max() <= 1e-11 * max(mesh.domain)
        for run in runs:
            probe = run.ask("probe", field="number", at=start)
            assert probe["value"] == lines[0]["value"][0] == run.parts[probe["rank"]].fields["number"][probe["row"]]
            assert probe["position"] == pytest.approx(mesh.centres[probe["value"]], rel=1e-14)
            assert run.ask("probe", field="heat", at=start)["value"] == plane(np.array(start))
            assert mesh.vertices[run.ask("probe", field="label", at=start)["value"]].tolist() == start


def test_an_edge_belongs_to_the_square_that_starts_there_as_among_boxes():
    random = np.random.default_rng(0)
    run = Run(make_mesh(8, random, split=0), 3, random)
    found = run.ask("window", field="number", region=[-0.5, -0.5, 8.5, 8.5], shape=[9, 9])["value"]
    starts = np.minimum(np.arange(9), 7)
    np.testing.assert_array_equal(found, 8 * starts[:, None] + starts)


def test_a_hanging_vertex_leaves_neither_a_crack_nor_an_overlap():
    random = np.random.default_rng(0)
    a, b = np.array([0.1, 0.2]), np.array([0.93, 0.77])
    vertices = np.array([a, b, [0.9, 0.1], [0.1, 0.9], a + (b - a) / 3])
    mesh = Mesh((0, 0, 1, 1), vertices, [[0, 1, 2], [0, 4, 3], [4, 1, 3]])
    for owners in ([0, 0, 0], [0, 1, 2]):
        line = Run(mesh, owners, random).ask("line", field="heat", start=a.tolist(), end=b.tolist(), samples=3001)
        np.testing.assert_allclose(line["value"], plane(np.linspace(a, b, 3001)), rtol=1e-14)


@pytest.mark.parametrize("seed", range(16))
def test_a_point_just_inside_a_cell_is_found_there_however_thin_the_cell(seed):
    random = np.random.default_rng(seed)
    mesh = make_mesh(12, random, (0, 0, 1, 10.0 ** -(seed % 5)), grading=1 + seed % 3, split=seed // 8)
    mesh.vertices = (mesh.vertices.view(complex) * np.exp(1j * seed)).view(float)
    found = topology_of((-2, -2, 2, 2), mesh.vertices, [it[:: random.choice([1, -1])] for it in mesh.cells])
    rows = random.integers(len(mesh.cells), size=4000)
    shares = 10 ** random.uniform(-3 - (seed % 5 < 2) * 2, 0, (len(rows), len(mesh.cells[0]), 1))
    xs, ys = ((mesh.vertices[mesh.cells][rows] * shares).sum(1) / shares.sum(1)).T.copy()
    np.testing.assert_array_equal(found.locate(xs, ys, False).rows, rows)


@pytest.mark.parametrize("width", [1e-14, 1e-9, 1e-6, 1e-4, 1e12])
def test_windows_of_any_size_find_their_cells(width):
    random = np.random.default_rng(0)
    run = Run(make_mesh(8, random, jitter=0.2), 2, random)
    found = run.ask("window", field="heat", region=[2.7 - width, 5.1 - width, 2.7 + width, 5.1 + width], shape=[9, 9])
    at = sample_places(found)
    np.testing.assert_allclose(found["value"], np.where((abs(at - 4) <= 4).all(-1), plane(at), np.nan), rtol=1e-13)


@pytest.mark.parametrize("seed", range(24))
def test_sums_are_integrals_and_count_each_cell_and_vertex_once(seed):
    mesh, random = drawn(seed)
    run, shapes = Run(mesh, 1 + seed % 5, random, unit="m"), outlines(mesh)
    areas, used = shapely.area(shapes), mesh.vertices[np.unique(np.concatenate(mesh.cells))]
    exact = (areas * plane(shapely.get_coordinates(shapely.centroid(shapes)))).sum()
    heat, depth = run.ask("sum", field="heat"), run.ask("mean", field="depth")
    assert (heat["count"], depth["count"], heat["unit"]) == (len(used), len(mesh.cells), "K * m2")
    wanted = [exact, areas.sum(), plane(used).sum(), np.average(plane(mesh.centres), weights=areas)]
    np.testing.assert_allclose([heat["value"], heat["area"], heat["plain"], depth["value"]], wanted, rtol=1e-10)
    hottest = run.ask("max", field="heat")
    assert hottest["value"] == plane(used).max() == plane(np.array(hottest["position"]))

    low, high = np.reshape(mesh.domain, (2, 2))
    polygon = shapely.Polygon(low + (high - low) * np.array([[-0.11, 0.13], [0.97, 0.31], [0.43, 1.21]]))
    chosen = shapely.contains_xy(polygon, *mesh.centres.T) & (np.arange(len(areas)) > 2)
    args = {"region": polygon.__geo_interface__, "where": "number > 2"}
    assert run.ask("area", **args)["value"] == pytest.approx(areas[chosen].sum(), rel=1e-10, abs=0)
    assert run.ask("min", field="number", **args)["value"] == (chosen.argmax() if chosen.any() else None)
    mixed = run.ask("sum", field="heat", **args)["value"]
    assert mixed == pytest.approx((areas * plane(mesh.centres))[chosen].sum(), rel=1e-10, abs=0)


def test_vertices_on_the_walls_are_in_a_region_that_reaches_them_and_nans_count_once():
    random = np.random.default_rng(1)
    run = Run(make_mesh(8, random), 3, random)
    assert run.ask("sum", field="heat", region=[0, 0, 8, 8])["count"] == 81
    assert run.ask("sum", field="heat", region=[7.5, 0, 8, 8])["count"] == 9
    for part in run.parts:
        part.fields["heat"][part.fields["label"] == 40] = np.nan
    for args in ({"field": "heat"}, {"field": "label", "where": "heat > -99"}):
        total = run.ask("sum", **args)
        assert (total["count"], total["nonfinite"], total["nonfinite_position"]) == (80, 1, [4, 4])
        assert 62 < total["area"] < 64 and np.isfinite(total["value"])
    assert run.ask("probe", field="heat", at=[3, 4])["value"] == 7
    named = run.ask("probe", field="heat", at={"quay": [3, 4]})
    assert (named["value"].tolist(), named["names"]) == ([7], ["quay"])
    with pytest.raises(BadRequest, match="heat is on vertices, and where reads a field on cells"):
        run.ask("max", field="heat", where="depth > 0")


@pytest.mark.parametrize("seed", range(12))
def test_long_runs_of_cells_are_reduced_as_numpy_would(seed):
    random = np.random.default_rng(seed)
    run, mesh = Run(make_mesh(1, random), 1, random), make_mesh(48, random, split=0)
    ghost, values = np.zeros(len(mesh.cells), bool), random.normal(size=len(mesh.cells)).round(seed % 3)
    ghost[random.integers(700, size=9)] = ghost[1500:1900] = True
    values[ghost], values[random.integers(len(values), size=seed % 4)] = random.choice([9, np.nan]), np.nan
    run.parts = [CellsPart(0, topology_of(mesh.domain, mesh.vertices, mesh.cells, ghost=ghost), {"depth": values})]
    for where, own in ((None, values[~ghost]), ("depth < 1", values[~ghost & ~(values >= 1)])):
        for view, reduce in (("max", np.nanmax), ("min", np.nanmin), ("mean", np.nanmean)):
            found = run.ask(view, field="depth", where=where)
            assert (found["value"], found["nonfinite"]) == (pytest.approx(reduce(own)), np.isnan(own).sum())
        assert (found["count"], found["plain"]) == (np.isfinite(own).sum(), pytest.approx(np.nansum(own)))


def test_areas_in_degrees_are_the_ellipsoids():
    random = np.random.default_rng(2)
    run = Run(make_mesh(8, random, (10, 50, 14, 62), jitter=0.2), 2, random, crs="EPSG:4326")
    true, _ = pyproj.Geod(ellps="WGS84").geometry_area_perimeter(shapely.box(10, 50, 14, 62).segmentize(0.001))
    assert run.ask("area")["value"] == pytest.approx(true, rel=1e-9) == run.ask("sum", field="heat")["area"]


def test_a_hole_is_not_an_unreachable_node():
    random = np.random.default_rng(3)
    mesh = make_mesh(8, random, hole=True)
    run = Run(mesh, (mesh.centres[:, 0] > 6).astype(int), random)
    found = run.ask("window", silent=[1], field="depth", shape=[8, 8], packed=True)
    assert (found["unreachable"] == (np.arange(8) >= 6)).all()
    assert np.argwhere(found["mask"] & ~found["unreachable"]).tolist() == [[3, 3], [3, 4], [4, 3], [4, 4]]
    hole, edge = (run.ask("probe", silent=[1], field="depth", at=at) for at in ([4, 4], [6, 1.5]))
    assert (hole["mask"], hole["unreachable"]) == (True, False)
    assert (edge["mask"], edge["unreachable"]) == (True, True), "the silent rank's cell is the one that holds this edge"
    assert run.ask("probe", silent=[0], field="depth", at=[6, 1.5])["rank"] == 1


def test_copies_that_are_not_marked_as_ghosts_are_refused():
    random = np.random.default_rng(4)
    run = Run(make_mesh(2, random), 1, random)
    [part] = run.parts
    run.parts = [part, CellsPart(1, part.topology, part.fields)]
    with pytest.raises(BadRequest, match="mark every copy of a cell as a ghost"):
        run.ask("probe", field="depth", at=[1, 2])
    twice = topology_of(run.spec.domain, part.topology.coordset, np.tile(part.topology.connectivity, (2, 1)))
    run.parts = [CellsPart(0, twice, part.fields)]
    with pytest.raises(BadRequest, match="mark every copy of a cell as a ghost"):
        run.ask("window", field="heat")


def test_what_is_kept_for_repeated_windows_is_bounded_and_holds_no_values(monkeypatch):
    monkeypatch.setattr(topology, "KEPT_BYTES", 1 << 20)
    random = np.random.default_rng(5)
    run = Run(make_mesh(4, random, split=0), 1, random)
    [part] = run.parts
    for side in range(60, 90):
        before = run.ask("window", field="heat", shape=[side, side])["value"]
    assert 1 << 19 < part.topology._kept_bytes <= (1 << 20) + 16 * topology.KEPT_BYTES_A_CELL
    part.fields["heat"] *= 2
    np.testing.assert_array_equal(run.ask("window", field="heat", shape=[side, side])["value"], 2 * before)


def test_what_is_asked_for_once_is_soon_dropped_and_what_comes_again_stays():
    found, made = topology_of((0, 0, 1, 1), SQUARE, [[0, 1, 2]]), []

    def ask(numbers):
        for number in numbers:
            [array] = found.kept((number,), lambda it=number: made.append(it) or (np.full(1 << 17, it),))
            assert array[0] == number

    ask([*range(8)] * 2)
    ask(range(100, 200))
    assert found._kept_bytes < 14 << 20
    made.clear()
    ask(range(8))
    assert not made


SQUARE = [[0, 0], [1, 0], [1, 1], [0, 1]]


@pytest.mark.parametrize(
    ("coordset", "connectivity", "more", "cause"),
    [
        (SQUARE, [[0, 1, 3, 2]], {}, "cell 0, .* is not convex.* tensor order"),
        ([[0, 0], [1, 0], [0.2, 0.2], [0, 1]], [[0, 1, 2, 3]], {}, "is not convex"),
        (SQUARE, [[1, 2, 3, 4]], {}, "names vertices 1 to 4, and those of coordset are 0 to 3"),
        (SQUARE, [[0, 1, 2, -1]], {}, "names vertices -1 to 2"),
        (SQUARE, [[0, 1, 2**32 + 2]], {}, "names vertices 0 to 4294967298"),
        (SQUARE, [[0.0, 1.0, 2.0]], {}, "whole numbers"),
        (SQUARE, [[0, 1, 2, 3, 0, 1]], {}, "Only triangles and quadrilaterals"),
        (SQUARE, [0, 1, 2, 3, 0], {"sizes": [5]}, "sizes must be 3 or 4"),
        (SQUARE, [0, 1, 2, 3], {"sizes": [3]}, "sizes add up to 3"),
        (np.transpose(SQUARE), [[0, 1, 2]], {}, "a row of x and y for each vertex"),
        ([[0, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]], [[0, 1, 2, 3]], {}, "only flat meshes"),
        ([[0, 0], [1.01, 0], [0, 1]], [[0, 1, 2]], {}, r"vertex 1, at \[1.01, 0.0\], is outside the domain"),
        ([[0, 0], [1, 0], [0, np.nan]], [[1, 2, 3]], {"origin": 1}, "vertex 3, .*nan.* is outside"),
        (SQUARE, [[0, 1, 2]], {"ghost": [0, 1]}, "ghost must have a flag for each of the 1 cells"),
        (SQUARE, [[0, 1, 2]], {"ghost": 37}, "not a count, a row or a rank"),
        (np.ma.masked_equal(SQUARE, 1), [[0, 1, 2]], {}, "nan.* is outside"),
        (SQUARE, np.ma.masked_equal([[0, 1, 2]], 1), {}, "names vertices -1 to 2"),
        (SQUARE, [[0, 1, 2]], {"vertex_ghost": [1]}, "for each of the 4 vertices"),
    ],
)
def test_a_mesh_that_cannot_be_described_is_refused_with_the_cause(coordset, connectivity, more, cause):
    with pytest.raises(ValueError, match=cause):
        topology_of((0, 0, 1, 1), coordset, connectivity, **more)

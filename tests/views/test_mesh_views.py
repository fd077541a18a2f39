"""Every mesh view against plain NumPy, for random meshes, storage, placements and merge orders."""

import numpy as np
import pytest

from livesteer.model.region import Region
from tests.support.views.mesh_views import same_samples, window_points
from tests.views.meshes import FIELDS, Mesh, ask, on_nodes

SHAPES = {
    "tiled": {},
    "no ghosts": {"ghosts": 0},
    "uneven": {"uniform": False, "levels": 3},
    "ratio 3": {"ratio": 3},
    "ratios by level": {"ratio": (4, 2)},
    "nested ratios by level": {"ratio": (2, 3), "nested": True},
    "nested": {"nested": True},
    "nested uneven": {"nested": True, "uniform": False, "levels": 3},
    "3-D": {"dim": 3},
    "3-D nested": {"dim": 3, "nested": True},
}


@pytest.fixture(params=[(shape, seed) for shape in SHAPES for seed in range(2)], ids=str)
def world(request):
    shape, seed = request.param
    mesh = Mesh([seed, len(shape)], **SHAPES[shape])
    nodes = [3, 40][seed]
    return mesh, on_nodes(mesh.spec, mesh.deal(2 * nodes + 1, bounds=len(shape) % 2 == seed), nodes)


def test_probe(world):
    mesh, nodes = world
    for at in [mesh.low, mesh.high, *mesh.rng.uniform(mesh.low, mesh.high, (10, mesh.spec.dim))]:
        field = mesh.rng.choice(list(FIELDS))
        result = ask(nodes, "probe", field=str(field), at=at.tolist())
        np.testing.assert_array_equal(result["value"], mesh.sample(field, at[None])[0][0])
        assert (abs(result["position"] - at) <= mesh.spacing(result["level"]) * 0.500001).all()
        assert not mesh.sample(field, at[None], {result["rank"]})[1][0]


@pytest.mark.parametrize("count", [63, 64, 2048])
def test_a_probe_of_many_points(world, count):
    """From 64, the kernel sorts them. Some are the domain's corners, and some repeat."""
    mesh, nodes = world
    at = mesh.rng.uniform(mesh.low, mesh.high, (count, mesh.spec.dim))
    at[:4], at[-8:, 0] = [mesh.high, mesh.low, at[5], at[5]], at[6, 0]
    for field in FIELDS:
        result = ask(nodes, "probe", field=field, at=at.tolist())
        np.testing.assert_array_equal(result["value"], mesh.sample(field, at)[0])


def test_line(world):
    mesh, nodes = world
    for field in FIELDS:
        start, end = mesh.rng.permuted(np.reshape(mesh.box(), (2, -1)), axis=0)
        start, end = {"u": (mesh.high, mesh.low), "v": (start, start)}.get(field, (start, end))
        samples = int(mesh.rng.choice([2, 17, 800]))
        points = start + (end - start) * (np.arange(samples) / (samples - 1))[:, None]
        points[-1] = end
        result = ask(nodes, "line", field=field, start=start.tolist(), end=end.tolist(), samples=samples)
        same_samples(result, *mesh.sample(field, points))


def test_window(world):
    mesh, nodes = world
    for field in [*FIELDS] * 2:
        region, shape = mesh.region(), [[1, 1], [7, 13], [60, 90]][mesh.rng.integers(3)]
        plane = {"axis": str(mesh.rng.choice(list("xyz")))} if mesh.spec.dim == 3 else {}
        if plane and field == "u":
            plane["offset"] = mesh.rng.uniform(mesh.low, mesh.high)["xyz".index(plane["axis"])]
        points = window_points(mesh, region, shape, **plane)
        values, missing = mesh.sample(field, points)
        if isinstance(region, dict):
            missing |= ~Region.parse(region).contains(*np.moveaxis(points, -1, 0))
        result = ask(nodes, "window", field=field, region=region, shape=shape, **plane)
        same_samples(result, np.where(missing, np.nan, values), missing)


def check_reductions(mesh, nodes, field, region):
    values, areas, centres = mesh.cells(field, region)
    finite = np.isfinite(values)
    results = {name: ask(nodes, name, field=field, region=region) for name in ("max", "min", "sum", "mean")}
    for result in results.values():
        assert result["nonfinite"] == (~finite).sum()
        assert result["nonfinite_position"] == (None if finite.all() else centres[~finite][0].tolist())
    values, areas, centres = (it[~np.isnan(values)] for it in (values, areas, centres))
    with np.errstate(invalid="ignore"):
        total, plain = (values * areas).sum(), values.sum()
    assert results["sum"]["count"] == len(values)
    assert results["sum"]["value"] == pytest.approx(total, abs=1e-9, nan_ok=True)
    assert results["sum"]["plain"] == pytest.approx(plain, abs=1e-9, nan_ok=True)
    assert results["mean"]["value"] == (
        pytest.approx(total / areas.sum(), abs=1e-9, nan_ok=True) if len(values) else None
    )
    for name, turned in (("max", values), ("min", -values)):
        best = turned.argmax() if len(values) else None
        expected = (None, None) if best is None else (values[best], centres[best].tolist())
        assert (results[name]["value"], results[name]["position"]) == expected


def test_reductions(world):
    mesh, nodes = world
    for field in FIELDS:
        for _ in range(2):  # the second finds the first one's summaries
            check_reductions(mesh, nodes, field, mesh.region())


@pytest.mark.parametrize("shape", ["tiled", "nested", "3-D", "3-D nested"])
def test_large_patches_are_read_in_tiles(shape):
    mesh = Mesh(1, **SHAPES[shape], side=22 if "3-D" in shape else 150)
    nodes = on_nodes(mesh.spec, mesh.deal(2, bounds=True), 1)
    for field, region in [("wild", None), ("kind", mesh.polygon()), ("speed", None), ("wild", mesh.box())]:
        check_reductions(mesh, nodes, field, region)


def test_layout(world):
    mesh, nodes = world
    for limit in (1, 9, 70, 4000):
        region = mesh.region()
        expected = [patch for patch in mesh.patches if mesh.selected(patch, region).any()]
        expected.sort(key=lambda patch: (patch.level, *patch.lo[::-1]))
        result = ask(nodes, "layout", region=region, limit=limit)
        assert result["total"] == len(expected)
        for column, values in result["value"].items():
            assert values.tolist() == [np.asarray(getattr(patch, column)).tolist() for patch in expected[:limit]]


def test_polyline(world):
    mesh, nodes = world
    for samples in (2, 9, 700):
        vertices = np.reshape([mesh.box(), mesh.box(), mesh.box()], (6, -1))[[0, 1, 1, 2, 3, 4, 5, 5]]
        reached = np.append(0, np.linalg.norm(np.diff(vertices, axis=0), axis=1).cumsum())
        distance = np.linspace(0, reached[-1], samples)
        points = np.column_stack([np.interp(distance, reached, axis) for axis in vertices.T])
        start, *via, end = vertices.tolist()
        result = ask(nodes, "line", field="speed", start=start, via=via, end=end, samples=samples)
        same_samples(result, *mesh.sample("speed", points))
        np.testing.assert_allclose([result["length"], *result["distance"]], [reached[-1], *distance])


def test_windows_are_exact_unless_32_bits_are_asked_for(world):
    _, nodes = world
    for field in FIELDS:
        exact, short = (ask(nodes, "window", field=field, shape=[30, 50], dtype=it) for it in ("exact", "float32"))
        assert (exact["value"].dtype, short["value"].dtype) == ("float64", "float32")
        np.testing.assert_array_equal(short["value"], exact["value"].astype("float32"))


def test_conditions(world):
    mesh, nodes = world
    for _ in range(3):
        region = mesh.region()
        (u, areas, centres), (speed, kind, wild) = (
            mesh.cells("u", region),
            (mesh.cells(name, region)[0] for name in ("speed", "kind", "wild")),
        )
        met = (speed >= 1.5) & (kind != 0)
        args = {"region": region, "where": "speed>=1.5 and  kind != 0"}
        area, least = ask(nodes, "area", **args), ask(nodes, "min", field="u", **args)
        assert (area["value"], area["count"]) == (pytest.approx(areas[met].sum()), met.sum())
        assert ask(nodes, "sum", field="u", **args)["value"] == pytest.approx(u[met] @ areas[met], abs=1e-9)
        assert least["position"] == (centres[met][u[met].argmin()].tolist() if met.any() else None)
        assert ask(nodes, "area", region=region)["value"] == pytest.approx(areas.sum())
        unsure = ask(nodes, "area", region=region, where="wild < 0")
        assert (unsure["count"], unsure["nonfinite"]) == ((wild < 0).sum(), np.isnan(wild).sum())

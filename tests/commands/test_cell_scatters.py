"""What cells take of a raster, against Shapely's intersections, however the mesh is cut up."""

from types import SimpleNamespace

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from livesteer import commands
from livesteer.compat.rules import CURRENT
from livesteer.model import params
from tests.support.views.cells.views import drawn, outlines
from tests.views.cells.meshes import Run, make_mesh


def scatter(run, field="depth", **args):
    """Into a field of -1. Returns each cell's new value, and the shortfall."""
    spec = replace(run.spec, commands={name: it for name, (it, _) in commands.builtin_commands(run.spec).items()})
    wire, _ = commands.prepare(spec, "scatter", {"field": field, **args})
    found, shortfalls = {}, []
    for part in [it for it in run.parts if len(it.topology.connectivity)]:
        values = np.full_like(part.fields[field], -1)
        calls = dict.fromkeys(["array", "edit", "announce"], lambda *_, it=values, **__: it)
        target = SimpleNamespace(spec=spec, rules=CURRENT, topology=part.topology, **calls)
        staged = commands.stage(target, "scatter", **params.bind(spec, spec.commands["scatter"].params, wire))
        staged.commit()
        part.fields[field] = values
        shortfalls += filter(None, [staged.shortfall])
        for centre, value in zip(part.topology.positions(False).tolist(), values.tolist(), strict=True):
            assert found.setdefault(tuple(centre), value) == value, "a ghost gets the same bits as its owner"
    return found, sum(shortfalls, None)


def in_order(mesh, found):
    _, rows = shapely.STRtree(shapely.points(list(found))).query_nearest(shapely.points(mesh.centres))
    return np.array(list(found.values()))[rows]


def overlaps(mesh, box, shape):
    """The area that each cell shares with each element."""
    xs, ys = np.linspace(box[0], box[2], shape[1] + 1), np.linspace(box[1], box[3], shape[0] + 1)[:, None]
    elements = shapely.box(xs[:-1], ys[:-1], xs[1:], ys[1:]).ravel()
    return shapely.area(shapely.intersection(outlines(mesh)[:, None], elements))


@pytest.mark.parametrize("seed", range(24))
def test_each_cell_takes_its_mean_so_the_integral_is_kept(seed):
    mesh, random = drawn(seed)
    values = random.uniform(1, 9, random.integers(1, 12, 2))
    found, shortfall = scatter(Run(mesh, 1 + seed % 3, random), values=values)
    expected = overlaps(mesh, mesh.domain, values.shape) @ values.ravel() / shapely.area(outlines(mesh))
    np.testing.assert_allclose(in_order(mesh, found), expected, rtol=2e-5)
    assert shortfall is None and found == scatter(Run(mesh, 4, random), values=values)[0]
    assert set(scatter(Run(mesh, 2, random), values=np.full((7, 5), 0.1))[0].values()) == {0.1}


@pytest.mark.parametrize("seed", range(8))
def test_an_extreme_reaches_every_cell_that_its_box_touches(seed):
    random = np.random.default_rng(seed)
    mesh, box, values = (
        make_mesh(8, random, jitter=0.2),
        [1.1, 3.4, 6.3, 3.5 + seed / 2],
        random.integers(-9, 9, (3, 9)),
    )
    shared, (method, extreme) = overlaps(mesh, box, values.shape), [("max", max), ("min", min)][seed % 2]
    found, _ = scatter(Run(mesh, 3, random), "number", values=values, region=box, resample=method)
    covered = np.isclose(shared.sum(1), shapely.area(outlines(mesh)))
    expected = [extreme([*values.flat[it > 0], *[-1][int(whole) :]]) for it, whole in zip(shared, covered, strict=True)]
    assert in_order(mesh, found).tolist() == expected


def test_a_source_that_is_finer_than_the_cells_arrives_or_is_reported():
    random, source = np.random.default_rng(0), np.zeros((800, 800))
    run = Run(make_mesh(8, random, jitter=0.2), 3, random)
    source[311, 207] = 360_000 / 0.01**2
    assert scatter(run, values=source)[1] is None
    assert run.ask("sum", field="depth")["value"] == pytest.approx(360_000, rel=1e-9)
    assert scatter(run, values=source[111:511, 7:407], region=[0.07, 1.11, 4.07, 5.11])[1] is None
    _, short = scatter(run, values=source[311:312, 207:208], region=[2.07, 3.11, 2.08, 3.12])
    assert (short.asked, short.changed) == (pytest.approx(360_000), 0)
    rain = {"values": [[1.0]], "region": [1.3, 1.3, 6.6, 6.6]}
    assert scatter(run, **rain)[1].straddling > 10 and scatter(run, **rain, resample="surface")[1] is None
    assert scatter(Run(make_mesh(8, random), 2, random), values=[[1.0]], region=[1, 1, 6, 8])[1] is None


def test_in_degrees_the_integral_is_by_true_areas():
    random = np.random.default_rng(0)
    run = Run(make_mesh(3, random, (0, 0, 60, 80), jitter=0.2), 2, random, crs="EPSG:4326")
    scatter(run, values=[[0.0], [1.0]])
    share = 1 - np.sin(np.radians(40)) / np.sin(np.radians(80))
    assert run.ask("mean", field="depth")["value"] == pytest.approx(share, rel=0.007), "the ellipsoid's flattening"


def test_the_edge_of_a_part_of_an_array_is_checked_too():
    random = np.random.default_rng(0)
    run, rain = Run(make_mesh(8, random), 2, random), {"values": np.ones((3, 3)), "extent": [0, 0, 8, 8]}
    for box, is_reported in (([1, 1, 6, 6], False), ([1.2, 1.2, 5.8, 5.8], True)):
        for region in (box, shapely.box(*box).__geo_interface__):
            short = scatter(run, region=region, **rain)[1]
            assert bool(short) == is_reported
            assert not short or short.changed - short.asked == pytest.approx(25 - 4.6**2, rel=0.15)

"""Unstructured meshes through real processes, in both lanes."""

import sys
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkFiltersParallel import vtkIntegrateAttributes
from vtkmodules.vtkIOHDF import vtkHDFReader

import livesteer
from livesteer.launch import LocalCluster
from tests.support import ROOT, wait_until
from tests.views.cells.meshes import MESHES, plane

COMMAND = [sys.executable, "-m", "mpi4py", str(Path(__file__).with_name("bay.py"))]
CENTRES = np.stack(np.meshgrid(np.arange(0.5, 8), np.arange(0.5, 8)), -1)
ISLAND = (abs(CENTRES - 4) < 1).all(-1)


@pytest.fixture(scope="module", params=["frames", "boundary"])
def cluster(request, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LIVESTEER_LANE", request.param)
        patch.setenv("PYTHONPATH", str(ROOT), prepend=":")
        folder = tmp_path_factory.mktemp("run")
        with LocalCluster(folder, nodes=2, ranks=2, mpi=True, command=COMMAND) as cluster:
            yield cluster


@pytest.fixture
def run(cluster):
    with cluster.connect(timeout=120) as run:
        yield run


@pytest.fixture
def roomy(run):
    """Whether tracks on so restless a mesh fit the default budget depends on the host."""
    budget = run.status().budget
    run.set_budget(1.0)
    yield
    run.set_budget(budget)


def test_every_reply_is_of_one_step_while_cells_are_refined_and_change_ranks(run):
    bay = run["bay"]
    for _ in range(6):
        window, mean, top = bay.window("heat", shape=(8, 8)), bay.mean("heat"), bay.max("heat")
        np.testing.assert_array_equal(window.mask, ISLAND)
        np.testing.assert_allclose(window.value[~ISLAND], plane(CENTRES[~ISLAND]) + window.step, rtol=1e-14)
        assert (mean.value, mean.area) == pytest.approx((9 + mean.step, 60), rel=1e-13)
        assert mean.count == (80, 280)[mean.step % 2]
        assert (top.value, top.position) == (19 + top.step, [8, 0])
        probe, line = bay.probe("depth - number * 0", (1.3, 6.1)), bay.line("heat", (0, 4), (8, 4), 9)
        assert probe.value == pytest.approx(plane(np.array(probe.position)) + probe.step, rel=1e-14)
        assert line.value.tolist() == [None if x == 4 else 1 + 2 * x + line.step for x in range(9)]
        several = bay.probe("heat", [(8, 8), (4, 4)])
        assert several.value.tolist() == [15 + several.step, None]
        wait_until(lambda: bay.area().step > line.step)  # noqa: B023


def test_tracks_and_records_follow_cells_that_are_refined_and_change_ranks(run, roomy):
    bay, gauges = run["bay"], [(0, 0), (4, 4), (6, 2), (8, 8)]
    began = bay.track("coldest", "heat * 2", "min", shape=(8, 8)).wait().step
    run.record("gauges", "bay", "probe", {"field": "heat", "at": gauges}).wait()
    run.record("mean", "bay", "mean", {"field": "heat", "where": "heat > -9"}).wait()
    wait_until(lambda: len(run.series("mean").steps) > 6)
    means, gauged, coldest = run.series("mean"), run.series("gauges"), bay.tracked("coldest")
    for name in ("coldest", "gauges", "mean"):
        run.forget(name).wait()
    np.testing.assert_allclose(means.values, 9 + means.steps, rtol=1e-13)
    expected = np.add.outer(gauged.steps, [3, np.nan, 14, 15])
    np.testing.assert_array_equal(np.ma.filled(gauged.values, np.nan), expected)
    np.testing.assert_array_equal(coldest.mask, ISLAND)
    steps = (coldest.value / 2 - plane(CENTRES))[~ISLAND]
    np.testing.assert_allclose(steps, began, rtol=1e-12)


def test_a_track_has_the_same_samples_as_a_window_on_every_edge(run, roomy):
    bed, on_edges = run["bed"], {"region": [-0.25, -0.25, 8.25, 8.25], "shape": (17, 17)}
    for name in ("bed", "bay"):
        run[name].track(f"{name} time", "number >= 0", "duration", **on_edges).wait()
    for how in ("min", "max"):
        began = bed.track(how, "number", how, **on_edges).wait().step
    wait_until(lambda: bed.tracked("max").step > began + 6)
    window = bed.window("number", **on_edges)
    assert window.mask.sum() == 9
    for how in ("min", "max"):
        np.testing.assert_array_equal(bed.tracked(how).value, np.where(window.mask, np.nan, window.value))
        run.forget(how).wait()
    for name in ("bed", "bay"):
        times = run[name].tracked(f"{name} time")
        run.forget(f"{name} time").wait()
        np.testing.assert_array_equal(times.mask, window.mask)
        assert np.ptp(times.value[~window.mask]) == 0, "one rank alone has each sample at each step"


def test_one_forgotten_ghost_stops_sums_until_it_is_flagged(run):
    slips = run["slips"]

    def area():
        try:
            return slips.area().value
        except livesteer.BadRequest as error:
            return str(error)

    assert area() == 60
    slips.forget_ghosts(1).wait()
    wait_until(lambda: "would count twice" in str(area()))
    wait_until(lambda: "is owned on rank 0 and on rank 1" in str(run.status().problems))
    slips.forget_ghosts(0).wait()
    wait_until(lambda: area() == 60 and "is owned" not in str(run.status().problems))


def test_a_gather_opens_in_vtk_and_gdal_with_the_same_integrals(run, tmp_path):
    got = run["bay"].gather(["heat", "depth", "number"], out=tmp_path / "bay.zarr")
    mesh = MESHES[got.step % 2]
    numbers = got.values["number"][...]
    assert sorted(numbers) == list(range(len(mesh.cells)))
    np.testing.assert_allclose(got.patches.position, mesh.centres[numbers], rtol=1e-15)
    corners = np.stack([got.patches.x, got.patches.y], -1)
    np.testing.assert_array_equal(got.values["heat"][...], plane(corners) + got.step)

    got.save(tmp_path / "bay.vtkhdf")
    reader, integrals = vtkHDFReader(file_name=str(tmp_path / "bay.vtkhdf")), vtkIntegrateAttributes()
    integrals.SetInputConnection(reader.GetOutputPort())
    integrals.Update()
    grid, totals = reader.GetOutput(), integrals.GetOutput()
    assert (grid.GetNumberOfCells(), grid.GetNumberOfPoints()) == (len(mesh.cells), (80, 280)[got.step % 2])
    assert vtk_to_numpy(grid.GetFieldData().GetArray("step")).tolist() == [got.step]
    for found in (totals.GetPointData().GetArray("heat"), totals.GetCellData().GetArray("depth")):
        assert found.GetValue(0) == pytest.approx(60 * (9 + got.step), rel=1e-12)

    got.save(tmp_path / "bay.tif")
    (window := run["bay"].window("heat", shape=(16, 16))).save(tmp_path / "window.tif")
    for name, step in (("bay.tif", got.step), ("window.tif", window.step)):
        with rasterio.open(tmp_path / name) as file:
            at = np.stack(file.xy(*np.indices(file.shape).reshape(2, -1)), -1)
            heat, dry = file.read(1).ravel(), (abs(at - 4) < 1 - 1e-9).all(-1)
            np.testing.assert_allclose(heat, np.where(dry, np.nan, plane(at) + step), rtol=1e-13)
            assert (file.crs.to_epsg(), tuple(file.bounds)) == (27700, pytest.approx((0, 0, 8, 8)))
    assert got.to_xarray()["heat"].dims == ("y", "x")
    part = run["bed"].gather("heat * 2", region=[0, 0, 2, 8])
    assert part.value.shape == ((MESHES[0].centres[:, 0] < 2).sum(), 4)


def test_a_gather_goes_back_to_its_cells_and_vertices_or_is_rejected_whole(run):
    bed, east = run["bed"], [5.5, 0, 8, 8]
    for name in ("depth", "heat", "label"):
        whole, part, before = bed.gather(name), bed.gather(name, region=east), bed.sum(name, region=east)
        bed.set(name, 0)
        assert bed.scatter(name, part).wait().pieces == before.count
        assert bed.sum(name).value == pytest.approx(before.value, rel=1e-13)
        assert bed.scatter(name, whole).wait().status == "applied"
        np.testing.assert_array_equal(bed.gather(name).value, whole.value)
    for at in ([(0, 0), (0.5, 0)], [(0, 0), (0, 0)]):
        assert bed.scatter("label", [7, 8], at=at).wait().status == "rejected"
    assert bed.probe("label", (0, 0)).value == 0 == bed.max("strays").value
    for field, values, cause in (("depth", whole, "gather of vertices"), ("heat", [[1.0]], "resample='sample'")):
        with pytest.raises(livesteer.BadRequest, match=cause):
            bed.scatter(field, values)


def test_writes_reach_owners_and_ghosts_alike(run):
    bed, (x, y) = run["bed"], MESHES[0].centres.T
    assert bed.set("depth", 1).wait().pieces == len(x)
    wedge = {"type": "Polygon", "coordinates": [[[0.1, 0], [8.1, 0], [8.1, 8], [0.1, 0]]]}
    assert bed.add("depth", 2, region=wedge).wait().pieces == (y < x - 0.1).sum()
    got = bed.gather(["depth", "number"])
    np.testing.assert_array_equal(got.values["depth"], (1 + 2 * (y < x - 0.1))[got.values["number"]])

    assert bed.set("heat", 0).wait().pieces == 80
    assert bed.add("heat", 5, region=[6, 0, 8, 8]).wait().pieces == 27
    assert bed.line("heat", (5, 8), (8, 8), 7).value.tolist() == [0, 2.5, 5, 5, 5, 5, 5]
    values = np.arange(64.0).reshape(8, 8)
    bed.scatter("depth", values).wait()
    np.testing.assert_array_equal(bed.window("depth", shape=(8, 8)).value[~ISLAND], values[~ISLAND])
    labelled = xarray.DataArray([[7.0, 8], [9, 10]], {"y": [7.5, 6.5], "x": [5.5, 6.5]})
    bed.scatter("heat", labelled, resample="sample").wait()
    assert [bed.probe("heat", at).value for at in ((5, 6), (6, 6), (5, 8), (6, 7), (7, 7))] == [9, 10, 7, 8, 5]
    run.command_all(
        [("bed", "set", {"field": "heat", "value": 1}), ("bed", "add", {"field": "heat", "value": 2})]
    ).wait()
    districts = {"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {}, "geometry": wedge}]}
    assert bed.totals(districts, "heat", "mean").value["value"].tolist() == [pytest.approx(3)]
    assert bed.max("strays").value == 0


def test_a_node_that_is_gone_is_told_from_the_island(cluster, run):
    bed, agent = run["bed"], cluster.names("agent")[1]
    assert bed.probe("depth", (4, 4)).mask and "unreachable" not in bed.window("depth").result
    cluster.hold(agent)
    try:
        window = wait_until(lambda: (it := bed.window("depth", shape=(8, 8), allow_partial=True)).missing and it)
        np.testing.assert_array_equal(window.mask, ISLAND | (CENTRES[..., 0] > 6))
        assert window.unreachable[:, 6:].all() and not (window.unreachable & ~window.mask).any()
        assert window.to_xarray().shape == (8, 8) and bed.probe("depth", (1.2, 1.1)).complete
        with pytest.raises(livesteer.Incomplete):
            bed.probe("depth", (6, 1.5))
    finally:
        cluster.release(agent)
    wait_until(lambda: bed.window("depth", allow_partial=True).complete)

"""Other kinds of mesh, and exports read back by the real VTK and yt."""

import sys

import numpy as np
import pytest
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkIOHDF import vtkHDFReader

import livesteer
from livesteer.launch import LocalCluster
from tests.bulk import shapes
from tests.bulk.helpers import TIMEOUT_S

MESHES = [("nested", "heat", shapes.NESTED, "float32"), ("solid", "count", shapes.SOLID, "int32")]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    command = [sys.executable, shapes.__file__]
    with (
        LocalCluster(tmp_path_factory.mktemp("run"), nodes=1, ranks=1, command=command) as cluster,
        livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run,
    ):
        yield run


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize(("name", "field", "patches", "dtype"), MESHES)
def test_patches_come_without_ghosts_in_their_own_dtype(run, tmp_path, name, field, patches, dtype, stored):
    got = run[name].gather(field, out=tmp_path / "x.zarr" if stored else None)
    assert len(got) == len(patches) and got.value.dtype == dtype and got.time == got.step / 2
    for number, patch in enumerate(got.patches):
        assert (patch.level, tuple(patch.lo), tuple(patch.hi)) in patches
        assert np.array_equal(got.patch(number), shapes.cells(patch.level, patch.lo, patch.hi, got.step))


def assert_vtk_reads(path, got, name=None):
    reader = vtkHDFReader()
    reader.SetFileName(str(path))
    reader.Update()
    amr, found, dim = reader.GetOutputDataObject(0), {}, got.spec.dim
    for level in range(amr.GetNumberOfLevels()):
        for block in range(amr.GetNumberOfBlocks(level)):
            image = amr.GetDataSetAsImageData(level, block)
            bounds = tuple(np.round(image.GetBounds()[: 2 * dim], 6))
            found[bounds] = vtk_to_numpy(image.GetCellData().GetArray(name or got.field))
            assert image.GetNumberOfCells() == len(found[bounds])
    assert len(found) == len(got)
    for number, box in enumerate(np.stack(got.edges(), 2).reshape(len(got), -1)):
        assert np.array_equal(found[tuple(np.round(box, 6))], got.patch(number).ravel())


@pytest.mark.parametrize(("name", "field"), [mesh[:2] for mesh in MESHES])
def test_vtk_reads_nested_and_solid_meshes(run, tmp_path, name, field):
    assert_vtk_reads(tmp_path / "x.vtkhdf", run[name].gather(field, out=tmp_path / "x.vtkhdf"))


def test_vtk_reads_a_field_with_a_slash_in_its_name(run, tmp_path):
    got = run["nested"].gather("heat")
    got.field = "dT/dt"
    got.to_vtkhdf(tmp_path / "x.vtkhdf")
    assert_vtk_reads(tmp_path / "x.vtkhdf", got, "dT_dt")


def test_a_missing_folder_is_named_before_anything_is_fetched(run, tmp_path):
    with pytest.raises(livesteer.BadRequest, match="there is no folder"):
        run["nested"].gather("heat", out=tmp_path / "absent" / "x.vtkhdf")


def test_yt_takes_the_finest_level_of_a_nested_mesh(run):
    got = run["nested"].gather("heat")
    data = got.to_yt()
    # The centre of cell (11, 7) of level 2, and of cell (15, 5) of level 0.
    for at, cell in (([-2.25, 1.875, 0.5], (2, (11, 7), (12, 8))), ([23, 5.5, 0.5], (0, (15, 5), (16, 6)))):
        value = data.point(at)["stream", "heat"]
        assert value.d == shapes.cells(*cell, got.step).item() and str(value.units) == "K"
    assert data.all_data()["index", "cell_volume"].sum().d == pytest.approx(32 * 6)


def test_yt_loads_a_solid_mesh_with_a_unit_that_it_does_not_know(run):
    got = run["solid"].gather("count")
    data = got.to_yt()
    value = data.point([0.375, 1.25, 3.5])["stream", "count"]
    assert value.d == shapes.cells(0, (1, 2, 3), (2, 3, 4), got.step).item()


def test_vtk_and_yt_read_a_region_of_saltmarsh(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=["--patches", "300", "--patch-size", "8"])
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        got = run["water"].gather("bed", region="estuary", out=tmp_path / "bed.vtkhdf")
    assert len(set(got.patches.level)) > 1
    assert_vtk_reads(tmp_path / "bed.vtkhdf", got)
    data, (low, high) = got.to_yt(), got.edges()
    cells = data.all_data()
    integral = (cells["stream", "bed"] * cells["index", "cell_volume"]).sum().d
    assert cells["stream", "bed"].size == got.value.size
    assert integral == pytest.approx((got.value.mean((1, 2)) * (high - low).prod(1)).sum(), rel=1e-9)

"""A gather as a lazy raster, on any level, and the files that are written from it block by block."""

import pickle

import numpy as np
import pytest
import rasterio
import xarray

from livesteer import BadRequest
from livesteer.export import geotiff, lazy, netcdf_bands
from livesteer.export.fields import Fields
from livesteer.model.grid import grid_of
from tests.export.meshes import gathered, random_mesh


def averaged(dense, factor):
    split = [it for side in dense.shape for it in (side // factor, factor)]
    return dense.reshape(split).mean(tuple(range(1, 2 * dense.ndim, 2)))


@pytest.mark.parametrize("seed", range(36))
def test_each_level_has_the_means_of_the_finest_cells(seed):
    got, dense = random_mesh(seed)
    for level, (scale, *_) in enumerate(grid_of(got.spec).scales.tolist()):
        np.testing.assert_allclose(got.to_xarray(level=level)["a"].values, averaged(dense, scale), rtol=1e-13)


@pytest.mark.parametrize("seed", range(12))
def test_any_selection_equals_that_of_the_whole(seed, monkeypatch):
    monkeypatch.setattr(lazy, "_BLOCK_CELLS", 30)
    (got, dense), random = random_mesh(seed), np.random.default_rng(seed)
    whole = got.to_xarray(got.spec.levels - 1)["a"].load()
    for _ in range(20):
        keys = {}
        for dim, size in whole.sizes.items():
            ends, step = random.integers(size + 1, size=2).tolist(), int(random.choice([1, 1, 3, -2]))
            keys[dim] = [int(random.integers(size)), slice(*ends, step), random.integers(size, size=3)][
                random.integers(3)
            ]
        assert got.to_xarray(got.spec.levels - 1)["a"].isel(keys).identical(whole.isel(keys))
    assert (whole.values == dense).all()


def test_only_the_patches_that_are_used_are_read(monkeypatch):
    patches = [(0, (4 * it, 0), (4 * it + 4, 4)) for it in range(8)]
    got, read, cells = (
        gathered(patches, {"f": [np.ones((4, 4))] * 8}, domain=(0, 0, 32, 4), cells=(32, 4)),
        [],
        Fields.cells,
    )
    monkeypatch.setattr(Fields, "cells", lambda self, *args: (read.append(args[1]), cells(self, *args))[1])
    data = got.to_xarray().copy(deep=True)
    assert "32" in repr(data) and not read
    assert data["f"].sel(x=slice(9, 14)).sum() == 20 and read == [2, 3]
    data["f"][0, 0] = 5
    assert data["f"].sum() == 132 and got.value.max() == 1


def test_a_region_leaves_the_mean_of_its_own_cells():
    values = {"f": [np.arange(16).reshape(4, 4)]}
    got = gathered([(1, (0, 0), (4, 4))], values, domain=(0, 0, 4, 4), cells=(2, 2), levels=2, region=[1, 0, 4, 2])
    assert got.to_xarray(level=0)["f"].values.tolist() == [[3.0, 4.5]]


@pytest.mark.parametrize("seed", range(0, 12, 2))
def test_files_of_many_blocks_hold_every_value(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(geotiff, "_BLOCK", (5, 7))
    monkeypatch.setattr(netcdf_bands, "_CHUNK_CELLS", 20)
    got, dense = random_mesh(seed)
    got.run_id, got.parent_run_id = "child", "parent"
    for name in ("m.tif", "m.nc"):
        got.save(tmp_path / name, level=got.spec.levels - 1)
    with rasterio.open(tmp_path / "m.tif") as file, xarray.open_dataset(tmp_path / "m.nc") as data:
        assert (file.read(2)[::-1] == -dense).all() and data.identical(got.to_xarray(got.spec.levels - 1))
        for facts in (file.tags(), data.attrs):
            assert (facts["run_id"], facts["parent_run_id"], int(facts["step"])) == ("child", "parent", 7)


def test_a_raster_too_large_for_memory_can_be_opened_and_read_in_part():
    got = gathered([(0, (0, 0), (2, 2))], {"f": [np.eye(2)]}, domain=(0, 0, 2, 2), cells=(2, 2), levels=18)
    data = got.to_xarray(level=17)["f"]
    assert data.shape == (1 << 18, 1 << 18) and data.sel(x=1.5, y=1.5, method="nearest") == 1
    with pytest.raises(BadRequest, match="too much for this machine"):
        data.load()


@pytest.mark.parametrize("level", [-1, 99, 0.5, "1", True])
def test_a_level_that_the_mesh_lacks_is_refused(level):
    with pytest.raises(BadRequest, match="level must be"):
        random_mesh(0)[0].to_xarray(level=level)


@pytest.mark.filterwarnings("error:endian")
def test_whole_numbers_as_a_zarr_store_types_them_are_saved_with_no_warning(tmp_path):
    values = np.arange(16).reshape(4, 4)
    got = gathered([(0, (0, 0), (4, 4))], {"f": [values]}, domain=(0, 0, 4, 4), cells=(4, 4))
    got.values["f"] = got.values["f"].view(values.dtype.newbyteorder("<"))
    got.save(tmp_path / "f.nc")
    assert (xarray.load_dataset(tmp_path / "f.nc")["f"] == values).all()


def test_a_lazy_array_can_be_pickled_once_kernels_have_used_its_grid():
    got, dense = random_mesh(2)
    assert grid_of(got.spec).native
    assert float(pickle.loads(pickle.dumps(got.to_xarray()))["a"].mean()) == pytest.approx(dense.mean())


def test_a_coarse_cell_has_the_mean_of_the_finer_ones_that_have_values():
    fine = np.array([[1, 2, np.nan, np.nan], [6, np.nan, np.nan, np.nan]])
    got = gathered([(1, (0, 0), (4, 2))], {"a": [fine]}, domain=(0, 0, 2, 1), cells=(2, 1), levels=2)
    np.testing.assert_equal(got.to_xarray(level=0)["a"].values, [[3, np.nan]])

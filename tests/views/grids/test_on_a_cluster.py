"""Stretched, staggered and 1-D meshes through real processes, in both lanes."""

import sys
from pathlib import Path

import numpy as np
import pytest
import xarray

from livesteer import BadRequest
from livesteer.client.bulk.zarr_store import open_gather
from livesteer.launch import LocalCluster
from tests.support import wait_until
from tests.views.grids.sound import DEPTH, OPEN, Q, X, Y

COMMAND = [sys.executable, "-m", "mpi4py", str(Path(__file__).with_name("sound.py"))]
AREAS = np.outer([4, 2], [0.5, 1.5, 2.5, 3.5, 2])  # of the faces


@pytest.fixture(scope="module", params=["frames", "boundary"])
def run(request, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LIVESTEER_LANE", request.param)
        cluster = LocalCluster(tmp_path_factory.mktemp("run"), nodes=2, ranks=2, mpi=True, command=COMMAND)
        with cluster, cluster.connect(timeout=120) as run:
            yield run


def test_a_discharge_on_faces_goes_with_a_condition_on_cells(run):
    sound = run["sound"]
    total, top, wet = sound.sum("q"), sound.max("q"), sound.max("q", where="h > 0.01")
    assert (total.value, total.area) == (((Q + total.step) * AREAS)[OPEN].sum(), 52)
    assert (top.value - top.step, top.position, wet.value - wet.step, wet.position) == (101, [1, 2], 9, [10, 5])
    assert (volume := sound.sum("h")).value == volume.step * np.diff(Y) @ DEPTH @ np.diff(X)
    assert all(str(it) and it.to_xarray().size for it in (total, top, sound.probe("q", (9, 1))))
    for form in ({}, {"dtype": "float32"}, {"tolerance": 0.5}):
        window = sound.window("q", shape=(1, 5), region=(0, 0, 10, 4), **form)
        assert (window.value - window.step).tolist() == [[101, 2, 3, 3, None]]
    flux = sound.flux("q", "0", (3, 0), (3, 6))
    assert flux.value == np.diff(Y) @ (Q[:, 2] + flux.step)


def test_tracks_records_and_definitions_read_staggered_fields(run):
    sound = run["sound"]
    sound.define("twice", "2 * q").wait()
    began = {it: sound.track(f"least {it}", it, "min", shape=(2, 5)).wait().step for it in ("twice", "h")}
    run.record("mean", "sound", "mean", {"field": "twice", "where": "h == 0"}).wait()
    run.record("gauges", "sound", "probe", {"field": "q", "at": [(2.9, 5), (3.1, 5), (9, 1)]}).wait()
    wait_until(lambda: len(run.series("gauges").steps) > 2)
    mean, gauges = run.series("mean"), run.series("gauges")
    np.testing.assert_allclose(mean.values, 2 * ((101 * 1.5 + 2) / 3 + mean.steps))
    np.testing.assert_array_equal(np.ma.filled(gauges.values, np.nan), gauges.steps[:, None] + [7, 7, np.nan])
    twice = np.where(OPEN, 2 * (Q + began["twice"]), np.nan)[:, [1, 2, 3, 3, 4]]
    np.testing.assert_array_equal(np.ma.filled(sound.tracked("least twice").value, np.nan), twice)
    np.testing.assert_array_equal(sound.tracked("least h").value, DEPTH[:, [1, 2, 2, 3, 3]] * began["h"])


def test_faces_are_written_gathered_saved_and_put_back(run, tmp_path):
    sound = run["sound"]
    sound.scatter("drag", Q, resample="cells").wait()
    assert sound.add("drag", 10, region=(3, 0, 3.5, 6)).wait().pieces == 2
    expected, got = np.where(OPEN, Q + 10 * (X == 3), np.nan), sound.gather("drag")
    np.testing.assert_array_equal(got.value, [expected[:, :3], expected[:, 2:]])
    np.testing.assert_array_equal(got.edges(), [[[0, 0], [3, 0]], [[3, 6], [10, 6]]])
    sound.gather("drag", out=tmp_path / "drag.zarr")
    open_gather(tmp_path / "drag.zarr").save(tmp_path / "drag.nc")
    with xarray.open_dataset(tmp_path / "drag.nc") as saved:
        np.testing.assert_array_equal(saved["drag"], expected)
        assert (saved["x"].values.tolist(), saved["y"].values.tolist()) == (X.tolist(), [2, 5])
    part = sound.gather("drag", region=(5.9, 0, 6.1, 6))  # It holds no cell's centre.
    assert part.to_xarray()["drag"].values.tolist() == [[3], [8]]

    sound.set("drag", 0).wait()
    sound.scatter("drag", got).wait()
    np.testing.assert_array_equal(sound.gather("drag").value, got.value)
    for suffix in ("tif", "vtkhdf"):
        with pytest.raises(BadRequest, match="sound is stretched"):
            got.save(tmp_path / f"drag.{suffix}")
    for fields in (["h", "q"], "h * q"):
        with pytest.raises(BadRequest, match=r"h is on element, .* q is on face_x"):
            sound.gather(fields)


def test_a_river_has_one_axis(run, tmp_path):
    river = run["river"]
    river.scatter("bed", np.repeat(np.arange(8.0), 20_000)).wait()  # This is large enough to be uploaded.
    river.set("flow", 3, region=(40, 80)).wait()
    assert (river.probe("bed", 45).value, river.probe("flow", [36]).position) == (4, [40, 0])
    assert (river.sum("bed").value, river.sum("bed").unit, river.sum("flow").value) == (280, "m2", 135)
    assert river.line("flow", 0, 80, 9).value.tolist() == [0] * 4 + [3] * 5
    flow = river.gather("flow")
    assert flow.to_xarray()["x"].values.tolist() == list(range(0, 81, 10))
    assert river.probe("bed", [[5], [75]]).to_xarray().values.tolist() == [0, 7]
    with pytest.raises(BadRequest, match="a point is one number"):
        river.probe("bed", [0.2, 0.4])
    river.scatter("bed", xarray.DataArray([9.0, 8], {"x": [25, 35]})).wait()
    assert river.window("bed", shape=(1, 8)).value.tolist() == [[0, 1, 9, 8, 4, 5, 6, 7]]
    with pytest.raises(BadRequest, match="these are staggered"):
        flow.save(tmp_path / "flow.vtkhdf")

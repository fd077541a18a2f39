"""The manual's worked study, as a researcher would type it."""

import csv
import os
import subprocess
import sys
from pathlib import Path

import rasterio
import xarray

from tests.examples.support import blocks


def rows_in(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def test_the_levee_keeps_the_farms_dry(start_cluster, tmp_path):
    problem = ["--patches", "128", "--pace-ms", "10", "--checkpoint-dir", str(tmp_path / "saved")]
    cluster = start_cluster(tmp_path / "run", nodes=1, ranks=2, saltmarsh=problem, budget=1)
    env = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    argv = [sys.executable, "-c", blocks("how-to/study.md", "python")]
    done = subprocess.run(argv, cwd=tmp_path, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr

    farms = rows_in(tmp_path / "farms.csv")
    assert [float(it["with the levee"]) < 0.01 for it in farms] == [True, True, True], farms
    assert [float(it["without"]) > 0.1 for it in farms] == [True, True, False], farms
    built, without = (rows_in(tmp_path / f"gauges-{it}-levee.csv") for it in ("with", "without"))
    assert built[0] == without[0] and float(built[-1]["inside"]) < float(without[-1]["inside"])
    with (
        rasterio.open(tmp_path / "with-levee.tif") as ours,
        rasterio.open(tmp_path / "without-levee.tif") as theirs,
        rasterio.open(tmp_path / "depth-saved.nc") as placed,
        xarray.open_dataarray(tmp_path / "depth-saved.nc") as saved,
    ):
        assert (
            theirs.tags()["parent_run_id"] == ours.tags()["run_id"] == cluster.cluster.run_id != theirs.tags()["run_id"]
        )
        assert float(ours.tags()["time"]) // 60 == float(theirs.tags()["time"]) // 60
        assert (saved.values[::-1] == theirs.read(1) - ours.read(1)).all() and saved.min() < 0 < saved.max()
        assert (placed.bounds, placed.crs) == (ours.bounds, ours.crs)

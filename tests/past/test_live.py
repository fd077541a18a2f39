"""Records and alarms on real processes, through each interface."""

from __future__ import annotations

import csv
import json
import shutil
import subprocess
import sys
import urllib.request
import uuid

import numpy as np
import pytest

import livesteer
from livesteer.launch import LocalCluster
from tests.support import wait_until
from tests.support.deployment import deployment

QUAY = "water", "probe", {"field": "depth", "at": (5000, 4000)}
MAP = "water", "window", {"field": "depth", "shape": (20, 30)}
MARSH = {"nodes": 2, "ranks": 2, "budget": 1.0, "saltmarsh": ["--patches", "60", "--pace-ms", "20"]}


def shell(cluster, *words):
    command = [sys.executable, "-m", "livesteer", *map(str, words), "--dir", str(cluster.folder)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert not done.returncode, done.stderr
    return done.stdout


def http(cluster, path, body=None):
    headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": str(uuid.uuid4())}
    request = urllib.request.Request(f"{cluster.urls[0]}/api/{path}", body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)


def test_each_interface_defines_and_reads_records_and_alarms(tmp_path):
    xarray = pytest.importorskip("xarray")
    with LocalCluster(tmp_path / "run", **MARSH) as cluster, cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().step_s)
        run["water"].define("twice", "2 * depth", unit="m").wait()
        run.record("=map", "water", "window", MAP[2] | {"field": "twice"}, every=2).wait()
        run.forget("twice").wait()
        run.record("volume", "water", "volume", {"region": "town"}, every=3).wait()
        shell(cluster, "record", "gauges", "water", "probe", "depth", "at=[[5000,4000],[100,100]]")
        http(cluster, "records?wait", dict(zip(("object", "view", "args"), QUAY, strict=True), name="a/quay"))
        wait_until(lambda: len(run.series("a/quay")) > 10)

        quay = run.series("a/quay")
        first, last = quay.steps[[0, -1]]
        assert http(cluster, f"records/a%2Fquay/series?until_step={last}")["values"] == quay.values.tolist()
        assert http(cluster, f"records/a%2Fquay?at_step={last}")["result"]["value"] == quay.values[-1]
        shell(cluster, "series", "gauges", "--since-step", first, "--until-step", last, "--out", tmp_path / "g.csv")
        heading, *rows = csv.reader((tmp_path / "g.csv").read_text().splitlines())
        assert heading == ["step", "time", "gauges_0", "gauges_1"]
        assert [float(it[2]) for it in rows] == quay.values.tolist()
        assert run.series("gauges").to_xarray().x.values.tolist() == [5000, 100]
        assert "0 gaps" in shell(cluster, "series", "volume") and run.recorded("volume").wet_area >= 0

        listed = http(cluster, "records/=map/series?values=0")
        assert listed["values"] is None and set(np.diff(listed["steps"])) == {2}
        (maps := run.series("=map")).save(tmp_path / "maps.nc")
        with xarray.open_dataset(tmp_path / "maps.nc", decode_timedelta=False) as saved:
            [array] = saved.data_vars.values()
            assert array.dims == ("time", "y", "x")
            assert np.array_equal(array[-1], run.recorded("=map", at_step=maps.steps[-1]).value)
        maps.save(tmp_path / "maps.csv")
        assert (tmp_path / "maps.csv").read_text().startswith("step,time,'=map_0_0,")
        assert json.loads(shell(cluster, "recorded", "a/quay", "--at-step", first, "--json"))["step"] == first

        asked = dict(zip(("object", "view", "args"), QUAY, strict=True), name="never", below=-1)
        http(cluster, "alarms?wait", asked)
        shell(cluster, "alarm", "wet", "water", "max", "depth", "--above", "0.5", "--then", "breach set inflow=7")
        [fired] = json.loads(shell(cluster, "alarms", "--wait", "--json"))["alarms"]
        assert run.outcome(fired["index"]).step > fired["step"] and run["breach"].values().value["inflow"] == 7
        assert [it["fired"] for it in http(cluster, "alarms")["alarms"]] == [False, True]
        assert "armed" in shell(cluster, "alarms") and "alarm=wet" in shell(cluster, "history")


TRIANGLE = {"type": "Polygon", "coordinates": [[[100, 100], [9000, 100], [100, 7000], [100, 100]]]}
LAYER = {"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": TRIANGLE, "properties": {}}] * 2}
VIEWS = [
    QUAY,
    MAP,
    ("water", "probe", {"field": "speed", "at": np.array([[5000, 4000]])}),
    ("water", "window", {"field": "level", "region": (-900, 0, 900, 900), "shape": (5, 8), "tolerance": 0.01}),
    ("water", "line", {"field": "level", "start": (-50, 0), "end": (9000, 5000), "via": [(10, 4000)]}),
    *[("water", view, {"field": "depth", "region": TRIANGLE}) for view in ("max", "min", "sum", "mean")],
    ("water", "max", {"field": "depth", "where": "depth > 1e9"}),
    ("water", "area", {"where": "depth > 0.1"}),
    ("water", "layout", {}),
    ("water", "flux", {"x": "depth * u", "y": "depth * v", "start": (4000, 3000), "end": (4000, 5000)}),
    ("water", "totals", {"regions": LAYER, "field": "depth"}),
    ("gauges", "rows", {}),
    ("gauges", "values", {"field": "peak"}),
    ("gauges", "max", {"field": "peak"}),
    ("breach", "values", {}),
]


def test_every_builtin_view_is_recorded_as_a_query_gives_it(tmp_path):
    with LocalCluster(tmp_path / "run", **MARSH) as cluster, cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().step_s)
        for number, question in enumerate(VIEWS):
            assert run.record(f"r{number}", *question).wait().status == "applied"
        cluster.end_simulation()
        wait_until(lambda: run.status().state == "ended")
        wait_until(lambda: run.status().step in run.series("r0").steps)
        for number, asked in enumerate(run.query_all(VIEWS)):
            kept = run.recorded(f"r{number}")
            assert (kept.step, kept.time, kept.index) == (asked.step, asked.time, asked.index)
            np.testing.assert_equal(kept.result, asked.result, str(VIEWS[number]))


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_shown_values_survive_killed_gateways_a_lost_disk_and_a_move(tmp_path):
    with LocalCluster(tmp_path / "run", gateways=3, **MARSH) as cluster, cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().step_s)
        first = run.record("quay", *QUAY).wait().step
        wait_until(lambda: len(run.series("quay")) > 20)
        for name in cluster.names("gateway"):
            cluster.hold(name)
        shutil.rmtree(cluster.data("gateway1") / "past")
        for name in cluster.names("gateway"):
            cluster.release(name)
        step = wait_until(lambda: run.status().step)
        seen = wait_until(lambda: (it := run.series("quay")).steps[-1] > step and not it.gaps and it)
        assert seen.steps.tolist() == list(range(first, seen.steps[-1] + 1))
        for url in cluster.urls:
            with livesteer.connect([url], cluster.token, timeout=60) as other:
                assert np.array_equal(other.series("quay", until_step=seen.steps[-1]).values, seen.values)
        shell(cluster, "backup", tmp_path / "live")
    shell(cluster, "backup", tmp_path / "stopped")
    shell(cluster, "branch", tmp_path / "branch", "--checkpoint", cluster.checkpoints)
    (cluster.folder / "cluster.json").unlink()  # or a restore would take from there what the backup lacks

    for name in ("live", "stopped"):
        assert _read_after_restoring(tmp_path, name, seen.steps[-1]).values.tolist() == seen.values.tolist()


def _read_after_restoring(tmp_path, name, last_step):
    """Through one gateway, with no ranks."""
    (home := tmp_path / f"from-{name}").mkdir()
    with deployment(home) as site:
        site.init("--resume", "--from", tmp_path / name, *["--accept-loss"] * (name == "live"))
        site.role("gateway")
        wait_until(lambda: "serving clients" in site.output("gateway"), 120.0)
        with livesteer.connect(site.folder, timeout=3) as run:
            return run.series("quay", until_step=last_step, timeout=60)

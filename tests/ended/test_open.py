"""Kept maps through each front of a real run, and the same answers from its files once it has stopped."""

from __future__ import annotations

import asyncio
import csv
import gzip
import hashlib
import json
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np
import pytest
import rasterio
import xarray
import zarr

import livesteer
from livesteer import BadRequest, Incomplete
from tests.support import wait_until
from tests.system.support import CHURN, LIVESTEER, PATIENT, TIMEOUT_S, wait_for_step

ROOMY = {"settings": PATIENT, "budget": 1.0, "nodes": 2, "ranks": 2, "saltmarsh": [*CHURN, "--pace-ms", "20"]}
GAUGES = {"quay": (5000, 4000), "=bridge": (7000, 3000), "marsh": (2000, 6000)}


def contents(folder):
    files = [it for it in folder.rglob("*") if it.is_file()]
    return {it: (hashlib.md5(it.read_bytes()).digest(), it.stat().st_mtime_ns) for it in files}, sorted(
        folder.rglob("*")
    )


def shell(*words):
    return subprocess.run([*LIVESTEER, *map(str, words)], capture_output=True, text=True, check=True).stdout


def steer(run):
    """Returns a step that has a map."""
    wait_for_step(run, 2)
    run["water"].track("oldest", "age", shape=(30, 40), keep_every=10)
    run.record("map", "water", "window", {"field": "age", "shape": (6, 8)}, every=5)
    run.record("gauges", "water", "probe", {"field": "age", "at": GAUGES})
    step = (run["water"].add("inflow", 1.0, region="town").wait().step // 10 + 2) * 10
    wait_for_step(run, step + 12)
    return step


def check(source, step, last=None):
    """Of a connection, or of `livesteer.open`. The field `age` is the step's number."""
    earlier, series = source["water"].kept("oldest", at_step=step + 9), source.series("gauges")
    assert (earlier.step, earlier.max(region="town").value, earlier.run_id) == (step, step, source.run_id)
    assert series.columns == tuple(GAUGES) and (series.values == series.steps[:, None]).all() and not series.gaps
    window = source["water"].kept("map", at_step=step)
    assert (
        window.mean().value == pytest.approx(window.step) and window.step == source.recorded("map", at_step=step).step
    )
    assert [it.command.name for it in source.history(object="water", region="town")] == ["add"]
    if last is not None:
        assert source["water"].kept("oldest").min().value == series.steps[-1] == last


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_stopped_folder_and_its_backup_answer_as_the_run_did(start_cluster, tmp_path, gateways, monkeypatch):
    cluster = start_cluster(gateways=gateways, **ROOMY)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        check(run, step := steer(run))
        with pytest.raises(BadRequest, match="is live"):
            livesteer.open(cluster.folder)
        last = cluster.end_simulation()["steps"]
        wait_until(lambda: not run.status().unsaved)
        history, checkpoints = run.history(), run.checkpoints()
    shell("backup", tmp_path / "backup", "--dir", cluster.folder)
    cluster.close()
    shutil.copytree(cluster.folder, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock"))
    before = contents(tmp_path)
    with monkeypatch.context() as patched:
        patched.delattr(subprocess.Popen, "_execute_child")
        for path in (cluster.folder, tmp_path / "backup", tmp_path / "copy"):
            with livesteer.open(path) as ended:
                check(ended, step, last)
                assert ended.checkpoints() == checkpoints and ended.history() == history and ended.run_id == run.run_id

    async def awaited():
        async with livesteer.aio.open(tmp_path / "backup") as ended:
            return (await ended["water"].kept("oldest")).step, len(await ended.history())

    assert asyncio.run(awaited()) == (last, len(history))
    for path in (cluster.folder, tmp_path / "backup"):
        said = shell("kept", "water", "oldest", "max", "region=town", "--at-step", step, "--json", "--dir", path)
        assert json.loads(said)["result"]["value"] == step
    assert "gauges" in shell("history", "--dir", tmp_path / "backup")
    assert contents(tmp_path) == before

    for home in list((tmp_path / "copy").glob("runs/*/gateway*"))[:2]:
        shutil.rmtree(home)
    with pytest.raises(BadRequest, match="are not in"), livesteer.open(tmp_path / "copy") as ended:
        ended.series("gauges")
    for past in cluster.folder.glob("runs/*/gateway*/past"):
        shutil.rmtree(past)
    with livesteer.open(cluster.folder) as ended:
        assert ended.history() == history
        with pytest.raises(BadRequest, match="are not in"):
            ended["water"].kept("oldest")


def test_a_run_that_never_had_a_monitor_has_its_history(start_cluster):
    cluster = start_cluster(**ROOMY)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        index = run["water"].add("inflow", 1.0, region="town").wait().index
    cluster.close()
    with livesteer.open(cluster.folder) as ended:
        assert [it.index for it in ended.history(region=(8000, 3000, 9000, 4000))] == [index]
        with pytest.raises(BadRequest, match="no record named"):
            ended.series("gauges")


@pytest.mark.parametrize("gateways", [1, 3])
def test_a_run_that_was_killed_outright_has_all_that_it_had_shown(start_cluster, gateways):
    cluster = start_cluster(gateways=gateways, **ROOMY)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        check(run, step := steer(run))
        for it in range(200):  # etcd has packed most of these, and has the last only in its write-ahead log.
            last = run["breach"].set(inflow=float(it)).index
        shown = run.series("gauges").steps
        for name in sorted(cluster.names(), key=lambda it: not it.startswith(("log", "gateway"))):
            if name.startswith(("log", "gateway", "agent")):
                cluster.hold(name)
    cluster.signal_simulation(9)
    cluster.close()
    before = contents(cluster.folder)
    with livesteer.open(cluster.folder) as ended:
        assert [it.index for it in ended.history(limit=1000)] == list(range(1, last + 1))
        assert set(shown) <= set(ended.series("gauges").steps)
        assert ended["water"].kept("oldest", at_step=step).step == step
        newest = ended["water"].kept("oldest", allow_partial=True)
        assert newest.step >= step and newest.max().value == newest.step
        for moment in ({}, {"at_step": 10**6}):  # No gateway saw how far the ranks came.
            with pytest.raises(Incomplete):
                ended["water"].kept("oldest", **moment)
    assert contents(cluster.folder) == before


def test_kept_maps_and_named_points_over_http_and_in_files(start_cluster, tmp_path):
    cluster = start_cluster(**ROOMY | {"settings": PATIENT | {"allow_pause": True}})
    token = json.loads(cluster.connection.read_text())["token"]

    def http(path, body=None):
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": "one"}
        url = f"http://{cluster.cluster.gateways[0].public}/api/{path}timeout={TIMEOUT_S}"
        with urllib.request.urlopen(
            urllib.request.Request(url, body and json.dumps(body).encode(), headers)
        ) as response:
            return json.load(response)

    with cluster.connect(timeout=TIMEOUT_S) as run:
        step, water = steer(run), run["water"]
        assert http(f"objects/water/kept/oldest?at_step={step}&")["result"]["value"] == [[step] * 40] * 30
        probed = http(f"objects/water/kept/oldest/views/probe?at_step={step + 3}&", {"at": GAUGES})["result"]
        assert (probed["value"], probed["names"]) == ([step] * 3, list(GAUGES))
        (secret := tmp_path / "area.geojson").write_text(
            '{"type": "Polygon", "coordinates": [[[0,0],[9,0],[0,9],[0,0]]]}'
        )
        for path in (f"oldest/views/max?region={secret}&", "gauges?", "oldest?at_step=-5&", "oldest/views/flux?"):
            with pytest.raises(urllib.error.HTTPError, match="400"):
                http(f"objects/water/kept/{path}")
        http(
            "records?wait&", {"name": "web", "object": "water", "view": "probe", "args": {"field": "age", "at": GAUGES}}
        )
        wait_until(lambda: http("records/web/series?")["columns"] == list(GAUGES))
        assert water.probe("age", at=GAUGES).to_xarray().sel(point="marsh").x == 2000

        (series := run.series("gauges")).save(tmp_path / "gauges.csv")
        with (tmp_path / "gauges.csv").open() as file:
            assert next(csv.reader(file)) == ["step", "time", "quay", "'=bridge", "marsh"]
        series.save(tmp_path / "gauges.nc")
        with xarray.open_dataset(tmp_path / "gauges.nc") as data:
            assert data.attrs == {"run_id": run.run_id} and list(data.point) == list(GAUGES)
        stored = water.gather("age", out=tmp_path / "age.zarr")
        assert dict(zarr.open_group(tmp_path / "age.zarr").attrs).items() >= {"run_id": run.run_id}.items()
        for name, it in {"gather": stored, "map": water.kept("oldest", at_step=step)}.items():
            it.save(tmp_path / f"{name}.nc")
            it.save(tmp_path / f"{name}.tif")
            with xarray.open_dataset(tmp_path / f"{name}.nc") as data, rasterio.open(tmp_path / f"{name}.tif") as file:
                assert (file.read(1) == it.step).all()
                for facts in (data.attrs, file.tags()):
                    assert (facts["run_id"], int(facts["step"])) == (
                        run.run_id,
                        it.step,
                    ) and "parent_run_id" not in facts

        stands = run.pause().wait().step
        run.advance(20 - stands % 10).wait()
        stands = stands // 10 * 10 + 20
        assert water.kept("oldest", at_step=10**6).step == stands
        run.advance(3).wait()
        assert (water.kept("oldest", at_step=10**6).step, water.kept("oldest").step) == (stands, stands + 3)


@pytest.mark.parametrize("format", [4, 5])
def test_a_backup_of_an_earlier_release_opens(format, tmp_path):
    packed = Path(__file__).parents[1] / f"past/released/format{format}.backup.gz"
    (tmp_path / "backup").write_bytes(gzip.decompress(packed.read_bytes()))
    with livesteer.open(tmp_path / "backup") as ended:
        monitors = {it.command.name: it.command.args for it in ended.history() if "name" in it.command.args}
        assert len(ended.series(monitors["record"]["name"]))
        peak = ended[monitors["track"]["object"]].kept(monitors["track"]["name"], allow_partial=True)
        assert peak.max().value == np.nanmax(peak.value)


@pytest.mark.parametrize("content", [None, b"", b"not a backup" * 100])
def test_anything_else_is_refused(content, tmp_path):
    if content is not None:
        (tmp_path / "it").write_bytes(content)
    for path in (tmp_path, tmp_path / "it"):
        with pytest.raises(BadRequest, match="neither a backup nor"):
            livesteer.open(path)


@pytest.mark.parametrize("closes", [True, False])
def test_a_script_that_has_read_an_ended_run_exits_quietly(start_cluster, closes):
    cluster = start_cluster(**ROOMY)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        steer(run)
    cluster.close()
    lines = ["import sys, livesteer", "ended = livesteer.open(sys.argv[1])", "ended.series('gauges')"]
    script = "; ".join([*lines, "ended.close()"] if closes else lines)
    done = subprocess.run([sys.executable, "-c", script, cluster.folder], capture_output=True, text=True, check=True)
    assert "Traceback" not in done.stderr

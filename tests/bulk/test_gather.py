"""Gathers from a mesh that regrids and migrates at every step."""

import asyncio
import io
import json
import os
import re
import socket
import subprocess
import sys
import tarfile
import urllib.error
import urllib.request

import numpy as np
import psutil
import pytest
import rasterio
import xarray
import zarr

import livesteer
from livesteer.bulk import open_gather
from livesteer.launch import LocalCluster
from livesteer.wire import bulk, secure
from tests.bulk.helpers import CHURN, TIMEOUT_S, area_share, assert_whole, corners
from tests.support import PROGRAMS, ROOT

TRIANGLE = {"type": "Polygon", "coordinates": [[[500, 500], [9000, 1000], [4000, 7000], [500, 500]]]}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--patches", "200", "--patch-size", "16", "--placement", "scattered", *CHURN]
    settings = {"shared_cores": False}
    with LocalCluster(
        tmp_path_factory.mktemp("run"), nodes=2, ranks=3, saltmarsh=options, settings=settings
    ) as cluster:
        yield cluster


@pytest.fixture
def run(cluster):
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        yield run


def test_a_stream_is_one_whole_step(run):
    water, steps = run["water"], []
    for _ in range(8):
        before = water.max("age").step
        chunks = list(water.stream("age", chunk_bytes=8192))
        steps.append(assert_whole(water.spec, chunks))
        assert len(chunks) > 20 and before <= steps[-1] <= water.max("age").step
    assert steps == sorted(steps)


async def test_the_asyncio_client_gathers_too(cluster):
    async with livesteer.aio.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        first, second = await asyncio.gather(water.gather("age"), water.gather("age"))
        assert (first.value == first.step).all() and (second.value == second.step).all()
        assert_whole(water.spec, [chunk async for chunk in water.stream("age")])


@pytest.mark.parametrize("out", [None, "several.zarr"])
def test_several_fields_come_from_one_step(run, tmp_path, out):
    got = run["water"].gather(["speed", "age", "u", "v"], out=out and tmp_path / out, chunk_bytes=20_000)
    speed, age, u, v = (value[...] for value in got.values.values())
    assert (age == got.step).all() and (speed == np.sqrt(u**2 + v**2)).all() and area_share(got.spec, got.patches) == 1
    assert (got["u"].patch(3) == u[3]).all() and got["u"].unit == "m/s" and got.nbytes == 4 * u.nbytes
    with pytest.raises(livesteer.BadRequest, match="4 fields here; choose one"):
        got.patch(3)
    for chunk in run["water"].stream(["level", "age"]):
        assert (chunk.values["age"] == chunk.step).all() and chunk.values["level"].shape == chunk.values["age"].shape


def test_the_command_line_saves_several_fields_as_bands(cluster, tmp_path):
    argv = [sys.executable, "-m", "livesteer", "gather", "water", "level,age", "two.tif", "--json"]
    done = subprocess.run([*argv, "--dir", cluster.connection], cwd=tmp_path, capture_output=True, check=True)
    with rasterio.open(tmp_path / "two.tif") as file:
        assert file.descriptions == ("level", "age") and (file.read(2) == json.loads(done.stdout)["step"]).all()


def test_a_store_holds_the_field_and_opens_in_zarr(run, tmp_path, monkeypatch):
    monkeypatch.setattr("livesteer.client.bulk.zarr_store.FILE_BYTES", 7 * 2048)
    shown = []
    got = run["water"].gather("age", out=tmp_path / "age.zarr", chunk_bytes=9000, progress=lambda *it: shown.append(it))
    group = zarr.open_group(tmp_path / "age.zarr", mode="r")
    assert group["value"].shape == (len(got), 16, 16) and (group["value"][...] == got.step).all()
    assert group.attrs["livesteer"]["step"] == got.step and area_share(got.spec, got.patches) == 1
    assert shown[-1] == (got.nbytes, got.nbytes) and [path.name for path in tmp_path.iterdir()] == ["age.zarr"]

    (tmp_path / "age.zarr/value/c.3.0.0").unlink()
    with pytest.raises(livesteer.BadRequest, match="lacks part of its array 'value'"):
        open_gather(tmp_path / "age.zarr")


def test_only_an_earlier_gather_is_overwritten_and_only_on_request(run, tmp_path):
    water, out = run["water"], tmp_path / "out"
    water.gather("age", out=out)
    with pytest.raises(livesteer.BadRequest, match="already exists"):
        water.gather("level", out=out)
    assert water.gather("level", out=out, overwrite=True).field == open_gather(out).field == "level"
    (tmp_path / "thesis").mkdir()
    (tmp_path / "thesis/draft").touch()
    with pytest.raises(livesteer.BadRequest, match="not a whole gather"):
        water.gather("level", out=tmp_path / "thesis", overwrite=True)
    assert (tmp_path / "thesis/draft").exists()


@pytest.mark.parametrize("failures", [1, 2])
def test_an_overwrite_that_fails_leaves_the_earlier_gather(run, tmp_path, monkeypatch, failures):
    out, rename, left = tmp_path / "out", os.rename, [failures]
    run["water"].gather("age", out=out)

    def failing(source, target):
        if str(target) == str(out) and left[0]:
            left[0] -= 1
            raise OSError("no room")
        rename(source, target)

    monkeypatch.setattr(os, "rename", failing)
    with pytest.raises(OSError, match="no room"):
        run["water"].gather("level", out=out, overwrite=True)
    (kept,) = tmp_path.glob("out*")
    assert open_gather(kept).field == "age" and (kept == out) == (failures == 1)


@pytest.mark.parametrize("suffix", [".zarr", ".vtkhdf"])
def test_a_gather_is_written_through_a_link(run, tmp_path, suffix):
    water, link, far = run["water"], tmp_path / f"link{suffix}", tmp_path / f"far{suffix}"
    water.gather("age", out=far)
    link.symlink_to(far.name)
    before = far.stat().st_ino
    water.gather("level", out=link, overwrite=True)
    assert link.is_symlink() and far.stat().st_ino != before


@pytest.mark.parametrize("name", ["out.zarr", "out.vtkhdf"])
def test_a_file_that_appears_during_a_gather_is_kept(run, tmp_path, name):
    out = tmp_path / name
    with pytest.raises(livesteer.BadRequest, match="already exists"):
        run["water"].gather("age", out=out, progress=lambda *_: out.write_text("another's"))
    assert list(tmp_path.iterdir()) == [out] and out.read_text() == "another's"


def test_a_terminated_gather_leaves_nothing(cluster, tmp_path):
    words = "gather", "water", "age", "--streams", "1", "--dir", cluster.folder
    argv = [sys.executable, PROGRAMS / "terminated_gather.py", *words]
    done = subprocess.run([*argv, "--timeout", str(TIMEOUT_S)], cwd=tmp_path, capture_output=True, text=True)
    assert "Aborted" in done.stderr and list(tmp_path.iterdir()) == []


def test_a_region_outside_the_domain_is_empty(run, tmp_path):
    assert list(run["water"].stream("age", region=(-9, -9, -1, -1))) == []
    assert len(run["water"].gather("age", region=(-9, -9, -1, -1), out=tmp_path / "none.zarr")) == 0


def test_points_are_gathered_with_their_ids(run, tmp_path):
    got = run["gauges"].gather("history", out=tmp_path / "history.zarr")
    rows = run["gauges"].rows().value
    order = got.patches.id.argsort()
    assert got.value.shape == (16, 256) and (got.patches.position[order] == rows["position"]).all()
    both = run["gauges"].gather(["level", "history"], out=tmp_path / "gauges.nc")
    with xarray.open_dataset(tmp_path / "gauges.nc") as data:
        assert (data["id"] == rows["id"]).all() and (data["x"] == rows["position"][:, 0]).all()
        for field, value in both.values.items():
            np.testing.assert_array_equal(data[field], value[both.patches.id.argsort()])


@pytest.mark.parametrize(
    ("name", "field", "options", "message"),
    [
        ("water", "salt", {}, "no field 'salt'"),
        ("water", ["age", "salt"], {}, "no field 'salt'"),
        ("water", ["age", "age"], {}, "each field to gather once"),
        ("water", [], {}, "each field to gather once"),
        ("water", "age", {"region": "moon"}, "no region 'moon'"),
        ("water", "age", {"streams": 0}, "streams must be"),
        ("water", "age", {"chunk_bytes": 1}, "chunk_bytes must be"),
        ("water", "age", {"out": "/no/such/folder/x.zarr"}, "there is no folder"),
        ("breach", "inflow", {}, "no fields to gather"),
    ],
)
def test_a_bad_gather_names_its_cause(run, name, field, options, message):
    with pytest.raises(livesteer.BadRequest, match=message):
        run[name].gather(field, **options)


def test_bulk_connections_need_a_token(cluster):
    with secure.connect_blocking(secure.Keys(), cluster.cluster.gateways[0].public, TIMEOUT_S) as stream:
        bulk.greet(stream, "wrong", bulk.Pin("water", ["age"]))
        with pytest.raises(livesteer.Unauthorized):
            bulk.receive(stream)


def test_an_agent_listens_on_loopback_and_needs_the_secret(cluster):
    sockets = psutil.Process(cluster.pid("agent0")).net_connections("tcp")
    (address,) = [it.laddr for it in sockets if it.status == psutil.CONN_LISTEN]
    assert address.ip == "127.0.0.1"
    with socket.create_connection(address, TIMEOUT_S) as stream:
        bulk.greet(stream, cluster.token, bulk.Read("", 1, "node0", 0, 1))
        with pytest.raises(ConnectionError):
            bulk.receive(stream)


def fetch(cluster, query):
    url = f"{cluster.urls[0]}/api/objects/water/gather?timeout={TIMEOUT_S}&{query}"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {cluster.token}"})
    return urllib.request.urlopen(request, timeout=TIMEOUT_S)


def test_http_gives_a_tar_that_ends_with_its_description(cluster, run):
    with fetch(cluster, "field=age") as response, tarfile.open(fileobj=response, mode="r|") as tar:
        files = {member.name: tar.extractfile(member).read() for member in tar}
    assert list(files)[-1] == "gather.json"
    facts = json.loads(files.pop("gather.json"))
    arrays = [np.load(io.BytesIO(data)) for data in files.values()]
    assert len(arrays) == 2 * facts["chunks"] and all((values == facts["step"]).all() for values in arrays[1::2])
    assert area_share(run["water"].spec, np.concatenate(arrays[::2])) == 1
    with fetch(cluster, "field=u&field=age") as response, tarfile.open(fileobj=response, mode="r|") as tar:
        files = {member.name: tar.extractfile(member).read() for member in tar}
    assert "000000.value_u.npy" in files
    assert (np.load(io.BytesIO(files["000000.value_age.npy"])) == json.loads(files["gather.json"])["step"]).all()
    with pytest.raises(urllib.error.HTTPError) as refusal:
        fetch(cluster, "field=salt")
    assert refusal.value.code == 400 and b"no field 'salt'" in refusal.value.read()


def test_the_command_line_saves_a_region_from_a_file(cluster, tmp_path):
    (tmp_path / "area.geojson").write_text(json.dumps(TRIANGLE, indent=1), "utf-8-sig", newline="\r\n")
    argv = [sys.executable, "-m", "livesteer", "gather", "water", "age", "--region", "area.geojson", "--json"]
    argv += ["--dir", cluster.connection, "--timeout", str(TIMEOUT_S)]
    said = json.loads(subprocess.run(argv, cwd=tmp_path, capture_output=True, check=True).stdout)
    got = open_gather(tmp_path / "age.zarr")
    assert (got.value[...] == said["step"]).all() and 0.25 < area_share(got.spec, got.patches) < 1


def test_gathers_agree_with_the_views_once_the_run_has_ended(start_cluster):
    cluster = start_cluster(saltmarsh=["--patches", "200", "--patch-size", "16", *CHURN])
    with livesteer.connect(cluster.connection, timeout=TIMEOUT_S) as run:
        water = run["water"]
        water.add("u", 0.5, region="sea").wait()
        cluster.end_simulation()
        while not water.max("age").ended:
            pass
        u, v, speed = (water.gather(name) for name in ("u", "v", "speed"))
        assert (speed.value == np.sqrt(u.value**2 + v.value**2)).all() and speed.value.max() == water.max("speed").value
        for region in ("estuary", TRIANGLE, (1000, 1000, 1900, 5000)):
            got = water.gather("level", region=region)
            assert corners(got.patches) == corners(water.layout(region=region).value)
            low, high = got.edges()
            for number in (0, -1):
                at = low[number] + (high[number] - low[number]) * [2.5 / 16, 9.5 / 16]
                assert water.probe("level", at=at).value == got.patch(number)[9, 2]


@pytest.mark.parametrize("language", ["python", "sh"])
def test_the_manual_runs_as_written(cluster, tmp_path, language):
    (tmp_path / "run").symlink_to(cluster.folder)
    page = (ROOT / "docs/how-to/bulk.md").read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```", page, re.MULTILINE | re.DOTALL)
    program = [sys.executable, "-c"] if language == "python" else ["bash", "-eo", "pipefail", "-c"]
    done = subprocess.run([*program, "\n".join(blocks)], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout, done.stdout + done.stderr

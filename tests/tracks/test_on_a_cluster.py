"""Tracks through real processes and each front. A record of the same window at every step is the oracle."""

from __future__ import annotations

import json
import math
import subprocess
import urllib.request

import numpy as np
import pytest
import rasterio
import xarray

from tests.support import wait_until
from tests.system.support import CHURN, LIVESTEER, PATIENT, TIMEOUT_S, wait_for_step

SHAPE = (45, 130)
ROOMY = {"settings": PATIENT, "budget": 1.0}


@pytest.mark.parametrize("mpi", [True, False])
def test_tracks_equal_the_windows_of_every_step_after_a_resume_on_fewer_ranks(start_cluster, mpi):
    options = [*CHURN, "--pace-ms", "20", "--checkpoint-every", "25"]
    cluster = start_cluster(nodes=2, ranks=3, mpi=mpi, saltmarsh=options, **ROOMY)
    with cluster.connect(timeout=TIMEOUT_S) as run:
        wait_for_step(run, 5)
        water = run["water"]
        run.record("all", "water", "window", {"field": "speed", "shape": SHAPE})
        water.define("fast", "speed > 0.01")
        for name, field, how in (("peak", "speed", "max"), ("arrival", "fast", "first"), ("long", "fast", "duration")):
            ticket = water.track(name, field, how=how, shape=SHAPE)
        run.forget("fast")
        wait_for_step(run, ticket.wait().step + 20)
        cluster.restart("gateway0")
        wait_for_step(run, ticket.wait().step + 70)
        ended = cluster.end_simulation()["steps"]
        assert water.tracked("peak").step == ended
        cluster.start_saltmarsh(options, ranks=2, resume=True)
        wait_for_step(run, ended + 20)
        replies = [water.tracked(it) for it in ("peak", "arrival", "long")]
        wait_until(lambda: run.recorded("all").step >= replies[-1].step)
        series = [run.series("all", since_step=it.since_step, until_step=it.step) for it in replies]
    for reply, it in zip(replies, series, strict=True):
        assert list(it.steps) == list(range(reply.since_step, reply.step + 1)) and not reply.steps_missed
    (peak, arrival, long), values = replies, [np.asarray(it.values) for it in series]
    np.testing.assert_array_equal(peak.value, values[0].max(0))
    np.testing.assert_array_equal(peak.when, series[0].times[values[0].argmax(0)])
    fast = values[1] > 0.01
    np.testing.assert_array_equal(arrival.value, np.where(fast.any(0), series[1].times[fast.argmax(0)], np.nan))
    terms = (values[2][1:] > 0.01) * np.diff(series[2].times)[:, None, None]
    np.testing.assert_array_equal(long.value, np.apply_along_axis(math.fsum, 0, terms))
    assert min(len(np.unique(it)) for it in (peak.when, arrival.value, long.value)) > 5


def test_tracks_from_a_shell_and_over_http(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, ranks=2, saltmarsh=[*CHURN, "--pace-ms", "20"], **ROOMY)
    connection = json.loads(cluster.connection.read_text())

    def shell(*words):
        return subprocess.check_output([*LIVESTEER, *words, "--dir", str(cluster.folder)], text=True, cwd=tmp_path)

    def http(method, path):
        headers = {"Authorization": f"Bearer {connection['token']}", "Idempotency-Key": method}
        url = f"http://{cluster.cluster.gateways[0].public}/api/{path}timeout={TIMEOUT_S}"
        with urllib.request.urlopen(urllib.request.Request(url, None, headers, method=method)) as response:
            return json.load(response)

    assert "applied" in shell("track", "water", "oldest", "age", "max", "shape=20,30", "region=town")
    since = http("POST", "objects/water/tracks/7%20a%2Fb?field=age&how=min&shape=2,3&wait&")["outcome"]["step"]
    assert [it["command"]["args"]["name"] for it in http("GET", "orders?")["orders"]] == ["oldest", "7 a/b"]
    assert http("DELETE", "orders/7%20a%2Fb?wait&")["outcome"]["status"] == "applied"
    result = http("GET", "objects/water/tracks/7%20a%2Fb?")["result"]
    assert (result["value"], result["since_step"], result["forgotten"]) == ([[since] * 3] * 2, since, True)

    assert "oldest" in shell("orders")
    shell("forget", "oldest")
    step = json.loads(shell("tracked", "water", "oldest", "--out", "oldest.tif", "--json"))["step"]
    with rasterio.open(tmp_path / "oldest.tif") as picture:
        assert (picture.read(1) == step).all() and picture.crs and picture.tags()["steps_missed"] == "0"
    assert "since_step" in shell("tracked", "water", "oldest", "--out", "oldest.nc")
    with xarray.open_dataset(tmp_path / "oldest.nc") as saved:
        assert (saved["oldest"] == step).all() and (saved["when"] == saved["time"]).all()
    shell("tracked", "water", "oldest", "--out", "oldest.npz")
    assert np.load(tmp_path / "oldest.npz")["when"].shape == (20, 30)

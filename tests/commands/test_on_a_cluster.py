"""On real ranks, `applied` means that the input arrived, and every client says so when it has not."""

import asyncio
import json
import sys
import urllib.request
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import shapely

import livesteer
import livesteer.aio
from livesteer.model.shortfall import Shortfall
from tests.support import new_key, wait_until
from tests.support.still_solver import shell


@pytest.fixture
def cluster(start_cluster):
    solver = Path(__file__).with_name("flood_solver.py")
    return start_cluster(command=[sys.executable, solver], nodes=2, ranks=2, mpi=True, budget=0.5)


def post(cluster, path, args):
    connection = json.loads((cluster.folder / "connection.json").read_text())
    headers = {"Authorization": f"Bearer {connection['token']}", "Content-Type": "application/json"} | new_key()
    request = urllib.request.Request(connection["gateways"][0] + path, json.dumps(args).encode(), headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)


def test_a_write_that_falls_short_is_partial_in_every_client(cluster):
    with cluster.connect(timeout=60) as run:
        clipped = run["water"].add("depth", 5).wait()
        assert (clipped.status, clipped.shortfall) == ("partial", Shortfall(clipped=100, asked=500, changed=200))
        rounded = run["water"].add("lake", 5e-5, region=[0, 0, 100, 100]).wait()
        assert (rounded.status, rounded.shortfall) == ("partial", Shortfall(rounded=1, asked=5e-5))
        assert run["water"].add("depth", -1).wait().status == "applied"
        assert run.history()[0].outcome == clipped
    said = shell(cluster, "command", "water", "add", "depth", "2")
    assert said.returncode == 4
    assert "applied only in part" in said.stdout
    assert "got 100 of the 200 that was asked" in said.stdout
    outcome = post(cluster, "/api/objects/water/commands/add?wait=true", {"field": "depth", "value": 1})["outcome"]
    assert (outcome["status"], outcome["shortfall"]["clipped"]) == ("partial", 100)


def test_every_client_writes_numbers_arrays_and_lines(cluster, tmp_path):
    crest = shapely.LineString([(50, 50), (950, 50)])
    np.save(tmp_path / "small.npy", np.ones((10, 10)))
    (tmp_path / "crest.geojson").write_text(shapely.to_geojson(crest))
    path, large = "/api/objects/water/commands/write?wait=true", np.ones((200, 200))

    async def write_by_asyncio():
        async with livesteer.aio.connect(cluster.connection, timeout=60) as run:
            await (await run["water"].write("inflow", 1, crest, "add")).wait()

    with cluster.connect(timeout=60) as run:
        water = run["water"]
        run.define("water", "dry", "inflow == 0")
        water.write("inflow", 4.0, region=crest, how="max", where="dry")
        water.write("inflow", large, how="add", where="inflow > 0").wait()
        asyncio.run(write_by_asyncio())
        for words in (["1", f"region={tmp_path}/crest.geojson"], [f"@{tmp_path}/small.npy", "where=inflow > 0"]):
            assert shell(cluster, "command", "water", "write", "inflow", *words, "how=add").returncode == 0
        for more in ({"value": 1, "region": crest.__geo_interface__}, {"value": large.tolist(), "where": "not dry"}):
            assert post(cluster, path, {"field": "inflow", "how": "add"} | more)["outcome"]["status"] == "applied"
        water.write("inflow", water.gather("inflow"), how="add").wait()
        assert water.window("inflow", shape=(10, 10)).value.tolist() == [[20] * 10] + [[0] * 10] * 9

        then = [("water", "write", {"field": "inflow", "value": 3, "region": crest, "how": "min"})]
        run.alarm("high", "water", "max", {"field": "inflow"}, above=19, then=then)
        wait_until(lambda: water.max("inflow").value == 3)
        logged, across = len(run.history()), shapely.LineString([(500, 190), (500, 500)])
        assert len(run.history(region=across)) == len(run.history(region=across, object="water")) == logged - 2
        assert len(run.history(region=[0, 500, 9, 509])) == 4  # the arrays, which were written everywhere
        assert "LineString" in shell(cluster, "history").stdout
        for wrong, words in [
            (partial(water.write, "inflow", 1, shapely.LineString([(-9, 0), (-9, 9)])), "wholly outside"),
            (partial(water.write, "inflow", 1, where="depth >"), "where: "),
            (partial(water.write, "inflow", large, crest), "only for writing a number"),
            (partial(water.max, "inflow", region=crest), "only for writing a number"),
            (partial(water.gather, "inflow", region=crest), "only for writing a number"),
            (partial(run["wells"].write, "flow", 1, shapely.LineString([(0, 0), (1, 1)])), "only for writing"),
        ]:
            with pytest.raises(livesteer.BadRequest, match=words):
                wrong()
        assert len(run.history()) == logged


def test_a_write_with_nowhere_to_go_changes_nothing(cluster):
    with cluster.connect(timeout=60) as run:
        wells, land = run["wells"], run["land"]
        unknown = wells.scatter("flow", [10, 20, 900], ids=[0, 3, 7]).wait()
        assert (unknown.status, "id 7" in unknown.error, wells.sum("flow").value) == ("rejected", True, 0)
        writes = [("wells", "set", {"field": "flow", "value": 1, "ids": [it]}) for it in (0, 7)]
        assert (run.command_all(writes).wait().status, wells.sum("flow").value) == ("rejected", 0)
        assert wells.set("flow", 1, region=wells.domain).wait().pieces == 4
        assert wells.sum("flow", region=wells.domain).value == 4
        assert land.set("bed", 5, region=[330, 330, 370, 370]).wait().status == "rejected"
        assert not land.gather("bed").value.any()
        assert land.set("bed", 5, region=[320, 320, 380, 380]).wait().status == "applied"


def test_every_client_can_choose_how_a_scatter_resamples(cluster, tmp_path):
    source = np.zeros((100, 100))
    source[41, 72] = 3600
    np.save(tmp_path / "source.npy", source)
    with cluster.connect(timeout=60) as run:
        water = run["water"]
        assert water.scatter("inflow", source).wait().status == "applied"
        assert water.sum("inflow").value == pytest.approx(360_000)
        saved, window = water.gather(["inflow", "depth"], region=[600, 300, 900, 600]), water.window("inflow")
        words = "command", "water", "scatter", "inflow", f"@{tmp_path}/source.npy", "resample=max"
        assert shell(cluster, *words).returncode == 0
        assert water.max("inflow").value == 3600
        for earlier in saved, window:
            sampled = {"field": "inflow", "values": source.tolist(), "resample": "sample"}
            step = post(cluster, "/api/objects/water/commands/scatter?wait=true", sampled)["outcome"]["step"]
            wait_until(lambda step=step: water.max("inflow").step >= step)
            assert water.max("inflow").value == 0
            assert water.scatter("inflow", earlier).wait().status == "applied"
            assert water.sum("inflow").value == pytest.approx(360_000)


def test_status_names_a_parameter_in_which_the_ranks_differ(cluster):
    with cluster.connect(timeout=60) as run:
        run["pump"].set(is_uneven=True).wait()
        wait_until(lambda: "in the power of pump" in str(run.status()))
        run["pump"].set(is_uneven=False).wait()
        wait_until(lambda: "in the power of pump" not in str(run.status()))

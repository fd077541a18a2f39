"""Views through real processes, in both lanes."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import aiohttp
import numpy as np
import pytest

import livesteer
import livesteer.aio
from livesteer.launch import LocalCluster
from tests.support import SOLVERS


@pytest.fixture(scope="module", params=["", "boundary"], ids=["frames", "boundary"])
def nested(request, tmp_path_factory):
    command = [sys.executable, str(Path(__file__).with_name("nested_simulation.py"))]
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LIVESTEER_LANE", request.param)
        patch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
        with LocalCluster(tmp_path_factory.mktemp("run"), nodes=2, ranks=2, command=command) as cluster:
            yield cluster


def test_a_coarse_cell_is_hidden_by_a_patch_on_another_node(nested):
    with nested.connect(timeout=60) as run:
        box = run["box"]
        hottest = box.max("heat")
        assert (hottest.value, hottest.position, hottest.level) == (2, [1.25, 1.25, 1.25], 1)
        assert box.sum("heat").value == box.content().value == 56 * 1 + 8 * 2
        assert box.add("heat", 3, region=[0, 0, 0, 4, 4, 2]).wait(60).pieces == 2
        expected = np.pad(np.full((2, 2), 2), 1, constant_values=1) + np.array([[3], [3], [0], [0]])
        np.testing.assert_array_equal(box.window("heat", shape=(4, 4), axis="x", offset=1.5).value, expected)
        box.add("heat", -3, region=[0, 0, 0, 4, 4, 2]).wait(60)


def test_every_client_can_ask_for_polylines_conditions_and_short_windows(nested):
    line = {"field": "heat", "start": [0.5, 2, 2], "via": [[3.5, 2, 2]], "end": [3.5, 2, 3], "samples": 5}
    heats = [1, 2, 2, 1, 1]
    with nested.connect(timeout=60) as run:
        labelled = run["box"].line(**line).to_xarray()
        assert (labelled.values.tolist(), labelled.distance.values.tolist()) == (heats, [0, 1, 2, 3, 4])
        assert (labelled.x.values.tolist(), labelled.z.values[-1]) == ([0.5, 1.5, 2.5, 3.5, 3.5], 3)
        assert run["box"].window("heat", dtype="float32").value.dtype == np.float32

    async def ask_area():
        async with await livesteer.aio.connect(nested.connection, timeout=60) as run:
            return await run["box"].area(where="heat > 1.5")

    assert asyncio.run(ask_area()).value == 8

    def over_http(view, args):
        headers = {"Authorization": f"Bearer {nested.token}", "Content-Type": "application/json"}
        request = Request(f"{nested.urls[0]}/api/objects/box/views/{view}", json.dumps(args).encode(), headers)
        return json.load(build_opener(ProxyHandler({})).open(request, timeout=60))["result"]["value"]

    assert (over_http("line", line), over_http("area", {"where": "heat < 2"})) == (heats, 56)
    assert over_http("window", {"field": "heat", "shape": [1, 4], "dtype": "float32"}) == [[1, 2, 2, 1]]

    def in_a_shell(*words):
        command = [sys.executable, "-m", "livesteer", "query", "--dir", nested.connection, "--json", "box", *words]
        return json.loads(subprocess.check_output(command, timeout=60))["result"]["value"]

    assert in_a_shell("line", "heat", "0.5,2,2", "3.5,2,3", "5", "via=2,2,2,3.5,2,2") == heats
    assert in_a_shell("min", "heat", "--where", "heat >= 2") == 2


def test_a_view_that_finishes_without_a_dict_is_told_so(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(SOLVERS), prepend=":")
    with (
        LocalCluster(
            tmp_path / "run", nodes=1, ranks=1, command=[sys.executable, SOLVERS / "bare_viewed.py"]
        ) as cluster,
        livesteer.connect(cluster.connection, timeout=60) as run,
        pytest.raises(livesteer.BadRequest, match="finish must return a dict"),
    ):
        run["knobs"].bare()


def test_every_client_can_give_a_tolerance(nested):
    """A tolerance of 1 rounds to even numbers, so a reply that wasn't rounded would show."""
    args, headers = {"field": "heat", "shape": [4, 4], "tolerance": 1}, {"Authorization": f"Bearer {nested.token}"}
    rounded = np.pad(np.full((2, 2), 2.0), 1).tolist()
    with nested.connect(timeout=60) as run:
        assert run["box"].window(**args).value.tolist() == rounded
        assert run.query_all([("box", "window", args)])[0].value.tolist() == rounded
        assert next(iter(run["box"].subscribe("window", **args))).value.tolist() == rounded
        with pytest.raises(livesteer.BadRequest, match="tolerance"):
            run["box"].window("heat", tolerance=-1)

    async def ask():
        async with await livesteer.aio.connect(nested.connection, timeout=60) as run, aiohttp.ClientSession() as web:
            assert (await run["box"].window(**args)).value.tolist() == rounded
            url = f"{nested.urls[0]}/api/objects/box/views/window?field=heat&shape=4,4&tolerance=1&timeout=60"
            assert (await (await web.get(url, headers=headers)).json())["result"]["value"] == rounded
            async with web.ws_connect(f"{nested.urls[0]}/api/ws") as socket:
                await socket.send_json({"type": "Login", "id": 1, "token": nested.token})
                await socket.receive_json()
                query = {"type": "Query", "id": 2, "object": "box", "view": "window", "args": args, "timeout_s": 60}
                await socket.send_json(query)
                assert np.frombuffer((await socket.receive_bytes())[-128:]).reshape(4, 4).tolist() == rounded

    asyncio.run(ask())
    words = ["query", "box", "window", "field=heat", "shape=4,4", "tolerance=1", "--json"]
    command = [sys.executable, "-m", "livesteer", *words, "--connect", str(nested.connection), "--timeout", "60"]
    assert json.loads(subprocess.check_output(command))["result"]["value"] == rounded

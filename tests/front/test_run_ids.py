"""Every way to a reply or a series says which run it is from."""

from __future__ import annotations

import json
import subprocess

import aiohttp
import numpy as np

from tests.system.support import LIVESTEER, PROBLEM

MAX = {"object": "water", "view": "max", "args": {"field": "bed"}}


async def test_replies_over_http_and_websocket_and_in_the_shell_name_their_run(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=PROBLEM)
    shell = [*LIVESTEER, "query", "water", "max", "bed", "--json", "--out", tmp_path / "a.npz", "--dir", cluster.folder]
    found = {"--json": json.loads(subprocess.check_output(shell))}
    with np.load(tmp_path / "a.npz") as file:
        found["npz"] = {name: file[name].item() for name in file if name.endswith("run_id")}
    async with aiohttp.ClientSession(cluster.urls[0], headers={"Authorization": f"Bearer {cluster.token}"}) as web:
        window = {"name": "map", "object": "water", "view": "window", "args": {"field": "bed", "shape": [2, 2]}}
        for record in (MAX | {"name": "top"}, window):
            async with web.post("/api/records?wait", json=record, headers={"Idempotency-Key": record["name"]}) as it:
                step = (await it.json())["outcome"]["step"]
        view = "/api/objects/water/views/max"
        paths = [f"{view}?field=bed&step_min={step + 5}", f"{view}/updates?field=bed"]
        for path in (*paths, "/api/records/top", "/api/records/top/series", "/api/objects/water/kept/map"):
            async with web.get(path) as response:
                found[path] = json.loads(await response.content.readline())
        async with web.post("/api/query_all", json=[MAX]) as response:
            [found["query_all"]] = (await response.json())["replies"]
        async with web.ws_connect("/api/ws") as socket:
            for kind, fields in {"Login": {"token": cluster.token}, "Query": MAX, "Subscribe": MAX}.items():
                await socket.send_json({"type": kind, "id": 1, **fields})
                found[kind] = await socket.receive_json()
    found["series --json"] = json.loads(
        subprocess.check_output([*LIVESTEER, "series", "top", "--json", "--dir", cluster.folder])
    )
    named = {way: (it.get("run_id"), it.get("parent_run_id")) for way, it in found.items()}
    assert named == dict.fromkeys(found, (cluster.cluster.run_id, ""))

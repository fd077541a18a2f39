"""What a client has been given never passes for another step's, or another object's."""

from __future__ import annotations

import asyncio

import aiohttp
import pytest

from tests.support.still_solver import start_file, start_solver


@pytest.mark.parametrize("name", ["level.nc", "level.tif"])
def test_a_replaced_file_has_the_new_steps_statistics(start_cluster, tmp_path, name):
    """A GIS saves a layer's statistics beside it when it first draws it, and takes its colour scale from them."""
    rasterio = pytest.importorskip("rasterio")
    pytest.importorskip("netCDF4")
    declarations = 'mesh("water", (0, 0, 8, 8), (8, 8), {"level": "m"}, crs="EPSG:27700")'
    with start_solver(start_cluster, tmp_path, declarations).connect(timeout=60) as run:
        for level in (1, 9):
            run["water"].set("level", level).wait()
            run["water"].gather("level", out=tmp_path / name, overwrite=True)
            with rasterio.open(tmp_path / name) as file:
                assert file.stats()[0].max == level


@pytest.mark.parametrize("unit", ["ft", "m"])
def test_a_websocket_subscription_ends_when_its_object_is_declared_in_another_way(start_cluster, tmp_path, unit):
    cluster = start_file(start_cluster, "nest_in_another_unit.py", unit)

    async def follow(run):
        async with aiohttp.ClientSession() as session, session.ws_connect(f"{cluster.urls[0]}/api/ws") as socket:
            await socket.send_json({"type": "Login", "id": 1, "token": cluster.token})
            await socket.receive_json(timeout=60)
            asked = {"object": "nest", "view": "max", "args": {"field": "level"}}
            await socket.send_json({"type": "Subscribe", "id": 2, "interval_s": 1, **asked})
            await socket.receive_json(timeout=60)
            run["job"].move().wait()
            while not (update := await socket.receive_json(timeout=60)).get("final"):
                if update["type"] == "Reply" and update["result"]["value"] == 5:
                    return update["result"]["unit"]

    with cluster.connect(timeout=60) as run:
        assert asyncio.run(follow(run)) in ("m", None)

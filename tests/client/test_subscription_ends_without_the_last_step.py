"""A subscription ends with its run, even if shared memory had no room for the last step."""

from __future__ import annotations

import asyncio
import json
import sys
from contextlib import suppress

import aiohttp
import pytest

import livesteer.aio
from tests.support import SOLVERS, wait_until
from tests.support.still_solver import start_file


@pytest.mark.parametrize("full", [True, False])
def test_a_subscription_ends(start_cluster, tmp_path, full):
    program = SOLVERS / "swelling_end.py"
    cluster = start_cluster(command=[sys.executable, str(program), str(tmp_path / "end"), str(full)], nodes=1, ranks=1)

    async def ends() -> bool:
        async with livesteer.aio.connect(cluster.connection, timeout=30) as run:
            updates = run["water"].subscribe("max", "level")
            await anext(updates)
            (tmp_path / "end").touch()
            await asyncio.to_thread(cluster.wait_simulation, 60)
            try:
                async with asyncio.timeout(10):
                    with suppress(livesteer.SteeringError):
                        async for _ in updates:
                            pass
            except TimeoutError:
                return False
            return True

    assert asyncio.run(ends())


def test_a_websocket_subscription_ends_if_no_step_as_new_as_its_last_was_kept(start_cluster, tmp_path):
    cluster = start_file(start_cluster, "sudden_close.py", tmp_path / "end", budget=0.05)
    connection = json.loads((cluster.folder / "connection.json").read_text())
    asked = {"object": "water", "view": "probe", "args": {"field": "level", "at": [0.5, 0.5]}, "timeout_s": 1}

    async def follow() -> None:
        async with aiohttp.ClientSession() as http, http.ws_connect(f"{connection['gateways'][0]}/api/ws") as socket:
            await socket.send_json({"type": "Login", "id": 1, "token": connection["token"]})
            await socket.receive()
            await socket.send_json({"type": "Subscribe", "id": 2, **asked})
            for _ in range(30):
                while (answer := await socket.receive_json())["type"] != "Reply":
                    assert not answer["final"], answer
            (tmp_path / "end").touch()
            await asyncio.to_thread(cluster.wait_simulation, 60)
            async with asyncio.timeout(40):
                while not (answer.get("ended") or answer.get("final")):
                    answer = await socket.receive_json()

    asyncio.run(follow())


def test_a_websocket_subscription_to_an_ended_run_outlasts_a_silent_node(start_cluster, tmp_path):
    program = SOLVERS / "swelling_end.py"
    cluster = start_cluster(command=[sys.executable, str(program), str(tmp_path / "end"), "False"], nodes=1, ranks=1)
    (tmp_path / "end").touch()
    cluster.wait_simulation(60)
    with cluster.connect(timeout=60) as run:
        wait_until(lambda: run.status().state == "ended")
    connection = json.loads((cluster.folder / "connection.json").read_text())
    asked = {"object": "water", "view": "probe", "args": {"field": "level", "at": [0.5, 0.5]}}

    async def follow() -> None:
        async with aiohttp.ClientSession() as http, http.ws_connect(f"{connection['gateways'][0]}/api/ws") as socket:
            await socket.send_json({"type": "Login", "id": 1, "token": connection["token"]})
            await socket.receive()
            cluster.stop("agent0")
            try:
                await socket.send_json({"type": "Subscribe", "id": 2, **asked})
                answer = await socket.receive_json(timeout=60)
            finally:
                cluster.cont("agent0")
            while not answer.get("ended"):
                assert not answer.get("final"), answer
                answer = await socket.receive_json(timeout=60)

    asyncio.run(follow())

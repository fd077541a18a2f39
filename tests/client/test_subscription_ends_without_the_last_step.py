"""A subscription ends with its run, even if shared memory had no room for the last step."""

from __future__ import annotations

import asyncio
import json
import sys
from contextlib import suppress

import aiohttp
import pytest

import livesteer.aio
from tests.support import wait_until
from tests.support.still_solver import start_solver

SOLVER = """
import os
import resource
import sys
import time

import numpy as np

import livesteer

steering = livesteer.attach()
water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(1024, 1024), fields={"level": "m"})
for step in range(1, 10**9):
    time.sleep(0.02)
    last = os.path.exists(sys.argv[1])
    if last and sys.argv[2] == "True":  # which refuses room as a full tmpfs does, and needs no root
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    side = 1024 if last else 64
    water.set_layout(0, (0, 0), (side, side))
    water["level"] = lambda array=np.full((side, side), float(step)): array
    steering.agree(1.0)
    steering.apply(step, step)
    steering.publish(step, step)
    if last:
        break
steering.close()
"""


@pytest.mark.parametrize("full", [True, False])
def test_a_subscription_ends(start_cluster, tmp_path, full):
    (program := tmp_path / "solver.py").write_text(SOLVER)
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
    declarations = f"""
        import os
        water = steering.mesh("water", domain=(0, 0, 1, 1), cells=(2000, 2000), fields={{"level": "m"}})
        water.set_layout(0, (0, 0), (2000, 2000))
        level = np.zeros((2000, 2000))
        water["level"] = lambda: level

        def advance(step, effects):
            level[...] = step
            if os.path.exists({str(tmp_path / "end")!r}):
                steering.close()
                raise SystemExit
    """
    cluster = start_solver(start_cluster, tmp_path, declarations, budget=0.05)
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
    (program := tmp_path / "solver.py").write_text(SOLVER)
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

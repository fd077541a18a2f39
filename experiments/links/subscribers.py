"""The share of steps that 40 subscriptions get: `python experiments/links/subscribers.py STEP_MS [socket]`."""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np
import uvloop

import livesteer
from livesteer.launch import LocalCluster

SECONDS, CLIENTS = 8, 40


def simulate(step_s):
    steering = livesteer.attach()
    mesh = steering.mesh("m", domain=(0, 0, 1, 1), cells=(64, 64), fields={"a": "m"})
    mesh.set_layout(0, (0, 0), (64, 64))
    mesh["a"] = lambda array=np.random.default_rng(0).random((64, 64)): array
    for step in range(1, 10**9):
        time.sleep(step_s)
        steering.apply(step)
        steering.publish(step, step)


async def by_client(cluster, at, steps):
    async with livesteer.aio.connect(cluster.connection) as run:
        async for reply in run["m"].subscribe("probe", "a", at):
            steps.append(reply.step)


async def by_socket(cluster, at, steps):
    url, probe = cluster.cluster.gateways[0].public, {"object": "m", "view": "probe", "args": {"field": "a", "at": at}}
    async with aiohttp.ClientSession() as web, web.ws_connect(f"http://{url}/api/ws") as socket:
        await socket.send_json({"type": "Login", "id": 0, "token": cluster.token})
        await socket.receive()
        await socket.send_json({"type": "Subscribe", "id": 1, "interval_s": 0, **probe})
        while True:
            steps.append((await socket.receive_json())["step"])


async def main(cluster):
    seen, follow = [[] for _ in range(CLIENTS)], by_socket if "socket" in sys.argv else by_client
    tasks = [asyncio.create_task(follow(cluster, (n / CLIENTS, 0.5), steps)) for n, steps in enumerate(seen)]
    await asyncio.sleep(2)
    for steps in seen:
        steps.clear()
    await asyncio.sleep(SECONDS)
    shares = [len(steps) / (steps[-1] - steps[0] + 1) for steps in seen]
    async with livesteer.aio.connect(cluster.connection) as run:
        status = await run.status()
    print(f"median {statistics.median(shares):.0%}, least {min(shares):.0%}; {status.lane}, {status.shares}")
    for task in tasks:
        task.cancel()


if __name__ == "__main__":
    if "simulate" in sys.argv:
        simulate(float(sys.argv[1]) / 1e3)
    command = [sys.executable, __file__, sys.argv[1], "simulate"]
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalCluster(Path(scratch) / "run", command=command, nodes=1, ranks=1) as started,
    ):
        uvloop.run(main(started))

"""What a client and the gateway's front cost by themselves: `python experiments/links/fronts.py [WAY]...`.

The gateway behind the front answers at once, with a number or a 200x320 array. Requests go one at a time, 2 ms apart,
so that both processes have slept, as under a real load. "bare" is the same bytes between two protocols that do nothing.
"""

import asyncio
import http.client
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from types import SimpleNamespace

import numpy as np
import psutil
import uvloop

import livesteer
import livesteer.aio
from livesteer.front import tokens
from livesteer.front.server import Front
from livesteer.launch import system
from livesteer.model.spec import ObjectSpec, Param, ViewSpec
from livesteer.wire import api

COUNT, GAP_S = 500, 0.002
ARGS = {"field": "level", "region": (1.0, 2.0, 3.0, 4.0)}
PARAMS = {"field": Param(type="field"), "region": Param(type="region")}
RESULTS = {"probe": {"value": 1.5, "unit": "m"}, "window": {"value": np.random.default_rng(0).random((200, 320))}}
SPEC = ObjectSpec("water", "mesh", views={name: ViewSpec("", PARAMS) for name in RESULTS})


def handle(caller, request, respond):
    if isinstance(request, api.Describe):
        return respond(api.Catalogue(request.id, [SPEC]))
    respond(api.Reply(request.id, 1, 1, 0.5, 0, RESULTS[request.view]))


class Bare(asyncio.Protocol):
    def __init__(self, heard=None):
        self.heard = heard or (lambda data: self.transport.write(BYTES[: int(data)]))

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.heard(data)


BYTES = memoryview(bytes(range(256)) * 2000)


def serve(folder, addresses, core):
    async def main():
        run, log = SimpleNamespace(run_id="run"), SimpleNamespace(position=0)
        gateway = SimpleNamespace(handle=handle, cluster=run, log=log, fit=True, counters=Counter(), gathers=None)
        gateway.picture = SimpleNamespace(specs={"water": SPEC})
        front = Front(gateway, folder, "127.0.0.1:0")
        await front.start()
        bare = await asyncio.get_running_loop().create_server(Bare, "127.0.0.1", 0)
        addresses.put((front.address, bare.sockets[0].getsockname()))
        await asyncio.Future()

    os.sched_setaffinity(0, [core])
    system.prepare()
    uvloop.run(main())


def timed(ask):
    waits, cpu_s = [], 0.0
    for _ in range(COUNT):
        time.sleep(GAP_S)
        cpu_s -= time.process_time()
        began = time.perf_counter()
        ask()
        waits.append(time.perf_counter() - began)
        cpu_s += time.process_time()
    return statistics.median(waits), cpu_s / COUNT


async def timed_async(ask):
    waits, cpu_s = [], 0.0
    for _ in range(COUNT):
        await asyncio.sleep(GAP_S)
        cpu_s -= time.process_time()
        began = time.perf_counter()
        await ask()
        waits.append(time.perf_counter() - began)
        cpu_s += time.process_time()
    return statistics.median(waits), cpu_s / COUNT


async def by_bare(address, size):
    loop, state = asyncio.get_running_loop(), SimpleNamespace()

    def heard(data):
        state.left -= len(data)
        if not state.left:
            state.done.set_result(None)

    def ask():
        state.left, state.done = size, loop.create_future()
        transport.write(b"%d" % size)
        return state.done

    transport, _ = await loop.create_connection(lambda: Bare(heard), *address)
    return await timed_async(ask)


async def by_asyncio(url, token, view):
    async with livesteer.aio.connect(url, token) as run:
        return await timed_async(lambda: run["water"].query(view, **ARGS))


def by_blocking(url, token, view):
    with livesteer.connect(url, token) as run:
        water = run["water"]
        return timed(lambda: water.query(view, **ARGS))


def by_http(address, token, view, accept):
    connection, headers = http.client.HTTPConnection(address), {"Authorization": f"Bearer {token}", "Accept": accept}

    def ask():
        connection.request("GET", f"/api/objects/water/views/{view}?field=level&region=1,2,3,4", headers=headers)
        response = connection.getresponse()
        assert response.read() and response.status == 200

    return timed(ask)


def cpu_s(process):
    with open(f"/proc/{process.pid}/schedstat") as file:
        return int(file.read().split()[0]) / 1e9


def main(folder):
    cores, addresses, token = psutil.Process().cpu_affinity(), multiprocessing.Queue(), tokens.issue(folder, "a", True)
    server = multiprocessing.Process(target=serve, args=(folder, addresses, cores[0]), daemon=True)
    server.start()
    os.sched_setaffinity(0, cores[1:])
    address, bare = addresses.get()
    url, far = f"http://{address}", f"http://{address}".replace("127.0.0.1", "localhost")
    ways = {
        "bare": lambda view: uvloop.run(by_bare(bare, 8 if view == "probe" else len(BYTES))),
        "asyncio": lambda view: uvloop.run(by_asyncio(url, token, view)),
        "blocking": lambda view: by_blocking(url, token, view),
        "forwarded": lambda view: uvloop.run(by_asyncio(far, token, view)),
        "json": lambda view: by_http(address, token, view, "application/json"),
        "binary": lambda view: by_http(address, token, view, "application/octet-stream"),
    }
    print("way       view    median wait  client's CPU  gateway's CPU (µs)")
    for name in sys.argv[1:] or ways:
        for view in RESULTS:
            before_s = cpu_s(server)
            figures = *ways[name](view), (cpu_s(server) - before_s) / COUNT
            print(f"{name:10}{view:6}", *(f"{it * 1e6:12.0f}" for it in figures), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(scratch)

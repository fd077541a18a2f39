"""The same queries and commands through each way in: the median wait, and the gateway's CPU time for each.

    python -m bench.fronts --help

Requests go one at a time, and the ways take turns. A wait ends when the values are in an array, or the ack has come.
The run has one rank, long paced steps and a whole budget, so that only the fronts and the clients differ.
"""

from __future__ import annotations

import asyncio
import http.client
import os
import random
import time
import uuid
from collections.abc import Awaitable, Callable
from itertools import count
from typing import Any

import aiohttp
import click
import msgspec
import numpy as np
import uvloop

import livesteer.aio
from bench.desk import confined, scratch
from bench.fairness import box
from bench.setting import warm_up
from bench.usage import Usage
from livesteer.launch import LocalCluster, Pins

ROUNDS, GAP_S = 5, 0.002
Way = Callable[[str, dict[str, Any]], Awaitable[Any]]
Draw = Callable[[tuple[float, ...]], dict[str, Any]]


def _window(*shape: int) -> Draw:
    return lambda region: {"field": "level", "region": region, "shape": shape}


def _scatter(side: int) -> Draw:
    return lambda region: {"field": "u", "values": np.random.uniform(-0.01, 0.01, (side, side)), "region": region}


# Each has a view or command, how to make its arguments from a region, and how many are sent in a round.
CASES: dict[str, tuple[str, Draw, int]] = {
    "probe": ("probe", lambda region: {"field": "level", "at": region[:2]}, 60),
    "window 200x320": ("window", _window(200, 320), 20),
    "window 1000x2000": ("window", _window(1000, 2000), 2),
    "add": ("add", lambda region: {"field": "u", "value": 1e-6, "region": region}, 20),
    "scatter 120x120": ("scatter", _scatter(120), 3),
}
COMMANDS = ("add", "scatter")
_to_json = msgspec.json.Encoder(enc_hook=np.ndarray.tolist).encode


def _value(data: bytes | str) -> Any:
    if isinstance(data, str) or data[:2] == b'{"':
        answer = msgspec.json.decode(data)
        if answer["type"] == "Failure":
            raise click.ClickException(answer["message"])
        return np.array(answer["index"] if answer["type"] == "Ack" else answer["result"]["value"])
    end = 4 + int.from_bytes(data[:4], "little")
    place = msgspec.json.decode(data[4:end])["result"]["value"]
    return np.frombuffer(data, place["$array"], np.prod(place["shape"]), end + place["offset"])


def _by_asyncio(water: Any) -> Way:
    return lambda name, args: getattr(water, name)(**args)


def _by_blocking(water: Any) -> Way:
    async def send(name: str, args: dict[str, Any]) -> Any:
        return getattr(water, name)(**args)

    return send


def _by_http(url: str, token: str, accept: str) -> Way:
    connection = http.client.HTTPConnection(url.removeprefix("http://"))

    async def send(name: str, args: dict[str, Any]) -> Any:
        headers = {"Authorization": f"Bearer {token}", "Accept": accept, "Idempotency-Key": str(uuid.uuid4())}
        kind = "commands" if name in COMMANDS else "views"
        connection.request("POST", f"/api/objects/water/{kind}/{name}", _to_json(args), headers)
        return _value(connection.getresponse().read())

    return send


def _by_websocket(socket: aiohttp.ClientWebSocketResponse) -> Way:
    numbers = count(1)

    async def send(name: str, args: dict[str, Any]) -> Any:
        request: dict[str, Any] = {"type": "Query", "view": name}
        if name in COMMANDS:
            request = {"type": "Submit", "command": name, "client": "bench", "born": 0, "seq": next(numbers)}
        await socket.send_str(_to_json(request | {"id": 1, "object": "water", "args": args}).decode())
        return _value((await socket.receive()).data)

    return send


async def _time(run: Any, ways: dict[str, Way], gateway: int) -> None:
    click.echo(f"{'ms: wait (CPU)':18}" + "".join([f"{name:>18}" for name in ways]))
    for case, (name, draw, requests) in CASES.items():
        waits_s, cpu_s = {way: [] for way in ways}, {way: [] for way in ways}
        for way in list(ways) * ROUNDS:
            before_s = Usage.of(gateway).cpu_s
            for _ in range(requests):
                args = draw(box(run, random.Random(), 0.1 if name in COMMANDS else 0.9))
                await asyncio.sleep(GAP_S)
                began = time.perf_counter()
                await ways[way](name, args)
                waits_s[way].append(time.perf_counter() - began)
            cpu_s[way].append((Usage.of(gateway).cpu_s - before_s) / requests)
        cells = [f"{1e3 * np.median(waits_s[way]):.2f} ({1e3 * np.median(cpu_s[way]):.2f})" for way in ways]
        click.echo(f"{case:18}" + "".join([f"{it:>18}" for it in cells]))


async def _connect_and_time(cluster: LocalCluster) -> None:
    url, token = cluster.urls[0], cluster.token
    async with (
        livesteer.aio.connect(cluster.connection) as run,
        aiohttp.ClientSession() as session,
        session.ws_connect(f"{url}/api/ws", max_msg_size=0) as socket,
    ):
        await socket.send_json({"type": "Login", "id": 0, "token": token})
        await socket.receive()
        with cluster.connect() as blocking:
            ways = {
                "asyncio": _by_asyncio(run["water"]),
                "blocking": _by_blocking(blocking["water"]),
                "WebSocket": _by_websocket(socket),
                "HTTP, binary": _by_http(url, token, "application/octet-stream"),
                "HTTP, JSON": _by_http(url, token, "application/json"),
            }
            await _time(run, ways, cluster.pid("gateway0"))


@click.command()
@click.option("--patches", default=1000, show_default=True)
def fronts(patches: int) -> None:
    """Time asyncio, the blocking client, the WebSocket and HTTP. It needs four cores."""
    rank, agent, gateway, *others = sorted(os.sched_getaffinity(0))
    pins = Pins(ranks=[rank], agents=[agent], stations=[agent], gateways=[gateway])
    solver = [f"--patches={patches}", "--frames=lent", "--pace-ms=100"]
    warm_up()
    with (
        scratch(None) as folder,
        LocalCluster(folder, saltmarsh=solver, nodes=1, ranks=1, pins=pins, budget=1.0) as cluster,
        confined(others[:2]),
    ):
        uvloop.run(_connect_and_time(cluster))


if __name__ == "__main__":
    fronts()

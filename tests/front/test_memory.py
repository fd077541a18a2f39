"""One bound holds whatever clients ask for and don't read, or begin to send and don't finish, by every way in."""

import asyncio
import io
import json
import socket
import ssl
import tracemalloc

import numpy as np
import pytest
import uvloop

import livesteer
from livesteer.gateway.memory import Allowance, Memory
from livesteer.model.release import OURS
from livesteer.wire import api, link
from tests.front.fake import serving, until

BOUND, CLIENTS = 16 << 20, 12
WINDOW = {"object": "water", "view": "window", "args": {"shape": [1024, 1024]}}  # 8 MiB
UPGRADE = (
    "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " + "A" * 22 + "=="
)


def post(token, body, more="", length=None):
    head = f"POST /api/objects/water/views/window HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n{more}"
    return f"{head}Content-Length: {length or len(body)}\r\n\r\n".encode() + body


def masked(message, length=None):
    data = json.dumps(message).encode()
    return b"\x81\xff" + (length or len(data)).to_bytes(8) + bytes(4) + data


async def connect(served, tls=None):
    _, writer = await asyncio.open_connection(*served.front.address.split(":"), ssl=tls)
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)  # or it takes a window
    return writer


def opening(way, token):
    """What a client sends, in turn, before it falls silent and stops reading."""
    args, login = json.dumps(WINDOW["args"]).encode(), link.MAGIC + link.frame(api.Login(0, token, OURS))
    browser = [
        f"GET /api/ws HTTP/1.1\r\nHost: x\r\n{UPGRADE}\r\n\r\n".encode(),
        masked({"type": "Login", "id": 0, "token": token}),
    ]
    return {
        "native": [login + b"".join(link.frame(api.Query(id, **WINDOW)) for id in range(1, 4))],
        "json": [post(token, args)],
        "binary": [post(token, args, "Accept: application/octet-stream\r\n")],
        "query": [*browser, masked({"type": "Query", "id": 1, **WINDOW})],
        "subscribe": [*browser, masked({"type": "Subscribe", "id": 1, **WINDOW})],
        "native request": [login, link.LENGTH.pack(7 << 20) + bytes(6 << 20)],
        "body": [post(token, b" " * (6 << 20), length=7 << 20)],
    }[way]


@pytest.mark.parametrize(
    ("way", "encrypted"),
    [(way, False) for way in ("native", "json", "binary", "query", "subscribe", "native request", "body")]
    + [(way, True) for way in ("native", "json", "subscribe")],
)
def test_clients_that_stall_hold_bounded_memory_and_make_way(tmp_path, way, encrypted):
    uvloop.run(stall(tmp_path, way, encrypted))  # as in a gateway: asyncio's own transports copy


async def stall(tmp_path, way, encrypted):
    async with serving(tmp_path, memory_bytes_max=BOUND, stall_when_short_s=600, stall_s=600) as served:
        connections, writers = served.front.connections, []
        tls = ssl.create_default_context(cafile=tmp_path / "tokens" / "ca.pem") if encrypted else None
        messages = opening(way, served.token)
        async with livesteer.aio.connect(served.url, served.token, timeout=30) as run:
            tracemalloc.start()
            try:
                for _ in range(CLIENTS):
                    writers.append(await connect(served, tls))
                    for message in messages:
                        writers[-1].write(message)
                        await asyncio.sleep(0.02)
                await until(lambda: connections.memory.refusals)
                assert (await run["water"].echo("hi")).value == {"text": "hi"}
                held = tracemalloc.get_traced_memory()[0]
            finally:
                tracemalloc.stop()
            assert connections.memory.free >= 0
            assert held < BOUND + CLIENTS * (1 << 20) * (1 + encrypted)
            served.front.limits.stall_s = 0.05
            await until(lambda: connections.counters["dropped_stalled"] or way == "body")
            for writer in writers:
                writer.transport.abort()
            await until(lambda: connections.memory.free > BOUND - 100_000 and len(connections.open) == 1)
            assert (await run["water"].window("level", shape=(1024, 1024))).value[-1, -1] == (1 << 20) - 1


async def test_a_stalled_reader_is_dropped_soon_once_another_is_refused(tmp_path):
    async with serving(tmp_path, memory_bytes_max=BOUND, stall_when_short_s=0.05, stall_s=600) as served:
        writer = await connect(served)
        writer.write(opening("binary", served.token)[0])
        await until(lambda: served.front.connections.memory.free < BOUND // 2)
        async with livesteer.aio.connect(served.url, served.token, timeout=30) as run:
            with pytest.raises(livesteer.Overloaded):
                await run["water"].window("level", shape=(1024, 1024))
            await until(lambda: served.front.connections.counters["dropped_stalled"])
            assert (await run["water"].window("level", shape=(1024, 1024))).complete
        writer.close()


@pytest.mark.parametrize("accept", ["application/json", "application/octet-stream"])
async def test_a_reply_that_was_admitted_is_not_refused_for_those_admitted_after_it(served, web, accept):
    value, others = np.zeros(1 << 20), []

    def admit(query, respond):
        caller = served.gateway.callers[-1]
        assert caller.memory.reserve(value.nbytes, is_reply=True)
        fill()
        caller.memory.release(value.nbytes)
        respond(api.Reply(query.id, 1, 0, 0.0, 0, {"value": value}))
        fill()
        return True

    def fill():
        while (other := Allowance(served.front.connections.memory)).reserve(4 << 20):
            others.append(other)

    served.gateway.intercept = admit
    async with web.get("/api/objects/water/views/window", headers={"Accept": accept}) as response:
        assert response.status == 200 and len(await response.read()) > value.size and others


async def test_the_largest_query_leaves_room_for_its_reply_and_a_body_cannot_grow_past_the_bound(served, web):
    region = np.random.default_rng(0).random((200_000, 2)).tolist()
    async with livesteer.aio.connect(served.url, served.token, timeout=30) as run:
        assert len((await run["water"].echo(region=region)).value["region"]) == len(region)
    for body, status in (({"region": region}, 200), ({"region": [[]] * 1_000_000}, 413)):
        data = io.BytesIO(json.dumps(body, separators=(",", ":")).encode())
        async with web.post("/api/objects/water/views/echo", data=data) as response:
            assert response.status == status


def test_greedy_connections_always_leave_room_for_a_small_request():
    memory = Memory()
    for allowance in [Allowance(memory) for _ in range(5)]:
        while allowance.reserve(500_000):
            pass
    assert memory.free > 0 and Allowance(memory).reserve(50_000)

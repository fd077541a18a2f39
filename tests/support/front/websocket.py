"""The helpers that tests/front/test_websocket.py shares with other tests."""

import json
import struct

import aiohttp
import numpy as np
import pytest


async def receive(socket):
    message = await socket.receive(timeout=30)
    if message.type is aiohttp.WSMsgType.TEXT:
        return json.loads(message.data)
    start = 4 + struct.unpack_from("<I", message.data)[0]

    def array(item):
        if "$array" not in item:
            return item
        assert (start + item["offset"]) % 8 == 0
        count = int(np.prod(item["shape"]))
        return np.frombuffer(message.data, item["$array"], count, start + item["offset"]).reshape(item["shape"])

    return json.loads(message.data[4:start], object_hook=array)


async def ask(socket, kind, id=1, **fields):
    await socket.send_json({"type": kind, "id": id, **fields})
    return await receive(socket)


@pytest.fixture
async def socket(served, web):
    async with web.ws_connect("/api/ws", max_msg_size=0) as socket:
        assert (await ask(socket, "Login", token=served.token))["user"] == "ada"
        yield socket

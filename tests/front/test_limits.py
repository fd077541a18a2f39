"""Requests and connections are charged what they take."""

import asyncio
import ssl
import tracemalloc

import numpy as np
import pytest

import livesteer
from livesteer.wire import codec, sizes
from tests.front.fake import serving, until
from tests.support import new_key
from tests.support.front.http import ADD


@pytest.mark.parametrize(
    "item", [[], {}, {"a": 1}, -20, 1, 70000, None, 0.5, "ab", "é" * 40, b"x", [0.5, 1.5], [1, 2], np.zeros(1), [[[]]]]
)
def test_the_memory_of_a_message_is_never_guessed_too_low(item):
    data = codec.encode({"args": [item] * 70_000})
    tracemalloc.start()
    try:
        codec.decode(data)
        taken = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert taken - 4096 <= sizes.decoded_bytes(data, 1 << 40) < 12 * taken


async def test_a_small_request_that_would_decode_to_a_huge_one_is_refused(served):
    async with livesteer.aio.connect(served.url, served.token, timeout=60) as run:
        with pytest.raises(livesteer.BadRequest, match="too many separate values"):
            await run["water"].echo(region=[[]] * 2_000_000)
        assert (await run["water"].echo("hi")).value == {"text": "hi"} and run.session.gateways.dials == 1
    assert served.gateway.counters["Query"] == 1


async def test_a_body_of_unknown_length_is_charged_for_what_has_come(served, web):
    async def body():
        yield b'{"field": "level", "value": 1}'

    held = []
    served.gateway.intercept = lambda *call: not held.append(call)
    posts = [asyncio.ensure_future(web.post(ADD + "?timeout=200", data=body(), headers=new_key())) for _ in range(12)]
    await until(lambda: len(held) == 12 or any(it.done() for it in posts))
    for call in held:
        served.gateway.serve(served.gateway.callers[0], *call)
    assert [it.status for it in await asyncio.gather(*posts)] == [200] * 12


async def test_idle_connections_leave_room_for_each_other_and_for_replies(tmp_path):
    async with serving(tmp_path, memory_bytes_max=2 << 20, connections_max=64) as served:
        tls, writers = ssl.create_default_context(cafile=tmp_path / "tokens" / "ca.pem"), []
        for _ in range(63):
            reader, writer = await asyncio.open_connection(*served.front.address.split(":"), ssl=tls)
            writer.write(
                f"GET /api/session HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {served.token}\r\n\r\n".encode()
            )
            writers.append(writer)
            assert b" 200 " in await reader.readline()
        async with livesteer.aio.connect(served.url, served.token, timeout=60) as run:
            assert (await run["water"].window("level", shape=(200, 320))).complete
        for writer in writers:
            writer.transport.abort()

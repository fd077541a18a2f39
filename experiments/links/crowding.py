"""A real gateway's memory under many connections: `python experiments/links/crowding.py WAY COUNT [tls]`.

WAY is `native`, `http` or `socket`, for clients that log in, read a window and then sit idle; or `stalled`, for
ones that ask for many windows and read none.
"""

import asyncio
import json
import ssl
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import aiohttp
import psutil
import uvloop

from livesteer.launch import LocalCluster, system
from livesteer.wire import api, link

WINDOW = {"object": "water", "view": "window", "args": {"field": "level"}}


async def visit(way, cluster, web, tls):
    address = cluster.cluster.gateways[0].public
    url = f"http{'s' if tls else ''}://{address}"
    if way == "socket":
        socket = await web.ws_connect(url + "/api/ws", ssl=tls)
        for message in ({"type": "Login", "id": 0, "token": cluster.token}, {"type": "Query", "id": 1, **WINDOW}):
            await socket.send_str(json.dumps(message))
            await socket.receive()
        return socket
    reader, writer = await asyncio.open_connection(*address.split(":"), ssl=tls)
    if way == "http":
        head = f"Host: x\r\nAccept: application/octet-stream\r\nAuthorization: Bearer {cluster.token}"
        writer.write(f"GET /api/objects/water/views/window?field=level HTTP/1.1\r\n{head}\r\n\r\n".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
        return writer
    queries = [api.Query(id, **WINDOW) for id in range(1, 30 if way == "stalled" else 2)]
    writer.write(b"".join([link.MAGIC, *map(link.frame, [api.Login(0, cluster.token), *queries])]))
    for _ in range(1 if way == "stalled" else 2):
        await reader.readexactly(link.LENGTH.unpack(await reader.readexactly(4))[0])
    return writer


async def main(way, count, cluster, tls):
    gateway, held, peak = psutil.Process(cluster.pid("gateway0")), [], 0
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as web:
        await visit("http", cluster, web, tls)
        before = gateway.memory_info().rss
        for _ in range(count):
            with suppress(OSError, EOFError):
                held.append(await visit(way, cluster, web, tls))
            peak = max(peak, gateway.memory_info().rss)
        print(f"{way}, {len(held)} connections: {before >> 20} MB, then {peak >> 20} MB")


if __name__ == "__main__":
    system.raise_descriptor_limit()
    with tempfile.TemporaryDirectory() as scratch, LocalCluster(Path(scratch) / "run", nodes=1, ranks=1) as started:
        trust = ssl.create_default_context(cafile=started.folder / "tokens/ca.pem") if "tls" in sys.argv else None
        uvloop.run(main(sys.argv[1], int(sys.argv[2]), started, trust))

"""A client in the simulator that keeps no state, and opens a connection for each request, as curl does."""

from __future__ import annotations

import asyncio
import json

from tests.simulator.world import World


class _Response(asyncio.Protocol):
    def __init__(self) -> None:
        self.data, self.ended = b"", asyncio.Event()

    def data_received(self, data: bytes) -> None:
        self.data += data

    def connection_lost(self, error: Exception | None) -> None:
        self.ended.set()


class Curl:
    def __init__(self, world: World, token: str = "") -> None:
        self._world, self._token = world, token or world.token
        self.process = world.new_process("curl", "curl")

    async def fetch(self, gateway: int, path: str) -> dict:
        transport, response = await asyncio.get_running_loop().create_connection(_Response, f"gateway{gateway}", 80)
        transport.write(f"GET {path} HTTP/1.0\r\nAuthorization: Bearer {self._token}\r\n\r\n".encode())
        await response.ended.wait()
        return json.loads(response.data.partition(b"\r\n\r\n")[2])

    def get(self, gateway: int, path: str) -> dict:
        task = self.process.create_task(self.fetch(gateway, path))
        self._world.until(task.done, f"{path} has no answer")
        return task.result()

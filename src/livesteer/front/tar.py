"""A gather over plain HTTP: a tar of NumPy files, whose last member says that it is whole."""

from __future__ import annotations

import asyncio
import contextlib
import io
import socket
import tarfile
import time
from concurrent import futures
from typing import Annotated, Any

import msgspec
import numpy as np
from aiohttp import web

from livesteer.client.arguments import from_text
from livesteer.client.bulk.chunk_queue import ChunkQueue
from livesteer.client.bulk.gathered import array_names, describe
from livesteer.client.bulk.throttle import Throttle
from livesteer.client.bulk.transfer import Transfer, incomplete, lease_s
from livesteer.front.http import ReadOptions, caller_of, connection_of, conversation_of, reserved, seen_by
from livesteer.gateway import Gateway
from livesteer.gateway.gathers import Gathers
from livesteer.model.errors import BadRequest, Overloaded, SteeringError
from livesteer.views.common import REGION
from livesteer.wire import bulk

# Unlike a native gather, this one passes through the gateway's memory.
GATHERS_MAX, CHUNK_BYTES, HELD_BYTES_MAX, PATCH_BYTES_MAX = 2, 1 << 19, 8 << 20, 4 << 20


class GatherOptions(ReadOptions):
    field: tuple[str, ...] = ()
    region: str | None = None
    max_level: Annotated[int, msgspec.Meta(lt=1 << 62)] | None = None


class _Direct:
    """The way from a gateway to the nodes."""

    ways, near = 1, True

    def __init__(self, gathers: Gathers, addresses: dict[str, str]) -> None:
        self._gathers, self._addresses, self._loop = gathers, addresses, asyncio.get_running_loop()

    def read(self, request: bulk.Read, turn: int) -> socket.socket:
        return self._gathers.dial_node(self._addresses[request.node], request)

    def ping(self, turn: int) -> None:
        addresses = list(self._addresses.values())
        with self._gathers.dial_node(addresses[turn % len(addresses)], bulk.Ping()) as stream:
            bulk.expect(stream, bulk.Ready)

    def keep(self, request: bulk.Keep) -> None:
        with contextlib.suppress(futures.CancelledError):  # the gateway is closing
            asyncio.run_coroutine_threadsafe(self._gathers.keep(request), self._loop).result()


class TarRoute:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway, self._gathers = gateway, 0

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """Gives a gather as a tar of NumPy files. Repeat `field` for several fields."""
        try:
            options = msgspec.convert(
                dict(request.query) | {"field": request.query.getall("field", [])}, GatherOptions, strict=False
            )
        except msgspec.ValidationError as error:
            raise BadRequest(
                f"bad query string: {error} (the options are field, region, max_level, last_kept, seen and timeout)"
            ) from None
        if self._gathers >= GATHERS_MAX:
            raise Overloaded(f"this gateway already serves {GATHERS_MAX} gathers over HTTP", 2.0)
        self._gathers += 1
        try:
            with reserved(connection_of(request), HELD_BYTES_MAX):
                return await self._send(request, await self._pin(request, options))
        finally:
            self._gathers -= 1

    async def _pin(self, request: web.Request, options: GatherOptions) -> Transfer:
        gathers, region = self._gateway.gathers, options.region and from_text(options.region, REGION)
        conversation = conversation_of(request)
        wanted = bulk.Pin(
            request.match_info["object"],
            list(options.field),
            region or None,
            await seen_by(request, options),
            timeout_s=options.timeout,
            lease_s=lease_s(options.timeout),
            chunk_bytes=CHUNK_BYTES,
            last_kept=options.last_kept,
            max_level=options.max_level,
            box_bytes_max=PATCH_BYTES_MAX,
        )
        manifest = await gathers.pin(caller_of(request), wanted)
        if manifest.missing:
            await gathers.keep(bulk.Keep(manifest.gather, manifest.attempt, 0, end=True))
            raise incomplete(manifest, manifest.missing)
        largest = max([portion.chunk_cells_max for portion in manifest.portions], default=1) * manifest.cell_bytes
        conversation.note_step(manifest.attempt, manifest.mark.step)
        source = _Direct(gathers, {portion.node: gathers.address_of(portion.node) for portion in manifest.portions})
        streams = min(max(len(manifest.portions), 2), HELD_BYTES_MAX // max(largest, CHUNK_BYTES))
        return Transfer(source, manifest, options.timeout, Throttle(min(streams, 4), streams))

    async def _send(self, request: web.Request, transfer: Transfer) -> web.StreamResponse:
        manifest, response, count = transfer.manifest, web.StreamResponse(), 0
        response.headers.update({"Content-Type": "application/x-tar", "Livesteer-Step": str(manifest.mark.step)})
        response.headers["Livesteer-Bytes"] = str(manifest.nbytes)
        await response.prepare(request)
        try:
            async with contextlib.aclosing(ChunkQueue(lambda: transfer, Transfer.run, transfer.stop)) as chunks:
                async for chunk in chunks:
                    await _add(response, f"{count:06}.patches.npy", *_as_npy(np.asarray(chunk.patches)))
                    for field, name in array_names(manifest.fields).items():
                        await _add(response, f"{count:06}.{name}.npy", *_as_npy(chunk.values[field]))
                    count += 1
        except SteeringError as error:
            await _add(response, "error.txt", f"{error}\n".encode())
            if request.transport:
                request.transport.close()  # without the last HTTP chunk, so that curl fails
            return response
        await _add(response, "gather.json", msgspec.json.encode(describe(manifest) | {"chunks": count}))
        await response.write_eof(bytes(2 * tarfile.BLOCKSIZE))
        return response


def _as_npy(array: np.ndarray) -> tuple[bytes, memoryview]:
    header = io.BytesIO()
    np.lib.format.write_array_header_1_0(header, np.lib.format.header_data_from_array_1_0(array))
    return header.getvalue(), bulk.raw(array)


async def _add(response: web.StreamResponse, name: str, *parts: Any) -> None:
    member = tarfile.TarInfo(name)
    member.size, member.mtime = sum(map(len, parts)), int(time.time())
    await response.write(b"".join([member.tobuf(), *parts, bytes(-member.size % tarfile.BLOCKSIZE)]))

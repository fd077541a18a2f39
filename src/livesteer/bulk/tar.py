"""A gather over plain HTTP: a tar of NumPy files, whose last member says that it is whole."""

from __future__ import annotations

import contextlib
import io
import socket
import tarfile
import time
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from aiohttp import web

from livesteer.bulk import pin, wire
from livesteer.bulk.feed import Feed
from livesteer.bulk.gathered import describe
from livesteer.bulk.throttle import Throttle
from livesteer.bulk.transfer import Transfer, incomplete, lease_s
from livesteer.client.arguments import from_text
from livesteer.front.http import Options, caller_of
from livesteer.model.errors import BadRequest, Overloaded, SteeringError

if TYPE_CHECKING:
    from livesteer.bulk.service import Service

# Unlike a native gather, this one passes through the gateway's memory.
GATHERS_MAX, CHUNK_BYTES, HELD_BYTES_MAX, PATCH_BYTES_MAX = 2, 1 << 19, 8 << 20, 4 << 20


class GatherOptions(Options):
    field: str = ""
    region: str | None = None


class _Direct:
    """The way from a gateway to the nodes."""

    ways, near = 1, True

    def __init__(self, service: Service, addresses: dict[str, str]) -> None:
        self._service, self._addresses = service, addresses

    def read(self, request: wire.Read, turn: int) -> socket.socket:
        return self._service.dial_node(self._addresses[request.node], request)

    def ping(self, turn: int) -> None:
        addresses = list(self._addresses.values())
        with self._service.dial_node(addresses[turn % len(addresses)], wire.Ping()) as stream:
            wire.expect(stream, wire.Ready)

    def keep(self, request: wire.Keep) -> None:
        self._service.on_loop(pin.keep(self._service.gateway, request))


class TarRoute:
    def __init__(self, service: Service) -> None:
        self._service, self._gathers = service, 0

    async def handle(self, request: web.Request) -> web.StreamResponse:
        try:
            options = msgspec.convert(dict(request.query), GatherOptions, strict=False)
        except msgspec.ValidationError as error:
            raise BadRequest(f"bad query string: {error} (the options are field, region and timeout)") from None
        if self._gathers >= GATHERS_MAX:
            raise Overloaded(f"this gateway already serves {GATHERS_MAX} gathers over HTTP", 2.0)
        self._gathers += 1
        try:
            return await self._send(request, await self._pin(request, options))
        finally:
            self._gathers -= 1

    async def _pin(self, request: web.Request, options: GatherOptions) -> Transfer:
        service, region = self._service, options.region and from_text(options.region)
        wanted = wire.Pin(request.match_info["object"], options.field, region or None, timeout_s=options.timeout)
        wanted = msgspec.structs.replace(wanted, lease_s=lease_s(options.timeout), chunk_bytes=CHUNK_BYTES)
        manifest = await pin.pin(service.gateway, caller_of(request), wanted)
        largest = max([lot.chunk_cells_max for lot in manifest.lots], default=1) * manifest.dtype.itemsize
        if manifest.missing or largest > PATCH_BYTES_MAX:
            await pin.keep(service.gateway, wire.Keep(manifest.gather, manifest.attempt, 0, end=True))
            if manifest.missing:
                raise incomplete(manifest, manifest.missing)
            raise BadRequest(f"a patch takes {largest} bytes, and HTTP carries {PATCH_BYTES_MAX}; use livesteer gather")
        source = _Direct(service, {lot.node: service.address_of(lot.node) for lot in manifest.lots})
        streams = min(max(len(manifest.lots), 2), HELD_BYTES_MAX // max(largest, CHUNK_BYTES))
        return Transfer(source, manifest, options.timeout, Throttle(min(streams, 4), streams))

    async def _send(self, request: web.Request, transfer: Transfer) -> web.StreamResponse:
        manifest, response, count = transfer.manifest, web.StreamResponse(), 0
        response.headers.update({"Content-Type": "application/x-tar", "Livesteer-Step": str(manifest.mark.step)})
        await response.prepare(request)
        try:
            async with contextlib.aclosing(Feed(lambda: transfer, Transfer.run, transfer.stop)) as chunks:
                async for chunk in chunks:
                    await _add(response, f"{count:06}.patches.npy", *_as_npy(np.asarray(chunk.patches)))
                    await _add(response, f"{count:06}.value.npy", *_as_npy(chunk.value))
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
    return header.getvalue(), wire.raw(array)


async def _add(response: web.StreamResponse, name: str, *parts: Any) -> None:
    member = tarfile.TarInfo(name)
    member.size, member.mtime = sum(map(len, parts)), int(time.time())
    await response.write(b"".join([member.tobuf(), *parts, bytes(-member.size % tarfile.BLOCKSIZE)]))

"""What the console's page leaves to Python: reading a CSV file's series, and tracing a picture's contours.

It also ends sessions, and sends a browser that has come through a tunnel to HTTPS.
"""

from __future__ import annotations

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import Meta, Struct

from livesteer.front import http, text
from livesteer.front.tokens import ID_CHARS
from livesteer.gateway import Gateway
from livesteer.model import series
from livesteer.model.errors import BadRequest, Unauthorized
from livesteer.wire.public import is_loopback

FILE_BYTES_MAX = 4 << 20
FILE_LINES_MAX = 120_000
SAMPLES_MAX = 1 << 19
# One record of the log lists every signed-out session, and even a watcher can make them. So each token has a share.
TOKENS_ENDED_MAX, ENDED_MAX = 1000, 20_000
_RECEIPTS_BYTES_MAX = 16 << 10
_INLINE_POINTS_MAX = 2000  # A longer series is stored as an upload.
_MOVED = "secured"  # A request that comes in the clear even after the redirect has passed a proxy that ends TLS.
_Body = TypeVar("_Body", bound=Struct)


class SeriesFile(Struct, forbid_unknown_fields=True):
    object: str
    parameter: str
    name: Annotated[str, Meta(max_length=255)]
    data: Annotated[bytes, Meta(max_length=FILE_BYTES_MAX)]
    columns: tuple[str, str] | None = None
    decimal: Literal[".", ","] | None = None


class Picture(Struct, forbid_unknown_fields=True):
    """The page sends what it shows, so that a held map, a recorded one and a track have contours too."""

    object: str
    data: Annotated[bytes, Meta(min_length=8, max_length=8 * SAMPLES_MAX)]  # float64, with NaN for what is missing
    columns: Annotated[int, Meta(ge=1)]
    extent: tuple[float, float, float, float]
    unit: Annotated[str, Meta(max_length=1000)]
    levels: list[float]
    lines: bool
    field: Annotated[str, Meta(max_length=10_000)]
    step: int
    time: float | None
    complete: bool
    note: Annotated[str, Meta(max_length=1000)] = ""


class ConsoleRoutes:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._thread = ThreadPoolExecutor(1, "console")

    def add_to(self, app: web.Application) -> None:
        app.middlewares.append(_secure_tunnels)
        app.router.add_post("/api/console/series", self._series)
        app.router.add_post("/api/console/contours", self._contours)
        app.router.add_post("/sign-out", self._sign_out)
        app.router.add_get("/seal", _seal)

    async def _sign_out(self, request: web.Request) -> web.StreamResponse:
        """Takes a list of receipts, and no token. It answers once the log holds that their sessions have ended."""
        connections, log = http.connection_of(request).all, self._gateway.log
        if not 0 < (request.content_length or 0) <= _RECEIPTS_BYTES_MAX:
            raise BadRequest(f"the body must state its length, of 1 to {_RECEIPTS_BYTES_MAX} bytes")
        ended = connections.sessions.named_by(await http.read_body(request, list[str], "a list of receipts") or [])
        keyring = connections.keyring
        fresh = ended - keyring.banned
        listed = Counter(it[:ID_CHARS] for it in keyring.banned) if fresh else Counter()
        unlisted = {it for it in fresh if listed[it[:ID_CHARS]] >= TOKENS_ENDED_MAX or listed.total() >= ENDED_MAX}
        if fresh - unlisted:
            keyring.ban(fresh - unlisted)
            connections.sweep()  # This closes the sessions' connections.
        await log.revoke(ended - unlisted)
        if ids := {it[:ID_CHARS] for it in unlisted} & {it.id for it in keyring.permits.values()}:
            raise BadRequest(f"the run can't list any more ended sessions; have its owner revoke token {min(ids)}")
        return web.Response(status=204)

    async def _series(self, request: web.Request) -> web.StreamResponse:
        """Answers with the `args` and `uploads` of a `follow`, which the page then sends as any other command."""
        from livesteer.client import forcing, series_file

        if not http.caller_of(request).can_steer:
            raise Unauthorized("this token may only watch")
        asked, run_state = await _read(request, SeriesFile), self._gateway.run_state
        specs, spec = list(run_state.specs.values()), run_state.spec(asked.object)
        if max(map(asked.data.count, b"\r\n")) > FILE_LINES_MAX:
            raise BadRequest(f"{asked.name} has over {FILE_LINES_MAX:,} lines; load it with `livesteer follow`")

        def read() -> dict[str, Any]:
            cures = series_file.Cures("name two as time_column and value_column", "choose the decimal mark")
            takes = forcing.units_taken(specs, spec, asked.parameter)
            times, values = series_file.parse_series(
                asked.name, asked.data, asked.parameter, asked.columns or (), asked.decimal, cures, takes
            )
            forcing.check_units(specs, spec, asked.parameter, times.unit, values.unit)
            return forcing.request(specs, spec, asked.parameter, times.numbers, values.numbers)

        args, uploads = await asyncio.wrap_future(self._thread.submit(read)), []
        if len(args["times"]) > _INLINE_POINTS_MAX:
            uploads = [await self._gateway.blobs.put(name, args.pop(name)) for name in series.COLUMNS]
        return web.Response(body=text.to_json({"args": args, "uploads": uploads}), content_type=http.JSON)

    async def _contours(self, request: web.Request) -> web.StreamResponse:
        from livesteer.export.contours import contours
        from livesteer.export.fields import run_attrs

        asked = await _read(request, Picture)
        spec, (left, bottom, right, top) = self._gateway.run_state.spec(asked.object), asked.extent
        if len(asked.data) % (8 * asked.columns) or not (0 < right - left < np.inf and 0 < top - bottom < np.inf):
            raise BadRequest("a picture needs whole rows of float64, and an extent from its low corner to its high one")
        value = np.frombuffer(asked.data, "<f8").reshape(-1, asked.columns)
        picture = {"value": value, "extent": asked.extent, "unit": asked.unit}
        facts = {name: getattr(asked, name) for name in ("field", "step", "time", "complete")}
        facts |= run_attrs(http.connection_of(request).all.welcome(0, http.caller_of(request)))
        if asked.note:
            facts["note"] = asked.note

        def trace() -> bytes:
            return msgspec.json.encode(contours(spec, picture, asked.levels, asked.lines, facts))

        body = await asyncio.wrap_future(self._thread.submit(trace))
        with http.reserved(http.connection_of(request), len(body), exists=True):
            return web.Response(body=body, content_type="application/geo+json")


async def _seal(request: web.Request) -> web.StreamResponse:
    """Gives what a plain page seals a token with. It needs no token."""
    from livesteer.front import seals

    return web.json_response(seals.offer(*http.connection_of(request).identity))


@web.middleware
async def _secure_tunnels(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A session key dies with the gateway's port. But anybody may get a tunnel's near end while the gateway lives on.

    So the page is served in the clear only at the gateway's own port. Over HTTPS, the browser checks who listens.
    """
    is_page = request.path in ("/", "/index.html") and _MOVED not in request.query
    if is_page and request.transport and not http.connection_of(request).is_tls:
        own_host, own_port = request.transport.get_extra_info("sockname")[:2]
        host, _, port = request.host.rpartition(":")
        if port != str(own_port) or (is_loopback(host.strip("[]")) and not is_loopback(own_host)):
            raise web.HTTPTemporaryRedirect(f"https://{request.host}/?{_MOVED}")
    return await handler(request)


async def _read(request: web.Request, kind: type[_Body]) -> _Body:
    _, args = await http.read_call(request, http.Options, {})
    try:
        return msgspec.convert(args, kind)
    except msgspec.ValidationError as error:
        raise BadRequest(f"the body is wrong: {error}") from None

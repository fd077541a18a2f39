"""The routes for a GIS: contours, kept maps and XYZ tiles. Threads do their work, so other clients don't wait for it.

A GIS asks for each tile by itself, and never says which belong together. So the first tile of a burst fetches windows
for any screen that could hold it, in one query, and the rest of that burst is drawn from those.
"""

from __future__ import annotations

import asyncio
import math
import threading
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from functools import partial
from time import monotonic
from typing import Any
from weakref import WeakValueDictionary

import msgspec
from aiohttp import web
from msgspec.structs import replace

from livesteer.client import compound, tracks
from livesteer.client.kept import params_of
from livesteer.client.reply import Reply, whole
from livesteer.export.tiles import ZOOM_MAX, Tile
from livesteer.front import http, layers, text
from livesteer.gateway import Gateway, listings
from livesteer.model.catalogue import query_key
from livesteer.model.errors import BadRequest, Overloaded
from livesteer.model.params import check_names
from livesteer.model.spec import ObjectSpec, Param
from livesteer.views.window import Window
from livesteer.wire import api

PAUSE_S = 2.0  # with no tile asked for, which ends a screen
TRACERS = 4  # So many users' contours or views of kept maps are worked out at once.
SCREENS_MAX = 16  # of up to 12 MB each
_TILE_BYTES = 2 << 20  # of memory, while it is drawn
_TILE_S = 30.0


class KeptOptions(http.ReadOptions):
    at_step: api.Step | None = None
    at_time: float | None = None
    order: api.Index | None = None
    allow_partial: bool = False


@dataclass
class _Screen:
    replies: list[Reply] = field(default_factory=list)
    fetching: asyncio.Lock = field(default_factory=asyncio.Lock)
    tiles: int = 0  # that are being served
    ends_at: float = math.inf


class GisRoutes:
    """The HTTP handlers for maps. `_screens` keeps the windows from which the current bursts of tiles are drawn."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._screens: dict[tuple[layers.Layer, int, bool], _Screen] = {}  # by zoom and `last_kept`
        self._thread = ThreadPoolExecutor(1, "gis")
        self._tracers = ThreadPoolExecutor(TRACERS, "contours")  # These can take seconds, which no tile should wait.
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()  # by user

    def add_to(self, app: web.Application) -> None:
        app.router.add_get(http.OBJECT + "/contours", self._contours)
        app.router.add_post(http.OBJECT + "/contours", self._contours)
        app.router.add_get(kept := http.OBJECT + "/kept/{name:[^/]+}", self._kept)
        app.router.add_get(kept + "/views/{view:[^/]+}", self._kept)
        app.router.add_post(kept + "/views/{view:[^/]+}", self._kept)
        app.router.add_get(http.OBJECT + "/tiles", self._address)
        app.router.add_get("/tiles/{key}/{z:[0-9]{1,2}}/{x:[0-9]{1,10}}/{y:[0-9]{1,10}}.png", self._tile)

    async def _contours(self, request: web.Request) -> web.StreamResponse:
        """Gives contours as GeoJSON. It takes `levels`, `lines` and a window's arguments."""
        options, args = await http.read_call(request, http.ReadOptions, Window.params)
        levels, lines = args.pop("levels", None), args.pop("lines", False)
        if lines not in (True, False):
            raise BadRequest("lines must be true or false")
        spec = await self._spec(request, request.match_info["object"], options)
        connection = http.connection_of(request)
        async with self._turn(connection.caller.user, options.timeout):
            reply = await self._picture(request, spec, args, options)
            with http.reserved(connection, getattr(reply.value, "nbytes", 0), exists=True):
                body = await self._trace(lambda _: msgspec.json.encode(reply.contours(levels, lines=lines)), options)
        with http.reserved(connection, len(body), exists=True):
            return web.Response(body=body, content_type="application/geo+json")

    async def _kept(self, request: web.Request) -> web.StreamResponse:
        """Gives the whole of a track's or a record's map, or a built-in view of it."""
        view, connection = request.match_info.get("view"), http.connection_of(request)
        options, args = await http.read_call(request, KeptOptions, params := params_of(view) if view else {})
        check_names(params, args)
        asked = {it: getattr(options, it) for it in ("at_step", "at_time", "order")} | {
            "name": request.match_info["name"]
        }
        specs = await listings.known_objects(self._gateway.run_state, self._gateway.past)
        spec = specs.get(name := request.match_info["object"]) or await self._spec(request, name, options)

        def fetch(query: api.Query, timeout_s: float) -> Any:
            return _ask(request, replace(query, timeout_s=timeout_s), options)

        async with self._turn(connection.caller.user, options.timeout):
            kept = await tracks.kept(
                fetch, {spec.name: spec}, asked | {"object": spec.name}, options.timeout, options.last_kept
            )
            reply = whole(kept, options.allow_partial)
            with http.reserved(connection, 2 * kept.value.nbytes, exists=True):
                reply = await self._trace(partial(kept.answer, view, args), options) if view else kept
        facts = reply.attempt, reply.step, reply.time, reply.index, reply.result, reply.missing, reply.ended
        answer = http.conversation_of(request).naming_run(api.Reply(0, *facts))
        return await http.with_arrays(request, text.fields(answer) | {"complete": reply.complete})

    async def _trace(self, work: Callable[[Callable[[], None]], Any], options: http.Options) -> Any:
        """Runs long work in a thread. It is given a check, which raises once its time is up or its sender has gone."""
        deadline, is_over = monotonic() + options.timeout, threading.Event()

        def check() -> None:
            if is_over.is_set() or monotonic() > deadline:
                raise Overloaded(f"this takes over {options.timeout:g} s; ask for less, or give it a longer timeout")

        job = self._tracers.submit(work, check)
        try:
            await asyncio.wait([result := asyncio.wrap_future(job)], timeout=options.timeout)
            if job.cancel():
                raise Overloaded("the gateway is still working out other users' contours or maps", 1.0)
            return await result
        finally:
            is_over.set()
            result.cancel()

    @asynccontextmanager
    async def _turn(self, user: str, timeout_s: float) -> AsyncIterator[None]:
        """A user has one picture at a time, so those that wait hold no memory, and are ahead of no other user's."""
        turn = self._turns.setdefault(user, asyncio.Lock())
        try:
            async with asyncio.timeout(timeout_s):
                await turn.acquire()
        except TimeoutError:
            raise Overloaded(
                f"{user}'s other contours or maps are still being worked out; ask for several levels at once", 1.0
            ) from None
        try:
            yield
        finally:
            turn.release()

    async def _picture(
        self, request: web.Request, spec: ObjectSpec, args: dict[str, Any], options: http.ReadOptions
    ) -> Reply:
        orders = []
        if str(args.get("field")) not in spec.fields:
            listed = await _ask(request, api.ListOrders(0, options.timeout, forgotten=True), options)
            orders = listed.orders + listed.forgotten
        if tracks.names_track(orders, spec.name, args.get("field")):
            asked = {"name": args.pop("field"), **args, "object": spec.name}
            reply = await tracks.read(
                lambda it, _: _ask(request, it, options), {spec.name: spec}, asked, options.timeout, options.last_kept
            )
            reply = whole(reply, False)
        else:
            [reply] = await self._windows(request, spec, [args], options)
        return reply

    async def _address(self, request: web.Request) -> web.StreamResponse:
        """Gives the `url` of an XYZ layer. It takes `field`, `limits` and `hours`."""
        options, args = await http.read_call(request, http.Options, {"field": Param(type="field")})
        check_names(dict.fromkeys(("field", "limits", "hours"), Param()), args)
        asked = compound.tiles(request.match_info["object"], args)
        await self._spec(request, asked.object, options)
        answer = await _ask(request, asked, options)
        scheme = "https" if http.connection_of(request).is_tls else "http"
        return web.json_response({"url": f"{scheme}://{request.host}{answer.path}"})

    async def _tile(self, request: web.Request) -> web.StreamResponse:
        """Draws one tile of an XYZ layer. It needs no token."""
        connection = http.connection_of(request)
        layer = layers.layer_of(self._gateway, request.match_info["key"])
        connection.all.admit_watcher(connection, layer.holder)
        zoom, column, row = (int(request.match_info[it]) for it in "zxy")
        if zoom > ZOOM_MAX or max(column, row) >= 1 << zoom:
            raise BadRequest(f"there is no such tile; z is at most {ZOOM_MAX}, and x and y are below 2^z")
        own = {name: it for name, it in request.query.items() if name == "last_kept"}  # A GIS may add others.
        options = replace(http.read_options(own, http.ReadOptions), timeout=_TILE_S)
        spec = await self._spec(request, layer.object, options)
        key = layer, zoom, options.last_kept
        if key not in self._screens and len(self._screens) >= SCREENS_MAX:
            raise Overloaded("this gateway draws as many screens of tiles as it can", PAUSE_S)
        screen, loop = self._screens.setdefault(key, _Screen()), asyncio.get_running_loop()
        screen.tiles += 1
        try:
            with http.reserved(connection, _TILE_BYTES):
                tile = await self._aside(Tile, spec, zoom, column, row)
                return await self._draw(request, layer, screen, tile, options)
        finally:
            screen.tiles -= 1
            screen.ends_at = loop.time() + PAUSE_S
            loop.call_later(PAUSE_S, self._end, key, screen.ends_at)

    async def _draw(
        self, request: web.Request, layer: layers.Layer, screen: _Screen, tile: Tile, options: http.ReadOptions
    ) -> web.Response:
        async with screen.fetching:
            if not screen.replies and tile.inside.any():
                asked = [it | {"field": layer.field, "dtype": "float32"} for it in await self._aside(tile.windows)]
                screen.replies = await self._windows(request, tile.spec, asked, options)
        replies = screen.replies
        body = await self._aside(tile.draw, [it.result for it in replies], layer.low, layer.high)
        headers = {"Livesteer-Step": str(replies[0].step)} if replies else {}
        return web.Response(body=body, headers=headers, content_type="image/png")

    def _end(self, key: tuple[layers.Layer, int, bool], ends_at: float) -> None:
        if (screen := self._screens.get(key)) and not screen.tiles and screen.ends_at == ends_at:
            del self._screens[key]

    async def _spec(self, request: web.Request, name: str, options: http.Options) -> ObjectSpec:
        if not self._gateway.run_state.published:  # This waits for it.
            await _ask(request, api.Describe(0, options.timeout), options)
        return self._gateway.run_state.spec(name)

    async def _windows(
        self, request: web.Request, spec: ObjectSpec, asked: list[dict[str, Any]], options: http.ReadOptions
    ) -> list[Reply]:
        """All from one step, and whole."""
        packed = {"packed": True} if "window" in spec.views and "packed" in spec.views["window"].params else {}
        questions = [api.Question(spec.name, "window", it | packed, query_key(spec)) for it in asked]
        query = api.QueryAll(0, questions, options.timeout, last_kept=options.last_kept)
        answer = await _ask(request, query, options)
        pairs = zip(answer.replies, asked, strict=True)
        return await self._aside(lambda: [whole(Reply(it, spec, "window", args), False) for it, args in pairs])

    def _aside(self, function: Any, *args: Any) -> asyncio.Future[Any]:
        return asyncio.get_running_loop().run_in_executor(self._thread, function, *args)


async def _ask(request: web.Request, message: api.Message, options: http.Options) -> Any:
    if isinstance(answer := await http.ask(request, message, options), api.Failure):
        raise answer.error()
    return answer

"""Three ways to reach a run, behind one interface. Those by HTTP and WebSocket follow docs/how-to/http.md and share
no code with the Python client.

A question is (object, view, arguments), and a call is (object, command, arguments). Replies and outcomes are dicts.
"""

from __future__ import annotations

import asyncio
import json
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import msgspec
import numpy as np

import livesteer
import livesteer.aio
from faults.clients import PATIENT_S, QUERY_S, WITHDRAWN_SHARE, WRITER_DEADLINES_S, outcome_of
from faults.record import Sent

Json = dict[str, Any]
Inboxes = dict[int, asyncio.Queue[Json | None]]  # by the request's id; None ends one
TRY_S, PAUSE_S = 1.0, 0.05
REPEATED_SHARE = 0.2  # of commands, which are sent again after their answer
_LINK_ERRORS = (aiohttp.ClientError, ConnectionError, TimeoutError)


class Refusal(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


def _plain(value: Any) -> Any:
    return msgspec.to_builtins(value, enc_hook=lambda array: array.tolist())


class Native:
    name = "native"

    def __init__(self, random: Random) -> None:
        self._random = random

    async def open(self, connection: Path) -> None:
        self._run = await livesteer.aio.connect(connection, timeout=PATIENT_S)

    async def close(self) -> None:
        await self._run.close()

    def knows(self, name: str) -> bool:
        return name in self._run.known

    async def keep_watching(self, _: Callable[..., None]) -> None:
        while True:
            with suppress(livesteer.SteeringError):
                await self._run.objects(QUERY_S)
            await asyncio.sleep(0.2)

    async def look(self, questions: list[Any], last_kept: bool) -> list[Json]:
        options = {"timeout": QUERY_S, "allow_partial": True, "last_kept": last_kept}
        (name, view, args), *more = questions
        try:
            if view == "gather":
                got = await self._run[name].gather(args["field"], timeout=QUERY_S, progress=False)
                moment = {field: getattr(got, field) for field in ("attempt", "step", "time", "index")}
                return [moment | {"result": {"value": np.sort(got.value, None).tolist()}, "missing": []}]
            if more:
                replies = await self._run.query_all(questions, **options)
            else:
                replies = [await self._run[name].query(view, **args, **options)]
        except livesteer.SteeringError as error:
            raise Refusal(error.code, str(error)) from None
        fields = ("attempt", "step", "time", "index", "result", "missing")
        return [{field: _plain(getattr(reply, field)) for field in fields} for reply in replies]

    async def submit(self, sent: Sent, call: Any) -> tuple[int, Awaitable[Json]]:
        """The command's index, and its outcome. It takes its place in the order before the first wait."""
        try:
            try:
                ticket = await self._send(*call, self._random.choice(WRITER_DEADLINES_S))
            except livesteer.SteeringError as error:
                if (ticket := error.ticket) is None:
                    raise
                sent.doubted = True
                if self._random.random() < WITHDRAWN_SHARE and await ticket.withdraw(timeout=PATIENT_S):
                    raise Refusal("withdrawn", "") from None
                await ticket.settle(timeout=PATIENT_S)
        except livesteer.SteeringError as error:
            raise Refusal("unknown" if error.ticket else error.code, str(error)) from None
        return ticket.index, self._outcome(sent, ticket)

    async def schedules(self) -> list[int]:
        try:
            return [record.index for record in await self._run.schedules(QUERY_S)]
        except livesteer.SteeringError as error:
            raise Refusal(error.code, str(error)) from None

    def _send(self, name: str, command: str, args: Json, timeout_s: float) -> Awaitable[Any]:
        run = self._run
        if name:
            return run[name].command(command, **args, timeout=timeout_s)
        if command == "all":
            return run.command_all([tuple(it.values()) for it in args["commands"]], timeout_s)
        if command == "cancel":
            return run.cancel(args["index"], timeout_s)
        action, moment = args["action"], {key: at for key, at in args.items() if key != "action"}
        what = action.values() if action["object"] else [[tuple(it.values()) for it in action["args"]["commands"]]]
        return run.schedule(*what, **moment, timeout=timeout_s)

    async def _outcome(self, sent: Sent, ticket: Any) -> Json:
        try:
            return msgspec.structs.asdict(await outcome_of(sent, ticket))
        except livesteer.SteeringError as error:
            raise Refusal(error.code, str(error)) from None


class _ByJson:
    """It moves to the next gateway after any failure, and repeats a command until its fate is certain."""

    def __init__(self, random: Random) -> None:
        self._random, self._client, self._seqs = random, secrets.token_hex(8), count(1)
        self._place, self._seen = random.randrange(1 << 20), (0, -1, 0)
        self._seen_before: dict[int, tuple[int, int, int]] = {}  # by the command's number

    async def open(self, connection: Path) -> None:
        known = json.loads(connection.read_text())
        self._urls, self._token = known["gateways"], known["token"]
        self._session = aiohttp.ClientSession()

    async def close(self) -> None:
        await self._session.close()

    def knows(self, name: str) -> bool:
        return True

    async def keep_watching(self, on_update: Callable[..., None]) -> None:
        await asyncio.Event().wait()

    async def look(self, questions: list[Any], last_kept: bool) -> list[Json]:
        asked = [dict(zip(("object", "view", "args"), it, strict=True)) for it in questions]
        answer = await self._try(self._query(asked, last_kept), QUERY_S + TRY_S)
        if answer["type"] == "Failure":
            raise Refusal(answer["code"], answer["message"])
        replies = answer.get("replies", [answer])
        self._note(replies[0]["attempt"], replies[0]["step"], replies[0]["index"])
        return replies

    async def submit(self, sent: Sent, call: Any) -> tuple[int, Awaitable[Json]]:
        seq = next(self._seqs)
        self._seen_before[seq] = self._seen
        answer = await self._until_certain(sent, seq, call)
        if self._random.random() < REPEATED_SHARE:
            self._place += 1
            again = await self._until_certain(sent, seq, call)
            if (again.get("index"), again.get("code")) != (answer.get("index"), answer.get("code")):
                sent.flaw = f"its repeat was answered with {again}, and the first with {answer}"
        if answer["type"] == "Failure":
            raise Refusal(answer["code"], answer["message"])
        return answer["index"], self._outcome(sent, answer["index"])

    async def schedules(self) -> list[int]:
        answer = await self._try(self._list_schedules(), QUERY_S)
        if answer["type"] == "Failure":
            raise Refusal(answer["code"], answer["message"])
        return [record["index"] for record in answer["records"]]

    def _query(self, questions: list[Json], last_kept: bool) -> Awaitable[Json]:
        raise NotImplementedError

    def _submit(self, seq: int, call: Any, void: bool) -> Awaitable[Json]:
        raise NotImplementedError

    def _await(self, index: int) -> Awaitable[Json]:
        raise NotImplementedError

    def _list_schedules(self) -> Awaitable[Json]:
        raise NotImplementedError

    @property
    def _url(self) -> str:
        return self._urls[self._place % len(self._urls)]

    def _note(self, attempt: int, step: int, index: int) -> None:
        self._seen = (*max(self._seen[:2], (attempt, step)), max(self._seen[2], index))

    async def _try(self, request: Awaitable[Json], timeout_s: float) -> Json:
        place = self._place
        try:
            answer = await asyncio.wait_for(request, timeout_s)
        except _LINK_ERRORS as error:
            answer = {"type": "Failure", "code": "unavailable", "message": repr(error)}
        if answer.get("code") == "unavailable":
            self._place = max(self._place, place + 1)
        return answer

    async def _until_certain(self, sent: Sent, seq: int, call: Any) -> Json:
        deadline, gives_up, void = time.monotonic() + PATIENT_S, self._random.random() < WITHDRAWN_SHARE, False
        while time.monotonic() < deadline:
            answer = await self._try(self._submit(seq, call, void), TRY_S)
            if answer["type"] == "Ack" or answer.get("final"):
                return answer
            sent.doubted, void = True, gives_up
            await asyncio.sleep(PAUSE_S)
        raise Refusal("unknown", answer["message"])

    async def _outcome(self, sent: Sent, index: int) -> Json:
        deadline = time.monotonic() + PATIENT_S
        while (answer := await self._try(self._await(index), 2 * TRY_S))["type"] == "Failure":
            if answer["code"] == "rank_died":
                sent.told_of_deaths.append(time.time())
            elif answer["code"] not in ("unavailable", "overloaded") or time.monotonic() > deadline:
                raise Refusal(answer["code"], answer["message"])
            await asyncio.sleep(2 * PAUSE_S)
        if answer["outcome"]["step"] is not None and answer["outcome"]["status"] != "skipped":
            self._note(0, -1, index)
        return answer["outcome"]


class Http(_ByJson):
    """It names its commands by a key and by a number in turn, and sends one at a time."""

    name = "http"

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        self._turn = asyncio.Lock()

    async def submit(self, sent: Sent, call: Any) -> tuple[int, Awaitable[Json]]:
        async with self._turn:
            return await super().submit(sent, call)

    async def _request(self, method: str, path: str, body: Any = None, key: str = "", **options: Any) -> Json:
        headers = {"Authorization": f"Bearer {self._token}"} | ({"Idempotency-Key": key} if key else {})
        async with self._session.request(method, self._url + path, params=options, json=body, headers=headers) as got:
            return await got.json()

    def _query(self, questions: list[Json], last_kept: bool) -> Awaitable[Json]:
        seen, (first, *more) = ",".join(map(str, self._seen)), questions
        path = "/api/query_all" if more else f"/api/objects/{first['object']}/views/{first['view']}"
        options = {"allow_partial": 1, "last_kept": int(last_kept), "seen": seen, "timeout": QUERY_S}
        return self._request("POST", path, questions if more else first["args"], **options)

    def _submit(self, seq: int, call: Any, void: bool) -> Awaitable[Json]:
        name, command, args = call
        if name:
            route = "POST", f"/api/objects/{name}/commands/{command}", args
        elif command == "all":
            route = "POST", "/api/command_all", args["commands"]
        elif command == "cancel":
            route = "DELETE", f"/api/schedules/{args['index']}"
        else:
            action = args["action"] if args["action"]["object"] else args["action"]["args"]
            route = "POST", "/api/schedules", action | {key: at for key, at in args.items() if key != "action"}
        if seq % 2:
            return self._request(*route, key=f"{self._client}-{seq}", void=int(void))
        return self._request(*route, client=self._client, seq=seq // 2, void=int(void))

    def _await(self, index: int) -> Awaitable[Json]:
        return self._request("GET", f"/api/commands/{index}", timeout=TRY_S)

    def _list_schedules(self) -> Awaitable[Json]:
        return self._request("GET", "/api/schedules")


class WebSocket(_ByJson):
    """It keeps a socket to each gateway, pipelines its commands, and holds a subscription."""

    name = "websocket"
    WATCHED = ("nest", "window", {"field": "age", "region": [0, 0, 64, 32], "shape": [32, 64]})

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        self._ids, self._readers = count(1), set[asyncio.Task[None]]()
        self._dialling: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._sockets: dict[str, tuple[Any, Inboxes]] = {}  # by URL

    async def keep_watching(self, on_update: Callable[..., None]) -> None:
        name, view, args = self.WATCHED
        while True:
            began = time.time()  # an update is no older than what had been seen then
            request = {"type": "Subscribe", "object": name, "view": view, "args": args, "every": 5, "seen": self._seen}
            with suppress(*_LINK_ERRORS):
                async for answer in self._exchange(request):
                    if answer["type"] == "Reply":
                        on_update(self.WATCHED, answer, began)
                        self._note(answer["attempt"], answer["step"], answer["index"])
                    if answer.get("final") or answer.get("ended"):
                        break
            await asyncio.sleep(0.5)

    async def _exchange(self, request: Json) -> AsyncIterator[Json]:
        async with self._dialling[url := self._url]:
            if url not in self._sockets:
                await asyncio.wait_for(self._dial(url), TRY_S)
        if url not in self._sockets:
            raise ConnectionResetError
        id, (socket, inboxes) = next(self._ids), self._sockets[url]
        inboxes[id] = asyncio.Queue()
        try:
            await socket.send_json(request | {"id": id})
            while answer := await inboxes[id].get():
                yield answer
            raise ConnectionResetError
        finally:
            del inboxes[id]

    async def _dial(self, url: str) -> None:
        socket = await self._session.ws_connect(url + "/api/ws")
        await socket.send_json({"type": "Login", "id": 0, "token": self._token})
        self._sockets[url] = socket, {}
        self._readers.add(reader := asyncio.create_task(self._read(url)))
        reader.add_done_callback(self._readers.discard)

    async def _read(self, url: str) -> None:
        socket, inboxes = self._sockets[url]
        try:
            async for message in socket:
                if isinstance(message.data, str | bytes) and (answer := _decode(message.data))["id"] in inboxes:
                    inboxes[answer["id"]].put_nowait(answer)
        finally:
            for inbox in inboxes.values():
                inbox.put_nowait(None)
            del self._sockets[url]

    async def _request(self, kind: str, **fields: Any) -> Json:
        return await anext(self._exchange({"type": kind, **fields}))

    def _query(self, questions: list[Json], last_kept: bool) -> Awaitable[Json]:
        kind, fields = ("QueryAll", {"questions": questions}) if questions[1:] else ("Query", questions[0])
        return self._request(kind, **fields, timeout_s=QUERY_S, seen=self._seen, last_kept=last_kept)

    def _submit(self, seq: int, call: Any, void: bool) -> Awaitable[Json]:
        fields = dict(zip(("object", "command", "args"), call, strict=True)) | {"seen": self._seen_before[seq]}
        return self._request("Submit", client=self._client, born=0, seq=seq, void=void, **fields)

    def _await(self, index: int) -> Awaitable[Json]:
        return self._request("Await", index=index, timeout_s=TRY_S)

    def _list_schedules(self) -> Awaitable[Json]:
        return self._request("History", after=0, limit=1000, scheduled=True)


def _decode(data: str | bytes) -> Json:
    if isinstance(data, str):
        return json.loads(data)
    start = 4 + int.from_bytes(data[:4], "little")

    def with_arrays(found: Json) -> Any:
        if "$array" not in found:
            return found
        return np.frombuffer(data, found["$array"], np.prod(found["shape"]), start + found["offset"]).tolist()

    return json.loads(data[4:start], object_hook=with_arrays)


FRONTS = (Native, Http, WebSocket)

"""Clients of every front that subscribe, query and command at once, and write down what they send and get."""

from __future__ import annotations

import asyncio
import json
import secrets
import struct
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import numpy as np

import livesteer
import livesteer.aio

Seen = tuple[int, int, int]  # the attempt and step last shown, and the last command confirmed
VIEWS = [("grid", "window", {"field": name, "shape": [8, 8]}) for name in ("age", "load", "bank", "mark")]
VIEWS += [("grid", view, {"field": name}) for view in ("sum", "max") for name in ("age", "load", "bank", "mark")]
VIEWS += [("dial", "values", {})]
LINK_ERRORS = (aiohttp.ClientError, ConnectionError, TimeoutError)


@dataclass
class Stream:
    """One subscription, or one client's queries if `every` is 0. Each reply is kept with what had been seen before."""

    front: str
    every: int
    replies: list[tuple[Seen, Any, dict[str, Any]]] = field(default_factory=list)
    errors: Counter[str] = field(default_factory=Counter)
    is_over: bool = False
    asked_after: Seen = (0, -1, 0)  # A pushed update counts as asked for when the one before it came.


@dataclass
class Record:
    connection: Path
    streams: list[Stream] = field(default_factory=list)
    commands: dict[int, dict[str, Any]] = field(default_factory=dict)  # by their values, which count up
    lives: list[tuple[str, list[Any], str]] = field(default_factory=list)  # of subscriptions to the brief object
    values: Any = field(default_factory=lambda: count(1))


class Client:
    def __init__(self, record: Record, seed: int) -> None:
        self.record, self.random, self.seen, self.name = record, Random(seed), (0, -1, 0), secrets.token_hex(8)
        known = json.loads(record.connection.read_text())
        self.urls, self.token = known["gateways"], known["token"]

    def stream(self, front: str, every: int) -> Stream:
        self.record.streams.append(stream := Stream(front, every))
        return stream

    def note(self, stream: Stream, before: Seen, view: Any, reply: Any) -> None:
        if not isinstance(reply, dict):
            names = ("attempt", "step", "time", "index", "result", "missing", "skipped")
            reply = {name: getattr(reply, name) for name in names}
        stream.replies.append((before, view, reply | {"at": time.time()}))
        self.seen = (*max(self.seen[:2], (reply["attempt"], reply["step"])), self.seen[2])

    def new_command(self) -> dict[str, Any]:
        random, value = self.random, next(self.record.values)
        x, y = random.randrange(40), random.randrange(40)
        args = {"field": random.choice(("load", "bank")), "value": value, "region": [x, y, x + 24, y + 24]}
        call = random.choice([("grid", "add", args), ("grid", "set", args), ("dial", "set", {"value": value})])
        sent = self.record.commands[value] = {"client": self.name, "call": call, "seen": self.seen}
        return sent

    def confirm(self, sent: dict[str, Any], status: str, step: int | None) -> None:
        sent |= {"status": status, "step": step}
        if status == "applied":
            self.seen = (*self.seen[:2], max(self.seen[2], sent["index"]))

    async def native(self, front: str, everies: list[int], busy: bool = False) -> None:
        async with livesteer.aio.connect(self.record.connection, timeout=30) as run, asyncio.TaskGroup() as tasks:
            for every in everies:
                tasks.create_task(self._follow(run, self.stream(front, every)))
            if busy:
                tasks.create_task(self._ask(run))
                tasks.create_task(self._steer(run))
                tasks.create_task(self._steer(run))

    async def _follow(self, run: Any, stream: Stream) -> None:
        name, kind, args = view = self.random.choice(VIEWS)
        updates = run[name].subscribe(kind, **args, every=stream.every, allow_partial=True, timeout=10)
        while not stream.is_over:
            try:
                self.note(stream, self.seen, view, await anext(updates))
            except StopAsyncIteration:
                stream.is_over = True
            except livesteer.SteeringError as error:
                stream.errors[error.code] += 1
                await asyncio.sleep(0.5)
            if stream.front == "blocks its loop" and self.random.random() < 0.1:
                time.sleep(self.random.choice((0.05, 0.3, 2.0)))
            elif stream.front == "stays away" and self.random.random() < 0.1:
                await asyncio.sleep(self.random.choice((0.05, 0.3, 2.0)))

    async def greedy(self) -> None:
        async with livesteer.aio.connect(self.record.connection, timeout=30) as run:
            await asyncio.gather(*(self._ask(run) for _ in range(20)))

    async def _ask(self, run: Any) -> None:
        stream = self.stream("asyncio", 0)
        while True:
            name, kind, args = view = self.random.choice(VIEWS)
            try:
                self.note(stream, self.seen, view, await run[name].query(kind, **args, allow_partial=True, timeout=5))
            except livesteer.SteeringError as error:
                stream.errors[error.code] += 1
            await asyncio.sleep(self.random.uniform(0, 0.1))

    async def _steer(self, run: Any) -> None:
        while True:
            await asyncio.sleep(self.random.uniform(0, 1.5))
            name, command, args = (sent := self.new_command())["call"]
            try:
                ticket = await run[name].command(command, **args)
            except livesteer.SteeringError as error:
                sent["refused"] = not (ticket := error.ticket)
            if ticket:
                with suppress(livesteer.SteeringError):
                    await ticket.settle()
                    sent["index"] = ticket.index
                    outcome = await ticket.wait()
                    self.confirm(sent, outcome.status, outcome.step)

    async def brief(self) -> None:
        async with livesteer.aio.connect(self.record.connection, timeout=30) as run:
            while True:
                shown = []
                try:
                    if target := (await run.objects()).get("brief"):
                        async for reply in target.subscribe("values", allow_partial=True):
                            shown += [(reply.step, name) for name in reply.value or ()]
                except livesteer.SteeringError as error:
                    self.record.lives.append((error.code, shown, str(error)))
                await asyncio.sleep(0.3)

    def blocking(self) -> None:
        name, kind, args = view = self.random.choice(VIEWS)
        with livesteer.connect(self.record.connection, timeout=10) as run:
            stream, updates = self.stream("blocking", 1), run[name].subscribe(kind, **args, allow_partial=True)
            while not stream.is_over:
                try:
                    self.note(stream, self.seen, view, next(updates))
                    if self.random.random() < 0.05:
                        target, command, given = (sent := self.new_command())["call"]
                        sent["index"] = (ticket := run[target].command(command, **given)).index
                        self.confirm(sent, (outcome := ticket.wait()).status, outcome.step)
                except StopIteration:
                    stream.is_over = True
                except livesteer.SteeringError as error:
                    stream.errors[error.code] += 1
                    time.sleep(0.3)

    async def http(self, every: int) -> None:
        name, kind, args = view = self.random.choice(VIEWS)
        stream, timeout = self.stream("http", every), aiohttp.ClientTimeout(sock_connect=2)
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {self.token}"}, timeout=timeout) as session:
            while not stream.is_over:
                url = f"{self.random.choice(self.urls)}/api/objects/{name}/views/{kind}/updates"
                options, first = {"every": every, "seen": ",".join(map(str, self.seen))}, True
                with suppress(*LINK_ERRORS):
                    async with session.post(url, params=options, json=args) as response:
                        async for line in response.content:
                            first = not self._pushed(stream, view, json.loads(line) | {"first": first}) and first
                await asyncio.sleep(0.2)

    def _pushed(self, stream: Stream, view: Any, message: dict[str, Any]) -> bool:
        if is_reply := "result" in message:
            self.note(stream, (*stream.asked_after[:2], self.seen[2]), view, message)
            stream.asked_after = self.seen
        else:
            stream.errors[message["code"] + " (final)" * message["final"]] += 1
        stream.is_over |= bool(message.get("ended") or message.get("final"))
        return is_reply

    async def websocket(self, everies: list[int]) -> None:
        """It stays with a gateway for as long as the socket lasts, and repeats a command until it has an answer."""
        streams = {id: (self.stream("websocket", it), self.random.choice(VIEWS)) for id, it in enumerate([0, *everies])}
        unsettled: dict[int, dict[str, Any]] = {}
        seqs = count(1)

        async def talk(socket: Any) -> None:
            for id, (stream, (name, kind, args)) in streams.items():
                if stream.every and not stream.is_over:
                    asked = {"object": name, "view": kind, "args": args, "seen": self.seen, "interval_s": 0}
                    await socket.send_json({"type": "Subscribe", "id": id, "every": stream.every, **asked})
            for turn in count():
                name, kind, args = streams[0][1]
                asked = {"object": name, "view": kind, "args": args, "seen": self.seen, "timeout_s": 2}
                asked_after[-turn - 2] = self.seen
                await socket.send_json({"type": "Query", "id": -turn - 2, **asked})
                if turn % 8 == 0:
                    if len(unsettled) < 3:
                        unsettled[100 + next(seqs)] = self.new_command()
                    for id, sent in list(unsettled.items()):
                        call = dict(zip(("object", "command", "args"), sent["call"], strict=True))
                        name = {"client": self.name, "born": 0, "seq": id - 100, "seen": sent["seen"]}
                        await socket.send_json({"type": "Submit", "id": id, **name, **call})
                await asyncio.sleep(self.random.uniform(0, 0.2))

        async def listen(socket: Any) -> None:
            opened = set()
            async for frame in socket:
                if frame.type == aiohttp.WSMsgType.ERROR:
                    return
                if (id := (message := _decoded(frame.data))["id"]) in asked_after and "result" in message:
                    self.note(streams[0][0], asked_after.pop(id), streams[0][1], message)
                elif id and id in streams and self._pushed(*streams[id], message | {"first": id not in opened}):
                    opened.add(id)
                elif id in unsettled:
                    sent = self.record.commands[unsettled[id]["call"][2]["value"]]
                    if message["type"] == "Ack":
                        sent["index"] = message["index"]
                        await socket.send_json({"type": "Await", "id": id, "index": sent["index"], "timeout_s": 2})
                    elif message["type"] == "Done":
                        self.confirm(sent, message["outcome"]["status"], message["outcome"].get("step"))
                        del unsettled[id]
                    elif message["final"] and "index" not in sent:
                        sent["refused"] = bool(unsettled.pop(id))

        async with aiohttp.ClientSession() as session:
            while True:
                asked_after: dict[int, Seen] = {}
                with suppress(*LINK_ERRORS):
                    async with session.ws_connect(self.random.choice(self.urls) + "/api/ws") as socket:
                        await socket.send_json({"type": "Login", "id": -1, "token": self.token})
                        talking = asyncio.create_task(talk(socket))
                        try:
                            await listen(socket)
                        finally:
                            talking.cancel()
                            await asyncio.gather(talking, return_exceptions=True)
                await asyncio.sleep(0.2)


def _decoded(data: str | bytes) -> dict[str, Any]:
    if isinstance(data, str):
        return json.loads(data)
    end = 4 + struct.unpack_from("<I", data)[0]

    def array(it: dict[str, Any]) -> Any:
        if "$array" not in it:
            return it
        return np.frombuffer(data, it["$array"], int(np.prod(it["shape"])), end + it["offset"]).reshape(it["shape"])

    return json.loads(data[4:end], object_hook=array)

"""Clients that write down what they send and get. A window is kept as its mask and a checksum."""

from __future__ import annotations

import asyncio
import json
import ssl
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import msgspec
import numpy as np

import livesteer
import livesteer.aio
from experiments.promises.world import BLOCK, SIDE

View = tuple[str, dict[str, Any]]
FIELDS = ("age", "load", "age + load")
SMALL: list[View] = [("window", {"field": it, "shape": [16, 16]}) for it in FIELDS]
SMALL += [(view, {"field": it}) for view in ("sum", "max") for it in FIELDS]
MIDDLE: View = "window", {"field": "age + load", "shape": [128, 128]}
LARGE: View = "window", {"field": "age", "shape": [SIDE, SIDE]}
RECORDED = SMALL[2]


@dataclass
class Record:
    replies: list[dict[str, Any]] = field(default_factory=list)
    commands: dict[int, dict[str, Any]] = field(default_factory=dict)  # by their values, which count up
    series: list[dict[str, Any]] = field(default_factory=list)
    tracks: list[dict[str, Any]] = field(default_factory=list)
    alarms: list[dict[str, Any]] = field(default_factory=list)
    log: list[dict[str, Any]] = field(default_factory=list)
    traces: dict[tuple[int, int], np.ndarray] = field(default_factory=dict)  # by attempt and rank
    faults: list[tuple[str, float, float]] = field(default_factory=list)  # from the start until the run was well
    errors: Counter[str] = field(default_factory=Counter)
    subscriptions: dict[int, int] = field(default_factory=dict)  # each one's `every`


def checksum(values: np.ndarray, mask: Any = False) -> int:
    return zlib.crc32(np.ascontiguousarray(np.where(mask, 0.0, values)))


class Client:
    numbers = count(1)

    def __init__(self, record: Record, connection: Path, run: Any, seed: int) -> None:
        self.record, self.connection, self.run = record, connection, run
        self.name = next(self.numbers)
        self.random = Random(1000 * seed + self.name)
        self.seen = (0, -1, 0)  # the attempt and step last shown, and the last command confirmed

    @contextmanager
    def trying(self, what: str) -> Iterator[None]:
        try:
            yield
        except livesteer.SteeringError as error:
            self.record.errors[f"{what} {error.code}"] += 1

    def note(self, view: View, reply: Any, seen: tuple[int, int, int], **more: Any) -> None:
        reply = reply if isinstance(reply, dict) else vars(reply)
        kept = {name: reply.get(name) for name in ("attempt", "step", "time", "index", "skipped")}
        value, mask = reply["result"].get("value"), np.asarray(reply["result"].get("mask", False), bool)
        if view[0] == "window":
            value = checksum(np.asarray(value, float), mask)
        missing = [rank for gap in msgspec.to_builtins(reply["missing"]) for rank in gap["ranks"]]
        kept |= {"view": view, "value": value, "mask": np.packbits(mask), "missing": missing, "seen": seen}
        self.record.replies.append(kept | {"at": time.time()} | more)
        self.seen = (*max(self.seen[:2], (kept["attempt"], kept["step"])), self.seen[2])

    async def ask_once(self, view: View) -> None:
        with self.trying("query"):
            seen = self.seen
            self.note(view, await self.run["grid"].query(view[0], **view[1], allow_partial=True, timeout=5), seen)

    def small_view(self) -> View:
        """Half are of a small region, so that nodes can be ruled out."""
        name, args = self.random.choice(SMALL)
        x, y = self.random.randrange(SIDE - 32), self.random.randrange(SIDE - 32)
        return name, args | self.random.choice(({}, {"region": [x, y, x + 32, y + 32]}))

    async def ask(self, rest_s: float, view: View | None = None) -> None:
        while True:
            await self.ask_once(view or self.small_view())
            await asyncio.sleep(self.random.uniform(0, 2 * rest_s))

    async def overload(self) -> None:
        """Now and then it asks for more than the budget pays for."""
        while True:
            await asyncio.sleep(15)
            async with asyncio.TaskGroup() as group:
                for _ in range(150):
                    for _ in range(15):
                        box = [self.random.randrange(200), self.random.randrange(200), SIDE, SIDE]
                        group.create_task(self.ask_once(("sum", {"field": "age + load", "region": box})))
                    await asyncio.sleep(0.02)

    async def read_slowly(self) -> None:
        """It asks for 8 MB, and blocks its loop."""
        while True:
            asked = asyncio.gather(*(self.ask_once(LARGE) for _ in range(4)))
            await asyncio.sleep(0.01)
            time.sleep(self.random.choice((0.3, 1.0, 3.0)))
            await asked
            await asyncio.sleep(2.0)

    async def follow(self, every: int, view: View | None = None) -> None:
        view = view or self.random.choice(SMALL)
        self.record.subscriptions[stream := next(self.numbers)] = every
        updates = self.run["grid"].subscribe(view[0], **view[1], every=every, allow_partial=True)
        with suppress(StopAsyncIteration):
            while True:
                with self.trying("subscription"):
                    seen = self.seen
                    self.note(view, await anext(updates), seen, stream=stream)
                    continue
                await asyncio.sleep(0.3)

    async def follow_slowly_by_http(self) -> None:
        known = json.loads(self.connection.read_text())
        tls = ssl.create_default_context(cafile=self.connection.parent / "tokens/ca.pem")
        headers, timeout = {"Authorization": f"Bearer {known['token']}"}, aiohttp.ClientTimeout(20, sock_connect=2)
        async with aiohttp.ClientSession(headers=headers, timeout=timeout, read_bufsize=1 << 19) as session:
            while True:
                gateway = self.random.choice(known["gateways"]).replace("http:", "https:")
                url = f"{gateway}/api/objects/grid/views/window/updates"
                options = {"every": 2, "seen": ",".join(map(str, self.seen))}
                with suppress(aiohttp.ClientError, ConnectionError, TimeoutError):
                    async with session.post(url, params=options, json=MIDDLE[1], ssl=tls) as response:
                        async for line in response.content:
                            if line.endswith(b"\n") and "result" in (message := json.loads(line)):
                                self.note(MIDDLE, message, self.seen, http=True)
                            await asyncio.sleep(self.random.choice((0, 0, 0, 2)))
                await asyncio.sleep(0.3)

    def new_command(self) -> dict[str, Any]:
        x, y = (BLOCK * self.random.randrange(40) for _ in "xy")
        args = {"field": "load", "value": (value := next(self.numbers)), "region": [x, y, x + 192, y + 192]}
        sent = {
            "client": self.name,
            "name": self.random.choice(("add", "pour", "set")),
            "args": args,
            "seen": self.seen,
        }
        self.record.commands[value] = sent
        return sent

    async def steer_once(self) -> None:
        sent = self.new_command()
        try:
            ticket = await self.run["grid"].command(sent["name"], **sent["args"])
        except livesteer.SteeringError as error:
            sent["refused"] = not (ticket := error.ticket)
        if ticket:
            with self.trying("command"):
                sent["index"] = await ticket.settle()
                outcome = await ticket.wait()
                sent |= {"status": outcome.status, "step": outcome.step}
                if outcome.status == "applied":
                    self.seen = (*self.seen[:2], max(self.seen[2], sent["index"]))
                    await self.ask_once(("sum", {"field": "load"}))

    async def steer(self) -> None:
        """In bursts, which test the order and leave the couriers steps with no news."""
        while True:
            await asyncio.gather(*(self.steer_once() for _ in range(self.random.choice((1, 1, 4)))))
            await asyncio.sleep(self.random.uniform(0, 3))

    async def read_past_once(self) -> None:
        with self.trying("series"):
            it = await self.run.series("map")
            sums = [checksum(np.ma.filled(row, np.nan)) for row in it.values] if len(it.steps) else []
            rows = dict(zip(it.steps.tolist(), sums, strict=True))
            self.record.series.append({"attempt": it.attempt, "rows": rows, "gaps": it.gaps})
        for name in ("peak", "clock"):
            with self.trying("track"):
                it = await self.run["grid"].tracked(name, allow_partial=True)
                if any(gap.ranks for gap in it.missing):  # One that lacks only steps is still judged.
                    continue
                names = ("attempt", "step", "since_step", "steps_missed", "value")
                self.record.tracks.append({"name": name} | {key: getattr(it, key) for key in names})

    async def read_past(self) -> None:
        while True:
            await self.read_past_once()
            await asyncio.sleep(1.5)

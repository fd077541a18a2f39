"""Clients, and the record of what each one sent and was told."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from random import Random
from typing import TYPE_CHECKING, Any

from livesteer import aio
from livesteer.model.entries import Outcome
from livesteer.model.errors import Overloaded, SteeringError
from tests.simulator.toy import PATCHES

if TYPE_CHECKING:
    from tests.simulator.world import World


@dataclass
class Asked:
    view: str
    first: int
    end: int
    timeout_s: float
    began: float
    finished: float | None = None
    reply: aio.Reply | None = None
    error: SteeringError | None = None
    first_of_all: Asked | None = field(default=None, repr=False)  # if it was asked with others


@dataclass
class Sent:
    command: str
    number: int
    first: int
    end: int
    timeout_s: float
    began: float
    finished: float | None = None  # when the call returned or raised
    ticket: aio.Ticket | None = None
    error: SteeringError | None = None
    refused: bool = False  # the client was told that it will never apply
    index: int | None = None
    acked_at: float | None = None
    stored: int = 0  # how many records the disk held then
    outcome: Outcome | None = None
    confirmed_at: float | None = None


class User:
    """`ask` and `send` return at once, with a record that fills in as time passes."""

    def __init__(self, world: World, name: str, gateways: tuple[int, ...], token: str) -> None:
        self.world, self.name, self._token = world, name, token
        self.process = world.new_process(name, name)
        self.run: aio.Run | None = None
        self.asked: list[Asked] = []
        self.sent: list[Sent] = []
        self._numbers = (len(world.users) + 1) * 100_000
        self._urls = [f"http://{world.cluster.gateways[number].public}" for number in gateways]
        self._random = Random(world.random.random())
        self.process.create_task(self._open())

    def ready(self) -> User:
        self.world.until(lambda: self.run, f"{self.name} can't connect")
        return self

    def call(self, action: Callable[[aio.Run], Awaitable[Any]]) -> Any:
        """Do anything with the connection, off the record, and run the world until it returns or raises."""

        async def act() -> Any:
            return await action(self.run)

        task = self.ready().process.create_task(act())
        self.world.until(task.done, f"{self.name}'s call has not ended", 60)
        return task.result()

    def ask(self, view: str = "census", first: int = 0, end: int = PATCHES, timeout_s: float = 5.0) -> Asked:
        self.asked.append(Asked(view, first, end, timeout_s, self.world.now))
        self.process.create_task(self._ask(self.asked[-1]))
        return self.asked[-1]

    def ask_all(self, views: tuple[str, ...], first: int = 0, end: int = PATCHES, timeout_s: float = 5.0) -> Asked:
        """Returns the first."""
        group = [Asked(view, first, end, timeout_s, self.world.now) for view in views]
        for asked in group:
            asked.first, asked.end = (0, PATCHES) if asked.view == "census" else (first, end)
            asked.first_of_all = group[0]
        self.asked += group
        self.process.create_task(self._ask(*group))
        return group[0]

    def watch(self, view: str, first: int = 0, end: int = PATCHES, every: int = 1) -> asyncio.Task[None]:
        """Subscribe for good. Each update is recorded as the reply to a query that was made when it was waited for."""
        return self.process.create_task(self._watch(Asked(view, first, end, math.inf, 0.0), every))

    def send(self, command: str = "stir", first: int = 0, end: int = PATCHES, timeout_s: float = 5.0) -> Sent:
        self._numbers += 1
        self.sent.append(Sent(command, self._numbers, first, end, timeout_s, self.world.now))
        self.process.create_task(self._send(self.sent[-1]))
        return self.sent[-1]

    def withdraw(self, sent: Sent) -> None:
        """`_send` is still waiting on the ticket, and records the answer."""
        self.process.create_task(sent.ticket.withdraw(60))

    async def connect(self) -> aio.Run:
        """Try until there is a connection that knows the objects."""
        while True:
            with contextlib.suppress(SteeringError):
                run = await aio.connect(self._urls, self._token, timeout=2, describe=False, random=self._random)
                break
        while not run.known:
            with contextlib.suppress(SteeringError):
                await run.objects()
        return run

    async def _open(self) -> None:
        self.run = await self.connect()

    async def _ask(self, *group: Asked) -> None:
        world, first, replies, error = self.world, group[0], [None] * len(group), None
        options = {"timeout": first.timeout_s, "allow_partial": True}
        try:
            if first.first_of_all:
                replies = await self.run.query_all([("row", it.view, _arguments(it)) for it in group], **options)
                world.mark("query_all")
            else:
                replies = [await self.run["row"].query(first.view, **options, **_arguments(first))]
        except SteeringError as raised:
            error = raised
        for asked, reply in zip(group, replies, strict=True):
            asked.reply, asked.error, asked.finished = reply, error, world.now
            world.mark("partial reply", reply and reply.missing)
            world.say(f"{asked.view} of {asked.began:.4f}: {error or reply!r} {_gaps(reply)}")

    async def _watch(self, asked: Asked, every: int) -> None:
        while True:
            with contextlib.suppress(SteeringError):
                began = self.world.now
                options = {"every": every, "allow_partial": True, **_arguments(asked)}
                async with contextlib.aclosing(self.run["row"].subscribe(asked.view, **options)) as updates:
                    async for reply in updates:
                        self.asked.append(dataclasses.replace(asked, began=began, finished=self.world.now, reply=reply))
                        began = self.world.now
                        await asyncio.sleep(1e-6)  # Calls that took no time at all would each precede the other.
            await asyncio.sleep(0.5)

    async def _send(self, sent: Sent) -> None:
        world, args = self.world, {"number": sent.number, "first": sent.first, "end": sent.end}
        try:
            sent.ticket = await self.run["row"].command(sent.command, timeout=sent.timeout_s, **args)
        except SteeringError as error:
            sent.error, sent.ticket = error, error.ticket
            world.mark("in doubt", sent.ticket)
            world.mark("overloaded", isinstance(error, Overloaded))
        sent.finished = world.now
        world.say(f"command {sent.number}: {sent.error or sent.ticket!r}")
        while sent.ticket and not sent.outcome and not sent.refused:
            try:
                await self._follow(sent)
            except SteeringError as error:
                sent.error, sent.refused = error, not error.ticket and not sent.index
                await asyncio.sleep(0.1)
        sent.refused |= not sent.ticket
        world.say(f"command {sent.number}: {sent.outcome or 'refused'}")

    async def _follow(self, sent: Sent) -> None:
        if not sent.index:
            sent.index, sent.acked_at = await sent.ticket.settle(3), self.world.now
            self.world.mark("doubt settled as logged", sent.error)
            sent.stored = len(self.world.disk.records)
        sent.outcome, sent.confirmed_at = await sent.ticket.wait(3), self.world.now


def _arguments(asked: Asked) -> dict[str, Any]:
    return {
        "census": {},
        "sum": {"field": "level", "region": (asked.first, 0, asked.end, 1)},
        "probe": {"field": "level", "at": (asked.first + 0.5, 0.5)},
    }[asked.view]


def _gaps(reply: aio.Reply | None) -> str:
    return (
        f"attempt {reply.attempt}, index {reply.index}, missing {[it.ranks for it in reply.missing]}" if reply else ""
    )

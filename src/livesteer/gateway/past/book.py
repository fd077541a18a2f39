"""Every record and alarm that has been logged, and what has become of each. It needs no rank to be alive."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any

from msgspec import Struct

from livesteer.gateway.run_state import RunState
from livesteer.model.entries import ALARM, FORGET, GROUP, RECORD, Command, Outcome
from livesteer.past import spans
from livesteer.wire import codec

if TYPE_CHECKING:
    from livesteer.log import CommandLog

_decode_command = codec.decoder(Command).decode


class Placed(Struct):
    """One that the ranks have applied."""

    index: int
    command: Command
    step: int
    ended_step: int | None = None  # the first that no longer counts


class Book:
    def __init__(self, log: CommandLog, run_state: RunState) -> None:
        self.commands: dict[int, Command] = {}
        self.by_name: dict[str, Placed] = {}  # the newest of each name
        self.firings: dict[int, int] = {}  # for an alarm's index, that of the entry which says that it has fired
        self._log, self._run_state = log, run_state
        self._placed = 0  # how many of `log.with_orders` have had their outcomes read
        self._read = 0
        self._forks: tuple[int, ...] = ()
        self._lock = asyncio.Lock()

    def in_force(self, kind: str) -> list[Placed]:
        return [it for it in self.by_name.values() if it.command.name == kind and it.ended_step is None]

    async def learn_of(self, index: int) -> None:
        """The ranks may have had an entry by another gateway."""
        if index > self._log.head:
            await self._log.refresh()
        await self.follow_log()

    async def follow_log(self) -> None:
        log = self._log
        async with self._lock:
            unread = log.with_orders[self._read :]
            self.commands |= {it.index: _decode_command(it.body) for it in await _fetch(log.entries, unread)}
            self.firings |= {self.commands[it].args["order"]: it for it in unread if self.commands[it].name == GROUP}
            self._read += len(unread)
            forks = log.attempt, *log.skipped  # Either may have changed an outcome.
            placed = self._placed if forks == self._forks else 0
            saved = [it for it in log.with_orders[placed : self._read] if it <= log.saved]
            outcomes = await _fetch(log.outcomes, saved)
            if not placed:
                self.by_name = {}
            self._take_unlogged()
            for outcome in outcomes:
                self._place(outcome)
            self._placed, self._forks = placed + len(saved), forks

    def _place(self, outcome: Outcome) -> None:
        command = self.commands[outcome.index]
        if command.name == GROUP or outcome.status != "applied" or outcome.step is None:
            return
        if command.name != FORGET:
            self.by_name[command.args["name"]] = Placed(outcome.index, command, outcome.step)
        elif (placed := self.by_name.get(command.args["name"])) and placed.ended_step is None:
            placed.ended_step = outcome.step

    def _take_unlogged(self) -> None:
        """A log from an old backup lacks orders that the checkpoint has."""
        for it in self._run_state.orders.live.values() if self._log.epoch else ():
            known = self.by_name.get(it.name)
            if it.kind in (RECORD, ALARM) and (known.index if known else 0) < it.index <= self._log.saved:
                self.commands[it.index] = it.command
                self.by_name[it.name] = Placed(it.index, it.command, it.step)


async def _fetch(read: Callable[[int, int], Awaitable[list[Any]]], indices: list[int]) -> list[Any]:
    found = []
    for first, end in spans.union([(it, it + 1) for it in indices]):
        while first < end and (page := await read(first - 1, end - first)):
            found += page
            first += len(page)
    return found

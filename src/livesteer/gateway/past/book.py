"""Every monitor that has been logged, and what has become of each. It needs no rank to be alive.

The log's entries and outcomes say which are in force. The ranks' list adds only what the log can't know: that a monitor
was stopped for its cost, and which monitors a checkpoint had, if the log was restored from an older backup.
"""

from __future__ import annotations

import asyncio
import math
from bisect import bisect_left
from collections.abc import Awaitable, Callable
from itertools import pairwise
from typing import TYPE_CHECKING, Any

from msgspec import Struct
from msgspec.structs import replace

from livesteer.gateway.past.coverage import Cover, Coverage
from livesteer.gateway.past.run_position import RunPosition
from livesteer.model.entries import ALARM, FORGET, GROUP, RECORD, Command, Outcome
from livesteer.model.monitors import Monitor, Monitors
from livesteer.past import spans
from livesteer.wire import codec
from livesteer.wire.api import Seen

if TYPE_CHECKING:
    from livesteer.log import CommandLog


class Placed(Struct):
    """One that the ranks have applied."""

    index: int
    command: Command
    step: int
    time: float = math.nan
    ended_step: int | None = None  # the first that no longer counts
    ended_by: int = 0  # the index of the entry that ended it

    def end(self, index: int, step: int) -> None:
        if not 0 < self.ended_by <= index:
            self.ended_by, self.ended_step = index, step


class Book:
    """It is as of the last `follow_log`."""

    def __init__(self, log: CommandLog, run_position: RunPosition, coverage: Coverage) -> None:
        self.commands: dict[int, Command] = {}
        self.by_name: dict[str, list[Placed]] = {}  # all that have had each name, the oldest first
        self.firings: dict[int, list[int]] = {}  # for an alarm's index, the entries which say that it has fired
        self.given_up: set[int] = set()  # A branch has come to its end before these inherited entries.
        self._log, self._run_position, self._coverage = log, run_position, coverage
        self._repeated = 0  # The entries up to this one may have been applied only by an earlier attempt.
        self._placed = 0  # how many of `log.with_monitors` have had their outcomes read
        self._read = 0
        self._forks: tuple[object, ...] = ()
        self._lock = asyncio.Lock()

    def in_force(self, kind: str, seen: int = 0) -> list[Placed]:
        """As the run has them or, if that is later, as the entry `seen` has left them."""
        standing = [next((it for it in named if not self.has_ended(it, seen)), None) for named in self.by_name.values()]
        return [it for it in standing if it and it.command.name == kind]

    def has_ended(self, placed: Placed, seen: int = 0) -> bool:
        """An attempt that repeats the log has the monitor in force until it comes to the entry that ended it."""
        return placed.ended_step is not None and self.counts(placed.ended_by, placed.ended_step, seen)

    def counts(self, index: int, step: int, seen: int = 0) -> bool:
        """Whether a list shows the entry that was applied at that step, to a reader who has seen the entry `seen`."""
        if index > self._repeated or index <= seen:
            return True
        return self._coverage.of(self._coverage.run, Seen(0, step, index)) is Cover.WHOLE

    def listed(self, seen: int) -> tuple[list[Monitor], list[Monitor]]:
        """Those that are in force and those that have ended, each oldest first. `seen` is as for `in_force`."""
        noted = self._run_position.monitors
        of_ranks = {it.index: it for it in (*noted.live.values(), *noted.ended.values())}
        live, ended = [], []
        for it in sorted([it for named in self.by_name.values() for it in named], key=lambda it: it.index):
            monitor = of_ranks.get(it.index, logged := Monitor(it.index, it.command, it.step))
            if self.has_ended(it, seen):
                ended.append(replace(logged, ended_step=it.ended_step, stopped_step=monitor.stopped_step))
            elif self.counts(it.index, it.step, seen):
                live.append(replace(monitor, ended_step=None))
        return live, ended

    def expected(self) -> list[Monitor]:
        """Those that will be in force once the ranks have come to the end of the log."""
        live = Monitors({it.name: it for it in self.listed(self._log.head)[0]})
        undecided = [(it, self.commands[it]) for it in self._log.with_monitors[self._placed : self._read]]
        return list(live.then([it for it in undecided if it[1].name != GROUP]).live.values())

    def kept_views(self, name: str) -> list[Placed]:
        """The records and alarms that have had this name, the oldest first."""
        return [it for it in self.by_name.get(name, ()) if it.command.name in (RECORD, ALARM)]

    async def learn_of(self, index: int) -> None:
        """The ranks may have had an entry by another gateway."""
        if index > self._log.head:
            await self._log.refresh()
        await self.follow_log()

    async def follow_log(self) -> None:
        log = self._log
        async with self._lock:
            unread = log.with_monitors[self._read :]
            self.commands |= {it.index: codec.decode_command(it.body) for it in await _fetch(log.entries, unread)}
            for index in [it for it in unread if self.commands[it].name == GROUP]:
                self.firings.setdefault(self.commands[index].args["order"], []).append(index)
            self._read += len(unread)
            forks = log.attempt, *log.skipped, *log.revised  # Each may have changed an outcome.
            placed = self._placed if forks == self._forks else 0
            saved = [it for it in log.with_monitors[placed : self._read] if it <= log.saved]
            outcomes = await _fetch(log.outcomes, saved)
            if not placed:
                self.by_name, self._repeated = {}, log.saved * (log.attempt > 1)
                self.given_up = {index for index, status in log.revised if status == "skipped"}
            self._take_unlogged()
            added = {it: log.action_of(it) for it in log.added if it in self.commands}  # They run out of turn.
            for outcome in filter(None, [*[it for it in outcomes if it.index not in added], *added.values()]):
                self._place(outcome)
            self._end_unlisted()
            self._placed, self._forks = placed + len(saved), forks

    def _place(self, outcome: Outcome) -> None:
        command = self.commands[outcome.index]
        if command.name == GROUP or outcome.status != "applied" or outcome.step is None:
            return
        if command.name != FORGET:
            self._add(Placed(outcome.index, command, outcome.step, math.nan if outcome.time is None else outcome.time))
        elif earlier := [it for it in self.by_name.get(command.args["name"], ()) if it.index < outcome.index]:
            earlier[-1].end(outcome.index, outcome.step)

    def _add(self, placed: Placed) -> None:
        """A monitor ends any earlier one of its name, whose `forget` may have been skipped or lost."""
        named = self.by_name.setdefault(placed.command.args["name"], [])
        at = bisect_left(named, placed.index, key=lambda it: it.index)
        if at == len(named) or named[at].index != placed.index:
            named.insert(at, placed)
            for before, after in pairwise(named[max(at - 1, 0) : at + 2]):
                before.end(after.index, after.step)

    def _take_unlogged(self) -> None:
        """A log from an old backup lacks monitors that the checkpoint has."""
        listed = self._run_position.monitors if self._log.last_lost else None
        for it in (*listed.live.values(), *listed.ended.values()) if listed else ():
            if it.index <= self._log.last_lost:
                self.commands[it.index] = it.command
                self._add(Placed(it.index, it.command, it.step))

    def _end_unlisted(self) -> None:
        """It also lacks the ends of some. The ranks alone know which of the checkpoint's monitors are in force."""
        log = self._log
        if not (log.last_lost and (listed := self._run_position.monitors).revision):
            return
        live = {it.index for it in listed.live.values()}
        ends = {it.index: it.ended_step for it in listed.ended.values()}
        for placed in [named[-1] for named in self.by_name.values()]:
            if placed.index <= log.last_lost and placed.index not in live and not placed.ended_by:
                resumed_at = max([step + 1 for *_, step in log.origins], default=placed.step)
                placed.end(log.last_lost, ends.get(placed.index) or resumed_at)


async def _fetch(read: Callable[[int, int], Awaitable[list[Any]]], indices: list[int]) -> list[Any]:
    found = []
    for first, end in spans.union([(it, it + 1) for it in indices]):
        while first < end and (page := await read(first - 1, end - first)):
            found += page
            first += len(page)
    return found

"""Passes committed entries from the gateways to the agents, asking once for what many agents want.

An agent's want stays open until it has been sent a whole batch's worth. So a trickle of commands needs no word from the
agent, and one that has frozen is sent little.

Entries wait for a step batcher. In a large cell one agent in turn gets each at once, since the ballot carries it to the
rest.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple

from livesteer.model.entries import BACKLOG_MAX, Entry
from livesteer.wire import tree
from livesteer.wire.link import Link

BATCH_BYTES = 256 * 1024
BATCH_MAX = 1024
_CACHE_BYTES_MAX = 16 << 20
_LARGE_CELL = 8


class _Want(NamedTuple):
    after: int
    room: int = BATCH_MAX
    room_bytes: int = BATCH_BYTES


class Feed:
    """Every gateway is asked, since the one that commits an entry has it first, and any of them may be frozen."""

    def __init__(self, take_along: Callable[[Link, tree.Entries], None] = lambda link, it: link.send(it)) -> None:
        self._take_along = take_along
        self._cache: dict[int, Entry] = {}  # The entry that arrived first is first.
        self._bytes = 0
        self._wants: dict[Link, _Want] = {}  # These are the agents' wants.
        self._asked: dict[Link, set[int]] = {}  # Each gateway has been asked for what follows these indices.

    def add_source(self, gateway: Link) -> None:
        self._asked[gateway] = set()
        self._serve(list(self._wants))

    def forget(self, link: Link) -> None:
        self._asked.pop(link, None)
        self._wants.pop(link, None)

    def want(self, agent: Link, after: int) -> None:
        self._wants[agent] = _Want(after)
        self._serve([agent])

    def take(self, gateway: Link, message: tree.Entries) -> None:
        self._asked[gateway].discard(message.after)
        for entry in message.entries:
            if entry.index not in self._cache:
                self._cache[entry.index] = entry
                self._bytes += len(entry.body)
        self._serve(list(self._wants))
        while self._bytes > _CACHE_BYTES_MAX or len(self._cache) > BACKLOG_MAX:
            self._bytes -= len(self._cache.pop(next(iter(self._cache))).body)

    def _serve(self, agents: list[Link]) -> None:
        batches: dict[int, tuple[list[Entry], int]] = {}
        for number, agent in enumerate(agents):
            after, room, room_bytes = self._wants.pop(agent)
            if after not in batches:
                batches[after] = self._following(after)
            entries, size = batches[after]
            more = len(entries) < room and size < room_bytes
            goes_ahead = len(agents) >= _LARGE_CELL and number == after % len(agents)
            if entries and more and not goes_ahead:
                self._take_along(agent, tree.Entries(after, entries, more))
            elif entries:
                agent.send(tree.Entries(after, entries, more))
            if not more:
                continue
            after += len(entries)
            self._wants[agent] = _Want(after, room - len(entries), room_bytes - size)
            for gateway, asked in self._asked.items():
                if after not in asked:
                    asked.add(after)
                    gateway.send(tree.Want(after))

    def _following(self, after: int) -> tuple[list[Entry], int]:
        entries: list[Entry] = []
        size = 0
        while size < BATCH_BYTES and len(entries) < BATCH_MAX and (entry := self._cache.get(after + len(entries) + 1)):
            entries.append(entry)
            size += len(entry.body)
        return entries, size

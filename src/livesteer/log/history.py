"""Entries and outcomes by index: the newest from memory, older ones from the store.

There is no index on disk. Each record says how many entries and outcomes came before it, so bisection finds one.
"""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import aclosing
from typing import Generic, TypeVar

from livesteer.log.footprints import summary_of
from livesteer.log.records import Damaged, Record, decode_record
from livesteer.log.state import ACTIONS_MAX, State, StoredAnswer
from livesteer.log.store import Store
from livesteer.model.entries import BACKLOG_MAX, Entry, Outcome, genesis
from livesteer.model.errors import BadRequest

CACHED_MAX = BACKLOG_MAX
CACHED_BYTES_MAX = 16 << 20
MARKS_MAX = 256
SCAN_RECORDS = 128  # bisection stops this near: one read of many records costs little more than a read of one

T = TypeVar("T", Entry, Outcome)


def outcome_bytes(outcome: Outcome) -> int:
    """An upper bound on the stored size."""
    return 80 + 4 * len(outcome.error) + 5 * len(outcome.ranks)


class _Series(Generic[T]):
    """One of the two numbered series that records hold."""

    def __init__(
        self,
        store: Store,
        before: Callable[[Record], int],
        items: Callable[[Record], Iterable[T]],
        size: Callable[[T], int],
    ) -> None:
        self._store, self._before = store, before
        self._items: Callable[[Record], Iterable[T]] = items
        self._size: Callable[[T], int] = size
        self._cache: dict[int, T] = {}
        self._cached_bytes = 0
        self._page: dict[int, T] = {}  # the last read from the store, since neighbours are often asked for one by one
        self._marks: dict[int, int] = {}  # position -> items before it, from recent searches

    def add(self, items: Iterable[T]) -> None:
        cache = self._cache
        for item in items:
            cache[item.index] = item
            self._cached_bytes += self._size(item)
            while len(cache) > CACHED_MAX or self._cached_bytes > CACHED_BYTES_MAX:
                self._cached_bytes -= self._size(cache.pop(item.index - len(cache) + 1))

    def cached(self, indices: list[int]) -> list[T]:
        return [self._cache[it] for it in indices if it in self._cache]

    def is_cached(self, index: int) -> bool:
        return index in self._cache

    async def get(self, after: int, last: int, bytes_max: float, position_max: int) -> list[T]:
        """Items after `after` up to `last`. The first is returned whatever its size."""
        found: list[T] = []
        if after >= last:
            return found
        async with aclosing(self._walk(after + 1, position_max)) as items:  # type: ignore[type-var]
            async for item in items:
                bytes_max -= self._size(item)
                if found and bytes_max < 0:
                    break
                found.append(item)
                if item.index == last:
                    break
        return found

    async def _walk(self, index: int, position_max: int) -> AsyncIterator[T]:
        position = 0
        while True:
            while (item := self._cache.get(index) or self._page.get(index)) is not None:
                yield item
                index += 1
            position = position or await self.locate(index, position_max)
            page: dict[int, T] = {}
            for record in await _read(self._store, position, 2 * SCAN_RECORDS):
                page |= {item.index: item for item in self._items(record)}
                position += 1
            self._mark(position - 1, record)
            self._page = page

    async def locate(self, index: int, position_max: int) -> int:
        """A position at or shortly before the record that holds `index`."""
        low, before = max((mark for mark in self._marks.items() if mark[1] < index), default=(1, 0))
        high = min((position for position, count in self._marks.items() if count >= index), default=position_max)
        probe = low + SCAN_RECORDS if index - before < SCAN_RECORDS else (low + high) // 2  # the next page is near
        while high - low > SCAN_RECORDS:
            (record,) = await _read(self._store, probe, 1)
            self._mark(probe, record)
            low, high = (probe, high) if self._before(record) < index else (low, probe)
            probe = (low + high) // 2
        return low

    def _mark(self, position: int, record: Record) -> None:
        self._marks[position] = self._before(record)
        if len(self._marks) > MARKS_MAX:
            del self._marks[next(iter(self._marks))]


async def _read(store: Store, position: int, count_max: int) -> list[Record]:
    found = await store.read(position, count_max)
    if not found:
        raise Damaged(f"record {position} has gone from the command log; restore the log, or start a new run")
    return [decode_record(stored, position + offset) for offset, stored in enumerate(found)]


class History:
    def __init__(self, store: Store, state: State, run_id: str) -> None:
        self.state, self.run_id, self._store = state, run_id, store
        self._entries = _Series(store, lambda record: record.head, Record.entries, lambda entry: len(entry.body))
        self._outcomes = _Series(store, lambda record: record.saved, Record.all_outcomes, outcome_bytes)

    def add(self, entries: list[Entry], outcomes: list[Outcome]) -> None:
        self._entries.add(entries)
        self._outcomes.add(outcomes)

    async def entries(self, after: int, count_max: int, bytes_max: float) -> list[Entry]:
        after, state = max(after, 0), self.state
        return await self._entries.get(after, min(after + count_max, state.head), bytes_max, state.position)

    async def outcomes(self, after: int, count_max: int) -> list[Outcome]:
        return [self.state.amend(outcome) for outcome in await self.first_outcomes(after, count_max)]

    async def first_outcomes(self, after: int, count_max: int) -> list[Outcome]:
        """As they were first saved, before any fork."""
        after, state = max(after, 0), self.state
        return await self._outcomes.get(after, min(after + count_max, state.saved), float("inf"), state.position)

    async def actions(self, indices: list[int]) -> dict[int, Outcome]:
        """What became of the actions of these schedules, in rising order. One that the ranks never kept has none."""
        state = self.state
        found = {index: Outcome(index, None, "scheduled", action=True) for index in state.scheduled & {*indices}}
        found |= {index: state.actions[index] for index in indices if index in state.actions}
        if (old := {*indices} - found.keys()) and len(state.actions) >= ACTIONS_MAX:
            position, last = await self._entries.locate(min(old), state.position), state.position
            while position <= last:
                for record in await _read(self._store, position, 2 * SCAN_RECORDS):
                    found |= {it.index: it for it in record.actions if it.index in old}
                    position += 1
                await asyncio.sleep(0)  # a store may answer without ever yielding
            # A skip marks only the actions that the state still has.
            found |= {
                it: Outcome(it, None, "skipped", action=True) for it in old & found.keys() & state.control.skipped
            }
        return found

    async def saved_in_format_1(self) -> int:
        """How many outcomes were. Formats only rise from one record to the next."""
        low, high, probe = 0, self.state.position + 1, 1
        while high - low > 1:
            stored = await self._store.read(probe, 1)
            low, high = (probe, high) if stored and stored[0][0] == 1 else (low, probe)
            probe = (low + high) // 2
        return sum([it.saved + len(it.outcomes) for it in await _read(self._store, low, 1)]) if low else 0

    def recent(self, indices: list[int]) -> list[Entry]:
        """Those of these entries that are in memory."""
        return self._entries.cached(indices)

    def earliest_step(self, index: int) -> tuple[int, float | None]:
        """No reply with this index is of an earlier step, which has that model time. It reads only from memory."""
        for outcome in map(self.state.amend, self._outcomes.cached([index])):
            is_known = outcome.step is not None and outcome.status != "skipped"
            return (outcome.step or 0, outcome.time) if is_known else (-1, None)
        steps = [summary_of(it.body).command.after_step for it in self._entries.cached([index])]
        return max(filter(None, steps), default=-1), None

    def is_recent(self, index: int) -> bool:
        state, entries, outcomes = self.state, self._entries, self._outcomes
        return index > state.head or (entries.is_cached(index) and (index > state.saved or outcomes.is_cached(index)))

    async def answer(self, client: str, seq: int, last: int) -> StoredAnswer:
        """Searches back from the client's `last` record, which usually holds it."""
        count = 1
        while last > 0:
            position, page = (first := max(last - count + 1, 1)), []
            while position <= last:
                page += await _read(self._store, position, last - position + 1)
                position = first + len(page)
            for record in reversed(page):
                index = (record.gap or record).head
                for it in record.decisions:
                    index += isinstance(it.result, bytes)
                    if it.seq == seq and it.client == client:
                        return it.digest, index if isinstance(it.result, bytes) else it.result
            last, count = first - 1, min(4 * count, SCAN_RECORDS // 2)
            await asyncio.sleep(0)
        raise Damaged(f"the command log has lost the answer to command {seq}; restore the log, or start a new run")

    async def hash_at(self, index: int) -> bytes:
        if not 0 <= index <= self.state.head:
            raise BadRequest(f"the log has no entry {index}: it holds {self.state.head}")
        if index == self.state.head:
            return self.state.hash
        return (await self.entries(index - 1, 1, 0))[0].hash if index else genesis(self.run_id)

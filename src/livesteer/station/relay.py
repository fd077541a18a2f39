"""Carries gateways' batches to a cell's agents, and their answers back.

A station decides nothing about a query. It only saves the gateway messages: answers to one batch, or from one boundary,
go up together once all have come. If that takes more than a moment, or they are large, what has come goes ahead.
Answers are put together only if they are from the same step and from different ranks.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from livesteer.model import bits
from livesteer.tree import fanout
from livesteer.tree.children import Child, Children
from livesteer.tree.step_batcher import StepBatcher
from livesteer.views import batch as batches
from livesteer.wire import tree
from livesteer.wire.link import Link

UNMERGED_MAX = 4  # So few buffers cost the gateway less to take apart than they would cost here to merge.
_OPEN_MAX = 4096
_HOLD_S = 0.004
_HOLD_BYTES = 256 << 10
_Key = tuple[int, int, int]  # A key is a gateway, a serial and the last batch.


class Collection:
    """The answers that are on their way to one gateway. `questions` are kept if the answers need their views' merge."""

    __slots__ = ("held", "questions", "size", "waiting")

    def __init__(self, waiting: set[Child], questions: bytes = b"") -> None:
        self.waiting = waiting
        self.questions = questions
        self.held: list[tree.Answers] = []
        self.size = 0


class Relay:
    """`before_answers` is called before any go up. `links` gives those to all the gateways."""

    def __init__(
        self,
        children: Children,
        step_batcher: StepBatcher,
        before_answers: Callable[[], None],
        links: Callable[[], list[Link]],
    ) -> None:
        self._links = links
        self._children = children
        self._before_answers = before_answers
        self._loop = asyncio.get_running_loop()
        self._step_batcher = step_batcher
        self._gateways: dict[int, Link] = {}
        self._open: dict[_Key, Collection] = {}
        self._holding: dict[_Key, Collection] = {}
        self._timer: asyncio.TimerHandle | None = None

    def ask(self, gateway: Link, batch: tree.Batch) -> None:
        self._gateways[batch.gateway] = gateway
        if batch.serial == tree.BOUNDARY:
            return self._step_batcher.add(batch)
        wanted = {key: bits.unpack(cover) for key, cover in batch.covers.items()}
        asked, skipped, found = fanout.send(self._children, batch, wanted, only_posts=batch.gap_s > 0)
        if batch.gap_s:
            self._step_batcher.note_paced(batch)
        key = (batch.gateway, batch.serial, batch.number)
        numbers = (batch.number, batch.number)
        collection = Collection({it for it in asked if it.heard}, batch.questions if batch.ask else b"")
        if skipped:
            ruled_out = tree.Answers(batch.gateway, batch.attempt, batch.serial, numbers, numbers, b"")
            ruled_out.skipped = bits.pack(skipped)
            ruled_out.found = [key for key in wanted if key in found]
            collection.held.append(ruled_out)
        if collection.waiting:
            self._begin(key, collection)
        else:
            self._send(collection)

    def stand(self, gateway: Link, stand: tree.Stand | tree.Recall) -> None:
        self._gateways[stand.gateway] = gateway
        children = self._children
        for child in children.holders_of(stand.attempt) if isinstance(stand, tree.Recall) else children.current:
            self._step_batcher.take_along(child.link, stand)

    def repeat(self, gateway: Link, repeat: tree.Repeat) -> None:
        self._gateways[repeat.batches[0].gateway] = gateway
        fanout.send_to_ranks(self._children, repeat)

    def pass_on(self, answers: tree.AnswersAgain) -> None:
        """What is held goes first. Otherwise the gateway would drop all of that, since it has these ranks too."""
        if self._timer:
            self._timer.cancel()
            self._send_held()
        self._before_answers()
        if gateway := self._gateways.get(answers.gateway):
            fanout.send_up(gateway, answers)

    def take(self, child: Child, answers: tree.Answers) -> None:
        if answers.serial != tree.TURN:
            self._step_batcher.hear(answers)
        key = (answers.gateway, answers.serial, answers.asked[1])
        collection = self._open.get(key)
        if collection is None:
            collection = Collection(set())
            if answers.serial < 0:
                collection.waiting = {it for it in self._children.current if it.heard}
            self._begin(key, collection)
        collection.waiting.discard(child)
        collection.held.append(answers)
        collection.size += sum(map(len, answers.records))
        if not collection.waiting:
            del self._open[key]
            if answers.serial == tree.PERSISTENT:  # An earlier step that came after this one would be a gap.
                for earlier in [it for other, it in self._holding.items() if other[:2] == key[:2] and other < key]:
                    self._send(earlier)
        else:
            self._holding[key] = collection
            self._timer = self._timer or self._loop.call_later(_HOLD_S, self._send_held)
            return self._send(collection) if collection.size >= _HOLD_BYTES else None
        self._send(collection)
        if self._holding.pop(key, None) and not self._holding and self._timer:
            self._timer.cancel()
            self._timer = None

    def child_changed(self, child: Child) -> None:
        """Stop waiting for one that has gone or fallen silent. What it may still send goes up by itself."""
        if child.link.closed or not child.heard:
            for key, collection in list(self._open.items()):
                collection.waiting.discard(child)
                if not collection.waiting:
                    del self._open[key]
                    self._send(collection)

    def close(self) -> None:
        self._step_batcher.close()
        if self._timer:
            self._timer.cancel()

    def _begin(self, key: _Key, collection: Collection) -> None:
        if len(self._open) >= _OPEN_MAX:  # The oldest has long been waiting for an answer that was dropped.
            del self._open[next(iter(self._open))]
        self._open[key] = collection

    def _send_held(self) -> None:
        holding = self._holding
        self._holding = {}
        self._timer = None
        for key, collection in holding.items():
            self._send(collection)
            if key[1] < 0:  # A node whose ranks had no room says nothing, so this collection may never be complete.
                self._open.pop(key, None)

    def _send(self, collection: Collection) -> None:
        held = collection.held
        collection.held = []
        collection.size = 0
        if not held:
            return
        gateways = self._links() if held[0].gateway == tree.EVERY_GATEWAY else [self._gateways.get(held[0].gateway)]
        self._before_answers()
        for answers in _combine(held) if len(held) > 1 else held:
            if len(answers.records) > UNMERGED_MAX:
                answers.records = [memoryview(batches.merge(answers.records, collection.questions))]
            for gateway in filter(None, gateways):
                fanout.send_up(gateway, answers)


def _combine(held: list[tree.Answers]) -> list[tree.Answers]:
    combined: list[tree.Answers] = []
    ranks: list[int] = []
    for answers in held:
        theirs = bits.unpack_known(answers.ranks)
        for at, into in enumerate(combined):
            if into.is_like(answers) and not theirs & ranks[at]:
                ranks[at] |= theirs
                into.records += answers.records
                break
        else:
            combined.append(answers)
            ranks.append(theirs)
    for into, members in zip(combined, ranks, strict=True):
        into.ranks = bits.pack(members)
    return combined

"""The batches that a gateway has sent down, and what has come back for each.

Promise 1 rests on this. Answers are stamped with the step that they come from, and a tally takes only those with one
stamp, each rank once. Anything else leaves those ranks marked as having missed the batch.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Callable
from typing import Any

from msgspec import Raw, Struct

from livesteer.frames import board
from livesteer.model import bits
from livesteer.model.errors import Unavailable
from livesteer.model.view import Plan, load_view
from livesteer.tree import fanout
from livesteer.tree.children import Child, Children
from livesteer.views import batch as batches
from livesteer.wire import codec, tree

_WATCHED_MAX = 4096


class Tally(Struct, eq=False, gc=False):
    """`mark` is the frame that was asked about, or the boundary that has answered. The ints are sets of ranks."""

    number: int
    attempt: int
    serial: int
    mark: tree.Mark | None
    on_news: Callable[[Tally], None]
    answers: dict[int, batches.Answer | None]  # They are listed by their questions' numbers.
    sent_at: float
    batch: tree.Batch
    flights: list[Any]
    skipped: int
    found: dict[str, Any]  # It has the keys of the objects that the skipped ranks hold.
    heard_at: float = 0.0
    answered: int = 0
    missed: int = 0  # These ranks will not answer the batch.
    lost: bool = False  # True if some have said so themselves: their frame was gone, or they lacked the batch.
    slow: bool = False  # True if the batch took too long for some agent's event loop.


class Tallies:
    """Batch numbers grow across a gateway's restarts, so that answers to an earlier life's are never taken.

    They begin at the time of day, which may have been put back. So questions' numbers begin at random.
    """

    def __init__(self, children: Children, gateway: int, send_to_ranks: Callable[[tree.Batch], None]) -> None:
        self.question_numbers = itertools.count(int(secrets.token_hex(7), 16))
        self.watched: dict[int, Callable[[int, float], None]] = {}  # These are told what each question has cost.
        self._children = children
        self._gateway = gateway
        self._send_to_ranks = send_to_ranks
        self._loop = asyncio.get_running_loop()
        self._open: dict[int, Tally] = {}
        self._at_boundary: dict[int, Tally] = {}
        self._number = self._boundary_number = int(time.time() * 1e6)

    def ask(
        self,
        batch: tree.Batch,
        mark: tree.Mark | None,
        answers: dict[int, Any],
        on_news: Callable[[Tally], None],
        covers: dict[str, int],
        flights: list[Any],
    ) -> Tally:
        """Give the batch a number and send it. `on_news` is called as answers come, but never from here.

        `answers` has None for each question's number, and `covers` is as `fanout.send` takes it.
        """
        batch.gateway = self._gateway
        batch.mark = mark
        if batch.serial == tree.BOUNDARY:
            tallies = self._at_boundary
            number = self._boundary_number + 1
            batch.number = self._boundary_number = number
            self._send_to_ranks(batch)
            skipped = 0
            found = dict[str, int]()
        else:
            tallies = self._open
            number = self._number + 1
            batch.number = self._number = number
            _, skipped, found = fanout.send(self._children, batch, covers)
        now = self._loop.time()
        tally = tallies[number] = Tally(
            number, batch.attempt, batch.serial, mark, on_news, answers, now, batch, flights, skipped, found
        )
        return tally

    def room_on_boards(self) -> int:
        """For more questions to the ranks, in bytes. A node's ring also holds some that have just been answered."""
        sizes = [len(it.batch.questions) for it in self._at_boundary.values() if not it.mark]
        return board.QUESTIONS_BYTES // 2 - sum(sizes) if len(sizes) < board.BATCHES // 2 else 0

    def follow(self, staged: int) -> None:
        """Go on from the newest of this gateway's batches that the ranks know, in case its clock has been put back."""
        if staged > self._boundary_number:
            self._boundary_number = staged + 1
            for tally in self._at_boundary.values():
                tally.missed = -1

    def close(self, tally: Tally) -> None:
        (self._at_boundary if tally.serial == tree.BOUNDARY else self._open).pop(tally.number, None)

    def renew(self, ranks: int) -> None:
        """These ranks have come within reach by a new way, so what was sent by the old one may never arrive.

        A frame can be asked about again at once. A boundary can't, so their nodes are asked to repeat its answers.
        """
        for tally in self._open.values():
            tally.missed |= ranks
        attempt = self._children.attempt
        lacking = [it for it in self._at_boundary.values() if ranks & ~(it.answered | it.missed)]
        if batches := [it.batch for it in lacking if it.attempt == attempt]:
            fanout.send_to_ranks(self._children, tree.Repeat(attempt, bits.pack(ranks), batches))

    def watch(self, question: int, on_cost: Callable[[int, float], None]) -> None:
        """Pass on what each node says that the question has cost it, even after its tally has been closed."""
        self.watched[question] = on_cost
        if len(self.watched) > _WATCHED_MAX:
            del self.watched[next(iter(self.watched))]

    def take(self, child: Child, message: tree.Answers) -> None:
        first, last = message.asked
        if message.serial == tree.BOUNDARY:
            tallies = [tally for number, tally in self._at_boundary.items() if first <= number <= last]
        else:
            tallies = [self._open[last]] if last in self._open else []
        found = batches.split(message.records) if tallies or self.watched else {}
        for question in found if self.watched else ():
            if on_cost := self.watched.get(question):
                on_cost(question, found[question].cost_s)
        for tally in tallies:
            self._add(tally, child, message, found)

    def _add(self, tally: Tally, child: Child, message: tree.Answers, found: dict[int, batches.Answer]) -> None:
        ranks = bits.unpack_known(message.ranks)
        is_copy = ranks and not (ranks & ~tally.answered or message.skipped)
        if tally.attempt != message.attempt or tally.serial != message.serial or is_copy:
            return
        tally.heard_at = self._loop.time()
        if tally.sent_at > child.passed_at:
            child.passed_at = tally.sent_at
        if message.skipped:
            tally.skipped |= bits.unpack_known(message.skipped)
            tally.found |= dict.fromkeys(message.found)
        mark = message.mark
        known = tally.mark
        first, last = message.answered
        if message.slow:
            tally.missed = tally.missed | ranks
            tally.slow = True
        elif not first <= tally.number <= last:
            tally.missed = tally.missed | ranks
            tally.lost = True
        elif ranks & tally.answered or (mark and known and not tree.is_one_step(mark, known)):
            tally.missed |= ranks
        else:
            tally.mark = known or mark
            answers = tally.answers
            tally.answered |= ranks
            for number, before in answers.items():
                if number in found:
                    if before:
                        before.add(found[number])
                    else:
                        answers[number] = found[number]
        tally.on_news(tally)

    def is_stranded(self, tally: Tally, since: float) -> bool:
        """Whether what it lacks is stuck at a node or a station, and not merely on its way over a busy link.

        That is so for a station that has answered later batches, or has been quiet `since` while another has not.
        """
        children = self._children.current
        accounted = tally.answered | tally.skipped | tally.missed
        if not any([child.heard and child.link.heard_at > since for child in children]):
            return False
        owing = [child for child in children if child.heard & ~accounted]
        return all([child.passed_at > tally.sent_at or child.link.heard_at < since for child in owing])

    @property
    def queued_s(self) -> float:
        return self._children.queued_s

    @property
    def holders(self) -> int:
        return self._children.holders

    async def ask_nodes(
        self, attempt: int, path: str, args: dict[str, Any], timeout_s: float, is_strict: bool = False, beyond: int = 0
    ) -> tuple[Any, int]:
        """Put a question to every agent that can be heard. Returns the merged answer, if any, and who gave it.

        `beyond` is as in `tree.Ask`.
        """
        settled = asyncio.Event()
        number = next(self.question_numbers)

        def on_news(tally: Tally) -> None:
            asked = [child.heard for child in self._children.current] + [self.holders << beyond] * bool(beyond)
            if not any(it & ~(tally.answered | tally.missed) for it in asked):
                settled.set()

        ask = tree.Ask(attempt, tree.NODE, number, "", path, Raw(codec.encode(args)), timeout_s, beyond)
        batch = tree.Batch(attempt, tree.NODE, batches.pack(number, "", path, Plan(args)), ask=ask)
        tally = self.ask(batch, None, {number: None}, on_news, {}, [])
        on_news(tally)
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(settled.wait(), timeout_s)
        finally:
            self.close(tally)
        answer = tally.answers[number]
        if answer and answer.error and is_strict:
            raise Unavailable(answer.error)
        partials = list(map(codec.decode, answer.partials)) if answer else []
        return (load_view(path).merge(partials, args) if partials else None), tally.answered

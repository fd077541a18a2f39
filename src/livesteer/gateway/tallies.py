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
from livesteer.model.view import Plan, load_view
from livesteer.tree import fanout
from livesteer.tree.children import Child, Children
from livesteer.views import batch as batches
from livesteer.wire import codec, tree


class Tally(Struct, eq=False):
    """`mark` is the frame that was asked about, or the boundary that has answered. The ints are sets of ranks."""

    number: int
    attempt: int
    serial: int
    mark: tree.Mark | None
    on_news: Callable[[Tally], None]
    answers: dict[int, batches.Answer | None]  # by question
    sent_at: float
    size: int  # of its questions
    heard_at: float = 0.0
    answered: int = 0
    skipped: int = 0
    missed: int = 0  # they will not answer it
    lost: bool = False  # some have said so themselves: their frame was gone, or they lacked the batch
    found: list[str] = []  # objects that skipped ranks hold
    flights: list[Any] = []


class Tallies:
    """Batch numbers grow across a gateway's restarts, so that answers to an earlier life's are never taken.

    They begin at the time of day, which may have been put back. So questions' numbers begin at random.
    """

    def __init__(self, children: Children, gateway: int) -> None:
        self.question_numbers = itertools.count(int(secrets.token_hex(7), 16))
        self._children, self._gateway = children, gateway
        self._clock = asyncio.get_running_loop().time
        self._open: dict[int, Tally] = {}
        self._at_boundary: dict[int, Tally] = {}
        self._number = self._boundary_number = int(time.time() * 1e6)

    def ask(
        self, batch: tree.Batch, mark: tree.Mark | None, questions: list[int], on_news: Callable[[Tally], None]
    ) -> Tally:
        """Give the batch a number and send it. `on_news` is called as answers come, but never from here."""
        batch.gateway = self._gateway
        if batch.serial == tree.BOUNDARY:
            batch.number = self._boundary_number = self._boundary_number + 1
        else:
            batch.number = self._number = self._number + 1
        answers, size = dict.fromkeys(questions), len(batch.questions)
        tally = Tally(batch.number, batch.attempt, batch.serial, mark, on_news, answers, self._clock(), size)
        (self._at_boundary if batch.serial == tree.BOUNDARY else self._open)[batch.number] = tally
        _, tally.skipped, tally.found = fanout.send(self._children, batch)
        return tally

    def room_on_boards(self) -> int:
        """For more questions to the ranks, in bytes. A node's ring also holds some that have just been answered."""
        sizes = [it.size for it in self._at_boundary.values() if not it.mark]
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
        """These ranks have come within reach by a new way, so what was sent by the old one may never arrive."""
        for tally in (*self._open.values(), *self._at_boundary.values()):
            tally.missed |= ranks

    def take(self, child: Child, message: tree.Answers) -> None:
        first, last = message.asked
        if message.serial == tree.BOUNDARY:
            tallies = [tally for number, tally in self._at_boundary.items() if first <= number <= last]
        else:
            tallies = [self._open[last]] if last in self._open else []
        if not tallies:
            return
        ranks, found, now = bits.unpack(message.ranks), batches.split(message.records), self._clock()
        for tally in tallies:
            if (tally.attempt, tally.serial) != (message.attempt, message.serial):
                continue
            tally.heard_at, child.passed_at = now, max(child.passed_at, tally.sent_at)
            if message.skipped:
                tally.skipped |= bits.unpack(message.skipped)
                tally.found += message.found
            _add(tally, message, ranks, found)
            tally.on_news(tally)

    def is_stranded(self, tally: Tally, since: float) -> bool:
        """Whether what it lacks is stuck at a node or a station, and not merely on its way over a busy link.

        That is so for a station that has answered later batches, or has been quiet `since` while another has not.
        """
        children, accounted = self._children.current, tally.answered | tally.skipped | tally.missed
        if not any([child.heard and child.link.heard_at > since for child in children]):
            return False
        owing = [child for child in children if child.heard & ~accounted]
        return all([child.passed_at > tally.sent_at or child.link.heard_at < since for child in owing])

    async def ask_nodes(self, attempt: int, path: str, args: dict[str, Any], timeout_s: float) -> tuple[Any, int]:
        """Put a question to every agent that can be heard. Returns the merged answer, if any, and who gave it."""
        settled, number = asyncio.Event(), next(self.question_numbers)

        def on_news(tally: Tally) -> None:
            if not any(child.heard & ~(tally.answered | tally.missed) for child in self._children.current):
                settled.set()

        ask = tree.Ask(attempt, tree.NODE, number, "", path, Raw(codec.encode(args)), timeout_s)
        batch = tree.Batch(attempt, tree.NODE, batches.pack(number, "", path, Plan(args)), ask=ask)
        tally = self.ask(batch, None, [number], on_news)
        on_news(tally)
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(settled.wait(), timeout_s)
        finally:
            self.close(tally)
        answer = tally.answers[number]
        partials = list(map(codec.decode, answer.partials)) if answer else []
        return (load_view(path).merge(partials, args) if partials else None), tally.answered


def _add(tally: Tally, message: tree.Answers, ranks: int, found: dict[int, batches.Answer]) -> None:
    mark, known = message.mark, tally.mark
    if not message.answered[0] <= tally.number <= message.answered[1]:
        tally.missed, tally.lost = tally.missed | ranks, True
    elif ranks & tally.answered or (mark and known and (mark.step, mark.index) != (known.step, known.index)):
        tally.missed |= ranks
    else:
        tally.mark, tally.answered, answers = known or mark, tally.answered | ranks, tally.answers
        for number, before in answers.items():
            if answer := found.get(number):
                if before:
                    before.add(answer)
                else:
                    answers[number] = answer

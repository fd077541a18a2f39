"""What a node's ranks have answered for records and alarms, kept for a gateway that has missed it.

Memory holds the last few minutes, even after a resume. A turn leaves it only once the gateways have stored it or it is
on the node's disk (keeper.py), unless that disk can't take it either. The agent offers what it has of earlier attempts,
and a gateway recalls what its store lacks.
"""

from __future__ import annotations

from collections import ChainMap, OrderedDict
from itertools import chain, takewhile
from time import monotonic

from msgspec import Struct
from msgspec.structs import replace

from livesteer.agent.spool import FILE_BYTES, Batch, Parts
from livesteer.model import bits
from livesteer.wire import tree

KEPT_S = 600.0
KEPT_BYTES = 64 << 20  # of turns that are saved elsewhere
UNSAVED_BYTES_MAX = 128 << 20  # while the disk is full or hangs
_TURN_BYTES = 600  # what Python takes for one
_RECALLED_BYTES_MAX = 4 << 20


class _Turn(Struct, gc=False):
    taken_at: float
    ranks: int = 0
    size: int = _TURN_BYTES
    parts: Parts = []

    def add(self, mark: tree.Mark | None, ranks: bytes, data: bytes) -> None:
        self.parts.append((mark, ranks, data))
        self.ranks |= bits.unpack_known(ranks)
        self.size += len(data)


class Backlog:
    def __init__(self) -> None:
        self.stored: dict[int, int] = {}  # By attempt, the gateways need no turn before this one.
        self.spilled: dict[int, int] = {}  # By attempt, the disk has the others that come before this one.
        self._turns: OrderedDict[tuple[int, int], _Turn] = OrderedDict()  # by attempt and number
        self._offers: dict[int, tree.Offer] = {}  # by attempt
        self._size = 0

    def keep(self, answers: tree.Answers, size: int) -> None:
        """`size` is the number of ranks in the attempt."""
        if answers.answered != answers.asked:
            return
        turns, now, data = self._turns, monotonic(), bytes(answers.records[0])
        if not (turn := turns.get(key := (answers.attempt, answers.asked[1]))):
            turn = turns[key] = _Turn(now)
            self._size += turn.size
        turn.add(answers.mark, answers.ranks, data)
        if not self._ranks_of(answers.attempt) & ~turn.ranks:
            self._offers[answers.attempt] = tree.Offer(answers.attempt, size, bits.pack(turn.ranks), key[1] + 1)
        self._size += len(data)
        self._make_room(now)

    def note_stored(self, ends: dict[int, int]) -> None:
        self.stored |= {attempt: max(end, self.stored.get(attempt, 0)) for attempt, end in ends.items()}

    def note_spilled(self, offer: tree.Offer) -> None:
        self.spilled[offer.attempt] = offer.end
        self._offers.setdefault(offer.attempt, offer)
        self._make_room(monotonic())

    def note_removed(self, stored: dict[int, int]) -> None:
        """The disk has let go of the turns before these."""
        for attempt in [it for it, end in self.spilled.items() if end <= stored.get(it, 0)]:
            del self.spilled[attempt]
            self._withdraw_if_gone(attempt)

    @property
    def is_empty(self) -> bool:
        return not (self._offers or self.spilled)

    @property
    def is_overfull(self) -> bool:
        return self._size > KEPT_BYTES

    def is_stored(self, attempt: int) -> bool:
        return attempt not in self._offers or self._offers[attempt].end <= self.stored.get(attempt, 0)

    def unsaved(self, before: float) -> Batch | None:
        """The oldest turns that are only in memory, if the first of them was taken by then."""
        for attempt, offer in self._offers.items():
            if (first := self._saved_until(attempt)) >= offer.end:
                continue
            own = (number for its, number in reversed(self._turns) if its == attempt and number < offer.end)
            turns, size = dict[int, Parts](), 0
            for number in sorted(takewhile(first.__le__, own)):
                turn = self._turns[attempt, number]
                if size > FILE_BYTES or (not turns and turn.taken_at > before):
                    break
                turns[number], size = list(turn.parts), size + turn.size
            if turns:
                return Batch(replace(offer, end=max(turns) + 1), turns)
        return None

    def _saved_until(self, attempt: int) -> int:
        return max(self.stored.get(attempt, 0), self.spilled.get(attempt, 0))

    def _make_room(self, now: float) -> None:
        while self._turns:
            (attempt, number), turn = next(iter(self._turns.items()))
            end = self._offers[attempt].end if attempt in self._offers else 0
            if self._saved_until(attempt) <= number < end:
                if self._size <= UNSAVED_BYTES_MAX:
                    return
            elif not self.is_overfull and turn.taken_at >= now - KEPT_S:
                return
            del self._turns[attempt, number]
            self._size -= turn.size
            self._withdraw_if_gone(attempt)

    def _withdraw_if_gone(self, attempt: int) -> None:
        offer = self._offers.get(attempt)
        if offer and attempt not in self.spilled and (attempt, offer.end - 1) not in self._turns:
            del self._offers[attempt]

    def offers(self, attempt: int) -> list[tree.Offer]:
        """Of the attempts before this one."""
        return [it for it in self._offers.values() if it.attempt < attempt]

    def _ranks_of(self, attempt: int) -> int:
        return bits.unpack_known(self._offers[attempt].ranks) if attempt in self._offers else 0

    def is_on_disk(self, recall: tree.Recall) -> bool:
        """Whether only the disk can have the first of those turns."""
        return recall.first < self.spilled.get(recall.attempt, 0) and (recall.attempt, recall.first) not in self._turns

    def recall(
        self, recall: tree.Recall, attempt: int, node_ranks: bytes, from_disk: dict[int, Parts]
    ) -> list[tree.Answers | tree.Lacking]:
        """Each rank answers turns in order. So once all have answered one, no more of an earlier one can come."""
        everyone = bits.unpack(node_ranks) if recall.attempt == attempt else self._ranks_of(recall.attempt)
        older = {(recall.attempt, number): _Turn(0.0) for number in from_disk}
        for (_, number), it in older.items():
            for part in from_disk[number]:
                it.add(*part)
        turns, first, size = ChainMap(self._turns, older), recall.first, 0
        held = chain(older.items(), self._turns.items())
        later = ((key[1], it) for key, it in held if key[0] == recall.attempt and key[1] >= recall.first)
        whole = (number for number, it in later if not everyone & ~it.ranks)
        if not (turn := turns.get((recall.attempt, first))) or everyone & ~turn.ranks:
            first = next(whole, first)
        messages: list[tree.Answers | tree.Lacking] = []
        if first > recall.first:
            messages.append(tree.Lacking(recall.attempt, recall.first, first))
        for number in range(first, first + recall.count):
            turn = turns.get((recall.attempt, number))
            if not turn or size > _RECALLED_BYTES_MAX:
                break
            size += turn.size
            label = recall.gateway, recall.attempt, tree.TURN, (recall.number, number), (recall.number, number)
            messages += [tree.Answers(*label, ranks, [memoryview(data)], mark) for mark, ranks, data in turn.parts]
        return messages

"""What a node's ranks have answered for records and alarms, kept for a gateway that has missed it.

No gateway says what it has got, since that would be a message for each node and step. So all is kept, up to a limit,
even after a resume. The agent offers what it has of earlier attempts, and a gateway recalls what its store lacks.
"""

from __future__ import annotations

from collections import OrderedDict
from time import monotonic

from msgspec import Struct

from livesteer.model import bits
from livesteer.wire import tree

KEPT_S = 600.0
KEPT_BYTES_MAX = 64 << 20
_TURN_BYTES = 600  # what Python takes for one
_RECALLED_BYTES_MAX = 4 << 20


class _Turn(Struct, gc=False):
    taken_at: float
    ranks: int = 0
    size: int = _TURN_BYTES
    parts: list[tuple[tree.Mark | None, bytes, bytes]] = []  # each with its ranks and their answers


class Backlog:
    def __init__(self) -> None:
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
        turn.parts.append((answers.mark, answers.ranks, data))
        turn.ranks |= bits.unpack_known(answers.ranks)
        if not self._ranks_of(answers.attempt) & ~turn.ranks:
            self._offers[answers.attempt] = tree.Offer(answers.attempt, size, bits.pack(turn.ranks), key[1] + 1)
        turn.size += len(data)
        self._size += len(data)
        while turns and (self._size > KEPT_BYTES_MAX or next(iter(turns.values())).taken_at < now - KEPT_S):
            (attempt, number), turn = turns.popitem(last=False)
            self._size -= turn.size
            if attempt in self._offers and number + 1 >= self._offers[attempt].end:
                del self._offers[attempt]

    def offers(self, attempt: int) -> list[tree.Offer]:
        """Of the attempts before this one."""
        return [it for it in self._offers.values() if it.attempt < attempt]

    def _ranks_of(self, attempt: int) -> int:
        return bits.unpack_known(self._offers[attempt].ranks) if attempt in self._offers else 0

    def recall(self, recall: tree.Recall, attempt: int, node_ranks: bytes) -> list[tree.Answers | tree.Lacking]:
        """Each rank answers turns in order. So once all have answered one, no more of an earlier one can come."""
        everyone = bits.unpack(node_ranks) if recall.attempt == attempt else self._ranks_of(recall.attempt)
        turns, first, size = self._turns, recall.first, 0
        later = ((key[1], it) for key, it in turns.items() if key[0] == recall.attempt and key[1] >= recall.first)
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

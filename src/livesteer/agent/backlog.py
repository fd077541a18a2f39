"""What a node's ranks have answered for records and alarms, kept for a gateway that has missed it.

No gateway says what it has got, since that would be a message for each node and step. So all is kept, up to a limit.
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
        self._attempt = 0
        self._turns: OrderedDict[int, _Turn] = OrderedDict()
        self._size = 0

    def keep(self, answers: tree.Answers) -> None:
        if answers.attempt != self._attempt:
            self._attempt, self._size = answers.attempt, 0
            self._turns.clear()
        if answers.answered != answers.asked:
            return
        turns, now, data = self._turns, monotonic(), bytes(answers.records[0])
        if not (turn := turns.get(answers.asked[1])):
            turn = turns[answers.asked[1]] = _Turn(now)
            self._size += turn.size
        turn.parts.append((answers.mark, answers.ranks, data))
        turn.ranks |= bits.unpack_known(answers.ranks)
        turn.size += len(data)
        self._size += len(data)
        while turns and (self._size > KEPT_BYTES_MAX or next(iter(turns.values())).taken_at < now - KEPT_S):
            self._size -= turns.popitem(last=False)[1].size

    def recall(self, recall: tree.Recall, node_ranks: bytes) -> list[tree.Answers | tree.Lacking]:
        """Each rank answers turns in order. So once all have answered one, no more of an earlier one can come."""
        if recall.attempt != self._attempt:
            return []
        everyone, first, size = bits.unpack(node_ranks), recall.first, 0
        whole = (number for number, it in self._turns.items() if number >= recall.first and not everyone & ~it.ranks)
        if first not in self._turns or everyone & ~self._turns[first].ranks:
            first = next(whole, first)
        messages: list[tree.Answers | tree.Lacking] = []
        if first > recall.first:
            messages.append(tree.Lacking(recall.attempt, recall.first, first))
        for number in range(first, first + recall.count):
            turn = self._turns.get(number)
            if not turn or size > _RECALLED_BYTES_MAX:
                break
            size += turn.size
            label = recall.gateway, recall.attempt, tree.TURN, (recall.number, number), (recall.number, number)
            messages += [tree.Answers(*label, ranks, [memoryview(data)], mark) for mark, ranks, data in turn.parts]
        return messages

"""Cuts a boundary's answers by batch when they are large, so that the oldest go first.

A long step's answers come all at once, and take a busy link much of a step. As one message, each hop would wait for
the last byte before it passed on the first, and the queries that had waited longest would wait for all the others.
"""

from __future__ import annotations

from msgspec.structs import replace

from livesteer.frames.board import BATCHES, Board
from livesteer.views import batch as batches
from livesteer.wire import tree

_PORTION_BYTES = 256 << 10
WHOLE_BYTES_MAX = 4 * _PORTION_BYTES


def in_portions(messages: list[tree.Answers], board: Board) -> list[tree.Answers]:
    """Each message has one buffer from `join`. Gateways take turns, and persistent questions go last."""
    if all([len(it.records[0]) <= WHOLE_BYTES_MAX for it in messages]):
        return messages
    turns: list[tuple[int, float, tree.Answers]] = []
    for message in messages:
        portions, step = _cut(message, board), message.mark.step if message.mark else 0
        turns += [(step, at / len(portions) + (it.serial != tree.BOUNDARY), it) for at, it in enumerate(portions)]
    return [it for *_, it in sorted(turns, key=lambda turn: turn[:2])]


def _cut(message: tree.Answers, board: Board) -> list[tree.Answers]:
    (first, last), records = message.answered, message.records[0]
    if len(records) <= _PORTION_BYTES or not 0 < last - first < BATCHES or message.asked != message.answered:
        return [message]
    if message.serial != tree.BOUNDARY:
        return [message]
    asked = [batches.numbers(board.questions(message.gateway, it, it)[2]) for it in range(first, last + 1)]
    numbers = [number for batch in asked for number in batch]
    if not all(asked) or numbers != sorted(numbers):  # the board has moved on
        return [message]
    portions, start = [], 0
    for number, end in enumerate(batches.offsets(records, [batch[0] for batch in asked[1:]]), first):
        if min(end - start, len(records) - end) >= _PORTION_BYTES:
            portions.append(_portion(message, (first, number), records[start:end]))
            first, start = number + 1, end
    return [*portions, _portion(message, (first, last), records[start:])]


def _portion(message: tree.Answers, span: tuple[int, int], records: memoryview) -> tree.Answers:
    return replace(message, asked=span, answered=span, records=[records])

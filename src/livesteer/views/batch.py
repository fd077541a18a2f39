"""Batches of questions, and their answers, as bytes that pass through the tree without being opened.

    gateway   questions = pack(...) + pack(...) + ...
    rank      answer(questions, pieces_of)           or an agent, from its node's frames
    agent     join([each rank's answers])
    station   merge([each node's answers], questions)
    gateway   finish(spec, path, plan, split([each station's answers]).get(number), whole)

Questions and the records of answers each begin with their length, so batches of either can be concatenated. A number
must name one question within all that is joined, merged or split together. Every function takes any bytes-like object.

There is a record for each question whose object is present, even if it says nothing more. So a question with no
record has an object that nobody here holds. Areas add up across records, and of costs the greatest is kept.

A view may ask for another round by returning `Again`. That round may be answered at a later step: it carries all
that it needs, checks that its guesses still hold, and the reply is made from the last round alone.
"""

from __future__ import annotations

import logging
import struct
from collections.abc import Callable, Iterator, Sequence
from time import perf_counter
from typing import Any

from msgspec import Raw, Struct

from livesteer.model.errors import BadRequest
from livesteer.model.pieces import Pieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.view import VIEW_ERRORS, Abort, Again, Plan, blame, load_view
from livesteer.wire import codec

__all__ = ["Abort", "Answer", "answer", "finish", "join", "keys", "merge", "numbers", "pack", "record", "split"]

PARTIAL_BYTES_MAX = 24 << 20

Buffer = bytes | bytearray | memoryview
_QUESTION = struct.Struct("<IqHH")  # length, number, and the lengths of the key and the path
_RECORD = struct.Struct("<IqqfB")  # length, number, area, cost, and what follows
_NOTHING, _ERROR, _PARTIAL = range(3)
logger = logging.getLogger(__name__)


class Answer(Struct, gc=False):
    """All that has come for one question. `partials` refer to the buffers that were split; `size` is their bytes."""

    area: int
    error: str
    cost_s: float
    size: int
    partials: list[memoryview]

    def add(self, other: Answer) -> None:
        """Take in what has come for the same question from elsewhere."""
        self.area, self.error = self.area + other.area, self.error or other.error
        self.cost_s, self.size = max(self.cost_s, other.cost_s), self.size + other.size
        self.partials += other.partials


def pack(number: int, key: str, path: str, plan: Plan) -> bytes:
    """One question: about the object with this key, for the view at this import path. `number` fits in an int64."""
    key_bytes, path_bytes, args = key.encode(), path.encode(), codec.encode(plan.args)
    size = _QUESTION.size + len(key_bytes) + len(path_bytes) + len(args)
    return b"".join((_QUESTION.pack(size, number, len(key_bytes), len(path_bytes)), key_bytes, path_bytes, args))


def numbers(questions: Buffer) -> list[int]:
    return [number for number, *_ in _questions(questions)]


def keys(questions: Buffer) -> set[str]:
    return {key for _, key, *_ in _questions(questions)}


def answer(questions: Buffer, pieces_of: Callable[[str], Pieces | None]) -> bytes:
    """Answer every question. `pieces_of` is called once for each key, and gives None if the object isn't here.

    Whatever a view or `pieces_of` raises becomes that question's error, unless it is an `Abort`.
    """
    records: list[bytes] = []
    known: dict[str, Pieces | None] = {}
    for number, key, path, args in _questions(questions):
        began = perf_counter()
        try:
            if key not in known:
                known[key] = pieces_of(key)
            if (pieces := known[key]) is not None:
                partial, area = load_view(path).answer(pieces, codec.decode(args))
                records.append(record(number, partial, area, cost_s=perf_counter() - began))
        except Abort:
            raise
        except VIEW_ERRORS as error:
            logger.debug("a view raised", exc_info=True)
            records.append(record(number, None, error=blame("the view raised", error), cost_s=perf_counter() - began))
    return b"".join(records)


def record(number: int, partial: Any, area: int = 0, error: str = "", cost_s: float = 0.0) -> bytes:
    """One record. A partial answer of None says only that the object is here."""
    if error:
        return _record(number, 0, cost_s, _ERROR, error.encode(errors="replace"))
    if partial is None:
        return _record(number, area, cost_s, _NOTHING, b"")
    data = partial if type(partial) is Raw else codec.encode(partial)
    if len(data) > PARTIAL_BYTES_MAX:
        problem = f"the view's answer of {len(data)} bytes is over the limit of {PARTIAL_BYTES_MAX}"
        return record(number, None, error=problem, cost_s=cost_s)
    return _record(number, area, cost_s, _PARTIAL, data)


def join(answers: Sequence[Buffer]) -> bytes:
    """The answers of several ranks as one buffer, which does not refer to theirs."""
    return b"".join([piece for number, found in split(answers).items() for piece in _records(number, found)])


def merge(answers: Sequence[Buffer], questions: Buffer) -> bytes:
    """As `join`, and the partial answers of a simulation's own views are combined by their `merge`."""
    found, records = split(answers), []
    for number, _, path, args in _questions(questions):
        it = found.get(number)
        if it is None or it.error or len(it.partials) < 2:
            continue
        try:
            if not (view := load_view(path)).in_ranks:
                partial = view.merge(list(map(codec.decode, it.partials)), codec.decode(args))
                records.append(record(number, partial, it.area, cost_s=it.cost_s))
                del found[number]
        except VIEW_ERRORS as error:
            it.error = blame("the view raised while merging", error)
    return b"".join(records + [piece for number, it in found.items() for piece in _records(number, it)])


def split(answers: Sequence[Buffer]) -> dict[int, Answer]:
    """What has come for each question, by number. Nothing is copied, so the buffers must not change afterwards."""
    found: dict[int, Answer] = {}
    for data in map(memoryview, answers):
        at = 0
        while at < len(data):
            size, number, area, cost_s, kind = _RECORD.unpack_from(data, at)
            body, at = data[at + _RECORD.size : at + size], at + max(size, _RECORD.size)
            error = str(body, "utf-8") if kind == _ERROR else ""
            it = Answer(area, error, cost_s, len(body), [body] if kind == _PARTIAL else [])
            if found.setdefault(number, it) is not it:
                found[number].add(it)
    return found


def finish(spec: ObjectSpec, path: str, plan: Plan, answer: Answer | None, whole: bool) -> dict[str, Any] | Again:
    """The reply's result, or the plan of another round. Raises a node's error as BadRequest, or the view's own."""
    if answer and answer.error:
        raise BadRequest(answer.error)
    partials = list(map(codec.decode, answer.partials)) if answer else []
    result = load_view(path).finish(spec, partials, plan.args, whole)
    if not isinstance(result, dict | Again):
        raise BadRequest(f"the view's finish must return a dict with 'value', not {type(result).__name__}")
    return result


def _questions(questions: Buffer) -> Iterator[tuple[int, str, str, memoryview]]:
    data, at = memoryview(questions), 0
    while at < len(data):
        size, number, key_size, path_size = _QUESTION.unpack_from(data, at)
        body, at = data[at + _QUESTION.size : at + size], at + max(size, _QUESTION.size)
        end = key_size + path_size
        yield number, str(body[:key_size], "utf-8"), str(body[key_size:end], "utf-8"), body[end:]


def _record(number: int, area: int, cost_s: float, kind: int, body: Any) -> bytes:
    return b"".join((_RECORD.pack(_RECORD.size + len(body), number, area, cost_s, kind), body))


def _records(number: int, found: Answer) -> list[bytes]:
    if found.error or not found.partials:
        return [record(number, None, found.area, found.error, found.cost_s)]
    return [_record(number, 0 if n else found.area, found.cost_s, _PARTIAL, it) for n, it in enumerate(found.partials)]

"""Batches of questions, and their answers, as bytes that pass through the tree without being opened.

    gateway   questions = pack(...) + pack(...) + ...
    rank      answer_staged(...)                     or an agent, by answer(questions, pieces_of) from its frames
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
import threading
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import accumulate
from typing import Any, overload

from msgspec import Raw, Struct

from livesteer import _native
from livesteer.model import cover, outlines
from livesteer.model.errors import BadRequest
from livesteer.model.pieces import Pieces
from livesteer.model.spec import ObjectSpec
from livesteer.model.stacks import quietly
from livesteer.model.view import VIEW_ERRORS, Abort, Again, Plan, Result, blame, load_view, node_error
from livesteer.views.common import PartsView
from livesteer.views.formats import ERROR, IN_PYTHON, NOTHING, PARTS, QUESTION, RECORD, VALUE, Buffer, samples_of
from livesteer.wire import codec

PARTIAL_BYTES_MAX = 24 << 20  # of one node's answer to one question
QUERY_BYTES_MAX = 40 << 20  # of the answers to one query, which is what a gateway lets one connection hold
BATCH_BYTES_MAX = 63 << 20  # of one node's answers to a batch, which must fit in a message

PiecesOf = Callable[[str], Pieces | None]
Pause = Callable[[], None] | None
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
        self.area, self.error, self.size = self.area + other.area, self.error or other.error, self.size + other.size
        self.partials += other.partials
        if other.cost_s > self.cost_s:
            self.cost_s = other.cost_s


def pack(number: int, key: str, path: str, plan: Plan) -> bytes:
    """One question: about the object with this key, for the view at this import path. `number` fits in an int64."""
    kernel, name = _kernel_of(path), key.encode()
    rest = name + (codec.encode((path, plan.args)) if kernel == IN_PYTHON else plan.args["question"])
    return QUESTION.pack(QUESTION.size + len(rest), number, len(name), kernel) + rest


@cache
def _kernel_of(path: str) -> int:
    return view.kernel if isinstance(view := load_view(path), PartsView) else IN_PYTHON


def numbers(questions: Buffer) -> list[int]:
    return [number for number, *_ in _questions(questions)]


def samplings(questions: Buffer, samples_max: int) -> list[bytes]:
    """The probes, lines and windows that have no more samples than that."""
    return [
        b"".join((QUESTION.pack(QUESTION.size + len(key) + len(body), number, len(key), kernel), key, body))
        for number, key, kernel, body in _questions(questions)
        if 0 < samples_of(kernel, body) <= samples_max
    ]


@overload
def answer(
    questions: Buffer, pieces_of: PiecesOf, into: None = None, pause: Pause = None, bytes_max: int = 0
) -> bytes: ...
@overload
def answer(questions: Buffer, pieces_of: PiecesOf, into: memoryview) -> bytes | int: ...
def answer(
    questions: Buffer,
    pieces_of: PiecesOf,
    into: memoryview | None = None,
    pause: Pause = None,
    bytes_max: int = BATCH_BYTES_MAX,
) -> bytes | int:
    """Answer every question. `pieces_of` is called once for each key, and gives None if the object isn't here.

    Whatever a view or `pieces_of` raises becomes that question's error, unless it is an `Abort`. The caller's
    floating-point traps and flags are set aside meanwhile. If the answers fit in `into` they are written there, and
    only their size is returned. An answer that would take them past `bytes_max` becomes an error too.

    About every millisecond the kernels let other threads run, and call `pause`, which may raise `Abort`.
    """
    return _native.answer(questions, pieces_of, _in_python, _failed, pause, PARTIAL_BYTES_MAX, bytes_max, into)


def answer_staged(
    board: Any, outbox: Any, asked: list[Any], mark: tuple[int, float, int, int], pieces_of: PiecesOf
) -> float:
    """As `answer`, for a rank at a boundary. For each gateway's first and last batch, it leaves a label in the outbox.

    A fourth item of `asked` gives the questions, in place of the board.
    `mark` is the labels' step, time, index and ordinal. `pieces_of` is called once for each key in all the batches.
    Returns the part of its time that grows with the number of questions.
    """
    return _native.answer_staged(
        board.staging,
        outbox,
        outbox.memory,
        asked,
        mark,
        pieces_of,
        _in_python,
        _failed,
        PARTIAL_BYTES_MAX,
        BATCH_BYTES_MAX,
    )


def record(number: int, partial: Any, area: int = 0, error: str = "", cost_s: float = 0.0) -> bytes:
    """One record. A partial answer of None says only that the object is here."""
    body = b"" if error or partial is None else _encoded(partial)
    if len(body) > PARTIAL_BYTES_MAX:
        error = f"the view's answer of {len(body)} bytes is over the limit of {PARTIAL_BYTES_MAX}"
    if error:
        return _record(number, 0, cost_s, ERROR, error.encode(errors="replace"))
    return _record(number, area, cost_s, VALUE if len(body) else NOTHING, body)


def join(answers: Sequence[Buffer]) -> bytes:
    """The answers of several ranks as one buffer, which does not refer to theirs."""
    return _native.join(answers)


def fit(answers: Sequence[Buffer]) -> Sequence[Buffer]:
    """The same answers, but with errors in place of the largest if all would not go in one message."""
    if (excess := sum(map(len, answers)) - BATCH_BYTES_MAX) <= 0:
        return answers
    records, sizes, errors = [it for some in answers for it in _records(some)], Counter[int](), {}
    for (size, number, *_), _ in records:
        sizes[number] += size
    for number, size in sizes.most_common():
        if excess > 0:
            errors[number], excess = record(number, None, error=too_large(size, BATCH_BYTES_MAX)), excess - size
    return [*errors.values(), *(data for head, data in records if head[1] not in errors)]


def too_large(size: int, limit: int) -> str:
    return f"the answers would take {size} bytes, over the limit of {limit} ({limit >> 20} MiB); ask for less at once"


def is_crowded_out(answer: Answer) -> bool:
    """Whether it is an error because the answers to all of its batch would not go in one message."""
    return f"over the limit of {BATCH_BYTES_MAX}" in answer.error


def condense(path: str, plan: Plan, answer: Answer) -> None:
    """Make what has come so far as small as its view's `merge` can. Raises whatever that does."""
    if len(answer.partials) > 1 and not isinstance(view := load_view(path), PartsView):
        merged = codec.encode(view.merge(list(map(codec.decode, answer.partials)), plan.args))
        answer.partials, answer.size = [memoryview(merged)], len(merged)


def offsets(joined: Buffer, numbers: Sequence[int]) -> list[int]:
    """Where the records from each of these numbers on begin, in what `join` made. It sorts them by number."""
    heads = [head for head, _ in _records(joined)]
    starts, found = [0, *accumulate(head[0] for head in heads)], [head[1] for head in heads]
    return [starts[bisect_left(found, number)] for number in numbers]


def merge(answers: Sequence[Buffer], questions: Buffer) -> bytes:
    """As `join`, and partial answers that only their view understands are combined by its `merge`."""
    joined = _native.join(answers)
    asked = [(number, body) for number, _, kernel, body in _questions(questions) if kernel == IN_PYTHON]
    found, merged = split([joined]) if asked else {}, {}
    for number, body in asked:
        if (it := found.get(number)) and len(it.partials) > 1:
            try:
                path, args = codec.decode(body)
                partial = load_view(path).merge(list(map(codec.decode, it.partials)), args)
                merged[number] = record(number, partial, it.area, cost_s=it.cost_s)
            except VIEW_ERRORS as error:
                merged[number] = record(number, None, error=blame("the view raised while merging", error))
    if not merged:
        return joined
    return b"".join([*merged.values(), *(it for head, it in _records(joined) if head[1] not in merged)])


def split(answers: Sequence[Buffer]) -> dict[int, Answer]:
    """What has come for each question, by number. Nothing is copied, so the buffers must not change afterwards."""
    return _native.split(answers, Answer)


def finish(
    spec: ObjectSpec, path: str, plan: Plan, answer: Answer | None, whole: bool, silent: int | None = None
) -> Result:
    """The reply's result, or the plan of another round. Raises a node's error, or the view's own.

    If the answer isn't whole, `silent` is the cover of the nodes that are missing from it, or None if that is unknown.
    """
    if answer and answer.error:
        raise node_error(answer.error)
    view, partials = load_view(path), answer.partials if answer else []
    if not isinstance(view, PartsView):
        partials = list(map(codec.decode, partials))
    elif view.needs_tiling and answer and plan.needed is not None and answer.area > plan.needed:
        outlines.refuse_overlap(spec)
    result = view.conclude(spec, partials, plan.args, 0 if whole else cover.ALL if silent is None else silent, whole)
    if not isinstance(result, (dict, Again)):
        raise BadRequest(f"the view's finish must return a dict with 'value', not {type(result).__name__}")
    return result


def _in_python(pieces: Pieces, body: bytes) -> tuple[int, int, Any]:
    path, args = codec.decode(body)
    view = load_view(path)
    partial, area = quietly(view.answer, pieces, args)
    if partial is None:
        return NOTHING, area, b""
    return (PARTS, area, partial) if isinstance(view, PartsView) else (VALUE, area, _encoded(partial))


def _failed(error: BaseException) -> tuple[int, int, bytes]:
    interrupted = isinstance(error, KeyboardInterrupt) and threading.current_thread() is threading.main_thread()
    if interrupted or isinstance(error, Abort):
        raise error
    logger.debug("a view raised", exc_info=error)
    text = str(error)[:500] if isinstance(error, BadRequest) else ""
    return ERROR, 0, (text or blame("the view raised", error)).encode(errors="replace")


def _encoded(partial: Any) -> Any:
    return partial if type(partial) is Raw else codec.encode(partial)


def _questions(questions: Buffer) -> Iterator[tuple[int, memoryview, int, memoryview]]:
    """Each one's number, key, kernel and body."""
    data, at = memoryview(questions), 0
    while at < len(data):
        size, number, key_size, kernel = QUESTION.unpack_from(data, at)
        rest, at = data[at + QUESTION.size : at + size], at + max(size, QUESTION.size)
        yield number, rest[:key_size], kernel, rest[key_size:]


def _records(answers: Buffer) -> Iterator[tuple[tuple[Any, ...], memoryview]]:
    """Each one's head, and all its bytes."""
    data, at = memoryview(answers), 0
    while at < len(data):
        head = RECORD.unpack_from(data, at)
        yield head, data[at : at + head[0]]
        at += max(head[0], RECORD.size)


def _record(number: int, area: int, cost_s: float, holds: int, body: Any) -> bytes:
    return b"".join((RECORD.pack(RECORD.size + len(body), number, area, cost_s, holds), body))

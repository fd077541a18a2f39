"""The part of a rank's file that holds its newest receipts, for its agent to read.

Gateways let no more entries be unsaved than a ring holds, so a receipt is overwritten only after the log has it.
"""

from __future__ import annotations

import math
import struct

from livesteer.frames.fence import fence
from livesteer.model.entries import BACKLOG_MAX, FATES, Cause
from livesteer.model.shortfall import Shortfall, Tally
from livesteer.wire import codec
from livesteer.wire.receipts import Receipt

KEPT = (BACKLOG_MAX, 2048)  # by series
# Number, index, hash, step, time, pieces, two ranks that raised or -1, flags, cause, its text's length and place,
# cost, part, ranks in all, undone, and what it reached.
_ROW = struct.Struct("<qqqqdiiiBBHIdHI?xI")
_REST = struct.Struct("<" + _ROW.format[2:])  # after the number
_NUMBER_BYTES = 8
_DECIDED, _CLOSING, _REVISES, _FATE = 0x80, 0x40, 0x10, 0x0F
_TEXTS_BYTES, _ERROR_BYTES_MAX, _COUNTS_BYTES = 256 << 10, 320, 16
_STARTS = (_COUNTS_BYTES, _COUNTS_BYTES + KEPT[0] * _ROW.size)
_TEXTS_AT = _STARTS[1] + KEPT[1] * _ROW.size
_NUMBERS = {fate: number for number, fate in enumerate(FATES)}
_CAUSES = (None, *Cause)
_UNTROUBLED = (-1, -1, 0, 0, 0)
_Facts = tuple[bytes, tuple[str, ...] | None, Shortfall | None, tuple[float, ...], int, tuple[Tally, ...]]
_decode_text = codec.decoder(_Facts).decode
BYTES = _TEXTS_AT + _TEXTS_BYTES


class ReceiptRings:
    def __init__(self, memory: memoryview) -> None:
        self.newest = memory[:_COUNTS_BYTES].cast("q")  # by series
        self._memory, self._words = memory, memory.cast("q")
        self._text_at = _TEXTS_AT

    def write(self, receipts: list[Receipt]) -> None:
        newest, words = self.newest.tolist(), self._words
        for it in receipts:
            at, time = _place(it.series, it.number), math.inf if it.time is None else it.time
            pieces = it.pieces and min(max(it.pieces, 0), 2**31 - 1)
            own, first, cause, length, text_at = _UNTROUBLED
            if it.raised or it.cause or it.error or it.shortfall or it.positions or it.tallies:
                (own, first), cause, (length, text_at) = _raised(it), _CAUSES.index(it.cause), self._write_text(it)
            row = it.index, it.hash, it.step, time, pieces, own, first, _flags(it), cause, length, text_at
            words[at // _NUMBER_BYTES] = 0
            fence()
            ending = it.cost_s, it.part, it.ranks_in_all, it.undone, it.reached
            _REST.pack_into(self._memory, at + _NUMBER_BYTES, *row, *ending)
            fence()
            words[at // _NUMBER_BYTES] = it.number
            newest[it.series] = it.number
        fence()
        self.newest[1], self.newest[0] = newest[1], newest[0]  # whoever finds a schedule also finds its action

    def _write_text(self, it: Receipt) -> tuple[int, int]:
        """Its label comes first, so a text that has been overwritten is never taken for this one."""
        if not (it.error or it.shortfall or it.positions or it.tallies):
            return 0, 0
        error = it.error.encode(errors="replace")[:_ERROR_BYTES_MAX]
        facts = error, it.changed, it.shortfall, it.positions, it.dealt, it.tallies
        text = f"{it.series}.{it.number} ".encode() + codec.encode(facts)
        at = self._text_at if self._text_at + len(text) <= BYTES else _TEXTS_AT
        self._text_at = at + len(text)
        self._memory[at : self._text_at] = text
        return len(text), at

    def read(self, series: int, number: int) -> Receipt | None:
        """None if it is not there."""
        row = self._steady(_place(series, number), _ROW.size)
        found, index, digest, step, time, pieces, own, first, flags, cause, length, text_at, *ending = _ROW.unpack(row)
        if found != number:
            return None
        time, fate = None if time == math.inf else time, FATES[flags & _FATE]
        receipt = Receipt(series, number, index, digest, step, time, fate, flags >= _DECIDED, pieces)
        receipt.cause = _CAUSES[cause]
        receipt.cost_s, receipt.part, receipt.ranks_in_all, receipt.undone, receipt.reached = ending
        receipt.raised = tuple(sorted({own, first} - {-1}))
        receipt.closing, receipt.revises = bool(flags & _CLOSING), bool(flags & _REVISES)
        if length and (text := self._steady(text_at, length)).startswith(label := f"{series}.{number} ".encode()):
            facts = _decode_text(text[len(label) :])
            error, receipt.changed, receipt.shortfall, receipt.positions, receipt.dealt, receipt.tallies = facts
            receipt.error = error.decode(errors="ignore")
        return receipt

    def _steady(self, at: int, size: int) -> bytes:
        """Bytes that did not change while they were read. The rank writes each place only now and then."""
        before = None
        while (data := self._memory[at : at + size].tobytes()) != before:
            before = data
            fence()
        return data


def end_with(error: str, words: str) -> str:
    """The error is cut short, if a receipt would otherwise have no room for the words."""
    room = max(_ERROR_BYTES_MAX - len(words.encode()), 0)
    return error.encode(errors="replace")[:room].decode(errors="ignore") + words if error and words else error


def _place(series: int, number: int) -> int:
    return _STARTS[series] + number % KEPT[series] * _ROW.size


def _raised(it: Receipt) -> tuple[int, int]:
    """This rank if it raised, and the first that did. So an outcome names the first even if that rank is not heard."""
    return (it.raised[0], it.raised[-1]) if it.raised else (-1, -1)


def _flags(it: Receipt) -> int:
    return _NUMBERS[it.fate] | _DECIDED * it.decided | _CLOSING * it.closing | _REVISES * it.revises

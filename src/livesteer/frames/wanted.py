"""Which fields have been read on a node lately. The agent says so, and ranks that must save leave the others out."""

from __future__ import annotations

from functools import lru_cache
from time import monotonic
from zlib import crc32

from livesteer.frames import mailbox
from livesteer.model.spec import name_in

WANTED_S = 600.0


class LeftOut(BaseException):
    """The frame lacks a field that nobody had wanted. It is wanted now, so a later frame will have it.

    It passes through the simulation's own views, and one that catches Exception must not answer without the field.
    """

    def __init__(self, key: str, field: str) -> None:
        super().__init__(f"{name_in(key)}[{field!r}]")


class Wanted:
    """Fields that share a word are wanted together, which costs only time."""

    def __init__(self, box: mailbox.Mailbox) -> None:
        self._until = box.floats[mailbox.WANTED_UNTIL]

    def note(self, key: str, field: str) -> None:
        self._until[_word(key, field)] = monotonic() + WANTED_S

    def holds(self, key: str, field: str) -> bool:
        return self._until[_word(key, field)] > monotonic()


@lru_cache(4096)
def _word(key: str, field: str) -> int:
    return crc32(f"{key} {field}".encode()) % (mailbox.WANTED_UNTIL.stop - mailbox.WANTED_UNTIL.start)

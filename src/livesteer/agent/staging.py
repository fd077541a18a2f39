"""Keeps the mailbox supplied with the entries that this node's ranks don't hold yet."""

from __future__ import annotations

from collections import deque

from livesteer.frames import mailbox
from livesteer.frames.mailbox import Mailbox
from livesteer.model.entries import BACKLOG_MAX, Blob, Entry
from livesteer.wire.blobs import blobs_in

_AHEAD_BYTES_MAX = mailbox.STAGE_BYTES // 4
_RESTART_BYTES = 1 << 20


class Stager:
    """`uploads` has, by index, the large arrays of every entry that is staged, and of those held but not applied."""

    def __init__(self, box: Mailbox) -> None:
        self.uploads: dict[int, list[Blob]] = {}
        self._box = box
        self._staged: deque[Entry] = deque()  # It begins with the first entry that some rank lacks.
        self._bytes = 0
        self.last = 0
        box.restart()

    @property
    def has_room(self) -> bool:
        return self._bytes < _AHEAD_BYTES_MAX and len(self._staged) < BACKLOG_MAX

    def forget(self) -> None:
        """Start again from what the ranks hold."""
        self._staged.clear()
        self.last = self._bytes = 0

    def follow(self, have: int, applied: int) -> None:
        """All ranks hold up to `have`. A relay can put that ahead of the mailbox, and a new attempt behind it."""
        if not self.last - len(self._staged) <= have <= self.last:
            self._staged.clear()
            self.last = have
            self._bytes = 0
            self._box.restart()
        while self._staged and self._staged[0].index <= have:
            self._bytes -= len(self._staged.popleft().body)
        if self.uploads:
            done = min(have, applied)
            self.uploads = {index: it for index, it in self.uploads.items() if done < index <= self.last}

    def stage(self, entries: list[Entry]) -> bool:
        """False if shared memory is full."""
        entries = [entry for entry in entries if entry.index > self.last]
        if not entries or entries[0].index != self.last + 1:
            return True
        box = self._box
        spent = box.ints[mailbox.END] > _RESTART_BYTES and not self._staged
        if spent or not box.append(entries):
            box.restart()
            if not box.append([*self._staged, *entries]):
                self.forget()
                return False
        self._staged.extend(entries)
        self.uploads |= dict(blobs_in(entries))
        self._bytes += sum(len(entry.body) for entry in entries)
        self.last = entries[-1].index
        return True

"""Arrays that are too large for an entry. A rank holds an entry only once it holds its arrays."""

from __future__ import annotations

from collections.abc import Callable, Container
from contextlib import ExitStack

import numpy as np

from livesteer.frames.room import FOR_REQUESTS, NoRoom, room_for
from livesteer.model.entries import Blob, Entry
from livesteer.rank.collectives.comm import Communicator
from livesteer.rank.log.array_relay import ArrayRelay
from livesteer.rank.log.ledger import decode_command, may_have_blobs
from livesteer.tracks.spill import Spill


class Payloads:
    """`read` gives rank 0 an array of a script. `skipped` are entries that will not run, and so need none."""

    __slots__ = ("__dict__", "skipped")  # native/trials.c uses this in place.

    def __init__(self, spill: Spill | None, comm: Communicator, read: Callable[[Blob], bytes]) -> None:
        self.skipped: frozenset[int] = frozenset()
        self.added: Container[int] = ()  # Rank 0 has these entries' arrays too, since they run out of turn.
        self._spill, self._comm, self._read = spill, comm, read
        self._mapped: dict[int, list[np.ndarray]] = {}  # by entry
        self._scheduled: dict[int, list[np.ndarray]] = {}  # for actions that have yet to run, by entry
        self._scripted = 0
        self._relay = ArrayRelay(spill, comm)

    def expect_script(self, last: int) -> None:
        """Rank 0 has the arrays of the entries up to `last`, as when a run resumes, replays or ends.

        Each is broadcast only as its command applies, so that no rank ever holds more than one command's.
        """
        self._mapped, self._scripted = {}, last

    def with_room(self, entries: list[Entry]) -> list[Entry]:
        """The entries before the first whose arrays some node has no memory to take by broadcast. Collective."""
        for place, entry in enumerate(entries):
            blobs = decode_command(entry.body).uploads if may_have_blobs(entry.body) else []
            if blobs and not self._has_room(sum([it.nbytes for it in blobs]) + max([it.nbytes for it in blobs])):
                return entries[:place]
        return entries

    def _has_room(self, size: int) -> bool:
        """Each rank keeps its claim until all have voted, so that a node's ranks count each other's."""
        has_room = np.ones(1)
        with ExitStack() as claims:
            try:
                if self._spill:
                    claims.enter_context(room_for(self._spill.memory, size, FOR_REQUESTS))
            except OSError as error:
                has_room[0] = not isinstance(error, NoRoom)
            self._comm.minimum(has_room)
        return bool(has_room[0])

    def hold(self, index: int, blobs: list[Blob]) -> bool:
        """Map the files that the agent has staged. A mapping outlives its file and the agent, and copies on write."""
        if not blobs or index <= self._scripted or index in self.skipped or index in self.added:
            return True
        if not (spill := self._spill):
            return False
        try:
            paths = (spill.find(f"blob-{blob.digest}") for blob in blobs)
            self._mapped[index] = self._relay.mapped(blobs) or [np.memmap(it, np.uint8, "c") for it in paths]
        except (OSError, ValueError):
            return False
        return True

    def pass_on(self, ballots_apart_s: float, entry: Entry, holder: int, ballots: int) -> bool:
        """Collective, for an entry that some rank has lacked for so many more ballots. True if a slice has gone."""
        if not may_have_blobs(entry.body):
            return False
        blobs, own = decode_command(entry.body).uploads, self._mapped.get(entry.index, [])
        return self._relay.pass_on(blobs, own, holder, ballots * ballots_apart_s, ballots_apart_s)

    def set_aside(self, index: int, blobs: list[Blob], waiting: Container[int]) -> None:
        """Keep a schedule's arrays for its action, and drop those of the schedules that are not `waiting`.

        A script's arrays stay with rank 0 until they are taken.
        """
        if blobs and index > self._scripted:
            self._scheduled[index] = self.take(index, blobs)
        self._scheduled = {own: arrays for own, arrays in self._scheduled.items() if own in waiting}

    def take(self, index: int, blobs: list[Blob]) -> list[np.ndarray]:
        """An entry's arrays, which the solver may keep and write to. Collective, for an entry of a script."""
        if index in self._scheduled:
            return self._scheduled.pop(index)
        mapped, comm, arrays = self._mapped.pop(index, []), self._comm, []
        self._relay.note_applied(blobs)
        for place, blob in enumerate(blobs):
            if index <= self._scripted or index in self.added:
                data = np.asarray(bytearray(comm.broadcast(self._read(blob) if comm.rank == 0 else None, 0)))
            else:
                data = np.asarray(mapped[place])
            arrays.append(data.view(blob.dtype).reshape(blob.shape))
        return arrays

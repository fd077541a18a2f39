"""A rank's side of its node's board and of its own outbox. Until shared memory has room for them, it has neither."""

from __future__ import annotations

import contextlib
import logging
from math import inf
from pathlib import Path
from time import monotonic

from livesteer._native import arrive
from livesteer.frames import persistent
from livesteer.frames.board import CATALOGUE, LISTENER, PERSISTENT, PERSISTENT_UNTIL, PLACES, ROOMY, Board
from livesteer.frames.folder import other_release
from livesteer.frames.late_bell import LateBell
from livesteer.frames.outbox import PLACE, Outbox
from livesteer.frames.room import SharedLooks
from livesteer.frames.writer import FrameWriter
from livesteer.model.catalogue import Catalogue
from livesteer.model.release import refusal
from livesteer.rank.persistent import PersistentQuestions
from livesteer.wire import codec

_UNSEEN_S = 10.0
_SHARE = "Start one, and let it share %s with the ranks"
logger = logging.getLogger(__name__)


class Node:
    def __init__(self, writer: FrameWriter, attempt: int, rank: int, size: int, gateways: int) -> None:
        """Raises OSError if shared memory is full."""
        self._folder, self._attempt, self._rank, self._size = writer.folder, attempt, rank, size
        self._writer, self._gateways, self._catalogue = writer, gateways, Catalogue()
        self._catalogues, self._late_bell = 0, LateBell(self._folder.path)
        self.persistent: PersistentQuestions | None = None
        self._persistent_word = 0
        self._open()

    def _open(self) -> None:
        board = Board(self._folder.path, self._attempt, self._gateways)
        self.board, self.outbox = board, Outbox(self._folder.path, self._attempt, self._rank, create=True)
        self.ints = board.ints
        self._words = self.outbox.ints
        self._finished = board.finished
        self._looks = SharedLooks(board.ints[ROOMY:])
        self._warn_at = monotonic() + _UNSEEN_S
        self._folder.ring(newcomer=True)

    @property
    def folder(self) -> Path:
        return self._folder.path

    @property
    def attempt(self) -> int:
        return self._attempt

    def give_way(self, at_once: bool = False) -> None:
        with self._writer.pool:
            self._writer.pool.give_way(at_once, self._looks)

    def follow_agent(self) -> bool:
        """Call it a few times a second. True if the rank has moved to other files."""
        board = self.board
        self.give_way()
        if self._rank == 0 and not self.ints[PLACES] and monotonic() > self._warn_at:
            self._warn_at = inf
            theirs = other_release(self.folder, "agent")
            cure = refusal("Its agent", theirs, "the solver") if theirs else _SHARE % self.folder.parent
            logger.warning("no agent has found rank 0, so the run is not steered. %s", cure)
        self._writer.follow_agent(self._move)
        return self.board is not board

    def follow_persistent(self, now: float) -> None:
        word = self.ints[PERSISTENT] if self.board.floats[PERSISTENT_UNTIL] > now else 0
        if word != self._persistent_word:
            self._persistent_word = word
            sets = persistent.read(self._folder.path, self._attempt) if word else None
            self.persistent = PersistentQuestions(sets) if sets else None

    def _move(self) -> None:
        old_outbox = self.outbox
        self._open()
        old_outbox.close()
        self.show(self._catalogue)

    @property
    def speaks(self) -> bool:
        """Whether it is for this rank to write the ranks' state on the board."""
        return self._words[PLACE] <= 1

    def finish(self, boundary: int) -> None:
        """Say that this rank has left its news of a boundary. The last to do so wakes the agent."""
        place = self._words[PLACE]
        if place and not arrive(self._finished, self.ints[PLACES], place - 1, boundary):
            return
        if not (listener := self.ints[LISTENER]) or not self._late_bell.press(listener):
            self._folder.ring()

    def show(self, catalogue: Catalogue) -> bool:
        """False if there is no room for it."""
        path = self._folder.path / f"objects-{self._attempt}-{self._rank}"
        self._catalogue, draft = catalogue, path.with_name(f"draft-{path.name}")
        try:
            draft.write_bytes(codec.encode(catalogue))
            draft.replace(path)
        except OSError:
            with contextlib.suppress(OSError):
                draft.unlink()
            return False
        self._catalogues += 1
        self.ints[CATALOGUE] = self._catalogues * self._size + self._rank
        return True

    def close(self) -> None:
        self.outbox.close()
        self._late_bell.close()

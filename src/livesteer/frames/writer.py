"""A rank's file, as the rank writes it."""

from __future__ import annotations

import contextlib
import errno
import logging
import os
import tempfile
from collections.abc import Callable
from pathlib import Path

from livesteer._native import Kept
from livesteer.frames import control, mailbox
from livesteer.frames.control import APPLIED, FRAME_RING, Control
from livesteer.frames.fence import fence
from livesteer.frames.folder import AGENTS_SOCKET, NodeFolder
from livesteer.frames.late_bell import hand_over
from livesteer.frames.life import show_life
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.pool import Buffer, Pool

OFFERS = 3
_SUPERSEDED = (
    "rank %d is no longer steered: another job has taken the run over, as attempt %d. This job takes no more commands, "
    "and `checkpoint` will raise; end one of the two"
)
_HIDDEN = "rank %d can't use shared memory (%s), so clients won't see it until there is room"
logger = logging.getLogger(__name__)


class FrameWriter:
    """Raises OSError if the node's folder can't be used.

    If shared memory is full, the control block starts in private memory, with a mailbox that nobody writes to. An empty
    file tells the agent why, and each frame tries again. So `mailbox` may be replaced, once.

    `offers` are this rank's votes on its frames, to be combined by minimum and given to `prove`: its newest if that
    names nothing in place, its newest lasting one, and minus the last in which its tables changed.
    """

    def __init__(self, folder: Path, attempt: int, rank: int, size: int) -> None:
        self.folder = NodeFolder(folder)
        self.rank, self._attempt, self._warned = rank, attempt, False
        self.shared = False
        self.sharers = 1.0  # how many ranks take turns on this one's core, once an agent has said
        self._handed_to = (0, 0)  # an agent's socket
        self._path = folder / f"draft-{attempt}-{rank}"
        try:
            self.control = Control(None)
            self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
            show_life(self._fd)
            self._error = self._share()
            if self._error:
                with tempfile.TemporaryDirectory() as private:
                    self.mailbox = Mailbox(Path(private), attempt)
        except OSError:
            self._path.unlink(missing_ok=True)
            self.folder.leave()
            raise
        self.offers = memoryview(bytearray(8 * OFFERS)).cast("d")
        kept = self._kept = Kept(self.control.ints, self.control.ring, self.control.generations, self.offers)
        self.pool = Pool(self._fd, self.control, kept, folder)
        self.ints, self.floats = self.control.ints, self.control.floats
        self.prove, self.sit_out = kept.prove, kept.sit_out
        self._heads: list[Buffer | None] = [None] * FRAME_RING  # each row's header has a buffer of its own
        self.ints[control.SIZE] = size

    def appear(self, have: int, applied: int) -> None:
        """Let the agent find this rank."""
        self.ints[control.HAVE], self.ints[APPLIED] = have, applied
        if self._error:
            logger.warning(_HIDDEN, self.rank, os.strerror(self._error))
        self.folder.sign("ranks")
        self._name_file()

    def begin(self, serial: int) -> None:
        """Start a frame, which `publish` or `sit_out` must end."""
        if not self.shared:
            stand_in = self.mailbox
            if not self._share():
                stand_in.close()
                self._name_file()
        self._kept.begin(serial)

    def publish(
        self,
        serial: int,
        step: int,
        time: float,
        index: int,
        in_place: bool,
        revision: int,
        head: bytes,
        lasting: bool,
        ordinal: int,
    ) -> None:
        """Raises OSError."""
        at = self._kept.row_for(serial)
        if (buffer := self._heads[at]) is None or buffer.committed < len(head):
            buffer = self._enlarge(at, len(head))
        self._kept.finish(buffer, head, serial, step, time, index, in_place, revision, lasting, ordinal)
        if serial >= self.pool.trim_from:
            self.pool.trim()

    def announce(self, applied: int) -> bool:
        """Show how far commands have applied. False if this job is superseded, and must leave the agent alone."""
        fence()
        self.ints[APPLIED] = applied
        if not self.mailbox.superseded:
            return True
        if not self._warned:
            logger.warning(_SUPERSEDED, self.rank, self.mailbox.ints[mailbox.ATTEMPT])
        self._warned = True
        return False

    def follow_agent(self, move: Callable[[], None]) -> None:
        """Be found again if shared memory has been emptied, as systemd's RemoveIPC does at a logout.

        The agent makes the folder anew, and `move` the rank's other files. This one is too large to make again, and
        can't be given a name, so each agent is handed its descriptor. Whatever fails is tried at the next call.
        """
        if os.fstat(self._fd).st_nlink or self.mailbox.superseded:
            return
        with contextlib.suppress(OSError):
            found = (self.folder.path / AGENTS_SOCKET).stat()
            if (agent := (found.st_ino, found.st_ctime_ns)) != self._handed_to:
                if self.mailbox.removed:
                    self.folder.reopen()
                    move()
                    self.mailbox.reopen(self.folder.path)
                hand_over(self.folder.path, self._path.name, self._fd)
                self._handed_to = agent

    def close(self) -> None:
        """The file stays for as long as the folder does, so that any agent can serve its last frames."""
        if not self._path.name.startswith("rank-"):
            self._path.unlink(missing_ok=True)
        self.mailbox.close()
        os.close(self._fd)
        self.folder.leave()

    def _enlarge(self, at: int, size: int) -> Buffer:
        new = self.pool.take(size + size // 4)
        if old := self._heads[at]:
            self.pool.withdraw(old)
            self.pool.drop(old)
        self._heads[at] = new
        new.first = 1  # so that withdrawing it moves its generation
        return new

    def _share(self) -> int:
        """Move into shared memory. Returns 0, or the number of the error."""
        try:
            self.control.move_to(self._fd)
            self.mailbox = Mailbox(self.folder.path, self._attempt)
        except OSError as error:
            return error.errno or errno.ENOSPC
        self.shared = True
        return 0

    def _name_file(self) -> None:
        name = (
            f"rank-{self._attempt}-{self.rank}" if self.shared else f"absent-{self._attempt}-{self.rank}-{self._error}"
        )
        self._path = self._path.rename(self._path.with_name(name))
        self.folder.ring(newcomer=True)

"""A rank's file, as the rank writes it."""

from __future__ import annotations

import logging
import os
from collections import deque
from pathlib import Path

from livesteer.frames import control, mailbox
from livesteer.frames.control import Control, Head
from livesteer.frames.fence import fence
from livesteer.frames.folder import NodeFolder
from livesteer.frames.mailbox import Mailbox
from livesteer.frames.pool import Buffer, Pool
from livesteer.wire import codec

FRAMES_KEPT = 2
_SUPERSEDED = (
    "rank %d is no longer steered: another job has taken the run over, as attempt %d. This job takes no more commands, "
    "and its checkpoints can't be resumed once the other has applied any; end one of the two"
)
logger = logging.getLogger(__name__)


class FrameWriter:
    """Raises OSError if the node's shared memory can't be used."""

    def __init__(self, folder: Path, attempt: int, rank: int, size: int) -> None:
        self.folder = NodeFolder(folder)
        self._rank, self._warned = rank, False
        self._path = folder / f"rank-{attempt}-{rank}"
        self._kept: deque[list[Buffer]] = deque()
        draft = folder / f"draft-{attempt}-{rank}"
        try:
            self.mailbox = Mailbox(folder, attempt)
            self._fd = os.open(draft, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
            os.ftruncate(self._fd, control.ARENA_BYTES)
            os.posix_fallocate(self._fd, 0, control.CONTROL_BYTES)
            self.control = Control(self._fd)
            self.pool = Pool(self._fd, self.control)
        except OSError:
            draft.unlink(missing_ok=True)
            self.folder.leave()
            raise
        self.ints, self.floats = self.control.ints, self.control.floats
        self.ints[control.SIZE], self.ints[control.PID] = size, os.getpid()
        self._draft = draft

    def appear(self, have: int, applied: int) -> None:
        """Let the agent find this rank."""
        self.ints[control.HAVE], self.ints[control.APPLIED] = have, applied
        self._draft.rename(self._path)
        self.folder.ring(newcomer=True)

    def publish(self, serial: int, head: Head | None, buffers: list[Buffer]) -> bool:
        """Keep a frame, taking over one hold on each buffer. With no head, this rank sits the frame out."""
        if head is not None:
            try:
                buffer, ref = self.pool.store_bytes(codec.encode(head))
            except OSError:
                return self.publish(serial, None, buffers)
            buffers.append(buffer)
            frames, at = self.control.frames, serial % control.FRAME_RING * 5
            frames[at] = 0
            fence()
            frames[at + 1], frames[at + 2], frames[at + 3], frames[at + 4] = (
                ref.slot,
                ref.generation,
                ref.offset,
                ref.shape[0],
            )
            fence()
            frames[at] = serial
        fence()
        self.ints[control.NEWEST] = serial
        self._kept.append(buffers)
        if len(self._kept) > FRAMES_KEPT:
            for buffer in self._kept.popleft():
                self.pool.drop(buffer)
            self.pool.older = self._kept[0]
        self.pool.trim()
        return head is not None

    def announce(self, applied: int) -> bool:
        """Show how far commands have applied. False if this job is superseded, and must leave the agent alone."""
        fence()
        self.ints[control.APPLIED] = applied
        if not self.mailbox.superseded:
            return True
        if not self._warned:
            logger.warning(_SUPERSEDED, self._rank, self.mailbox.ints[mailbox.ATTEMPT])
        self._warned = True
        return False

    def close(self) -> None:
        """An agent that has the file mapped goes on serving its last frames. Lent arrays stay valid."""
        self._path.unlink(missing_ok=True)
        self.mailbox.close()
        os.close(self._fd)
        self.folder.leave()

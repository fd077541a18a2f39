"""One large array on its way into a node's shared memory, and on to other nodes.

A gateway checks the SHA-256 of what it sends, and then vouches for those bytes with their CRC-32C. A node checks only
that, at a fifteenth of the cost. Bytes that have arrived never change, so a transfer goes on from any other source
where it broke off, and they can be passed on at once. If the check fails, a new file is begun.
"""

from __future__ import annotations

import errno
import os
import socket
import threading
import time
from pathlib import Path

import google_crc32c
import numpy as np

from livesteer.agent.bulk.pacing import Pacer
from livesteer.frames.room import FOR_REQUESTS, room_for
from livesteer.model.entries import Blob
from livesteer.model.errors import Unavailable
from livesteer.tracks.spill import Spill
from livesteer.wire import blobs, bulk

_BLOCK_BYTES = 256 << 10  # stays in a core's cache from the socket to the file
_SENT_PER_SLICE = 4  # slices' worth of bytes that can be passed on in the time that it takes to receive one
_DAWDLE_S = 1.0
_NO_ROOM = errno.ENOSPC, errno.ENOMEM, errno.EDQUOT, errno.EACCES, errno.EROFS


class BlobFile:
    """One thread calls `receive`, and any number `serve`. `_grown` guards the file and the count of its bytes."""

    def __init__(self, blob: Blob, spill: Spill, pacer: Pacer) -> None:
        self.blob, self.size = blob, blobs.size_of(blob)
        self.have = 0
        self.whole = self.dropped = False
        self.trouble = ""  # why it has not come yet
        self.wanted_at = time.monotonic()
        self._spill, self._is_on_disk = spill, False
        self._name, self._draft_name = f"blob-{blob.digest}", f"blob-draft-{blob.digest}"
        self._pacer = pacer
        self._fd: int | None = None
        self._crc = self._files = 0
        self._grown, self._pacing = threading.Condition(), threading.Lock()

    @property
    def begun(self) -> bool:
        """Whether it has ever had a source, and so whether other nodes may depend on it."""
        return self._files > 0

    @property
    def removed(self) -> bool:
        """Whether its file has lost its name, as when shared memory is emptied, so that no rank can find it."""
        with self._grown:
            if self._is_on_disk:
                return self.whole and not (self._spill.memory / self._name).exists()
            return self._fd is not None and not os.fstat(self._fd).st_nlink

    def receive(self, stream: socket.socket) -> None:
        """Take the bytes from `have` on. Ranks can see the file once this has returned.

        If there is no room, the next try begins again in the other place: the node's disk, or its shared memory.
        """
        try:
            if self._is_on_disk:
                self._spill.prepare(self._name, self.size - self.have)
            with room_for(self._spill.memory, 0 if self._is_on_disk else self.size - self.have, FOR_REQUESTS):
                self._fill(stream)
        except OSError as error:
            if error.errno in _NO_ROOM:
                with self._grown:
                    self._discard()
                    self.have, self._crc, self._is_on_disk = 0, 0, not self._is_on_disk
            raise
        self._finish(stream)

    @property
    def _folder(self) -> Path:
        return self._spill.disk if self._is_on_disk else self._spill.memory

    def _fill(self, stream: socket.socket) -> None:
        block, room = np.empty(_BLOCK_BYTES, np.uint8), 0
        with self._grown:
            self._open()
        while self.have < self.size:
            if room <= 0:
                self._wait()
                room = self._pacer.slice_bytes
            part = block[: self.size - self.have]
            bulk.receive_into(stream, part.data)
            crc = google_crc32c.extend(self._crc, part)
            with self._grown:
                if os.pwrite(self._open(), part.data, self.have) != len(part):
                    raise OSError(errno.ENOSPC, f"{self._folder} is full")
                self.have, self._crc, room = self.have + len(part), crc, room - len(part)
                if self.have % self._batch_bytes < len(part):
                    self._grown.notify_all()

    def serve(self, offset: int, stream: socket.socket) -> None:
        with self._grown:
            self._grown.wait_for(lambda: self._fd is not None or self.dropped, blobs.PATIENCE_S)
            if self._fd is None:
                raise Unavailable("this node has not got the array")
            fd, number = os.dup(self._fd), self._files
        with open(fd, "rb", buffering=0) as file:
            bulk.send(stream, bulk.Begin())
            while True:
                with self._grown:
                    while self._is_current(number) and self.have <= offset and not self.whole:
                        self._grown.wait(_DAWDLE_S)
                    if not self._is_current(number):
                        return
                    if (count := min(self.have - offset, self._batch_bytes)) <= 0:
                        break
                self._wait()
                for start in range(offset, offset + count, _BLOCK_BYTES):  # all who serve share one file position
                    stream.sendall(os.pread(file.fileno(), min(_BLOCK_BYTES, offset + count - start), start))
                offset += count
        bulk.send(stream, bulk.Checked(self._crc))

    def drop(self) -> None:
        """Ranks and other nodes that are reading a whole one have it open, and can finish."""
        with self._grown:
            self.dropped = True
            self._discard()

    @property
    def _batch_bytes(self) -> int:
        return _SENT_PER_SLICE * self._pacer.slice_bytes

    def _wait(self) -> None:
        """Waking costs as much as a slice does, so only one thread at a time watches the budget."""
        with self._pacing:
            self._pacer.wait()

    def _is_current(self, number: int) -> bool:
        return self._files == number and (self.whole or self._fd is not None)

    def _open(self) -> int:
        if self.dropped:
            raise Unavailable("the array is no longer wanted")
        if self._fd is None:
            (self._folder / self._draft_name).unlink(missing_ok=True)  # An earlier agent may have left it.
            self._fd = os.open(self._folder / self._draft_name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o666)
            self._files += 1
            self._grown.notify_all()
        return self._fd

    def _finish(self, stream: socket.socket) -> None:
        checked = bulk.expect(stream, bulk.Checked)
        with self._grown:
            self._open()
            if checked.crc != self._crc:
                self._discard()
                self.have = self._crc = 0
                raise Unavailable(f"the bytes of {self.blob.param} that arrived don't match their checksum")
            (self._folder / self._draft_name).rename(self._folder / self._name)
            if self._is_on_disk:
                (self._spill.memory / self._name).touch()
            self.whole = True
            self._grown.notify_all()

    def _discard(self) -> None:
        if self._fd is not None:
            os.close(self._fd)
            self._fd = None
            for folder in {self._spill.memory, self._folder}:
                (folder / (self._name if self.whole else self._draft_name)).unlink(missing_ok=True)
        self._grown.notify_all()

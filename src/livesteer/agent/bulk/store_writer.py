"""Writes a node's share of a gather into a Zarr store in a shared folder.

The client makes the store's folders, and leaves in each a file that is named after the gather. That shows that this
node sees the same folder, and that the client may write there itself. A node goes only down from the folder that the
run's owner allowed, follows no link, and only creates files.

No two nodes write one file, since some shared file systems then lose bytes. See `bulk.StoreArray` for where they meet.
"""

from __future__ import annotations

import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing
from itertools import chain, islice
from pathlib import Path
from time import monotonic

from livesteer.agent.bulk.chunks import SLAB_BYTES
from livesteer.agent.bulk.holds import Hold
from livesteer.agent.bulk.pacing import Pacer
from livesteer.frames.reader import FrameLost
from livesteer.model.errors import BadRequest
from livesteer.wire import bulk

STUCK_S = 60.0
_FILE_BYTES_MIN = 64 << 10


class StoreWriter:
    """A gather has one on each node, in a thread of its own, so that it outlasts any stream that reports on it."""

    def __init__(self, allowed: str, gather: str, hold: Hold, store: bulk.Store, start_cell: int, pacer: Pacer) -> None:
        self._allowed = allowed
        self._gather = gather
        self._hold = hold
        self._pacer = pacer
        self._changed = threading.Condition()
        self._done = 0  # The count of chunks that are written. The last counts only once all are synced.
        self._error: BaseException | None = None
        self._files: dict[str, _Files] = {}
        self._began = monotonic()
        threading.Thread(target=self._run, args=(store, start_cell), name="bulk", daemon=True).start()

    def has_written(self, number: int, timeout_s: float) -> bool:
        """Waits for a chunk. Raises whatever has ended the writing."""
        with self._changed:
            self._changed.wait_for(lambda: self._done > number or self._error, timeout_s)
        if self._error:
            raise self._error
        if self._done > number:
            return True
        if monotonic() > max([self._began, *[it.moved_at for it in list(self._files.values())]]) + STUCK_S:
            raise BadRequest(f"its file system has taken nothing for {STUCK_S:g} s")
        return False

    def _run(self, store: bulk.Store, start_cell: int) -> None:
        chunks = self._hold.chunks
        try:
            with ExitStack() as stack:
                for (field, dtype), array in zip(chunks.dtypes.items(), store.arrays, strict=True):
                    folder = self._enter(Path(store.path, array.name), stack)
                    files = _Files(folder, array, start_cell * dtype.itemsize, chunks.cells * dtype.itemsize)
                    self._files[field] = stack.enter_context(closing(files))
                for number in range(len(chunks.shapes)):
                    self._report(number)
                    for field, files in self._files.items():
                        for slab in self._slabs(field, number):
                            self._pacer.write(files.write_some, [slab])
                for files in self._files.values():
                    files.finish()
            self._report(len(chunks.shapes))
        except (BadRequest, FrameLost) as error:
            self._report(0, error)
        except Exception as error:  # of the disk, or of a derived field's function
            self._report(0, BadRequest(f"writing its part raised {type(error).__name__}: {error}"[:500]))

    def _slabs(self, field: str, number: int) -> Iterator[memoryview]:
        """Copies of a chunk's bytes, each checked before it is given, since a file is written only once."""
        given = 0
        while True:
            with self._hold.reading() as places:
                buffers = chain.from_iterable(self._hold.chunks.values(field, number))
                slabs = (it[at : at + SLAB_BYTES] for it in buffers for at in range(0, len(it), SLAB_BYTES))
                for slab in map(bytes, islice(slabs, given, None)):
                    if places.have_moved():
                        break
                    yield memoryview(slab)
                    given += 1
                else:
                    return

    def _report(self, done: int, error: BaseException | None = None) -> None:
        with self._changed:
            self._done = done
            self._error = error
            self._changed.notify_all()

    def _enter(self, path: Path, stack: ExitStack) -> int:
        flags = os.O_RDONLY | os.O_DIRECTORY
        names = bulk.names_within(self._allowed, path)
        try:
            stack.callback(os.close, folder := os.open(self._allowed, flags))
            for name in names:
                stack.callback(os.close, folder := os.open(name, flags | os.O_NOFOLLOW, dir_fd=folder))
            os.stat(self._gather, dir_fd=folder, follow_symlinks=False)
        except FileNotFoundError:
            raise BadRequest(
                f"it can't see what the client put in {self._allowed}, so that folder is not shared; leave out by_nodes"
            ) from None
        return folder


class _Files:
    """Cuts one field's bytes into files."""

    def __init__(self, folder: int, array: bulk.StoreArray, start: int, size: int) -> None:
        if array.file_bytes < min(size, _FILE_BYTES_MIN):
            raise BadRequest(f"files of {array.file_bytes} bytes are too small")
        self.moved_at = monotonic()
        self._folder = folder
        self._array = array
        self._at = start  # among the whole array's bytes
        self._end = start + size
        self._fd: int | None = None

    def write_some(self, buffers: list[memoryview]) -> int:
        if self._fd is None:
            name = self._array.file_name(self._at, self._end)
            self._fd = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=self._folder)
            os.fchmod(self._fd, os.fstat(self._folder).st_mode & 0o644)  # An agent's umask would shut the client out.
        room, fitting = self._array.file_bytes - self._at % self._array.file_bytes, []
        for buffer in buffers:
            fitting.append(buffer[:room])
            room -= len(fitting[-1])
        self._at += (count := os.writev(self._fd, fitting))
        if not self._at % self._array.file_bytes:
            self._end_file()
        self.moved_at = monotonic()
        return count

    def finish(self) -> None:
        self._end_file()
        os.fsync(self._folder)

    def close(self) -> None:
        fd, self._fd = self._fd, None
        if fd is not None:
            os.close(fd)

    def _end_file(self) -> None:
        if self._fd is None:
            return
        os.fsync(self._fd)
        os.posix_fadvise(self._fd, 0, 0, os.POSIX_FADV_DONTNEED)  # The node's memory is the solver's.
        self.close()

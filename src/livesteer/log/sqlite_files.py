"""A SQLite log's files, kept safe without trusting locks: on NFS and Lustre a machine may not see another's.

- Only the gateway opens the files with SQLite, and it keeps the index of the `-wal` file in its own memory.
- Readers work on a private copy. Ranks are among them, so this module stays light.
- The gateway names itself in an `-owner` file. One that takes over from another machine changes that name first, and
  then moves the log to a new file, where no late write of the old gateway can reach.
- The `-wal` file only grows, until the gateway folds it in. So a glance shows whether another program has written.
"""

from __future__ import annotations

import os
import secrets
import shutil
import socket
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from livesteer.log.disk import sync_folder, try_lock

_SIDES = ("-wal", "-journal")
_HEADER_BYTES = 100  # the log's holds its user_version, and the -wal file's a number that is new after each fold
_TAIL_BYTES = 8192  # over a frame, whose checksum covers all frames before it
_COPY_TRIES = 50


@contextmanager
def reading(path: Path) -> Iterator[sqlite3.Connection]:
    """The log as of one moment. Its files are neither locked nor changed, and its gateway may be running."""
    path = path.resolve()
    with ExitStack() as stack:
        uri = f"{path.as_uri()}?mode=ro&immutable=1"
        if _has_side_files(path):
            uri = _copy(path, Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="livesteer-")))).as_uri()
        yield stack.enter_context(closing(sqlite3.connect(uri, uri=True)))


def _has_side_files(path: Path) -> bool:
    return any(os.path.exists(f"{path}{side}") for side in _SIDES)


def _copy(path: Path, folder: Path) -> Path:
    """The `-wal` file is copied last. Unless it was emptied meanwhile, it has every page that a fold was writing."""
    copy = folder / "log"
    for _ in range(_COPY_TRIES):
        before = _headers(path)
        shutil.copyfile(path, copy)
        for side in _SIDES:
            Path(f"{copy}{side}").unlink(missing_ok=True)
            with suppress(FileNotFoundError):
                shutil.copyfile(f"{path}{side}", f"{copy}{side}")
        if _headers(path) == before:
            return copy
    raise OSError("it changes faster than it can be copied; try again when fewer commands are being sent")


def _headers(path: Path) -> list[bytes]:
    headers = []
    for side in ("", *_SIDES):
        with suppress(FileNotFoundError), open(f"{path}{side}", "rb") as file:
            headers.append(file.read(_HEADER_BYTES))
    return headers


def owner_path(path: Path) -> Path:
    """It exists while a gateway has the log, and after one has been killed."""
    return Path(f"{path}-owner")


class Ownership:
    """The right to write a log. `locks` is whether its file system has any."""

    def __init__(self, path: Path) -> None:
        self._path = str(owner_path(path))
        self._name = f"{secrets.token_hex(8)} {socket.gethostname()}".encode()
        self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            self.locks = try_lock(self._fd)
            earlier_host = os.pread(self._fd, 512, 0).partition(b" ")[2].strip()
            os.pwrite(self._fd, self._name.ljust(512), 0)  # in place: NFS clients may remember what a name led to
            os.fsync(self._fd)
            if _has_side_files(path) and not (self.locks and earlier_host == socket.gethostname().encode()):
                _move_to_new_file(path)
        except BaseException:
            os.close(self._fd)
            raise

    @property
    def taken(self) -> bool:
        """By another gateway. Opening the file anew makes an NFS client ask its server."""
        try:
            fd = os.open(self._path, os.O_RDONLY)
        except FileNotFoundError:  # one that has come and gone has moved the log, which its fingerprint shows
            return False
        try:
            return os.read(fd, 512).strip() != self._name
        finally:
            os.close(fd)

    def release(self) -> None:
        with suppress(OSError):
            if not self.taken:
                os.unlink(self._path)
        os.close(self._fd)


def _move_to_new_file(path: Path) -> None:
    """After a crash between the two last steps, the old `-wal` file only writes its pages again."""
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".takeover-") as scratch:
        copy = _copy(path, Path(scratch))
        with closing(sqlite3.connect(f"{copy.as_uri()}?vfs=unix-none", uri=True)) as database:
            database.execute("PRAGMA locking_mode = EXCLUSIVE")
            database.execute("PRAGMA journal_mode = DELETE")
        with open(copy, "rb") as file:
            os.fchmod(file.fileno(), 0o600)
            os.fsync(file.fileno())
        os.replace(copy, path)
    sync_folder(path.parent)
    for side in _SIDES:
        Path(f"{path}{side}").unlink(missing_ok=True)


class Fingerprint:
    """What the files held after the gateway's last write. Close it after SQLite, since closing drops SQLite's lock."""

    def __init__(self, path: Path) -> None:
        self._paths = (str(path), f"{path}-wal")
        with ExitStack() as stack:
            self._log, self._journal = (stack.enter_context(open(it, "rb", 0)).fileno() for it in self._paths)
            os.fsync(self._journal)  # a process that died before its sync left a record that is not yet safe
            self._inodes = [os.fstat(fd).st_ino for fd in (self._log, self._journal)]
            self.take()
            self.close = stack.pop_all().close

    def take(self) -> None:
        self._header = os.pread(self._log, _HEADER_BYTES, 0)
        self.journal_bytes = os.fstat(self._journal).st_size
        self._tail = self._read_tail()

    def matches(self) -> bool:
        """Writes to a file that has been deleted, replaced or overwritten succeed, and are lost."""
        try:
            inodes = [os.stat(path).st_ino for path in self._paths]
        except FileNotFoundError:
            return False
        found = inodes, os.pread(self._log, _HEADER_BYTES, 0), self._read_tail()
        return found == (self._inodes, self._header, self._tail)

    def extend(self) -> bool:
        """After a commit: whether the `-wal` file is as it was, with more at its end."""
        size = os.fstat(self._journal).st_size
        tail = os.pread(self._journal, min(size, _TAIL_BYTES), max(size - _TAIL_BYTES, 0))
        if size <= self.journal_bytes or not self.matches():
            return False
        self.journal_bytes, self._tail = size, tail
        return True

    def _read_tail(self) -> bytes:
        start = max(self.journal_bytes - _TAIL_BYTES, 0)
        return os.pread(self._journal, self.journal_bytes - start, start)

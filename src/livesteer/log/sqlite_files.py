"""A SQLite log's files, kept safe without trusting locks: on NFS and Lustre a machine may not see another's.

- Only the gateway opens the files with SQLite, and it keeps the index of the `-wal` file in its own memory.
- Readers work on a private copy. Ranks are among them, so this module stays light.
- The gateway names itself in an `-owner` file. One that takes over from another machine changes that name first, and
  then moves the log to a new file, where no late write of the old gateway can reach. It then signs a second time,
  so that a takeover which was cut short is done again. A gateway that closes the log moves it in the same way.
- A gateway that can't keep SQLite from deleting the `-wal` file by its name says so in the `-owner` file. Nobody
  takes over from it until it is known to have ended.
- A gateway that has been replaced may be frozen, and hold the lock. The `-owner` file then says so, and keeps saying it
  for as long as the lock is held. Meanwhile gateways take over as they do with no locks.
- SQLite takes a damaged `-wal` file for a shorter one. So nothing is changed until the marked records are found.
"""

from __future__ import annotations

import os
import secrets
import shutil
import socket
import sqlite3
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from livesteer.log import marks
from livesteer.log.disk import sync_folder, try_lock
from livesteer.log.records import Damaged
from livesteer.model.errors import Unavailable

_SIDES = ("-wal", "-journal")
HEADER_BYTES = 100  # the log's holds its user_version, and the -wal file's a number that is new after each fold
_RECORD = "SELECT max(record) FROM records WHERE position = ?"
_COPY_TRIES = 50
_NAME_BYTES = 512
_REPLACED = b"!"  # An owner's name begins so if the lock may be a replaced gateway's.
_MUST_END = b"-must-end-"  # In an owner's name, this comes before its process id.
_MODE_AT, _CLOSED, _IN_USE = 18, b"\1\1", b"\2\2"  # in the log's header; SQLite changes it before it makes a -wal file


@contextmanager
def reading(path: Path, more_marks: Sequence[Path] = ()) -> Iterator[sqlite3.Connection]:
    """The log as of one moment. Its files are neither locked nor changed, and its gateway may be running."""
    path = path.resolve()
    expected = marks_of(path, more_marks)
    with ExitStack() as stack:
        uri = f"{path.as_uri()}?mode=ro&immutable=1"
        if _has_side_files(path):
            uri = _copy(path, Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="livesteer-")))).as_uri()
        # One thread uses it. But if it is still open as Python exits, the main thread closes it.
        database = stack.enter_context(closing(sqlite3.connect(uri, uri=True, check_same_thread=False)))
        check_marks(database, path, expected)
        yield database


def check_not_parted(path: Path, more_marks: Sequence[Path] = ()) -> None:
    """Raises if the log was in use when it was copied, and has neither its `-wal` file nor a mark."""
    path = path.resolve()
    is_alone = not (_has_side_files(path) or marks.read_marks([marks.mark_beside(path), *more_marks]))
    if path.is_file() and is_alone and _mode(path) == _IN_USE:
        raise Damaged(
            f"{path} was copied while in use or after a crash, without the -wal file that has its newest commands. "
            "Put that beside it, or make the copy with `livesteer history --export`. To give those commands up, "
            f"create an empty {path}-wal"
        )


def marks_of(path: Path, more: Sequence[Path]) -> dict[Path, marks.Mark]:
    """Raises Damaged if they are all that is left of the log."""
    expected = marks.read_marks([marks.mark_beside(path), *more])
    if expected and not (path.exists() and path.stat().st_size):  # SQLite would delete the -wal file of an empty log
        raise marks.lost(str(path), expected)
    return expected


def record_in(database: sqlite3.Connection, position: int) -> bytes | None:
    found: bytes | None = database.execute(_RECORD, (position,)).fetchone()[0]
    return found


def last_record_in(database: sqlite3.Connection) -> tuple[int, bytes | None]:
    """Its position, and the record."""
    position, record = database.execute("SELECT max(position), record FROM records").fetchone()
    return position or 0, record


def home_in(database: sqlite3.Connection) -> bytes:
    """Empty in a backup, and in a log of formats 1 to 5."""
    has_table = database.execute("SELECT 1 FROM sqlite_master WHERE name = 'home'").fetchone()
    return bytes(database.execute("SELECT home FROM home").fetchone()[0]) if has_table else b""


def check_marks(database: sqlite3.Connection, path: Path, expected: dict[Path, marks.Mark]) -> None:
    unmet = {at: it for at, it in expected.items() if not it.is_of(record_in(database, it.position))}
    if unmet:
        raise marks.lost(str(path), unmet)


def _was_closed(path: Path) -> bool:
    """A `-wal` file beside such a log is another copy's, such as an earlier backup's. SQLite would lay it over."""
    return _mode(path) == _CLOSED


def _mode(path: Path) -> bytes:
    with open(path, "rb") as file:
        return file.read(HEADER_BYTES)[_MODE_AT : _MODE_AT + len(_CLOSED)]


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
            if _was_closed(copy):
                Path(f"{copy}-wal").unlink(missing_ok=True)
            return copy
    raise OSError("it changes faster than it can be copied; try again when fewer commands are being sent")


def _headers(path: Path) -> list[bytes]:
    headers = []
    for side in ("", *_SIDES):
        with suppress(FileNotFoundError), open(f"{path}{side}", "rb") as file:
            headers.append(file.read(HEADER_BYTES))
    return headers


def owner_path(path: Path) -> Path:
    """It exists while a gateway has the log, and after one has been killed."""
    return Path(f"{os.path.realpath(path)}-owner")


def disown(data: Path) -> None:
    """Takes the log and the records in a gateway's data folder from it. If it lives, it then acks nothing more."""
    for path in [*data.glob("*-owner"), *data.glob("*/*-owner")]:
        with suppress(FileNotFoundError), open(path, "r+b", 0) as file:
            file.write(_REPLACED + secrets.token_hex(7).encode())  # Its host, and any word that it must end, stay.
            os.fsync(file.fileno())


class Ownership:
    """The right to write a log. `locks` is whether its file system has any."""

    def __init__(self, path: Path, expected: dict[Path, marks.Mark], can_keep_wal: bool = True) -> None:
        self._path = str(owner_path(path))
        caution = b"" if can_keep_wal else b"%s%d" % (_MUST_END, os.getpid())
        self._name = b"%s%s %s" % (secrets.token_hex(8).encode(), caution, socket.gethostname().encode())
        self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        try:
            self.locks = self._lock()
            earlier, settled = (os.pread(self._fd, _NAME_BYTES, at).strip() for at in (0, _NAME_BYTES))
            self._check_may_follow(earlier)
            name = self._name.ljust(_NAME_BYTES)
            os.pwrite(self._fd, name, 0)  # in place: NFS clients may remember what a name led to
            os.fsync(self._fd)
            for scratch in path.parent.glob(".takeover-*"):  # a paused gateway's renames then fail
                with suppress(FileNotFoundError):
                    shutil.rmtree(scratch)
            is_ours = self.locks and earlier == settled and earlier.partition(b" ")[2] == socket.gethostname().encode()
            if _has_side_files(path) and path.exists() and (not is_ours or _was_closed(path)):
                self.move_to_new_file(path, expected)
            os.pwrite(self._fd, name, _NAME_BYTES)
        except BaseException:
            os.close(self._fd)
            raise

    def _lock(self) -> bool:
        try:
            return try_lock(self._fd)
        except BlockingIOError:
            if os.pread(self._fd, len(_REPLACED), 0) != _REPLACED:
                raise
        self._name = _REPLACED + self._name
        return False

    def _check_may_follow(self, earlier: bytes) -> None:
        name, _, host = earlier.partition(b" ")
        pid = name.partition(_MUST_END)[2]
        if not pid.isdigit():
            return
        if host == socket.gethostname().encode() and (self.locks or not os.path.exists(b"/proc/" + pid)):
            return
        raise Unavailable(
            f"the command log was last used by process {pid.decode()} on {host.decode(errors='replace')}, whose Python "
            f"can't give it up safely while it lives. Make sure that it has ended, and delete {self._path}. "
            "Python 3.12 needs no such step"
        )

    @property
    def taken(self) -> bool:
        """By another gateway. Opening the file anew makes an NFS client ask its server."""
        try:
            fd = os.open(self._path, os.O_RDONLY)
        except FileNotFoundError:  # one that has come and gone has moved the log, which its fingerprint shows
            return False
        try:
            return os.read(fd, _NAME_BYTES).strip() != self._name
        finally:
            os.close(fd)

    def release(self) -> None:
        with suppress(OSError):
            if not self.taken:
                os.unlink(self._path)
        os.close(self._fd)

    @contextmanager
    def _scratch(self, path: Path) -> Iterator[str]:
        """A folder that the next owner deletes before it reads the log, so that no rename through it can be late."""
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".takeover-") as scratch:
            if self.taken:  # by one that may have looked for this folder already
                raise BlockingIOError
            yield scratch

    @contextmanager
    def dropping_wal(self, path: Path) -> Iterator[None]:
        """Around closing a log that has all its records, but keeps its `-wal` file. It needs no copy."""
        with open(path, "r+b", 0) as log, self._scratch(path) as scratch:
            yield
            os.pwrite(log.fileno(), _CLOSED, _MODE_AT)  # first, while a takeover would still move to a new file
            os.fsync(log.fileno())
            os.replace(f"{path}-wal", Path(scratch) / "old-wal")
            sync_folder(path.parent)

    def move_to_new_file(self, path: Path, expected: dict[Path, marks.Mark]) -> None:
        with self._scratch(path) as scratch:
            copy = _copy(path, Path(scratch))
            with closing(sqlite3.connect(f"{copy.as_uri()}?vfs=unix-none&mode=rw", uri=True)) as database:
                database.execute("PRAGMA locking_mode = EXCLUSIVE")
                check_marks(database, path, expected)
                database.execute("PRAGMA journal_mode = DELETE")
            with open(copy, "rb") as file:
                os.fchmod(file.fileno(), 0o600)
                os.fsync(file.fileno())
            is_stray = _was_closed(path)
            os.replace(copy, path)
            sync_folder(path.parent)
            for side in _SIDES:
                with suppress(FileNotFoundError):
                    os.replace(f"{path}{side}", Path(scratch) / f"old{side}")
                    if is_stray:  # nothing of it is in the copy, and it may be the newer
                        os.replace(Path(scratch) / f"old{side}", f"{path}{side}.stray")
            sync_folder(path.parent)

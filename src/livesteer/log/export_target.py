"""The file that an export or a backup is to replace. It is replaced only by one that holds all that it does.

What it holds is compared, or carried over, and the swap goes ahead only if it is still the same file.
"""

from __future__ import annotations

import errno
import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from livesteer.log import marks
from livesteer.log.disk import sync_folder, try_lock
from livesteer.log.sqlite_files import record_in
from livesteer.model.errors import UsageError


class Target:
    """The file as it is now. Only an earlier export is replaced, or an empty file such as mktemp makes."""

    def __init__(self, path: Path, run_id: str) -> None:
        self.path = path
        self._identity = _identity(path)
        self.last = 0  # the position of its last record
        if Path(f"{path}-wal").exists() or marks.mark_beside(path).exists():
            raise UsageError(f"{path} is a log in use; export to another path")
        if not self._identity or (path.is_file() and not path.stat().st_size):
            return
        try:
            with _reading(path) as database:
                (owner,) = database.execute("SELECT max(id) FROM run").fetchone()
                self.last = database.execute("SELECT max(position) FROM records").fetchone()[0] or 0
        except sqlite3.Error:
            raise UsageError(f"{path} exists, and is not an earlier export; name a new file") from None
        if owner != run_id and path.name == f"log-{owner}.sqlite":
            raise UsageError(f"{path} is run {owner}'s own log; name a new file")

    def check_records(self, copy: Path, branched_at: int) -> None:
        """`branched_at` is the position from which the copy is its own run's. All before that is its parent's."""
        if not self.last:
            return
        with _reading(self.path) as old, _reading(copy) as new:
            if record_in(old, self.last) != record_in(new, self.last):
                raise UsageError(f"{self.path} holds records that the log lacks; keep it, and name a new file")
        if self.last < branched_at:
            raise UsageError(f"{self.path} is from the run that this one branched off; keep it, and name a new file")

    def check_tables(self, copy: Path) -> None:
        if self.last and (lost := _filled_tables(self.path) - _tables(copy)):
            raise UsageError(
                f"{self.path} holds more than the log, such as a backup's records and tracks ({min(lost)}), and the "
                "new file would not; keep it, and name a new file"
            )

    def give_way_to(self, copy: Path) -> bool:
        """False if another program has written the file meanwhile, or is doing so."""
        try:
            if self._identity:
                with open(self.path, "r+b" if os.access(self.path, os.W_OK) else "rb") as file:  # NFS locks need "+".
                    try_lock(file.fileno())
                    self._replace_unless_changed(copy)
            else:
                self._create(copy)
        except (BlockingIOError, FileExistsError, FileNotFoundError):
            return False
        sync_folder(self.path.parent)
        return True

    def _create(self, copy: Path) -> None:
        try:
            os.link(copy, self.path)
        except OSError as error:
            if error.errno not in (errno.EPERM, errno.ENOTSUP, errno.ENOSYS, errno.EXDEV):
                raise
            self._replace_unless_changed(copy)  # The file system has no links.

    def _replace_unless_changed(self, copy: Path) -> None:
        if _identity(self.path) != self._identity:
            raise FileExistsError
        os.replace(copy, self.path)


def _identity(path: Path) -> tuple[int, ...]:
    with suppress(FileNotFoundError, NotADirectoryError):
        status = path.stat()
        return status.st_ino, status.st_size, status.st_mtime_ns
    return ()


@contextmanager
def _reading(path: Path) -> Iterator[sqlite3.Connection]:
    with closing(sqlite3.connect(f"{path.as_uri()}?immutable=1", uri=True)) as database:
        yield database


def _tables(path: Path) -> set[str]:
    with _reading(path) as database:
        return {name for (name,) in database.execute("SELECT name FROM sqlite_master WHERE type = 'table'")}


def _filled_tables(path: Path) -> set[str]:
    with _reading(path) as database:
        quoted = {name: name.replace('"', '""') for name in _tables(path)}
        return {name for name, it in quoted.items() if database.execute(f'SELECT 1 FROM "{it}" LIMIT 1').fetchone()}

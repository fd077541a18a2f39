"""A node's private folder in shared memory. Whoever leaves last removes it.

But ranks leave it to an agent that has been killed, which will want their last step when it is started again.
And nobody who leaves removes it while it holds a track's final map that no gateway has stored (tracks/finals.py), or
the end of a run that none has heard of.
"""

from __future__ import annotations

import contextlib
import fcntl
import glob
import os
import shutil
import time
from pathlib import Path

from livesteer.model.release import VERSION, Release

AGENTS_SOCKET = "timers"  # there from an agent's start until it ends in good order
AGENTS_LOCK = "agent.lock"  # held for as long as an agent lives
FINAL_PREFIX = "final-"  # of a rank's share of such a map
LAST_PREFIX, ON_DISK = "last-", -1  # of a `last_copy`, and its slot's offset
UNSAVED = "unsaved"  # An agent leaves this for the next, if the folder holds results that the gateways lack.
LOCAL_PREFIX = "livesteer-local-"  # of the folder that a local run keeps its nodes' folders in
NEWCOMER = b"+"  # on the doorbell, from a rank that the agent has yet to find; native/fast_path.c repeats it
_ABANDONED_S = 10.0


class NodeFolder:
    """Every user holds a shared lock on the folder, which the kernel drops however the process ends."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._fd, self.doorbell = _enter(path)

    def sign(self, part: str) -> None:
        """Leave this process's version as that of the "agent" or the "ranks". A link's text takes no page."""
        with contextlib.suppress(OSError):
            draft = self.path / f"draft-version-{os.getpid()}"
            draft.symlink_to(VERSION)
            draft.replace(self.path / f"version-{part}")

    def reopen(self) -> None:
        """After it has been removed."""
        old, (self._fd, self.doorbell) = (self._fd, self.doorbell), _enter(self.path)
        for fd in old:
            os.close(fd)

    def ring(self, newcomer: bool = False) -> None:
        try:
            os.write(self.doorbell, NEWCOMER if newcomer else b"!")
        except BlockingIOError:
            return

    def leave(self) -> None:
        os.close(self.doorbell)
        os.close(self._fd)
        if not any([any(self.path.glob(it)) for it in (AGENTS_SOCKET, UNSAVED, f"{FINAL_PREFIX}*")]):
            _remove_if_unused(self.path)


def _enter(path: Path) -> tuple[int, int]:
    """The descriptors of the folder and of its doorbell."""
    _restore(path.parent)
    path.mkdir(mode=0o700, exist_ok=True)
    fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)
        status = os.fstat(fd)
        if status.st_uid != os.geteuid() or status.st_mode & 0o077:
            raise PermissionError(f"{path} is not private to this user")
        with contextlib.suppress(FileExistsError):
            os.mkfifo(path / "doorbell", 0o600)
        # Open for both, so that neither opening nor writing depends on the other side being there.
        return fd, os.open(path / "doorbell", os.O_RDWR | os.O_NONBLOCK)
    except OSError:
        os.close(fd)
        raise


def _restore(parent: Path) -> None:
    """RemoveIPC takes the user's folders in /dev/shm too. Any other that is missing may be an unmounted tmpfs."""
    is_local = parent.name.startswith(LOCAL_PREFIX)
    if is_local or parent.is_relative_to("/dev/shm"):
        parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    if is_local and parent.lstat().st_uid != os.geteuid():
        raise PermissionError(f"{parent} belongs to another user")


def last_copy(folder: Path, attempt: int, rank: int, slot: int) -> Path:
    """The link to a lent array that closing has had to copy to the disk. A link takes no page."""
    return folder / f"{LAST_PREFIX}{attempt}-{rank}-{slot}"


def version_in(path: Path, part: str) -> str:
    """What that part has signed a node's folder with, or nothing."""
    try:
        return os.readlink(path / f"version-{part}")
    except OSError:
        return ""


def other_release(path: Path, part: str) -> Release | None:
    """That of a live "agent", or of live "ranks", that use the same node's folder for another protocol."""
    # Many ranks may test an agent's lock at once, so they must not mistake each other for its holder.
    lock, mode = (AGENTS_LOCK, fcntl.LOCK_SH) if part == "agent" else ("", fcntl.LOCK_EX)
    node = str(path).rpartition("@")[0]
    for other in {Path(it) for it in (node, *glob.glob(f"{glob.escape(node)}@*"))} - {path}:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, fd := os.open(other / lock, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK))
            try:
                fcntl.flock(fd, mode | fcntl.LOCK_NB)
            except BlockingIOError:
                return Release(version=version_in(other, part) or Release().version)
    return None


def sweep(shm_dir: str, run_id: str) -> None:
    """Remove what killed runs left behind."""
    for path in Path(shm_dir).glob("livesteer-*-*"):
        with contextlib.suppress(OSError):
            if not path.name.startswith(f"livesteer-{run_id}-") and time.time() - path.stat().st_mtime > _ABANDONED_S:
                _remove_if_unused(path)


def _remove_if_unused(path: Path) -> None:
    with contextlib.suppress(OSError):
        fd = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if (path / "doorbell").is_fifo():
                shutil.rmtree(path)
        finally:
            os.close(fd)

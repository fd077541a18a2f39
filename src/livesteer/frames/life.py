"""A rank shows that it lives by a lock on its file, which the kernel drops however the process ends.

A process id would mean another process, or none, to an agent outside the rank's container. The lock is POSIX's, since a
forked child doesn't inherit that, and the kernel names its holder as the asker sees it. A process loses such a lock by
closing any descriptor of the file, so a rank must never have a second.
"""

from __future__ import annotations

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_LOCK = struct.Struct("hhqqi4x")  # its type, whence, start, length and holder
_REMOVED = " (deleted)"
_WHOLE_FILE = _LOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0)


def show_life(fd: int) -> None:
    fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)


def holder_of(path: Path) -> int | None:
    """As `holder`, for a process that may be the rank itself. Only a rank keeps its file open there."""
    for descriptor in Path("/proc/self/fd").iterdir():
        with suppress(OSError):
            if os.readlink(descriptor).endswith(path.name) and descriptor.samefile(path):
                return holder(int(descriptor.name)) or os.getpid()
    with suppress(OSError), path.open("rb", buffering=0) as file:
        return holder(file.fileno())
    return None


def removed_files(folder: Path) -> Iterator[tuple[str, int]]:
    """The name and a descriptor, until the next, of each file that a rank in sight holds though it has been removed."""
    device, pids = folder.stat().st_dev, set()
    on_device, prefix = f"{os.major(device):02x}:{os.minor(device):02x}:", f"{folder.resolve()}/"
    for line in Path("/proc/locks").read_text().splitlines():
        *_, pid, file, _, _ = line.split()
        if " POSIX " in line and file.startswith(on_device):
            pids.add(pid)
    for pid in pids - {str(os.getpid())}:
        with suppress(OSError):
            for link in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    if (path := os.readlink(link)).startswith(f"{prefix}rank-") and path.endswith(_REMOVED):
                        with link.open("rb", buffering=0) as held:
                            if os.readlink(f"/proc/self/fd/{held.fileno()}") == path:
                                yield path.removeprefix(prefix).removesuffix(_REMOVED), held.fileno()


def holder(fd: int) -> int | None:
    """The rank's process id here, 0 if it lives where this process can't see it, or None if it has gone."""
    kind, *_, pid = _LOCK.unpack(fcntl.fcntl(fd, fcntl.F_GETLK, _WHOLE_FILE))
    return None if kind == fcntl.F_UNLCK else max(pid, 0)

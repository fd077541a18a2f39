"""How much more memory this process may take. Under a scheduler or in a container that is less than the machine has."""

from __future__ import annotations

import ctypes
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

# By the controllers that /proc/self/cgroup names: the mount, the limit, the use, and the key of reclaimable cache.
_FILES = {
    "": ("", "memory.max", "memory.current", "inactive_file"),
    "memory": ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"),
}


def available_bytes(root: Path = Path("/")) -> int:
    """The least that the machine, this process's control group and the groups above it have left."""
    return max(min([psutil.virtual_memory().available, *_left_in_groups(root)]), 0)


def _left_in_groups(root: Path) -> Iterator[int]:
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, own = line.split(":", 2)
            for controller in _FILES.keys() & controllers.split(","):
                mount, *names = _FILES[controller]
                for group in (Path(own), *Path(own).parents):
                    with suppress(OSError, ValueError):  # no such group in this container, or a limit of "max"
                        yield _left(root / "sys/fs/cgroup" / mount / group.relative_to("/"), *names)


def _left(group: Path, limit: str, used: str, cache: str) -> int:
    figures = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
    return int((group / limit).read_text()) - int((group / used).read_text()) + int(figures.get(cache, 0))


def memory_file(name: str) -> int:
    """As `os.memfd_create`, which conda-forge's Python lacks."""
    if (fd := ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), 1)) < 0:  # 1 is MFD_CLOEXEC.
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd

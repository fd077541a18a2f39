"""How much more memory this process may take. Under a scheduler or in a container that is less than the machine has."""

from __future__ import annotations

import ctypes
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

# By the controllers that /proc/self/cgroup names: the mount, the limit, the use, and the prefix in memory.stat.
_FILES = {
    "": ("", "memory.max", "memory.current", ""),
    "memory": ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
}


def available_bytes(root: Path = Path("/")) -> int:
    """The least that the machine, this process's control group and the groups above it have left."""
    return max(min(limits(root))[0], 0)


def limits(root: Path = Path("/")) -> Iterator[tuple[int, int]]:
    """How many bytes each of those has left, and has in all. The caches of files and inodes count as left."""
    machine = psutil.virtual_memory()
    yield machine.available, machine.total
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, own = line.split(":", 2)
            for controller in _FILES.keys() & controllers.split(","):
                mount, *names = _FILES[controller]
                for group in (Path(own), *Path(own).parents):
                    with suppress(OSError, ValueError):  # no such group in this container, or a limit of "max"
                        yield _limit(root / "sys/fs/cgroup" / mount / group.relative_to("/"), *names)


def _limit(group: Path, limit: str, used: str, prefix: str) -> tuple[int, int]:
    most = int((group / limit).read_text())
    figures = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
    cache = sum([int(figures.get(prefix + it, 0)) for it in ("active_file", "inactive_file", "slab_reclaimable")])
    return most - int((group / used).read_text()) + cache, most


def memory_file(name: str) -> int:
    """As `os.memfd_create`, which conda-forge's Python lacks."""
    if (fd := ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), 1)) < 0:  # 1 is MFD_CLOEXEC.
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd

"""How much more memory this process may take. Under a scheduler or in a container that is less than the machine has."""

from __future__ import annotations

import ctypes
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

# By the controllers that /proc/self/cgroup names: the mount, the limit, the use, and the prefix in memory.stat.
_FILES = {
    "": ("", "memory.max", "memory.current", ""),
    "memory": ("memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
}
_MACHINE = re.compile(rb"(?m)^Mem(?:Total|Available): +(\d+) kB")
_UNLIMITED = 1 << 62  # Version 1 of control groups gives nearly 2**63 where version 2 gives "max".


def available_bytes(root: Path = Path("/")) -> int:
    """The least that the machine, this process's control group and the groups above it have left."""
    return max(min(limits(root))[0], 0)


def limits(root: Path = Path("/")) -> Iterator[tuple[int, int]]:
    """How many bytes each of those has left, and has in all. The caches of files and inodes count as left."""
    # Ranks look every few seconds with cold caches, and psutil then takes three times as long as this.
    total_kb, available_kb = _MACHINE.findall(_read("/proc/meminfo", 256))
    yield int(available_kb) << 10, int(total_kb) << 10
    with suppress(OSError):
        for limit, used, stat, caches in _groups(root, _read(f"{root}/proc/self/cgroup")):
            with suppress(OSError, ValueError):  # no such group in this container, or a limit of "max"
                if (most := int(_read(limit))) < _UNLIMITED:
                    cache = sum(map(int, caches.findall(_read(stat))))
                    yield most - int(_read(used)) + cache, most


def membership() -> bytes:
    """Two processes of a machine have the same `limits` if this is the same."""
    try:  # Containers name their groups from their own roots.
        return _read("/proc/self/cgroup") + os.readlink(b"/proc/self/ns/cgroup")
    except OSError:
        return b"process %d" % os.getpid()


@lru_cache(1)
def _groups(root: Path, membership: bytes) -> list[tuple[str, str, str, re.Pattern[bytes]]]:
    """Each group's three files, and a pattern for its caches. Building paths takes longer than reading the files."""
    found = []
    for line in os.fsdecode(membership).splitlines():
        _, controllers, own = line.split(":", 2)
        for controller in _FILES.keys() & controllers.split(","):
            mount, limit, used, prefix = _FILES[controller]
            caches = re.compile(rf"(?m)^{prefix}(?:active_file|inactive_file|slab_reclaimable) (\d+)".encode())
            for group in (Path(own), *Path(own).parents):
                folder = f"{root}/sys/fs/cgroup/{mount}/{group}"
                found.append((f"{folder}/{limit}", f"{folder}/{used}", f"{folder}/memory.stat", caches))
    return found


def _read(path: str, size: int = 1 << 16) -> bytes:
    """The kernel gives each of these files whole, in one call."""
    fd = os.open(path, os.O_RDONLY)
    try:
        return os.read(fd, size)
    finally:
        os.close(fd)


def memory_file(name: str) -> int:
    """As `os.memfd_create`, which conda-forge's Python lacks."""
    if (fd := ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), 1)) < 0:  # 1 is MFD_CLOEXEC.
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return fd

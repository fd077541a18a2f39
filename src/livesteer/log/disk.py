"""Durability that SQLite and etcd don't give for us. Ranks use it too, so it imports nothing heavy."""

import os
import sys
from pathlib import Path


def sync_folder(folder: Path) -> None:
    """Makes the names in a folder, or a file's bytes, survive a power loss. Windows can do that only for a file."""
    is_windows = sys.platform == "win32"
    if is_windows and folder.is_dir():
        return
    descriptor = os.open(folder, os.O_RDWR if is_windows else os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def try_lock(descriptor: int) -> bool:
    """False on a file system with no locks, as Lustre may be mounted. Raises BlockingIOError if another holds it."""
    import fcntl  # Clients use this module too, and Windows has no fcntl.

    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise
    except OSError:
        return False
    return True


def sync_tree(folder: Path) -> None:
    """All that is in it, but not its own name."""
    for path in [*folder.rglob("*"), folder]:
        sync_folder(path)

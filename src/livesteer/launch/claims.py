"""What a local cluster takes from this machine, each in a way that is safe beside other clusters starting at once."""

from __future__ import annotations

import os
import random
import shutil
import socket
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from livesteer.frames.folder import LOCAL_PREFIX
from livesteer.launch.folder import LaunchError
from livesteer.log.disk import try_lock
from livesteer.model.cluster import split_address

# These are below Linux's ephemeral ports, so no outgoing connection can take one. The variable is for the test suite.
PORTS = range(*map(int, os.environ.get("LIVESTEER_TEST_PORTS", "16384-32768").split("-")))
LOCK_WAIT_S = 5.0
SWEEP_AGE_S = 5.0


class Claims(ExitStack):
    """Everything is given back on close, or by the kernel when the process dies."""

    def __init__(self) -> None:
        super().__init__()
        self.locks: list[int] = []  # a process that inherits these keeps the folders claimed

    def port(self, host: str) -> str:
        """Hold a port for the whole run, also while its process is down.

        The socket is bound but never listens. Binding it without SO_REUSEADDR fails if any other cluster holds the
        port; setting the option afterwards lets our own server bind beside it.
        """
        for port in random.SystemRandom().sample(PORTS, 200):
            with suppress(OSError):
                return self._hold(host, port, shared=False)
        raise LaunchError(f"found no free port on {host} between {PORTS[0]} and {PORTS[-1]}")

    def same_port(self, address: str) -> None:
        """Take a resumed run's port again, though closed connections may linger on it."""
        try:
            self._hold(*split_address(address), shared=True)
        except OSError as error:
            raise LaunchError(f"the run needs its old address {address} again: {error.strerror}") from error

    def _hold(self, host: str, port: int, shared: bool) -> str:
        with ExitStack() as attempt:
            holder = attempt.enter_context(socket.socket())
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, shared)
            holder.bind((host, port))
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            self.push(attempt.pop_all())
        return f"{host}:{port}"

    def folder(self, path: Path) -> None:
        """Wait a moment for a cluster that is just ending there."""
        deadline = time.monotonic() + LOCK_WAIT_S
        while (lock := _lock_folder(path)) is None:
            if time.monotonic() > deadline:
                raise LaunchError(f"another cluster is running in {path}; end it, or choose another --dir")
            time.sleep(0.05)
        self.locks.append(lock)
        self.callback(os.close, lock)

    def shared_memory(self, root: Path) -> Path:
        """A private folder under `root`. Those of clusters that were killed outright are removed first."""
        for leftover in root.glob(f"{LOCAL_PREFIX}*"):
            with suppress(OSError):
                status = leftover.lstat()
                ours = status.st_uid == os.getuid() and time.time() - status.st_mtime > SWEEP_AGE_S
                # One that was made again after a logout is held only through its nodes' folders.
                if ours and all(is_unused(it) for it in (leftover, *leftover.iterdir()) if it.is_dir()):
                    shutil.rmtree(leftover, ignore_errors=True)
        path = Path(tempfile.mkdtemp(prefix=LOCAL_PREFIX, dir=root))
        self.folder(path)
        self.callback(shutil.rmtree, path, ignore_errors=True)
        return path


def is_unused(folder: Path) -> bool:
    if (lock := _lock_folder(folder)) is not None:
        os.close(lock)
    return lock is not None


def _lock_folder(folder: Path) -> int | None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try_lock(descriptor)
    except BlockingIOError:
        os.close(descriptor)
        return None
    return descriptor

"""Waits on the ranks' late bells, which frames/late_bell.py explains, and takes their files if those have no names."""

from __future__ import annotations

import asyncio
import os
import socket
import time
from collections.abc import Callable
from pathlib import Path

from livesteer.frames.folder import AGENTS_SOCKET
from livesteer.frames.late_bell import TIMER, at_socket

NO_BELL = -1


class Listener:
    """Ranks may use their bells while they can read its `number`, which is 0 once it has lost one.

    `rung` is given the bell, which it must read.
    """

    def __init__(self, folder: Path, rung: Callable[[int], None], take_file: Callable[[str, int], None]) -> None:
        self.number = time.monotonic_ns()
        self._rung, self._take_file, self._loop = rung, take_file, asyncio.get_running_loop()
        self._timers: list[int] = []
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._path = folder / AGENTS_SOCKET
        self._path.unlink(missing_ok=True)
        at_socket(folder, self._socket.bind)
        self._loop.add_reader(self._socket, self._take)

    def forget_ranks(self) -> None:
        for timer in self._timers:
            self._loop.remove_reader(timer)
            os.close(timer)
        self._timers.clear()
        self.number += self.number > 0

    def close(self) -> None:
        self.forget_ranks()
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
            self._socket.close()
        self._path.unlink(missing_ok=True)

    def _take(self) -> None:
        name, fds, *_ = socket.recv_fds(self._socket, 256, 1, socket.MSG_CMSG_CLOEXEC)
        if not fds:  # this process may open no more files
            self.number = 0
            self._rung(NO_BELL)
        elif name.decode() == TIMER:
            self._timers.append(fds[0])
            self._loop.add_reader(fds[0], self._rung, fds[0])
        else:
            with open(fds[0], "rb", buffering=0):
                self._take_file(name.decode(), fds[0])

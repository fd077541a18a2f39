"""A doorbell that rings a millisecond after it is pressed.

Ranks exchange halos straight after a boundary, when holding one of them up holds up all. Waking the agent then costs
the rank that rings about 0.2 ms. So it sets a timer instead, which the agent waits on. A timer has no name in the file
system, so each rank hands its own to the agent over a socket in the node's folder.
"""

from __future__ import annotations

import ctypes
import os
import socket
import time
from collections.abc import Callable
from pathlib import Path

from livesteer._native import set_timer
from livesteer.frames.folder import AGENTS_SOCKET

TIMER = "timer"
_DELAY_NS = 1_000_000
_create_timer = ctypes.PyDLL(None).timerfd_create


def at_socket(folder: Path, call: Callable[[str], object]) -> None:
    """By the folder's descriptor, since a socket's path may have only 107 bytes."""
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        call(f"/proc/self/fd/{fd}/{AGENTS_SOCKET}")
    finally:
        os.close(fd)


def hand_over(folder: Path, name: str, fd: int) -> None:
    """Give the agent a descriptor. It never waits."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as sender:
        at_socket(folder, sender.connect)
        socket.send_fds(sender, [name.encode()], [fd])


class LateBell:
    """A rank's side. It never waits."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._timer, self._heard_by = folder, -1, 0

    def press(self, listener: int) -> bool:
        """False if the timer could not be handed to the listener of that number, which must then be woken otherwise."""
        if listener != self._heard_by:
            try:
                self._hand_over()
            except OSError:
                return False
            self._heard_by = listener
        return set_timer(self._timer, _DELAY_NS)

    def close(self) -> None:
        if self._timer >= 0:
            os.close(self._timer)
        self._timer, self._heard_by = -1, 0

    def _hand_over(self) -> None:
        if self._timer < 0:
            self._timer = _create_timer(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        hand_over(self._folder, TIMER, self._timer)

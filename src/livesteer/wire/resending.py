"""Keeps lost packets from delaying replies, on links between machines that are near each other.

A step's answers converge on a few machines at once, and may overflow a queue there. TCP then waits at least 200 ms,
however short the way, and twice as long after each further loss. So links resend sooner. So do those
of the log's members, which share the gateways' machines.
Gathers' streams keep those waits, and have small windows, so that together they can't fill such a queue.
"""

from __future__ import annotations

import ctypes
import os
import socket
import struct
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

_TCP_THIN_LINEAR_TIMEOUTS, _TCP_RTO_MIN_US = 16, 45  # The second is new in Linux 6.15.
_PIDFD_GETFD = 438  # This system call has one number on all architectures.
_LEAST_ROUND_TRIP = struct.Struct("148xI")  # tcpi_min_rtt
_WAIT_US_MIN, _WAIT_US_MAX = 20_000, 200_000
_ROUND_TRIPS = 8  # A long way's delays vary more, and a needless resend slows the connection.
_WINDOW_BYTES_MIN, _WINDOW_BYTES_MAX = 64 << 10, 200 << 10  # Linux doubles these, and by default allows no more.
_FEW_NODES = 4
_WINDOW_BYTES_PER_US = 32  # of a round trip


def hasten(stream: socket.socket | None) -> None:
    if stream and (round_trip_us := _round_trip_us(stream)) is not None:
        with suppress(OSError):
            stream.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)
            wait_us = min(max(_ROUND_TRIPS * round_trip_us, _WAIT_US_MIN), _WAIT_US_MAX)
            stream.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, wait_us)


def hasten_child(pid: int, done: set[str]) -> set[str]:
    """Hasten a child process's sockets, but for those that the last call returned. It gives all that the child has.

    Linux lets a process borrow its child's descriptors. Where that is forbidden, they keep the usual waits.
    """
    found = set()
    with suppress(OSError), ExitStack() as stack:
        paths = list(Path(f"/proc/{pid}/fd").iterdir())
        stack.callback(os.close, child := os.pidfd_open(pid))
        for path in paths:
            with suppress(OSError):
                if (name := os.readlink(path)).startswith("socket:"):
                    found.add(name)
                    if name not in done:
                        _hasten_borrowed(child, int(path.name))
    return found


def _hasten_borrowed(child: int, its_fd: int) -> None:
    if (fd := ctypes.CDLL(None).syscall(_PIDFD_GETFD, child, its_fd, 0)) >= 0:
        try:
            stream = socket.socket(fileno=fd)
        except OSError:  # The child has used that number again, for a file.
            return os.close(fd)
        with stream:
            hasten(stream)


def narrow(stream: socket.socket | None, nodes: int) -> None:
    """Limit what may be on its way to this end of a stream, in a gather from so many nodes.

    A long way needs a large window, and so does each of a few streams. The kernel goes on sizing those.
    """
    if stream and nodes > _FEW_NODES and (round_trip_us := _round_trip_us(stream)) is not None:
        size = max(_WINDOW_BYTES_PER_US * round_trip_us, _WINDOW_BYTES_MIN)
        if size <= _WINDOW_BYTES_MAX:
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)


def _round_trip_us(stream: socket.socket) -> int | None:
    """The least so far. None unless this is TCP on Linux."""
    if sys.platform == "linux" and stream.family != socket.AF_UNIX:
        with suppress(OSError, struct.error):
            facts = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP.size)
            return _LEAST_ROUND_TRIP.unpack(facts)[0]
    return None

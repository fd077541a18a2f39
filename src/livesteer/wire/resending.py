"""Has TCP resend a lost packet soon, on links between machines that are near each other.

A step's answers converge on a few machines at once, and may overflow a queue there. TCP then waits at least 200 ms,
however short the way, and twice as long after each further loss. Gathers' streams keep those waits, and so give way.
"""

from __future__ import annotations

import socket
import struct
import sys
from contextlib import suppress

_TCP_THIN_LINEAR_TIMEOUTS, _TCP_RTO_MIN_US = 16, 45  # The second is new in Linux 6.15.
_LEAST_ROUND_TRIP = struct.Struct("148xI")  # tcpi_min_rtt
_WAIT_US_MIN, _WAIT_US_MAX = 20_000, 200_000
_ROUND_TRIPS = 8  # A long way's delays vary more, and a needless resend slows the connection.


def hasten(stream: socket.socket | None) -> None:
    if stream is None or sys.platform != "linux" or stream.family == socket.AF_UNIX:
        return
    with suppress(OSError, struct.error):
        stream.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)
        facts = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP.size)
        wait_us = _ROUND_TRIPS * _LEAST_ROUND_TRIP.unpack(facts)[0]
        stream.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, min(max(wait_us, _WAIT_US_MIN), _WAIT_US_MAX))

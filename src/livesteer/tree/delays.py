"""How long links and processes keep messages waiting, measured with no message of its own.

A parent's Stamp rides a write that is going down anyway, and the child's Timings ride the next that goes up. The child
adds the time for which it kept the stamp, so the parent gets a round trip by its own clock alone.

Loss delays a few messages by a timeout and leaves the rest alone, so few stamps meet it. The kernel counts it instead.
"""

from __future__ import annotations

import math
import socket
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from livesteer.wire import tree
from livesteer.wire.link import Link

STAMP_S = 0.15
_SPAN_S, _SPANS = 0.7, 4
SETTLED_S = _SPAN_S * _SPANS
_BUSY_BYTES = 1 << 20  # in a span. Such a link queues its own traffic, so only its quickest round trip counts.
_TCP_INFO = struct.Struct("100xI52xI56xI")  # Linux's tcpi_total_retrans, tcpi_data_segs_out and tcpi_dsack_dups
_RESEND_S = 0.2  # TCP's least timeout. It is the p99 of a link that loses over _LOSSY of its packets.
_LOSSY, _LOSS_SEGMENTS = 0.02, 200


class Lasting:
    """A figure that the means of three of the last four spans have reached, so that one stall doesn't raise it."""

    __slots__ = ("_ends_at", "_samples", "_spans", "_traffic", "value")

    def __init__(self, value: float = 0.0) -> None:
        self.value = value
        self._spans = deque([value] * _SPANS, _SPANS)
        self._samples: list[float] = []
        self._ends_at = 0.0
        self._traffic = 0

    def add(self, now: float, sample: float, traffic_bytes: int = 0) -> None:
        samples = self._samples
        samples.append(sample)
        if now >= self._ends_at:
            is_busy = traffic_bytes - self._traffic > _BUSY_BYTES
            self._spans.append(min(samples) if is_busy else sum(samples) / len(samples))
            self.value = max(sorted(self._spans)[1], 0.0)
            self._ends_at = max(self._ends_at, now - _SPAN_S / 2) + _SPAN_S
            self._traffic = traffic_bytes
            samples.clear()


class Loss:
    """The share that a link has lost of its last few hundred segments. So it is kept while the link is shunned."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._share = self._read_at = 0.0
        self._before = (0, 0, 0)

    def delay_s(self, now: float) -> float:
        if now >= self._read_at and (stream := self._link.transport.get_extra_info("socket")):
            self._read_at = now + _SPAN_S
            with suppress(OSError, struct.error):  # Kernels before 4.19 don't count all three.
                self._add(*_TCP_INFO.unpack(stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)))
        return _RESEND_S * (self._share > _LOSSY)

    def follow(self, link: Link) -> None:
        """Loss breaks links, and the next one takes the same path."""
        self._link, self._before = link, (0, 0, 0)

    def _add(self, resent: int, segments: int, needless: int) -> None:
        before, self._before = self._before, (resent - needless, segments, self._link.sent_bytes)
        lost, sent, size = (now - then for now, then in zip(self._before, before, strict=True))
        if sent > 0 and size <= _BUSY_BYTES:  # TCP finds a busy link's rate by losing packets.
            share = min(lost, 1 + sent // 10) / sent  # One outage is not a lossy link.
            self._share += (share - self._share) * -math.expm1(-sent / _LOSS_SEGMENTS)


class Stamper:
    """A parent's end of a link. `lag_s` gives what the parent itself adds to a query."""

    def __init__(self, link: Link, lag_s: Callable[[], float]) -> None:
        self.trip, self.work = Lasting(), Lasting()
        self.cell = tree.Cell()
        self._link, self._lag_s = link, lag_s
        self.loss = Loss(link)
        link.rider = self._stamp
        link.rider_at = link.heard_at + STAMP_S

    def go_on_from(self, loss: Loss) -> None:
        """`loss` is that of the same child's earlier links."""
        loss.follow(self._link)
        self.loss, self.trip = loss, Lasting(loss.delay_s(self._link.heard_at))

    def take(self, timings: tree.Timings) -> None:
        link = self._link
        trip_s = link.heard_at - timings.stamp + self.loss.delay_s(link.heard_at)
        self.trip.add(link.heard_at, trip_s, link.received_bytes + link.sent_bytes)
        self.work.add(link.heard_at, timings.work_s)
        self.cell = timings.cell or self.cell

    def _stamp(self, now: float) -> tree.Stamp:
        self._link.rider_at = now + STAMP_S
        return tree.Stamp(now, self.trip.value, self._lag_s())


def answer(link: Link, stamp: tree.Stamp, timings: Callable[[float], tree.Timings]) -> None:
    """For the child. Of stamps that have piled up, the first has waited longest."""
    ahead_s = stamp.at - link.heard_at

    def rider(now: float) -> tree.Timings:
        link.rider_at = math.inf
        return timings(now + ahead_s)

    if link.rider_at == math.inf:
        link.rider = rider
        link.rider_at = -math.inf

"""How long links and processes keep messages waiting, measured with no message of its own.

A parent's Stamp rides a write that is going down anyway, and the child's Timings ride the next that goes up. The child
adds the time for which it kept the stamp, so the parent gets a round trip by its own clock alone.

Loss delays a few messages by a timeout and leaves the rest alone, so few stamps meet it. The kernel counts it instead.
A throttled link is quick again once everybody has left it. So a station's link that has stalled is tested with ballast.
"""

from __future__ import annotations

import math
import socket
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from livesteer.model.release import Release
from livesteer.wire import tree
from livesteer.wire.link import Link, frame

IDLE, KNOCK = bytes(frame(tree.Idle())), bytes(frame(tree.Knock()))
STAMP_S = 0.15
_SPAN_S, _SPANS = 0.7, 4
SETTLED_S = _SPAN_S * _SPANS
SKEW_S = _SPAN_S + STAMP_S  # Links that slow down together may show it so far apart.
_BUSY_BYTES = 1 << 20  # in a span. Such a link queues its own traffic, so only its quickest round trip counts.
_TCP_INFO = struct.Struct("100xI52xI56xI")  # Linux's tcpi_total_retrans, tcpi_data_segs_out and tcpi_dsack_dups
_RESEND_S = 0.2  # TCP's least timeout. It is the p99 of a link that loses over _LOSSY of its packets.
_LOSSY, _LOSS_SEGMENTS = 0.02, 200
_BALLAST = bytes(64 << 10)
_BALLAST_TRIPS = 6  # TCP's slow start takes so many round trips to carry it both ways.
_STALL_S, _NARROW_S = 0.2, 0.025  # A longer round trip starts the tests, and a shorter test ends them.
_REST_TIMES, _REST_S_MAX = 10, 15.0  # After a slow test, the link is left alone for so many times as long.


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


class Rate:
    """How long a link takes to carry the ballast, by the quicker of the last two tests. It outlives connections."""

    def __init__(self) -> None:
        self.delay_s = self._last_s = 0.0
        self._quickest_trip_s = self._due_at = math.inf
        self._sent: tuple[float, int] | None = None  # when the ballast left, and the link's traffic by then

    def note_trip(self, now: float, trip_s: float) -> None:
        self._quickest_trip_s = min(self._quickest_trip_s, max(trip_s, 0.0))
        if trip_s > _STALL_S and self._due_at == math.inf and not self._sent:
            self._due_at = now

    def follow(self, now: float) -> None:
        """The child has a new connection. A stall may have broken its last, if it had one."""
        if self._sent:
            self.end_test(now)
        elif self._quickest_trip_s < math.inf:
            self.note_trip(now, math.inf)

    def ballast(self, now: float, traffic_bytes: int) -> bytes:
        if now < self._due_at:
            return b""
        self._sent = now, traffic_bytes
        self._due_at = math.inf
        return _BALLAST

    def end_test(self, now: float, trip_s: float = math.inf, traffic_bytes: int = 0) -> None:
        """The ballast is back, or its connection has ended. It bears only its share of a time that others used too."""
        if not self._sent:
            return
        (sent_at, before), self._sent = self._sent, None
        share = 2 * len(_BALLAST) / max(traffic_bytes - before, 2 * len(_BALLAST))
        took_s = max((min(trip_s, now - sent_at) - _BALLAST_TRIPS * self._quickest_trip_s) * share, 0.0)
        took_s *= took_s > _NARROW_S
        self.delay_s = min(took_s, self._last_s)
        self._last_s = took_s
        if took_s:
            self._due_at = now + min(_REST_TIMES * self.delay_s, _REST_S_MAX)


class Stamper:
    """A parent's end of a link. `lag_s` gives what the parent itself adds to a query."""

    def __init__(self, link: Link, lag_s: Callable[[], float]) -> None:
        self.trip, self.work = Lasting(), Lasting()
        self.queued_s = 0.0  # The latest round trip took so much longer than the quickest.
        self._quickest_s = math.inf
        self.ranks: Release | None = None
        self.cell = tree.Cell()
        self._link, self._lag_s = link, lag_s
        self.loss = Loss(link)
        self._rate: Rate | None = None
        self._answered_at = link.heard_at
        self._knocked_at: float | None = None  # The first knock that has had no answer left then.
        link.rider = self._stamp
        link.rider_at = link.heard_at + STAMP_S

    def go_on_from(self, loss: Loss, rate: Rate | None = None) -> None:
        """These are of the same child's earlier links. With no `rate`, the link gets no ballast."""
        loss.follow(self._link)
        if rate:
            rate.follow(self._link.heard_at)
        self.loss, self._rate = loss, rate
        self.trip = Lasting(self._hidden_s(self._link.heard_at))

    def knock(self, now: float) -> None:
        self._link.send_bytes(KNOCK)
        if self._knocked_at is None:
            self._knocked_at = now

    def take(self, timings: tree.Timings) -> None:
        now = self._answered_at = self._link.heard_at
        if self._rate and timings.ballast:
            self._rate.end_test(now, now - timings.stamp, self._traffic_bytes)
        if timings.stamp != tree.KNOCKED:
            self._add_trip(now, now - timings.stamp)
        elif self._knocked_at is not None:
            self._add_trip(now, now - self._knocked_at)
            self._knocked_at = None
        self.work.add(now, timings.work_s)
        self.cell, self.ranks = timings.cell or self.cell, timings.ranks

    @property
    def _traffic_bytes(self) -> int:
        return self._link.received_bytes + self._link.sent_bytes

    def _hidden_s(self, now: float) -> float:
        """What the link adds to a query, but not to a stamp."""
        return self.loss.delay_s(now) + (self._rate.delay_s if self._rate else 0.0)

    def _add_trip(self, now: float, trip_s: float) -> None:
        self._quickest_s = min(self._quickest_s, trip_s)
        self.queued_s = trip_s - self._quickest_s
        self.trip.add(now, trip_s + self._hidden_s(now), self._traffic_bytes)
        if self._rate:
            self._rate.note_trip(now, trip_s)

    def take_as_usual(self) -> None:
        """The latest round trip has met no queue of the children's own making."""
        self._quickest_s += self.queued_s
        self.queued_s = 0.0

    def _stamp(self, now: float) -> tree.Stamp:
        self._link.rider_at = now + STAMP_S
        if not self._rate:
            return tree.Stamp(now, self.trip.value, self._lag_s())
        if (unanswered_s := now - self._answered_at) > _SPAN_S:  # The answers may be behind seconds of replies.
            self._add_trip(now, unanswered_s)
        return tree.Stamp(now, self.trip.value, self._lag_s(), self._rate.ballast(now, self._traffic_bytes))


def answer(link: Link, stamp: tree.Stamp, timings: Callable[[float], tree.Timings]) -> None:
    """For the child. Of stamps that have piled up, the first has waited longest."""
    ahead_s = stamp.at - link.heard_at

    def rider(now: float) -> tree.Timings:
        link.rider_at = math.inf
        answered = timings(now + ahead_s)
        answered.ballast = stamp.ballast
        return answered

    if link.rider_at == math.inf or stamp.ballast:
        link.rider = rider
        link.rider_at = -math.inf

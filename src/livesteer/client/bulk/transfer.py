"""Reads a pinned step from its nodes, in several streams at once, and delivers each chunk exactly once."""

from __future__ import annotations

import contextlib
import math
import socket
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import accumulate, count
from time import monotonic
from typing import Protocol

import numpy as np

from livesteer.client.bulk.throttle import Throttle
from livesteer.client.display import shortfall
from livesteer.client.reply import Reply
from livesteer.export.fields import only
from livesteer.model import bits
from livesteer.model.errors import BadRequest, Incomplete, Overloaded, SteeringError, Unavailable
from livesteer.wire import api, bulk

SILENCE_S = 3.0  # an agent that is short of budget still sends something every second
STALL_S = 60.0  # a reader that takes no chunk for this long gives up the pin
_STRIPE_CHUNKS_MIN, _STRIPES_PER_STREAM = 8, 4
_PINGS_AGAIN = 2  # A queue that streams have made is still there, and a lost packet or a burst of queries is not.
_SHUN_S, _FULL_S = 10.0, 2.0
_RETRY_S, _PROBE_S, _RENEW_S_MAX = 0.1, 0.75, 2.0
_COUNTED_BYTES = 256 << 10  # A trickle's whole chunks come too rarely to show its rate.


@dataclass(frozen=True, slots=True)
class Chunk:
    """Whole patches of one shape without their ghosts, or points. `value[i]` belongs to `patches[i]`."""

    step: int
    time: float
    node: str
    values: dict[str, np.ndarray]  # by field
    patches: np.recarray  # level, lo, hi and rank; for points id, position and rank
    start: int  # of its first patch, and of its first cell, in the order of the whole gather
    start_cell: int

    @property
    def value(self) -> np.ndarray:
        return only(self.values)


# Where to receive each field's values, given their first cell and their shape.
Allocator = Callable[[int, tuple[int, ...]], dict[str, np.ndarray]]


class Source(Protocol):
    """A way to the nodes. Its methods block, and raise OSError or SteeringError."""

    ways: int
    near: bool  # whether a round trip for each chunk costs little

    def read(self, request: bulk.Read, turn: int) -> socket.socket:
        """A connection on which the first chunk comes next. Different turns take different ways."""

    def ping(self, turn: int) -> None:
        """A round trip over the links that all streams share."""

    def keep(self, request: bulk.Keep) -> None: ...


@dataclass(slots=True)
class _Stripe:
    portion: bulk.Portion
    start: int
    start_cell: int
    next: int
    end: int


class _Ways:
    """Puts each stream on the gateway that carries the fewest, so that all their links are used, and faster ones more.

    A gateway on which a stream has failed lately comes after the others, and the latest to fail comes last.
    """

    def __init__(self, ways: int) -> None:
        self._lock = threading.Lock()
        self._streams, self._taken, self._shunned_until = [0] * ways, [0] * ways, [0.0] * ways

    def take(self) -> int:
        with self._lock:
            now = monotonic()
            ranking = [
                (max(until, now), *load)
                for until, *load in zip(self._shunned_until, self._streams, self._taken, strict=True)
            ]
            way = ranking.index(min(ranking))
            self._streams[way] += 1
            self._taken[way] += 1
            return way

    def leave(self, way: int, failed: bool) -> None:
        with self._lock:
            self._streams[way] -= 1
            if failed:
                self._shunned_until[way] = monotonic() + _SHUN_S


def lease_s(timeout_s: float) -> float:
    return min(max(timeout_s, bulk.LEASE_S_MIN), bulk.LEASE_S_MAX)


def incomplete(manifest: bulk.Manifest, gaps: list[api.Gap]) -> Incomplete:
    mark = manifest.mark
    answer = api.Reply(0, manifest.attempt, mark.step, mark.time, mark.index, {"value": None}, gaps)
    reply = Reply(answer, manifest.spec, "gather", {"field": ", ".join(manifest.fields), "region": manifest.region})
    return Incomplete(f"the gather of {shortfall(reply)}", reply)


def release(source: Source, manifest: bulk.Manifest) -> None:
    with contextlib.suppress(OSError, SteeringError):  # then the lease runs out
        source.keep(bulk.Keep(manifest.gather, manifest.attempt, manifest.mark.serial, end=True))


class Transfer:
    """`deliver` is called from many threads at once. While it blocks, its stream's sender is held back.

    What is received into a `place` is good only once it is delivered. If it isn't, the same place is asked for again.
    """

    def __init__(self, source: Source, manifest: bulk.Manifest, timeout_s: float, throttle: Throttle) -> None:
        self.manifest, self._throttle = manifest, throttle
        self.done_bytes = self.resumed = self._moved_bytes = 0
        self.stopped = threading.Event()
        self._source, self._timeout_s, self._lend = source, timeout_s, source.near
        self._table_dtype, dtypes = bulk.table_dtype(manifest.spec), manifest.dtypes
        self._stripes = _stripes(manifest.portions, throttle.most)
        self._lock = threading.Lock()
        self._open: set[socket.socket] = set()
        self._threads: list[threading.Thread] = []
        self._working = self._delivering = 0
        self._room = (0, 0.0)  # for how many streams a full gateway or agent had room, and until when that holds
        self._moved_at, self._round_trip_s = monotonic(), 0.0
        self.place: Allocator = lambda start_cell, shape: {name: np.empty(shape, it) for name, it in dtypes.items()}
        # If set, it is given a large patch's cells a part at a time, as (field, first cell, cells), in place of that.
        self.spill: Callable[[str, int, np.ndarray], None] | None = None
        self.store: bulk.Store | None = None  # If set, nodes write the values there, and chunks come without them.
        self._pings, self._ways = count(), _Ways(source.ways)
        self._gaps: dict[str, api.Gap] = {}
        self._error: BaseException | None = None

    def run(self, deliver: Callable[[Chunk], None], tick: Callable[[], None] = lambda: None) -> None:
        """Blocks until every chunk is delivered, or raises. Either way the pin is released and the threads are gone."""
        try:
            threading.Thread(target=self._keep, daemon=True).start()
            while not self._throttle.calibrated and not self.stopped.is_set():
                self._throttle.observe(self._ping(), 0, 0.0)
            self._staff(deliver)
            threading.Thread(target=self._regulate, args=(deliver,), daemon=True).start()
            while self._threads and not self.stopped.wait(0.1):
                tick()
        finally:
            self._halt()
            for thread in self._threads:
                thread.join()
            release(self._source, self.manifest)
        tick()
        if self._error:
            raise self._error
        if self._gaps:
            raise incomplete(self.manifest, list(self._gaps.values()))
        if self.done_bytes != self.manifest.nbytes:
            raise Unavailable(f"the gather ended after {self.done_bytes} of {self.manifest.nbytes} bytes")

    def stop(self, error: BaseException | None = None) -> None:
        self._error = self._error or error or Unavailable("the gather was stopped")
        self._halt()

    @property
    def _allowed(self) -> int:
        """How many streams may run now."""
        room, until = self._room
        return min(self._throttle.allowed, room) if monotonic() < until else self._throttle.allowed

    def _halt(self) -> None:
        with self._lock:
            self.stopped.set()
            for stream in self._open:
                bulk.interrupt(stream)

    def _staff(self, deliver: Callable[[Chunk], None]) -> None:
        with self._lock:
            self._threads = [thread for thread in self._threads if thread.is_alive()] or self._threads[:1]
            for _ in range(min(self._allowed - self._working, len(self._stripes))):
                if not self.stopped.is_set():
                    thread = threading.Thread(target=self._work, args=(deliver,), daemon=True)
                    thread.start()
                    self._threads.append(thread)
                    self._working += 1

    def _ping(self) -> float:
        began = monotonic()
        with contextlib.suppress(OSError, SteeringError):
            self._source.ping(next(self._pings))
            self._round_trip_s = monotonic() - began
        return monotonic() - began

    def _regulate(self, deliver: Callable[[Chunk], None]) -> None:
        moved_bytes, at = 0, monotonic()
        while not self.stopped.wait(_PROBE_S):
            round_trip_s = self._ping()
            for _ in range(_PINGS_AGAIN):
                if self._throttle.is_slow(round_trip_s) and not self.stopped.wait(_PROBE_S / 6):
                    round_trip_s = min(round_trip_s, self._ping())
            self._throttle.observe(round_trip_s, self._working, (self._moved_bytes - moved_bytes) / (monotonic() - at))
            moved_bytes, at = self._moved_bytes, monotonic()
            self._staff(deliver)

    def _keep(self) -> None:
        """Renews the lease. Only the reader can stall a gather: a stream that is held back is not its fault."""
        manifest, stall_s = self.manifest, max(STALL_S, 2 * self._timeout_s)
        while not self.stopped.wait(min(lease_s(self._timeout_s) / 5, _RENEW_S_MAX)):
            if self._delivering and monotonic() - self._moved_at > stall_s:
                reason = f"no chunk was taken for {stall_s:g} s, so the step was let go"
                return self.stop(incomplete(manifest, [_gap(portion, reason) for portion in manifest.portions]))
            with contextlib.suppress(OSError, SteeringError):
                self._source.keep(bulk.Keep(manifest.gather, manifest.attempt, manifest.mark.serial))

    def _work(self, deliver: Callable[[Chunk], None]) -> None:
        try:
            stripe = None
            while stripe := self._next_stripe(stripe):
                self._carry(stripe, deliver)
        except BaseException as error:
            self.stop(error)

    def _next_stripe(self, last: _Stripe | None) -> _Stripe | None:
        """Takes back what is left of the last one. None ends the calling thread."""
        with self._lock:
            if last and last.next < last.end:
                self._stripes.appendleft(last)
            if self._stripes and self._working <= self._allowed and not self.stopped.is_set():
                return self._stripes.popleft()
            self._working -= 1
            if not self._working:
                self.stopped.set()
            return None

    def _carry(self, stripe: _Stripe, deliver: Callable[[Chunk], None]) -> None:
        """Read a stripe by whichever way works, until it ends or is one stream too many."""
        failures, failing_since, failed_at = 0, monotonic(), (stripe.next, self._lend)
        while stripe.next < stripe.end and not self.stopped.is_set():
            way = self._ways.take()
            trouble = self._try(stripe, way, deliver)
            self._ways.leave(way, failed=trouble is not None and not isinstance(trouble, Overloaded))
            if trouble is None or self.stopped.is_set():
                break
            if isinstance(trouble, Overloaded) and self._working > 1:
                self._room = (self._working - 1, monotonic() + _FULL_S)
                break
            if (stripe.next, self._lend) != failed_at:
                failures, failing_since, failed_at = 0, monotonic(), (stripe.next, self._lend)
            failures, self.resumed = failures + 1, self.resumed + 1
            patience_s = STALL_S if isinstance(trouble, Overloaded) else self._timeout_s
            tired = failures >= self._source.ways and monotonic() - failing_since > patience_s
            if tired or isinstance(trouble, BadRequest):
                reason = "it has fallen silent" if isinstance(trouble, TimeoutError) else str(trouble)
                self._gaps[stripe.portion.node] = _gap(stripe.portion, reason)
                self._halt()
            elif failures >= self._source.ways:
                self.stopped.wait(getattr(trouble, "retry_after", _RETRY_S))

    def _try(self, stripe: _Stripe, turn: int, deliver: Callable[[Chunk], None]) -> Exception | None:
        """Returns what went wrong on the way here. What goes wrong in `deliver` is raised."""
        manifest, troubles = self.manifest, (OSError, Unavailable, Overloaded, BadRequest)
        try:
            wanted = manifest.gather, manifest.mark.serial, stripe.portion.node, stripe.next, stripe.end
            request = bulk.Read(*wanted, self._lend, self.store, stripe.start_cell)
            stream = self._source.read(request, turn)
        except troubles as error:
            return error
        try:
            with self._lock:
                self._open.add(stream)
            while stripe.next < stripe.end and not self.stopped.is_set():
                try:
                    chunk, cells = self._receive(stream, stripe)
                except troubles as error:
                    return error
                self._hand_over(chunk, cells, deliver)
                stripe.next += 1
                if self._working > self._allowed:
                    break
            return None
        finally:
            with self._lock:
                self._open.discard(stream)
            stream.close()

    def _hand_over(self, chunk: Chunk, cells: int, deliver: Callable[[Chunk], None]) -> None:
        with self._lock:
            if not self._delivering:
                self._moved_at = monotonic()
            self._delivering += 1
        deliver(chunk)
        with self._lock:
            self._delivering -= 1
            self._moved_at = monotonic()
            self.done_bytes += cells * self.manifest.cell_bytes

    def _receive(self, stream: socket.socket, stripe: _Stripe) -> tuple[Chunk, int]:
        """A chunk, and the count of its cells. It has no values if they were spilt."""
        stream.settimeout(bulk.patience_s(SILENCE_S, self._round_trip_s))
        answer: object = bulk.expect(stream, bulk.Head)
        while isinstance(answer, bulk.Head):  # A node sends a chunk again if an edit has moved its array meanwhile.
            received = self._receive_after(answer, stream, stripe)
            answer = bulk.receive_final(stream)
        if not isinstance(answer, bulk.Done):
            raise ConnectionError(f"got a {type(answer).__name__} in place of a Done")
        return received

    def _receive_after(self, head: bulk.Head, stream: socket.socket, stripe: _Stripe) -> tuple[Chunk, int]:
        mark = self.manifest.mark
        if head.number != stripe.next:
            raise ConnectionError(f"chunk {head.number} came in place of {stripe.next}")
        start, start_cell = stripe.start + head.item, stripe.start_cell + head.cell
        table, cells = np.empty(head.shape[0], self._table_dtype), math.prod(head.shape)
        spills = self.spill and not self.store and cells * self.manifest.cell_bytes > bulk.CHUNK_BYTES
        values = {} if spills or self.store else self.place(start_cell, head.shape)
        began = monotonic()
        for data in map(bulk.raw, (table, *values.values())):
            for first in range(0, len(data), size := _COUNTED_BYTES if self.manifest.shared else max(len(data), 1)):
                bulk.receive_into(stream, part := data[first : first + size])
                self._moved_bytes += len(part)
        self._moved_bytes += 0 if values else cells * self.manifest.cell_bytes
        if spills:
            self._receive_in_parts(stream, start_cell, cells)
        if head.lent:
            if monotonic() - began > bulk.IDLE_S / 2:  # on so slow a link, the agent may not wait for receipts
                self._lend = False
            stream.sendall(bulk.RECEIPT)
        return Chunk(
            mark.step, mark.time, stripe.portion.node, values, table.view(np.recarray), start, start_cell
        ), cells

    def _receive_in_parts(self, stream: socket.socket, start_cell: int, cells: int) -> None:
        assert self.spill
        for field, dtype in self.manifest.dtypes.items():
            buffer = np.empty(bulk.CHUNK_BYTES // dtype.itemsize, dtype)
            for first in range(0, cells, len(buffer)):
                bulk.receive_into(stream, bulk.raw(part := buffer[: cells - first]))
                try:
                    self.spill(field, start_cell + first, part)
                except OSError as error:  # of the disk, so asking the node again won't help
                    self.stop(error)
                    raise


def _gap(portion: bulk.Portion, reason: str) -> api.Gap:
    return api.Gap(portion.node, bits.members(bits.unpack(portion.ranks)), reason)


def _stripes(portions: list[bulk.Portion], streams: int) -> deque[_Stripe]:
    """Ranges of chunks, ordered so that the streams are on different nodes where they can be."""
    size = max(
        _STRIPE_CHUNKS_MIN, -(-sum(portion.chunks for portion in portions) // (max(streams, 1) * _STRIPES_PER_STREAM))
    )
    starts = zip(
        accumulate([0, *(it.items for it in portions)]), accumulate([0, *(it.cells for it in portions)]), strict=True
    )
    stripes = [
        _Stripe(portion, start, start_cell, first, min(first + size, portion.chunks))
        for portion, (start, start_cell) in zip(portions, starts, strict=False)
        for first in range(0, portion.chunks, size)
    ]
    return deque(sorted(stripes, key=lambda stripe: stripe.next))

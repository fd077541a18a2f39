"""One connection's subscriptions, and whether it can take another update.

Buffers on the way, such as a forwarded port's, can hold seconds of updates. So an echo follows each large run of bytes,
and the connection is behind while one is overdue. A link that carries every update is never behind, however long.
"""

from __future__ import annotations

import math
from collections import deque
from typing import Any, Protocol

from livesteer.front.connections import NO_ROOM, UNCOUNTED_BYTES, Connection
from livesteer.gateway.memory import Allowance
from livesteer.gateway.topics import Subscriber, Update
from livesteer.model.errors import BadRequest, Overloaded, SteeringError
from livesteer.wire import api, codec, updates

_ECHO_BYTES = 128 << 10
_LATE_S = 0.1  # An echo may take this much longer than the quickest did.
_RETRY_S = 0.25
_FOR_QUERIES = 1 / 8  # of the gateway's memory
_ID_MAX = 1 << 63


class Writer(Protocol):
    """How a front writes updates."""

    def added_to(self, seen: api.Seen) -> api.Seen: ...

    def encode_update(self, subscriber: Subscriber, update: Update) -> tuple[tuple[Any, ...], int]:
        """The pieces to write, and their bytes."""

    def send_echo(self) -> bool:
        """Have the client answer once it has read this far. False if it has no way to."""

    def send(self, response: Any) -> None: ...

    def subscription_ended(self) -> None: ...


class Outlet:
    """Sends one connection's updates. `_echoes` has the probes that its client has yet to answer."""

    def __init__(self, connection: Connection, writer: Writer) -> None:
        self._connection = connection
        self._writer = writer
        self.added_to = writer.added_to
        self._subscriptions = connection.all.gateway.subscriptions
        self._memory = connection.all.memory
        self._requests_memory = Allowance(connection.all.subscription_memory)
        self._subscribers: dict[int, tuple[Subscriber, int]] = {}  # by id, each with the memory that it holds
        self._echoes: deque[float] = deque()  # when each that is unanswered was sent
        self._quickest_s = math.inf
        self._unechoed_bytes = 0
        self._is_retrying = False
        connection.outlet = self

    def subscribe(self, request: api.Subscribe | api.SubscribeAll, held_bytes: int) -> None:
        connection = self._connection
        self.cancel(request.id)
        try:
            updates.check_every(request.every)
            if not -_ID_MAX <= request.id < _ID_MAX:
                raise BadRequest("a subscription's id must fit in 64 bits")
            if (count := len(self._subscribers)) >= connection.all.limits.subscriptions_max:
                raise Overloaded(f"this connection already has {count} subscriptions; cancel one", 1.0)
            if not self._requests_memory.reserve(held_bytes):
                raise Overloaded(NO_ROOM, _RETRY_S)
        except SteeringError as error:
            return self._writer.send(api.Failure.of(request.id, error, final=True))
        if self._quickest_s == math.inf and not self._echoes:
            self._echo()
        subscriber = Subscriber(connection.caller, request, self)
        self._subscribers[request.id] = subscriber, held_bytes
        self._subscriptions.open(subscriber)

    def cancel(self, id: int) -> None:
        if id in self._subscribers:
            self._subscriptions.close(self._subscribers[id][0])

    def close(self) -> None:
        for id in list(self._subscribers):
            self.cancel(id)

    def echoed(self) -> None:
        if self._echoes:
            self._quickest_s = min(self._quickest_s, self._connection.all.clock() - self._echoes.popleft())
            self.catch_up()

    def catch_up(self) -> None:
        """Send what is owed, while the connection keeps up. Whoever is served goes to the back."""
        for id, entry in list(self._subscribers.items()):
            if entry[0].is_owed and not entry[0].is_closed and not self._is_behind(self._connection.all.clock()):
                self._subscribers[id] = self._subscribers.pop(id)
                self._subscriptions.catch_up(entry[0])

    def push(self, subscriber: Subscriber, update: Update) -> bool:
        connection, memory = self._connection, self._memory
        if connection.is_paused or (self._echoes and self._is_behind(connection.all.clock())):
            return False
        try:
            pieces, size = self._writer.encode_update(subscriber, update)
        except codec.ENCODE_ERRORS as error:
            failure = api.Failure.of(0, BadRequest(f"the view's answer cannot be sent: {error}"))
            self._subscriptions.close(subscriber, failure)
            return False
        if memory.free - size < memory.plenty and size > UNCOUNTED_BYTES and not self._has_room(size):
            self._tell_of_no_room(subscriber)
            return False
        subscriber.roomless_since = math.inf
        connection.writelines(pieces)
        self._unechoed_bytes += size
        if self._unechoed_bytes >= _ECHO_BYTES:
            self._echo()
        return True

    def tell(self, response: api.Ack | api.Failure) -> None:
        if not self._connection.is_paused or isinstance(response, api.Ack) or response.final:
            self._writer.send(response)

    def forget(self, subscriber: Subscriber) -> None:
        self._requests_memory.release(self._subscribers.pop(subscriber.request.id)[1])
        self._writer.subscription_ended()

    def _is_behind(self, now: float) -> bool:
        return self._connection.is_paused or bool(self._echoes and now > self._echoes[0] + self._quickest_s + _LATE_S)

    def _has_room(self, size: int) -> bool:
        """A user's updates stop once that user holds more than is free. The last of it is kept for queries."""
        memory, connection = self._memory, self._connection
        needed = max(connection.all.held_by(connection.caller.user), memory.bytes_max * _FOR_QUERIES)
        if memory.free >= needed and connection.memory.can_keep(size):
            return True
        memory.refusals += 1
        if not self._is_retrying:
            self._is_retrying = True
            self._connection.all.loop.call_later(_RETRY_S, self._retry)
        return False

    def _tell_of_no_room(self, subscriber: Subscriber) -> None:
        now, request = self._connection.all.clock(), subscriber.request
        subscriber.roomless_since = min(subscriber.roomless_since, now)
        if now > subscriber.roomless_since + request.timeout_s:
            subscriber.roomless_since = now
            self.tell(api.Failure.of(request.id, Overloaded(NO_ROOM, _RETRY_S)))

    def _retry(self) -> None:
        self._is_retrying = False
        self.catch_up()

    def _echo(self) -> None:
        self._unechoed_bytes = 0
        # A client that has never answered one may be unable to, and is paced by its socket alone.
        if (self._quickest_s < math.inf or not self._echoes) and self._writer.send_echo():
            self._echoes.append(self._connection.all.clock())

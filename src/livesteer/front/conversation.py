"""One client's requests to the gateway and their answers, the same over a native link, HTTP and a WebSocket."""

from __future__ import annotations

import struct
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from livesteer.front import layers
from livesteer.front.connections import NO_ROOM, Connection
from livesteer.front.outlet import Outlet
from livesteer.front.sessions import SIGNED_OUT, AskTicket, Holder, NewTicket
from livesteer.front.tokens import Permit
from livesteer.gateway import Caller
from livesteer.gateway.topics import Subscriber, Update
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unauthorized
from livesteer.model.release import refusal
from livesteer.wire import api, codec, link, sizes


class Numbered(Struct):
    """Any request, with all but its id passed over."""

    id: int = 0


_DECODER = codec.decoder(api.Request | AskTicket)
_NUMBERED = codec.decoder(Numbered)
_DECODED_BYTES_MAX = 32 << 20
_READS: frozenset[type] = frozenset((api.Query, api.QueryAll, api.Await, api.Describe, api.History, api.Inspect))
_READS |= {api.ReadSeries, api.ReadRecorded, api.ListAlarms, api.ListOrders, api.ListActive, api.ListCheckpoints}
_OF_COMMANDS = frozenset((api.Submit, api.Await))
_ASKED_AGAIN_FREELY = frozenset(
    (api.Reply, api.Replies, api.Records, api.Status, api.Catalogue, api.Series, api.Recorded)
)
_REQUEST_BYTES = 2048  # The gateway keeps so much for any request.
_QUERY_BYTES_MAX = 12 << 20  # The largest query must leave room for its own reply.
_ID = struct.Struct(">Bq")  # This is MessagePack's widest form of an integer.
_ANY_ID = -(1 << 62)  # This id is encoded in that form.
_QUERY_GROWTH = 8  # A polygon's lists and floats take this many times the bytes in which they came.


def held_bytes(size: int) -> int:
    """The memory that a query takes until it is answered, if it came in `size` bytes."""
    return _REQUEST_BYTES + (grown if (grown := _QUERY_GROWTH * size) < _QUERY_BYTES_MAX else _QUERY_BYTES_MAX)


def array_bytes(result: dict[str, Any]) -> int:
    return sum(array_bytes(it) if type(it) is dict else getattr(it, "nbytes", 0) for it in result.values())


class Conversation:
    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.all = connection.all
        self._unanswered = 0
        self._seen = api.Seen()
        self._seen_by_user = api.Seen()  # on any connection. It may have been a colleague's, so no command goes by it.

    def ask(self, request: Any, size: int, respond: Callable[[Any], None]) -> None:
        """As `pass_on`, for a client that may not say what it has seen. No reply or command comes before that."""
        if type(request) is api.Query or type(request) is api.QueryAll:
            request.seen = self.added_to(request.seen)
        elif type(request) is api.Submit and not request.seen.attempt:
            # A stated step stands, since the connection may have been shown a resumed run after the command was made.
            request.seen = self._seen
        self.pass_on(request, size, partial(self._note, respond))

    def added_to(self, seen: api.Seen) -> api.Seen:
        """What a client says that it has seen, and what this connection and its user have."""
        own, others = self._seen, self._seen_by_user
        return seen.then(own.attempt, own.step, own.index, own.awaited).then(others.attempt, others.step, 0)

    async def catch_up(self) -> None:
        """From now on, show nothing older than any gateway has shown this user on another connection."""
        self._seen_by_user = await self.all.gateway.shown.newest(self.connection.caller.user)

    def note_step(self, attempt: int, step: int) -> None:
        """Of an answer that did not pass through here."""
        self._seen = self._seen.then(attempt, step, 0)
        self.all.gateway.shown.note(self.connection.caller.user, attempt, step)

    def _note(self, respond: Callable[[Any], None], response: Any) -> None:
        self._seen = self._seen.after(response)
        if isinstance(reply := response.replies[0] if isinstance(response, api.Replies) else response, api.Reply):
            self.note_step(reply.attempt, reply.step)
        respond(self.naming_run(response))

    def naming_run(self, response: Any) -> Any:
        """A copy with the run's ids. Python clients fill those in themselves, and may be sent the same object."""
        if isinstance(response, api.Reply | api.Series):
            gateway = self.all.gateway
            response = replace(response, run_id=gateway.cluster.run_id, parent_run_id=gateway.log.parent)
        if isinstance(response, api.Replies):
            return replace(response, replies=list(map(self.naming_run, response.replies)))
        if isinstance(response, api.Recorded):
            return replace(response, reply=self.naming_run(response.reply))
        if isinstance(response, api.Series) and response.newest:
            return replace(response, newest=self.naming_run(response.newest))
        return response

    def pass_on(self, request: Any, size: int, respond: Callable[[Any], None]) -> None:
        """Pass a request of `size` bytes to the gateway, if this client may make another."""
        connection = self.connection
        connections = self.all
        if (permit := connection.permit) is None:
            return
        caller = connection.caller
        in_turn = connections.rate_limiter.call
        held = held_bytes(size) if type(request) in _READS else _REQUEST_BYTES + 2 * size
        if type(request) in _OF_COMMANDS and size <= _REQUEST_BYTES and connection.reserve_for_command(held):
            return in_turn(caller.user, self._hand_over, permit, caller, request, partial(self._settled, held, respond))
        if self._unanswered >= connections.limits.unanswered_max:
            connections.counters["refused_unanswered"] += 1
            error = Overloaded(f"this connection already has {self._unanswered} requests unanswered; wait for some")
            return respond(api.Failure.of(request.id, error))
        if not connection.reserve(held):
            return respond(self.no_room(request.id))

        def answered(response: Any) -> None:
            self._unanswered -= 1
            connection.release(held)
            respond(response)

        self._unanswered += 1
        in_turn(caller.user, self._hand_over, permit, caller, request, answered)

    def _hand_over(self, permit: Permit, caller: Caller, request: Any, respond: Callable[[Any], None]) -> None:
        if type(request) not in _READS and self.all.keyring.revoked(permit):
            if not self.connection.caller.gone:
                self.all.revoke(self.connection)
        elif type(request) is api.AskTiles:
            respond(layers.answer(self.all.gateway, Holder(permit.digest, self.connection.session), request))
        else:
            self.all.gateway.handle(caller, request, respond)

    def _settled(self, held: int, respond: Callable[[Any], None], response: Any) -> None:
        self.connection.release_for_command(held)
        respond(response)

    async def request(self, request: Any, size: int) -> Any:
        """The same, for a task. A reply stays counted until the task has it, so that no other takes its room."""
        connection = self.connection
        answer = self.all.loop.create_future()
        held = 0

        def respond(response: Any) -> None:
            nonlocal held
            if not answer.done():
                replies = response.replies if type(response) is api.Replies else [response]
                held = sum(array_bytes(reply.result) for reply in replies if type(reply) is api.Reply)
                if held and not connection.memory.can_keep(held):
                    response = self.no_room(request.id)
                    held = 0
                connection.hold(held)
                answer.set_result(response)

        self.ask(request, size, respond)
        try:
            return await answer
        finally:
            answer.cancel()
            connection.release(held)

    def no_room(self, id: int) -> api.Failure:
        self.all.counters["refused_no_room"] += 1
        return api.Failure.of(id, Overloaded(NO_ROOM, 0.25))


class Exchange(Conversation):
    """Messages that pass both ways at any time, after a Login. A subclass says how they are written."""

    def __init__(self, connection: Connection) -> None:
        super().__init__(connection)
        self.logged_in = False

    def encode(self, response: Any) -> tuple[tuple[Any, ...], int]:
        """The pieces to write, and their bytes."""
        raise NotImplementedError

    def encode_update(self, subscriber: Subscriber, update: Update) -> tuple[tuple[Any, ...], int]:
        raise NotImplementedError

    def send_echo(self) -> bool:
        raise NotImplementedError

    def subscription_ended(self) -> None:
        """The connection goes on."""

    def hang_up(self) -> None:
        """Close, once what was sent has gone."""
        raise NotImplementedError

    def welcome(self, id: int) -> api.Session:
        return self.all.welcome(id, self.connection.caller)

    def receive(self, request: Any, size: int) -> None:
        kind = type(request)
        if not self.logged_in or kind is api.Login:
            self._log_in(request)
        elif kind is api.Ping:
            self.send(request)
        elif not isinstance(request, api.Subscribing):
            self.ask(request, size, self.send)
        elif self.connection.permit and not self.connection.caller.gone:
            outlet = self.connection.outlet or Outlet(self.connection, self)
            if isinstance(request, api.Echo):
                outlet.echoed()
            elif isinstance(request, api.Unsubscribe):
                outlet.cancel(request.id)
            else:
                request.seen = self.added_to(request.seen)
                outlet.subscribe(request, held_bytes(size))

    def send(self, response: Any) -> None:
        try:
            pieces, size = self.encode(response)
        except codec.ENCODE_ERRORS as error:
            return self.send(api.Failure.of(response.id, BadRequest(f"the view's answer cannot be sent: {error}")))
        if type(response) in _ASKED_AGAIN_FREELY and not self.connection.memory.can_keep(size):
            return self.send(self.no_room(response.id))
        self.connection.writelines(pieces)

    def _log_in(self, request: Any) -> None:
        connection = self.connection
        earlier = connection.caller
        try:
            if not isinstance(request, api.Login):
                raise Unauthorized("the first message must be a Login with a token")
            if self.all.admit(connection, request.token) is not earlier and self.logged_in:
                earlier.gone = True
                raise Unauthorized("this connection is logged in with another token; open a new one")
        except SteeringError as error:
            return self._refuse(request.id, error)
        self.logged_in = True
        connection.on_revoked = self._on_revoked
        self.send(self.welcome(request.id))

    def _on_revoked(self) -> None:
        has_left = self.all.sessions.has_ended(self.connection.session)
        self._refuse(0, Unauthorized(SIGNED_OUT if has_left else "the token has been revoked; ask for a new one"))

    def _refuse(self, id: int, error: SteeringError) -> None:
        self.send(api.Failure.of(id, error))
        self.hang_up()


class Native(Exchange):
    """The Python client's connection."""

    encode = staticmethod(link.frame_response)
    ask = Conversation.pass_on  # This client says for itself what it has seen.

    def __init__(self, connection: Connection) -> None:
        super().__init__(connection)
        self.link = link.Link(_DECODER, self._on_message, _let_go, accepted=True)
        self.link.decode = _decode_bounded
        self.link.farewell = lambda reason: api.Failure.of(0, BadRequest(reason))

    def encode_update(self, subscriber: Subscriber, update: Update) -> tuple[tuple[Any, ...], int]:
        """Subscribers' frames differ only in the id."""
        if not (encoded := update.encodings.get(Native)):
            (first, *others), size = link.frame_response(replace(update.response, id=_ANY_ID))
            before, _, after = bytes(first).partition(_ID.pack(0xD3, _ANY_ID))
            encoded = update.encodings[Native] = before, (after, *others), size
            update.size += size
        before, rest, size = encoded
        return (before + _ID.pack(0xD3, subscriber.request.id), *rest), size

    def send_echo(self) -> bool:
        self.send(api.Echo(-1))
        return True

    def hang_up(self) -> None:
        self.link.close(flush=True)

    def _on_message(self, source: link.Link, decoded: tuple[Any, int]) -> None:
        request, size = decoded
        self.connection.consume(source.message_bytes + 8)
        if type(request) is api.Failure:
            return self.send(request)
        if type(request) is api.Query and self.logged_in:
            return self.ask(request, size, self.send)
        if type(request) is AskTicket:
            return self._give_ticket(request)
        if type(request) is api.Login and (reason := refusal("this client", request.release, "the gateway")):
            return self._refuse(request.id, Unauthorized(reason))  # Every release gives up at once on that error.
        self.receive(request, size)
        if self.logged_in:
            source.bytes_max = self.all.limits.request_bytes_max
            if type(request) is api.Login:
                self.connection.on_moves = self.send
                if self.all.moves:
                    self.send(self.all.moves)

    def _give_ticket(self, request: AskTicket) -> None:
        try:
            if self.logged_in:
                raise BadRequest("ask for a ticket on a connection of its own")
            self.all.admit(self.connection, request.token)
        except SteeringError as error:
            return self._refuse(request.id, error)
        assert self.connection.permit is not None
        ticket = self.all.sessions.issue_ticket(self.connection.permit, self.connection.session)
        self.send(NewTicket(request.id, ticket))
        self.hang_up()


def _decode_bounded(data: memoryview) -> tuple[Any, int]:
    """A request and the size to count it as, or its refusal if decoding it would take too much memory."""
    size = len(data)
    if size > link.GREETING_BYTES_MAX:
        if (decoded := sizes.decoded_bytes(data, _DECODED_BYTES_MAX)) > _DECODED_BYTES_MAX:
            error = BadRequest("the arguments hold too many separate values; send long lists as NumPy arrays")
            return api.Failure.of(_NUMBERED.decode(data).id, error), size
        size = max(size, decoded // _QUERY_GROWTH)
    return _DECODER.decode(data), size


def _let_go(closed: link.Link) -> None:
    """So that a closed link and its conversation are freed at once, without the collector."""
    closed.on_message = lambda link, request: None

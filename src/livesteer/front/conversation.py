"""One client's exchange of messages with the gateway, the same over a native link and a WebSocket."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from livesteer.front.doors import Door
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unauthorized
from livesteer.wire import api, codec
from livesteer.wire.link import Link

if TYPE_CHECKING:
    from livesteer.front.server import Front

_DECODER = codec.decoder(api.Request)
_CHANGES = (api.Submit, api.SetBudget)
_LARGE = (api.Reply, api.Records, api.Status, api.Catalogue)  # all safe to ask for again


class Conversation:
    """Subclasses provide the transport: `send`, and `hang_up`, which closes once what was sent has gone."""

    def __init__(self, front: Front, door: Door) -> None:
        self.front, self.door = front, door
        self.caller: Any = None
        self.held_bytes = 0  # queued for sending, but not yet given to the transport
        self._unanswered = 0

    def send(self, response: Any) -> None:
        raise NotImplementedError

    def hang_up(self) -> None:
        raise NotImplementedError

    def receive(self, request: Any) -> None:
        kind = type(request)
        if self.caller is None or kind is api.Login:
            self._log_in(request)
        elif kind is api.Ping:
            self.send(request)
        else:
            self.ask(request, self.answer)

    def ask(self, request: Any, respond: Callable[[Any], None]) -> None:
        """Pass a request to the gateway, if this client may make another."""
        doors, grant = self.front.doors, self.door.grant
        if grant is None:
            return
        if isinstance(request, _CHANGES) and doors.keyring.revoked(grant):
            return doors.revoke(self.door)
        if self._unanswered >= doors.limits.unanswered_max:
            doors.counters["refused_unanswered"] += 1
            error = Overloaded(f"this connection already has {self._unanswered} requests unanswered; wait for some")
            return respond(api.Failure.of(request.id, error))

        def answered(response: Any) -> None:
            self._unanswered -= 1
            respond(response)

        self._unanswered += 1
        self.front.gateway.handle(self.caller, request, answered)

    def answer(self, response: Any) -> None:
        doors = self.front.doors
        if isinstance(response, _LARGE) and not doors.has_room(self.door, self.held_bytes):
            doors.counters["refused_unsent"] += 1
            error = Overloaded("replies are asked for faster than they are read; keep fewer requests open at once")
            response = api.Failure.of(response.id, error)
        try:
            self.send(response)
        except (TypeError, OverflowError) as error:
            self.send(api.Failure.of(response.id, BadRequest(f"the view's answer cannot be sent: {error}")))

    def _log_in(self, request: Any) -> None:
        try:
            if not isinstance(request, api.Login):
                raise Unauthorized("the first message must be a Login with a token")
            caller = self.front.doors.admit(self.door, request.token)
            if self.caller is not None and caller is not self.caller:
                self.caller.gone = True
                raise Unauthorized("this connection is logged in with another token; open a new one")
            self.caller = caller
        except SteeringError as error:
            return self._refuse(request.id, error)
        self.door.on_revoked = lambda: self._refuse(0, Unauthorized("the token has been revoked; ask for a new one"))
        self.send(self.front.welcome(request.id, self.caller))

    def _refuse(self, id: int, error: SteeringError) -> None:
        self.send(api.Failure.of(id, error))
        self.hang_up()


def _let_go(link: Link) -> None:
    """So that a closed link and its conversation are freed at once, without the collector."""
    link.on_message = lambda link, request: None


class Native(Conversation):
    """The Python client's connection."""

    def __init__(self, front: Front, door: Door) -> None:
        super().__init__(front, door)
        self.link = Link(_DECODER, self._on_message, _let_go, accepted=True)
        self.link.farewell = lambda reason: api.Failure.of(0, BadRequest(reason))

    def send(self, response: Any) -> None:
        self.link.send(response)

    def hang_up(self) -> None:
        self.link.close(flush=True)

    def _on_message(self, link: Link, request: Any) -> None:
        self.receive(request)
        if self.caller is not None:
            link.bytes_max = self.front.limits.request_bytes_max

"""What stands for a token in a link and in a browser, where it could be read by others.

- A ticket opens the console once, within minutes. It is known only to the gateway process that issued it.
- A session key is what a browser keeps in place of its ticket or token. It is signed with a secret that exists only in
  the memory of the process that holds the gateway's port, and of its forks. So whoever gets that port later, and is
  sent the key by an open page, gets one that no gateway takes.

Both have the rights of the token that they came from, and end when that is revoked.
"""

from __future__ import annotations

import hmac
import secrets
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

from livesteer.front.tokens import Permit, digest_of
from livesteer.model.errors import Unauthorized
from livesteer.wire import api

TICKET_PREFIX = "lst_"
KEY_PREFIX = "lsk_"
TICKET_S = 600.0
TICKETS_MAX = 64  # Each token may have this many unused, and its oldest makes way.
_CURE = "`livesteer console` prints a new link"


class AskTicket(api.Message):
    """Sent on a native link in place of a Login. Answered by NewTicket."""

    token: str


class NewTicket(api.Message):
    ticket: str


class _Grant(NamedTuple):
    token_digest: str
    ends_at: float


@cache
def port_secret() -> bytes:
    """A supervisor calls this once it holds a port, so that sessions outlast restarts of the gateways that it forks."""
    return secrets.token_bytes(32)


def session_key(token_digest: str) -> str:
    return f"{KEY_PREFIX}{token_digest}.{hmac.digest(port_secret(), token_digest.encode(), 'sha256').hex()}"


class Sessions:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._tickets: dict[str, _Grant] = {}  # By the ticket's digest, oldest first.

    def issue_ticket(self, permit: Permit) -> str:
        now = self._clock()
        self._tickets = {name: grant for name, grant in self._tickets.items() if grant.ends_at > now}
        own = [name for name, grant in self._tickets.items() if grant.token_digest == permit.digest]
        if len(own) >= TICKETS_MAX:
            del self._tickets[own[0]]
        ticket = TICKET_PREFIX + secrets.token_urlsafe(24)
        self._tickets[digest_of(ticket)] = _Grant(permit.digest, now + TICKET_S)
        return ticket

    def token_digest(self, secret: str) -> str:
        """The digest of the token that a ticket, session key or token stands for. This uses a ticket up."""
        if secret.startswith(TICKET_PREFIX):
            grant = self._tickets.pop(digest_of(secret), None)
            if grant is None or grant.ends_at <= self._clock():
                raise Unauthorized(f"this link has been used, has expired, or is for another gateway; {_CURE}")
            return grant.token_digest
        if secret.startswith(KEY_PREFIX):
            digest = secret.removeprefix(KEY_PREFIX).partition(".")[0]
            if not (secret.isascii() and hmac.compare_digest(secret, session_key(digest))):
                raise Unauthorized(f"this session ended with the job that opened it; {_CURE}")
            return digest
        return digest_of(secret)

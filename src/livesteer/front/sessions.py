"""What stands for a token in a link and in a browser, where it could be read by others.

- A ticket opens the console once, within minutes. It is known only to the gateway process that issued it.
- A session key is what a browser keeps in place of its ticket or token. It is signed with a secret that exists only in
  the memory of the process that holds the gateway's port, and of its forks. So whoever gets that port later, and is
  sent the key by an open page, gets one that no gateway takes.

  A page that was given a token over HTTPS keeps a key that is signed with the run's secret, and so outlasts the job.
- A receipt lets a browser end its session, and nothing else. So the browser may keep it after signing out.

Each has the rights of the token that it came from, and ends when that is revoked. A session's name is that token's id
and some random digits. Its key, and the tickets and tile addresses that it asks for, carry that name. Signing out
revokes the name as a token is revoked, so that it holds at every gateway and after a restart (see `revocations`).

A token other than the owner's is one person's, and signing out ends all of that person's consoles. So their names share
a *visit*, which is the token's id and the number of its sign-outs so far, and it is the visit that is revoked.
"""

from __future__ import annotations

import hmac
import itertools
import secrets
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

from livesteer.front.tokens import ID_CHARS, Permit, digest_of
from livesteer.model.errors import Unauthorized
from livesteer.model.monitors import OWNER
from livesteer.wire import api

TICKET_PREFIX = "lst_"
KEY_PREFIX = "lsk_"
SEAL_PREFIX = "lse_"  # See `seals`.
TICKET_S = 600.0
TICKETS_MAX = 64  # Each token may have this many unused, and its oldest makes way.
_COUNT_CHARS, _RANDOM_CHARS = 4, 12
_CURE = "`livesteer console` prints a new link"
SIGNED_OUT = "this session has been signed out"


class AskTicket(api.Message):
    """Sent on a native link in place of a Login. Answered by NewTicket."""

    token: str


class NewTicket(api.Message):
    ticket: str


class Holder(NamedTuple):
    """Whom a secret stands for."""

    token_digest: str
    session: str = ""  # A token has none.


class _Grant(NamedTuple):
    permit: Permit
    session: str  # If it is empty, the session begins when the ticket is used, so a sign-out doesn't spoil the link.
    ends_at: float


@cache
def port_secret() -> bytes:
    """A supervisor calls this once it holds a port, so that sessions outlast restarts of the gateways that it forks."""
    return secrets.token_bytes(32)


def job_name() -> str:
    """It lasts as long as `port_secret`, and gives nothing away."""
    return hmac.digest(port_secret(), b"job", "sha256").hex()


def visit_of(session: str) -> str:
    """The name that is revoked to end a session. One that belongs to no visit has its own."""
    has_visit = len(session) == ID_CHARS + _COUNT_CHARS + _RANDOM_CHARS
    return session[:-_RANDOM_CHARS] if has_visit else session


def _signed(text: str, secret: bytes) -> str:
    return f"{text}.{hmac.digest(secret, text.encode(), 'sha256').hex()}"


def _is_signed(signed: str, secret: bytes) -> bool:
    return signed.isascii() and hmac.compare_digest(signed, _signed(signed.rpartition(".")[0], secret))


class Sessions:
    def __init__(self, clock: Callable[[], float], run_secret: str, is_revoked: Callable[[str], bool]) -> None:
        self._clock, self._is_revoked = clock, is_revoked
        self._lasting, self._receipts = (f"{use} {run_secret}".encode() for use in ("keys", "receipts"))
        self._tickets: dict[str, _Grant] = {}  # By the ticket's digest, oldest first.

    def begin(self, permit: Permit, is_console: bool) -> str:
        """A name is short, since the log lists those that have ended. It is no secret, as what carries it is signed."""
        start = permit.id
        if is_console and permit.user != OWNER:
            visits = (f"{permit.id}{count:0{_COUNT_CHARS}x}" for count in itertools.count())
            start = next(itertools.filterfalse(self._is_revoked, visits))
        return start + secrets.token_hex(_RANDOM_CHARS // 2)

    def has_ended(self, session: str) -> bool:
        return self._is_revoked(visit_of(session))

    def key(self, holder: Holder, is_lasting: bool = False) -> str:
        return _signed(KEY_PREFIX + ".".join(holder), self._lasting if is_lasting else port_secret())

    def receipt(self, session: str) -> str:
        return _signed(session, self._receipts)

    def named_by(self, receipts: list[str]) -> frozenset[str]:
        """The visits of those that are this run's."""
        return frozenset(visit_of(it.partition(".")[0]) for it in receipts if _is_signed(it, self._receipts))

    def issue_ticket(self, permit: Permit, session: str = "") -> str:
        now = self._clock()
        self._tickets = {name: grant for name, grant in self._tickets.items() if grant.ends_at > now}
        own = [name for name, grant in self._tickets.items() if grant.permit.digest == permit.digest]
        if len(own) >= TICKETS_MAX:
            del self._tickets[own[0]]
        ticket = TICKET_PREFIX + secrets.token_urlsafe(24)
        self._tickets[digest_of(ticket)] = _Grant(permit, session, now + TICKET_S)
        return ticket

    def holder_of(self, secret: str) -> Holder:
        """Of a ticket, a session key or a token. This uses a ticket up."""
        if secret.startswith(TICKET_PREFIX):
            grant = self._tickets.pop(digest_of(secret), None)
            if grant is None or grant.ends_at <= self._clock():
                raise Unauthorized(f"this link has been used, has expired, or is for another gateway; {_CURE}")
            return Holder(grant.permit.digest, grant.session or self.begin(grant.permit, is_console=True))
        if secret.startswith(KEY_PREFIX):
            if not (_is_signed(secret, port_secret()) or _is_signed(secret, self._lasting)):
                raise Unauthorized(f"this session ended with the job that opened it; {_CURE}")
            return Holder(*secret.removeprefix(KEY_PREFIX).split(".")[:2])
        return Holder(digest_of(secret))

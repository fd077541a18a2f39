"""Researchers' tokens. The run's folder holds one small file for each, named by its hash, and never the token.

With a file apiece, issuing and revoking need no lock, and gateways that share the folder need no message.
"""

from __future__ import annotations

import hashlib
import hmac
import os
import secrets
import time
from pathlib import Path

import msgspec

from livesteer.log.disk import sync_folder
from livesteer.model.errors import BadRequest, Unauthorized

FOLDER_NAME = "tokens"
USER_CHARS_MAX = 64
ID_CHARS = 8


class Grant(msgspec.Struct, frozen=True):
    digest: str
    user: str
    can_steer: bool
    issued_at: float  # Unix time

    @property
    def id(self) -> str:
        """Names the token in listings, and gives nothing away."""
        return self.digest[:ID_CHARS]


def issue(folder: str | Path, user: str, can_steer: bool) -> str:
    """Make a token. This is the only time that it can be seen."""
    if not 0 < len(user) <= USER_CHARS_MAX or not user.isprintable() or user != user.strip():
        raise BadRequest(f"a user's name has 1 to {USER_CHARS_MAX} printable characters, and no space at either end")
    token = "ls_" + secrets.token_urlsafe(24)
    grant = Grant(_digest(token), user, can_steer, time.time())
    home = Path(folder) / FOLDER_NAME
    home.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = home / f"{grant.digest}.new"
    with open(draft, "xb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(msgspec.json.encode(grant))
        file.flush()
        os.fsync(file.fileno())
    draft.rename(draft.with_suffix(".json"))
    sync_folder(home)
    return token


def grants(folder: str | Path) -> list[Grant]:
    """All valid tokens, oldest first."""
    keyring = Keyring(folder)
    keyring.refresh()
    return sorted(keyring.grants.values(), key=lambda grant: grant.issued_at)


def revoke(folder: str | Path, who: str) -> list[Grant]:
    """Revoke all of a user's tokens, or the one with this id. Returns those revoked."""
    home = Path(folder) / FOLDER_NAME
    revoked = [grant for grant in grants(folder) if who in (grant.user, grant.id)]
    for grant in revoked:
        (home / f"{grant.digest}.json").unlink(missing_ok=True)
        sync_folder(home)
    return revoked


class Keyring:
    """A gateway's copy of the valid tokens."""

    def __init__(self, folder: str | Path) -> None:
        self._home = Path(folder) / FOLDER_NAME
        self.grants: dict[str, Grant] = {}  # by digest

    def refresh(self) -> None:
        try:
            digests = [name.removesuffix(".json") for name in os.listdir(self._home) if name.endswith(".json")]
        except FileNotFoundError:
            digests = []
        except OSError:
            return  # Being out of descriptors, say, revokes nobody.
        found = {digest: self.grants.get(digest) or self._read(digest) for digest in digests}
        self.grants = {digest: grant for digest, grant in found.items() if grant is not None}

    def check(self, token: str) -> Grant:
        digest = _digest(token)
        grant = self._match(digest)
        if grant is None:
            self.refresh()
            grant = self._match(digest)
        if grant is None or self.revoked(grant):
            raise Unauthorized("the token is wrong or has been revoked; `livesteer token add` makes a new one")
        return grant

    def revoked(self, grant: Grant) -> bool:
        """Asks the disk, so it is true from the moment that `revoke` returns."""
        return not os.path.exists(f"{self._home}/{grant.digest}.json")

    def _match(self, digest: str) -> Grant | None:
        matches = [grant for known, grant in self.grants.items() if hmac.compare_digest(known, digest)]
        return matches[0] if matches else None

    def _read(self, digest: str) -> Grant | None:
        try:
            grant = msgspec.json.decode((self._home / f"{digest}.json").read_bytes(), type=Grant)
        except (OSError, ValueError, msgspec.DecodeError):
            return None
        return grant if grant.digest == digest and digest.isascii() else None


def _digest(token: str) -> str:
    """A token is 192 random bits, so a fast hash with no salt is enough."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()

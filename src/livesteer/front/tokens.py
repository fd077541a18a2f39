"""Researchers' tokens. The run's folder holds one small file for each, named by its hash, and never the token.

With a file apiece, issuing and revoking need no lock, and gateways that share the folder need no message. Revoking
adds a file too, so copying the folder in either direction can only spread it. Beside them is the authority by which
clients know those gateways, so that it is copied with them and lasts as they do.

A copy of the folder lacks the revocations since it was made. So the run's log holds them too (see `revocations`), and
a copy that is made to start or restore a run puts its tokens in doubt, until the owner adopts them. So it is with
a token whose file has been put back into the original.

Release 8e7a9b2 revoked a token by deleting its file, which left it in every copy of the folder. So an earlier release's
token counts only in the original folder, or once it has been adopted there.
"""

from __future__ import annotations

import hashlib
import os
import secrets
import ssl
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from livesteer.front.births import Birth, birth_of, is_same
from livesteer.log.disk import sync_folder
from livesteer.log.thread import DiskThread
from livesteer.model.errors import BadRequest, Unauthorized, Unavailable
from livesteer.wire import public

FOLDER_NAME = "tokens"
AUTHORITY, CERTIFICATE = "authority.pem", "ca.pem"  # the first holds its key too; the second can be handed out
REVOKED = ".revoked"
USER_CHARS_MAX = 64
ID_CHARS = 8
DISK_WAIT_S, SWEEP_WAIT_S = 0.25, 0.02
_FEW, _SETTLED_S, _LISTED_S = 100, 2.5, 10.0
NOT_ADOPTED = (
    "the token is from an earlier release, which may have revoked it in another copy of the run's folder. To keep such "
    "tokens, the run's owner runs `livesteer token adopt` in the original folder, and copies tokens/ to any copies"
)
IN_DOUBT = (
    "the run was started from what may be a copy of its folder, and the token may have been revoked in the original. "
    "To keep such tokens, the run's owner checks `livesteer token list`, and runs `livesteer token adopt`"
)


class Permit(msgspec.Struct, frozen=True):
    digest: str
    user: str
    can_steer: bool
    issued_at: float  # Unix time
    adopted: bool = False  # Earlier releases' files lack this.
    in_doubt: bool = False  # It may have been revoked in the folder that this one was copied from.
    birth: Birth | None = None  # of the file that it was written in
    first_run: str = ""  # The first run in which it was valid. It is empty until the folder is started again.

    @property
    def id(self) -> str:
        """Names the token in listings, and gives nothing away."""
        return self.digest[:ID_CHARS]


def issue(folder: str | Path, user: str, can_steer: bool) -> str:
    """Make a token. This is the only time that it can be seen."""
    if not 0 < len(user) <= USER_CHARS_MAX or not user.isprintable() or user != user.strip():
        raise BadRequest(f"a user's name has 1 to {USER_CHARS_MAX} printable characters, and no space at either end")
    token = public.new_token(pin(authority(folder)))
    permit = Permit(digest_of(token), user, can_steer, time.time())
    mark(folder, [permit], in_doubt=False)
    return token


def mark(folder: str | Path, marked: Iterable[Permit], in_doubt: bool) -> None:
    """Have gateways refuse these tokens as in doubt, or take them whichever release made them."""
    home = Path(folder) / FOLDER_NAME
    for permit in marked:
        changed = msgspec.structs.replace(permit, adopted=not in_doubt, in_doubt=in_doubt)
        os.replace(_draft(home, partial(_encoded, changed)), home / f"{permit.digest}.json")
        sync_folder(home)


def note_last_run(folder: str | Path, run_id: str) -> None:
    """The folder's tokens outlive its last run, so their requests may still be meant for that one."""
    for permit in [it for it in permits(folder) if not it.first_run]:
        mark(folder, [msgspec.structs.replace(permit, first_run=run_id)], permit.in_doubt)


def _encoded(permit: Permit, file: Path) -> bytes:
    return msgspec.json.encode(msgspec.structs.replace(permit, birth=birth_of(file)))


def is_put_back(folder: str | Path, permit: Permit) -> bool:
    """Whether its file is a copy. Revoking renames the original, so only a copy can bring a revoked token back."""
    with suppress(FileNotFoundError):
        now = birth_of(Path(folder) / FOLDER_NAME / f"{permit.digest}.json")
        return not is_same(permit.birth or now, now)
    return False


def authority(folder: str | Path) -> bytes:
    """The certificate and key of the folder's gateways, as PEM. They are made when first needed."""
    home = Path(folder) / FOLDER_NAME
    if not (home / AUTHORITY).exists():
        from livesteer.wire.certificates import new_public_authority

        home.mkdir(mode=0o700, parents=True, exist_ok=True)
        _create(home / AUTHORITY, new_public_authority())
        _create(home / CERTIFICATE, _certificate((home / AUTHORITY).read_bytes()).encode())
    return (home / AUTHORITY).read_bytes()


def pin(authority_pem: bytes) -> str:
    return public.pin_of(ssl.PEM_cert_to_DER_cert(_certificate(authority_pem)))


def _certificate(authority_pem: bytes) -> str:
    return "".join(authority_pem.decode().partition(ssl.PEM_FOOTER + "\n")[:2])


def _draft(home: Path, content_for: Callable[[Path], bytes]) -> Path:
    """A new file on the disk, for this user alone."""
    draft = home / f"{secrets.token_urlsafe(8)}.new"
    with open(draft, "xb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(content_for(draft))
        file.flush()
        os.fsync(file.fileno())
    return draft


def _create(path: Path, content: bytes) -> None:
    """Whole or not at all. If two processes race, the first one's stays."""
    draft = _draft(path.parent, lambda _: content)
    with suppress(FileExistsError):
        os.link(draft, path)
    draft.unlink()
    sync_folder(path.parent)


def permits(folder: str | Path) -> list[Permit]:
    """All valid tokens, oldest first."""
    return sorted(_valid(Path(folder) / FOLDER_NAME, {}).values(), key=lambda permit: permit.issued_at)


def named(folder: str | Path, who: str) -> list[Permit]:
    """All of a user's valid tokens, or the one with this id."""
    return [permit for permit in permits(folder) if who in (permit.user, permit.id)]


def revoke(folder: str | Path, who: str) -> list[Permit]:
    """Returns those revoked."""
    revoked = named(folder, who)
    revoke_digests(folder, [permit.digest for permit in revoked])
    return revoked


def revoke_digests(folder: str | Path, digests: Iterable[str]) -> list[str]:
    """Also those of tokens that the folder has yet to be given. Returns all that are revoked there."""
    home = Path(folder) / FOLDER_NAME
    for digest in (fresh := set(filter(str.isalnum, digests)) - _digests(home, REVOKED)):
        try:
            os.rename(home / f"{digest}.json", home / f"{digest}{REVOKED}")  # which works on a full disk
            _spoil_links(home, digest)
        except FileNotFoundError:
            (home / f"{digest}{REVOKED}").touch(0o600)
    if fresh:
        sync_folder(home)
    return revoked_digests(folder)


def forget_sessions(folder: str | Path) -> None:
    """For a new run, which takes no key of an earlier one. Each run's log keeps its own signed-out sessions."""
    for name in revoked_digests(folder):
        if len(name) < len(digest_of("")):
            (Path(folder) / FOLDER_NAME / f"{name}{REVOKED}").unlink(missing_ok=True)


def _spoil_links(home: Path, digest: str) -> None:
    """A copy that `cp -l` made shares the file, and so its birth. Writing in place puts that in doubt."""
    with suppress(OSError), open(home / f"{digest}{REVOKED}", "r+b") as file:
        if permit := _read(home, digest, REVOKED):
            file.write(msgspec.json.encode(msgspec.structs.replace(permit, adopted=False, in_doubt=True)))
            file.truncate()


def revoked_digests(folder: str | Path) -> list[str]:
    return sorted(_digests(Path(folder) / FOLDER_NAME, REVOKED))


def was_revoked(folder: str | Path, who: str) -> bool:
    found = (_read(Path(folder) / FOLDER_NAME, digest, REVOKED) for digest in revoked_digests(folder))
    return any(permit and who in (permit.user, permit.id) for permit in found)


class Keyring:
    """A gateway's copy of the valid tokens. While a shared folder hangs, the gateway goes on with what it knows."""

    def __init__(self, folder: str | Path) -> None:
        self._home = Path(folder) / FOLDER_NAME
        self.permits: dict[str, Permit] = {}  # by digest
        self.authority: bytes | None = None  # as last read
        self.is_original = False  # True if the folder is known not to be a copy.
        self.logged: Callable[[], frozenset[str]] = frozenset  # gives the revocations that the run's log holds
        self._logged: frozenset[str] = frozenset()
        self._found: dict[str, Permit] = {}
        self.banned: set[str] = set()  # the digests of revoked tokens, and the names of signed-out sessions
        self._applied = self._found  # as `permits` was last made from
        self._stamp: object = None  # of the folder
        self._stamped_at = self._listed_at = 0.0  # when that was first seen, and when the folder was last listed
        self._disk = DiskThread()

    def refresh(self, wait_s: float = SWEEP_WAIT_S, if_changed: bool = False) -> bool:
        """False if the folder hasn't been read in time. Being out of descriptors, say, revokes nobody."""
        is_fresh = False
        with suppress(OSError):
            self._disk.call(partial(self._look, if_changed), DISK_WAIT_S, wait_s)
            is_fresh = True
        logged = self.logged()
        if self._found is not self._applied or len(logged) != len(self._logged):
            self._logged = logged
            self.ban(logged)
        return is_fresh

    def ban(self, digests: Iterable[str]) -> None:
        """Revoke tokens here, whatever the folder says."""
        self.banned.update(digests)
        self._applied = self._found
        self.permits = {
            digest: permit
            for digest, permit in self._applied.items()
            if self._counts(permit) and digest not in self.banned
        }

    def _counts(self, permit: Permit) -> bool:
        return (permit.adopted or self.is_original) and not permit.in_doubt

    def check(self, token: str) -> Permit:
        return self.check_digest(digest_of(token))

    def check_digest(self, digest: str) -> Permit:
        is_sure = digest in self.permits or digest in self.banned or self.refresh(DISK_WAIT_S)
        permit = self.permits.get(digest)
        if permit is None and not is_sure:
            raise Unavailable("this gateway doesn't know the token, and can't read the run's folder just now")
        if permit is None and digest in self._found and digest not in self.banned:
            raise Unauthorized(IN_DOUBT if self._found[digest].in_doubt else NOT_ADOPTED)
        if permit is None or self.revoked(permit):
            raise Unauthorized("the token is wrong or has been revoked; `livesteer token add` makes a new one")
        return permit

    def revoked(self, permit: Permit) -> bool:
        """Asks the disk, so it is true from the moment that `revoke` returns."""
        if permit.digest in self.logged():
            return True
        with suppress(OSError):
            look = partial(_is_revoked, self._home / permit.digest)
            return permit.digest in self.banned or self._disk.call(look, DISK_WAIT_S)
        return permit.digest not in self.permits

    def _look(self, if_changed: bool) -> None:
        """On the thread. A slow reading counts at the next refresh.

        Listing 2,000 tokens holds every client up for 6 ms, so a folder that is as it was is seldom listed. Its time
        may be coarse, and so is believed only once it has stood for a while.
        """
        now, stamp = time.monotonic(), None
        with suppress(FileNotFoundError):
            stamp = self._home.stat().st_ctime_ns
        if stamp != self._stamp:
            self._stamp, self._stamped_at = stamp, now
        is_known = self._stamped_at + _SETTLED_S < self._listed_at and now < self._listed_at + _LISTED_S
        if if_changed and is_known and len(self._found) > _FEW:
            return
        self._found = _valid(self._home, {name: it for name, it in self._found.items() if self._counts(it)})
        self._listed_at = now
        with suppress(FileNotFoundError):
            self.authority = (self._home / AUTHORITY).read_bytes()


def _valid(home: Path, known: dict[str, Permit]) -> dict[str, Permit]:
    digests = _digests(home, ".json") - _digests(home, REVOKED)
    return {digest: permit for digest in digests if (permit := known.get(digest) or _read(home, digest))}


def _is_revoked(stem: Path) -> bool:
    return stem.with_suffix(REVOKED).exists() or not stem.with_suffix(".json").exists()


def _digests(home: Path, suffix: str) -> set[str]:
    with suppress(FileNotFoundError):
        return {name.removesuffix(suffix) for name in os.listdir(home) if name.endswith(suffix)}
    return set()


def _read(home: Path, digest: str, suffix: str = ".json") -> Permit | None:
    try:
        permit = msgspec.json.decode((home / f"{digest}{suffix}").read_bytes(), type=Permit)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    return permit if permit.digest == digest and digest.isascii() else None


def digest_of(token: str) -> str:
    """A token has 192 random bits, so a fast hash with no salt is enough, and timing its look-up reveals nothing."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()

"""What the command log holds.

Entries have dense indices from 1. Each hash covers the one before it, starting from the run's id, so two
holders that agree on (index, hash) agree on every entry up to there. Bodies are stored and sent as the bytes
that were hashed, and never encoded again.
"""

from __future__ import annotations

from hashlib import blake2b
from typing import Any, Literal

from msgspec import Struct

ENTRY_BYTES_MAX = 256 * 1024
BACKLOG_MAX = 4096  # entries whose step is not saved yet; ranks remember twice as many outcomes
WAIT_FOR_TURN_S = 0.25  # the longest that a gateway keeps a command out of the log before it refuses it


class Blob(Struct, frozen=True):
    """An array too large for an entry, stored beside the log: raw C-order bytes, named by their SHA-256."""

    param: str
    digest: str
    dtype: str
    shape: tuple[int, ...]


class Command(Struct, frozen=True, omit_defaults=True):
    """The body of an entry. `args` have been checked against the declaration, and are in wire form."""

    key: str
    name: str
    args: dict[str, Any]
    user: str = ""
    client: str = ""
    seq: int = 0
    logged_at: float = 0.0  # Unix time
    effects: tuple[str, ...] = ()
    checked: bool = False
    stock: bool = False  # it can't fail, so ranks need not compare how it went
    blob: Blob | None = None


class Entry(Struct, frozen=True, array_like=True, gc=False):
    index: int
    body: bytes
    hash: bytes


Fate = Literal["applied", "deleted", "rejected", "failed", "skipped", "not_applied"]
ONLY_HERE = 8  # is added to the number of a rank's fate, while it doesn't know whether another's handler raised


class Outcome(Struct, frozen=True, omit_defaults=True, gc=False):
    """What became of an entry.

    deleted: no rank had its target. rejected: its check failed, so no rank applied it. failed: its handler raised
    on `ranks`. skipped: a resume left it behind. not_applied: the run ended first; this one is never saved.
    `pieces` is None when some node could not be asked.
    """

    index: int
    step: int | None
    status: Fate = "applied"
    pieces: int | None = None
    ranks: tuple[int, ...] = ()
    error: str = ""


class Progress(Struct, frozen=True):
    """How far an attempt has applied the log. A checkpoint holds one, encoded as MessagePack."""

    run_id: str
    step: int  # the last boundary; -1 before the first
    index: int
    hash: bytes
    recent: list[tuple[int, int]] = []  # (index, step) of the newest entries: all that may be unsaved, in order
    skipped: list[int] = []
    incarnations: dict[str, int] = {}
    values: dict[str, dict[str, Any]] = {}  # of parameters objects, by key
    rejected: list[int] = []  # those of the recent entries whose checks failed
    failed: list[int] = []  # those whose handlers raised
    format: int = 1


class Script(Struct, frozen=True):
    """Entries whose steps are saved, for ranks to apply at exactly those steps."""

    run_id: str
    entries: list[Entry] = []
    steps: list[int] = []
    skipped: list[int] = []


def genesis(run_id: str) -> bytes:
    """The hash at index 0."""
    return blake2b(run_id.encode(), digest_size=16).digest()


def chain(previous: bytes, body: bytes) -> bytes:
    return blake2b(previous + body, digest_size=16).digest()

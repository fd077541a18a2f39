"""Which release this is, and the words with which it refuses another.

Ranks, roles and Python clients work together only if they have the same PROTOCOL. Each names its `Release` before
anything else, so that struct and the messages that carry it keep their form in every release.
"""

from __future__ import annotations

from msgspec import Struct

VERSION = "0.4.0"
# A release must raise this if it changes a message, the layout of shared memory, or the meaning of either.
PROTOCOL = 10


class Release(Struct, frozen=True, array_like=True):
    """The defaults stand for the releases that did not name themselves."""

    protocol: int = 0
    version: str = "0.2.0 or earlier"


OURS = Release(PROTOCOL, VERSION)


def refusal(they: str, theirs: Release, we: str, ours: Release = OURS) -> str:
    """Why two parts can't work together, or nothing if they can."""
    if theirs.protocol == ours.protocol:
        return ""
    return (
        f"{they} has Livesteer {theirs.version[:40]} and {we} has {ours.version}, which speak different protocols; "
        "install one release for all ranks, roles and clients, and restart those that change"
    )

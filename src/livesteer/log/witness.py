"""The user's state folder, which remembers what no copy of a run's folder can: how far its log has been, and which
tokens have been revoked. It speaks only for the machines that share it. journal/witness.md gives the reasons.

Nothing depends on it. A state folder that is missing, can't be written or hangs is passed over.
"""

from __future__ import annotations

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from livesteer.log import marks
from livesteer.log.disk import sync_folder
from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster

T = TypeVar("T")
_PATIENCE_S = 1.0
_REVOKED = "revoked"


def marks_of(cluster: Cluster) -> list[Path]:
    """One for each gateway, or none if they can't be read, or if `forget` could not remove them."""

    def usable(folder: Path) -> list[Path]:
        marks.read_marks(paths := marks.marks_in(folder, cluster))
        paths[0].parent.mkdir(0o700, exist_ok=True)
        return paths if os.access(paths[0].parent, os.W_OK) else []

    return _in_folder(usable)


def forget(cluster: Cluster) -> None:
    """On a person's word that a log is the newest."""
    for path in marks_of(cluster):
        with suppress(OSError):
            path.unlink()


def note_revoked(digests: Iterable[str]) -> None:
    def note(folder: Path) -> list[None]:
        (folder / _REVOKED).mkdir(0o700, exist_ok=True)
        for digest in digests:
            (folder / _REVOKED / digest).touch(0o600)
        sync_folder(folder / _REVOKED)
        return []

    _in_folder(note)


def revoked_among(digests: Iterable[str]) -> list[str]:
    """A token is random, so one that was revoked in any folder is the same token wherever it is found."""
    return _in_folder(lambda folder: sorted({*os.listdir(folder / _REVOKED)}.intersection(digests)))


def _in_folder(work: Callable[[Path], list[T]]) -> list[T]:
    def look() -> list[T]:
        state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
        (folder := state / "livesteer").mkdir(0o700, parents=True, exist_ok=True)
        return work(folder)

    with suppress(OSError, RuntimeError):  # The second is for a user who has no home.
        return DiskThread().call(look, _PATIENCE_S)
    return []

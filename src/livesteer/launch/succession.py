"""The one way in which a folder succeeds a run, by a restore or by a take-over.

1. Each old folder that can be reached gets a note, and its log is taken from any gateway that still has it. What is
   read of those logs afterwards is all that they will ever have acked.
2. The caller fills the new folder, and writes its cluster.json last. If it fails before that, the notes are removed.
3. Each old log is ended for good, and names the new folder. log/endings.py says how a kill at any point is mended.

A lock in each old folder keeps out a second tool, whose folder would succeed the same log.
"""

from __future__ import annotations

import asyncio
import os
import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from livesteer.front import tokens
from livesteer.launch.restore import Place, with_later_places
from livesteer.log import endings, home
from livesteer.log.disk import try_lock
from livesteer.log.sqlite_files import disown
from livesteer.log.succession import end_log
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import UsageError
from livesteer.rank.log.takeover import attempt_in, note_attempt, started_file


@contextmanager
def succeeding(folder: Path, places: Sequence[Place]) -> Iterator[list[str]]:
    """Around filling `folder`. The run may have gone on in each of `places`, of which its log's home is the first.

    The list then says what has become of each.
    """
    with _alone_in(places), _ending(folder, places) as said:
        yield said


@contextmanager
def _alone_in(places: Sequence[Place]) -> Iterator[None]:
    """Another tool may have finished since `places` were found, so they are found again under the locks."""
    with ExitStack() as locks:
        for place, old in {it.resolve(): old for it, old in places}.items():
            with suppress(OSError):  # It may be the folder of another user.
                (notes := endings.beginning_in(place, old).parent).mkdir(0o700, exist_ok=True)
                locks.callback(os.close, lock := os.open(notes, os.O_RDONLY))
                try:
                    try_lock(lock)
                except BlockingIOError:
                    raise UsageError(f"another restore or take-over of the run in {place} is under way") from None
        now = with_later_places([(place, load_cluster(place)) for place, _ in places])
        if [it.log_id for _, it in now] != [it.log_id for _, it in places]:
            raise UsageError(f"another restore or take-over has just moved the run to {now[0][0]}; go on there")
        yield


@contextmanager
def _ending(folder: Path, places: Sequence[Place]) -> Iterator[list[str]]:
    others, said = [it for it in places if it[0] != folder], list[str]()
    with ExitStack() as undo:
        for place, old in [it for it in others if not home.restored_into(*it)]:
            with suppress(OSError):  # `end_log` says so if the folder can't be written.
                if not endings.beginning_in(place, old).exists():  # That of a tool that was killed must stay.
                    undo.callback(_give_up, place, old)
                endings.note_beginning(folder, place, old)
                if not old.log.endpoints and home.holds_end(place, old):
                    disown(home.log_of(place, old).parent)
        yield said
        undo.pop_all()
    for place, old in others:
        with suppress(OSError):  # A job there that is only frozen then writes no checkpoint over one of the new run's.
            note_attempt(place, old.run_id, attempt_in(started_file(folder, old.run_id)) + 1)
        said.append(asyncio.run(end_log(folder, place, old)))
    for place, old in places:
        _remove(endings.beginning_in(place, old))
        _remove(endings.format_6_note_in(place, old))


def move_tokens(folder: Path, places: Sequence[Place]) -> None:
    """Gives the new folder the run's tokens, unless it has its own, and every revocation of the old folders.

    A token that only a copy has is in doubt, as it would be if the run were started in that copy.
    """
    others = [it for it in places if it[0] != folder]
    if not (folder / tokens.FOLDER_NAME).exists():
        vouched: set[str] = set()
        for place, old in others:
            with suppress(OSError):  # It may be the folder of another user.
                shutil.copytree(place / tokens.FOLDER_NAME, folder / tokens.FOLDER_NAME, dirs_exist_ok=True)
                if old.home in (0, place.stat().st_ino):
                    vouched |= {it.digest for it in tokens.permits(place) if _is_valid(place, it)}
        for permit in tokens.permits(folder):
            tokens.mark(folder, [permit], in_doubt=permit.digest not in vouched)
    for place, _ in others:
        with suppress(OSError):
            tokens.revoke_digests(folder, tokens.revoked_digests(place))


def _is_valid(folder: Path, permit: tokens.Permit) -> bool:
    return permit.adopted and not tokens.is_put_back(folder, permit)


def _give_up(folder: Path, old: Cluster) -> None:
    if endings.is_unfinished(folder, old):
        _remove(endings.beginning_in(folder, old))


def _remove(note: Path) -> None:
    with suppress(OSError):
        note.unlink()

"""The notes in a run's folder which say that another folder succeeds its log. launch/succession.py writes them.

A restore or a take-over first leaves a *beginning*, which stops this folder's gateways from acking. The succession
happens when the new folder gets its cluster.json. The log is then ended for good, and the beginning is removed.
So a beginning whose folder never got that file is from a tool that was killed, and the tool can be run again.

A SQLite log holds its own end (home.py). An etcd may not be running, so its end is a note too.
"""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path

from livesteer.log import marks
from livesteer.log.disk import sync_folder
from livesteer.log.records import Damaged
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import UsageError

UNFINISHED = (
    "a restore or a take-over of this run has not finished. If it was killed, run it again. To give it up, run "
    "`livesteer adopt` here"
)


class Ended(Damaged):
    """The log can still be read."""


def why_ended(successor: Path) -> str:
    return (
        f"the run has gone on in {successor}, which has taken this run over. Go on there. To give up all that it has "
        "gained, move that folder away, and run `livesteer adopt` here"
    )


def beginning_in(folder: Path, cluster: Cluster) -> Path:
    return marks.mark_in(folder, cluster.log_id, 0).with_name(f"{cluster.log_id}-ending")


def end_in(folder: Path, cluster: Cluster) -> Path:
    return marks.mark_in(folder, cluster.log_id, 0).with_name(f"{cluster.log_id}-restored-into")


def format_6_note_in(folder: Path, cluster: Cluster) -> Path:
    """All that a take-over of release 0.3.0 left in its parent. It is empty if that take-over was killed."""
    return folder / f"replaced-{cluster.run_id}"


def note_beginning(successor: Path, folder: Path, cluster: Cluster) -> None:
    """The successor may hold an earlier log of the run, so the note names that too."""
    _write(beginning_in(folder, cluster), b"%s\0%s" % (os.fsencode(successor.resolve()), _log_in(successor)))


def note_end(successor: Path, folder: Path, cluster: Cluster) -> None:
    _write(end_in(folder, cluster), os.fsencode(successor.resolve()))


def successor_of(folder: Path, cluster: Cluster) -> Path | None:
    """The folder in which the notes say that the run has gone on."""
    successors = _successors(folder, cluster)
    return successors[0] if successors else None


def is_unfinished(folder: Path, cluster: Cluster) -> bool:
    return _successors(folder, cluster)[:1] == [None]


def why_closed(folder: Path, cluster: Cluster) -> str:
    """Why the notes forbid this log to take commands, if they do."""
    for successor in _successors(folder, cluster):
        return why_ended(successor) if successor else UNFINISHED
    return ""


def remove_notes(folder: Path, cluster: Cluster) -> None:
    for note in _notes(folder, cluster):
        with suppress(FileNotFoundError, PermissionError):
            note.unlink()


def _notes(folder: Path, cluster: Cluster) -> list[Path]:
    """Where they may be: in this folder, and in those that it was copied from. Beginnings come first.

    A note of format 6 names no log, so it is about the one that its folder holds.
    """
    marked = [it.data_root.parent for it in marks.read_marks(marks.marks_in(folder, cluster)).values()]
    folders = [folder, Path(cluster.written_in.partition(":")[2] or folder), *marked]
    parents = [it for it in folders if it == folder or _log_in(it) == cluster.log_id.encode()]
    notes = [note_in(it, cluster) for note_in in (beginning_in, end_in) for it in folders]
    return notes + [format_6_note_in(it, cluster) for it in parents]


def _successors(folder: Path, cluster: Cluster) -> list[Path | None]:
    """One for each note. None stands for a succession that has not happened."""
    found: list[Path | None] = []
    for note in _notes(folder, cluster):
        with suppress(OSError):
            path, is_beginning, log_before = note.read_bytes().partition(b"\0")
            successor = Path(os.fsdecode(path))
            is_to_come = not path or (is_beginning and _log_in(successor) in (b"", log_before))
            found.append(None if is_to_come else successor)
    return found


def _log_in(folder: Path) -> bytes:
    with suppress(UsageError):
        return load_cluster(folder).log_id.encode()
    return b""


def _write(note: Path, content: bytes) -> None:
    note.parent.mkdir(0o700, exist_ok=True)
    with open(draft := note.with_suffix(".draft"), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(note)
    sync_folder(note.parent)

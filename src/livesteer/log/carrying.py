"""Keeps what a log has gained between a backup and the end of its gateways.

If no further command has applied, and none has been skipped or revised, there is no history to go back from. The
restore is then a move, and takes the rest of the old log along. launch/restore.py deals with all that can't be taken.
"""

from __future__ import annotations

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from livesteer.log import home, marks
from livesteer.log.exporting import MayLackCommands, export_run
from livesteer.log.records import Control, Record, decode_record
from livesteer.log.restoring import seed_path
from livesteer.log.sqlite_files import reading, record_in
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.wire import blobs, packed

_NEWEST_FIRST = "SELECT record, position FROM records ORDER BY position DESC"
_BETWEEN = "SELECT record, position FROM records WHERE position > ? AND position <= ? ORDER BY position"


class End(NamedTuple):
    """How far a log goes."""

    position: int
    head: int  # its commands
    saved: int  # those that have outcomes
    control: Control


class Carried(NamedTuple):
    before: End  # of the backup's copy, as it was given
    end: End  # and with what has been carried
    is_sure: bool  # The old log's end is known, from that log or from every gateway's marks.
    lacks: bool  # The old log is known to have more than the copy.
    theirs: End | None = None  # of the old log, if that could be read
    has_parted: bool = False  # The two logs have different records at one position.


async def carry_log(folder: Path, old: Cluster, copy: Path) -> Carried:
    """Extends this copy of a backup, which has a scratch folder to itself."""
    found, are_current = marks.read_marks(marks.marks_in(folder, old)).values(), marks.are_current(folder, old)
    is_used = home.holds_end(folder, old)
    with reading(copy) as ours:
        before = _end_of(ours)
        is_marked = is_used and are_current and any(it.position >= before.position for it in found)
        if is_marked and all(it.is_of(record_in(ours, it.position)) for it in found):
            return Carried(before, before, is_sure=True, lacks=False)
    (exported := copy.with_name("whole")).unlink(missing_ok=True)  # It would be another folder's.
    is_whole = await _export(folder, [it.data_root for it in found], exported, is_used)
    with closing(sqlite3.connect(f"{copy.absolute().as_uri()}?vfs=unix-none", uri=True)) as ours:
        ours.execute("PRAGMA locking_mode = EXCLUSIVE")
        path = next(filter(Path.exists, [exported, seed_path(folder, old)]), None)
        theirs, lacks, has_parted = _extend(ours, copy, path, old) if path else (None, False, False)
        read_to, end = theirs.position if theirs else 0, _end_of(ours)
        lacks |= any(it.position > read_to and not it.is_of(record_in(ours, it.position)) for it in found)
    is_sure = is_marked or (is_whole and read_to >= before.position)
    return Carried(before, end, is_sure, lacks, theirs if path == exported else None, has_parted)


async def _export(folder: Path, roots: list[Path], path: Path, is_used: bool) -> bool:
    """Writes what can be read of the log, if anything can. Returns whether that is sure to be all."""
    for data in dict.fromkeys([None, *roots]):
        try:
            return await export_run(folder, path, data) or is_used
        except MayLackCommands:
            return False
        except SteeringError:  # It may only lack arrays.
            pass
        if path.exists():
            return is_used
    return False


def _extend(ours: sqlite3.Connection, copy: Path, path: Path, old: Cluster) -> tuple[End, bool, bool]:
    """Returns the end of the log in `path`, whether the copy still lacks any of it, and whether the two have parted."""
    with reading(path) as database:
        before, theirs = _end_of(ours), _end_of(database)
        last = theirs.position
        if old.restore and last == old.restore.position:  # That record only begins an epoch in which nothing happened.
            last -= 1
        shared = min(last, before.position)
        if record_in(database, shared) != record_in(ours, shared):
            has_run = theirs.control.attempt > theirs.control.last_old_attempt
            return theirs, not old.restore or has_run or theirs.head > old.restore.head, True
        rest = (before.position, last)
        has_changed = theirs.saved > before.head or theirs.control.skipped != before.control.skipped
        if has_changed or theirs.control.rewrites != before.control.rewrites:
            return theirs, last > before.position, False
        held = {*packed.digests(copy)}
        for row in database.execute(_BETWEEN, rest):
            needed = _arrays_of(decode_record(*row)) - held
            if needed and needed - {*packed.digests(path)}:  # A command with no array would hold up all that follow.
                break
            for digest in needed:
                packed.pack(ours, digest, packed.unpack(path, digest) or b"")
            held |= needed
            ours.execute("INSERT INTO records (record, position) VALUES (?, ?)", row)
        ours.commit()
        return theirs, _end_of(ours).position < last, False


def _arrays_of(record: Record) -> set[str]:
    return {it.digest for _, named in blobs.blobs_in(list(record.entries())) for it in named}


def end_of_file(path: Path) -> End:
    with reading(path) as database:
        return _end_of(database)


def _end_of(database: sqlite3.Connection) -> End:
    with closing(database.execute(_NEWEST_FIRST)) as rows:
        if not (row := rows.fetchone()):
            return End(0, 0, 0, Control())
        last = decode_record(*row)
        control = last.control or next(filter(None, (decode_record(*it).control for it in rows)), Control())
    return End(row[1], last.head + len(list(last.entries())), last.saved + len(last.all_outcomes()), control)

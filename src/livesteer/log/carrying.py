"""Keeps the commands that gateways have acked between a backup and their end.

If none of those has applied, the simulation is where the backup left it. There is then no history to go back from, so
the restore is a move, and takes them along. Otherwise, or if the old log can't be read, dropped.py names them.
"""

from __future__ import annotations

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from livesteer.log import marks
from livesteer.log.exporting import export_run
from livesteer.log.records import decode_record
from livesteer.log.restoring import seed_path
from livesteer.log.sqlite_files import reading, record_in
from livesteer.model.cluster import Cluster
from livesteer.model.errors import SteeringError
from livesteer.wire import blobs, packed

_LAST = "SELECT record, position FROM records ORDER BY position DESC LIMIT 1"


async def carry_waiting(folder: Path, old: Cluster, copy: Path) -> range:
    """Adds them to this copy of a backup, which has a scratch folder to itself. Returns their indices."""
    found = marks.read_marks(marks.marks_in(folder, old)).values()
    with reading(copy) as database:
        head, _ = _counts(database)
    if marks.are_current(folder, old) and all(it.head <= head for it in found):
        return range(0)
    whole = copy.with_name("whole")
    for data in dict.fromkeys([None, *(it.data_root for it in found)]):
        with suppress(SteeringError):  # It writes what it can, even if it fails.
            await export_run(folder, whole, data)
        if whole.exists():
            return _extend(copy, whole)
    return _extend(copy, seed) if (seed := seed_path(folder, old)).exists() else range(0)


def _extend(copy: Path, whole: Path) -> range:
    with (
        reading(whole) as theirs,
        closing(sqlite3.connect(f"{copy.absolute().as_uri()}?vfs=unix-none", uri=True)) as ours,
    ):
        ours.execute("PRAGMA locking_mode = EXCLUSIVE")
        (head, _), (their_head, their_saved) = _counts(ours), _counts(theirs)
        last, position = ours.execute(_LAST).fetchone() or (None, 0)
        if record_in(theirs, position) != last or not their_saved <= head < their_head:
            return range(0)
        held = {*packed.digests(copy)}
        for row in theirs.execute("SELECT record, position FROM records WHERE position > ? ORDER BY 2", (position,)):
            uploads = blobs.blobs_in(list(decode_record(*row).entries()))
            needed = {it.digest for _, named in uploads for it in named} - held
            if needed and needed - {*packed.digests(whole)}:  # A command with no array would hold up all that follow.
                break
            for digest in needed:
                packed.pack(ours, digest, packed.unpack(whole, digest) or b"")
            held |= needed
            ours.execute("INSERT INTO records (record, position) VALUES (?, ?)", row)
        ours.commit()
        return range(head + 1, _counts(ours)[0] + 1)


def _counts(database: sqlite3.Connection) -> tuple[int, int]:
    """How many commands a log holds, and how many of those have outcomes."""
    if not (row := database.execute(_LAST).fetchone()):
        return 0, 0
    record = decode_record(*row)
    return record.head + len(list(record.entries())), record.saved + len(record.all_outcomes())

"""Reading a SQLite log for a replay. Ranks import this, so it stays light."""

from __future__ import annotations

import sqlite3
from pathlib import Path

from livesteer.log.records import Control, Damaged, decode_record, first_link, tag_of
from livesteer.log.sqlite_files import reading
from livesteer.model.entries import Entry, Outcome, Script
from livesteer.model.errors import UsageError


def read_script(path: str | Path) -> Script:
    """The entries whose steps are saved, as of one moment. The log's gateway may be running."""
    try:
        with reading(Path(path)) as database:
            return _read(database)
    except (sqlite3.Error, OSError, Damaged) as error:
        raise UsageError(
            f"cannot read {path} as a command log: {error}. Give a run's log-RUN_ID.sqlite, or an exported log"
        ) from error


def _read(database: sqlite3.Connection) -> Script:
    (run_id,) = database.execute("SELECT max(id) FROM run").fetchone()
    link, control = first_link(run_id or ""), Control()
    entries: list[Entry] = []
    outcomes: list[Outcome] = []
    for position, stored in database.execute("SELECT position, record FROM records ORDER BY position"):
        record = decode_record(stored, position, link)
        link, control = tag_of(stored), record.control or control
        entries += record.entries()
        outcomes += record.outcomes
    steps = [step for outcome in outcomes if (step := control.amend(outcome).step) is not None]
    return Script(run_id, entries[: len(steps)], steps, sorted(control.skipped))

"""Where a backup is from, and the settings that it carries to a new folder. Machines' are left to `init`."""

from __future__ import annotations

import os
import re
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import Cluster, load_cluster, problem_file
from livesteer.model.errors import UsageError

_GATEWAY, _FOLDER, _RUN, _OPEN, _PROBLEM = "live gateway", "folder", "run", "open", "problem"
_DELETIONS, _DELETIONS_PATH = "deletions", re.compile(rb"runs/[\w-]+/deletions/-?\d+-\d+")
_KINDS = {"budget": float, "budget_id": str, "store_bytes": int, "allow_pause": bool}


def pack_settings(path: Path, folder: Path, cluster: Cluster, is_live: bool, has_ended: bool) -> None:
    """A gateway that was silent leaves the run neither live nor ended."""
    rows = [(it, getattr(cluster, it)) for it in _KINDS] + [(_GATEWAY, it.tree) for it in cluster.gateways if is_live]
    rows += [(_FOLDER, os.fsencode(folder.absolute())), (_RUN, cluster.run_id), (_OPEN, not has_ended)]
    with suppress(OSError):
        rows.append((_PROBLEM, problem_file(folder, cluster.run_id).read_bytes()))
    for note in folder.glob("runs/*/deletions/*"):
        with suppress(OSError):
            rows.append((_DELETIONS, os.fsencode(note.relative_to(folder)) + b"\n" + note.read_bytes()))
    with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as database, database:
        database.execute("CREATE TABLE settings (name TEXT, value)")
        database.executemany("INSERT INTO settings VALUES (?, ?)", rows)


def note_lack(path: Path) -> None:
    """A backup that may lack something counts as one of a run that may have gone on."""
    with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as database, database:
        database.execute("INSERT INTO settings VALUES (?, 1)", (_OPEN,))


def forget_source(database: sqlite3.Connection) -> None:
    """For a branch's seed, which is no backup of the folder that it was made from."""
    if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'settings'").fetchone():
        database.execute("DELETE FROM settings WHERE name IN (?, ?, ?, ?)", (_GATEWAY, _FOLDER, _RUN, _OPEN))


def live_gateways_in(path: Path) -> list[str]:
    """Their addresses, if the backup was taken while any was running."""
    return _values(path, _GATEWAY)


def was_open(path: Path) -> bool:
    """Whether any gateway was running or silent as the backup was taken."""
    return any(_values(path, _OPEN))


def unpack_notes(path: Path, folder: Path, run_id: str) -> None:
    """The ranks' notes: of the problem (rank/commands/problem.py), and of deletions (rank/log/deletions.py)."""
    for note in _values(path, _PROBLEM):
        problem_file(folder, run_id).write_bytes(note)
    for name, _, note in [it.partition(b"\n") for it in _values(path, _DELETIONS)]:
        if _DELETIONS_PATH.fullmatch(name) and not (file := folder / name.decode()).exists():
            for parent in file.parents[2::-1]:
                parent.mkdir(0o700, exist_ok=True)
            file.write_bytes(note)


def run_in(path: Path) -> str:
    """The id of the run that the backup is from. Those of formats 1 to 4 don't say."""
    return str(next(iter(_values(path, _RUN)), ""))


def source_of(path: Path) -> tuple[Path, Cluster] | None:
    """The folder that the backup was taken from, if that can be read from here and still holds the run."""
    for folder in [Path(os.fsdecode(it)) for it in _values(path, _FOLDER)]:
        with suppress(UsageError):
            if (cluster := load_cluster(folder)).run_id in _values(path, _RUN):
                return folder, cluster
    return None


def _values(path: Path, name: str) -> list[Any]:
    """A damaged backup is left for the restore to find."""
    with suppress(sqlite3.Error), reading(path) as database:
        return [it for (it,) in database.execute("SELECT value FROM settings WHERE name = ?", (name,))]
    return []


def settings_in(path: Path) -> dict[str, Any]:
    """Backups of formats 1 to 4 have none."""
    with reading(path) as database:
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'settings'").fetchone():
            return {}
        return {name: _KINDS[name](it) for name, it in database.execute("SELECT * FROM settings") if name in _KINDS}

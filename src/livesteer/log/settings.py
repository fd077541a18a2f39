"""The settings that a backup carries to a new folder. Those that describe machines are left to `init`."""

from __future__ import annotations

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import Any

from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import Cluster

_KINDS = {"budget": float, "budget_id": str, "store_bytes": int, "allow_pause": bool}


def pack_settings(path: Path, cluster: Cluster) -> None:
    with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as database, database:
        database.execute("CREATE TABLE settings (name TEXT, value)")
        database.executemany("INSERT INTO settings VALUES (?, ?)", [(it, getattr(cluster, it)) for it in _KINDS])


def settings_in(path: Path) -> dict[str, Any]:
    """Backups of formats 1 to 4 have none."""
    with reading(path) as database:
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'settings'").fetchone():
            return {}
        return {name: _KINDS[name](it) for name, it in database.execute("SELECT * FROM settings") if name in _KINDS}

"""The settings that a backup carries to a new folder. Those that describe machines are left to `init`."""

from __future__ import annotations

import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import Cluster

_GATEWAY = "live gateway"
_KINDS = {"budget": float, "budget_id": str, "store_bytes": int, "allow_pause": bool}


def pack_settings(path: Path, cluster: Cluster, is_live: bool) -> None:
    rows = [(it, getattr(cluster, it)) for it in _KINDS] + [(_GATEWAY, it.tree) for it in cluster.gateways if is_live]
    with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as database, database:
        database.execute("CREATE TABLE settings (name TEXT, value)")
        database.executemany("INSERT INTO settings VALUES (?, ?)", rows)


def live_gateways_in(path: Path) -> list[str]:
    """Their addresses, if the backup was taken while any was running. A damaged one is left for the restore to find."""
    with suppress(sqlite3.Error), reading(path) as database:
        return [it for (it,) in database.execute("SELECT value FROM settings WHERE name = ?", (_GATEWAY,))]
    return []


def settings_in(path: Path) -> dict[str, Any]:
    """Backups of formats 1 to 4 have none."""
    with reading(path) as database:
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'settings'").fetchone():
            return {}
        return {name: _KINDS[name](it) for name, it in database.execute("SELECT * FROM settings") if name in _KINDS}

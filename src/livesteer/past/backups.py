"""Adds the recorded past to a backup of the log. A restored run's gateways copy it from there.

It also takes the files in which the newest checkpoints keep their tracks, and a restore puts those back.
"""

from __future__ import annotations

import glob
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable
from livesteer.past.peers import Peer
from livesteer.past.store import Store, path_of, reading_store
from livesteer.tracks import shares
from livesteer.wire.past import Holdings, Parcel

_SHARES_BYTES_MAX = 512 << 20


async def add_past(cluster: Cluster, homes: list[Path], backup: Path, earlier: list[Path]) -> str:
    """From each gateway if it is running, or else from its file under one of `homes`. Returns what it may lack.

    It then gets at least what the `earlier` backup has, which it is to replace.
    """
    unread = []
    with closing(sqlite3.connect(f"{backup.as_uri()}?vfs=unix-none", uri=True)) as database:
        _pack_shares(database, [home / shares.FOLDER for home in homes])
        store = Store(database)
        for index in range(len(cluster.gateways)):
            pattern = str(path_of(Path("*"), glob.escape(cluster.log_id), index))
            files = [it for home in homes for it in home.glob(pattern)]
            if not (await _copy_from_gateway(store, Peer(cluster, index)) or _copy_from_files(store, files)):
                unread.append(f"gateway{index}")
        if 2 * len(unread) < len(cluster.gateways):
            return ""
        _copy_from_files(store, earlier)
    return (
        f"it may lack records and tracks, since those of {', '.join(unread)} could not be read. Back up again with "
        "the gateways running, or give their --data"
    )


def _pack_shares(database: sqlite3.Connection, homes: list[Path]) -> None:
    room = _SHARES_BYTES_MAX
    with database:
        database.execute("CREATE TABLE shares (name TEXT, data BLOB)")
        for name, path in [(name, home / name) for home in homes for name in shares.names_in(home)]:
            with suppress(FileNotFoundError):  # A live run drops its oldest.
                if (room := room - path.stat().st_size) >= 0:
                    database.execute("INSERT INTO shares VALUES (?, ?)", (name, path.read_bytes()))


def unpack_shares(backup: Path, folder: Path, run_id: str) -> None:
    home = shares.home_in(folder, run_id)
    with reading(backup) as database:
        if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'shares'").fetchone():
            return
        for name, data in database.execute("SELECT name, data FROM shares"):
            if shares.is_name(name):
                home.mkdir(0o700, parents=True, exist_ok=True)
                (home / name).parent.mkdir(exist_ok=True)
                (home / name).write_bytes(data)


async def _copy_from_gateway(store: Store, peer: Peer) -> bool:
    try:
        await peer.trade(Holdings(), Parcel())
        theirs = peer.holdings
        while wanted := peer.offers(store.holdings(), theirs):
            store.take(await peer.trade(wanted, Parcel()))
    except Unavailable:
        return False
    finally:
        peer.close()
    return True


def _copy_from_files(store: Store, paths: list[Path]) -> bool:
    try:
        for path in paths:
            with reading_store(path) as other:
                store.copy_from(other or store)
    except sqlite3.OperationalError:  # The backup's own disk may be full.
        raise
    except sqlite3.DatabaseError:
        return False
    return bool(paths)

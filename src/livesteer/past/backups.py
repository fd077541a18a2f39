"""Adds the recorded past to a backup of the log. A restored run's gateways copy it from there."""

from __future__ import annotations

import glob
import sqlite3
from contextlib import closing
from pathlib import Path

from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable
from livesteer.past.peers import Peer
from livesteer.past.store import Store, path_of, reading_store
from livesteer.wire.past import Holdings, Parcel


async def add_past(cluster: Cluster, homes: list[Path], backup: Path, earlier: list[Path]) -> str:
    """From each gateway if it is running, or else from its file under one of `homes`. Returns what it may lack.

    It then gets at least what the `earlier` backup has, which it is to replace.
    """
    unread = []
    with closing(sqlite3.connect(f"{backup.as_uri()}?vfs=unix-none", uri=True)) as database:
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

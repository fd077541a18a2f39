"""Adds the recorded past to a backup of the log. A restored run's gateways copy it from there.

It also takes the files in which checkpoints keep their tracks, and a restore puts those back.

All that the backup which it replaces has recorded is carried over, even if the run has since lost or dropped it.
"""

from __future__ import annotations

import glob
import logging
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from livesteer.log.disk import sync_folder, sync_tree
from livesteer.log.restoring import seed_path
from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable, UsageError
from livesteer.past.peers import Peer
from livesteer.past.store import Store, lacking, path_of, reading_store
from livesteer.tracks import shares
from livesteer.wire.past import Holdings, Parcel

_OLD_SHARES_BYTES_MAX = 512 << 20  # of those that only the earlier backup has, or a routine one would grow for ever
_DROPPED = "dropped"  # the note by which a full store drops its oldest steps

logger = logging.getLogger(__name__)


async def add_past(cluster: Cluster, homes: list[Path], backup: Path, earlier: list[Path]) -> str:
    """From each gateway if it is running, or else from its file under one of `homes`. Returns what it may lack.

    The last home is in the run's folder. This may be called again, if the `earlier` backup has changed meanwhile.
    """
    unread, counting = [], 0
    with closing(sqlite3.connect(f"{backup.as_uri()}?vfs=unix-none", uri=True)) as database:
        _pack_shares(database, [home / shares.FOLDER for home in homes], earlier)
        store = Store(database)
        if earlier and not _Taker(store).from_files(earlier):
            raise UsageError(f"{earlier[0]} is damaged, and may hold more than the run; keep it, and name a new file")
        taker = _Taker(store)
        for index in range(len(cluster.gateways)):
            pattern = str(path_of(Path("*"), glob.escape(cluster.log_id), index))
            files = [it for home in homes for it in home.glob(pattern)]
            held = await taker.from_gateway(Peer(cluster, index)) or taker.from_files(files)
            unread += [f"gateway{index}"] * (not held)
            counting += any(it.counts for it in held)
        if (seed := seed_path(homes[-1].parent.parent, cluster)).exists():  # A gateway may have failed to load it.
            taker.from_files([seed])
    if not unread or 2 * counting > len(cluster.gateways):
        return ""
    return (
        f"it may lack records and tracks, since those of {', '.join(unread)} could not be read. Back up again with "
        "the gateways running, or give their --data"
    )


def _pack_shares(database: sqlite3.Connection, homes: list[Path], earlier: list[Path]) -> None:
    room, left_out = _OLD_SHARES_BYTES_MAX, set()
    with database:
        database.execute("CREATE TABLE IF NOT EXISTS shares (name TEXT, data BLOB)")
        names = {name for (name,) in database.execute("SELECT name FROM shares")}

        def add(name: str, data: bytes) -> None:
            database.execute("INSERT INTO shares VALUES (?, ?)", (name, data))
            names.add(name)

        for name, path in [(name, home / name) for home in homes for name in shares.names_in(home)]:
            with suppress(FileNotFoundError):  # A live run drops its oldest.
                if name not in names and (data := path.read_bytes()) and shares.read(path):
                    add(name, data)
        oldest = min(names, default="")  # Any that is newer has been lost, not dropped.
        for name, data in (it for path in earlier for it in _shares_in(path) if it[0] not in names):
            if (room := room - len(data)) >= 0 or name > oldest:
                add(name, data)
            else:
                left_out.add(name.partition("/")[0])
    if left_out:
        logger.warning(
            "the backup no longer has the tracks' files of %d old checkpoints, up to %s, which the run has dropped",
            len(left_out),
            max(left_out),
        )


def _shares_in(backup: Path) -> Iterator[tuple[str, bytes]]:
    """The newest first."""
    with reading(backup) as database:
        if database.execute("SELECT 1 FROM sqlite_master WHERE name = 'shares'").fetchone():
            for name, row in sorted(database.execute("SELECT name, rowid FROM shares"), reverse=True):
                if shares.is_name(name):
                    yield name, database.execute("SELECT data FROM shares WHERE rowid = ?", (row,)).fetchone()[0]


def unpack_shares(backup: Path, folder: Path, run_id: str) -> None:
    home = shares.home_in(folder, run_id)
    for name, data in _shares_in(backup):
        if not shares.read(home / name):
            home.mkdir(0o700, parents=True, exist_ok=True)
            (home / name).parent.mkdir(exist_ok=True)
            (home / name).write_bytes(data)
    if home.exists():
        sync_tree(home)
        for parent in home.relative_to(folder).parents:
            sync_folder(folder / parent)


def last_attempt_in(backup: Path) -> int:
    """Of its records and tracks. They are copied after the log, so may be of an attempt that the log lacks."""
    with suppress(sqlite3.Error), reading_store(backup) as store:  # A damaged one is left for the restore to find.
        held = store.holdings() if store else Holdings()
        newest, _ = next(_shares_in(backup), ("0", b""))
        return max([int(newest.partition("-")[0]), *held.turns, *(attempt for attempt, _ in held.notes.values())])
    return 0


class _Taker:
    """Fills the backup's store. If that holds steps already, it never takes another's word to drop its oldest."""

    def __init__(self, store: Store) -> None:
        self._store, self._keeps_all = store, bool(store.holdings().turns)

    async def from_gateway(self, peer: Peer) -> list[Holdings]:
        """Gives what it holds, if it could be read."""
        try:
            await peer.trade(Holdings(), Parcel())
            theirs = peer.holdings
            while wanted := peer.offers(self._ours(peer.holdings), theirs):
                self._store.take(await peer.trade(wanted, Parcel()))
        except Unavailable:
            return []
        finally:
            peer.close()
        return [theirs]

    def from_files(self, paths: list[Path]) -> list[Holdings]:
        held = []
        try:
            for path in paths:
                with reading_store(path) as other:
                    held.append(theirs := other.holdings() if other else Holdings())
                    while other and (wanted := lacking(self._ours(theirs), theirs)):
                        self._store.take(other.give(wanted))
        except sqlite3.OperationalError:  # The backup's own disk may be full.
            raise
        except sqlite3.DatabaseError:
            return []
        return held

    def _ours(self, theirs: Holdings) -> Holdings:
        ours = self._store.holdings()
        if self._keeps_all and _DROPPED in theirs.notes:
            ours.notes[_DROPPED] = max(theirs.notes[_DROPPED], ours.notes.get(_DROPPED, (0, 0)))
        return ours

"""Adds the recorded past to a backup of the log. A restored run's gateways copy it from there.

It also takes the files in which checkpoints keep their tracks. A restore puts those back.

All that the backup which it replaces has recorded is carried over, even if the run has since lost or dropped it.
"""

from __future__ import annotations

import glob
import logging
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from msgspec import DecodeError

from livesteer.log.disk import sync_folder, sync_tree
from livesteer.log.home import holds_end
from livesteer.log.marks import only_copied
from livesteer.log.restoring import seed_path
from livesteer.log.settings import unpack_notes
from livesteer.log.sqlite_files import reading
from livesteer.model.cluster import Cluster
from livesteer.model.errors import BadRequest, Unavailable, UsageError
from livesteer.past import map_notes
from livesteer.past.owed import Reach
from livesteer.past.peers import Peer
from livesteer.past.shelves import DROPPED_MAPS, attempts_in
from livesteer.past.store import STEP_MAX, DamagedRow, Store, empty_store, lacking, path_of, reading_store
from livesteer.tracks import shares
from livesteer.wire import codec
from livesteer.wire.past import Holdings, Parcel

_OLD_SHARES_BYTES_MAX = 512 << 20  # of those that only the earlier backup has, or a routine one would grow for ever
_DROPPED = "dropped"  # the note by which a full store drops its oldest steps
_REACHED = "reached"
_UNREADABLE = sqlite3.Error, OSError, Unavailable, DecodeError, TypeError, ValueError

logger = logging.getLogger(__name__)


async def add_past(cluster: Cluster, homes: list[Path], backup: Path, earlier: list[Path]) -> str:
    """From each gateway if it is running, or else from its file under one of `homes`. Returns what it may lack.

    The last home is in the run's folder. This may be called again, if the `earlier` backup has changed meanwhile.
    """
    held, copied = [], only_copied(homes[-1].parent.parent, cluster)
    with closing(sqlite3.connect(f"{backup.as_uri()}?vfs=unix-none", uri=True)) as database:
        _pack_shares(database, [home / shares.FOLDER for home in homes], earlier)
        store = Store(database)
        if earlier and not _Taker(store).from_files(earlier):
            raise UsageError(f"{earlier[0]} is damaged, and may hold more than the run; keep it, and name a new file")
        taker = _Taker(store)
        for index, files in enumerate(_files_of(cluster, homes)):
            own = await taker.from_gateway(Peer(cluster, index))
            held.append(own or taker.from_files(files) * (index not in copied))
        if (seed := seed_path(homes[-1].parent.parent, cluster)).exists():  # A gateway may have failed to load it.
            taker.from_files([seed])
        for path in earlier:
            with reading_store(path) as before:
                if before:
                    map_notes.put_back(before, store)
    if not (unread := _unread(held)):
        return ""
    return (
        f"it may lack records and tracks, since those of {unread} are damaged or could not be read. Back up again "
        "with the gateways running, or give their --data"
    )


def carry_past(cluster: Cluster, homes: list[Path], copy: Path, attempt: int) -> str:
    """Adds what the ended gateways have of the attempts up to that to a backup's copy. Names those it had to leave."""
    files, seed = _files_of(cluster, homes), seed_path(homes[-1].parent.parent, cluster)
    seeds = [seed] if seed.exists() and _has_past(seed) else []
    if not (any(files) or seeds or _has_past(copy)):
        return ""
    with closing(sqlite3.connect(f"{copy.absolute().as_uri()}?vfs=unix-none", uri=True)) as database:
        database.execute("PRAGMA locking_mode = EXCLUSIVE")
        _pack_shares(database, [home / shares.FOLDER for home in homes], [])
        taker = _Taker(Store(database))
        copied = only_copied(folder := homes[-1].parent.parent, cluster)
        if not holds_end(folder, cluster):  # Its own files are of the time of copying.
            copied = {index for index, own in enumerate(files) if all(it.is_relative_to(homes[-1]) for it in own)}
        held = [taker.from_files(it, attempt) * (index not in copied) for index, it in enumerate(files)]
        taker.from_files(seeds, attempt)
    return _unread(held)


@contextmanager
def reading_past(folder: Path, cluster: Cluster) -> Iterator[Store]:
    """All that the stopped gateways have in this folder. It is copied only if no one file has it all."""
    files, copied = _files_of(cluster, [folder / "runs" / cluster.run_id]), only_copied(folder, cluster)
    paths = [it for own in (*files, [seed_path(folder, cluster)]) for it in own if it.exists()]
    with ExitStack() as opened:
        stores: dict[Path, Store] = {}
        for path in paths:
            with suppress(*_UNREADABLE):
                if store := opened.enter_context(reading_store(path)):
                    stores[path] = store
        held = {path: it.holdings() for path, it in stores.items() if not it.is_damaged}
        by_gateway = [[held[it] for it in own if it in held and at not in copied] for at, own in enumerate(files)]
        if unread := _unread(by_gateway):
            raise BadRequest(
                f"the records and tracks of {unread} are not in {folder}, or are damaged; if the run had any, make a "
                "backup where they are, with `livesteer backup`, and open that"
            )
        whole = [path for path, own in held.items() if not any([lacking(own, it) for it in held.values()])]
        store = stores[whole[0]] if whole else empty_store(opened)
        if not whole:
            _Taker(store).from_files(paths)
        yield store


def _files_of(cluster: Cluster, homes: list[Path]) -> list[list[Path]]:
    """By gateway."""
    patterns = [str(path_of(Path("*"), glob.escape(cluster.log_id), it)) for it in range(len(cluster.gateways))]
    return [[it for home in homes for it in home.glob(pattern)] for pattern in patterns]


def _unread(held: list[list[Holdings]]) -> str:
    """The gateways that could not be read, unless the others are sure to have all that a client has been shown."""
    if 2 * sum(any(it.counts for it in own) for own in held) > len(held):
        return ""
    return ", ".join(f"gateway{index}" for index, own in enumerate(held) if not own)


def _up_to(attempt: int, held: Holdings) -> Holdings:
    turns = {number: it for number, it in held.turns.items() if number <= attempt}
    shelves = {key: it for key, it in held.shelves.items() if next(iter(it.notes.values()))[0] <= attempt}
    return Holdings(turns, {name: it for name, it in held.notes.items() if it[0] <= attempt}, shelves=shelves)


def _has_past(backup: Path) -> bool:
    with reading_store(backup) as store:
        return bool(store)


def has_damaged_past(backup: Path) -> bool:
    with reading_store(backup) as store:
        if store:
            store.sift()
        return bool(store and store.is_damaged)


def has_end_of(attempt: int, backup: Path) -> bool:
    """Whether its gateways had seen that attempt end or die, and had taken its last steps."""
    with reading_store(backup) as store, suppress(DamagedRow):
        if store and (note := store.note(_REACHED)):
            reach: Reach = codec.decoder(Reach).decode(note.data)
            return reach.attempt == attempt and reach.has_stopped
    return False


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
    """It unpacks the ranks' notes too."""
    unpack_notes(backup, folder, run_id)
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
    with suppress(*_UNREADABLE), reading_store(backup) as store:  # A damaged one is left for the restore to find.
        held = store.holdings() if store else Holdings()
        newest, _ = next(_shares_in(backup), ("0", b""))
        return max([int(newest.partition("-")[0]), *held.turns, *attempts_in(held)])
    return 0


class _Taker:
    """Fills the backup's store. It takes nobody's word to drop maps, nor to drop steps if it holds some already."""

    def __init__(self, store: Store) -> None:
        self._store, self._keeps_all = store, bool(store.holdings().turns)

    async def from_gateway(self, peer: Peer) -> list[Holdings]:
        """Gives what it holds, if it could be read."""
        try:
            await peer.trade(Holdings(), Parcel(), begins_backup=True)
            theirs = peer.holdings
            while wanted := peer.offers(self._ours(peer.holdings), theirs):
                self._store.take(await peer.trade(wanted, Parcel()))
        except Unavailable:
            return []
        finally:
            peer.close()
        return [theirs]

    def from_files(self, paths: list[Path], attempt: int = STEP_MAX) -> list[Holdings]:
        """Takes what is sound, of the attempts up to that. Gives what each file holds, unless any is damaged."""
        held: list[Holdings] = []
        for path in paths:
            for parcel in self._parcels_in(path, attempt, held):
                self._store.take(parcel)
        return held if len(held) == len(paths) else []

    def _parcels_in(self, path: Path, attempt: int, held: list[Holdings]) -> Iterator[Parcel]:
        with suppress(*_UNREADABLE), reading_store(path) as other:
            while other and (wanted := lacking(self._ours(theirs := _up_to(attempt, other.holdings())), theirs)):
                yield other.salvage(wanted)
            if not (other and other.is_damaged):
                held.append(other.holdings() if other else Holdings())

    def _ours(self, theirs: Holdings) -> Holdings:
        ours = self._store.holdings()
        if DROPPED_MAPS in theirs.notes:
            ours.notes = ours.notes | {DROPPED_MAPS: theirs.notes[DROPPED_MAPS]}
        if self._keeps_all and _DROPPED in theirs.notes:
            ours.notes = ours.notes | {_DROPPED: max(theirs.notes[_DROPPED], ours.notes.get(_DROPPED, (0, 0)))}
        return ours

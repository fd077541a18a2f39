"""Copying a run's log to one file, with the large arrays that it names."""

from __future__ import annotations

import asyncio
import glob
import hashlib
import os
import re
import sqlite3
import tempfile
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from pathlib import Path

from livesteer.log import chain, marks
from livesteer.log.command_log import CommandLog
from livesteer.log.disk import sync_folder
from livesteer.log.marks import marks_in
from livesteer.log.opening import etcd_name, etcd_store, log_path, with_credentials_in
from livesteer.log.records import decode_record, first_link, tag_of
from livesteer.log.restoring import seed_path
from livesteer.log.sqlite import SqliteStore
from livesteer.log.sqlite_files import check_not_parted
from livesteer.log.state import BLOB_KEY, State
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.entries import ALARM, RECORD, TRACK, Blob
from livesteer.model.errors import Unavailable, UsageError
from livesteer.wire import blobs, packed

_GATEWAYS_S = 3.0
_TELLING = re.compile(b"skipped|record|alarm|track")

AddPast = Callable[[Cluster, list[Path], Path, list[Path]], Awaitable[str]]  # as `past.backups.add_past`


async def export(log: CommandLog, path: str | Path) -> None:
    """Writes all that is committed as a SQLite log, which `read_script` reads. The file appears whole or not at all."""
    await _copy(log.store, log.run_id, Path(path), [], None)


async def export_run(
    folder: str | Path,
    path: str | Path,
    data: str | Path | None = None,
    arrays: bool = True,
    add_past: AddPast | None = None,
) -> None:
    """Exports the log of the run in `folder`. It needs no running role.

    `data` is the gateway's --data, or the folder that holds a SQLite log. If a large array is neither there nor on a
    running gateway, the file is written without it, and UsageError says so.
    """
    cluster = with_credentials_in(Path(folder), load_cluster(folder))
    heeded = marks_in(Path(folder), cluster)
    homes = [Path(it) / cluster.run_id for it in (data, Path(folder) / "runs") if it]
    folders = [found for home in homes for found in sorted(home.glob(f"*/{blobs.FOLDER}"))]
    async with AsyncExitStack() as stack:
        try:
            if cluster.log.endpoints:
                store = await _open_etcd(stack, cluster, Path(folder), data, Path(path).absolute().parent)
            else:
                store = _open_file(stack, _find_log(cluster, folder, data), cluster, heeded)
            if cluster.restore and not await store.record_at(cluster.restore.position):
                raise Unavailable("the log has yet to be started from its backup")
        except (Unavailable, UsageError) as error:
            if not (seed := seed_path(Path(folder), cluster)).exists() or marks.read_marks(heeded):
                raise
            # Gateways that have copies of the folder leave no mark in this one.
            raise UsageError(f"{error}. If no gateway has run since the restore, {seed} is a backup") from None
        if store.shared:
            await chain.check_marks(store, marks.read_marks(heeded), etcd_name(cluster))
        await _copy(
            store, cluster.origin, Path(path), folders, cluster, arrays, add_past and partial(add_past, cluster, homes)
        )


def _open_file(stack: AsyncExitStack, log: Path, cluster: Cluster, heeded: list[Path]) -> Store:
    check_not_parted(log, heeded)
    store = SqliteStore(log, cluster.origin, read_only=True, marks=heeded)
    stack.push_async_callback(store.close)
    return store


async def _open_etcd(
    stack: AsyncExitStack, cluster: Cluster, folder: Path, data: str | Path | None, room: Path
) -> Store:
    """The running log, or else the furthest of its members' disks."""
    from livesteer.log import stopped

    store = etcd_store(cluster, 0)
    stack.push_async_callback(store.close)
    try:
        if cluster.log.peers and await store.etcd.all_refuse():
            raise Unavailable("none of the log's members is running")
        await store.read(1, 1)
        return store
    except Unavailable as error:
        if not cluster.log.peers:
            raise
        if not (disks := stopped.find_disks(cluster, [Path(it) for it in (data, folder / "runs", folder) if it])):
            raise Unavailable(f"{error}, and none has its disk here; give a member's --data, on its machine") from None
    return await stack.enter_async_context(stopped.furthest(cluster, disks, room))


def _find_log(cluster: Cluster, folder: str | Path, data: str | Path | None) -> Path:
    """The gateway's own place comes first, since a search may find old copies, and doesn't follow links."""
    own = log_path(cluster, Path(data or Path(folder) / "runs") / cluster.run_id / "gateway0")
    if own.exists():
        return own
    name = glob.escape(own.name)
    files = list(Path(data or folder).glob(name if data else f"**/{name}"))
    if len(files) != 1:
        raise UsageError(
            f"found {len(files)} files named {name} in {data or folder}; give the gateway's --data, on its machine"
        )
    return files[0]


def _check_replaceable(path: Path, run_id: str) -> tuple[int, bytes] | None:
    """Only an earlier export is replaced, or an empty file such as mktemp makes. Returns its last record."""
    if not path.exists() or (path.is_file() and not path.stat().st_size):
        return None
    try:
        with closing(sqlite3.connect(f"{path.as_uri()}?immutable=1", uri=True)) as database:
            (owner,) = database.execute("SELECT max(id) FROM run").fetchone()
            position, record = database.execute("SELECT max(position), record FROM records").fetchone()
    except sqlite3.Error:
        raise UsageError(f"{path} exists, and is not an earlier export; name a new file") from None
    if owner != run_id and path.name == f"log-{owner}.sqlite":
        raise UsageError(f"{path} is run {owner}'s own log; name a new file")
    return (position, record) if position else None


async def _copy(
    source: Store,
    run_id: str,
    path: Path,
    folders: Sequence[Path],
    cluster: Cluster | None,
    with_arrays: bool = True,
    add_past: Callable[[Path, list[Path]], Awaitable[str]] | None = None,
) -> None:
    path = Path(os.path.realpath(path))
    logs = [source.path.resolve()] if isinstance(source, SqliteStore) else []
    if path in logs or Path(f"{path}-wal").exists() or marks.mark_beside(path).exists():
        raise UsageError(f"{path} is a log in use; export to another path")
    earlier = _check_replaceable(path, run_id)
    arrays = _Arrays([*(it.parent / blobs.FOLDER for it in logs), *folders], [*logs, path], cluster)
    try:
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".export-") as scratch:
            copy = SqliteStore(Path(scratch) / "log", run_id)
            try:
                has_past = await _copy_records(source, copy, run_id, arrays)
                if earlier and await copy.record_at(earlier[0]) != earlier[1]:
                    raise UsageError(f"{path} holds records that the log lacks; keep it, and name a new file")
            finally:
                await copy.close()
            if Path(f"{copy.path}-wal").exists():
                raise OSError("there was no room to finish the file")
            lacking = await asyncio.to_thread(arrays.pack_into, copy.path) if with_arrays else []
            lacking_past = await add_past(copy.path, [path] if earlier else []) if add_past and has_past else ""
            os.replace(copy.path, path)
        sync_folder(path.parent)
    except (OSError, sqlite3.Error) as error:
        raise UsageError(f"cannot write {path}: {error}") from error
    if lacking_past and not lacking:
        raise UsageError(f"{path} has every command, but {lacking_past}")
    if lacking:
        raise UsageError(
            f"{path} has every command, but can't be replayed: it lacks the large arrays of {len(lacking)} of them, "
            f"from command {lacking[0]} on. Export again with a gateway running, or give its --data on its machine, or "
            f"copy its {blobs.FOLDER} folder beside the file"
        )


async def _copy_records(source: Store, copy: SqliteStore, run_id: str, arrays: _Arrays) -> bool:
    """Returns whether the run has had a record, an alarm or a track."""
    link, kinds = first_link(run_id), set[str]()
    await copy.extend(1, [], link)  # an empty log is a file too
    with suppress(Unavailable):  # It only saves time. Read first, it can't be ahead of the records.
        if snapshot := await source.load_snapshot():
            await copy.save_snapshot(State.restore(snapshot).position, snapshot)
    async for position, found in chain.pages(source.read, run_id):
        await copy.extend(position, found, link)
        link = tag_of(found[-1])
        for offset, stored in enumerate(found):
            if BLOB_KEY not in stored and not _TELLING.search(stored):  # Looking is quicker than decoding.
                continue
            record = decode_record(stored, position + offset)
            arrays.named.update(blobs.blobs_in(list(record.entries())))
            arrays.skipped = record.control.skipped if record.control else arrays.skipped
            kinds.update(record.kinds)
    return not kinds.isdisjoint((RECORD, ALARM, TRACK))


class _Arrays:
    """The arrays that a log names, and the places that may have them."""

    def __init__(self, folders: Sequence[Path], exports: Sequence[Path], cluster: Cluster | None) -> None:
        self.named: dict[int, list[Blob]] = {}
        self.skipped = frozenset[int]()
        self._folders, self._exports, self._cluster = folders, exports, cluster

    def pack_into(self, path: Path) -> list[int]:
        """Returns the entries that a replay would need and that lack an array."""
        needed = {index: uploads for index, uploads in self.named.items() if index not in self.skipped}
        missing = set()
        with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as database:
            for digest, blob in {it.digest: it for uploads in needed.values() for it in uploads}.items():
                if data := self._find(blob):
                    packed.pack(database, digest, data)
                else:
                    missing.add(digest)
        return [index for index, uploads in needed.items() if any(it.digest in missing for it in uploads)]

    def _find(self, blob: Blob) -> bytes | None:
        blobs.size_of(blob)
        for folder in self._folders:
            with suppress(OSError):
                if hashlib.sha256(data := (folder / blob.digest).read_bytes()).hexdigest() == blob.digest:
                    return data
        for path in self._exports:
            if found := packed.unpack(path, blob.digest):
                return found
        try:
            return blobs.download_blob(self._cluster, blob, _GATEWAYS_S) if self._cluster else None
        except Unavailable:
            self._cluster = None  # the export is incomplete anyway, and each try takes seconds
            return None

"""Copying a run's log to one file, with the large arrays that it names."""

from __future__ import annotations

import asyncio
import glob
import hashlib
import os
import re
import sqlite3
import tempfile
from collections.abc import Awaitable, Callable, Container, Sequence
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from livesteer.log import chain, endings, home, marks, twins
from livesteer.log.command_log import CommandLog
from livesteer.log.export_target import Target
from livesteer.log.marks import marks_in
from livesteer.log.opening import etcd_name, etcd_store, with_credentials_in
from livesteer.log.records import decode_record, first_link, tag_of
from livesteer.log.restoring import seed_path
from livesteer.log.settings import note_lack, pack_settings
from livesteer.log.sqlite import SqliteStore
from livesteer.log.sqlite_files import check_not_parted
from livesteer.log.state import BLOB_KEY, State
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.entries import ALARM, RECORD, TRACK, Blob
from livesteer.model.errors import Unavailable, UsageError
from livesteer.wire import blobs, codec, link, packed, secure, tree

_GATEWAYS_S = 3.0
_SWAP_TRIES = 20
_TELLING = re.compile(b"skipped|record|alarm|track|branch|gap")

AddPast = Callable[[Cluster, list[Path], Path, list[Path]], Awaitable[str]]  # as `past.backups.add_past`


class Incomplete(UsageError):
    """The file has been written with every command, but lacks some large arrays, records or tracks."""

    def __init__(self, path: Path, lack: str) -> None:
        super().__init__(f"{path} has every command, but {lack}")
        self.lack = lack


class MayLackCommands(UsageError):
    """The file has been written, from a log that may be an old copy."""


async def export(log: CommandLog, path: str | Path) -> None:
    """Writes all that is committed as a SQLite log, which `read_script` reads. The file appears whole or not at all."""
    await _copy(_Source(log.store), log.run_id, Path(path), [], None)


async def export_live(
    log: CommandLog, cluster: Cluster, folder: Path, data: Path, path: Path, add_past: AddPast
) -> None:
    """As `export_run`, by a gateway whose own data are in `data`."""
    await log.refresh()
    past = partial(add_past, cluster, [data.parent, folder / "runs" / cluster.run_id])
    await _copy(_Source(log.store, log.head), log.run_id, path, [data / blobs.FOLDER], cluster, True, past, folder)


async def export_run(
    folder: str | Path,
    path: str | Path,
    data: str | Path | None = None,
    arrays: bool = True,
    add_past: AddPast | None = None,
    doubts_copy: bool = False,
    skip: Container[int] = (),
) -> bool:
    """Exports the log of the run in `folder`. It needs no running role. Returns whether a running etcd gave it.

    `data` is the gateway's --data, or the folder that holds a SQLite log. If a large array is neither there nor on a
    running gateway, the file is written without it, and UsageError says so. It does the same if the run may have acked
    commands that the log here lacks. If a gateway says that it has, nothing is written.

    A file from a copy of the log doesn't count as whole, unless `data` is the copy's own `runs`. With `doubts_copy`,
    UsageError says if the log's home has gone on, or can't be read. The commands in `skip` need no arrays.
    """
    cluster = with_credentials_in(Path(folder), load_cluster(folder))
    heeded = marks_in(Path(folder), cluster)
    is_wanted = data and Path(data).resolve() == (Path(folder) / "runs").resolve()
    if (later := home.restored_into(Path(folder), cluster)) and doubts_copy and not is_wanted:
        raise UsageError(
            f"{endings.why_ended(later)}. To read this folder as it is, add --data {Path(folder) / 'runs'}"
        )
    homes = [it / cluster.run_id for it in _data_roots(Path(folder), cluster, data)]
    folders = [found for it in homes for found in sorted(it.glob(f"*/{blobs.FOLDER}"))]
    async with AsyncExitStack() as stack:
        try:
            if cluster.log.endpoints:
                source = await _open_etcd(stack, cluster, Path(folder), data, Path(path).absolute().parent)
            else:
                source = await _open_file(stack, _find_log(cluster, folder, data), cluster, Path(folder))
            store = source.store
            if cluster.restore and not await store.record_at(cluster.restore.position):
                raise Unavailable("the log has yet to be started from its backup")
        except (Unavailable, UsageError) as error:
            if not (seed := seed_path(Path(folder), cluster)).exists() or marks.read_marks(heeded):
                raise
            # Gateways that have copies of the folder leave no mark in this one.
            raise UsageError(f"{error}. If no gateway has run since the restore, {seed} is a backup") from None
        if store.shared:
            await chain.check_marks(store, marks.read_marks(heeded), etcd_name(cluster))
        if (
            why := endings.why_closed(Path(folder), cluster) or (later and endings.why_ended(later))
        ) and why in source.doubt:
            source = source._replace(doubt="")  # That gateway's log is closed, but whole.
        if doubts_copy and not is_wanted and (theirs := twins.marks_of_twins(Path(folder), cluster)):
            await chain.check_marks(store, marks.read_marks(theirs), etcd_name(cluster))
        if source.acked is None and not is_wanted:
            source = _held_against_home(source, Path(folder), cluster, doubts_copy)
            homes[:0] = source.at_home
        past = add_past and partial(add_past, cluster, homes)
        await _copy(source, cluster.origin, Path(path), folders, cluster, arrays, past, Path(folder), skip)
    return source.is_served


def _data_roots(folder: Path, cluster: Cluster, data: str | Path | None) -> list[Path]:
    """The --data that was given, those that the gateways' marks name, and last the folder's own."""
    paths = marks_in(folder, cluster)
    is_copy = marks.are_copies(paths)
    marked = [it.data_root for path, it in marks.read_marks(paths).items() if not is_copy.get(path, True)]
    roots = {it.resolve(): it for it in [*([Path(data)] if data else []), *marked]}
    roots.pop((folder / "runs").resolve(), None)
    return [*roots.values(), folder / "runs"]


class _Source(NamedTuple):
    store: Store
    acked: int | None = None  # It must hold so many commands, by a running gateway's word.
    doubt: str = ""  # It says why the store may lack some, if no gateway could tell.
    has_ended: bool = False  # Every gateway's host has answered that it isn't there.
    is_served: bool = False  # It is a running etcd, and so no copy.
    at_home: Sequence[Path] = ()  # The run's data at the log's home, if the store is a copy that is level with it.


def _held_against_home(source: _Source, folder: Path, cluster: Cluster, doubts_copy: bool) -> _Source:
    """A copy may be an archive, so a restore must account for the rest."""
    log = None if cluster.log.endpoints or not isinstance(source.store, SqliteStore) else source.store.path
    if not ((log or marks.read_marks(marks_in(folder, cluster))) and home.is_copy(folder, cluster, log)):
        return source
    found = home.find(log, folder, cluster) if log and doubts_copy else None
    is_ended = found and found.state is home.Is.UNKNOWN and found.home and found.home.is_end
    if is_ended and endings.is_unfinished(folder, cluster):
        found = None  # The log names a successor that was removed before it had been finished.
    if found and found.state in (home.Is.BEHIND, home.Is.UNKNOWN):
        is_own = found.way[0].path.is_relative_to(folder.resolve())
        cure = f". To back up this copy as it is, add --data {folder / 'runs'}" if is_own else ""
        source = source._replace(doubt=found.why_not_home + cure)
    if found and found.state is home.Is.LEVEL:
        source = source._replace(at_home=[found.way[-1].path.parent.parent])
    return source._replace(has_ended=False)


async def ask_gateways(cluster: Cluster, heeded: list[Path]) -> tuple[int | None, str, bool]:
    """`acked`, `doubt` and `has_ended`. Only the commands beyond the marks are fetched."""
    doubts: list[str] = []
    absent: list[str] = []
    marked = max([it.head for it in marks.read_marks(heeded).values()], default=0)
    decoder, keys = codec.decoder(tree.Verdict | tree.Beat), secure.run_keys(cluster)

    def ask(address: str) -> int | None:
        head = marked
        try:
            while True:
                page = link.exchange(address, [tree.Call(), tree.Fetch(head)], decoder, _GATEWAYS_S, keys)
                if isinstance(page, tree.Denied) and page.final:
                    doubts.append(f"the gateway at {address} says: {page.reason}")
                if not isinstance(page, tree.Page):
                    break
                if not page.script.entries:
                    return head
                head = page.script.entries[-1].index
        except OSError as error:
            absent.extend([address] * isinstance(error, ConnectionRefusedError))
        return None

    answers = await asyncio.gather(*(asyncio.to_thread(ask, it.tree) for it in cluster.gateways))
    acked = max([it for it in answers if it is not None], default=None)
    return acked, min(doubts, default=""), len(absent) == len(answers)


async def _open_file(stack: AsyncExitStack, log: Path, cluster: Cluster, folder: Path) -> _Source:
    check_not_parted(log, heeded := marks_in(folder, cluster))
    if not marks.mark_beside(log.resolve()).exists():  # A file that no gateway has written may only point to the home.
        found = home.find(log, folder, cluster)
        is_unwritten = found.way and found.way[0].last[0] <= (cluster.restore.position if cluster.restore else 0)
        if is_unwritten and found.home and found.way[0].stored and found.state is not home.Is.HOME:
            raise UsageError(f"the log's home is {found.home.data.path}; do this in that folder, on its machine")
    acked, doubt, has_ended = await ask_gateways(cluster, [*heeded, marks.mark_beside(log.resolve())])
    store = SqliteStore(log, cluster.origin, read_only=True, marks=heeded)
    stack.push_async_callback(store.close)
    if acked is None and home.has_moved(log, cluster):
        return _Source(store, doubt=home.why_moved(log, cluster))
    return _Source(store, acked, doubt, has_ended)


async def _open_etcd(
    stack: AsyncExitStack, cluster: Cluster, folder: Path, data: str | Path | None, room: Path
) -> _Source:
    """The running log, or else the furthest of its members' disks."""
    from livesteer.log import stopped

    acked, doubt, has_ended = await ask_gateways(cluster, marks_in(folder, cluster))
    store = etcd_store(cluster, 0)
    stack.push_async_callback(store.close)
    try:
        if cluster.log.peers and await store.etcd.all_refuse():
            raise Unavailable("none of the log's members is running")
        await store.read(1, 1)
        return _Source(store, acked, doubt, has_ended, is_served=True)
    except Unavailable as error:
        if not cluster.log.peers:
            raise
        if not (disks := stopped.find_disks(cluster, [Path(it) for it in (data, folder / "runs", folder) if it])):
            raise Unavailable(f"{error}, and none has its disk here; give a member's --data, on its machine") from None
    copy, unread = await stack.enter_async_context(stopped.furthest(cluster, disks, room))
    unread = sorted(marks.only_copied(folder, cluster).union(unread))
    if acked is not None or 2 * len(unread) < len(cluster.log.peers) or marks.are_current(folder, cluster):
        return _Source(copy, acked, doubt, has_ended)
    doubt = f"the disks of log members {unread} were not read, or are old copies. Start the members, and back up again"
    return _Source(copy, doubt=doubt)


def _find_log(cluster: Cluster, folder: str | Path, data: str | Path | None) -> Path:
    """The gateway's own place comes first, since a search may find old copies, and doesn't follow links."""
    own = home.log_path(cluster, Path(data or Path(folder) / "runs") / cluster.run_id / "gateway0")
    if own.exists():
        return own
    name = glob.escape(own.name)
    files = list(Path(data or folder).glob(name if data else f"**/{name}"))
    if len(files) != 1:
        raise UsageError(
            f"found {len(files)} files named {name} in {data or folder}; give the gateway's --data, on its machine"
        )
    return files[0]


async def _copy(
    source: _Source,
    run_id: str,
    path: Path,
    folders: Sequence[Path],
    cluster: Cluster | None,
    with_arrays: bool = True,
    add_past: Callable[[Path, list[Path]], Awaitable[str]] | None = None,
    run_folder: Path = Path(),
    skip: Container[int] = (),
) -> None:
    path = Path(os.path.realpath(path))
    logs = [source.store.path.resolve()] if isinstance(source.store, SqliteStore) else []
    if path in logs:
        raise UsageError(f"{path} is a log in use; export to another path")
    Target(path, run_id)  # This refuses the wrong file before any work is done.
    arrays = _Arrays(
        [*(it.parent / blobs.FOLDER for it in logs), *folders], [*logs, path], cluster, source.acked is not None
    )
    try:
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".export-") as scratch:
            copied = await _copy_records(source, copy := Path(scratch) / "log", run_id, arrays)
            if cluster:
                pack_settings(copy, run_folder, cluster, source.acked is not None, source.has_ended)
            for _ in range(_SWAP_TRIES):
                (target := Target(path, run_id)).check_records(copy, copied.branched_at)
                lacking = await asyncio.to_thread(arrays.pack_into, copy, with_arrays, packed.digests(path))
                lacking = [it for it in lacking if it not in skip]
                lacking_past = await add_past(copy, [path] * bool(target.last)) if add_past and copied.has_past else ""
                if lacking_past or source.doubt:
                    note_lack(copy)
                target.check_tables(copy)
                if target.give_way_to(copy):
                    break
                await asyncio.sleep(0.05)
            else:
                raise OSError("another program is writing it")
    except (OSError, sqlite3.Error) as error:
        raise UsageError(f"cannot write {path}: {error}") from error
    faults = [f"it may lack the newest commands, since {source.doubt}"] * bool(source.doubt)
    if lacking:
        faults.append(
            f"can't be replayed: it lacks the large arrays of {len(lacking)} of them, from command {lacking[0]} on. "
            f"Export again with a gateway running, or give its --data on its machine, or copy its {blobs.FOLDER} "
            "folder beside the file"
        )
    if faults := [*faults, *filter(None, [lacking_past])]:
        if source.doubt:
            raise MayLackCommands(f"{path} has {copied.head} commands, but {'. Also, '.join(faults)}")
        raise Incomplete(path, ". Also, ".join(faults))


class _Copied(NamedTuple):
    head: int
    has_past: bool  # The run has had a record, an alarm or a track, or has lost commands that may have made one.
    branched_at: int  # the position of the record that made it a run of its own, or 0


async def _copy_records(source: _Source, path: Path, run_id: str, arrays: _Arrays) -> _Copied:
    last, kinds, has_gap = first_link(run_id), set[str](), False
    head, branch, branched_at = 0, "", 0
    copy = SqliteStore(path, run_id)
    try:
        await copy.extend(1, [], last)  # an empty log is a file too
        with suppress(Unavailable):  # It only saves time. Read first, it can't be ahead of the records.
            if snapshot := await source.store.load_snapshot():
                await copy.save_snapshot(State.restore(snapshot).position, snapshot)
        end = await source.store.last_position()
        async for position, found in chain.pages(source.store.read, run_id):
            await copy.extend(position, found, last)
            last, record = tag_of(found[-1]), decode_record(found[-1], position + len(found) - 1)
            head = record.head + len(list(record.entries()))
            for offset, stored in enumerate(found):
                if BLOB_KEY not in stored and not _TELLING.search(stored):  # Looking is quicker than decoding.
                    continue
                record = decode_record(stored, position + offset)
                arrays.named.update(blobs.blobs_in(list(record.entries())))
                kinds.update(record.kinds)
                if control := record.control:
                    arrays.skipped, has_gap = control.skipped, has_gap or any(control.gap)
                    branch, branched_at = control.branch, branched_at if control.branch == branch else position + offset
            # A log that grows is not chased. Any other is read until it ends, so a damaged `end` can't cut the copy.
            if position + len(found) > end and await source.store.last_position() > end:
                break
    finally:
        await copy.close()
    if Path(f"{path}-wal").exists():
        raise OSError("there was no room to finish the file")
    if head < (source.acked or 0):
        raise UsageError(
            f"the run's gateway has acked {source.acked} commands, and the log here has only {head}, so it is an old "
            "copy. Do this on the gateway's machine, with its folder and its --data"
        )
    return _Copied(head, has_gap or not kinds.isdisjoint((RECORD, ALARM, TRACK)), branched_at)


class _Arrays:
    """The arrays that a log names, and the places that may have them."""

    def __init__(
        self, folders: Sequence[Path], exports: Sequence[Path], cluster: Cluster | None, is_live: bool
    ) -> None:
        self._is_live = is_live
        self.named: dict[int, list[Blob]] = {}
        self.skipped = frozenset[int]()
        self._folders, self._exports, self._cluster = folders, exports, cluster

    def pack_into(self, path: Path, with_needed: bool, kept: list[str]) -> list[int]:
        """Returns the entries that a replay would need and that lack an array. Those with `kept` digests go in too."""
        needed = {index: it for index, it in self.named.items() if with_needed and index not in self.skipped}
        known = {it.digest: it for uploads in self.named.values() for it in uploads}
        wanted = {*kept, *(it.digest for uploads in needed.values() for it in uploads)} - {*packed.digests(path)}
        missing = set()
        with closing(sqlite3.connect(f"{path.as_uri()}?vfs=unix-none", uri=True)) as database:
            for digest, blob in [it for it in known.items() if it[0] in wanted]:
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
            if not self._is_live:
                self._cluster = None  # Each try takes seconds.
            return None

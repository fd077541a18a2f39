"""Finds the log and the recorded past of a backup, or of a stopped run's folder. No file of either is changed."""

from __future__ import annotations

import asyncio
import sqlite3
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from livesteer.launch.claims import is_unused
from livesteer.launch.local import load_saved
from livesteer.log import CommandLog, chain, home, marks
from livesteer.log.exporting import ask_gateways
from livesteer.log.memory import MemoryDisk, MemoryStore
from livesteer.log.restoring import seed_path
from livesteer.log.sqlite import SqliteStore
from livesteer.log.sqlite_files import check_not_parted, reading
from livesteer.log.store import Store
from livesteer.model.cluster import FILE_NAME, Cluster, load_cluster
from livesteer.model.errors import BadRequest, UsageError
from livesteer.past import backups
from livesteer.past import store as past
from livesteer.rank.log import last_word

_BACK_UP = "make a backup where they are, with `livesteer backup`, and open that"


class Source(NamedTuple):
    log: Store
    origin: str  # the id that the log's hashes start from
    reading_past: Callable[[], AbstractContextManager[past.Store | None]]


async def source_at(path: Path) -> Source:
    if path.is_file():
        return _of_file(path)
    if not (path / FILE_NAME).is_file():
        raise BadRequest(f"{path} is neither a backup nor a run's folder")
    cluster = load_cluster(path)
    with suppress(UsageError):  # A new start that was killed before its first step leaves the folder to the last run.
        cluster = cluster if cluster.layout.id else load_saved(path).cluster
    heeded = marks.marks_in(path, cluster)
    if not is_unused(path) or (answers := await ask_gateways(cluster, heeded))[0] is not None or answers[1]:
        raise BadRequest(f"the run in {path} is live; connect to it, or open a backup of it")
    log, seed = await _log_in(path, cluster), seed_path(path, cluster)
    if not log and seed.exists() and not marks.read_marks(heeded):  # No gateway has run since the restore or branch.
        return _of_file(seed)
    if not log:
        raise BadRequest(f"the log and records of the run in {path} are not in that folder; {_BACK_UP}")
    try:
        await chain.check_marks(log, marks.read_marks(heeded), f"the log in {path}")
    except BaseException:
        await log.close()
        raise
    if word := last_word.left_in(path, cluster):
        log = await _with_last_word(log, cluster.origin, word)
    return Source(log, cluster.origin, partial(backups.reading_past, path, cluster))


async def _with_last_word(store: Store, origin: str, word: last_word.LastWord) -> Store:
    """A copy in memory, as the next gateway will make it. The run ended while none was there."""
    disk = MemoryDisk()
    try:
        while records := await store.read(len(disk.records) + 1):
            disk.records += records
        disk.snapshot = await store.load_snapshot()
    finally:
        await store.close()
    log = await CommandLog.open(MemoryStore(disk), origin)
    try:
        with suppress(BadRequest):  # A later attempt has begun.
            await log.seal(word.seal.attempt, word.seal.step)
            await log.list_checkpoints(word.finish.attempt, word.finish.checkpoints)
            await log.save_outcomes(word.finish.attempt, word.finish.outcomes)
    finally:
        await log.close()
    return MemoryStore(disk)


def _of_file(path: Path) -> Source:
    try:
        check_not_parted(path)
        with reading(path) as database:
            (origin,) = database.execute("SELECT max(id) FROM run").fetchone()
    except (sqlite3.Error, OSError) as error:
        raise BadRequest(f"{path} is neither a backup nor a run's folder: {error}") from None
    return Source(SqliteStore(path, origin, read_only=True), origin, partial(past.reading_store, path))


async def _log_in(folder: Path, cluster: Cluster) -> Store | None:
    if not cluster.log.endpoints:
        file = home.log_of(folder, cluster, folder / "runs")
        found = [file] if file.exists() else list(folder.glob(f"**/{file.name}"))
        if len(found) != 1 or home.has_moved(found[0], cluster):
            return None
        check_not_parted(found[0], marks.marks_in(folder, cluster))
        return SqliteStore(found[0], cluster.origin, read_only=True)
    if not cluster.log.peers:
        return None
    from livesteer.log import stopped  # which loads etcd's client

    disks = stopped.find_disks(cluster, [folder / "runs", folder])
    unread = {*range(len(cluster.log.peers))} - ({*disks.values()} - marks.only_copied(folder, cluster))
    if not disks or (2 * len(unread) >= len(cluster.log.peers) and not marks.are_current(folder, cluster)):
        return None
    disk = MemoryDisk()
    disk.records = await asyncio.to_thread(stopped.records_on, cluster, list(disks))
    return MemoryStore(disk)

"""Starting a log from a backup, under a new epoch. A run is restored, or moved to other hosts or another store, so.
A branch starts so too.

`make_seed` copies the backup into the run's folder, and ends it with a record that begins the epoch. The new log has a
name of its own, so its store starts empty, and what the last one left is never touched. Gateways `plant` the seed there
before they open it. The copy is of the whole file, with any tables that this module doesn't know.
"""

from __future__ import annotations

import asyncio
import glob
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, closing
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from livesteer.log.command_log import CommandLog
from livesteer.log.disk import sync_folder
from livesteer.log.records import Damaged, first_link, tag_of
from livesteer.log.sqlite import SqliteStore
from livesteer.log.sqlite_files import check_not_parted, reading
from livesteer.model.cluster import Cluster, Restore
from livesteer.model.errors import Unavailable, UsageError
from livesteer.wire import packed

if TYPE_CHECKING:
    from livesteer.log.etcd import EtcdStore

_RIVAL_S = 5.0  # another gateway that has planted nothing for this long is taken to have stopped


class Seed(NamedTuple):
    run_id: str
    origin: str
    restore: Restore
    attempt: int


def seed_path(folder: Path, cluster: Cluster) -> Path:
    return folder / f"restored-{cluster.log_id}.sqlite"


def kept_path(folder: Path, cluster: Cluster) -> Path:
    """A copy of cluster.json, by which this log can be reached after another has taken its place."""
    return folder / f"cluster-{cluster.log_id}.json"


def kept_clusters(folder: Path, run_id: str) -> list[Cluster]:
    """Those of the run's logs that a restore has begun or replaced."""
    kept = []
    for path in sorted(folder.glob(f"cluster-{glob.escape(run_id)}*.json")):
        try:
            kept.append(msgspec.json.decode(path.read_text("utf-8-sig"), type=Cluster))
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise UsageError(f"cannot read {path}: {error}") from error
    return [it for it in kept if it.run_id == run_id]


def restore_number(cluster: Cluster) -> int:
    return cluster.restore.number if cluster.restore else 0


async def make_seed(
    backup: Path,
    folder: Path,
    old: Cluster | None,
    attempt: int,
    carry: Callable[[Path], Awaitable[None]] | None = None,
) -> Seed:
    """`old` is the folder's run, if it has one, and `attempt` the newest that the folder knows of.

    `carry` may change the backup's copy, as a move and a branch do.
    """
    try:
        others = [old, *kept_clusters(folder, old.run_id)] if old else []
        with tempfile.TemporaryDirectory(dir=folder, prefix=".restore-") as scratch:
            origin = _copy(backup, copy := Path(scratch) / "log")
            if carry and (not old or origin == old.origin):
                await carry(copy)
            async with AsyncExitStack() as stack:
                stack.push_async_callback((store := SqliteStore(copy, origin)).close)
                stack.push_async_callback((log := await CommandLog.open(store, origin)).close)
                restore = await log.begin_epoch(attempt, [it.restore for it in others if it.restore])
            run_id = log.branch or origin
            if old and old.run_id != run_id:
                raise UsageError(f"{backup} is from run {run_id}, and {folder} holds {old.run_id}; give another --dir")
            if Path(f"{copy}-wal").exists():
                raise OSError(f"{folder} has no room for it")
            os.replace(copy, seed_path(folder, Cluster(run_id, "", [], [], [], restore=restore)))
        sync_folder(folder)
    except (sqlite3.Error, OSError, Unavailable, msgspec.DecodeError) as error:
        raise UsageError(f"cannot restore from {backup}: {error}") from error
    return Seed(run_id, origin, restore, log.attempt)


def copy_backup(backup: Path, path: Path) -> None:
    try:
        _copy(backup, path)
    except (sqlite3.Error, OSError, Unavailable) as error:
        raise UsageError(f"cannot restore from {backup}: {error}") from error


def _copy(backup: Path, path: Path) -> str:
    check_not_parted(backup)
    path.touch(0o600)
    uri = f"{path.absolute().as_uri()}?vfs=unix-none"
    with reading(backup) as source, closing(sqlite3.connect(uri, uri=True)) as copy:
        (run_id,) = source.execute("SELECT max(id) FROM run").fetchone()
        copy.execute("PRAGMA locking_mode = EXCLUSIVE")
        source.backup(copy)
        is_sound = copy.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",)
    if not is_sound or any(packed.unpack(path, digest) is None for digest in packed.digests(path)):
        raise Unavailable("it is damaged, or cut short; copy it again, or use another backup")
    return str(run_id)


def _find_seed(folder: Path, cluster: Cluster) -> Path:
    if not (seed := seed_path(folder, cluster)).is_file():
        raise Unavailable(f"the log starts from {seed}, which is missing; copy it here with the rest of the folder")
    return seed


def plant_file(folder: Path, cluster: Cluster, path: Path) -> None:
    draft = shutil.copy(_find_seed(folder, cluster), path.with_suffix(".draft"))
    with open(draft, "rb") as file:
        os.fsync(file.fileno())
    os.replace(draft, path)


async def plant(folder: Path, cluster: Cluster, store: EtcdStore, gateway: int) -> None:
    """Returns once etcd has all of the seed. The later a gateway, the longer it leaves the work to another."""
    assert cluster.restore
    end, now = cluster.restore.position, asyncio.get_running_loop().time
    last, grown_at = -1, 0.0
    while (newest := await store.last_position()) < end:
        await store.read(newest + 1, 1)  # This raises while the log is closed.
        if newest > last:
            last, grown_at = newest, now()
        if now() < grown_at + gateway * _RIVAL_S:
            await asyncio.sleep(_RIVAL_S / 50)
            continue
        seed = SqliteStore(_find_seed(folder, cluster), cluster.origin, read_only=True)
        try:
            link = tag_of(await seed.record_at(last) or b"") if last else first_link(cluster.origin)
            if await seed.crc(end) != cluster.restore.crc:
                raise Damaged(f"{seed.path} is damaged; run `livesteer init --resume --from` with the backup again")
            if snapshot := await seed.load_snapshot():
                await store.save_snapshot(end, snapshot)
            await store.extend(seed, last + 1, link, end)
        finally:
            await seed.close()

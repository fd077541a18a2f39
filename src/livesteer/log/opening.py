"""Opening a run's log, wherever its cluster.json says it is, and copying it to a file."""

from __future__ import annotations

import asyncio
import glob
import logging
import os
import sqlite3
import tempfile
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from livesteer.log.command_log import CommandLog
from livesteer.log.disk import sync_folder
from livesteer.log.records import Damaged, decode_record, first_link, tag_of
from livesteer.log.sqlite import SqliteStore
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import Unavailable, UsageError

ETCD_FILES = ("ca_file", "cert_file", "key_file")  # fields of LogPlace

logger = logging.getLogger(__name__)


def log_path(cluster: Cluster, folder: str | Path) -> Path:
    return Path(folder) / f"log-{cluster.run_id}.sqlite"


def with_credentials_in(folder: Path, cluster: Cluster) -> Cluster:
    """cluster.json names etcd's credentials relative to the run's folder, which may be anywhere on this machine."""
    names = {key: getattr(cluster.log, key) for key in ETCD_FILES}
    paths = {key: str(folder / name) for key, name in names.items() if name}
    return replace(cluster, log=replace(cluster.log, **paths))


def _store(cluster: Cluster, folder: str | Path, gateway_index: int) -> Store:
    if not cluster.log.endpoints:
        return SqliteStore(log_path(cluster, folder), cluster.run_id)
    from livesteer.log.etcd import EtcdStore
    from livesteer.log.etcd_client import connect

    return EtcdStore(connect(cluster, gateway_index), cluster.run_id)


async def open_log(cluster: Cluster, folder: str | Path, gateway_index: int = 0) -> CommandLog:
    """Waits for etcd for as long as it takes, since a run's processes start in any order."""
    if len(cluster.gateways) > 1 and not cluster.log.endpoints:
        raise UsageError("several gateways need a log on etcd; name its endpoints under `log` in cluster.json")
    store = _store(cluster, folder, gateway_index)
    try:
        while True:
            try:
                return await CommandLog.open(store, cluster.run_id, gateway_index)
            except Unavailable as error:
                if isinstance(error, Damaged) or not store.shared:
                    raise
                logger.warning("waiting for the command log: %s", error)
                await asyncio.sleep(0.1)
    except BaseException:
        await store.close()
        raise


async def export(log: CommandLog, path: str | Path) -> None:
    """Writes all that is committed as a SQLite log, which `read_script` reads. The file appears whole or not at all."""
    await _copy(log.store, log.run_id, Path(path))


async def export_run(folder: str | Path, path: str | Path, data: str | Path | None = None) -> None:
    """Exports the log of the run in `folder`. It needs no gateway, but a log on etcd needs its members.

    `data` is the gateway's --data, or the folder that holds a SQLite log.
    """
    cluster = with_credentials_in(Path(folder), load_cluster(folder))
    if cluster.log.endpoints:
        store = _store(cluster, folder, 0)
    else:
        store = SqliteStore(_find_log(cluster, folder, data), cluster.run_id, read_only=True)
    try:
        await _copy(store, cluster.run_id, Path(path))
    finally:
        await store.close()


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


def _check_replaceable(path: Path, run_id: str) -> None:
    """Only an earlier export is replaced, or an empty file such as mktemp makes."""
    if not path.exists() or (path.is_file() and not path.stat().st_size):
        return
    try:
        with closing(sqlite3.connect(f"{path.as_uri()}?immutable=1", uri=True)) as database:
            owner, _ = database.execute("SELECT max(id), (SELECT max(position) FROM records) FROM run").fetchone()
    except sqlite3.Error:
        raise UsageError(f"{path} exists, and is not an earlier export; name a new file") from None
    if owner != run_id and path.name == f"log-{owner}.sqlite":
        raise UsageError(f"{path} is run {owner}'s own log; name a new file")


async def _copy(source: Store, run_id: str, path: Path) -> None:
    path = Path(os.path.realpath(path))
    if Path(f"{path}-wal").exists() or (isinstance(source, SqliteStore) and source.path.resolve() == path):
        raise UsageError(f"{path} is a log in use; export to another path")
    _check_replaceable(path, run_id)
    try:
        with tempfile.TemporaryDirectory(dir=path.parent, prefix=".export-") as scratch:
            copy = SqliteStore(Path(scratch) / "log", run_id)
            try:
                await _copy_records(source, copy, first_link(run_id))
            finally:
                await copy.close()
            if Path(f"{copy.path}-wal").exists():
                raise OSError("there was no room to finish the file")
            os.replace(copy.path, path)
        sync_folder(path.parent)
    except OSError as error:
        raise UsageError(f"cannot write {path}: {error}") from error


async def _copy_records(source: Store, copy: SqliteStore, link: bytes) -> None:
    position = 1
    while True:
        found, first = await source.read(position), (position, link)
        for stored in found:
            decode_record(stored, position, link)
            position, link = position + 1, tag_of(stored)
        await copy.extend(first[0], found, first[1])
        if not found:
            return

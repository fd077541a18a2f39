"""Opening a run's log, wherever its cluster.json says it is, and copying it to a file."""

from __future__ import annotations

import asyncio
import glob
import logging
import os
import tempfile
from pathlib import Path

from livesteer.log.command_log import CommandLog
from livesteer.log.disk import sync_folder
from livesteer.log.records import Damaged, decode_record, first_link, tag_of
from livesteer.log.sqlite import SqliteStore
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster, load_cluster
from livesteer.model.errors import Unavailable, UsageError

logger = logging.getLogger(__name__)


def log_path(cluster: Cluster, folder: str | Path) -> Path:
    return Path(folder) / f"log-{cluster.run_id}.sqlite"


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

    A SQLite log is looked for in `data` if that is given, and otherwise in `folder` and the folders below it.
    """
    cluster = load_cluster(folder)
    name = glob.escape(log_path(cluster, "").name)
    files = [] if cluster.log.endpoints else list(Path(data or folder).glob(name if data else f"**/{name}"))
    if not cluster.log.endpoints and len(files) != 1:
        raise UsageError(
            f"found {len(files)} files named {name} in {data or folder}; name the gateway's data folder, on its machine"
        )
    store = SqliteStore(files[0], cluster.run_id, read_only=True) if files else _store(cluster, folder, 0)
    try:
        await _copy(store, cluster.run_id, Path(path))
    finally:
        await store.close()


async def _copy(source: Store, run_id: str, path: Path) -> None:
    if Path(f"{path}-wal").exists() or (isinstance(source, SqliteStore) and source.path.resolve() == path.resolve()):
        raise UsageError(f"{path} is a log in use; export to another path")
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

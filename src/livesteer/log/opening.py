"""Opening a run's log, wherever its cluster.json says it is."""

from __future__ import annotations

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from livesteer.log import chain, endings, home, marks, restoring, twins, witness
from livesteer.log.command_log import CommandLog
from livesteer.log.fence import Fence
from livesteer.log.marker import Marker
from livesteer.log.marks import marks_in
from livesteer.log.records import Damaged
from livesteer.log.sqlite import SqliteStore
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster
from livesteer.model.errors import Unavailable, UsageError
from livesteer.wire import blobs, packed

if TYPE_CHECKING:
    from livesteer.log.etcd import EtcdStore

ETCD_FILES = ("ca_file", "cert_file", "key_file")  # fields of LogPlace

# How long a gateway waits for etcd before it serves queries without: in a run that has a log, and in a new one.
_WAIT_S, _FIRST_WAIT_S = 2.0, 8.0

logger = logging.getLogger(__name__)


def with_credentials_in(folder: Path, cluster: Cluster) -> Cluster:
    """cluster.json names etcd's credentials relative to the run's folder, which may be anywhere on this machine."""
    names = {key: getattr(cluster.log, key) for key in ETCD_FILES}
    paths = {key: str(folder / name) for key, name in names.items() if name}
    return replace(cluster, log=replace(cluster.log, **paths)) if paths else cluster


def etcd_store(cluster: Cluster, gateway_index: int) -> EtcdStore:
    from livesteer.log.etcd import EtcdStore
    from livesteer.log.etcd_client import connect

    return EtcdStore(connect(cluster, gateway_index), cluster.log_id)


def etcd_name(cluster: Cluster) -> str:
    return f"the etcd at {', '.join(cluster.log.endpoints)}"


async def open_for_gateway(cluster: Cluster, run_folder: Path, data: Path, index: int) -> CommandLog:
    """A damaged log is left as it is. Its gateway still answers queries, and tells everybody else why it can't."""
    for path in (home.log_path(cluster, data), restoring.seed_path(run_folder, cluster)):
        _unpack_arrays(path, data / blobs.FOLDER)
    try:
        fence = Fence(run_folder, cluster) if cluster.layout.id else None
        return await open_log(with_credentials_in(run_folder, cluster), data, index, run_folder, False, fence)
    except Damaged as error:
        return CommandLog.refused(cluster.origin, str(error))


def _unpack_arrays(log: Path, folder: Path) -> None:
    """From a backup, or an export that is the log again. This comes before opening, which must be the last reader."""
    try:
        for digest in packed.digests(log):
            if not (folder / str(digest)).exists() and (data := packed.unpack(log, digest)):
                folder.mkdir(mode=0o700, exist_ok=True)
                with open(draft := folder / "draft-unpacked", "wb") as file:
                    file.write(data)
                    file.flush()
                    os.fsync(file.fileno())
                draft.rename(folder / digest)
    except OSError as error:
        logger.error("cannot take the large arrays out of %s: %s", log, error)


async def open_log(
    cluster: Cluster,
    folder: str | Path,
    gateway_index: int = 0,
    run_folder: Path | None = None,
    waits: bool = True,
    fence: Fence | None = None,
) -> CommandLog:
    """A run's processes start in any order. If it `waits` for etcd, it does so for as long as that takes."""
    if len(cluster.gateways) > 1 and not cluster.log.endpoints:
        raise UsageError("several gateways need a log on etcd; name its endpoints under `log` in cluster.json")
    is_marked = run_folder or cluster.log.peers  # The run's own members rely on every gateway's marks.
    kept = [marks.mark_in(run_folder or Path(folder), cluster.log_id, gateway_index)] if is_marked else []
    heeded = marks_in(run_folder, cluster) if run_folder else []
    ending = endings.why_closed(run_folder, cluster) if run_folder else ""
    if run_folder:
        twins.introduce(run_folder, cluster)
        heeded += twins.marks_of_twins(run_folder, cluster)
    witnesses = witness.marks_of(cluster) if run_folder else []
    heeded += witnesses
    store: Store
    etcd = etcd_store(cluster, gateway_index) if cluster.log.endpoints else None

    async def vet() -> None:
        if etcd:
            await chain.check_marks(etcd, marks.read_marks(heeded), etcd_name(cluster))
        if etcd and cluster.restore:
            await restoring.plant(run_folder or Path(folder), cluster, etcd, gateway_index)

    if etcd:
        store, place = etcd, etcd_name(cluster)
    else:
        path = home.log_path(cluster, folder).absolute()
        if cluster.restore and not (path.exists() or marks.read_marks([marks.mark_beside(path), *heeded])):
            restoring.plant_file(run_folder or Path(folder), cluster, path)
        store, place = SqliteStore(path, cluster.origin, marks=heeded), str(path)
        kept.insert(0, marks.mark_beside(path.resolve()))
    try:
        if run_folder and isinstance(store, SqliteStore) and not ending:
            ending = await _take_home(store, run_folder, cluster)
        if ending and isinstance(store, SqliteStore) and not store.path.exists():
            raise Damaged(ending)  # Opening would make an empty log, which could later pass for the run's.
        log = await _open_when_there(store, cluster, gateway_index, heeded, waits, vet)
    except BaseException as error:
        await store.close()
        if ending and isinstance(error, Unavailable):
            raise Damaged(ending) from error
        raise
    if ending:  # The log can still be read.
        log.end(ending)
        return log
    host = marks.host_code(cluster, gateway_index)
    data = os.path.abspath(folder) if store.shared else ""
    log.marker = Marker(kept, place, data, host, fence, witnesses[gateway_index:][:1]) if kept else None
    if fence and not store.shared and log.position:
        with suppress(Unavailable):
            await log.refresh()  # The marks then show that this gateway uses this folder.
    return log


async def _take_home(store: SqliteStore, folder: Path, cluster: Cluster) -> str:
    """Returns why it can't, if the log has been ended."""
    try:
        await home.take_over(store, folder, cluster)
    except endings.Ended as ending:
        return str(ending)
    return ""


async def _open_when_there(
    store: Store, cluster: Cluster, writer: int, heeded: Sequence[Path], waits: bool, vet: Callable[[], Awaitable[None]]
) -> CommandLog:
    clock = asyncio.get_running_loop().time
    began = clock()
    while True:
        try:
            async with asyncio.timeout(None if waits else _FIRST_WAIT_S):
                await vet()
            return await CommandLog.open(store, cluster.origin, writer)
        except TimeoutError:
            return CommandLog.open_later(store, cluster.origin, writer, "the command log is still being loaded", vet)
        except Unavailable as error:
            if isinstance(error, Damaged) or not store.shared:
                raise
            logger.warning("waiting for the command log: %s", error)
            if not waits and clock() > began + (_WAIT_S if marks.read_marks(heeded) else _FIRST_WAIT_S):
                return CommandLog.open_later(store, cluster.origin, writer, str(error), vet)
            await asyncio.sleep(0.1)

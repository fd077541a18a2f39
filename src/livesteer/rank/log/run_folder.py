"""What rank 0 can read of the log and its arrays as it closes, with no gateway. The marks say where they are."""

from __future__ import annotations

import asyncio
import os
import sqlite3
from collections.abc import Callable, Generator
from contextlib import closing, suppress
from pathlib import Path
from time import monotonic
from typing import TypeVar

from livesteer.log import marks
from livesteer.log.records import Damaged, decode_record
from livesteer.log.sqlite_files import reading
from livesteer.log.store import Store
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Blob, Entry, chain
from livesteer.model.errors import UsageError
from livesteer.rank.log.takeover import Lookout
from livesteer.wire import blobs

T = TypeVar("T")
Rows = Generator[tuple[int, bytes], None, None]  # positions and records, back from a mark
_LOG_S, _ARRAYS_S = 3.0, 1.0
COPIED_BYTES_PER_S = 20e6  # closing counts only the time by which arrays come slower than this


class RunFolder:
    def __init__(self, lookout: Lookout, cluster: Cluster) -> None:
        self._lookout, self._folder = lookout, lookout.folder
        self._marks = [marks.mark_in(self._folder, cluster.log_id, it) for it in range(len(cluster.gateways))]
        self._cluster, self._arrays_s = cluster, _ARRAYS_S

    def acked_after(self, index: int, digest: bytes) -> list[Entry]:
        """The entries that follow the one with this hash, as far as a mark shows them to be durable."""

        def read() -> list[Entry]:
            mark = max(marks.read_marks(self._marks).values(), key=lambda it: it.position, default=None)
            if not (mark and mark.head > index) or self._lookout.finds_later_attempt():
                return []
            entries: list[Entry] = []
            with closing(self._in_etcd(mark) if self._cluster.log.endpoints else self._in_sqlite(mark)) as rows:
                for position, stored in rows:
                    record = decode_record(stored, position)
                    entries[:0] = [it for it in record.entries() if it.index > index]
                    if record.head <= index:
                        break
            return entries if entries and entries[0].hash == chain(digest, entries[0].body) else []

        return self._within(_LOG_S, read) or []

    def array(self, blob: Blob) -> bytes | None:
        """From a gateway's data folder. All arrays share one allowance, and each adds its time for copying."""

        def read() -> bytes:
            for mark in marks.read_marks(self._marks).values():
                with suppress(UsageError, OSError):
                    log = os.path.join(mark.data, b"no-log-file") if mark.data else mark.place
                    return blobs.read_blob_beside(Path(os.fsdecode(log)), blob)
            return blobs.read_blob_beside(self._folder / "no-log-file", blob)  # which may be mounted elsewhere here

        started, limit_s = monotonic(), self._arrays_s + blobs.load_of([blob]) / COPIED_BYTES_PER_S
        data = self._within(limit_s, read)
        self._arrays_s = limit_s - (monotonic() - started)
        return data

    def _in_sqlite(self, mark: marks.Mark) -> Rows:
        query = "SELECT position, record FROM records WHERE position <= ? ORDER BY position DESC"
        with reading(Path(os.fsdecode(mark.place)), self._marks) as log, closing(log.cursor()) as rows:
            yield from rows.execute(query, (mark.position,))

    def _in_etcd(self, mark: marks.Mark) -> Rows:
        from livesteer.log.opening import etcd_store, with_credentials_in

        async def connect() -> Store:
            return etcd_store(with_credentials_in(self._folder, self._cluster), 0)

        with asyncio.Runner() as runner:
            store = runner.run(connect())
            try:
                for position in range(mark.position, 0, -1):
                    stored = runner.run(store.record_at(position))
                    if stored is None or (position == mark.position and not mark.is_of(stored)):
                        raise Damaged("etcd lacks a marked record")
                    yield position, stored
            finally:
                runner.run(store.close())

    def _within(self, limit_s: float, work: Callable[[], T]) -> T | None:
        return self._lookout.within(limit_s, work, sqlite3.Error, RuntimeError)

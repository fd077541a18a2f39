"""Gathers and uploads for the asyncio client. The work is done in threads, so the client's loop stays free."""

from __future__ import annotations

import asyncio
import contextlib
import os
import sys
import weakref
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livesteer import export
from livesteer.client import arguments
from livesteer.client.bulk.chunk_queue import ChunkQueue, in_thread
from livesteer.client.bulk.gathered import Gathered, MemorySink
from livesteer.client.bulk.remote import Remote
from livesteer.client.bulk.throttle import STREAMS_MAX, Throttle
from livesteer.client.bulk.transfer import Chunk, Transfer, incomplete, lease_s, release
from livesteer.client.bulk.zarr_store import SharedZarrSink, ZarrSink, check_target
from livesteer.client.session import TICK_S, Session, seconds
from livesteer.export.files import resolved
from livesteer.model.catalogue import query_key
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest, Unavailable
from livesteer.model.spec import ObjectSpec
from livesteer.wire import bulk

Progress = bool | Callable[[int, int], None] | None
Names = str | Sequence[str]
_STORE_SUFFIXES = (".zarr", "")


class GatherTarget(NamedTuple):
    """The object to gather from, and its client's default timeout."""

    session: Session
    spec: ObjectSpec
    timeout_s: float


async def gather(
    target: GatherTarget,
    field: Names,
    *,
    out: str | os.PathLike[str] | None = None,
    overwrite: bool = False,
    by_nodes: bool = False,
    **options: Any,
) -> Gathered:
    """Into memory, or as the suffix of `out` says. The other options are those of `stream`.

    With `by_nodes`, the nodes write a Zarr store's values themselves. It must be within the run's --gather-dir.
    """
    order = _Gather(target, field, **options)
    if by_nodes and (out is None or Path(out).suffix.lower() not in _STORE_SUFFIXES):
        raise BadRequest("nodes write only Zarr stores; give by_nodes an out that ends in .zarr")
    if out is None:
        return await order.start(partial(_collect, order, MemorySink))
    if order.allow_partial:
        raise BadRequest("a file never holds part of a gather; leave out allow_partial, or out")
    if Path(out).suffix.lower() in _STORE_SUFFIXES:
        check_target(path := resolved(out), overwrite)
        order.store = str(path) if by_nodes else ""
        make_sink = partial(SharedZarrSink if by_nodes else ZarrSink, path=path, overwrite=overwrite)
        return await order.start(partial(_collect, order, make_sink))
    export.check_fields_target(target.spec, out, overwrite)
    gathered = await order.start(partial(_collect, order, MemorySink))
    await in_thread(partial(gathered.save, out, overwrite), daemon=False)
    return gathered


def stream(target: GatherTarget, field: Names, **options: Any) -> Stream:
    return Stream(_Gather(target, field, **options))


async def upload(session: Session, arrays: dict[str, np.ndarray], timeout_s: float) -> list[Blob]:
    for param, array in arrays.items():
        if array.dtype.kind not in "biuf" or array.dtype.itemsize > 8:
            raise BadRequest(f"{param} must be an array of numbers of up to 64 bits, not {array.dtype}")
    remote, deadline = _remote(session), monotonic() + timeout_s

    async def watch() -> None:
        while True:
            await asyncio.sleep(TICK_S)
            remote.leave_if_stuck(session.gateways.has_left)

    watching = asyncio.create_task(watch())
    try:
        return await in_thread(lambda: [remote.upload(*item, deadline - monotonic()) for item in arrays.items()])
    finally:
        watching.cancel()
        remote.given_up.set()


class _Gather:
    """One gather, from its pin to its end."""

    def __init__(
        self,
        target: GatherTarget,
        field: Names,
        *,
        region: Any = None,
        max_level: int | None = None,
        timeout: float | None = None,
        allow_partial: bool = False,
        last_kept: bool = False,
        progress: Progress = None,
        streams: int | None = None,
        chunk_bytes: int = bulk.CHUNK_BYTES,
    ) -> None:
        session = target.session
        session.check_open()
        fields: list[Any] = list(field) if isinstance(field, list | tuple) else [field]
        if not all(isinstance(it, str) for it in fields) or not isinstance(chunk_bytes, int):
            raise BadRequest("field must be a name or a list of names, and chunk_bytes a whole number")
        if streams is not None and not (isinstance(streams, int) and 1 <= streams <= STREAMS_MAX):
            raise BadRequest(f"streams must be a whole number from 1 to {STREAMS_MAX}, not {streams!r}")
        if max_level is not None and not (isinstance(max_level, int | np.integer) and 0 <= max_level < 1 << 62):
            raise BadRequest(f"max_level must be a whole number, 0 or more, not {max_level!r}")
        self.allow_partial = allow_partial
        self.store = ""  # the path, if nodes are to write one
        self.transfer: Transfer | None = None
        self._session, self._remote, self._progress, self._streams = session, _remote(session), progress, streams
        self._timeout_s = timeout_s = seconds(timeout, target.timeout_s)
        self._request = partial(
            bulk.Pin,
            target.spec.name,
            fields,
            arguments.kept({"region": arguments.region(target.spec, region)})["region"],
            lease_s=lease_s(timeout_s),
            chunk_bytes=chunk_bytes,
            last_kept=bool(last_kept),
            key=query_key(target.spec),
            run_id=session.run_id,
            max_level=None if max_level is None else int(max_level),
        )

    async def start(self, work: Callable[[], Any]) -> Any:
        try:
            return await in_thread(work, daemon=False)  # so that it can tidy up after Ctrl-C
        finally:
            self.stop()

    def stop(self) -> None:
        self._remote.given_up.set()
        if self.transfer:
            self.transfer.stop()

    def pin(self) -> Transfer:
        remote, session = self._remote, self._session
        manifest = remote.pin(self._request(seen=session.seen, store=self.store), self._timeout_s)
        manifest = replace(manifest, parent_run_id=session.welcome.parent_run_id)
        if manifest.missing and not self.allow_partial:
            release(remote, manifest)
            raise incomplete(manifest, manifest.missing)
        with contextlib.suppress(RuntimeError):  # the client has closed
            session.loop.call_soon_threadsafe(session.note, manifest.attempt, manifest.mark.step)
        throttle = Throttle(self._streams, self._streams) if self._streams else Throttle.of(manifest, remote.ways)
        self.transfer = Transfer(remote, manifest, self._timeout_s, throttle)
        if remote.given_up.is_set():
            self.transfer.stop()
        return self.transfer

    def abandon(self) -> None:
        assert self.transfer
        release(self._remote, self.transfer.manifest)

    def run(self, transfer: Transfer, deliver: Callable[[Chunk], None]) -> None:
        def tick() -> None:
            if self._session.closed:
                transfer.stop(Unavailable("the connection was closed during the gather"))
            show(transfer.done_bytes, transfer.manifest.nbytes)

        with _progress_bar(self._progress, transfer.manifest) as show:
            transfer.run(deliver, tick)


def _collect(order: _Gather, make_sink: Callable[[bulk.Manifest], Any]) -> Gathered:
    transfer = order.pin()
    try:
        sink = make_sink(transfer.manifest)
    except BaseException:
        order.abandon()
        raise
    with contextlib.closing(sink):
        transfer.place, transfer.spill = sink.place, getattr(sink, "spill", None)
        transfer.store = getattr(sink, "store", None)
        order.run(transfer, sink.take)
        return sink.finish()


class Stream:
    """Chunks in no set order. It ends only once all have come, and otherwise raises.

    `step`, `nbytes` and `missing` are known once the first chunk has been asked for.
    """

    def __init__(self, order: _Gather) -> None:
        self._order = order
        self._queue = ChunkQueue(order.pin, order.run, order.stop)
        weakref.finalize(self, order.stop)  # so that `break` lets the step go

    @property
    def step(self) -> int | None:
        return self._order.transfer.manifest.mark.step if self._order.transfer else None

    @property
    def nbytes(self) -> int | None:
        return self._order.transfer.manifest.nbytes if self._order.transfer else None

    @property
    def missing(self) -> list[Any]:
        return self._order.transfer.manifest.missing if self._order.transfer else []

    @property
    def resumed(self) -> int:
        """How often a stream broke and was opened again."""
        return self._order.transfer.resumed if self._order.transfer else 0

    def __aiter__(self) -> Stream:
        return self

    async def __anext__(self) -> Chunk:
        return await anext(self._queue)

    async def aclose(self) -> None:
        await self._queue.aclose()


def _remote(session: Session) -> Remote:
    """The gateway that takes this client's commands comes first, since it has to vouch for their arrays."""
    gateways = session.gateways
    peers = sorted(gateways.peers, key=lambda peer: peer.link is None or peer.link is not gateways.link)
    return Remote([peer.place for peer in peers], session.token)


@contextlib.contextmanager
def _progress_bar(progress: Progress, manifest: bulk.Manifest) -> Iterator[Callable[[int, int], None]]:
    """By default there is a bar on a terminal."""
    if callable(progress):
        yield progress
    elif not (progress or (progress is None and sys.stderr and sys.stderr.isatty())):
        yield lambda done, total: None
    else:
        from rich import console
        from rich import progress as bars

        columns = (bars.BarColumn(), bars.DownloadColumn(), bars.TransferSpeedColumn(), bars.TimeRemainingColumn())
        title = bars.TextColumn("{task.description}", markup=False)
        with bars.Progress(title, *columns, console=console.Console(stderr=True), redirect_stdout=False) as bar:
            task = bar.add_task(f"{', '.join(manifest.fields)} at step {manifest.mark.step}", total=manifest.nbytes)
            yield lambda done, total: bar.update(task, completed=done)

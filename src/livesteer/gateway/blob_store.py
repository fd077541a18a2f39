"""A gateway's store of large arrays. The log holds only their names.

A command is logged only after its array is synced on a majority of gateways. An array that the log names is kept for
as long as the log, since a resume or a replay needs it. So a full store refuses new arrays and never evicts. Each
gateway follows the log and copies what it lacks from the others, which also refills an empty disk.
"""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
import io
import logging
import os
import shutil
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple, cast

import google_crc32c
import numpy as np

from livesteer import commands
from livesteer.log import CommandLog
from livesteer.log.disk import sync_folder
from livesteer.log.thread import DiskThread
from livesteer.model.cluster import Cluster
from livesteer.model.entries import Blob
from livesteer.model.errors import BadRequest, Overloaded, SteeringError, Unavailable, UsageError
from livesteer.model.spec import ObjectSpec
from livesteer.wire import blobs, bulk, secure
from livesteer.wire.tasks import keep_running

QUOTA_VARIABLE, QUOTA_GB = "LIVESTEER_BLOBS_GB", 32.0
FREE_BYTES_MIN = 256 << 20  # left for the log, which may share the disk
ORPHAN_S = 1200.0  # an upload that no command names is removed after this; far longer than a verdict lasts
VERDICT_S, REFUSAL_S, VERDICTS_MAX = 300.0, 10.0, 1024
_PEER_S = 3.0
_FOLLOW_S, _HEAL_TICKS = 0.5, 10
_GLANCE_S = 0.25  # The event loop waits so long for a look at a file, and not again until that has returned.
logger = logging.getLogger(__name__)


class BlobSummary(NamedTuple):
    """What a command's checks need to know of an array."""

    extremes: np.ndarray  # values that pass only if all do: the least, the greatest, and one that isn't whole
    rising: bool  # whether each whole number is above the one before


class BlobStore:
    """Keeps large arrays on this gateway's disk, and copies them to and from the other gateways."""

    def __init__(self, cluster: Cluster, index: int, log: CommandLog, folder: Path) -> None:
        self._cluster, self._log = cluster, log
        self._folder = Path(folder) / blobs.FOLDER
        self._peers = [number for number in range(len(cluster.gateways)) if number != index]
        self._quota = _quota_bytes()
        self._loop = asyncio.get_running_loop()
        self._threads = ThreadPoolExecutor(16, "blobs")
        self._disk = DiskThread()
        self._senders = {peer: ThreadPoolExecutor(8, "copies") for peer in self._peers}  # a hung one stops no other
        self._lock, self._reserved = threading.Lock(), 0
        self._lacked = 0  # the size of the last array, if the disk had no room for it
        self._absent = 0  # logged arrays that it lacks, and that no other gateway has either
        self._logged: dict[str, Blob] = {}
        self._named_by: dict[str, set[int]] = {}  # the entries, by digest
        self._brought: set[str] = set()  # by this process. Older files may belong to a newer copy of the log
        self._pulls: dict[str, asyncio.Task[None]] = {}
        self._verdicts: dict[tuple[str, str], asyncio.Task[BlobSummary]] = {}
        for draft in self._folder.glob("draft-*"):
            draft.unlink()
        self._following = keep_running("looking after large arrays", self._follow)

    @property
    def problem(self) -> str:
        if self._absent and not self._lacked:
            return (
                f"this gateway lacks {self._absent} of the log's large arrays, which a resume may need; give it the "
                "data folder of the gateway that had them"
            )
        return f"this gateway's disk has no room for a large array of {self._lacked} bytes" if self._lacked else ""

    def close(self) -> None:
        for task in (self._following, *self._pulls.values(), *self._verdicts.values()):
            task.cancel()
        for threads in (self._threads, *self._senders.values()):
            threads.shutdown(wait=False, cancel_futures=True)

    def vouch(self, spec: ObjectSpec, name: str, args: dict[str, Any], blob: Blob) -> None:
        """Raises unless the array is safely stored and fits the command. Only Unavailable leaves the fate open."""
        summary = self._require(blob)
        commands.check_blob(spec, name, args, blob.param, summary.extremes, summary.rising)

    def read(self, blob: Blob) -> np.ndarray:
        """An array of a few megabytes. It raises as `vouch` does."""
        self._require(blob)
        try:
            return self._glance(partial(np.fromfile, self._folder / blob.digest, blob.dtype)).reshape(blob.shape)
        except OSError as error:
            raise Unavailable(f"this gateway can't read its copy of {blob.param}") from error

    async def put(self, param: str, array: np.ndarray) -> Blob:
        """Store an array that has come in a request, as if it had been uploaded."""
        data = array.tobytes()
        blob = Blob(param, hashlib.sha256(data).hexdigest(), array.dtype.str, array.shape)
        file = io.BytesIO(data)
        stream = SimpleNamespace(recv_into=lambda buffer, *_: file.readinto(buffer))
        await self._in_thread(partial(self.receive, stream=cast(socket.socket, stream), announce=False), blob)
        await self.uploaded(blob)
        return blob

    def _require(self, blob: Blob) -> BlobSummary:
        size = blobs.size_of(blob)
        verdict = self.verdict(blob)
        if verdict.done() and isinstance(verdict.exception(), Overloaded) and self.has(blob):  # it has come since
            del self._verdicts[blob.digest, blob.dtype]
            verdict = self.verdict(blob)
        if not verdict.done():
            raise Unavailable(f"{blob.param} is still being stored on the gateways")
        summary = verdict.result()
        try:
            stored = self._glance((self._folder / blob.digest).stat).st_size
        except OSError as error:
            del self._verdicts[blob.digest, blob.dtype]
            raise Unavailable(f"this gateway has lost its copy of {blob.param}") from error
        if stored != size:
            raise BadRequest(f"the upload has {stored} bytes, which don't make {blob.dtype} of shape {blob.shape}")
        return summary

    def verdict(self, blob: Blob) -> asyncio.Task[BlobSummary]:
        """Ends when the array is on a majority of gateways and has been read through."""
        key = (blob.digest, blob.dtype)
        if key not in self._verdicts:
            if len(self._verdicts) >= VERDICTS_MAX:
                del self._verdicts[next(iter(self._verdicts))]
            self._verdicts[key] = self._loop.create_task(self._secure(blob))
            self._verdicts[key].add_done_callback(partial(self._expire, key))
        return self._verdicts[key]

    async def uploaded(self, blob: Blob) -> None:
        key = (blob.digest, blob.dtype)
        if key in self._verdicts and self._verdicts[key].done():
            del self._verdicts[key]
        await asyncio.shield(self.verdict(blob))

    async def hold(self, blob: Blob) -> None:
        """Have a synced copy here, from another gateway if need be."""
        blobs.size_of(blob)
        with contextlib.suppress(FileNotFoundError):
            return await self._loop.run_in_executor(self._threads, self._renew, self._folder / blob.digest)
        await asyncio.shield(self.heal(blob))

    async def hand_to(self, peer: int) -> None:
        """Returns once that gateway has each logged array that this one has."""
        for blob in filter(self.has, await self._in_log()):
            if trouble := await self._copy_to(peer, blob):
                raise Unavailable(trouble)

    async def hold_all(self) -> None:
        for blob in await self._in_log():
            await self.hold(blob)

    async def _in_log(self) -> list[Blob]:
        """Those that a replay would need."""
        log = self._log
        with contextlib.suppress(Unavailable):  # A log that is closed has taken nothing new.
            await log.refresh(reserved=True)
        entries = [it for index in {*log.with_arrays} - {*log.skipped} for it in await log.entries(index - 1, 1)]
        return [blob for _, uploads in blobs.blobs_in(entries) for blob in uploads]

    def heal(self, blob: Blob) -> asyncio.Task[None]:
        if blob.digest not in self._pulls:
            self._pulls[blob.digest] = task = self._loop.create_task(self._in_thread(self._pull, blob))
            task.add_done_callback(lambda task: (self._pulls.pop(blob.digest), task.cancelled() or task.exception()))
        return self._pulls[blob.digest]

    def has(self, blob: Blob) -> bool:
        """For the event loop."""
        blobs.size_of(blob)
        return self._glance((self._folder / blob.digest).exists)

    def _glance(self, look: Callable[[], Any]) -> Any:
        try:
            return self._disk.call(look, _GLANCE_S)
        except TimeoutError:
            raise Unavailable("this gateway's data folder does not answer") from None

    def send(self, blob: Blob, offset: int, stream: socket.socket) -> None:
        """Blocks. A copy that has gone bad is removed once it has been read, so that the next try gets a sound one."""
        digest, crc, path = hashlib.sha256(), 0, self._folder / blob.digest
        with path.open("rb") as file:

            def read(most: int) -> bytes:
                nonlocal crc
                data = file.read(min(most, blobs.BLOCK_BYTES))
                digest.update(data)
                crc = google_crc32c.extend(crc, data)
                return data

            while file.tell() < offset and read(offset - file.tell()):
                bulk.send(stream, bulk.Ready())
            bulk.send(stream, bulk.Begin())
            while data := read(blobs.BLOCK_BYTES):
                stream.sendall(data)
        if digest.hexdigest() != blob.digest:
            logger.error("%s is damaged", path)
            path.rename(path.with_name(f"damaged-{blob.digest}"))
            raise Unavailable(f"this gateway's copy of {blob.param} is damaged")
        bulk.send(stream, bulk.Checked(crc))

    def receive(self, blob: Blob, stream: socket.socket, announce: bool) -> None:
        """Blocks until the bytes are checked and synced. With `announce`, the sender waits to hear there is room."""
        size = blobs.size_of(blob)
        try:
            self._reserve(blob, size)
            try:
                if announce:
                    bulk.send(stream, bulk.Ready())
                self._write(blob, blobs.acknowledging(stream) if announce else stream)
            finally:
                with self._lock:
                    self._reserved -= size
        except (ConnectionError, TimeoutError):
            raise
        except OSError as error:
            raise Unavailable(f"the gateway could not store {blob.param}: {error}") from error

    def _reserve(self, blob: Blob, size: int) -> None:
        self._folder.mkdir(mode=0o700, exist_ok=True)
        with self._lock:
            used = self._reserved + sum(size for name, size, _ in self._files() if name != blob.digest)
            if used + size > self._quota and blob.digest not in self._logged:
                raise BadRequest(
                    f"the gateways already keep {used / 1e9:.2f} GB of large arrays for resumes and replays, and "
                    f"may keep {self._quota / 1e9:g}; restart them with a larger {QUOTA_VARIABLE}"
                )
            if shutil.disk_usage(self._folder).free < self._reserved + size + FREE_BYTES_MIN:
                self._lacked = size
                error = Unavailable if self._peers else BadRequest  # the others may have room
                raise error(f"a gateway's disk has no room for {size} more bytes; free some space on it")
            self._lacked = 0
            self._reserved += size

    def _files(self) -> list[tuple[str, int, float]]:
        found = []
        for path in self._folder.glob("[0-9a-f]" * 64):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                found.append((path.name, status.st_size, status.st_mtime))
        return found

    def _write(self, blob: Blob, stream: socket.socket) -> None:
        fd, draft = tempfile.mkstemp(prefix="draft-", dir=self._folder)
        try:
            with open(fd, "wb") as file:
                blobs.copy(stream, blob, partial(_write_through, file))
                file.flush()
                os.fsync(fd)
            if not (self._folder / blob.digest).exists():
                self._brought.add(blob.digest)
            os.replace(draft, self._folder / blob.digest)
        finally:
            Path(draft).unlink(missing_ok=True)
        for folder in (self._folder, self._folder.parent):
            sync_folder(folder)

    async def _secure(self, blob: Blob) -> BlobSummary:
        await self.hold(blob)
        copies = {self._copy_to(peer, blob): peer for peer in self._peers}
        needed, troubles = (len(self._peers) + 1) // 2, {}
        try:
            summary = await self._in_thread(self._read_through, blob)
            while needed > 0 and copies:
                done, _ = await asyncio.wait(copies, timeout=_PEER_S, return_when=asyncio.FIRST_COMPLETED)
                for copy in done:
                    troubles[copies.pop(copy)] = copy.result()
                    needed -= not copy.result()
                for peer in [peer for peer, trouble in troubles.items() if trouble and not done]:
                    del troubles[peer]  # it may be back, while the one that is waited for may never answer
                    copies[self._copy_to(peer, blob)] = peer
        finally:
            for copy in copies:  # those that have not begun; their gateways will find the array's name in the log
                copy.cancel()
        if needed > 0:
            reasons = "; ".join(filter(None, troubles.values()))
            raise Unavailable(f"{blob.param} could not be stored on a majority of gateways: {reasons}")
        return summary

    def _copy_to(self, peer: int, blob: Blob) -> asyncio.Future[str]:
        return self._loop.run_in_executor(self._senders[peer], self._replicate, self._cluster.gateways[peer].tree, blob)

    def _expire(self, key: tuple[str, str], verdict: asyncio.Task[BlobSummary]) -> None:
        error = None if verdict.cancelled() else verdict.exception()
        after_s = VERDICT_S if error is None else 0.5 if isinstance(error, Unavailable) else REFUSAL_S
        self._loop.call_later(after_s, lambda: self._verdicts.get(key) is verdict and self._verdicts.pop(key))

    def _replicate(self, peer: str, blob: Blob) -> str:
        """Returns what went wrong, if anything."""
        try:
            with secure.connect_blocking(secure.run_keys(self._cluster), peer, _PEER_S) as stream:
                bulk.greet_inside(stream, bulk.Replicate(blob))
                bulk.expect(stream, bulk.Done)
        except (OSError, SteeringError) as error:
            return f"{peer}: {error}"
        return ""

    def _pull(self, blob: Blob) -> None:
        troubles: dict[str, str] = {}
        # Each peer gets a moment, so that a frozen one holds up nothing. Those that failed then get longer.
        for patience_s in (self._cluster.silence_s / 2, _PEER_S):
            for peer in list(troubles) or [self._cluster.gateways[it].tree for it in self._peers]:
                try:
                    with secure.connect_blocking(secure.run_keys(self._cluster), peer, patience_s) as stream:
                        bulk.greet_inside(stream, bulk.Fetch(blob, heal=False))
                        if isinstance(bulk.receive(stream), bulk.Begin):
                            stream.settimeout(blobs.PATIENCE_S)
                            return self.receive(blob, stream, announce=False)
                    troubles.pop(peer, None)
                except (OSError, Unavailable, Overloaded) as error:
                    troubles[peer] = f"{peer}: {error}"
            if not troubles:
                break
        else:
            reasons = "; ".join(troubles.values())
            raise Unavailable(f"{blob.param} could not be copied from another gateway: {reasons}")
        raise Overloaded(
            f"no gateway has the upload of {blob.param}, perhaps after a lost disk; send the command again"
        )

    def _read_through(self, blob: Blob) -> BlobSummary:
        found: list[Any] = []
        dtype, done, rising = np.dtype(blob.dtype), 0, True
        with (self._folder / blob.digest).open("rb") as file:
            while len(values := np.fromfile(file, dtype, blobs.BLOCK_BYTES // dtype.itemsize)):
                rising &= bool((not found or found[-1] < values[0]) and (values[:-1] < values[1:]).all())
                found += [values.min(), values.max()]
                if not np.isfinite(found[-2:]).all():
                    first = int(np.argmin(np.isfinite(values)))
                    at = [*map(int, np.unravel_index((done + first) % np.prod(blob.shape), blob.shape))]
                    raise BadRequest(f"{blob.param} must be finite, but {blob.param}{at} is {values[first]}")
                if dtype.kind == "f":
                    found.append(values[np.argmax(values != np.floor(values))])
                done += len(values)
        return BlobSummary(np.array(found, dtype), rising)

    async def _in_thread(self, function: Any, *args: Any) -> Any:
        try:
            return await self._loop.run_in_executor(self._threads, function, *args)
        except OSError as error:
            raise Unavailable(f"the gateway's store of large arrays failed: {error}") from error

    async def _follow(self) -> None:
        log, read, ticks = self._log, 0, 0
        while True:
            await asyncio.sleep(_FOLLOW_S)
            known, ticks = len(self._logged), ticks + 1
            with contextlib.suppress(SteeringError, OSError):
                while read < len(log.with_arrays):
                    entries = await log.entries(log.with_arrays[read] - 1, 1)
                    for index, uploads in blobs.blobs_in(entries):
                        for blob in uploads:
                            self._logged[blob.digest] = blob
                            self._named_by.setdefault(blob.digest, set()).add(index)
                    read += 1
                    await asyncio.sleep(0.001)
                if len(self._logged) > known or not ticks % _HEAL_TICKS:
                    await self._tend(read)

    async def _tend(self, read: int) -> None:
        files = await self._in_thread(self._files)
        if (
            self._lacked
            and (await self._in_thread(shutil.disk_usage, self._folder)).free >= self._lacked + FREE_BYTES_MIN
        ):
            self._lacked = 0
        absent = 0
        for digest in self._logged.keys() - {name for name, _, _ in files}:
            try:
                await self.hold(self._logged[digest])
            except SteeringError as error:
                absent += isinstance(error, Overloaded) and not self._named_by[digest].issubset(self._log.skipped)
        self._absent = absent
        self._brought.difference_update(self._logged)
        if orphans := [name for name, _, at in files if name in self._brought and at < time.time() - ORPHAN_S]:
            await self._log.refresh()
            for name in (it for it in orphans if read == len(self._log.with_arrays)):
                await self._in_thread(self._remove_orphan, self._folder / name)

    def _remove_orphan(self, path: Path) -> None:
        with self._lock:
            if path.stat().st_mtime < time.time() - ORPHAN_S:
                path.unlink()
                self._brought.discard(path.name)

    def _renew(self, path: Path) -> None:
        """A file is either removed first, or is no orphan for a long while."""
        with self._lock:
            os.utime(path)


def _write_through(file: Any, data: memoryview) -> None:
    """Sync as it goes. One sync of the whole file would hold up the log's, on the same disk, for as long as it took."""
    file.write(data)
    if not file.tell() % (8 * blobs.BLOCK_BYTES):
        os.fdatasync(file.fileno())


def _quota_bytes() -> float:
    text = os.environ.get(QUOTA_VARIABLE, str(QUOTA_GB))
    with contextlib.suppress(ValueError):
        if float(text) >= 0:
            return float(text) * 1e9
    raise UsageError(f"{QUOTA_VARIABLE} is {text!r}; give a number of gigabytes")

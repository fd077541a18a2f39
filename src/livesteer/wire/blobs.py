"""Large arrays as files named by their SHA-256, and how they are copied. Ranks import this, so it stays light."""

from __future__ import annotations

import hashlib
import itertools
import math
import re
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, cast

import numpy as np

from livesteer.model.cluster import Cluster
from livesteer.model.entries import Blob, Entry
from livesteer.model.errors import BadRequest, SteeringError, Unavailable, UsageError
from livesteer.wire import bulk, codec, packed, secure

BLOB_BYTES_MAX = 512 << 20
UPLOADS_MAX, UPLOADS_BYTES_MAX = 32, 1 << 30  # of one entry, which every node holds at once
AHEAD_LOAD, _CONNECTION_LOAD = 16 << 20, 256 << 10  # a node fetches so much before it is needed; see `load_of`
FOLDER = "blobs"
BLOCK_BYTES = 1 << 20
PATIENCE_S = 10.0  # for a gateway or agent that has gone silent
_DOWNLOAD_S, _ACKNOWLEDGE_S = 30.0, 1.0
_RETRY_S_MIN, _RETRY_S_MAX = 0.1, 2.0
_DTYPE = re.compile(r"[<|](b1|[iu][1248]|f[248])")


def describe(param: str, array: np.ndarray) -> tuple[Blob, memoryview]:
    """The blob that an array of numbers makes, and its bytes."""
    array = np.ascontiguousarray(array, array.dtype.newbyteorder("<"))
    data = bulk.raw(array)
    return Blob(param, hashlib.sha256(data).hexdigest(), array.dtype.str, array.shape), data


def load_of(uploads: list[Blob]) -> int:
    """The work of fetching them, as bytes. Each has a connection of its own."""
    return sum([size_of(blob) + _CONNECTION_LOAD for blob in uploads])


def size_of(blob: Blob) -> int:
    """Its bytes. Raises BadRequest unless the blob is well formed and within the limit."""
    if not re.fullmatch("[0-9a-f]{64}", blob.digest) or not _DTYPE.fullmatch(blob.dtype):
        raise BadRequest("an upload needs a SHA-256 in hexadecimal, and a little-endian dtype of plain numbers")
    if not 1 <= len(blob.shape) <= 8 or min(blob.shape) < 1:
        raise BadRequest(f"an upload can't have the shape {blob.shape[:8]}")
    size = math.prod(blob.shape) * np.dtype(blob.dtype).itemsize
    check_size(blob.param[:100], size)
    return size


def check_size(param: str, size: int) -> None:
    if size > BLOB_BYTES_MAX:
        raise BadRequest(
            f"{param} takes {size} bytes, and the limit is {BLOB_BYTES_MAX} ({BLOB_BYTES_MAX >> 20} MiB); "
            "send it by region, or as float32"
        )


def check_together(sizes: list[int]) -> None:
    """Of all the large arrays of one entry."""
    if len(sizes) > UPLOADS_MAX or sum(sizes) > UPLOADS_BYTES_MAX:
        raise BadRequest(
            f"this has {len(sizes)} large arrays of {sum(sizes)} bytes in all, and the limits are {UPLOADS_MAX} and "
            f"{UPLOADS_BYTES_MAX} ({UPLOADS_BYTES_MAX >> 30} GiB); send it in several commands"
        )


def blobs_in(entries: list[Entry]) -> Iterator[tuple[int, list[Blob]]]:
    """With their entries' indices. Most entries need not be decoded."""
    for entry in entries:
        if b"\xa4blob" in entry.body and (uploads := codec.decode_command(entry.body).uploads):
            yield entry.index, uploads


def turns(cluster: Cluster, deadline: float = math.inf) -> Iterator[tuple[str, float]]:
    """Without end: the gateway to ask for a blob next, and how long it may be silent. It sleeps between rounds.

    Moving on is cheap, so the first round is impatient. All callers take the gateways in one order: a node is then
    referred only to one that is at least as far along, and no two can wait for each other.
    """
    patience_s, retry_s = cluster.silence_s / 2 if len(cluster.gateways) > 1 else PATIENCE_S, _RETRY_S_MIN
    while True:
        for place in cluster.gateways:
            yield place.tree, min(patience_s, max(deadline - time.monotonic(), _RETRY_S_MIN))
        time.sleep(min(retry_s, max(deadline - time.monotonic(), 0)))
        patience_s, retry_s = max(patience_s, min(4 * patience_s, PATIENCE_S)), min(2 * retry_s, _RETRY_S_MAX)


def copy(stream: socket.socket, blob: Blob, write: Callable[[memoryview], object]) -> None:
    """Pass a blob's bytes to `write`. They are right only if this returns."""
    left, digest, buffer = size_of(blob), hashlib.sha256(), memoryview(bytearray(BLOCK_BYTES))
    while left:
        part = buffer[:left]
        bulk.receive_into(stream, part)
        digest.update(part)
        write(part)
        left -= len(part)
    if digest.hexdigest() != blob.digest:
        raise Unavailable(f"the bytes of {blob.param} that arrived don't match their SHA-256")


class _Timed:
    """A stream that ends at a deadline, however steadily its bytes trickle in."""

    def __init__(self, stream: socket.socket, deadline: float) -> None:
        self._stream, self._deadline = stream, deadline

    def recv_into(self, *args: Any) -> int:
        if time.monotonic() > self._deadline:
            raise TimeoutError("it comes too slowly")
        return self._stream.recv_into(*args)


class _Acknowledging:
    def __init__(self, stream: socket.socket) -> None:
        self._stream, self._told_at = stream, time.monotonic()

    def recv_into(self, *args: Any) -> int:
        count = self._stream.recv_into(*args)
        if count and time.monotonic() > self._told_at + _ACKNOWLEDGE_S:
            self._told_at = time.monotonic()
            bulk.send(self._stream, bulk.Ready())
        return count


def acknowledging(stream: socket.socket) -> socket.socket:
    """Says Ready while bytes arrive. Behind a tunnel's buffers, a sender can't otherwise tell slow from stopped."""
    return cast(socket.socket, _Acknowledging(stream))


def download_blob(cluster: Cluster, blob: Blob, wait_s: float = _DOWNLOAD_S, more_s: float = math.inf) -> bytes:
    """From whichever gateway has it. Tries begin for `wait_s`, and one that keeps getting data has `more_s` longer."""
    deadline, trouble = time.monotonic() + wait_s, "there was no time left"
    for gateway, patience_s in itertools.takewhile(lambda _: time.monotonic() < deadline, turns(cluster, deadline)):
        data = bytearray()
        try:
            with secure.connect_blocking(secure.run_keys(cluster), gateway, patience_s) as stream:
                bulk.greet_inside(stream, bulk.Fetch(blob))
                bulk.expect(stream, bulk.Begin)
                copy(cast(socket.socket, _Timed(stream, deadline + more_s)), blob, data.extend)
            return bytes(data)
        except (OSError, SteeringError) as error:
            trouble = f"{gateway}: {error}"
    raise Unavailable(f"no gateway could supply the array {blob.digest} of a logged command ({trouble})")


def read_blob_beside(log_path: Path, blob: Blob) -> bytes:
    """From an export itself, the blobs folder beside a log, or a gateway's in the run's folder around it."""
    size_of(blob)
    if inside := packed.unpack(Path(log_path), blob.digest):
        return inside
    folder = Path(log_path).parent
    places = (f"{FOLDER}/{blob.digest}", f"*/{FOLDER}/{blob.digest}", f"**/runs/*/*/{FOLDER}/{blob.digest}")
    damaged = None
    for path in (path for place in places for path in folder.glob(place)):
        data = path.read_bytes()
        if hashlib.sha256(data).hexdigest() == blob.digest:
            return data
        damaged = path
    problem = f"{damaged} is damaged" if damaged else f"{folder / FOLDER / blob.digest} is missing"
    raise UsageError(f"the log names a large array, and {problem}; copy a gateway's {FOLDER} folder beside the log")

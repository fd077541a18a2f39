"""What this machine allows. Each figure is a median, taken while nothing else of the benchmark runs."""

from __future__ import annotations

import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

FIELD_BYTES, LINE_BYTES, BLOCK_BYTES = 256 << 20, 64, 1 << 20
TRIPS, BLOCKS, SYNCS = 400, 1024, 100
GAP_S = 0.0025  # between the standard load's queries, and long enough for a core to fall asleep


@dataclass(frozen=True)
class Limits:
    read_gb_s: float
    copy_gb_s: float
    line_ns: float  # a cold cache line, with many in flight
    hop_us: float  # over loopback TCP, to a process that sleeps
    message_us: float  # of CPU, to send one and receive one
    stream_gb_s: float
    sync_ms: float  # to append a page and make it durable

    @classmethod
    def measure(cls) -> Limits:
        return cls(*(round(figure, 2) for figure in (*_memory(), *_sockets(), _sync_ms())))

    def __str__(self) -> str:
        return (
            f"One core reads {self.read_gb_s:.0f} GB/s, copies {self.copy_gb_s:.0f}, and takes {self.line_ns:.1f} ns "
            f"for a cold line. A hop takes {self.hop_us:.0f} us, a message {self.message_us:.0f} us of CPU, and a sync "
            f"{self.sync_ms:.2f} ms. A stream carries {self.stream_gb_s:.1f} GB/s."
        )


def _median_s(work: Callable[[], object], before: Callable[[], object], count: int) -> float:
    times = []
    for _ in range(count):
        before()
        began = time.perf_counter()
        work()
        times.append(time.perf_counter() - began)
    return statistics.median(times)


def _memory() -> tuple[float, float, float]:
    field, other = np.ones((2, FIELD_BYTES // 8), np.int64)
    lines = FIELD_BYTES // LINE_BYTES
    cells = np.sort(np.random.default_rng().choice(lines, lines // 32, replace=False)) * (LINE_BYTES // 8)
    read_s, copy_s, lines_s = (
        _median_s(work, other.max, 5) for work in (field.max, lambda: np.copyto(other, field), lambda: field[cells])
    )
    return FIELD_BYTES / read_s / 1e9, FIELD_BYTES / copy_s / 1e9, lines_s / len(cells) * 1e9


def _other_end(link: socket.socket, core: int) -> None:
    os.sched_setaffinity(0, {core})
    for _ in range(TRIPS):
        link.sendall(link.recv(1))
    block = bytes(BLOCK_BYTES)
    for _ in range(BLOCKS):
        link.sendall(block)


def _sockets() -> tuple[float, float, float]:
    cores, used_s = os.sched_getaffinity(0), []
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as near,
        listener.accept()[0] as far,
    ):
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        other = multiprocessing.get_context("fork").Process(target=_other_end, args=(far, max(cores)), daemon=True)
        other.start()
        os.sched_setaffinity(0, {min(cores)})

        def trip() -> None:
            before = time.thread_time()
            near.sendall(b"?")
            near.recv(1)
            used_s.append(time.thread_time() - before)

        trip_s, into, began = _median_s(trip, lambda: time.sleep(GAP_S), TRIPS), bytearray(BLOCK_BYTES), time.time()
        for _ in range(BLOCKS):
            near.recv_into(into, 0, socket.MSG_WAITALL)
        stream_s = time.time() - began
        os.sched_setaffinity(0, cores)
        other.join()
    return trip_s / 2 * 1e6, statistics.median(used_s) * 1e6, BLOCKS * BLOCK_BYTES / stream_s / 1e9


def _sync_ms() -> float:
    with tempfile.TemporaryFile(buffering=0) as file:
        return _median_s(lambda: (file.write(bytes(4096)), os.fdatasync(file)), lambda: time.sleep(GAP_S), SYNCS) * 1e3

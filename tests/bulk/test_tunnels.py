"""docs/how-to/security.md reaches a gateway through `ssh -L`, which takes in 2 MiB before the far end has any of it."""

from __future__ import annotations

import queue
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np
import pytest

import livesteer
from livesteer.wire import blobs
from tests.support.still_solver import start_solver

PIECE_BYTES, WINDOW_BYTES = 16 << 10, 2 << 20


def start(work, *args) -> None:
    def quietly() -> None:
        with suppress(OSError):
            work(*args)

    threading.Thread(target=quietly, daemon=True).start()


def carry(source: socket.socket, target: socket.socket, bytes_per_s: float) -> None:
    window: queue.Queue[bytes] = queue.Queue(WINDOW_BYTES // PIECE_BYTES)

    def deliver() -> None:
        while data := window.get():
            time.sleep(len(data) / bytes_per_s)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)

    start(deliver)
    while data := source.recv(PIECE_BYTES):
        window.put(data)
    window.put(b"")


@contextmanager
def tunnel(url: str, up_bytes_per_s: float) -> Iterator[str]:
    sockets = [socket.create_server(("127.0.0.1", 0))]

    def serve() -> None:
        while True:
            near, far = sockets[0].accept()[0], socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])))
            sockets.extend((near, far))
            start(carry, near, far, up_bytes_per_s)
            start(carry, far, near, 1e9)

    start(serve)
    try:
        yield f"http://127.0.0.1:{sockets[0].getsockname()[1]}"
    finally:
        for it in sockets:
            it.close()


@pytest.mark.parametrize("rate", [200e3, 2e6])
def test_a_scatter_arrives_if_its_timeout_allows_for_the_link(start_cluster, tmp_path, rate):
    """The array takes 16 s to send at the lower rate."""
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 8, 8), (8, 8), {"bed": "m"})')
    with tunnel(cluster.urls[0], rate) as url, livesteer.connect(url, token=cluster.token, timeout=60) as run:
        try:
            status = run["water"].scatter("bed", np.ones((400, 1000)), timeout=60).wait().status
        except livesteer.Unavailable as error:
            status = str(error)
    assert status == "applied"


def test_a_scatter_that_fills_every_buffer_on_the_way_is_not_taken_for_stuck(start_cluster, tmp_path, monkeypatch):
    """The client's patience is cut from 10 s, and the link's rate raised to match. Its socket blocks for longer."""
    monkeypatch.setattr(blobs, "PATIENCE_S", 1.5)
    cluster = start_solver(start_cluster, tmp_path, 'mesh("water", (0, 0, 8, 8), (8, 8), {"bed": "m"})')
    with tunnel(cluster.urls[0], 500e3) as url, livesteer.connect(url, token=cluster.token, timeout=60) as run:
        assert run["water"].scatter("bed", np.ones((1200, 1000)), timeout=90).wait().status == "applied"

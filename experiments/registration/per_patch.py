"""What a directory of every patch's owner would cost, beside the summaries that the tree carries instead.

The directory is given every advantage: ranks' moves go in one packed message a node, over an open loopback socket, to
a sorted table that is updated by NumPy. A second form keeps a dict of MessagePack records, as a registry of named
objects would. Times run from the first send to the last update; until then, lookups can name a stale owner.

    python -m experiments.registration.per_patch
"""

from __future__ import annotations

import multiprocessing
import socket
import statistics
import time
from collections.abc import Callable

import msgspec
import numpy as np
import psutil

PATCHES, RANKS, NODES, REPEATS = 2_000_000, 4096, 1000, 5
MOVE = np.dtype([("key", "<u8"), ("rank", "<u2")])
KEYS = np.arange(PATCHES, dtype=np.uint64) * np.uint64(7)


def packed_directory() -> Callable[[bytes], None]:
    keys, owners = KEYS.copy(), (np.arange(PATCHES) * RANKS // PATCHES).astype(np.uint16)

    def update(message: bytes) -> None:
        moves = np.frombuffer(message, MOVE)
        owners[np.searchsorted(keys, moves["key"])] = moves["rank"]

    return update


def dict_directory() -> Callable[[bytes], None]:
    owners = dict(zip(KEYS.tolist(), (np.arange(PATCHES) * RANKS // PATCHES).tolist(), strict=True))
    return lambda message: owners.update(msgspec.msgpack.decode(message))


FORMS = {
    "packed": (packed_directory, np.ndarray.tobytes),
    "dict": (dict_directory, lambda moves: msgspec.msgpack.encode(moves.tolist())),
}


def serve(form: str, link: socket.socket) -> None:
    """An empty message ends a regrid, and is answered with the directory's size."""
    before = psutil.Process().memory_info().rss
    update, stream = FORMS[form][0](), link.makefile("rb")
    size = psutil.Process().memory_info().rss - before
    while header := stream.read(4):
        if length := int.from_bytes(header, "little"):
            update(stream.read(length))
        else:
            link.sendall(size.to_bytes(8, "little"))


def regrid(form: str, link: socket.socket, moved: int, random: np.random.Generator) -> tuple[int, float, int]:
    """The bytes sent, the seconds until the directory is right, and its size."""
    places = np.sort(random.choice(PATCHES, moved, replace=False))
    moves = np.empty(moved, MOVE)
    moves["key"], moves["rank"] = KEYS[places], (places * RANKS // PATCHES + 1) % RANKS
    by_node = np.split(moves, np.searchsorted(places, np.arange(1, NODES) * PATCHES // NODES))
    messages = [FORMS[form][1](part) for part in by_node if len(part)]
    began = time.perf_counter()
    for message in [*messages, b""]:
        link.sendall(len(message).to_bytes(4, "little") + message)
    size = int.from_bytes(link.recv(8, socket.MSG_WAITALL), "little")
    return sum(map(len, messages)) + 4 * len(messages), time.perf_counter() - began, size


def main() -> None:
    random = np.random.default_rng(1)
    print(f"{'form':8}{'moved':>9}{'bytes':>11}{'stale ms':>10}{'directory MB':>14}")
    for form in FORMS:
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as link,
        ):
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            server = multiprocessing.get_context("fork").Process(target=serve, args=(form, listener.accept()[0]))
            server.start()
            regrid(form, link, 1, random)
            for moved in (300, 60_000, 300_000):
                sent, seconds, size = zip(*(regrid(form, link, moved, random) for _ in range(REPEATS)), strict=True)
                print(f"{form:8}{moved:9}{sent[0]:11}{statistics.median(seconds) * 1e3:10.1f}{size[0] / 1e6:14.0f}")
            server.kill()


if __name__ == "__main__":
    main()

"""The in-band pattern of VisIt's libsim and Catalyst Live: the ranks answer, at the boundary.

At each boundary rank 0 polls for requests and broadcasts them. Every rank applies the commands and evaluates the
queries that touch it, with Livesteer's own kernels and the solver's speed bounds. Rank 0 gathers the partial answers
and hands them to a sending thread, undecoded. A server on a spare core holds the clients' sockets, and does all
checking, merging and encoding, so that none of that costs step time.
"""

from __future__ import annotations

import asyncio
import json
import os
import queue
import socket
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from bench.peers.marsh import Marsh, declare, repeat_commands
from bench.peers.server import Job, Server, Steer, running
from bench.setting import Served, Setting
from bench.sweeps import Sweeps
from bench.turns import TurnTaker
from bench.usage import unlink_mpi_memory
from livesteer.launch.mpi import under_mpi
from livesteer.model.pieces import make_pieces
from livesteer.views import batch
from livesteer.wire import codec
from livesteer.wire.link import LENGTH, frame

BATCHES_UNSENT_MAX = 64
POLL_BYTES_MAX = 1 << 20
_WORK = codec.decoder(Job | Steer)


class Channel:
    """Rank 0's end of its link to the server."""

    def __init__(self, folder: Path) -> None:
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(folder / "ranks.new"))
            listener.listen()
            (folder / "ranks.new").rename(folder / "ranks")
            self._socket, _ = listener.accept()
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8 << 20)
        self._unread = b""
        self._unsent: queue.Queue[list[bytes]] = queue.Queue(BATCHES_UNSENT_MAX)
        self.send = self._unsent.put
        sender = threading.Thread(target=self._send_all, daemon=True)
        sender.start()
        server = int.from_bytes(self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 4), sys.byteorder)
        os.sched_setaffinity(sender.native_id, os.sched_getaffinity(server))  # or it would take rank 0's time

    def poll(self) -> bytes:
        """The whole messages that have arrived."""
        with suppress(BlockingIOError):
            self._unread += self._socket.recv(POLL_BYTES_MAX, socket.MSG_DONTWAIT)
        whole = sum(4 + len(body) for body in messages(self._unread))
        taken, self._unread = self._unread[:whole], self._unread[whole:]
        return taken

    def _send_all(self) -> None:
        # The solver may hold the interpreter's lock for a while, so a batch is one call and needs it only once.
        while True:
            parts = self._unsent.get()
            pieces = [piece for part in parts for piece in (LENGTH.pack(len(part)), part)]
            self._socket.sendall(b"".join([LENGTH.pack(sum(map(len, pieces))), *pieces]))


def messages(data: bytes) -> Iterator[memoryview]:
    view, at = memoryview(data), 0
    while at + 4 <= len(view) and (end := at + 4 + LENGTH.unpack_from(view, at)[0]) <= len(view):
        yield view[at + 4 : end]
        at = end


class Rank:
    """The hook that runs in every rank."""

    def __init__(self, folder: Path, follower: str, sweeps: Sweeps) -> None:
        self.folder, self.index = folder, 0
        self._follower, self._sweeps = follower, sweeps
        self.marsh: Any = None
        self._channel: Channel | None = None
        self._pieces: Any = None

    def __call__(self, boundary: Any) -> None:
        if self.marsh is None:
            self.begin(boundary)
        if self._taker.steers:
            self._serve(boundary)
        self._taker.passed(boundary.step, self.marsh.turns)

    def _serve(self, boundary: Any) -> None:
        comm, channel = boundary.comm, self._channel
        work = [_WORK.decode(body) for body in messages(comm.broadcast(channel and channel.poll(), 0))]
        self.marsh.update(boundary)
        for steer in (item for item in work if isinstance(item, Steer)):
            self.marsh.apply(steer.object, steer.name, steer.args)
            self.index = steer.index
        jobs = [item for item in work if isinstance(item, Job)]
        gathered = comm.gather(self._evaluate(boundary, jobs)) if jobs else []
        self.publish(boundary)
        if channel:
            head = codec.encode([boundary.step, boundary.time, self.index, [job.id for job in jobs]])
            channel.send([head, *gathered])

    def begin(self, boundary: Any) -> None:
        self.marsh = Marsh(boundary)
        self._taker = TurnTaker(self._follower, boundary.comm, self._sweeps)
        if boundary.comm.rank == 0:
            self._channel = Channel(self.folder)
            self._channel.send([codec.encode([list(boundary.domain), list(boundary.cells), boundary.comm.size])])

    def publish(self, boundary: Any) -> None:
        """In band, no data leaves the ranks."""

    def _evaluate(self, boundary: Any, jobs: list[Job]) -> bytes:
        self._pieces = make_pieces(self.marsh.spec, [self.marsh.part()], boundary.step, boundary.time, self._pieces)
        return batch.answer(b"".join([job.question for job in jobs]), lambda _: self._pieces)


class InbandServer(Server):
    """Sends all work to rank 0."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, greeting: list[Any]) -> None:
        domain, cells, ranks = greeting
        super().__init__(declare(domain, cells), ranks)
        self._reader, self._writer, self._index = reader, writer, 0

    @classmethod
    async def open(cls, path: Path) -> Any:
        reader, writer = await asyncio.open_unix_connection(path, limit=64 << 20)
        return cls(reader, writer, codec.decode((await cls._read(reader))[0]))

    @staticmethod
    async def _read(reader: asyncio.StreamReader) -> list[memoryview]:
        (size,) = LENGTH.unpack(await reader.readexactly(4))
        return list(messages(await reader.readexactly(size)))

    async def prepare(self, folder: Path) -> None:
        """Called before clients are let in."""

    def reached(self, step: int) -> None:
        """Called when rank 0 has passed a boundary."""

    def dispatch(self, work: Job | Steer) -> None:
        self._writer.write(frame(work))

    async def follow_ranks(self) -> None:
        with suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                head, *by_rank = await self._read(self._reader)
                step, model_time, index, ids = codec.decode(head)
                self.reached(step)
                for applied in range(self._index + 1, index + 1):
                    self.applied(applied, step)
                self._index = index
                found = batch.split(by_rank)
                for id in ids:
                    self.answered(id, found.get(id), step, model_time, index)


@contextmanager
def peer_system(name: str, setting: Setting, solver: dict[str, Any], folder: Path) -> Iterator[Served]:
    """The server and the sending thread may use every core that Livesteer's roles would have had to themselves."""
    cores = setting.cores()
    spare = cores["gateways"] + cores["stations"] + (cores["agents"] if setting.placement == "spare" else [])
    options = solver | {"steering": False, "steps": 0, "pid_file": folder / "pids"}
    start = [sys.executable, "-m", "bench.peers", name, str(folder)]
    ranks = [*start, "ranks", json.dumps(options, default=str)]
    ranks = under_mpi(ranks, setting.ranks, ["node0"]) if setting.mpi else ranks
    with running([ranks, [*start, "server", json.dumps(spare)]], folder) as (_, server):
        pids = {"rank": [rank["pid"] for rank in json.loads((folder / "pids").read_text())], "gateway": [server]}
        unlink_mpi_memory(pids["rank"])
        yield Served(folder / "connection.json", pids, {"steering": False}, repeat_commands)


inband_system = partial(peer_system, "in-band")

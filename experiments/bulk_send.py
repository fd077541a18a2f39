"""Three ways to send a rank's memory through a relay on one machine, under two congestion controls. Needs four cores.

python experiments/bulk_send.py
"""

import itertools
import multiprocessing
import os
import socket
import threading
import time

import numpy as np

from livesteer.frames.arena import Arena
from livesteer.wire import bulk
from livesteer.wire.splice import PageSender, relay

SIZE, STREAMS = 1 << 30, 4


def trial(way: str, control: str, fd: int, memory: memoryview) -> None:
    def opened(peer: socket.socket | None = None) -> socket.socket:
        stream = socket.socket()
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if peer:
            stream.connect(peer.getsockname())
        else:
            stream.bind(("127.0.0.1", 0))
            stream.listen()
        return stream

    def agent() -> None:
        with ports[0].accept()[0] as stream, PageSender(stream, bulk.CHUNK_BYTES) as pages:
            sender, at = pages if way == "vmsplice" else stream, 0
            while at < SIZE:
                part = memory[at : at + bulk.CHUNK_BYTES]
                at += os.sendfile(stream.fileno(), fd, at, len(part)) if way == "sendfile" else sender.sendmsg([part])

    def gateway() -> None:
        with ports[1].accept()[0] as sink, opened(ports[0]) as source:
            sink.settimeout(bulk.IDLE_S)
            relay(source, sink)

    def client() -> None:
        with opened(ports[1]) as stream:
            buffer = memoryview(bytearray(bulk.CHUNK_BYTES))
            for _ in range(SIZE // len(buffer)):
                bulk.receive_into(stream, buffer)

    def role(work, own: list[int]) -> None:
        os.sched_setaffinity(0, own)
        threads = [threading.Thread(target=work) for _ in range(STREAMS)]
        for call, thread in itertools.product((threading.Thread.start, threading.Thread.join), threads):
            call(thread)
        print(f"  {work.__name__} {time.process_time() / (STREAMS * SIZE / 1e9):.2f} s/GB", end="", flush=True)

    ports, cores, began = [opened(), opened()], sorted(os.sched_getaffinity(0)), time.monotonic()
    roles = ((agent, cores[-4:-3]), (gateway, cores[-3:-2]), (client, cores[-2:]))
    processes = [multiprocessing.get_context("fork").Process(target=role, args=it) for it in roles]
    for call, process in itertools.product(("start", "join"), processes):
        getattr(process, call)()
    print(f"  {way}, {control}: {STREAMS * SIZE / 1e9 / (time.monotonic() - began):.1f} GB/s", flush=True)


if __name__ == "__main__":
    file = os.memfd_create("field")
    arena = Arena(file, writable=True)
    arena.commit(0, 0, SIZE)
    memory = arena.map(0, SIZE)
    np.frombuffer(memory, np.uint8, SIZE)[:] = 1
    for control, way in itertools.product(("bbr", "reno"), ("copy", "sendfile", "vmsplice")):
        trial(way, control, file, memory.toreadonly())

"""What each way of protecting a link costs under uvloop: `python experiments/links/protection.py`.

Two processes on their own cores. One asks with 200 bytes and the other answers, as an agent does, with 200 bytes or
500 kB. "sealed" is AES-GCM around each whole message, which is the least that any encryption could cost. "tls" is
uvloop's own, and "our tls" is `livesteer.wire.tls`.
"""

import asyncio
import os
import socket
import struct
import time

import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from livesteer.log.certificates import tls_context
from livesteer.model.cluster import Cluster
from livesteer.wire.tls import Tls

CLUSTER, KEY = Cluster("run", "secret", [], [], []), AESGCM(bytes(16))


class End(asyncio.BufferedProtocol):
    def __init__(self, sealed, on_message):
        self.sealed, self.on_message, self.held = sealed, on_message, 0
        self.buffer = memoryview(bytearray(1 << 20))
        self.lost = asyncio.get_running_loop().create_future()

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, exc):
        self.lost.set_result(None)

    def get_buffer(self, hint):
        return self.buffer[self.held :]

    def buffer_updated(self, count):
        self.held += count
        if self.held >= 4 and self.held == 4 + struct.unpack_from("I", self.buffer)[0]:
            if self.sealed:
                KEY.decrypt(bytes(12), self.buffer[4 : self.held], None)
            self.held = 0
            self.on_message(self)

    def send(self, data):
        data = KEY.encrypt(bytes(12), data, None) if self.sealed else data
        self.transport.writelines([struct.pack("I", len(data)), data])


async def answer(stream, way, size, count):
    data, tls = bytes(size), tls_context(CLUSTER, ["peer"], server=True) if "tls" in way else None
    end = End(way == "sealed", lambda end: end.send(data))
    accept = asyncio.get_running_loop().connect_accepted_socket
    if way == "our tls":
        await (await accept(lambda: Tls(tls, None, id, lambda: end), stream))[1].opened()
    else:
        await accept(lambda: end, stream, ssl=tls)
    began = time.process_time()
    await end.lost
    return (time.process_time() - began) / count


async def ask(stream, way, count):
    left = iter(range(count - 1))
    end = End(way == "sealed", lambda end: end.transport.abort() if next(left, None) is None else end.send(bytes(200)))
    tls = {"ssl": tls_context(CLUSTER), "server_hostname": "peer"} if "tls" in way else {}
    began = time.perf_counter()
    connect = asyncio.get_running_loop().create_connection
    if way == "our tls":
        await (await connect(lambda: Tls(*tls.values(), id, lambda: end), sock=stream))[1].opened()
    else:
        await connect(lambda: end, sock=stream, **tls)
    handshake_s, began, cpu_s = time.perf_counter() - began, time.perf_counter(), time.process_time()
    end.send(bytes(200))
    await end.lost
    return (time.process_time() - cpu_s) / count, (time.perf_counter() - began) / count, handshake_s


def pair(way):
    if "unix" in way:
        ends = socket.socketpair()
        for end in ends if "1M" in way else ():
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        return ends
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


def measure(way, size, count, cores):
    near, far = pair(way)
    outlet, inlet = os.pipe()
    if not (child := os.fork()):
        near.close()
        os.sched_setaffinity(0, [cores[0]])
        os.write(inlet, struct.pack("d", uvloop.run(answer(far, way, size, count))))
        os._exit(0)
    far.close()
    os.sched_setaffinity(0, [cores[1]])
    asker = uvloop.run(ask(near, way, count))
    os.waitpid(child, 0)
    return struct.unpack("d", os.read(outlet, 8))[0], *asker


if __name__ == "__main__":
    cores = sorted(os.sched_getaffinity(0))
    print("way        bytes  answerer's CPU  asker's CPU  round trip  handshake (µs, medians of 5)")
    for size, count in ((200, 3000), (500_000, 400)):
        ways = ("tcp", "sealed", "tls", "our tls", "unix", "unix 1M")
        runs = [[measure(way, size, count, cores) for way in ways] for _ in range(5)]
        for way, *results in zip(ways, *runs, strict=True):
            print(f"{way:8}{size:8}", *(f"{sorted(it)[2] * 1e6:12.0f}" for it in zip(*results, strict=True)))

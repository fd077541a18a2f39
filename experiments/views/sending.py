"""Ways to send large answers over loopback: `python -m experiments.views.sending`. Microseconds of the sender's CPU.

`sendfile` lends the kernel pages of a memory file in place of a copy. Its real use would also need acknowledgements.
"""

from __future__ import annotations

import mmap
import os
import socket
import time

SENDS = 200


def measure(way, size):
    *_, reader, writer = sorted(os.sched_getaffinity(0))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if not (child := os.fork()):
            os.sched_setaffinity(0, [reader])
            stream, space = socket.create_connection(listener.getsockname()), bytearray(1 << 20)
            while stream.recv_into(space):
                pass
            os._exit(0)
        stream = listener.accept()[0]
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if "reno" in way:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    os.ftruncate(file := os.memfd_create("answers"), size)
    memory, spent_s = mmap.mmap(file, size), 0.0
    os.sched_setaffinity(0, [writer])
    for number in range(SENDS):
        time.sleep(0.004)
        memory[:], sent = bytes([number]) * size, 0
        began = time.thread_time()
        while "sendfile" in way and sent < size:
            sent += os.sendfile(stream.fileno(), file, sent, size - sent)
        if not sent:
            stream.sendall(memory)
        spent_s += time.thread_time() - began
    stream.close()
    os.waitpid(child, 0)
    os.sched_setaffinity(0, [reader, writer])
    return spent_s / SENDS * 1e6


if __name__ == "__main__":
    for kilobytes in (256, 1024, 2048):
        ways = ("default", "reno", "sendfile", "reno sendfile")
        print(f"{kilobytes} kB:", ", ".join(f"{way} {measure(way, kilobytes << 10):.0f}" for way in ways))

"""Waits on a station's uplink, with and without stripes: `python experiments/links/stripes.py`.

The kernel paces each connection to 60 MB/s, as one was seen to move between machines, or all four to twice that. That
is an assumption about the network, and only separate machines can test it. 200 messages a second come at random: a
third of 500 kB, and the rest small. Both ends are in this process, so the CPU time is the sum of theirs.
"""

import asyncio
import random
import socket
import time

import numpy as np
import uvloop

from livesteer.model.cluster import Cluster
from livesteer.wire import codec, link, secure, stripes

KEYS, COUNT, SO_MAX_PACING_RATE = secure.run_keys(Cluster("run", "secret", [], [], [])), 1500, 47


async def measure(count):
    accepted, waits, large = [], ([], []), bytes(500_000)

    def greet(end, greeting):
        if greeting == "stripe":
            return stripes.accept_for(accepted[0], end)
        accepted.append(end)
        end.bytes_max = link.MESSAGE_BYTES_MAX
        end.on_message = lambda _, message: waits[bool(message[1])].append(time.perf_counter() - message[0])

    listener = await secure.listen(
        KEYS, "127.0.0.1:0", None, lambda: link.Link(codec.decoder(), greet, id, accepted=True)
    )
    address = listener.address.replace("127.0.0.1", "localhost")
    near = await link.dial(address, codec.decoder(), print, id, KEYS)
    near.send("link")
    stripes.open_for(near, address, KEYS, "stripe", count)
    await asyncio.sleep(0.3)
    for end in near.sides or [near]:
        rate = 30_000_000 if count else 60_000_000
        end.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, rate)
    draw, began = random.Random(1), time.process_time()
    for _ in range(COUNT):
        await asyncio.sleep(draw.expovariate(200))
        apart = []
        near.send([time.perf_counter(), link.set_apart(large, apart) if draw.random() < 1 / 3 else b""], apart)
    await asyncio.sleep(0.5)
    near.close()
    listener.close()
    figures = [f"{it * 1e3:8.1f}" for kind in waits for it in np.percentile(kind, (50, 99))]
    print(f"{count} stripes", *figures, f"{(time.process_time() - began) / COUNT * 1e6:8.0f}")


if __name__ == "__main__":
    print("small: median, p99; large: median, p99 (ms); CPU a message (µs)")
    for count in (0, 4):
        uvloop.run(measure(count))

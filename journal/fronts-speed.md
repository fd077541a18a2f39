# The clients and the front, against bare sockets

`python experiments/links/fronts.py` puts a gateway that answers at once behind the real front, and asks one query every 2 ms. Median waits in µs, two runs
of each in turn, at a load average near 18. The window is a plain 200 x 320 array.

| Way | Probe, 0.1.0 | Probe | Window, 0.1.0 | Window |
|---|---|---|---|---|
| Bare TCP | | 157, 156 | | 255, 237 |
| asyncio | 203, 189 | 231, 256 | 388, 469 | 493, 469 |
| Blocking | 392, 461 | 347, 414 | 533, 851 | 597, 639 |
| asyncio through TLS | | 304, 400 | | 918, 1,069 |
| HTTP, binary | 807, 674 | 424, 556 | 1,220, 800 | 664, 716 |
| HTTP, JSON | 873, 920 | 482, 794 | 5,119, 6,383 | 5,256, 5,505 |

Runs of the same code differ by up to 60%, so this shows no gain on the native path, and doesn't rule out a small loss from counting every request. On a
quieter machine an asyncio probe took 175 against 221 before, and 143 bare. The native path was within 0.1 ms of bare sockets for a probe before
any work, so I stopped there. What changed is that arrays go to the socket by reference on every front, a packed window reaches the client's painter
with no copy, and a blocking query needs no task and unpacks in its caller's thread.

- **JSON arrays are the worst gap,** at 20 times the bare wait. orjson wrote the array in 1.74 ms against msgspec's 2.41, of which `tolist` is 0.66. That
  is not worth a dependency; the binary form is the cure.
- **The command line** took 291 ms with cached bytecode, where importing NumPy, asyncio and click alone took 239. Gathers and file formats are now imported
  only when they are used.
- **Subscriptions stayed long polls,** until [they were pushed](standing-queries.md). I expected that every step would need the gateway to push. With a waiting poll counted as demand for its step, 40 subscribers to probes of a small mesh
  each got 100% of 25 ms steps, through the client and over WebSocket, and also in the boundary lane at 25 and 100 ms
  (`experiments/links/subscribers.py`; the solver slept through its steps).

## The same requests through each front of a real run

`python -m bench.fronts`: the median wait in ms, and in brackets the gateway's CPU time. One run, at a load near 22.

| | asyncio | Blocking | WebSocket | HTTP, binary | HTTP, JSON | JSON before orjson |
|---|---|---|---|---|---|---|
| Probe | 0.7 (0.4) | 0.8 (0.4) | 0.8 (0.5) | 1.4 (1.0) | 1.5 (1.1) | |
| Window, 200x320 | 1.5 (0.7) | 1.3 (0.6) | 1.3 (0.8) | 2.3 (1.6) | 10.2 (4.1) | 16.2 (8.9) |
| Window, 1000x2000 | 7.0 (2.3) | 5.6 (2.0) | 14.5 (12.2) | 13.2 (12.0) | 306 (70) | 429 (164) |
| A small write's ack | 1.9 (1.6) | 2.1 (1.6) | 1.9 (1.6) | 3.2 (2.5) | 2.8 (2.3) | |
| Scatter, 120x120 | 4.6 (4.2) | 4.6 (3.8) | 9.0 (8.3) | 10.9 (8.9) | 11.3 (9.4) | |

JSON arrays were still the worst gap, and orjson 3.13 now writes 200x320 in 1.7 ms against 4.3, so it is worth the dependency after all. The last column is from a run in which everything was up to 1.8 times slower, so trust that pair of figures instead.
Most of what is left is the client's parsing. Large windows cost the other fronts six times the gateway's CPU, since they are painted there and sent whole. Arrays over 256 KiB can be scattered only from Python.

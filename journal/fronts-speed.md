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
- **Subscriptions stay long polls.** I expected that every step would need the gateway to push. With a waiting poll counted as demand for its step, 40 subscribers to probes of a small mesh
  each got 100% of 25 ms steps, through the client and over WebSocket, and also in the boundary lane at 25 and 100 ms
  (`experiments/links/subscribers.py`; the solver slept through its steps).

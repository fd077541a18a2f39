# Bug 1951: nodes dropped maps that no gateway had stored

State: fixed

The project's records admitted it. A rank dropped its oldest `keep_every` map beyond 2,048 or 256 MiB, and a new one if shared memory was full. A node dropped the oldest of 65 final maps. All went with the node's shared memory.

**Fix.** A rank with no room writes its share to [the node's disk](../waiting-on-disk.md), and the agent moves there any share that has waited for 3 to 7 s. Nothing is evicted. If the disk is full too, it is the new map that is lost, and reading it raises.
The maps that wait now have no bound, so agents offer them in pages of 2,048.

**Two races that we found by reading.** A map that lacks a share is given up once a later one is whole. So an agent looks at its newest map first, and takes a copied share out of shared memory only in its event loop, between two listings.

**What is left.** A share has one copy until it is stored. It is lost with its node in those first seconds, or later if the run's folder is that machine's own.

**Test.** `tests/tracks/test_waiting_maps.py`.

**Cost.** A share of 50², 500² and 2,000² samples takes a rank 0.12, 2.2 and 47 ms in shared memory, where it took 0.06, 2.2 and 59. It takes 2.5, 8.4 and 80 ms on a local disk, with its sync. Those are medians of nine on a busy machine.

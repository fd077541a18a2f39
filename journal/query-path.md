# The path of a query in the frame lane

**Problem.** With lent arrays and spare cores, the tree took 2.7 times the CPU of a bare tree that carries the same bytes, and the median wait
was 3.6 times as long. The aim was 1.5 times at 400 queries a second, and twice at 4,000. And with 32 ranks a node, an agent took about 800 µs for a query.

**The aim at 400 a second was missed.** `python -m bench roofline --unix`, with one node of one rank, on six cores of a machine at a load near 28. Each side had 16 s, so the
waits are rough: the bare tree against itself read up to 1.7.

| | 400/s: bare; Livesteer | Ratio | 4,000/s: bare; Livesteer | Ratio |
|---|---|---|---|---|
| Median wait, ms | 0.64; 1.72 | 2.7 | 0.49; 2.37 | 4.9 |
| p99, ms | 4.9; 8.2 | 1.7 | 6.4; 13.9 | 2.2 |
| Gateway, µs a query | 167; 525 | 3.2 | 75; 207 | 2.8 |
| Station | 181; 252 | 1.4 | 80; 72 | 0.9 |
| Agent | 114; 277 | 2.4 | 53; 92 | 1.7 |
| The tree | 462; 1,054 | 2.3 | 207; 371 | 1.8 |

All queries were served at both rates, under the default budget. At 4,000 the gateway uses 83% of its core, and that sets the waits.

## An agent with many ranks

Each batch looked up every rank's array of each field that it used. Each look was also added to the list that is checked afterwards, so the list grew all through a frame.
Now the tables alone say which ranks matter. A rank's frame, header and array are found when a kernel first opens them, once for each frame. The ranks' control words are mapped side by side,
so the least of 32 is one strided read. With 32 ranks of 488 patches and 120 queries a second, in mean µs with timers on:

| | Before | After |
|---|---|---|
| Finding arrays and bounds, for a batch | 108 | 53 |
| Checking them afterwards | 70 | 11 |
| Looking for receipts (median) | 45 | 7 |
| All of an agent's time for a query, at 120/s; at 400/s (no timers) | 885; 849 | 676; 499 |

The last row is one run of each commit at the same time, and includes the changes below. **The cost of a frame did not fall measurably.** After a regrid, reading 32 headers and tables takes 1.3 to 2.1 ms,
and the table and its cover 0.7. Ranks could work out their own covers, but then the step would pay. Of what is left, a third is the kernels reading cold cells, and 38% is the interpreter.

## The gateway

Its profile is flat. At 400 a second, in mean µs: checking and planning 69, receiving 41, admitting 40, making and sending the batch 74, taking the answer 40, finishing the view 37,
and the reply 68. The same code takes 2.5 times as long at 400 a second as at 4,000, because the core sleeps between queries. The 20 ms sweep and the reports take 8 µs a query together, so I left them.

| Attempt | Result |
|---|---|
| Links on one machine had sometimes [fallen back to TLS](links-security.md) | Fixed |
| Reading 128 kB at once, not 16; copying parts under 32 kB into the message; no NumPy in probes and maxima; fewer comprehensions | 3 to 6% off each role at 400/s, kept. Runs in turn could not show it, since they differ by 25%. Three pairs of runs on the same cores at the same time did |
| Huge pages for the roles' heaps, on the guess that a cold core misses in its TLB | Gateway 464 and 463 µs, against 512 and 431. Dropped |

Meeting the aim would leave the gateway about 80 µs for all of its logic, with cold caches. I saw no way to that in Python.

## A lone station inside its gateway

`experiments/links/inside/` runs the real station in the gateway's process, and passes messages as objects. Two nodes, two runs of each in turn:

| µs a query: gateway, station, agents | Apart | Inside |
|---|---|---|
| 400/s | 502, 243, 365; 499, 253, 374 | 519, 0, 283; 581, 0, 346 |
| 3,000/s | 221, 89, 151; 222, 85, 155 | 228, 0, 126; 243, 0, 136 |
| Median wait at 400/s, ms | 1.7; 1.5 | 1.1; 1.4 |

That is a fifth less CPU, and I had expected more of it to move into the gateway. It was not adopted. The tree would still take about twice the bare one's CPU. The gateway, which saturates first, gets 3 to 16% more
to do. And small runs, on which the fault tests kill and freeze stations, would no longer have the shape of large ones. It is the next thing to build if one machine's waits come to matter most.

## Compressing windows

`python experiments/links/compression.py`, on the blocks that nodes really send. The last column sets the CPU time against 3 s/GB for sending between virtual machines.

| Field | Way | Times smaller | To compress; to expand, s/GB | Sender's gain, s/GB |
|---|---|---|---|---|
| `level` | LZ4 | 1.21 | 1.41; 0.79 | -0.89 |
| `level` | Bytes shuffled, LZ4 | 1.38 | 0.68; 0.34 | +0.14 |
| `level` | Bytes shuffled, Zstandard | 1.56 | 2.76; 1.06 | -1.68 |
| `speed` | Bytes shuffled, LZ4 | 3.45 | 0.47; 0.30 | +1.66 |

A field that varies everywhere gains a node nothing, and it would add a compiled dependency to every node. `dtype="float32"` halves any window for no work, so compression was left out. It was not tried between machines, where 27% fewer bytes would shorten a window's wait.
